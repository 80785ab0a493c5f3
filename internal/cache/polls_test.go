package cache

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

func TestPollsSayWhileTheirAnswersAreHeldUp(t *testing.T) {
	var poll protocol.Message
	now := clock.Instant(time.Hour)
	c := New(Options{Self: "n", Memory: memory.NewSeeded(1<<20, 1), Send: func(_ placement.NodeID, m protocol.Message) { poll = m }})
	c.Configure(now, Config{Map: placement.New([]placement.Node{{ID: "n", State: placement.Active}}),
		Spec: config.Spec{Shards: []config.Shard{{Acks: config.AcksQuorum, Members: make([]config.Member, 3)}}}})
	for _, delay := range []time.Duration{100 * time.Millisecond, time.Second, time.Millisecond} {
		var report protocol.Message
		for range 20 {
			now = now.Add(PollInterval)
			report = protocol.Message{Registration: poll.Registration, Report: new(protocol.Report)}
			report.Report.Polled = now.Add(-delay)
			c.Receive(now, "n", report)
			c.Tick(now)
		}
		if poll.Poll.Backlogged != (delay == time.Second) {
			t.Errorf("with answers after %v, Backlogged is %v", delay, poll.Poll.Backlogged)
		}
		if !poll.Overtakes() || !report.Overtakes() {
			t.Error("a proof would wait behind wants and results")
		}
	}
}
