package pgmodel

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// ticketLog is what a log says of the transactions that take tickets. It is immutable.
type ticketLog struct {
	prepared []*Ticketed
	notes    []ticketNote
	// The statuses of ids below forgotten have been truncated.
	forgotten ticket.ID
}

type ticketNote struct {
	run          ticket.Run
	reach, spare wal.LSN
	done         ticket.ID
}

// ticketLog returns a copy that the caller may change.
func (r *Record) ticketLog() *ticketLog {
	if r.tickets == nil {
		return new(ticketLog)
	}
	log := *r.tickets
	log.prepared, log.notes = slices.Clone(log.prepared), slices.Clone(log.notes)
	return &log
}

// ending makes a record end a transaction.
func (m *Member) ending(t *Ticketed, r *Record) *Record {
	ids, log := m.transactions(), m.tip().ticketLog()
	ids.end(t.id)
	log.prepared = slices.DeleteFunc(log.prepared, func(prepared *Ticketed) bool { return prepared == t })
	r.tickets, r.bears = log, t.id
	return r
}

// logLazily adds a record that nobody flushes, unless another session happens to.
func (m *Member) logLazily(r *Record) {
	partlyFlushed := m.partial != 0 // The flush position must not go back.
	m.insert(r)
	if partlyFlushed || m.loop.Chance(0.5) {
		m.flush()
	} else {
		m.later(200*time.Millisecond, m.flush)
	}
}

// Ticketed is a transaction that takes a ticket. It ends with its server's run, unless it is prepared.
type Ticketed struct {
	member *Member
	run    int
	id     ticket.ID
	// keys are those that it has written, once it has been committed. It found their buckets open in checked.
	keys    []*Key
	checked contents
}

// BeginTicketed takes an id and logs nothing. It returns nil if it cannot.
func (m *Member) BeginTicketed() *Ticketed {
	if !m.passes() || m.shard.NoTickets {
		return nil
	}
	ids := m.transactions()
	t := &Ticketed{member: m, run: m.run, id: ids.take()}
	ids.running = append(ids.running, t.id)
	return t
}

// Then goes on with the transaction after a while, unless its server has stopped.
func (t *Ticketed) Then(d time.Duration, step func()) {
	if t.member.run == t.run {
		t.member.later(d, step)
	}
}

// Ticket does what freshet.ticket does in a savepoint that has not written, where only its message bears an id.
func (t *Ticketed) Ticket(done func(token.Part)) {
	m := t.member
	if !flaw.On(flaw.NoMessage) {
		m.logLazily(&Record{tickets: m.tip().ticketLog(), bears: t.id})
	}
	part := token.Part{
		Kind: token.Pending, Shard: m.shard.Number, Database: token.DatabaseOf(m.tip().System()), Epoch: m.visible(nil).ownership.Epoch,
		Incarnation: token.IncarnationOf(m.started), Exact: true, Position: wal.Position{Timeline: m.timeline(), LSN: m.tip().End}, ID: t.id,
	}
	if first := !slices.ContainsFunc(m.tip().ticketLog().notes, m.owns); first || m.loop.Chance(0.1) {
		xmin := m.primarysSnapshot().Xmin
		m.storeInNote(func(n *ticketNote) { n.done = xmin })
	}
	t.storeReach(16, func() { done(part) })
}

// MayName reports whether freshet.ticket would accept some keys. It refuses another shard's.
func (t *Ticketed) MayName(keys []*Key) bool {
	return !slices.ContainsFunc(keys, func(k *Key) bool { return !t.member.visible(nil).claim(k.Bucket).Owned })
}

// TicketRun names the member's run.
func (m *Member) TicketRun() ticket.Run { return ticket.RunOf(m.started) }

func (m *Member) owns(n ticketNote) bool { return n.run == m.TicketRun() }

func (m *Member) storeInNote(store func(*ticketNote)) {
	log := m.tip().ticketLog()
	if !slices.ContainsFunc(log.notes, m.owns) {
		log.notes = append(log.notes, ticketNote{run: m.TicketRun()})
	}
	store(&log.notes[len(log.notes)-1])
	m.logLazily(&Record{tickets: log})
}

