package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func idleQuorum(l *virtual.Loop) Setup {
	setup := twoNodes(pgmodel.Quorum)(l)
	setup.Clients = 0
	return setup
}

// write changes a key outside any session.
func (w *World) write(key *pgmodel.Key) {
	w.store.Owner(key).Primary.Write([]*pgmodel.Key{key}, func(pgmodel.Receipt) { w.counts.Writes++ })
}

// reader returns what reads a key in one session, and lets a second pass.
func (w *World) reader(key *pgmodel.Key) (read func()) {
	var token []byte
	return func() {
		q := &request{Read: check.Read{Key: key}, mode: cache.Session, token: token, wait: second}
		q.answered = func(answer cache.Answer) {
			if w.judge(q, answer); len(answer.Token) > 0 {
				token = answer.Token
			}
		}
		w.ask(w.pickNode(key), q)
		w.pass(second)
	}
}

// A primary does not wait for itself, but its promotion is no change to the list of standbys.
func TestAQuorumThatFailsOverTwiceLosesNoRead(t *testing.T) {
	t.Parallel()
	keepsPromises(t, Scenario{"the second time at a torn record", idleQuorum, func(w *World) {
		_, _, first, next := w.firstShard()
		read := w.reader(w.store.Keys[0])
		w.write(w.store.Keys[1])
		w.pass(second)
		w.cutFromMembers([]*node{w.keeper(w.IntN(2))}, []*pgmodel.Member{first}, 800*ms)
		w.promote(first, 0)
		w.pass(500 * ms)
		first.FlushPartOfRecord()
		w.pass(50 * ms)
		w.separateMember(first, 5*second)
		read()
		w.pass(second)
		w.promote(next, 0)
		w.pass(4 * second)
		read()
	}}, 30)
}

// neverAdmitted has a session read on a promoted server, which dies while etcd is down.
func neverAdmitted(streams bool) Scenario {
	return Scenario{"its primary dies while etcd is down", idleQuorum, func(w *World) {
		shard, _, successor, follower := w.firstShard()
		read := w.reader(w.store.Keys[0])
		w.pass(second)
		w.stopEtcd(4 * second)
		for at := 0 * ms; !streams && at < 3*second; at += 2 * ms {
			w.After(at, func() { w.breakStreams(shard.Members...) })
		}
		w.promote(successor, 15*second)
		shard.Repoint(follower)
		w.pass(2 * second)
		read()
		w.crashMember(successor, 11*second)
		w.markOut(follower, 11*second)
		w.markOut(successor, 11*second)
		w.pass(5 * second)
		read()
	}}
}

func TestAReadOnATimelineThatWasNeverAdmittedIsNoLoss(t *testing.T) {
	t.Parallel()
	for _, streams := range []bool{true, false} {
		if err := brokenBy(t, neverAdmitted(streams)); err != nil {
			t.Error(err)
		}
	}
}
