package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

// The other stream has ended with the old primary, so closing this one would cost the shard its entries.
func TestAStreamOutlivesThePromotionOfItsSource(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	source, id, checked := s.source, s.streamID, s.stream.Log().Checked
	s.silent[a], s.etcdDown = true, true
	s.promote(source)
	s.commit(source, checked+50)
	if s.pass(time.Second); s.stream.Log().Checked > checked {
		t.Errorf("it has validated up to %v of a history that is not the shard's", s.stream.Log().Checked)
	}
	s.etcdDown = false
	if s.passProving(t, true); s.streamID != id {
		t.Errorf("it left its stream from member %d, and has one from member %d", source, s.source)
	}
}

// The keeper never hears it as a replica, and the named one's last answer is still recent.
func TestAFormerPrimaryThatIsPromotedAnewWaitsForTheOperatorsWord(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.failOver(t)
	s.silent[b], s.silent[c] = true, true
	s.pass(200 * time.Millisecond)
	s.silent[a] = false
	s.samples[a].Started++
	s.promote(a)
	s.pass(3 * time.Second)
	s.wantAdmitted(t, -1)
	s.store(s.config.Record.Order(s.server(a)))
	s.pass(time.Second)
	s.wantAdmitted(t, a)
}

func TestAMarkOnThePrimaryAdmitsNoServerThatNeverFollowedIt(t *testing.T) {
	for name, silent := range map[string]bool{"a replica still follows it": false, "its replica is silent too": true} {
		t.Run(name, func(t *testing.T) {
			s := newSealed(t, config.AcksPrimary)
			s.failOver(t)
			s.samples[c].Receiver = 7
			s.samples[a].Primary, s.samples[a].Started, s.silent[a] = false, 9, false
			s.pass(time.Second)
			s.silent[b], s.silent[c] = true, silent
			s.markOut(b, true)
			s.promote(a)
			s.passProving(t, false)
			s.wantAdmitted(t, -1)
		})
	}
}

// The keeper's list lacks a, which has restarted and promoted itself with b's timeline and fork. It is a that c follows.
func TestAnUnadmittedServerProvesNothingThoughAReplicaHasItsHistory(t *testing.T) {
	s := newScript(config.AcksPrimary, "b", "c")
	s.config.Record, s.etcdDown = newSealed(t, config.AcksPrimary).config.Record, true
	twin, replica := &s.samples[0], &s.samples[1]
	twin.Primary, twin.Interlock.Seal, replica.Interlock.Seal = false, 5, 5
	s.restartKeeper()
	s.pass(time.Second)
	s.promote(0)
	replica.History, replica.Receiver = twin.History, 7
	if s.pass(3 * time.Second); s.ledger.Newest().At != 0 {
		t.Errorf("it has the proof %+v", s.ledger.Newest())
	}
}

func TestAnOldPrimaryThatMerelyStartsAgainStopsNoProof(t *testing.T) {
	s := newSealed(t, config.AcksPrimary)
	s.silent[a] = true
	s.promote(b)
	s.passProving(t, true)
	old := &s.samples[a]
	s.silent[a], old.Started, old.Resumed, old.Held = false, 9, 100, 150
	s.passProving(t, true)
	s.commit(a, 200)
	s.passProving(t, false)
}

func TestAQuorumOfTwoSpendsWhileOneMemberIsLost(t *testing.T) {
	for name, lost := range map[string]int{"the primary": a, "the replica": b} {
		t.Run(name, func(t *testing.T) {
			s := newScript(config.AcksQuorum, "a", "b")
			for i := range s.samples {
				s.samples[i].Interlock.Seal, s.samples[i].Locked = 5, origin.Locks{true, true}
			}
			s.pass(3 * time.Second)
			if s.silent[lost] = true; lost == a {
				s.promote(b)
			}
			if s.pass(3 * time.Second); !s.spends() {
				t.Error("it does not spend")
			}
		})
	}
}
