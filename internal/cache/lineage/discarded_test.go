package lineage

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// writes has a run write a stretch of timeline 1.
func writes(booted origin.ServerTime, from, to wal.LSN) event {
	return begins(wal.History{System: 1, Timeline: 1}, protocol.Incarnation{Booted: booted, Resumed: from}, to)
}

func viewAfter(events ...event) *Log {
	v := &Log{Horizon: arrival}
	for _, event := range events {
		event(v)
	}
	v.Lineage.progress.Seen = arrival
	return v
}

// hears has the node learn what another has seen.
func hears(events ...event) event {
	return func(v *Log) { v.Lineage.Learn(viewAfter(events...).Lineage.Earlier()) }
}

func (v *Log) fateOfWrite(booted origin.ServerTime, timeline wal.Timeline, lsn wal.LSN) Fate {
	f, _ := v.Judge(asSpelled(token.Part{Incarnation: token.IncarnationOf(booted), Exact: true, Position: wal.Position{Timeline: timeline, LSN: lsn}}), arrival)
	return f
}

// asSpelled takes a part's LSN for that of its text, whose last bits say whether a writer's position is recorded.
func asSpelled(part token.Part) *token.Part {
	parts, _ := token.Parse(nil, token.Append(nil, []token.Part{part}))
	return &parts[0]
}

// In each history run 3 writes at 25,000, and the last run lacks that. What run 1 wrote at 5,000 is kept.
func TestACopyDoesNotPassForARestartOrAFailover(t *testing.T) {
	first, restored := writes(1, 100, 90_000), writes(3, 20_000, 30_000)
	for name, events := range map[string][]event{
		"two nodes each saw one side of the restore": {writes(1, 100, 20_000), restored, writes(5, 40_000, 41_000),
			hears(writes(4, 20_000, 40_000), writes(5, 40_000, 41_000))},
		"a third copy ends a little past the second's log": {first, writes(2, 20_000, 35_000), restored, writes(4, 60_000, 61_000)},
		"a promotion discards log, just where the first ended": {first, writes(3, 20_000, 200_000),
			begins(forkAt(90_000), protocol.Incarnation{Booted: 4}, 91_000)},
		"a new run is on a timeline that had been left": {first, restored,
			begins(forkAt(30_000), protocol.Incarnation{Booted: 4}, 35_000), writes(5, 60_000, 61_000)},
		"the run that is listed last had been discarded": {writes(1, 100, 10_000), writes(3, 10_000, 50_000), writes(5, 40_000, 41_000),
			hears(writes(4, 60_000, 70_000), writes(3, 10_000, 50_000))},
	} {
		v := viewAfter(events...)
		if gone, kept := v.fateOfWrite(3, 1, 25_000), v.fateOfWrite(1, 1, 5_000); gone != Lost || kept != Familiar {
			t.Errorf("%s: the lost write has fate %d, and the kept one %d", name, gone, kept)
		}
	}
}

func TestAServersOwnRestartRevivesNoDoubtOfAnEarlierTimeline(t *testing.T) {
	original := wal.History{System: 1, Timeline: 1}
	v := viewAfter(begins(original, protocol.Incarnation{Booted: 1, Member: "a", Resumed: 100}, 25_000), writes(2, 20_000, 40_000),
		begins(forkAt(40_000), protocol.Incarnation{Booted: 3, Member: "b"}, 50_000),
		begins(forkAt(40_000), protocol.Incarnation{Booted: 4, Member: "a", Resumed: 50_000}, 51_000))
	if got := v.fateOfWrite(2, 1, 35_000); got != Familiar {
		t.Errorf("a write from before the fork has fate %d", got)
	}
}
