package keeper

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const a, b, c = 0, 1, 2

// newSealed returns a primary a with replicas b and c, all set up and on record.
func newSealed(t *testing.T, acks config.Acks) *script {
	t.Helper()
	s := newScript(acks, "a", "b", "c")
	for i := range s.samples {
		s.samples[i].Interlock.Seal = 5
	}
	s.passProving(t, true)
	s.wantAdmitted(t, a)
	return s
}

func (s *script) server(member int) string { return s.config.Spec.Members[member].Server() }

// passProving lets enough time go by for anything to settle, and checks whether there are proofs then.
func (s *script) passProving(t *testing.T, want bool) {
	t.Helper()
	if s.pass(3 * time.Second); s.proving() != want {
		t.Fatalf("it proves: %t; the problem is %q, and the record %+v", !want, s.problem(s.now), s.config.Record)
	}
}

// wantAdmitted checks that the probes which were answered admit just one member, or none for -1.
func (s *script) wantAdmitted(t *testing.T, want int) {
	t.Helper()
	for i := range s.samples {
		if admitted := s.questions[i].Admit.Equal(s.samples[i].History); !s.silent[i] && admitted != (i == want) {
			t.Fatalf("member %d is admitted: %t; the record is %+v", i, admitted, s.config.Record)
		}
	}
}

// restartKeeper puts in a keeper that knows only what is in etcd.
func (s *script) restartKeeper() {
	clear(s.probed)
	s.source, s.readSent, s.written = -1, 0, nil
	s.Keeper = New(s.now, s.config, 2, s)
}

func (s *script) commit(member int, lsn wal.LSN) {
	m := &s.samples[member]
	m.Held, m.Replayed = lsn, lsn
	m.Snapshot.Next++
}

// failOver has a die with a commit that no replica has, and b promoted.
func (s *script) failOver(t *testing.T) {
	t.Helper()
	s.commit(a, 150)
	s.pass(200 * time.Millisecond)
	s.silent[a] = true
	s.passProving(t, false)
	s.promote(b)
	s.passProving(t, true)
	s.wantAdmitted(t, b)
	s.samples[b].Interlock.Closed, s.samples[c].History = false, s.samples[b].History
}

func TestAHealthyShardNeedsNoEtcd(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	before := s.config.Record
	if s.passProving(t, true); s.reads > 0 || !s.config.Record.Equal(before) {
		t.Errorf("it has read the record %d times, and changed it to %+v", s.reads, s.config.Record)
	}
}

func TestTheRecordSpeaksForASilentReplicaOnlyWhileItIsRead(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[b], s.silent[c] = true, true
	s.passProving(t, true)
	s.restartKeeper()
	s.passProving(t, true)
	s.etcdDown = true
	if s.passProving(t, false); !strings.Contains(s.problem(s.now), "etcd") {
		t.Errorf("the problem is %q", s.problem(s.now))
	}
}

func TestAReadOfOtherSettingsSpeaksForNobody(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[c], s.etcdDown = true, true
	s.pass(time.Second)
	s.RecordRead(s.now, s.now, errors.New("the members have changed"))
	if s.pass(10 * time.Millisecond); s.proving() {
		t.Error("it proves")
	}
}

func TestASilentMemberMustAnswerIfItCouldTakeWritesUnadmitted(t *testing.T) {
	for name, spoil := range map[string]func(*script){
		"the interlock is off":   func(s *script) { s.config.Spec.Interlock = config.InterlockOff; s.store(s.config.Record) },
		"the triggers are gone":  func(s *script) { s.samples[a].Interlock.Seal = 0 },
		"it missed a set-up":     func(s *script) { s.samples[a].Interlock.Seal, s.samples[b].Interlock.Seal = 6, 6 },
		"a commit is prepared":   func(s *script) { s.samples[a].Interlock.Leaky = true },
		"etcd has been restored": func(s *script) { s.store(s.config.Record.Doubt()) },
		"it has an old order":    func(s *script) { s.store(s.config.Record.Order(s.server(a)).Doubt()) },
		"etcd has been emptied":  func(s *script) { s.store(protocol.Record{}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.silent[c] = true
			s.passProving(t, true)
			spoil(s)
			if s.passProving(t, false); !strings.Contains(s.problem(s.now), "freshet member out 0 c") {
				t.Errorf("the problem is %q", s.problem(s.now))
			}
			s.silent[c] = false
			s.passProving(t, true)
		})
	}
}

