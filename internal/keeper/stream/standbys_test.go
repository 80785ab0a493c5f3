package stream

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAStandbyCountsUntilItReturnsOrIsLongGone(t *testing.T) {
	type sample = []origin.Standby
	at := func(pid origin.PID, flushed wal.LSN) origin.Standby {
		return origin.Standby{PID: pid, Name: "walreceiver", Flushed: flushed}
	}
	for name, c := range map[string]struct {
		samples []sample
		apart   time.Duration
		want    wal.LSN
	}{
		"none":                    {[]sample{nil}, time.Second, wal.Never},
		"a backup":                {[]sample{{{PID: 1, Backup: true}}}, time.Second, wal.Never},
		"one that does not tell":  {[]sample{{at(1, 0), at(2, 50)}}, time.Second, 0},
		"gone":                    {[]sample{{at(1, 10), at(2, 10)}, {at(2, 50)}, {at(2, 90)}}, time.Second, 10},
		"long gone":               {[]sample{{at(1, 10)}, nil, nil}, standbyMemory, wal.Never},
		"back":                    {[]sample{{at(1, 10)}, nil, {at(2, 50)}}, time.Second, 50},
		"back while it lingers":   {[]sample{{at(1, 10)}, {at(1, 10), at(2, 30)}, {at(2, 50)}}, time.Second, 50},
		"only one of two is back": {[]sample{{at(1, 10), at(2, 10)}, nil, {at(3, 50)}, {at(3, 90)}}, time.Second, 10},
	} {
		var all standbys
		now := clock.Instant(time.Hour)
		for _, shown := range c.samples {
			now = now.Add(c.apart)
			all.observe(now, shown)
		}
		if got := all.hold(); got != c.want {
			t.Errorf("%s: they hold %v, want %v", name, got, c.want)
		}
	}
}
