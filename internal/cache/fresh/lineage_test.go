package fresh

import (
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestWhatAQuorumCanLose(t *testing.T) {
	const first, second, third, unseen origin.ServerTime = 1e6, 2e6, 3e6, 4e6
	original := wal.History{System: 1, Timeline: 1}
	promoted := wal.History{System: 1, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 500}}}
	follow := func(v *View, history wal.History, next protocol.Incarnation) {
		if !history.Equal(v.History) {
			v.Lineage.Fork(history.Shared(v.History))
		}
		v.History = history
		v.Lineage.Follow(next, history.Timeline)
	}
	failOver := func(v *View) { follow(v, promoted, protocol.Incarnation{Booted: third, Resumed: 500}) }
	undo := func(v *View) { follow(v, original, protocol.Incarnation{Booted: first, Resumed: 100, Lost: true}) }
	restore := func(v *View) { follow(v, original, protocol.Incarnation{Booted: second, Resumed: 200, Lost: true}) }
	hearAll := func(v *View) { v.Lineage.Unanimous = 10 }

	for name, c := range map[string]struct {
		events []func(*View)
		writer origin.ServerTime
		at     wal.Position
		want   fate
	}{
		"before a fork":                         {[]func(*View){failOver}, first, wal.Position{Timeline: 1, LSN: 400}, familiar},
		"past a fork":                           {[]func(*View){failOver, hearAll}, first, wal.Position{Timeline: 1, LSN: 600}, foreign},
		"past a restore, and then a failover":   {[]func(*View){restore, failOver}, first, wal.Position{Timeline: 1, LSN: 400}, lost},
		"a failover that was undone":            {[]func(*View){failOver, undo}, third, wal.Position{Timeline: 2, LSN: 600}, lost},
		"a timeline that may be news":           {nil, unseen, wal.Position{Timeline: 2, LSN: 600}, doubtful},
		"a timeline that no member has anymore": {[]func(*View){hearAll}, unseen, wal.Position{Timeline: 2, LSN: 600}, lost},
	} {
		v := &View{Quorum: true, Horizon: 1}
		follow(v, original, protocol.Incarnation{Booted: first, Resumed: 100})
		for _, event := range c.events {
			event(v)
		}
		if got, _ := v.judge(&token.Part{Incarnation: token.IncarnationOf(c.writer), Exact: true, Position: c.at}, 5); got != c.want {
			t.Errorf("%s: fate %d, want %d", name, got, c.want)
		}
	}
}
