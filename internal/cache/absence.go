package cache

import (
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// A warm node that was removed for its silence is warm again once the feed has brought its entries up to date. It knows that
// by itself. To ask the other nodes takes longest just when they most need it back, since they have its reads too.
const (
	// A shard counts as kept if it has lost no entries since lossMargin before the node heard of its removal.
	lossMargin = time.Minute
	keptShare  = 7.0 / 8
)

// absence is a warm node's time from its removal until it is active again.
type absence struct {
	// listed says that the last map had the node. It and since belong to Configure. since is zero unless the node is absent.
	listed bool
	since  clock.Instant
	// backSince has since for Tick, once the map lists the node again.
	backSince atomic.Int64
}

// noteAbsence takes a map before the warmer does, and the slots that the node held before it and holds now.
func (c *Cache) noteAbsence(now clock.Instant, m *placement.Map, before, after *fresh.Slots) {
	a := &c.absence
	i, listed := m.Index(c.warmer.Self)
	gained := false
	for w, word := range after.Set {
		gained = gained || word&^before.Set[w] != 0
	}
	switch {
	case gained, listed && m.Nodes[i].State != placement.Joining:
		a.since = 0
	case a.listed && !listed && c.warmer.Done():
		a.since = now
	}
	if a.listed = listed; listed {
		a.backSince.Store(int64(a.since))
	} else {
		a.backSince.Store(0)
	}
}

// reviewAbsence is part of Tick.
func (c *Cache) reviewAbsence(now clock.Instant) {
	since, shards, kept := clock.Instant(c.absence.backSince.Load()), *c.shards.Load(), 0
	for _, s := range shards {
		if s.lostEntries.Load() {
			s.lostEntries.Store(false)
			s.lostAt = now
		}
		intact := s.lostAt == 0 || since.Sub(s.lostAt) > lossMargin
		if since != 0 && intact && now.Sub(s.feed.Published.Load().Horizon) < protocol.Usable {
			kept++
		}
	}
	if kept > 0 && float64(kept) >= keptShare*float64(len(shards)) {
		c.warmer.HasEnough()
	}
}
