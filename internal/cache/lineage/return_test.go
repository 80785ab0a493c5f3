package lineage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Run 1 is copied at 10,000 and writes on to 20,000, and run 2 from there to 90,000. Run 3 starts from the copy.
// What the copy lacked stays lost, though it is back.
func TestALogThatReturnsDiscardsWhatTheCopyWrote(t *testing.T) {
	original := wal.History{System: 1, Timeline: 1}
	runs := func(booted origin.ServerTime, member string, from, to wal.LSN, Lost bool, astray ...string) event {
		return begins(original, protocol.Incarnation{Booted: booted, Member: member, Resumed: from, Lost: Lost, Astray: astray}, to)
	}
	second, copied := runs(2, "a", 20_000, 90_000, true), runs(3, "b", 10_000, 30_000, true, "c")
	for name, events := range map[string][]event{
		"the two answer in turn":      {copied, second, copied, second},
		"the original restarts":       {copied, runs(4, "a", 90_100, 95_000, false)},
		"it had written on, unseen":   {copied, runs(4, "a", 200_000, 210_000, false)},
		"the copy has written more":   {runs(3, "b", 10_000, 300_000, true), runs(4, "a", 90_100, 95_000, true)},
		"the copy restarts":           {copied, second, runs(5, "b", 30_000, 31_000, true), second},
		"a later copy is restored":    {runs(3, "a", 10_000, 30_000, true), runs(4, "a", 90_000, 95_000, false)},
		"that copy is restored twice": {copied, runs(4, "c", 90_000, 95_000, false), runs(5, "c", 90_000, 92_000, true)},
		"it is restored after a failover": {runs(3, "a", 10_000, 30_000, true), begins(forkAt(30_000), protocol.Incarnation{Booted: 5}, 40_000),
			runs(4, "a", 90_000, 95_000, true)},
		"a paused node misses the return": {copied, func(v *Log) {
			paused := *v
			runs(4, "a", 90_100, 95_000, false)(v)
			runs(5, "d", 95_000, 99_000, false)(v)
			runs(5, "d", 95_000, 99_000, false)(&paused)
			stale := paused.Lineage.Earlier()
			paused.Lineage.Learn(v.Lineage.Earlier())
			paused.Lineage.Learn(stale)
			*v = paused
		}},
		"a copy has come and gone before": {copied, runs(4, "a", 90_000, 95_000, false), runs(5, "a", 10_000, 300_000, true),
			runs(6, "a", 90_000, 95_000, true)},
		"the original restarts after the copy's failover": {copied, begins(forkAt(30_000), protocol.Incarnation{Booted: 5, Member: "b"}, 40_000),
			runs(4, "a", 16<<20+40, 17<<20, true)},
		"a failover of the original answers again": {begins(forkAt(90_000), protocol.Incarnation{Booted: 4, Member: "c"}, 95_000),
			runs(3, "b", 10_000, 300_000, true), begins(forkAt(90_000), protocol.Incarnation{Booted: 4, Member: "c"}, 95_000)},
		"the copy's server is restored": {copied, runs(4, "a", 90_000, 95_000, false), runs(5, "b", 90_000, 92_000, true)},
		"a replica that has it is used": {copied, begins(forkAt(90_000), protocol.Incarnation{Booted: 4, Member: "c"}, 95_000)},
	} {
		v := &Log{Horizon: arrival}
		for _, event := range append([]event{runs(1, "a", 100, 20_000, false), runs(2, "a", 20_000, 90_000, false)}, events...) {
			event(v)
		}
		for _, c := range []struct {
			booted origin.ServerTime
			lsn    wal.LSN
			want   Fate
		}{{1, 5_000, Familiar}, {1, 15_000, Lost}, {3, 15_000, Lost}} {
			for _, exact := range []bool{true, false} {
				part := &token.Part{Incarnation: token.IncarnationOf(c.booted), Exact: exact, Position: wal.Position{Timeline: 1, LSN: c.lsn}}
				if got, _ := v.Judge(part, arrival); got != c.want {
					t.Errorf("%s: %+v has fate %d, want %d", name, part, got, c.want)
				}
			}
		}
	}
}

func TestACopyThatIsKeptAfterAllDiscardsFromWhereItWasMade(t *testing.T) {
	v := &Log{Horizon: arrival}
	primary := protocol.Incarnation{Booted: 1, Member: "a", Resumed: 100}
	copied, restarted := protocol.Incarnation{Booted: 2, Member: "b", Resumed: 10_000, Lost: true}, protocol.Incarnation{Booted: 3, Member: "b", Resumed: 30_000}
	held := map[origin.ServerTime]wal.LSN{1: 90_000, 2: 30_000, 3: 31_000}
	for _, next := range []protocol.Incarnation{primary, copied, restarted, primary, restarted} {
		begins(wal.History{System: 1, Timeline: 1}, next, held[next.Booted])(v)
	}
	part := &token.Part{Incarnation: token.IncarnationOf(primary.Booted), Exact: true, Position: wal.Position{Timeline: 1, LSN: 15_000}}
	if got, _ := v.Judge(part, arrival); got != Lost {
		t.Errorf("a write past the copy has fate %d", got)
	}
	t.Run("and no earlier", func(t *testing.T) {
		var broken error
		part.Position.LSN = 5_000
		if got, _ := v.Judge(part, arrival); got != Familiar {
			broken = fmt.Errorf("a write from before the copy has fate %d", got)
		}
		knownbug.Expect(t, "returned-log", broken)
	})
}