func TestAMemberThatWasOutDuringTheSetUpMustShowIt(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.markOut(c, true)
	s.silent[c] = true
	s.samples[a].Interlock.Seal, s.samples[b].Interlock.Seal = 6, 6
	s.passProving(t, true)
	s.markOut(c, false)
	s.passProving(t, false)
	s.silent[c], s.samples[c].Interlock.Seal = false, 6
	s.pass(time.Second)
	s.silent[c] = true
	s.passProving(t, true)
}

func TestAFailoverNeedsNoOperator(t *testing.T) {
	for _, acks := range []config.Acks{config.AcksPrimary, config.AcksQuorum} {
		s := newSealed(t, acks)
		s.silent[a] = true
		s.pass(time.Second)
		s.promote(b)
		s.samples[b].SyncStandbys = []string{"*"} // as Patroni sets it at first
		s.passProving(t, true)
		s.wantAdmitted(t, b)
		s.restartKeeper()
		s.passProving(t, true)
	}
}

func TestNoMemberIsAdmittedBeforeTheRecordNamesIt(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.etcdDown = true
	s.promote(b)
	s.pass(time.Second)
	s.wantAdmitted(t, a)
	s.etcdDown = false
	s.pass(30 * time.Millisecond)
	s.wantAdmitted(t, b)
}

func TestAMemberIsNamedOnlyOnceEveryNodeListsIt(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.config.FormerLists = [][]string{{s.server(a), s.server(b)}}
	s.Reconfigure(s.now, s.config)
	s.promote(c)
	if s.passProving(t, true); s.ledger.Leadership.History().Timeline != 1 {
		t.Error("a promotion that takes no writes has become the shard's history")
	}
	if s.wantAdmitted(t, a); !strings.Contains(s.Status(s.now).Admission, "member c has been promoted and is not admitted") {
		t.Errorf("the status says %q", s.Status(s.now).Admission)
	}
	s.samples[a].Interlock.Leaky = true
	if s.passProving(t, false); s.ledger.Leadership.History().Timeline != 1 {
		t.Error("a prepared transaction makes it the shard's history")
	}
	s.config.FormerLists = nil
	s.Reconfigure(s.now, s.config)
	s.pass(time.Second)
	s.wantAdmitted(t, c)
}

func TestOnlyOneOfTwoPromotionsToOneTimelineIsAdmitted(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.samples[c].History = s.samples[a].History
	s.promote(c)
	s.passProving(t, true)
	s.wantAdmitted(t, b)

	// The loser is no new promotion, also to a keeper that never saw the winner.
	s.silent[b] = true
	s.restartKeeper()
	s.passProving(t, false)
	s.wantAdmitted(t, -1)
	s.silent[b] = false
	s.passProving(t, true)
}

func TestAReplicaThatMissedAFailoverTakesOverFromASilentPrimaryOnlyByTheOperatorsWord(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.samples[c].History, s.silent[b] = s.samples[a].History, true
	s.pass(time.Second)
	s.promote(c)
	if s.passProving(t, false); !strings.Contains(s.problem(s.now), "freshet promoted 0 c") {
		t.Errorf("the problem is %q", s.problem(s.now))
	}
	s.wantAdmitted(t, -1)
	s.store(s.config.Record.Order(s.server(c)))
	s.passProving(t, true)
	s.wantAdmitted(t, c)
}

func TestNoUndoneFailoverComesBackByItself(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	for _, member := range []int{b, c} {
		s.commit(member, wal.LSN(100-member))
		s.promote(member)
		s.pass(time.Second)
		s.samples[member].Interlock.Closed, s.silent[member] = false, true
		s.store(s.config.Record.Order(s.server(a)))
		s.passProving(t, true)
	}
	s.silent[a], s.silent[b] = true, false
	s.passProving(t, false)
	s.wantAdmitted(t, -1)
}

func TestAReplicaOfAnUndoneFailoverStopsNothing(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.silent[a], s.silent[b] = false, true
	s.store(s.config.Record.Order(s.server(a)))
	s.passProving(t, true)
}

func TestThePromotedOneOfTwoMembersIsAdmittedWithNoRecord(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b")
	s.silent[a], s.samples[b].Interlock.Seal = true, 5
	s.promote(b)
	s.passProving(t, false)
	s.wantAdmitted(t, b)
}

