package dispatch

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/read"
)

// gathering is what became of a second's reads.
type gathering struct {
	writes, alarms int
	longestWait    time.Duration
}

// gather makes a read at each interval of a made-up clock. It takes turns as sendDue and a receiver would.
func gather(t *testing.T, interval, delay time.Duration) (g gathering) {
	const grain = 50 * time.Microsecond
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	receivers := attachPair(d)
	home := d.views[0].holdersOf(0)[0].main
	d.usualDelay, home.roundTrip = delay, delay
	replies, inbox := map[instant][]wire.Frame{}, []instant(nil)
	for now := dawn; now < dawn+time.Second; now += grain {
		due := false
		if d.now, d.awake = now, now; now >= d.nextSweep {
			g.alarms++
			d.sweep(&d.failed)
			due = true
		}
		if frames := replies[now]; frames != nil {
			if err := receivers[home].handleBatch(frames); err != nil {
				t.Fatal(err)
			}
			due = due || !d.gatheringGoesOn()
		}
		if due {
			d.gatherUntil.Store(0)
		}
		if (now-dawn)%interval == 0 {
			inbox, due = append(inbox, now), due || now >= instant(d.gatherUntil.Load())
		}
		if !due || len(inbox) == 0 {
			continue
		}
		for i, submitted := range inbox {
			d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: tierKeys[i], submitted: submitted, deadline: now + time.Second}, &d.failed)
			frame, _, _ := wire.Next(wire.AppendAnswer(nil, &wire.Answer{ID: home.lastGet, Status: read.Absent, Fresh: time.Second}))
			replies[now+delay] = append(replies[now+delay], frame)
		}
		g.writes, g.longestWait, inbox = g.writes+1, max(g.longestWait, now-inbox[0]), nil
		d.leaders.forget()
		d.collect()
	}
	return g
}

func TestABusyClientHasFewWritesUnderWayOnASlowNetwork(t *testing.T) {
	const delay = 6 * time.Millisecond
	for _, interval := range []time.Duration{100 * time.Microsecond, time.Millisecond} {
		g := gather(t, interval, delay)
		if most := int((trainWrites + 1) * time.Second / delay); g.writes > most || g.longestWait > delay/2 || g.alarms > 5 {
			t.Errorf("a read every %v: %+v", interval, g)
		}
	}
}

func TestTheTrainOfAStalledNodeHoldsUpNoReadOfAnother(t *testing.T) {
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	attachPair(d)
	d.now, d.awake, d.usualDelay = dawn, dawn, 6*time.Millisecond
	write := func() {
		d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: tierKeys[0], submitted: dawn, deadline: never}, &d.failed)
		d.leaders.forget()
		d.collect()
	}
	for range trainWrites {
		write()
	}
	if !d.gatheringGoesOn() {
		t.Fatal("there is no train")
	}
	d.train.node.silent = true
	if write(); d.gatheringGoesOn() {
		t.Error("the other node's reply would set no read off")
	}
}

func TestNoReadGathersUnlessSeveralWritesAreUnderWay(t *testing.T) {
	for interval, delay := range map[time.Duration]time.Duration{
		3 * time.Millisecond: 6 * time.Millisecond, 30 * time.Millisecond: 50 * time.Millisecond, time.Millisecond: time.Millisecond / 2,
	} {
		if g := gather(t, interval, delay); g.longestWait > 0 {
			t.Errorf("a read every %v, and replies after %v: %+v", interval, delay, g)
		}
	}
}
