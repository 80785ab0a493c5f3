package cluster

import (
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
)

func TestEtcdKeepsAStrangerUntilACensusAccountsForIt(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	unaware := protocol.Census{System: 7, Timeline: 1, Members: []protocol.MemberID{1, 2}}
	witness, tied, pardoned, promoted := unaware, unaware, unaware, unaware
	standby := protocol.Connection{PID: 4, Name: "dr"}
	witness.Strangers, witness.Unlisted = []protocol.Stranger{{Connection: standby, Gone: true}}, 1
	tied.Seats, promoted.Timeline, pardoned.Word.At = []protocol.Seat{{Connection: standby}}, 2, 1
	expect := func(what string, strangers int) {
		t.Helper()
		if got := a.View().Censuses[0].Strangers; len(got) != strangers {
			t.Fatalf("%s, the view has the strangers %+v", what, got)
		}
	}
	for _, accounts := range []protocol.Census{tied, promoted, pardoned} {
		must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: unaware}))
		must(t, a.RecordStrangers(t.Context(), 0, witness))
		expect("after a witness has written", 1)
		must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: unaware}))
		must(t, a.RecordPast(t.Context(), 0, protocol.Past{}))
		expect("after an unaware keeper has written", 1)
		must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: accounts}))
		expect("after a census that accounts for it", 0)
	}
	must(t, a.RecordStrangers(t.Context(), 0, witness))
	must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: witness}))
	expect("after a keeper that missed the pardon has written", 0)
}

func TestAnyKeepersNodeRecordsThatAStrangerHasLeft(t *testing.T) {
	a := newWorld(t).join("a")
	census := func(gone bool) protocol.Census {
		return protocol.Census{System: 7, Timeline: 1, Members: []protocol.MemberID{1, 2},
			Roll: protocol.Roll{Strangers: []protocol.Stranger{{Connection: protocol.Connection{PID: 4, Name: "dr"}, Gone: gone}}}}
	}
	for _, gone := range []bool{false, true, false} {
		must(t, a.RecordStrangers(t.Context(), 0, census(gone)))
	}
	if got := a.View().Censuses[0].Strangers; len(got) != 1 || !got[0].Gone {
		t.Errorf("the view has the strangers %+v", got)
	}
}
