package ticketing

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/ticket"
)

// patience is how long a read waits before it is refused.
const patience = 600 * ms

// session has one read under way at most, and any number of writes.
type session struct {
	*world
	owed  check.Session
	token sessionToken
	// plain has its acknowledged transactions that were not prepared. A later ticket may replace theirs.
	plain map[transaction]bool
	// added has the tickets that came while the read was under way.
	added   []ticket.Part
	alarms  int
	reading bool
	// recent are the keys that it wrote last.
	recent []*pgmodel.Key
}

type transaction struct {
	run ticket.Run
	id  ticket.ID
}

func (w *world) newSession() *session {
	s := &session{world: w, plain: map[transaction]bool{}, recent: []*pgmodel.Key{w.store.Keys[0]}}
	s.think(virtual.Pick(w.Loop, 5*ms, 30*ms, 200*ms))
	return s
}

// think goes on to the next step. Some pauses outlast a fault, so that tickets are judged long after their runs.
func (s *session) think(pace time.Duration) {
	pause := s.Between(0, 2*pace)
	if s.Chance(0.02) {
		pause = s.Between(0, 3*time.Second)
	}
	s.After(pause, func() {
		switch {
		case s.calm:
		case s.Chance(0.5):
			s.write()
			s.think(pace)
		default:
			s.read(func() { s.think(pace) })
		}
	})
}

func (s *session) hold(p ticket.Part) {
	s.token.parts, s.added = ticket.Add(s.token.parts, p), append(s.added, p)
}

// write takes its ticket before it writes, which is the harder order. A deposed primary may still get some writes.
func (s *session) write() {
	key, shard := virtual.Pick(s.Loop, s.store.Keys...), virtual.Pick(s.Loop, s.store.Shards...)
	m := virtual.Pick(s.Loop, shard.Members...)
	if !m.IsPrimary() {
		m = shard.Primary
	}
	t := m.BeginTicketed()
	if t == nil {
		return
	}
	earlier := slices.DeleteFunc(slices.Clone(s.token.parts), func(p ticket.Part) bool { return !s.plain[transaction{p.Run, p.ID}] })
	t.Then(s.Between(0, 5*ms), func() {
		t.Ticket(func(p ticket.Part) {
			if s.Careless {
				s.hold(p)
			}
			w := &write{session: s, part: p, earlier: earlier, alarmsBefore: s.alarms, prepared: s.Chance(s.Prepared)}
			t.Then(s.Between(0, virtual.Pick(s.Loop, ms, 20*ms, 20*ms, 400*ms)), func() { w.finish(t, []*pgmodel.Key{key}) })
		})
	})
}

// write is a transaction that has its ticket.
type write struct {
	*session
	part ticket.Part
	// earlier are the parts that had been acknowledged when it began.
	earlier         []ticket.Part
	alarmsBefore    int
	prepared, heard bool
}

func (w *write) finish(t *pgmodel.Ticketed, keys []*pgmodel.Key) {
	switch {
	case w.Chance(0.1):
		t.Abort()
	case w.prepared:
		t.Prepare()
		w.world.prepared[t] = func() { t.CommitPrepared(keys, w.acknowledged) }
	default:
		t.Commit(keys, w.acknowledged)
	}
}

func (w *write) acknowledged(r *pgmodel.Record) {
	if w.heard || len(r.Versions) == 0 {
		return
	}
	w.heard, w.plain[transaction{w.part.Run, w.part.ID}] = true, !w.prepared
	w.counts.Writes++
	for _, v := range r.Versions {
		w.owed.Wrote(v, w.Now())
		w.recent = append(w.recent[max(0, len(w.recent)-2):], v.Key)
	}
	// A careless session trusts what it holds, unless an alarm may have taken that away.
	if w.Careless && w.alarms == w.alarmsBefore && !w.reading {
		return
	}
	w.token.parts = slices.DeleteFunc(w.token.parts, func(held ticket.Part) bool {
		same := func(p ticket.Part) bool { return p.Run == held.Run && p.ID == held.ID }
		return slices.ContainsFunc(w.earlier, same) && w.part.MayReplace(&held)
	})
	w.hold(w.part)
}

func (s *session) read(done func()) {
	n, sent := virtual.Pick(s.Loop, s.nodes...), sessionToken{slices.Clone(s.token.parts), s.token.remainders}
	// What a session reads binds it by another kind of token. So the judge gets a copy, which forgets the row.
	read := check.Read{Key: virtual.Pick(s.Loop, s.recent...), Began: s.Now(), Session: new(check.Session)}
	read.Session.Adopt(&s.owed, s.Now())
	s.added, s.reading = nil, true
	var try func()
	try = func() {
		a, ok := n.try(read.Key, sent, read.Began)
		switch {
		case ok:
			s.take(read, a, len(sent.parts) > 0)
		case s.Now()-read.Began < patience-10*ms:
			s.After(10*ms, try)
			return
		default:
			s.counts.Refused++
		}
		s.reading = false
		done()
	}
	try()
}

func (s *session) take(read check.Read, a answer, hadTickets bool) {
	switch {
	case a.row == nil:
		s.takeAlarm(read, a)
	case a.row.Absent:
		s.checker.Absent(read)
	default:
		s.checker.Found(read, a.row)
	}
	s.owed.Answered(s.Now())
	s.token = a.next
	for _, p := range s.added {
		s.token.parts = ticket.Add(s.token.parts, p)
	}
	switch {
	case a.row == nil || !hadTickets:
	case a.proved:
		s.counts.Proved++
	default:
		s.counts.Met++
	}
	if a.judged {
		s.counts.Kept++
	}
}

func (s *session) takeAlarm(read check.Read, a answer) {
	s.checker.Tolerated = check.NoDoubt
	if exact := !s.Careless && s.SlowWriters <= 1; exact && a.lostTicket {
		s.checker.Tolerated = check.Doubts
	}
	before := s.checker.Needless.Sum()
	read.Session = &s.owed
	s.checker.Lost(read, s.store.Shards)
	s.alarms++
	s.counts.Alarms++
	if needless := s.checker.Needless.Sum() - before; a.lostTicket {
		s.counts.Needless += needless
	} else {
		s.counts.NeedlessRemainders += needless
	}
}
