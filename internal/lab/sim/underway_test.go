package sim

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/lab/sim/check"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

func TestAMissThatIsUnderWayOutlivesAMemberAndEtcdsLeader(t *testing.T) {
	t.Parallel()
	setup := func(l *virtual.Loop) Setup {
		setup := bypassed(1000)(l)
		setup.Shards, setup.Clients, setup.Keys = []pgmodel.Kind{pgmodel.Undeclared}, 0, 10
		return setup
	}
	for lost := range 3 {
		t.Run(fmt.Sprint("member ", lost), func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, Scenario{"a zone is lost", setup, func(w *World) {
				w.write(w.store.Keys[0])
				w.pass(3 * second)
				for _, key := range w.store.Keys {
					q := &request{Read: check.Read{Key: key}, mode: cache.Bounded, wait: second}
					q.answered = func(answer cache.Answer) {
						if w.judge(q, answer); answer.Status == cache.Refused {
							w.checker.Failf(check.Recovery, "%s was refused: %s", key.Name, answer.Reason)
						}
					}
					w.ask(w.pickNode(key), q)
					w.pass(ms / 10)
				}
				w.crashMember(w.store.Shards[0].Members[lost], 3*second)
				for _, n := range w.nodes {
					w.cutFromEtcd(n, 1500*ms)
				}
				w.pass(4 * second)
			}}, 20)
		})
	}
}
