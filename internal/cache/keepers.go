package cache

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

const (
	// PollInterval is how often a node asks each keeper for its horizon.
	PollInterval = 100 * time.Millisecond
	// switchLead is how much fresher another keeper must be, beyond one poll interval, to be
	// followed instead. Two healthy keepers differ by less.
	switchLead = 250 * time.Millisecond
	// primaryHandicap sends nodes to the keeper whose stream will survive the primary.
	primaryHandicap = 2 * switchLead
	// silentHandicap outweighs both.
	silentHandicap = 2 * primaryHandicap
	// gapLead is how much fresher a keeper must be before it is worth losing every entry for.
	gapLead = 800 * time.Millisecond
	// gapPatience is how long that lead must last while another keeper could continue without a
	// gap. When proofs resume after a failover, whichever keeper reports first seems far ahead.
	gapPatience = 500 * time.Millisecond
)

// keeperLink is what a node knows of one keeper.
type keeperLink struct {
	id         placement.NodeID
	registered bool
	pulse      pulse
	guard      bool
	budget     protocol.Budget
	problem    string

	// source is nil unless the keeper can feed on this node's history, from base to head.
	source     *protocol.Source
	base, head wal.LSN
	// provenAt is roughly its horizon. It chooses between keepers, and proves nothing.
	provenAt clock.Instant
}

func (s *shard) keeper(id placement.NodeID) *keeperLink {
	if i := slices.IndexFunc(s.keepers, func(k *keeperLink) bool { return k.id == id }); i >= 0 {
		return s.keepers[i]
	}
	return nil
}

func (s *shard) setKeepers(now clock.Instant, ids []placement.NodeID) {
	keepers := make([]*keeperLink, len(ids))
	for i, id := range ids {
		if keepers[i] = s.keeper(id); keepers[i] == nil {
			keepers[i] = &keeperLink{id: id}
		}
	}
	s.keepers = keepers
	if !slices.Contains(keepers, s.source) {
		s.source = nil
	}
	s.chooseGuards(now)
}

func (s *shard) poll(now clock.Instant) {
	// All shards poll at the same instants, so that each peer gets one packet.
	s.nextPoll.Store(int64(now.Next(s.pollInterval)))
	for _, k := range s.keepers {
		s.pollKeeper(now, k, 0)
	}
}

func (s *shard) pollKeeper(now clock.Instant, k *keeperLink, need wal.LSN) {
	poll := &protocol.Poll{Sent: now, Facts: s.facts.Version(), Applied: s.next.applied, Need: need, ScoutFrom: s.next.scoutFrom()}
	if k.pulse.await(now); need == 0 {
		k.pulse.poll(now)
	}
	if !k.registered {
		poll.Slots = &s.slots.set
	}
	if k == s.source {
		poll.Follow = s.follow
	}
	for _, other := range s.keepers {
		if other != k && other.source != nil && !other.pulse.silent && now.Sub(other.provenAt) < gapLead && poll.Partner == nil {
			poll.Partner = other.source
		}
	}
	s.send(k, protocol.Message{Poll: poll})
}

func (s *shard) reported(now clock.Instant, k *keeperLink, report *protocol.Report) {
	s.heardAt = now
	*k = keeperLink{id: k.id, registered: report.Registered, pulse: k.pulse, guard: report.Guard, budget: report.Budget, problem: report.Problem}
	if s.adoptLog(now, report) && s.adoptFacts(report) {
		k.source, k.base, k.head, k.provenAt = report.Source, report.Base, report.Head, now.Add(-report.ProofAge)
		s.noteDurable(now, report.Durable)
		if feed := report.Feed; feed != nil {
			if feed.From <= s.next.applied {
				if report.Source.Primary {
					s.primaryAt = now
				}
				s.apply(now, feed)
			} else if k == s.source && feed.Follow == s.follow {
				s.followKeeper(now, k) // a piece was lost
			}
		}
		s.applyScouted(now, report.Scouted)
	}
	s.chooseKeepers(now)
}

func (s *shard) chooseKeepers(now clock.Instant) {
	s.chooseSource(now)
	s.chooseGuards(now)
}

// chooseSource follows the freshest keeper that can continue from the applied position, and
// accepts a gap only when none can.
func (s *shard) chooseSource(now clock.Instant) {
	var best, freshest *keeperLink
	score := func(k *keeperLink) clock.Instant {
		at := k.provenAt
		// While all is well every node follows the first keeper, and the second has little to do.
		switch k {
		case s.keepers[0]:
			at = at.Add(s.pollInterval + switchLead)
		case s.source:
			at = at.Add(switchLead / 2)
		}
		if k.pulse.silent {
			at = at.Add(-silentHandicap)
		}
		if k.source.Primary {
			at = at.Add(-primaryHandicap)
		}
		return at
	}
	reachable := s.next.horizon
	for _, k := range s.keepers {
		if k.source == nil {
			continue
		}
		if freshest == nil || k.provenAt > freshest.provenAt {
			freshest = k
		}
		if k.base <= s.next.applied {
			reachable = max(reachable, k.provenAt)
			if best == nil || score(k) > score(best) {
				best = k
			}
		}
	}
	gapPays := freshest != nil && now.Sub(freshest.provenAt) < protocol.Bound && freshest.provenAt.Sub(reachable) > gapLead
	if !gapPays {
		s.gaplessAt = now
	}
	if gapPays && (best == nil || now.Sub(s.gaplessAt) > gapPatience) {
		s.skipTo(freshest.head)
		s.followKeeper(now, freshest)
	} else if best != nil && best != s.source {
		s.followKeeper(now, best)
	}
}

func (s *shard) followKeeper(now clock.Instant, k *keeperLink) {
	s.source = k
	s.follow++
	s.pollKeeper(now, k, 0)
	if len(s.waiting.onFeed) > 0 {
		s.pollKeeper(now, k, s.waiting.asked)
	}
}

// problem explains a refusal.
func (s *shard) problem(now clock.Instant) string {
	switch {
	case now.Sub(s.heardAt) > keeperSilence:
		return "this node cannot reach the shard's keepers"
	case s.guard != nil && s.guard.problem != "":
		return s.guard.problem
	case s.guard != nil:
		return ""
	}
	for _, k := range s.keepers {
		if k.problem != "" {
			return k.problem
		}
	}
	return "no keeper holds the origin budget"
}