func TestAFormerPrimaryComesBackOnlyByTheOperatorsWord(t *testing.T) {
	for name, lose := range map[string]func(*script){
		"the new one is silent": func(s *script) { s.silent[b] = true },
		"the new one is unlisted": func(s *script) {
			s.config.Spec.Members = slices.Clone(s.config.Spec.Members)
			s.config.Spec.Members[b].URL = "postgres://another/app"
			s.samples[b] = s.samples[c]
			s.samples[b].Started = 9
			s.restartKeeper()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.failOver(t)
			s.samples[c].History, s.silent[a] = s.samples[a].History, false
			lose(s)
			s.passProving(t, false)
			s.restartKeeper()
			s.passProving(t, false)
			s.store(s.config.Record.Order(s.server(a)))
			s.passProving(t, true)
			s.wantAdmitted(t, a)
		})
	}
}

func TestADiscardedPrimaryIsNotNamedAgainWhenItReturns(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.samples[c].History, s.silent[a], s.silent[b] = s.samples[a].History, false, true
	s.store(s.config.Record.Order(s.server(a)))
	s.passProving(t, true)
	s.silent[b] = false
	s.passProving(t, false)
	s.wantAdmitted(t, a)
}

func TestADeposedPrimaryThatIsSeenToGoOnBindsEveryKeeper(t *testing.T) {
	evidence := map[string]func(*script) int{
		"it commits": func(s *script) int {
			s.silent[a] = false
			s.pass(time.Second)
			s.commit(a, 200)
			return a
		},
		"a replica gains its log": func(s *script) int {
			s.samples[c].History, s.samples[c].Receiver = s.samples[a].History, 7
			s.commit(c, 150)
			s.pass(time.Second)
			s.commit(c, 200)
			return c
		},
	}
	ends := map[string]func(*script, int){
		"the operator's word": func(s *script, _ int) { s.store(s.config.Record.Order(s.server(b))) },
		"a mark":              func(s *script, rival int) { s.markOut(rival, true) },
		"it is rebuilt": func(s *script, rival int) {
			s.silent[rival] = false
			s.samples[rival] = s.samples[b]
			s.samples[rival].Primary, s.samples[rival].Started = false, 9
		},
	}
	for how, show := range evidence {
		for what, end := range ends {
			t.Run(how+", until "+what, func(t *testing.T) {
				s := newSealed(t, config.AcksPrimary)
				s.failOver(t)
				rival := show(s)
				s.passProving(t, false)
				s.silent[rival] = true
				s.restartKeeper()
				if s.passProving(t, false); !strings.Contains(s.problem(s.now), "run freshet promoted") {
					t.Errorf("the problem is %q", s.problem(s.now))
				}
				end(s, rival)
				s.passProving(t, true)
			})
		}
	}
}

func TestADeposedPrimaryThatOnlyShowsItsOldCommitsBindsNobodyOnceItStops(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.silent[a] = false
	s.samples[c].History, s.samples[c].Receiver = s.samples[a].History, 7
	for _, idle := range []wal.LSN{160, 170} {
		s.samples[a].Held, s.samples[c].Held, s.samples[c].Replayed = idle, idle, idle
		s.passProving(t, false)
	}
	s.silent[a], s.silent[c] = true, true
	s.passProving(t, true)
}

func TestADeposedPrimaryThatWakesStopsProofsWithItsNextCommit(t *testing.T) {
	for what, commit := range map[string]func(*origin.Sample){
		"a new transaction":  func(m *origin.Sample) { m.Snapshot.Next++ },
		"one that was open":  func(m *origin.Sample) { m.Snapshot.Running = nil },
		"one before a crash": func(m *origin.Sample) { m.Started++ },
	} {
		for when, unheard := range map[string]bool{"before its first answer": true, "after it": false} {
			t.Run(what+", "+when, func(t *testing.T) {
				s := newSealed(t, config.AcksPrimary)
				s.samples[a].Snapshot.Running = []origin.XID{1}
				s.pass(200 * time.Millisecond)
				s.silent[a] = true
				s.promote(b)
				s.passProving(t, true)
				s.silent[a] = unheard
				s.passProving(t, true)
				commit(&s.samples[a])
				s.silent[a], s.samples[a].Held = false, 150
				s.passProving(t, false)
			})
		}
	}
}

func TestAReplicaThatReplaysLateIsNoRival(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.samples[c].History, s.samples[c].Receiver, s.samples[c].Replayed = s.samples[a].History, 7, 90
	for _, held := range []wal.LSN{120, 140} {
		s.commit(b, held)
		s.samples[c].Held = held
		s.passProving(t, true)
	}
}

