package dispatch

import (
	"slices"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
)

// Primaries returns what the connected nodes have last said of a shard's primary. Nodes differ only for a moment.
// It adds the latest primary that any node has named, since the loss of a connection undoes no failover.
func (d *Dispatcher) Primaries(shard keyspace.Shard) []token.Primary {
	d.mu.Lock()
	defer d.mu.Unlock()
	named := d.namedNow(shard)
	if latest, known := d.latestPrimaries[shard]; known && !namesRun(named, latest) {
		named = append(named, latest)
	}
	return named
}

func (d *Dispatcher) namedNow(shard keyspace.Shard) (named []token.Primary) {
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

func namesRun(named []token.Primary, run token.Primary) bool {
	return slices.ContainsFunc(named, func(p token.Primary) bool { return p.Incarnation == run.Incarnation && p.Timeline == run.Timeline })
}

func (d *Dispatcher) notePrimaries(c *conn, body []byte) error {
	named, err := wire.ParsePrimaries(body)
	c.primaries = make(map[keyspace.Shard]token.Primary, len(named))
	if d.latestPrimaries == nil {
		d.latestPrimaries = make(map[keyspace.Shard]token.Primary, len(named))
	}
	for _, p := range named {
		c.primaries[p.Shard] = p
		// Only a proof shows that a failover was undone, and one that a node contradicts may have been long on its way.
		latest := d.latestPrimaries[p.Shard]
		if p.Timeline >= latest.Timeline || p.Proved && !namesRun(d.namedNow(p.Shard), latest) {
			p.Proved = false // A proof lasts no longer than its connection.
			d.latestPrimaries[p.Shard] = p
		}
	}
	return err
}
