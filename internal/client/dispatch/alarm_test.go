package dispatch

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/read"
)

func TestTheAlarmIsPutOffWhileASlowNetworkAnswersInTime(t *testing.T) {
	const delay, burst = 10 * time.Millisecond, 10
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	receivers := attachPair(d)
	home := d.views[0].holdersOf(0)[0].main
	d.usualDelay, home.roundTrip = delay, delay
	replies, alarms := map[instant][]wire.Frame{}, 0
	for now := dawn; now < dawn+time.Second; now += time.Millisecond {
		if d.now, d.awake = now, now; now >= d.nextSweep {
			alarms++
			d.sweep(&d.failed)
		}
		if frames := replies[now]; frames != nil {
			if err := receivers[home].handleBatch(frames); err != nil {
				t.Fatal(err)
			}
		}
		for _, key := range tierKeys[:burst] {
			d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: key, submitted: now, deadline: now + time.Second}, &d.failed)
			frame, _, _ := wire.Next(wire.AppendAnswer(nil, &wire.Answer{ID: d.calls[len(d.calls)-1].call.attempts[0].id, Status: read.Absent, Fresh: time.Second}))
			replies[now+delay] = append(replies[now+delay], frame)
		}
		d.leaders.forget()
		d.collect()
	}
	if alarms > 10 {
		t.Errorf("the alarm went off %d times in a second", alarms)
	}
}

// lastSetting is an alarm that never goes off.
type lastSetting struct{ after time.Duration }

func (s *lastSetting) Reset(after time.Duration) bool { s.after = after; return true }
func (*lastSetting) Stop() bool                       { return true }

func TestTheAnswerToALoneReadPutsTheAlarmOff(t *testing.T) {
	d, alarm := newDispatcher(Options{}.withDefaults()), new(lastSetting)
	defer d.stop()
	receivers := attachPair(d)
	d.timer, d.nextUpkeep = alarm, readClock()+time.Hour
	for i := range instant(20) {
		d.pauses.noteWrite(i*10*time.Millisecond, firstLook)
	}
	d.tick()
	d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: "t:1", submitted: d.now, deadline: never}, &d.failed)
	d.collect()
	d.setAlarm()
	sent := d.calls[0].call.attempts[0]
	frame, _, _ := wire.Next(wire.AppendAnswer(nil, &wire.Answer{ID: sent.id, Status: read.Absent, Fresh: time.Second}))
	if err := receivers[sent.conn].handleAll([]wire.Frame{frame}); err != nil || alarm.after < time.Minute {
		t.Errorf("the alarm goes off after %v: %v", alarm.after, err)
	}
}

// A local reader's node replies at once, and takes far longer over its misses.
func TestMissesThatCannotBeHedgedSetNoAlarmOff(t *testing.T) {
	const miss = 20 * time.Millisecond
	d := newDispatcher(Options{}.withDefaults())
	defer d.stop()
	receivers := attachPair(d)
	d.now, d.heldHedges = dawn, 0
	alarms := 0
	for range 45 { // which earn no hedge
		d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: "t:1", submitted: d.now, deadline: never}, &d.failed)
		d.leaders.forget()
		d.collect()
		sent := d.calls[0].call.attempts[0]
		reply := func(text []byte) {
			frame, _, _ := wire.Next(text)
			if err := receivers[sent.conn].handleBatch([]wire.Frame{frame}); err != nil {
				t.Fatal(err)
			}
		}
		reply(wire.AppendPending(nil, sent.id))
		for end := d.now + miss; d.now < end; d.now, d.awake = d.now+time.Millisecond, d.awake+time.Millisecond {
			if d.now >= d.nextSweep {
				alarms++
				d.sweep(&d.failed)
			}
		}
		reply(wire.AppendAnswer(nil, &wire.Answer{ID: sent.id, Status: read.Absent, Fresh: time.Second}))
	}
	if alarms > 45 {
		t.Errorf("45 misses set the alarm off %d times", alarms)
	}
}

func TestLateRepliesOnASlowNetworkShareTheirSweeps(t *testing.T) {
	d := newDispatcher(Options{HedgeAfter: time.Hour}.withDefaults())
	defer d.stop()
	attachPair(d)
	d.usualDelay = 12 * time.Millisecond
	alarms := 0
	for now := dawn; now < dawn+200*time.Millisecond; now += 100 * time.Microsecond {
		if d.now, d.awake = now, now; now >= d.nextSweep {
			alarms++
			d.sweep(&d.failed)
		}
		if now%time.Millisecond == 0 && now < dawn+100*time.Millisecond {
			d.admit(&query{receiver: ignore{}, ctx: t.Context(), key: tierKeys[len(d.calls)], submitted: now, deadline: never}, &d.failed)
		}
	}
	if alarms > 60 {
		t.Errorf("the alarm went off %d times in 200 ms", alarms)
	}
}
