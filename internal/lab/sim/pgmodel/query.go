package pgmodel

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

var (
	errDown    = errors.New("connection refused")
	errChanged = errors.New("the member changed during the query")
)

// sessionTimeout is how long a member keeps a silent connection, and so its advisory locks.
const sessionTimeout = time.Second

// Connection is a prober's connection. The zero Connection connects when it is first used.
type Connection struct {
	lastUsed virtual.Time
	closed   bool
	// run is the server's when the connection was made.
	run int
}

// Close ends the connection, as the member sees it.
func (s *Connection) Close() { s.closed = true }

// query runs two statements, which are now and then milliseconds apart. The second learns
// whether the server is still the same one in the same role.
func (m *Member) query(first func(), second func(err error)) {
	m.awake.Pass(func() {
		if !m.Up() {
			second(errDown)
			return
		}
		run, primary := m.run, m.primary
		first()
		if !m.loop.Chance(0.15) {
			second(nil)
			return
		}
		m.loop.After(m.loop.Around(2*time.Millisecond), func() {
			m.awake.Pass(func() {
				if m.run != run || m.primary != primary {
					second(errChanged)
				} else {
					second(nil)
				}
			})
		})
	})
}

// Probe answers as package probe would.
func (m *Member) Probe(session *Connection, question origin.Question, reply func(origin.Sample, error)) {
	session.run = cmp.Or(session.run, m.run)
	if session.run != m.run {
		session.Close()
		m.awake.Pass(func() { reply(origin.Sample{}, errDown) })
		return
	}
	var s origin.Sample
	var straddled bool
	m.query(func() {
		if question.Page != nil && m.primary && !m.shard.NoTickets && m.now() <= question.Page.Void {
			s.Page = m.TicketPage(question.Page.Number)
			m.shard.store.observer.OriginRead(m.shard)
		}
		if m.primary && m == m.shard.Primary {
			m.shard.primaryProbed = m.loop.Now()
		}
		straddled = m.straddled(m.tip().after.catalog)
		s.Locked, s.LockedAnew = m.Locks.setShares(session, question.Locks)
		m.Locks.setAdmission(session, m.primary && question.Admit.Timeline != 0 && question.Admit.Equal(m.history()))
		s.NoDDL = question.DDL && m.primary && !slices.ContainsFunc(m.waiting, (*commit).alters)
		s.Primary, s.Started, s.Clock, s.SyncStandbys = m.primary, m.started, m.now(), m.shard.syncStandbys
		s.Standbys, s.Backlog = m.standbys(question.Progress), !m.primary && m.restarted
		if m.connected() {
			s.Receiver, _ = m.pids()
			s.ReceiverName = m.applicationName()
		}
		s.Booted, s.Resumed, s.Connection = m.started, m.resumed, origin.ConnectionID(m.run)
		s.Replayed, s.Held = m.replayLSN(), max(m.replayLSN(), m.receiveLSN())
	}, func(err error) {
		if err == nil && m.tip().history != m.log[m.shown-1].history {
			err = errChanged // it holds log of a timeline that it has yet to replay
		}
		if err != nil {
			session.Close()
			reply(origin.Sample{}, err)
			return
		}
		if m.primary {
			s.Snapshot, s.FlushedAfter = m.snapshot(), m.receiveLSN()
			if flaw.On(flaw.EarlyFlush) {
				s.FlushedAfter = s.Held
			}
			s.UnusedXID, s.Tickets = s.Snapshot.Next, m.showTickets(m.visible(nil).ownership)
			s.Inserted, s.Notes = m.tip().End, m.shownNotes()
			if !m.clean {
				s.Recovered = m.resumed
			}
			if open := m.tip().open; len(open) > 0 {
				s.OldestWriter = open[0].xid
			}
			for _, c := range m.waiting {
				if s.OldestWriter == 0 || c.record.XID.Before(s.OldestWriter) {
					s.OldestWriter = c.record.XID
				}
			}
		}
		seen := m.visible(nil)
		s.Catalog, s.Ownership, s.History = seen.catalog, seen.ownership, m.history()
		if question.Shown && m.primary && !slices.ContainsFunc(m.waiting, (*commit).alters) {
			s.Shown = m.shownThrough(s.Held)
		}
		if s.NextXID = origin.XID(m.log[m.shown-1].nextXID); m.primary {
			s.NextXID = s.UnusedXID
		}
		if straddled || m.straddled(seen.catalog) {
			for _, table := range m.shard.store.Tables {
				s.Straddled = append(s.Straddled, table.Name)
			}
		}
		s.Interlock, s.Promotion = m.showInterlock(session), m.showPromotion()
		s.Restart = m.restart()
		s.After = m.upper()
		reply(s, nil)
	})
}

