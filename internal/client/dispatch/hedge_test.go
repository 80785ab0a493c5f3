package dispatch

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/read"
)

func TestOnlyBigRowsThatArriveInVainUseUpHedges(t *testing.T) {
	r := receiver{Dispatcher: &Dispatcher{slowHedges: maxBudget}, conn: new(conn)}
	hedgesAfter := func(answers, rowBytes int) budget {
		for range answers {
			frame := wire.AppendAnswer(nil, &wire.Answer{ID: r.conn.open(nil, 0), Row: make([]byte, rowBytes)})
			if err := r.answer(frame[wire.HeaderBytes:]); err != nil {
				t.Fatal(err)
			}
		}
		return r.slowHedges / hedgeCost
	}
	if left := hedgesAfter(1000, 2000); left != 1000 {
		t.Errorf("small rows left %d hedges", left)
	}
	if left := hedgesAfter(20, 1<<20); left != 0 {
		t.Errorf("big rows left %d hedges", left)
	}
}

func TestFewReadsAreHedgedWhileEveryNodeHoldsThem(t *testing.T) {
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	receivers := attachPair(d)
	reply := func(a attempt, text []byte) {
		frame, _, _ := wire.Next(text)
		if err := receivers[a.conn].handleBatch([]wire.Frame{frame}); err != nil {
			t.Fatal(err)
		}
	}
	const reads = 10_000
	d.now, d.heldHedges = dawn, 0
	for range reads {
		d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: "t:1", submitted: d.now, deadline: never}, &d.failed)
		d.leaders.forget()
		c := d.calls[0].call
		reply(c.attempts[0], wire.AppendPending(nil, c.attempts[0].id))
		d.now, d.awake = d.now+20*time.Millisecond, d.awake+20*time.Millisecond
		d.sweep(&d.failed)
		for _, a := range c.attempts {
			if a.conn != nil {
				reply(a, wire.AppendPending(nil, a.id))
				reply(a, wire.AppendAnswer(nil, &wire.Answer{ID: a.id, Status: read.Absent, Fresh: time.Second}))
			}
		}
		d.collect()
	}
	if hedges := d.stats.Hedges; hedges == 0 || hedges > reads/50 {
		t.Errorf("%d of %d reads were hedged", hedges, reads)
	}
}

func TestAMissIsHedgedOnlyOnceItIsLateForItsNetwork(t *testing.T) {
	const trip = 6 * time.Millisecond
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	receivers := attachPair(d)
	d.now, d.awake, d.usualDelay = dawn, dawn, trip
	d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: "t:1", submitted: d.now, deadline: never}, &d.failed)
	d.collect()
	first := d.calls[0].call.attempts[0]
	for ; d.stats.Hedges == 0 && d.now < dawn+time.Second; d.now, d.awake = d.now+time.Millisecond, d.awake+time.Millisecond {
		if d.now == dawn+trip {
			frame, _, _ := wire.Next(wire.AppendPending(nil, first.id))
			if err := receivers[first.conn].handleBatch([]wire.Frame{frame}); err != nil {
				t.Fatal(err)
			}
		}
		if d.now >= d.nextSweep {
			d.sweep(&d.failed)
		}
	}
	if after := d.now - dawn; after < 6*trip || after > 9*trip {
		t.Errorf("it was hedged after %v", after)
	}
}
