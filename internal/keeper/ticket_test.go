package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// ticketed is a shard of three members whose set-up has tickets. Its keeper streams from a replica, and may spend the limit.
func ticketed(t *testing.T) *script {
	s := newScript(config.AcksQuorum, "a", "b", "c")
	s.samples[0].Tickets = &origin.Tickets{Notes: []ticket.Note{{Run: 9, Reach: 50, Done: 7}}}
	s.samples[0].Snapshot, s.samples[0].FlushedAfter = origin.Snapshot{Oldest: 1<<32 - 1, Next: 5, Running: []origin.XID{1<<32 - 1, 4}}, 108
	for i := range s.samples {
		s.samples[i].Locked, s.samples[i].Ownership, s.samples[i].After = origin.Locks{true, true}, &origin.Ownership{Epoch: 3}, 100
	}
	s.pass(3030 * time.Millisecond) // between two regular rounds
	if s.source < 1 || !s.report.Guard {
		t.Fatalf("the source is %d, and the report %+v", s.source, s.report)
	}
	s.answer(0, 1, 2)
	return s
}

// ask sends a poll a millisecond later, and returns the report that follows at once, if any.
func (s *script) ask(poll protocol.Poll) *protocol.Report {
	s.now, s.report = s.now.Add(time.Millisecond), nil
	poll.Sent, poll.Slots, poll.Follow, poll.Applied = s.now, new(keyspace.SlotSet), 1, s.stream.Log().Checked
	s.Receive(s.now, "node", protocol.Message{Poll: &poll})
	s.Step(s.now)
	return s.report
}

// answer has some members answer their probes, if they have any.
func (s *script) answer(members ...int) {
	for _, i := range members {
		if s.probed[i] {
			sample := s.samples[i]
			if permit := s.questions[i].Page; permit != nil {
				sample.Page = &origin.StatusPage{Number: permit.Number, Run: origin.RunOf(sample.Booted)}
			}
			s.probed[i] = false
			s.Probed(s.now, i, sample)
		}
	}
	s.Step(s.now)
}

// A replica's snapshot lists no running transaction, so it would call an open ticket ended.
func TestNoReplicasSnapshotReachesANode(t *testing.T) {
	s, open := ticketed(t), &token.Part{ID: 1<<32 + 4}
	for _, replica := range []int{b, c} {
		s.samples[replica].Snapshot, s.samples[replica].FlushedAfter = origin.Snapshot{Oldest: 1<<32 - 1, Next: 6}, 108
		s.samples[replica].Tickets = s.samples[a].Tickets
	}
	for _, primarySilent := range []bool{false, true} {
		s.silent[a] = primarySilent
		s.pass(300 * time.Millisecond)
		if got := s.ask(protocol.Poll{}).Snapshot; got == nil || got.Ended(open) {
			t.Errorf("the primary is silent: %t, and the snapshot is %+v", primarySilent, got)
		}
	}
}

func TestAReportSaysWhatItsKeeperKnowsOfTickets(t *testing.T) {
	unheard := newScript(config.AcksQuorum, "a", "b", "c")
	if got := unheard.ask(protocol.Poll{}).Tickets; got != protocol.TicketsUnheard {
		t.Errorf("before any answer: %d", got)
	}
	s := ticketed(t)
	first := s.ask(protocol.Poll{})
	if first.Tickets != protocol.TicketsSupplied || first.EndedRuns.Stamp() != first.TicketStamp || len(first.EndedRuns.Notes) != 1 {
		t.Fatalf("%+v", first.TicketState)
	}
	if got := first.Snapshot; got.Xmax != 1<<32+5 || got.Ended(&token.Part{ID: 1<<32 + 4}) || !got.Ended(&token.Part{ID: 1<<32 + 3}) || got.Ended(&token.Part{ID: 1<<32 - 1}) || got.Through != 108 {
		t.Errorf("the snapshot is %+v", got)
	}
	if next := s.ask(protocol.Poll{TicketStamp: first.TicketStamp}); next.EndedRuns != nil || next.TicketStamp != first.TicketStamp {
		t.Errorf("to a node that has the notes: %+v", next.TicketState)
	}
	s.samples[0].Tickets = nil
	s.pass(200 * time.Millisecond)
	if got := s.ask(protocol.Poll{}).TicketState; got != (protocol.TicketState{Tickets: protocol.TicketsAbsent}) {
		t.Errorf("under the old set-up: %+v", got)
	}
}

// replay has every member replay a commit to a key that the node does not hold.
func (s *script) replay(id origin.XID, end wal.LSN) origin.Commit {
	for i := range s.samples {
		s.samples[i].Held, s.samples[i].Replayed = end, end
	}
	return origin.Commit{XID: id, End: end, Catalog: s.Catalog(), Changes: []origin.Change{{Key: "trips:1", Slot: 1}}}
}

func TestANeededCommitTakesOnlyAProbeOfTheSource(t *testing.T) {
	s := ticketed(t)
	s.samples[0].Held = 200 // These replicas are not seen to follow it, so it must show that the log is its own.
	s.pass(100 * time.Millisecond)
	commit := s.replay(6, 200)
	if s.ask(protocol.Poll{NeedCommits: []origin.XID{6}}) != nil || s.StreamPause() != 0 {
		t.Fatal("the node does not wait")
	}
	s.StreamProgress(s.now, s.streamID, []origin.Commit{commit}, 200)
	if s.probed[0] || !s.probed[s.source] {
		t.Errorf("the probes are %v", s.probed)
	}
	s.answer(s.source)
	if s.report == nil || s.report.Feed == nil {
		t.Fatal("the node was not fed")
	}
	want := []ticket.Commit{{ID: 6, End: 200, Epoch: 3}}
	if got := slices.Collect(s.report.Feed.Listed.All()); !slices.Equal(got, want) || len(s.report.Feed.Commits) > 0 {
		t.Errorf("the feed lists %v, and has %v", got, s.report.Feed.Commits)
	}
}

func TestACommitThatTheStreamLacksGetsAProof(t *testing.T) {
	s := ticketed(t)
	s.ask(protocol.Poll{NeedCommits: []origin.XID{6}})
	asked := s.now
	s.answer(s.source)
	s.answer(0, 1, 2)
	if s.horizon < asked {
		t.Errorf("the horizon is %v before the poll", asked.Sub(s.horizon))
	}
}

func TestAPageIsPaidForReadOnceAndDroppedWithItsConnection(t *testing.T) {
	s := ticketed(t)
	request := protocol.PageRequest{Booted: s.samples[0].Booted, Number: 4}
	fetch := func() *protocol.PageAnswer {
		for range 300 {
			if report := s.ask(protocol.Poll{Page: new(request)}); report.Page != nil {
				return report.Page
			} else if s.answer(0, 1, 2); s.report.Page != nil {
				return s.report.Page
			}
		}
		return nil
	}
	expect := func(what string, paid uint64) {
		t.Helper()
		if answer := fetch(); answer == nil || answer.Page.Number != 4 || answer.Asked < request.Since || s.guard.Granted() != paid {
			t.Fatalf("%s: the answer is %+v, after %d permits", what, answer, s.guard.Granted())
		}
	}
	expect("the first", 1)
	expect("a cached page", 1)
	request.Since = s.now
	expect("a page that must be new", 2)
	request.Since = 0
	s.samples[0].Connection++
	s.pass(200 * time.Millisecond)
	s.answer(0, 1, 2)
	expect("after a new connection", 3)
	if request.Booted++; fetch() != nil || s.guard.Granted() != 3 {
		t.Error("a page was read or given for another run")
	}
}
