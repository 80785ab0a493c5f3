package pgmodel

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Member is one server.
type Member struct {
	Name string
	// Clock is its wall clock.
	Clock virtual.Clock
	// ReceiveDelay and ApplyDelay slow a replica down.
	ReceiveDelay, ApplyDelay time.Duration
	// Slotless says that it follows without a slot, under a set-up that lacks freshet.confirmations. Its upstream then cannot show how far it is.
	Slotless bool
	// Nameless says that it follows under the default application_name.
	Nameless bool
	// Hidden says that its upstream does not list it, as when a managed service replicates the disk.
	Hidden bool
	Locks  AdvisoryLocks

	shard *Shard
	loop  *virtual.Loop
	// run tells one start from the next, and is zero while the server is down.
	run     int
	started origin.ServerTime
	resumed wal.LSN
	// clean says that this run began as a primary, with no recovery.
	clean bool
	disk  disk
	awake virtual.Gate
	// cuts counts what separates it from the other members, and pastCuts all that ever has.
	cuts, pastCuts int
	// stalls counts the cuts that its connections outlive.
	stalls  int
	primary bool
	// standing says that it has restarted as a standby, and is to be promoted again.
	standing bool
	// beside says that it was promoted while the primary stays in its office.
	beside bool

	// barred says that it is out of service, and is promoted only if the interlock would hold its writes. Records from before
	// unaccountable were counted as safe without it, or it has had and lost them.
	barred        bool
	unaccountable virtual.Time
	// suspends says that it was barred while the primary could wait for it.
	suspends bool

	log []*Record
	// partial is how much it has of an unfinished record after the log.
	partial wal.LSN
	// Queries see the first shown records. The replay LSN follows a moment later, and on a primary so does the flush LSN.
	shown, replayed int
	// waiting are the commits that a primary has flushed and does not show yet.
	waiting []*commit
	// asynchronous are those that it showed without a wait, and that no acknowledged commit has followed.
	asynchronous []*Record

	upstream  *Member
	receiving bool
	// While a replica reconnects, its receive LSN is back at the start of the segment.
	reconnecting, restarted bool

	streams []*Stream
	ids     transactionIDs

	// noting says that the next record brings the note of its run.
	noting bool
	// heldSince is when a write first waited for the admission lock.
	heldSince virtual.Time
	// led is the last timeline that was admitted on this disk, or that the disk began by itself from such a one. No copy has it.
	led wal.Timeline
}

// Up reports whether the server is running, if only paused.
func (m *Member) Up() bool { return m.run != 0 }

// IsPrimary reports whether it takes itself for a primary.
func (m *Member) IsPrimary() bool { return m.primary }

// Shard is the shard that it belongs to.
func (m *Member) Shard() *Shard { return m.shard }

func (m *Member) active() bool { return m.Up() && m.awake.IsOpen() }
func (m *Member) tip() *Record { return m.log[len(m.log)-1] }

func (m *Member) isPrefixOf(other *Member) bool {
	return len(m.log) <= len(other.log) && other.log[len(m.log)-1] == m.tip()
}

// sharedWith counts the records with which both logs begin.
func (m *Member) sharedWith(other *Member) (n int) {
	for n < min(len(m.log), len(other.log)) && m.log[n] == other.log[n] {
		n++
	}
	return n
}

func (m *Member) now() origin.ServerTime {
	return origin.ServerTime(m.Clock.Read(m.loop.Now()).Microseconds())
}

// later does some of the server's own work, unless it has crashed by then.
func (m *Member) later(d time.Duration, f func()) {
	run := m.run
	var step func()
	step = func() {
		if !m.awake.IsOpen() {
			m.awake.Pass(step)
		} else if m.run == run && m.Up() {
			f()
		}
	}
	m.loop.After(d, step)
}

