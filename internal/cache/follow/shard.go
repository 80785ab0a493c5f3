// Package follow keeps a node's entries in step with a shard. Keepers chooses whose feed to take, and
// Shard applies it: changes reach memory first, and only then the view that package fresh judges by.
//
// Nothing here does I/O or reads a clock. One lock of the caller's guards a Shard and its Keepers.
package follow

import (
	"slices"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/list"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Shard is how far the node's entries have followed one shard.
type Shard struct {
	id        keyspace.Shard
	knowledge *fresh.Knowledge
	memory    *memory.Memory

	// Published is what reads see, and next the view in the making.
	Published fresh.Shard
	next      fresh.View
	Facts     protocol.Facts
	losses
	patches map[string]*patch
	editor  list.Editor
	// key is room for that of the change in hand.
	key    []byte
	effort *Effort
	// loading is set while saved rows are being loaded. It must hear of every key, filter and table that the feed names.
	loading *loading

	// copiedByPrimary is the highest position that came in a copy from a node which was fed by a primary.
	// It is in doubt only until this node's own feed gets there, or nodes would keep each other doubting.
	copiedByPrimary wal.LSN

	// slots is the set that the feed covers.
	slots    *fresh.Slots
	fence    fence
	replaced replaced
	logIdentity
	// landmark is the feed's latest, and reach is the highest position of an entry that came from outside the feed.
	landmark origin.Landmark
	reach    wal.LSN
	// lastCommit is the feed's. With no stamp, it says only that none has come since that position.
	lastCommit origin.Landmark
	lookback   lookback
	idle       idleness
	// stamps are those of the last commit with changes for this node, and of some that have come since.
	stamps []origin.Stamp
	// vouched is how much had been applied before the primary last answered on an old connection. unvouched awaits its next answer.
	vouched   wal.LSN
	unvouched sighting
	// restart is the latest that the landmark has passed, or without one the applied position.
	restart origin.Restart
	// writersEnded is kept for new keepers: see protocol.Poll.
	writersEnded wal.Position
	// namedFrom came with the last feed: see protocol.FactsState.
	namedFrom wal.LSN
	// durable remembers when positions were first known to be durable, until they are settled.
	durable []sighting
	// shown is how far the primary shows every commit.
	shown wal.LSN
	// ticketStamp is that of next.Tickets.Ended.
	ticketStamp protocol.TicketStamp
	// wantedPages and awaited are what keepers have been asked for the sake of tickets.
	wantedPages []protocol.PageRequest
	awaited     []awaitedCommit
	// primaryAt is the last feed or fill that came from a primary, and scoutedAt the last piece from a scout.
	primaryAt, scoutedAt clock.Instant
	// primaryThrough is the highest position that such a feed or fill has had.
	primaryThrough wal.LSN
}

type sighting struct {
	at  clock.Instant
	lsn wal.LSN
}

// NewShard returns a shard of which nothing is known. It calls lose whenever it drops entries.
func NewShard(id keyspace.Shard, knowledge *fresh.Knowledge, entries *memory.Memory, effort *Effort, lose func(Loss)) *Shard {
	s := &Shard{id: id, knowledge: knowledge, memory: entries, effort: effort, next: fresh.View{Shard: id}, slots: new(fresh.Slots)}
	s.lose, s.lostAt, s.droppedAt = lose, map[Loss]clock.Instant{}, map[string]clock.Instant{}
	s.next.Lineage = lineage.Recollect(knowledge.Layout().Accounts(id))
	s.patches = map[string]*patch{}
	s.publish()
	return s
}

// View is the latest view, which the caller must neither change nor keep.
func (s *Shard) View() *fresh.View { return &s.next }

func (s *Shard) publish() {
	s.next.Tickets.Epoch = s.Facts.Version().Epoch
	v := s.next
	s.Published.Store(&v)
}

// Configure takes the shard's settings and the node's slots, and reports whether those have changed.
func (s *Shard) Configure(spec config.Shard, bypass bool, held *fresh.Slots) bool {
	s.next.Quorum, s.next.Solo, s.next.Bypass = spec.Acks == config.AcksQuorum, len(spec.Members) == 1, bypass
	s.publish()
	if held == s.slots {
		return false
	}
	// The feed so far said nothing of the new slots, so the fence knows nothing of them.
	s.slots = held
	if !flaw.On(flaw.Registration) {
		s.fence.forget(s.next.Applied)
		s.dropScouted()
	}
	return true
}

// changeLayout does nothing once the shard has left the configuration.
func (s *Shard) changeLayout(change func(*fresh.Layout)) {
	s.knowledge.Change(func(l *fresh.Layout) {
		if slices.Contains(l.Shards, &s.Published) {
			change(l)
		}
	})
}

// settle lets tokens drop positions that this node knew to be durable a whole bound ago. The
// time that counts is when it heard so: a probe can be sent long before it is answered.
//
// The primary must have answered after that bound too. If it has died, what brings it back may be
// a restore, and a session can be told of a lost write only while its token has the position.
//
// And the primary must show the position, so that a session with no token can go on to query it. Package rollout relies on that.
func (s *Shard) settle(now clock.Instant) {
	settled := func(seen sighting) bool {
		return min(now, s.incarnation.Seen).Sub(seen.at) > protocol.Bound && seen.lsn <= s.shown
	}
	n := 0
	for ; n < len(s.durable) && (settled(s.durable[n]) || flaw.On(flaw.Prune)); n++ {
		s.next.Settled = s.durable[n].lsn
	}
	if n > 0 {
		s.durable = slices.Delete(s.durable, 0, n)
		s.next.Tickets.Present.Settle(s.next.Settled)
		s.publish()
	}
}

func (s *Shard) noteShown(state protocol.ProofState) {
	if state.Unshown == 0 {
		s.shown = max(s.shown, state.Durable)
	} else {
		s.shown = max(s.shown, state.Unshown-1)
	}
}

// maxSightings is more than a bound holds. It is reached only while no primary answers, or a commit has stalled.
const maxSightings = 256

func (s *Shard) noteDurable(now clock.Instant, lsn wal.LSN) {
	last := sighting{lsn: s.next.Settled}
	if len(s.durable) > 0 {
		last = s.durable[len(s.durable)-1]
	}
	if lsn > last.lsn && now.Sub(last.at) >= PollInterval/2 {
		s.durable = append(s.durable[:min(len(s.durable), maxSightings-1)], sighting{now, lsn})
	}
}

// Lag is how much durable log has not been applied.
func (s *Shard) Lag() wal.LSN {
	if n, applied := len(s.durable), s.next.Applied; n > 0 && applied != 0 {
		return max(s.durable[n-1].lsn, applied) - applied
	}
	return 0
}
