package dispatch

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/placement"
)

// What a reader of the near node's memory needs, so that its rows are as those that come by a connection.

// Welcome fails unless the near node is of the client's cluster.
func (d *Dispatcher) Welcome(theirs placement.ClusterID) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if theirs != d.cluster.ID {
		return fmt.Errorf("node at %s: %w", d.options.Socket, errOtherCluster)
	}
	return nil
}

// Labeller returns a function that copies a row of these tables, and labels it for Decode. It uses buffer if that is large enough.
func (*Dispatcher) Labeller(tables column.Type) func(buffer, row []byte, key string) (copied, grown []byte) {
	var types tableTypes
	types.learn(tables.Members)
	return func(buffer, row []byte, key string) (copied, grown []byte) {
		return labelled(buffer, row, key, types.of(key))
	}
}
