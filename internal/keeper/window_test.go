package keeper

import (
	"strconv"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// starved is a script whose fills are run in order, and so many in each tick. A void one takes its turn too.
type starved struct {
	*script
	queue []origin.LeaseID
	void  map[origin.LeaseID]clock.Instant
}

func (s *starved) Fill(lease origin.Lease) {
	s.queue, s.void[lease.ID] = append(s.queue, lease.ID), s.now.Add(lease.Lifetime)
}

func TestAGuardGrantsNoMoreThanCanBeFilledInTime(t *testing.T) {
	const limit, ticks = 20_000, 300
	for _, capacity := range []int{20, 100, 1000} {
		s := &starved{script: newScript(config.AcksPrimary, "a"), void: map[origin.LeaseID]clock.Instant{}}
		cfg := s.config
		cfg.Spec.OriginLimit = limit
		s.Keeper = New(s.now, cfg, 1, s)
		s.samples[0].Locked = origin.Locks{true, true}
		s.samples[0].Catalog = tripsIn(1)
		s.pass(2 * time.Second)
		filled := 0
		for tick := range ticks {
			for i := range 2 * limit / 100 {
				s.Receive(s.now, "node", protocol.Message{Want: &protocol.Want{Sent: s.now, Key: "trips:" + strconv.Itoa(1000*tick+i), Wait: 100 * time.Millisecond}})
			}
			run := s.queue[:min(capacity, len(s.queue))]
			s.queue = s.queue[len(run):]
			for _, id := range run {
				var fill origin.Fill
				if s.now <= s.void[id] {
					fill.Outcome, filled = origin.Absent, filled+1
				}
				s.Filled(s.now, id, fill)
			}
			s.pass(time.Millisecond) // one tick
		}
		if most := ticks * min(capacity, limit/100); filled < most*8/10 {
			t.Errorf("with room for %d fills a tick, %d of %d were of use", capacity, filled, most)
		}
	}
}
