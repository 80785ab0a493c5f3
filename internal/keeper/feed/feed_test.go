package feed

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// feeding is a feed whose log the test writes, and the messages with commits that it has sent.
type feeding struct {
	*Feed
	now  clock.Instant
	sent []protocol.Message
}

func (f *feeding) Send(_ placement.NodeID, m protocol.Message) {
	if m.Report != nil && m.Report.Feed != nil && len(m.Report.Feed.Commits) > 0 {
		f.sent = append(f.sent, m)
	}
}

func (f *feeding) LookBack(int, origin.Lookback, wal.History, wal.LSN) {}

// silentMember never answers the probe that it is sent.
type silentMember struct{ prober.Effects }

func (silentMember) Probe(int, origin.Question)                  {}
func (silentMember) Haste(int) prober.Haste                      { return prober.Urgent }
func (silentMember) Question(clock.Instant, int) origin.Question { return origin.Question{} }
func (silentMember) Record() bool                                { return false }
func (silentMember) Spare(clock.Instant) bool                    { return false }

func newFeeding() *feeding {
	f, spec := &feeding{now: clock.Instant(time.Hour)}, config.Shard{Members: []config.Member{{Name: "m"}}}
	alarm, ledger, nodes := new(clock.Alarm), proof.NewLedger(spec), NewNodes(0, f)
	probes := prober.New(f.now, prober.Config{Spec: spec}, silentMember{}, alarm, ledger)
	reader := stream.New(f.now, stream.Config{Spec: spec}, nil, alarm, ledger, probes, nodes, new(stream.Memory))
	f.Feed = New(alarm, ledger, probes, reader, nodes)
	*f.log = stream.Log{Base: 100, Head: 100, Checked: 100}
	return f
}

func (f *feeding) report(now clock.Instant) {
	f.Step(now, func(clock.Instant) (protocol.Health, protocol.GuardState) {
		return protocol.Health{}, protocol.GuardState{}
	})
}

func (f *feeding) commit(count, rowBytes int) {
	for range count {
		end := f.log.Head + 1
		f.log.Append(f.now, []origin.Commit{{End: end, Changes: []origin.Change{{Key: "t:1", Row: make([]byte, rowBytes)}}}}, end)
	}
	f.log.Checked = f.log.Head
	f.report(f.now)
}

func (f *feeding) poll(from placement.NodeID, applied, need wal.LSN) {
	var all keyspace.SlotSet
	for slot := range keyspace.Slot(keyspace.Slots) {
		all.Add(slot)
	}
	f.Polled(f.now, f.Hear(f.now, from, 0, f.now), &protocol.Poll{Sent: f.now, Slots: &all, Follow: 1, Applied: applied, Need: need})
	f.report(f.now)
}

func TestAFeedFlowsAsFastAsItsNodeAppliesItAndNoFaster(t *testing.T) {
	const row = 8 << 10
	f := newFeeding()
	f.poll("a", 100, 0)
	f.now = f.now.Add(time.Second)
	f.commit(5*feedWindow/row, row)
	unapplied := func(applied wal.LSN) int { return int(f.sent[len(f.sent)-1].Report.Feed.To-applied) * row }
	for range 3 {
		if f.poll("a", 100, 0); unapplied(100) > feedWindow+pieceBytes {
			t.Fatalf("a node that applies nothing has been sent %d bytes", unapplied(100))
		}
	}
	// No time passes.
	for i := 0; i < len(f.sent); i++ {
		feed := f.sent[i].Report.Feed
		if f.poll("a", feed.To, 0); unapplied(feed.To) > feedWindow+pieceBytes || feed.Bytes > pieceBytes+2*row {
			t.Fatalf("after a piece of %d bytes, %d are under way", feed.Bytes, unapplied(feed.To))
		}
	}
	if last := f.sent[len(f.sent)-1].Report.Feed; last.To != f.log.Head {
		t.Errorf("the feed stopped at %d of %d", last.To, f.log.Head)
	}
}

func TestCommitsShareATickUnlessAReadWaitsOrTheShardIsQuiet(t *testing.T) {
	f := newFeeding()
	f.poll("a", 100, 0)
	if f.commit(1, 10); len(f.sent) != 1 {
		t.Fatal("a commit on a quiet shard was held back")
	}
	for range 10 * Tick / time.Millisecond {
		f.now = f.now.Add(time.Millisecond)
		f.commit(1, 10)
	}
	if len(f.sent) != 11 || !f.sent[10].Unawaited {
		t.Fatalf("ten ticks had %d pieces", len(f.sent)-1)
	}

	f.poll("a", f.sent[10].Report.Feed.To, f.log.Head+1)
	f.commit(1, 10)
	if last := f.sent[len(f.sent)-1]; last.Report.Feed.To != f.log.Head || last.Unawaited {
		t.Error("a commit that a read waits for was held back")
	}
}

func TestFullCopiesShareAPieceOnlyIfTheyAreAtOnePlace(t *testing.T) {
	f := newFeeding()
	f.commit(2, 10)
	f.poll("a", 102, 0)
	f.poll("b", 102, 0)
	f.commit(1, 10)
	f.poll("late", 101, 0)
	a, b, late := f.sent[0].Report.Feed.Commits, f.sent[1].Report.Feed.Commits, f.sent[2].Report.Feed.Commits
	if len(a) != 1 || &a[0] != &b[0] || len(late) != 2 {
		t.Errorf("the nodes got %v, %v and %v", a, b, late)
	}
}

func TestACommitWhoseProbeIsLateDoesNotWaitForTheNextTick(t *testing.T) {
	for name, makeLate := range map[string]func(*feeding){
		"the source's probe":     func(f *feeding) { f.prober.Step(f.now, silentMember{}) },
		"another member's probe": func(f *feeding) { f.ledger.Member(0).Replayed = 103 },
	} {
		f := newFeeding()
		f.poll("a", 100, 0)
		f.now = f.now.Add(Tick / 4)
		f.commit(1, 10)
		f.now = f.now.Add(Tick / 2)
		f.commit(1, 10)
		f.log.Append(f.now, []origin.Commit{{End: 103, Changes: []origin.Change{{Key: "t:1"}}}}, 103)
		makeLate(f)
		f.now = f.now.Next(Tick).Add(feedAfterTick + feedPatience)
		f.report(f.now)
		f.log.Checked = 103
		if f.report(f.now.Add(time.Millisecond)); len(f.sent) != 3 {
			t.Errorf("%s is late, and %d pieces were sent", name, len(f.sent))
		}
	}
}