func (m *Member) boot() {
	m.shard.store.runs++
	m.run = m.shard.store.runs
	m.started = m.now() + origin.ServerTime(m.run)
	if !m.disk.stopped {
		m.disk.recovery = origin.Recovery(m.run)
	}
	m.clean, m.disk.stopped = m.disk.stopped && m.primary, false
}

// Crash stops the server at once. What it has flushed stays.
func (m *Member) Crash() {
	if m == m.shard.Primary {
		m.shard.endRun()
	}
	m.loseUnflushed()
	m.Locks.ReleaseAll()
	m.noting = false
	m.run, m.waiting, m.heldSince, m.receiving, m.partial = 0, nil, 0, false, 0
	for _, s := range slices.Clone(m.streams) {
		s.Break()
	}
}

// Start starts a server that is down, in the role that it had. A primary shows all that it
// had flushed. A replica opens some way back and has to replay again.
func (m *Member) Start() {
	if m.Up() {
		return
	}
	m.boot()
	if m.primary {
		m.shard.Restarts++
		m.shard.runBegan = m.loop.Now()
		m.shown, m.replayed = len(m.log), len(m.log)
		m.resumed = m.tip().End + minRecordBytes/2 // its checkpoint starts after any part of a record
		first := &Record{interrupts: m.resumed}
		if m.clean {
			m.resumed, first.interrupts = m.log[len(m.log)-2].End, 0
		}
		m.append(first)
		return
	}
	m.replayed = max(1, m.replayed-m.loop.IntN(20))
	m.shown, m.reconnecting, m.restarted = m.replayed, true, true
	m.later(m.loop.Between(0, 300*time.Millisecond), func() {
		m.replay(len(m.log))
		m.reconnecting, m.restarted = false, false
		m.receive()
	})
}

// Bar takes the member out of service, until Unbar.
func (m *Member) Bar() {
	s := m.shard
	m.barred, s.unsafe = true, s.unsafe || m.connected() && m.counts()
	m.suspends = m.counts()
	if m.suspends {
		s.lapsed.Begin()
	}
}

// Unbar undoes Bar.
func (m *Member) Unbar() {
	if m.suspends {
		m.shard.lapsed.End(m.loop.Now())
	}
	m.barred, m.suspends, m.unaccountable = false, false, m.loop.Now()
}

// Barred reports whether it is out of service.
func (m *Member) Barred() bool { return m.barred }

// Pause freezes the server until a matching Resume.
func (m *Member) Pause() { m.awake.Shut() }

// Resume undoes a Pause.
func (m *Member) Resume() {
	m.awake.Open()
	m.shard.replicate()
}

// Separate cuts the server off from the other members until a matching Reunite.
func (m *Member) Separate() { m.cuts, m.pastCuts = m.cuts+1, m.pastCuts+1 }

// Reunite undoes a Separate.
func (m *Member) Reunite() {
	m.cuts--
	m.shard.replicate()
}

// Stall is a cut that ends before any timeout does. Until a matching Unstall, both ends keep each connection, and no log passes.
func (m *Member) Stall() { m.stalls++ }

// Unstall undoes a Stall.
func (m *Member) Unstall() {
	m.stalls--
	m.shard.replicate()
}

func (m *Member) promote() {
	old := m.tip().history
	m.standing, m.clean = false, false
	next := &wal.History{
		System: old.System, Timeline: old.Timeline + 1,
		Forks: append(slices.Clip(old.Forks), wal.Position{Timeline: old.Timeline, LSN: m.tip().End}),
	}
	m.primary, m.upstream, m.reconnecting, m.restarted = true, nil, false, false
	if m.led == old.Timeline {
		m.led = next.Timeline
	}
	s := m.shard
	if slices.ContainsFunc(s.promoted, next.Equal) {
		s.twinned = append(s.twinned, next.Timeline)
	}
	s.promoted, s.runBegan = append(s.promoted, *next), m.loop.Now()
	m.append(&Record{history: next, interrupts: m.tip().End})
}