func TestAKeeperWithAnOldConnectionDoesNotNameTheServerThatALoneAddressHasLeft(t *testing.T) {
	s := newScript(config.AcksPrimary, "a")
	s.pass(time.Second)
	promoted := wal.History{System: 7, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 100}}}
	next := s.config.Record.Name(s.server(a), promoted)
	next.Count++
	s.now++
	s.store(next)
	s.dialsReach = origin.ServerTime(9)
	if s.passProving(t, false); !s.config.Record.Equal(next) {
		t.Errorf("the record has gone back to %+v", s.config.Record)
	}
}

func TestTheNamedPrimarysLockIsEnoughOnlyAfterAHandover(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	spends := func() bool { return s.guard.State().Budget.Rate > 0 }
	for i := range s.samples {
		s.samples[i].Locked = origin.Locks{true, true}
	}
	s.pass(time.Second)
	s.silent[c] = true
	for range 100 {
		if s.pass(10 * time.Millisecond); !spends() {
			t.Fatal("a dead replica stops the fills")
		}
	}
	s.etcdDown = true
	if s.pass(guard.LockTerm + 10*time.Millisecond); spends() {
		t.Fatal("it spends on a record that may have changed")
	}

	s.etcdDown, s.silent[a] = false, true
	s.pass(time.Second)
	s.promote(b)
	for s.config.Record.Server != s.server(b) {
		s.pass(10 * time.Millisecond)
	}
	if s.pass(guard.Handover - 20*time.Millisecond); spends() {
		t.Fatal("it spends while another keeper may rely on the former primary's lock")
	}
	if s.pass(time.Second); !spends() {
		t.Fatal("it does not spend after the failover")
	}
}

// Tests of other things do without etcd.
func (*obliging) WriteRecord(protocol.Record) {}
func (*pestered) WriteRecord(protocol.Record) {}
func (*trio) WriteRecord(protocol.Record)     {}

func TestASuccessorThatWritesUnderADoubtedRecordIsNamedOnceAllAnswer(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[a] = true
	s.store(s.config.Record.Doubt())
	s.promote(b)
	s.samples[b].Interlock.Closed = false
	s.pass(time.Second)
	s.commit(b, 150)
	s.passProving(t, false)
	s.samples[a].Primary, s.samples[a].Started, s.silent[a] = false, 9, false
	s.passProving(t, true)
	s.wantAdmitted(t, b)
}

func TestTheOperatorsWordForADeadMemberEndsWithTheNextPromotion(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[a] = true
	s.store(s.config.Record.Order(s.server(a)))
	s.pass(time.Second)
	s.promote(b)
	s.passProving(t, true)
	s.wantAdmitted(t, b)
}

func TestAPrimaryThatRestartsAsAStandbyYieldsOnlyOnceItFollowsAnother(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.silent[a], s.samples[b].Primary, s.samples[b].Started = false, false, 9
	if s.passProving(t, false); s.config.Record.Server != s.server(b) {
		t.Fatalf("the deposed primary is named: %+v", s.config.Record)
	}
	s.samples[b].History, s.samples[b].Receiver = s.samples[a].History, 7
	s.passProving(t, true)
	s.wantAdmitted(t, a)
}

func TestAReplicaOfAnUnlistedPrimaryIsTheReasonGiven(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[a] = true
	s.pass(time.Second)
	s.promote(b)
	s.samples[b].Primary, s.samples[b].Interlock.Closed, s.samples[b].Receiver = false, false, 7
	s.passProving(t, false)
	for _, problem := range []string{s.problem(s.now), s.Status(s.now).Admission} {
		if !strings.Contains(problem, "member b follows a primary of timeline 2 that is not listed") {
			t.Errorf("got %q", problem)
		}
	}
}

func TestAPrimaryThatACrashHasClosedEndsNoDoubt(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	restored := s.config.Record.Doubt()
	s.failOver(t)
	s.samples[b].Interlock.Closed, s.samples[b].Interlock.Lapsed = true, true
	s.samples[b].Started, s.samples[b].Resumed, s.samples[b].Held = 9, 200, 200
	s.config.Record = restored
	s.restartKeeper()
	s.passProving(t, false)
	s.wantAdmitted(t, -1)

	// Nor does its later timeline count for nothing, once the others answer.
	s.silent[a], s.samples[c].History = false, s.samples[a].History
	s.passProving(t, false)
	s.wantAdmitted(t, -1)
}