// shownThrough says how far a primary shows all commits to each table.
func (m *Member) shownThrough(held wal.LSN) map[string]wal.LSN {
	for _, c := range m.waiting {
		held = min(held, c.record.End-1)
	}
	shown := map[string]wal.LSN{}
	for _, table := range m.shard.store.Tables {
		shown[table.Name] = held
	}
	return shown
}

func (c *commit) alters() bool { return c.record.kind == tableCommit || c.record.MayAlter }

func (m *Member) standbys(withProgress bool) (standbys []origin.Standby) {
	for _, other := range append(slices.Clip(m.shard.Members), m.shard.spare) {
		if other != nil && !other.Hidden && other.upstream == m && other.connected() {
			_, sender := other.pids()
			standby := origin.Standby{PID: sender, Name: other.applicationName()}
			if !other.Slotless || withProgress {
				standby.Flushed = other.tip().End
			}
			standbys = append(standbys, standby)
		}
	}
	return standbys
}

func (m *Member) applicationName() string {
	if m.Nameless {
		return "walreceiver"
	}
	return m.Name
}

// Dial answers as probe.Redials would.
func (m *Member) Dial(reply func(primary origin.ServerTime, err error)) {
	var primary origin.ServerTime
	m.query(func() {
		if m.primary {
			primary = m.started
		}
	}, func(err error) { reply(primary, err) })
}

// Fill answers as package fill would.
func (m *Member) Fill(lease origin.Lease, reply func(origin.Fill)) {
	var fill origin.Fill
	m.query(func() { fill.Lower = m.replayLSN() }, func(err error) {
		switch {
		case err != nil:
		case m.now() > lease.Void:
			err = errors.New("the permit is void")
		case m.primary != lease.Primary, m.started != lease.Booted:
			err = errChanged
		case slices.ContainsFunc(m.waiting, (*commit).unannounced):
			reply(origin.Fill{Error: "the table is locked", Locked: true})
			return
		}
		if err != nil {
			reply(origin.Fill{Error: err.Error()})
			return
		}
		key := m.shard.store.byName[lease.Key]
		for range key.weight() {
			m.shard.store.observer.OriginRead(m.shard)
		}
		seen := m.visible(key)
		claim := seen.claim(key.Bucket)
		fill.Epoch, fill.Upper = claim.Epoch, m.upper()
		switch {
		case !claim.Owned:
			fill.Outcome = origin.NotOwned
		case key.Query != nil:
			fill.Outcome, fill.Row = m.search(key.Query)
		case seen.row(key).Absent:
			fill.Outcome = origin.Absent
		default:
			fill.Outcome, fill.Row, fill.Writer = origin.Found, seen.row(key).Row(), seen.row(key).Record.XID
		}
		if m.primary {
			fill.Lower = 0
		} else if m.connected() {
			fill.Receiver, _ = m.pids()
		}
		reply(fill)
	})
}

// upper bounds what the member has shown.
func (m *Member) upper() wal.LSN {
	upper := origin.ReplicaUpper(m.replayLSN(), m.receiveLSN())
	if m.primary {
		upper = max(upper, m.tip().End)
	}
	s := m.shard
	s.bounded = max(s.bounded, upper)
	// Until a promotion is admitted, the tier may go on reading from the members that it left behind.
	if end, _ := s.Primary.tip().history.End(m.history().Timeline); upper > end && !m.beside {
		s.diverged = true
	}
	return upper
}

// Has reports whether the member shows a row for a key.
func (m *Member) Has(key *Key) bool { return !m.visible(key).row(key).Absent }