// connected reports whether it has a connection to its upstream, which a pause does not end.
func (m *Member) connected() bool {
	from := m.upstream
	return from != nil && from.primary && !m.restarted && m.Up() && from.Up() && m.cuts == 0 && from.cuts == 0 &&
		!m.reconnecting && m.isPrefixOf(from)
}

// pids are those of the two ends of its connection. Each end exits when that breaks, so after a cut both are new.
func (m *Member) pids() (receiver, sender origin.PID) {
	cuts := (m.pastCuts + m.upstream.pastCuts) << 16
	return origin.PID(cuts + m.upstream.run), origin.PID(cuts + m.run)
}

func (m *Member) canReceive() bool {
	return m.connected() && m.active() && m.upstream.active() && m.stalls == 0 && m.upstream.stalls == 0
}

// counts reports whether a replica is synchronous, or else whether none is.
func (m *Member) counts() bool {
	names := m.shard.syncStandbys
	return len(names) == 0 || slices.Contains(names, "*") || slices.Contains(names, m.Name)
}

// noteCopies marks the records that a replica has, however it came by them. They are replicated only once it can confirm them.
func (m *Member) noteCopies() {
	confirms := m.connected() && m.counts()
	for _, r := range slices.Backward(m.log) {
		if r.Replicated || r.Copied && !confirms {
			return
		}
		r.Replicated, r.Copied = confirms, true
	}
}

// confirm tells the upstream how far the replica is.
func (m *Member) confirm() {
	m.noteCopies()
	if m.counts() {
		m.shard.unsafe = m.shard.unsafe || m.barred
		m.upstream.acknowledge(m.tip().End, false)
	}
}

// receive fetches what the upstream has flushed, acknowledges it and replays it.
func (m *Member) receive() {
	// A connection that is stalled could acknowledge too, for all that a keeper can see.
	m.shard.unsafe = m.shard.unsafe || m.barred && m.connected() && m.counts()
	if m.receiving || !m.canReceive() {
		return
	}
	from, run, count, partial := m.upstream, m.upstream.run, m.upstream.flushed(), m.upstream.partial
	if count == len(m.log) && partial <= m.partial {
		// A replica that reconnects says again how far it is.
		m.confirm()
		return
	}
	m.receiving = true
	m.later(m.ReceiveDelay+m.loop.Around(500*time.Microsecond), func() {
		m.receiving = false
		if m.canReceive() && m.upstream == from && from.run == run && count >= len(m.log) {
			m.take(from, count, partial)
		}
		m.receive()
		if m.receiving {
			m.confirm()
		}
	})
}

// take adds to a replica's log until it has count records and a part of the next.
func (m *Member) take(from *Member, count int, partial wal.LSN) {
	m.log = append(m.log, from.log[len(m.log):count]...)
	m.noteCopies()
	m.partial = partial
	m.later(m.ApplyDelay+m.loop.Around(300*time.Microsecond), func() { m.replay(count) })
}

// replay applies the first count records. The last shows before the replay LSN passes it.
func (m *Member) replay(count int) {
	if m.primary || count <= m.shown {
		return
	}
	m.shown, m.replayed = count, count-1
	finish := func() {
		m.replayed = max(m.replayed, count)
		m.decode()
	}
	if m.loop.Chance(0.2) {
		m.later(m.loop.Around(time.Millisecond), finish)
	} else {
		finish()
	}
}

// replayLSN and receiveLSN are a replica's positions. On a primary both are the flush LSN.
func (m *Member) replayLSN() wal.LSN {
	if m.primary {
		return m.receiveLSN()
	}
	return m.log[m.replayed-1].End
}

func (m *Member) receiveLSN() wal.LSN {
	// A receiver starts again only once there is nothing left to replay, or after a restart.
	if m.reconnecting && (m.replayed == len(m.log) || m.restarted) {
		return m.tip().End / segmentBytes * segmentBytes
	}
	return m.log[m.flushed()-1].End + m.partial
}

// history is that of the last record replayed.
func (m *Member) history() wal.History { return *m.log[m.shown-1].history }
