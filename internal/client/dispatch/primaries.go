package dispatch

import (
	"slices"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// Primaries returns what the connected nodes have last said of a shard's primary. Nodes differ only for a moment.
func (d *Dispatcher) Primaries(shard keyspace.Shard) (named []token.Primary) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, n := range d.nodes {
		if n.main == nil {
			continue
		}
		if p, known := n.main.primaries[shard]; known && !slices.Contains(named, p) {
			named = append(named, p)
		}
	}
	return named
}

func (c *conn) notePrimaries(body []byte) error {
	named, err := wire.ParsePrimaries(body)
	c.primaries = make(map[keyspace.Shard]token.Primary, len(named))
	for _, p := range named {
		c.primaries[p.Shard] = p
	}
	return err
}