// A node that starts late sees only a bound on where the restored run began.
func TestAReturnLeavesLostWhatAnEarlierRestoreDiscarded(t *testing.T) {
	history := wal.History{System: 1, Timeline: 1}
	early, v := &Log{}, &Log{Horizon: arrival}
	begins(history, protocol.Incarnation{Booted: 1, Resumed: 100}, 60_000)(early)
	begins(history, protocol.Incarnation{Booted: 2, Resumed: 50_000, Lost: true}, 90_000)(early)
	restored := begins(history, protocol.Incarnation{Booted: 2, Resumed: 90_000}, 90_000)
	restored(v)
	v.Lineage.Learn(early.Lineage.Earlier())
	begins(history, protocol.Incarnation{Booted: 3, Resumed: 10_000, Lost: true}, 20_000)(v)
	restored(v)
	for lsn, want := range map[wal.LSN]Fate{5_000: Familiar, 55_000: Lost} {
		part := &token.Part{Incarnation: token.IncarnationOf(1), Exact: true, Position: wal.Position{Timeline: 1, LSN: lsn}}
		if got, _ := v.Judge(part, arrival); got != want {
			t.Errorf("a write at %d has fate %d, want %d", lsn, got, want)
		}
	}
}

func TestRunsThatANodeMissedAreLearntInTheirOrder(t *testing.T) {
	history := wal.History{System: 1, Timeline: 1}
	follow := func(runs ...origin.ServerTime) *Lineage {
		v := &Log{}
		for _, booted := range runs {
			begins(history, protocol.Incarnation{Booted: booted, Resumed: wal.LSN(booted) * 1000}, wal.LSN(booted)*1000+500)(v)
		}
		return &v.Lineage
	}
	g := follow(2, 5, 7)
	g.Learn(follow(6, 7).Earlier())
	g.Learn(follow(1, 2, 3, 4, 7).Earlier())
	var order []origin.ServerTime
	for _, r := range g.runs {
		if order = append(order, r.Booted); g.Knows(r.Booted) != slices.Contains([]origin.ServerTime{2, 5, 7}, r.Booted) {
			t.Errorf("run %d is taken to have been seen: %t", r.Booted, g.Knows(r.Booted))
		}
	}
	if !slices.IsSorted(order) || len(order) != 7 {
		t.Errorf("the runs are %v", order)
	}
}

// Run 1 writes on to its end, and run 3 starts from an early copy of it. Run 4 only carries run 3 on.
func TestAPlainRestartOrFailoverAfterARestoreBringsNoLogBack(t *testing.T) {
	const segment wal.LSN = 16 << 20
	original := wal.History{System: 1, Timeline: 1}
	runs := func(booted origin.ServerTime, member string, from, to wal.LSN) event {
		return begins(original, protocol.Incarnation{Booted: booted, Member: member, Resumed: from, Lost: booted == 3}, to)
	}
	promoted := func(at wal.LSN) event {
		return begins(forkAt(at), protocol.Incarnation{Booted: 4, Member: "a"}, at+500)
	}
	for name, events := range map[string][]event{
		"both logs switch segments at a restart": {runs(1, "a", 100, 90_000), runs(2, "a", segment+160, segment+9000), runs(3, "a", 10_000, 30_000), runs(4, "a", segment+160, segment+500)},
		"the first log ended on a switch":        {runs(1, "a", 100, segment), runs(3, "a", 10_000, 30_000), runs(4, "a", segment+160, segment+500)},
		"the first server is promoted":           {runs(1, "a", 100, 90_000), runs(3, "b", 10_000, 30_000), promoted(200_000)},
		"it is promoted after a switch":          {runs(1, "a", 100, segment), runs(3, "b", 10_000, 30_000), promoted(segment + 160)},
	} {
		v := &Log{Horizon: arrival}
		for _, event := range events {
			event(v)
		}
		for booted, want := range map[origin.ServerTime]Fate{1: Lost, 3: Familiar} {
			part := &token.Part{Incarnation: token.IncarnationOf(booted), Exact: true, Position: wal.Position{Timeline: 1, LSN: 15_000}}
			if got, _ := v.Judge(part, arrival); got != want {
				t.Errorf("%s: the write of run %d has fate %d, want %d", name, booted, got, want)
			}
		}
	}
}
