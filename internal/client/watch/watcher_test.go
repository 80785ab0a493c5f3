package watch

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

func TestAWatcherHearsThatItIsNotCurrentWhileTheClientIsBusy(t *testing.T) {
	w := New(nil)
	defer w.Close()
	placed := make(chan *Watch, 1)
	w.ticking = true // No tick will come.
	w.ledger.Choose = func(watch *Watch) (*Set, string) {
		placed <- watch
		return nil, "no node"
	}
	heard := make(chan News)
	go w.Follow(t.Context(), "trips:1", "", func(news News) bool { //nolint:errcheck
		heard <- news
		return false
	})
	watch := <-placed

	w.mu.Lock()
	defer w.mu.Unlock()
	watch.lease.endAt(0)
	watch.wake()
	ring(w.bells, 0)
	select {
	case news := <-heard:
		if news.Kind != NotCurrent {
			t.Errorf("it heard %+v", news)
		}
	case <-time.After(time.Minute):
		t.Error("it waits for the client's lock")
	}
}

// crowd returns the bells of watchers whose lease ends at the given time.
func crowd(count int, until clock.Instant) (bells []*bell) {
	shared := new(lease)
	shared.endAt(until)
	for range count {
		bells = append(bells, &bell{watch: &Watch{lease: shared}, rung: make(chan struct{}, 1)})
	}
	return bells
}

func countRung(bells []*bell) (rung int) {
	for _, b := range bells {
		rung += len(b.rung)
	}
	return rung
}

func TestACrowdIsWokenByDegreesButInTimeHoweverLongAYieldTakes(t *testing.T) {
	const batches, within = 100, 300 * ms
	for yieldTakes, leastYields := range map[time.Duration]int{ms: batches - 1, 10 * ms: 20, 100 * ms: 3, time.Second: 1} {
		now, yields := clock.Instant(time.Hour), 0
		bells := crowd(batches*bellsAtOnce, now)
		r := ringer{began: now, within: within, now: func() clock.Instant { return now }}
		r.yield = func() { now, yields = now.Add(yieldTakes), yields+1 }
		r.ringCrowd(bells)
		if took := now.Sub(r.began); countRung(bells) != len(bells) || took > within+yieldTakes || yields < leastYields {
			t.Errorf("with yields of %v, %d of %d were woken in %v, with %d yields", yieldTakes, countRung(bells), len(bells), took, yields)
		}
	}
}

func TestWatchersWhoseLeaseIsRenewedBeforeTheirTurnSleepOn(t *testing.T) {
	now := clock.Instant(time.Hour)
	bells := crowd(10*bellsAtOnce, now)
	renew := func() { bells[0].watch.lease.endAt(clock.Never) }
	ringer{began: now, within: time.Second, now: func() clock.Instant { return now }, yield: renew}.ringCrowd(bells)
	if rung := countRung(bells); rung != bellsAtOnce {
		t.Errorf("%d were woken", rung)
	}
}
