package fresh

import (
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	firstRun, secondRun, thirdRun, unseenRun origin.ServerTime = 1e6, 2e6, 3e6, 4e6

	arrival clock.Instant = 5
)

type event func(*View)

// begins has a primary begin on a history, and flush as far as held.
func begins(history wal.History, next protocol.Incarnation, held wal.LSN) event {
	return func(v *View) {
		if !history.Equal(v.History) {
			v.Lineage.Fork(history)
		}
		v.History = history
		v.Lineage.Follow(next)
		v.Lineage.Advance(lineage.Progress{Held: held, Seen: v.Horizon})
	}
}

// writes has a run write a stretch of timeline 1.
func writes(booted origin.ServerTime, from, to wal.LSN) event {
	return begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: booted, Resumed: from}, to)
}

func viewAfter(events ...event) *View {
	v := &View{Log: lineage.Log{Horizon: arrival}}
	for _, event := range events {
		event(v)
	}
	return v
}

func forkAt(lsn wal.LSN) wal.History {
	return wal.History{System: 1, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: lsn}}}
}
