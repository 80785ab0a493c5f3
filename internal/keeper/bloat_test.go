package keeper

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// missBloatedKeys misses five keys of each of two tables every second, at three quarters of the limit in all.
func missBloatedKeys() (wants, fills int, problem string) {
	const limit, unpaid = 400, 29
	var p prompt
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: limit}, Nodes: 1}, 1, &p)
	catalog := tripsIn(1)
	catalog.Tables = append(catalog.Tables, catalog.Tables[0])
	catalog.Tables[1].Name = "stops"
	sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
		Catalog: catalog, Ownership: &origin.Ownership{}}
	for ms := -3000; ms < 10_000; ms++ {
		now = now.Add(time.Millisecond)
		if p.probed {
			p.probed, sample.LockedAnew, sample.Locked = false, p.locks.Without(sample.Locked), p.locks
			k.Probed(now, 0, sample)
			k.Redialed(now, 0, now, sample.Booted, nil)
		}
		for ; len(p.out) > 0; p.out = p.out[1:] {
			k.Filled(now, p.out[0], origin.Fill{Outcome: origin.Absent, Upper: 100, Unpaid: unpaid})
		}
		if ms >= 0 && ms%100 == 0 {
			key := fmt.Sprint([]string{"trips:", "stops:"}[wants%2], wants%10)
			k.Receive(now, "n", protocol.Message{Want: &protocol.Want{Sent: now, Key: key, Need: wal.Never, Wait: time.Second, Weight: 1}})
			wants++
		}
		if k.Step(now); len(k.guard.FillProblem()) > len(problem) {
			problem = k.guard.FillProblem()
		}
	}
	return wants, len(p.filled), problem
}

func TestARefusalNamesEachTableThatOwes(t *testing.T) {
	if _, _, problem := missBloatedKeys(); !strings.Contains(problem, "stops and trips") {
		t.Errorf("the problem is %q", problem)
	}
}

func TestKeysWithManyDeadRowsAreFilledWhileTheLimitHasRoom(t *testing.T) {
	var broken error
	if wants, fills, _ := missBloatedKeys(); fills < wants*9/10 {
		broken = fmt.Errorf("%d of %d misses were filled", fills, wants)
	}
	knownbug.Expect(t, "U504", broken)
}
