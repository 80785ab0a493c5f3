package node

import (
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// A shard's keepers may be cut off from it while other nodes are not, or be dead and not yet removed. So while none of them has
// proofs, the other nodes take turns at a trial: a keeper that only probes. One whose trial gets
// proofs tells the cluster, and stands in until the usual keepers are well again.
//
// Any number of keepers is safe. The turns only keep a shard that is really down from being probed by every node.
const (
	trialTurn    = time.Second
	trialsAtOnce = 2
	mostStandIns = 2
	// A node that is well is heard more often than this.
	quietAfter = 600 * time.Millisecond
	// A trial must be this far ahead of the keepers, whose proofs also resume when a failover ends.
	trialLead = 150 * time.Millisecond
	// A stand-in stays for so long after it is of no more use, so that nodes can leave it without a gap.
	standInLinger = 5 * time.Second
)

// standIn is this node's part in a shard that it does not usually keep.
type standIn struct {
	stalledSince, provingSince clock.Instant
	trial, offered             bool
	// neededAt is the last time that it had proofs and the usual keepers could not feed.
	neededAt clock.Instant
}

// shardNews is what a node knows of a shard's keepers.
type shardNews struct {
	// stalled says that no keeper has proofs, and covered that a usual one can feed.
	stalled, covered bool
	// proving says that this node's own keeper has proofs.
	proving bool
	// turn is this node's, of so many.
	turn, turns int
}

// step reports whether the node still has a part.
func (s *standIn) step(now clock.Instant, news shardNews) bool {
	switch {
	case s.offered:
		if news.proving && !news.covered {
			s.neededAt = now
		}
		return now.Sub(s.neededAt) < standInLinger
	case !news.stalled:
		return false
	case !s.trial || !news.proving:
		s.provingSince = now
		s.trial = news.turns > 0 && int(now.Sub(s.stalledSince)/trialTurn)%news.turns == news.turn
	case now.Sub(s.provingSince) >= trialLead:
		s.offered, s.neededAt = true, now
	}
	return true
}

// standIn moves every shard on by a step, and starts and stops keepers to match.
func (ks *keepers) standIn(n *node, now clock.Instant) {
	m, changed := ks.view.Map, false
	quiet := quietNodes(m, func(id placement.NodeID) bool { return n.mesh.HeardWithin(id, quietAfter) })
	for i := range ks.view.Spec.Shards {
		shard := keyspace.Shard(i)
		before, involved := ks.standIns[shard]
		stalled, feeding := n.cache.Keepers(now, shard)
		stalled = stalled || len(quiet) > 0 && !slices.ContainsFunc(m.Keepers(shard), func(id placement.NodeID) bool { return !quiet[id] })
		if !involved && !stalled {
			continue
		}
		s := before
		if !involved {
			s.stalledSince = now
		}
		news := shardNews{stalled: stalled}
		news.turn, news.turns = turnOf(m, shard, n.id)
		news.covered = slices.ContainsFunc(feeding, func(id placement.NodeID) bool { return slices.Contains(m.UsualKeepers(shard), id) })
		if r := ks.get(shard); r != nil {
			news.proving = r.status().Proving
		}
		if s.step(now, news) {
			ks.standIns[shard] = s
		} else {
			delete(ks.standIns, shard)
			s = standIn{}
		}
		if s.offered && !before.offered {
			n.logger.Warn("standing in as a keeper, since the usual ones have no proofs and this node has", "shard", shard)
		} else if before.offered && !s.offered {
			n.logger.Info("no longer standing in as a keeper", "shard", shard)
		}
		changed = changed || s.trial != before.trial || s.offered != before.offered
	}
	if changed {
		ks.configure(n, ks.view)
		n.cluster.StandIn(slices.DeleteFunc(slices.Sorted(maps.Keys(ks.standIns)), func(shard keyspace.Shard) bool { return !ks.standIns[shard].offered }))
	}
}

// quietNodes returns the nodes that are not heard, or none if that is most of them: this one is then the likelier to be cut off.
func quietNodes(m *placement.Map, heard func(placement.NodeID) bool) map[placement.NodeID]bool {
	quiet := map[placement.NodeID]bool{}
	for _, node := range m.Nodes {
		if !heard(node.ID) {
			quiet[node.ID] = true
		}
	}
	if 2*len(quiet) > len(m.Nodes) {
		return nil
	}
	return quiet
}

// turnOf returns a node's turn at a shard, and their number, which is zero if it has none.
func turnOf(m *placement.Map, shard keyspace.Shard, id placement.NodeID) (turn, turns int) {
	keepers := m.Keepers(shard)
	others := slices.DeleteFunc(slices.Clone(m.Nodes), func(n placement.Node) bool {
		return n.State != placement.Active || slices.Contains(keepers, n.ID)
	})
	i := slices.IndexFunc(others, func(n placement.Node) bool { return n.ID == id })
	if i < 0 || len(m.StandIns[shard]) >= mostStandIns {
		return 0, 0
	}
	return (i + int(shard)) % len(others) / trialsAtOnce, (len(others) + trialsAtOnce - 1) / trialsAtOnce
}

// rank is the node's place among a shard's keepers, or -1. A trial comes after them all.
func (ks *keepers) rank(id placement.NodeID, view *cluster.View, shard keyspace.Shard) (rank int, trial bool) {
	keepers := view.Map.Keepers(shard)
	if rank = slices.Index(keepers, id); rank < 0 && ks.standIns[shard].trial {
		return len(keepers), !ks.standIns[shard].offered
	}
	return rank, false
}
