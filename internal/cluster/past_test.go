package cluster

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestEtcdKeepsAStrangerUntilACensusAccountsForIt(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	unaware := protocol.Census{System: 7, Timeline: 1, Members: []protocol.MemberID{1, 2}}
	witness, tied, pardoned, promoted := unaware, unaware, unaware, unaware
	standby := protocol.Connection{PID: 4, Name: "dr"}
	witness.Strangers, witness.Unlisted = []protocol.Stranger{{Connection: standby, Gone: true}}, 1
	tied.Seats, promoted.Timeline, pardoned.Word.At = []protocol.Seat{{Connection: standby}}, 2, 1
	promoted.Basis = protocol.PrimaryAnswers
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

func TestEtcdEndsWithTheStrangersOfThePresentTimeline(t *testing.T) {
	type keeper struct {
		timeline wal.Timeline
		basis    protocol.Basis
	}
	for name, c := range map[string]struct{ present, behind keeper }{
		"cut off at a failover":     {keeper{2, protocol.PrimaryAnswers}, keeper{1, protocol.Unconfirmed}},
		"left with the old primary": {keeper{2, protocol.PrimaryAnswers}, keeper{1, protocol.PrimaryAnswers}},
		"cut off at a restore":      {keeper{1, protocol.MembersAgree}, keeper{2, protocol.Unconfirmed}},
	} {
		t.Run(name, func(t *testing.T) {
			a := newWorld(t).join("a")
			census := func(k keeper, strangers ...protocol.Stranger) protocol.Census {
				return protocol.Census{System: 7, Timeline: k.timeline, Basis: k.basis, Members: []protocol.MemberID{1, 2}, Roll: protocol.Roll{Strangers: strangers}}
			}
			expect := func(what string, strangers int) {
				t.Helper()
				if got := a.Pasts()[0].Census; got.Timeline != c.present.timeline || len(got.Strangers) != strangers {
					t.Errorf("%s, etcd has timeline %d and the strangers %+v", what, got.Timeline, got.Strangers)
				}
			}
			standby := protocol.Stranger{Connection: protocol.Connection{PID: 4}, Gone: true}
			outdated := census(c.behind, protocol.Stranger{Connection: protocol.Connection{PID: 5}})
			must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: census(c.behind)}))
			must(t, a.RecordStrangers(t.Context(), 0, census(c.present, standby)))
			expect("after the second keeper saw a standby", 1)
			must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: census(c.present, standby)}))
			must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: outdated}))
			expect("after a first keeper that is behind has written", 1)
			must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: census(c.present, standby)}))
			pardoned := census(c.present)
			pardoned.Word.At, outdated.Word.At = 1, 1
			must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: pardoned}))
			must(t, a.RecordStrangers(t.Context(), 0, outdated))
			expect("after a second keeper that is behind has written", 0)
		})
	}
}

func TestEtcdRecordsAStrangerAfterARestoreWhileAMemberIsSilent(t *testing.T) {
	a := newWorld(t).join("a")
	record := func(timeline wal.Timeline, basis protocol.Basis) error {
		must(t, a.RecordPast(t.Context(), 0, protocol.Past{Census: protocol.Census{System: 7, Timeline: timeline, Basis: basis,
			Members: []protocol.MemberID{1, 2}, Roll: protocol.Roll{Strangers: []protocol.Stranger{{Gone: true}}}}}))
		if got := a.Pasts()[0].Census.Timeline; got != timeline {
			return fmt.Errorf("etcd has the strangers of timeline %d", got)
		}
		return nil
	}
	must(t, record(2, protocol.MembersAgree))
	silent := record(1, protocol.PrimaryAnswers)
	must(t, record(1, protocol.MembersAgree))
	knownbug.Expect(t, "UN1", silent)
}
