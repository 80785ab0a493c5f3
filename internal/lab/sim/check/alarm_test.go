package check_test

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
)

// evidence fits every doubt or none.
type evidence struct{ fits, carries bool }

func (e evidence) Carries(*pgmodel.Version) bool         { return e.carries }
func (e evidence) Fits(*pgmodel.Shard, check.Doubt) bool { return e.fits }

// loss is a shard that is about to be restored to before one session's write.
type loss struct {
	*fixture
	writer  check.Session
	restore func()
}

func newLoss() *loss {
	l := &loss{fixture: newFixture()}
	restore := l.shard.Snapshot()
	l.writer.Wrote(l.write(), l.loop.Now())
	l.restore = func() {
		restore()
		l.loop.Run(time.Millisecond)
	}
	return l
}

func (l *loss) readBy(s *check.Session, key *pgmodel.Key) check.Read {
	l.loop.Run(time.Millisecond)
	return check.Read{Key: key, Began: l.loop.Now(), Session: s}
}

func (l *loss) tell(read check.Read) {
	l.loop.Run(time.Millisecond)
	l.Lost(read, l.store.Shards)
}

func TestAnAlarmIsNeededOnlyForALossThatTheSessionHasNotHeardOf(t *testing.T) {
	for name, c := range map[string]struct {
		play func(*loss)
		want check.Alarms
	}{
		"the writer": {func(l *loss) { l.tell(l.readBy(&l.writer, l.key)) }, check.Alarms{}},
		"a session that saw only what survived": {func(l *loss) {
			var reader check.Session
			l.Found(l.readBy(&reader, l.key), l.current)
			l.tell(l.readBy(&reader, l.key))
		}, check.Alarms{check.Restore: 1}},
		"the writer, twice": {func(l *loss) {
			l.tell(l.readBy(&l.writer, l.key))
			l.tell(l.readBy(&l.writer, l.key))
		}, check.Alarms{check.Restore: 1}},
		"a write that came after the first alarm's read began": {func(l *loss) {
			var late check.Session
			read := l.readBy(&late, l.store.Keys[1])
			l.loop.Run(time.Millisecond)
			late.Adopt(&l.writer, l.loop.Now())
			l.tell(read)
			l.tell(l.readBy(&late, l.store.Keys[1]))
		}, check.Alarms{check.Restore: 1}},
		"two reads of the writer at once": {func(l *loss) {
			first, second := l.readBy(&l.writer, l.key), l.readBy(&l.writer, l.key)
			l.tell(first)
			l.tell(second)
		}, check.Alarms{}},
		"again after an alarm that the writer gave up on": {func(l *loss) {
			read := l.readBy(&l.writer, l.key)
			read.Abandoned = true
			l.tell(read)
			l.tell(l.readBy(&l.writer, l.key))
		}, check.Alarms{}},
		"another key, then the lost one, then the other again": {func(l *loss) {
			for _, key := range []*pgmodel.Key{l.store.Keys[1], l.key, l.store.Keys[1]} {
				l.tell(l.readBy(&l.writer, key))
			}
		}, check.Alarms{check.Restore: 1}},
		"the writer, about a part whose record survives": {func(l *loss) {
			read := l.readBy(&l.writer, l.key)
			read.Evidence = evidence{}
			l.tell(read)
		}, check.Alarms{check.NoDoubt: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLoss()
			l.restore()
			c.play(l)
			if l.Needless != c.want || (l.Violation != nil) != (c.want[check.NoDoubt] > 0) {
				t.Errorf("needless alarms %v and violation %v, want %v", l.Needless, l.Violation, c.want)
			}
		})
	}
}

func TestALossMayGoUnreportedOnlyOnceTheWriteCanHaveLeftTheToken(t *testing.T) {
	for name, c := range map[string]struct {
		readsAgain, carried, excused bool
	}{
		"the session has not read since": {},
		"it has":                         {readsAgain: true, excused: true},
		"it has, and the part stayed":    {readsAgain: true, carried: true},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLoss()
			l.loop.Run(3 * time.Second)
			if c.readsAgain {
				l.writer.Answered(l.loop.Now())
			}
			l.restore()
			read := l.readBy(&l.writer, l.key)
			read.Evidence = evidence{carries: c.carried}
			l.Found(read, l.current)
			if (l.Violation == nil) != c.excused {
				t.Errorf("violation %v, want an excuse: %t", l.Violation, c.excused)
			}
		})
	}
}
