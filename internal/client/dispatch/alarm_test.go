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
