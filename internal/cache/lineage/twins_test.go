package lineage

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Run 2 is promoted on server b at 500, and is last seen at 900.
var promotedOnB = begins(forkAt(500), protocol.Incarnation{Booted: 2, Member: "b", Resumed: 500}, 900)

func startsOn(member string, at wal.LSN) event {
	return begins(forkAt(500), protocol.Incarnation{Booted: 3, Member: member, Resumed: at}, at+100)
}

func TestOnceTwinsWereSeenNeitherPassesForTheOther(t *testing.T) {
	twice := wal.History{System: 1, Timeline: 3, Forks: []wal.Position{{Timeline: 1, LSN: 500}, {Timeline: 2, LSN: 1000}}}
	for name, c := range map[string]struct {
		next     event
		followed Fate
	}{
		"the followed one restarts":   {startsOn("b", 1000), Familiar},
		"the other restarts":          {startsOn("a", 1000), Lost},
		"a replica is promoted":       {begins(twice, protocol.Incarnation{Booted: 3, Member: "c"}, 1100), Lost},
		"the server moves much later": {startsOn("d", 64<<20), Familiar},
	} {
		events := []event{writes(1, 100, 500), promotedOnB, advances(Progress{Held: 900, Twin: 800}), c.next}
		for _, v := range []*Log{viewAfter(events...), viewAfter(c.next, hears(events...))} {
			before, followed, other := v.fateOfWrite(1, 1, 400), v.fateOfWrite(2, 2, 700), v.fateOfWrite(unseenRun, 2, 950)
			if before != Familiar || followed != c.followed || other != Lost {
				t.Errorf("%s: a write has fate %d before the fork, %d on the followed twin and %d on the other", name, before, followed, other)
			}
		}
	}
}

func TestTwinsLeaveNoDoubtAtAFailoverFromALaterTimeline(t *testing.T) {
	forks := []wal.Position{{Timeline: 1, LSN: 500}, {Timeline: 2, LSN: 1000}, {Timeline: 3, LSN: 2000}}
	v := viewAfter(promotedOnB, advances(Progress{Held: 900, Twin: 800}),
		begins(wal.History{System: 1, Timeline: 3, Forks: forks[:2]}, protocol.Incarnation{Booted: 3, Member: "c"}, 2000),
		begins(wal.History{System: 1, Timeline: 4, Forks: forks}, protocol.Incarnation{Booted: 4, Member: "a"}, 3000))
	if got := v.fateOfWrite(3, 3, 1500); got != Familiar {
		t.Errorf("a write from after the twins has fate %d", got)
	}
}

func TestAWriteOnATwinThatNoKeeperSawIsLost(t *testing.T) {
	if got := viewAfter(promotedOnB, startsOn("b", 1000), noted(origin.Note{Booted: 2, Began: 500})).fateOfWrite(unseenRun, 2, 950); got != Lost {
		t.Errorf("it has fate %d", got)
	}
}

// Twins leave a doubt on timeline 2. Run 3 has timeline 3 to itself, and on timeline 4 the keepers go from one twin to the other and back.
func TestAReturnToATwinRevivesNoEarlierDoubt(t *testing.T) {
	forks := []wal.Position{{Timeline: 1, LSN: 500}, {Timeline: 2, LSN: 1000}, {Timeline: 3, LSN: 2000}}
	third, fourth := wal.History{System: 1, Timeline: 3, Forks: forks[:2]}, wal.History{System: 1, Timeline: 4, Forks: forks}
	kept := begins(fourth, protocol.Incarnation{Booted: 4, Member: "a"}, 2100)
	v := viewAfter(writes(1, 100, 500), promotedOnB, advances(Progress{Held: 900, Twin: 800}),
		begins(third, protocol.Incarnation{Booted: 3, Member: "c"}, 2000),
		kept, begins(fourth, protocol.Incarnation{Booted: 5, Member: "c", Lost: true}, 2100), kept)
	if got := v.fateOfWrite(3, 3, 1500); got != Familiar {
		t.Errorf("a write between the two pairs has fate %d", got)
	}
}

func TestATwinThatIsPromotedAgainMayHaveTheOthersLog(t *testing.T) {
	again := wal.History{System: 1, Timeline: 3, Forks: []wal.Position{{Timeline: 1, LSN: 500}, {Timeline: 2, LSN: 1000}}}
	v := viewAfter(promotedOnB, advances(Progress{Held: 900, Twin: 1000}), begins(again, protocol.Incarnation{Booted: 3, Member: "b"}, 1100))
	if got := v.fateOfWrite(2, 2, 700); got != Lost {
		t.Errorf("its write has fate %d", got)
	}
}

func TestAFailoverFromATimelineWithTwinsKeepsNoWriteThatLacksANote(t *testing.T) {
	left := begins(wal.History{System: 1, Timeline: 3, Forks: []wal.Position{{Timeline: 1, LSN: 500}, {Timeline: 2, LSN: 1000}}}, protocol.Incarnation{Booted: 4}, 1100)
	unguarded := heeds(origin.Note{Booted: 1, GuardedFrom: wal.Never}, origin.Note{Booted: 4, Began: 1000, GuardedFrom: wal.Never})
	if got := viewAfter(promotedOnB, left, hears(startsOn("a", 500), left), unguarded).fateOfWrite(3, 2, 704); got != Lost {
		t.Errorf("with no interlock, a write of the twin that was heard of last has fate %d", got)
	}
	if got := viewAfter(promotedOnB, watches, left, noted(origin.Note{Booted: 1})).fateOfWrite(2, 2, 904); got != Lost {
		t.Errorf("a write of a twin that was last seen near the fork has fate %d", got)
	}
}

func TestBesideATwinOnlyAProofConfirmsALoss(t *testing.T) {
	v := viewAfter(promotedOnB, startsOn("a", 500), advances(Progress{Held: 600, Twin: 900}))
	if v.Horizon, v.Lineage.Unanimous = 0, arrival; v.fateOfWrite(2, 2, 704) != Doubtful {
		t.Error("the other twin's write is judged by a log that may not be the shard's")
	}
	if v.Horizon = arrival; v.fateOfWrite(2, 2, 704) != Lost {
		t.Error("a proof does not end the doubt")
	}
}

// The new run may be a twin that nothing has named, while the primary is out of one keeper's reach.
func TestWhatTheMembersAgreedOnBeforeANewRunConfirmsNoLoss(t *testing.T) {
	v := viewAfter(writes(1, 100, 500))
	v.Horizon, v.Lineage.Unanimous = 0, arrival
	writes(2, 200, 300)(v)
	if got := v.fateOfWrite(1, 1, 400); got != Doubtful {
		t.Errorf("the write's fate is %d before all members have answered beside the new run", got)
	}
	if v.Lineage.Unanimous = arrival; v.fateOfWrite(1, 1, 400) != Lost {
		t.Error("their answers do not end the doubt")
	}
}