// storeReach stores the log's end as the reach and then as the spare. It does so again if other log came between.
func (t *Ticketed) storeReach(attempts int, done func()) {
	m, ids := t.member, t.member.transactions()
	slow, records := ids.stalled < m.shard.SlowWriters && m.loop.Chance(0.2), len(m.log)
	store := func(field func(*ticketNote) *wal.LSN, then func()) {
		position := m.tip().End
		if flaw.On(flaw.ReachAhead) {
			position += 32 * minRecordBytes
		}
		finish := func() {
			m.storeInNote(func(n *ticketNote) { *field(n) = position })
			then()
		}
		if slow {
			t.Then(m.loop.Between(0, 20*time.Millisecond), finish)
		} else {
			finish()
		}
	}
	end := func() {
		if slow {
			ids.stalled--
		}
		if alone := len(m.log) <= records+2; alone || attempts == 0 || flaw.On(flaw.StoreOnce) {
			done()
		} else {
			t.storeReach(attempts-1, done)
		}
	}
	if slow {
		ids.stalled++
	}
	store(func(n *ticketNote) *wal.LSN { return &n.reach }, func() {
		if flaw.On(flaw.StoreOnce) {
			end()
		} else {
			store(func(n *ticketNote) *wal.LSN { return &n.spare }, end)
		}
	})
}

// Abort rolls the transaction back.
func (t *Ticketed) Abort() {
	t.member.logLazily(t.member.ending(t, new(Record)))
}

// Commit writes those of the keys that it can, which may be none. done is called if the commit is acknowledged.
func (t *Ticketed) Commit(keys []*Key, done func(*Record)) {
	if t.member.passes() {
		t.commitOn(t.member, keys, done)
	} else {
		t.Abort()
	}
}

func (t *Ticketed) commitOn(m *Member, keys []*Key, done func(*Record)) {
	if t.keys == nil {
		t.checked = m.tip().after
	}
	t.commitRecord(m, m.change(keys, nil, t.checked), done)
}

// hasWritten reports whether a prepared transaction has rows in a bucket, which a commit that was lost has shown.
func (t *Ticketed) hasWritten(bucket keyspace.Bucket) bool {
	return slices.ContainsFunc(t.keys, func(k *Key) bool { return k.Bucket == bucket })
}

// CommitWithDDL is Commit for a transaction that writes a row, and then alters all of them. It rolls back if it cannot.
func (t *Ticketed) CommitWithDDL(done func(*Record)) {
	r := t.member.rewrite(false)
	if r == nil || len(r.Versions) == 0 {
		t.Abort()
		return
	}
	written := change(r.Versions[0])
	written.Op, written.Row = origin.Invalidate, nil
	r.Changes, r.MayAlter = []origin.Change{written}, true
	t.commitRecord(t.member, r, done)
}

func (t *Ticketed) commitRecord(m *Member, r *Record, done func(*Record)) {
	m.ending(t, r)
	r.commits, t.keys = t.id, []*Key{}
	for _, v := range r.Versions {
		t.keys = append(t.keys, v.Key)
	}
	m.commit(r, func(Receipt) { done(r) })
}

// Prepare makes the transaction outlive its run.
func (t *Ticketed) Prepare() {
	log := t.member.tip().ticketLog()
	log.prepared = append(log.prepared, t)
	t.member.append(&Record{tickets: log, bears: t.id})
}

// PreparedTicketed returns the transactions that a primary could commit.
func (m *Member) PreparedTicketed() []*Ticketed {
	if !m.writable() {
		return nil
	}
	return m.tip().ticketLog().prepared
}

// PreparedOnDeposed reports whether the transaction is still prepared on the primary that began it, which has
// been replaced but still runs, and may yet be reinstated.
func (t *Ticketed) PreparedOnDeposed() bool {
	m := t.member
	return m != m.shard.Primary && m.primary && m.Up() && slices.Contains(m.tip().ticketLog().prepared, t)
}

// CommitPrepared is Commit on whichever server is the primary by now, if that has the transaction prepared and can.
// A commit that was lost can so be repeated, and then writes the same keys.
func (t *Ticketed) CommitPrepared(keys []*Key, done func(*Record)) {
	m := t.member.shard.Primary
	if t.keys != nil {
		keys = t.keys
	}
	if slices.Contains(m.PreparedTicketed(), t) && m.passes() && !slices.ContainsFunc(keys, m.blocked) {
		t.commitOn(m, keys, done)
	}
}

// ForgetStatuses truncates the commit log as far as no ticket needs it.
func (m *Member) ForgetStatuses() {
	log := m.tip().ticketLog()
	if !m.writable() || len(log.notes) == 0 {
		return
	}
	log.forgotten = log.notes[0].done
	for _, n := range log.notes {
		log.forgotten = min(log.forgotten, n.done)
	}
	m.append(&Record{tickets: log})
}
