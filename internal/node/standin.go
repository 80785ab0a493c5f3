package node

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cache/follow"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// A shard's keepers may be cut off from it while other nodes are not, or be dead and not yet removed. So while none of them has
// proofs, every node also polls the shard's reserves, and each reserve runs a trial: a keeper that only probes, and answers nobody.
// One whose trial gets proofs starts to answer, and stands in until the usual keepers are well again.
//
// Any number of keepers is safe, but each takes WAL senders that the shard's replicas need. Placement names the reserves, so no
// agreement is needed: whatever fails, no more than placement.MostKeepers nodes of one map connect to a shard.
const (
	// A trial must be this far ahead of the keepers, whose proofs also resume when a failover ends.
	trialLead = 150 * time.Millisecond
	// The second reserve waits this much longer. The first one ends the stall, so two stream only if it cannot.
	secondReserveLead = 400 * time.Millisecond
	// A stand-in stays for so long after it is of no more use, so that nodes can leave it without a gap.
	standInLinger = 5 * time.Second
	// Reserves are polled for so long after a stall, or for as long as one answers.
	callLinger = time.Second
)

// part is what a reserve does for its shard.
type part uint8

const (
	resting part = iota
	onTrial
	standingIn
)

// standIn is this node's dealings with the reserves of a shard, of which it may be one.
type standIn struct {
	// called says that the node polls the reserves, which it last had reason to at calledAt.
	called   bool
	calledAt clock.Instant

	part         part
	provingSince clock.Instant
	// neededAt is the last time that its part could have been of use to other nodes.
	neededAt clock.Instant
}

// shardNews is what a node knows of a shard's keepers.
type shardNews struct {
	// stalled says that no keeper has proofs, covered that a usual one can feed, and relieved that a reserve answers.
	stalled, covered, relieved bool
	// reserve says that this node is one, and proving that its own keeper has proofs.
	reserve, proving bool
	// second says that another reserve ranks before it.
	second bool
	// cutOff says that this node could feed nobody: it hears too few nodes, or they would not listen.
	cutOff bool
	// unwatched says that the shard's members may have changed unnoticed. A keeper must not start then:
	//
	//  1. Half of the nodes lose etcd and each other. None of them keeps the shard.
	//  2. The rest replace its server, and leave a notice on the old one for a few seconds.
	//  3. The first half meet again. Their reserve finds the old server, and no notice, and proves old rows fresh.
	unwatched bool
}

// lead is how long this node's trial must have proofs before it stands in.
func (news shardNews) lead() time.Duration {
	if news.second {
		return trialLead + secondReserveLead
	}
	return trialLead
}

func (s *standIn) step(now clock.Instant, news shardNews) {
	if news.stalled || news.relieved {
		s.calledAt = now
	}
	s.called = s.calledAt != 0 && now.Sub(s.calledAt) < callLinger

	useful := !news.cutOff && (news.stalled || news.proving && !news.covered)
	if useful {
		s.neededAt = now
	}
	switch {
	case !news.reserve, now.Sub(s.neededAt) >= standInLinger:
		s.part = resting
	case s.part == standingIn:
	case !news.stalled:
		s.part = resting
	case s.part == resting:
		if useful && !news.unwatched {
			s.part, s.provingSince = onTrial, now
		}
	case !news.proving:
		s.provingSince = now
	case now.Sub(s.provingSince) >= news.lead():
		s.part = standingIn
	}
}

// needsReserves reports whether a shard's keepers have no proofs, or are not heard.
func needsReserves(reports follow.News, usual []placement.NodeID, heard hearing, uptime time.Duration) bool {
	// The reserves' logins would only delay keepers that are starting too.
	starting := reports.FlowedAt == 0 && uptime < startGrace
	unheard := heard.missesAll(reports.Answering) && heard.missesAll(usual)
	return !starting && (reports.Stalled || unheard)
}

// stepStandIns moves every shard on by a step. It returns the reserves that answer, and whether this node must poll others or change its keepers.
func (n *node) stepStandIns(now clock.Instant, heard hearing) (answering map[keyspace.Shard][]placement.NodeID, changed bool) {
	ks := &n.keepers
	m, answering := ks.view.Map, map[keyspace.Shard][]placement.NodeID{}
	for shard := range keyspace.Shard(len(ks.view.Spec.Shards)) {
		before, involved := ks.standIns[shard]
		reports := n.cache.Keepers(now, shard)
		stalled := needsReserves(reports, m.UsualKeepers(shard), heard, now.Sub(n.started))
		if !involved && !stalled {
			continue
		}
		reserves := m.Reserves(shard)
		isReserve := func(id placement.NodeID) bool { return slices.Contains(reserves, id) }
		if ids := slices.DeleteFunc(reports.Answering, func(id placement.NodeID) bool { return !isReserve(id) }); len(ids) > 0 {
			answering[shard] = ids
		}
		news := shardNews{
			stalled: stalled, relieved: answering[shard] != nil,
			covered:   slices.ContainsFunc(reports.Feeding, func(id placement.NodeID) bool { return !isReserve(id) }),
			reserve:   isReserve(n.id),
			second:    slices.Index(reserves, n.id) > 0,
			cutOff:    heard.few || n.editions.refusal() != "",
			unwatched: !n.cluster.InTouch(now) && now.Sub(reports.FlowedAt) > longestBlink,
		}
		if r := ks.get(shard); r != nil {
			news.proving = r.status().Proving
		}
		s := before
		if s.step(now, news); s.called || s.part != resting {
			ks.standIns[shard] = s
		} else {
			delete(ks.standIns, shard)
		}
		if s.part == standingIn && before.part != standingIn {
			n.logger.Warn("standing in as a keeper, since the usual ones have no proofs and this node has", "shard", shard)
		} else if before.part == standingIn && s.part != standingIn {
			n.logger.Info("no longer standing in as a keeper", "shard", shard)
		}
		changed = changed || s.part != before.part || s.called != before.called && len(reserves) > 0
	}
	return answering, changed
}

// rank is the node's place among a shard's keepers, or -1.
func (ks *keepers) rank(id placement.NodeID, shard keyspace.Shard) (rank int, trial bool) {
	usual, part := ks.placement.UsualKeepers(shard), ks.standIns[shard].part
	rank = slices.Index(usual, id)
	if rank >= 0 || part == resting {
		return rank, false
	}
	rank = slices.Index(ks.placement.Reserves(shard), id)
	if rank < 0 {
		return rank, false
	}
	return len(usual) + rank, part == onTrial
}
