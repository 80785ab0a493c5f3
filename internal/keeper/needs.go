package keeper

import (
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/feed"
	"github.com/freshet/freshet/internal/keeper/guard"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

// needs is the prober.Needs of the stream, the nodes and the guard together.
type needs struct {
	spec   *config.Shard
	ledger *proof.Ledger
	stream *stream.Reader
	nodes  *feed.Nodes
	guard  *guard.Guard
}

func (n *needs) Haste(member int) prober.Haste {
	m, log := n.ledger.Member(member), n.stream.Log()
	switch {
	case n.guard.AwaitsReplay() && !m.Primary && m.Replayed < n.ledger.Newest().Through,
		n.guard.AwaitsFlush(member, m.Held), n.stream.FactsAwaitFlush(member):
		return prober.Urgent
	case !n.stream.ValidationNeeds(member):
		return prober.Regular
	case n.nodes.AwaitProbe() || n.guard.AwaitsReplay():
		return prober.Awaited
	case !log.Ready() || (n.nodes.Following() && n.stream.HoldsOlderCommits()):
		return prober.Held
	case n.nodes.Following() && log.HoldsCommits():
		return prober.Young
	}
	return prober.Regular
}

func (n *needs) Question(now clock.Instant, member int) origin.Question {
	if n.spec.Members[member].Out {
		n.guard.LoseLocks(member)
		return origin.Question{}
	}
	settles := n.stream.AsksToSettle(now, member)
	question := origin.Question{
		Locks: n.guard.LocksFor(now, member), Admit: n.ledger.Leadership.Admits(member), History: n.ledger.Leadership.History(),
		DDL: n.stream.AsksForDDL(member) || settles, Progress: settles, Shown: n.guard.AsksForShown(now, member),
	}
	if member == n.ledger.Leadership.Primary() {
		question.Page = n.nodes.PageToRead(now)
	}
	return question
}

func (n *needs) Record() bool { return n.guard.ReliesOnRecord() }

func (n *needs) Spare(now clock.Instant) bool {
	return n.stream.PartnerWell(now) && !n.nodes.Following() && !n.nodes.Waiting()
}
