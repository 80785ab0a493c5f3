package rollout

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestATicketAgesOnlyFromWhenThePrimaryShowsItEnded(t *testing.T) {
	ps, began := newPrimaries(make([]Primary, 1), time.Hour), time.Now().Add(-time.Hour)
	at := func(answer int) time.Time { return began.Add(time.Duration(answer) * 10 * time.Minute) }
	for i, snapshot := range []string{"10:10:", "10:13:10,11", "10:13:10", "14:14:"} {
		ps.shards[0].runs.add(run{incarnation: token.IncarnationOf(5), end: wal.Position{Timeline: 1, LSN: 0x100}, snapshot: snapshot, at: at(i)})
	}
	for text, want := range map[string]int{
		"f2.p.0.0.0.1.1.5.10.9": 0, "f2.p.0.0.0.1.1.5.10.c": 1, "f2.p.0.0.0.1.1.5.10.b": 2, "f2.p.0.0.0.1.1.5.10.a": 3,
		"f2.m.0.0.0.1.1.5.10.c.b": 2, "f2.m.0.0.0.1.1.5.10.c.9": 3,
		// These have yet to end, or are of another log.
		"f2.p.0.0.0.1.1.5.10.e": -1, "f2.p.0.0.0.1.1.6.10.9": -1, "f2.p.0.0.0.1.1.5.200.9": -1,
	} {
		parts, err := token.Parse(nil, []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		asked := time.Now()
		if got := ps.logged(parts[0]); (want < 0 && got.Before(asked)) || (want >= 0 && !got.Equal(at(want))) {
			t.Errorf("%s is dated %s after the first answer; want answer %d", text, got.Sub(began), want)
		}
	}
}
