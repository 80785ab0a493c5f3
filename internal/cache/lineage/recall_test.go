package lineage

import (
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestANodeThatStartsRemembersWhatTheRunAcknowledgedWithNoQuorum(t *testing.T) {
	history := wal.History{System: 1, Timeline: 1}
	running := protocol.Incarnation{Booted: 10, Held: 500}
	account := protocol.Remains{Badge: keyspace.LeastBadge, History: history, Booted: 10,
		Runs: []protocol.Run{{Booted: 10, History: history, Held: 500, Safe: 400, Wrote: whole, Kept: whole}}}
	stored := account
	if account.Unquorate = 400; account.SaysAsMuch(&stored) {
		t.Error("the account would not be stored")
	}
	g := Lineage{recalled: []protocol.Remains{account}}
	g.Fork(history)
	g.Follow(running)
	g.Recall(keyspace.LeastBadge, running, 0, true)
	g.Advance(Progress{Held: 600, Durable: 300})
	promoted := wal.History{System: 1, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 300}}}
	if g.Fork(promoted); g.runs[0].outlives(promoted) {
		t.Error("the failover is excused as a quorum's")
	}
}
