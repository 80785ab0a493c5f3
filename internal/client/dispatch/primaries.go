package dispatch

import (
	"slices"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// Primaries returns each run that a connected node has lately proved to be a shard's primary. Nodes differ only for a moment.
func (d *Dispatcher) Primaries(shard keyspace.Shard) (runs []token.Incarnation) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range d.nodes {
		if n.main == nil {
			continue
		}
		if run, proved := n.main.primaries[shard]; proved && !slices.Contains(runs, run) {
			runs = append(runs, run)
		}
	}
	return runs
}

func (c *conn) notePrimaries(body []byte) error {
	proved, err := wire.ParsePrimaries(body)
	c.primaries = make(map[keyspace.Shard]token.Incarnation, len(proved))
	for _, p := range proved {
		c.primaries[p.Shard] = p.Incarnation
	}
	return err
}
