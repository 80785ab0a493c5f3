package watch

import (
	"runtime"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wake"
)

const bellsAtOnce = 64

// bell wakes a watch's goroutine.
type bell struct {
	watch *Watch
	rung  chan struct{}
}

// ring wakes the watchers that have news, all within the given time. It does not block.
func ring(bells []*bell, within time.Duration) {
	if len(bells) == 0 {
		return
	}
	r := ringer{began: clock.Now(), within: within, now: clock.Now, yield: runtime.Gosched}
	if len(bells) <= bellsAtOnce {
		r.ringSome(bells, r.began)
		return
	}
	for share := range slices.Chunk(bells, max(bellsAtOnce, len(bells)/runtime.GOMAXPROCS(0)+1)) {
		go r.ringCrowd(share)
	}
}

type ringer struct {
	began  clock.Instant
	within time.Duration
	now    func() clock.Instant
	yield  func()
}

// ringCrowd lets the watchers that it has woken run before it wakes more. Otherwise:
//
//  1. One node dies, and its 300,000 watchers join Go's queue of goroutines.
//  2. The goroutines that receive the other nodes' replies wait behind them for a second.
//  3. Those leases end too, and wake twice as many.
//
// It yields only while it is ahead of time, since each yield waits for that whole queue, which the application may keep long.
func (r ringer) ringCrowd(bells []*bell) {
	done := 0
	for some := range slices.Chunk(bells, bellsAtOnce) {
		now := r.now()
		woke := r.ringSome(some, now)
		done += len(some)
		aheadOfTime := now.Sub(r.began) < r.within*time.Duration(done)/time.Duration(len(bells))
		if woke && aheadOfTime {
			r.yield()
		}
	}
}

// ringSome passes over the watchers with nothing to hear, such as those whose lease was renewed before their turn came.
func (ringer) ringSome(bells []*bell, now clock.Instant) (woke bool) {
	for _, b := range bells {
		if b.watch.HasNews(now) {
			wake.Up(b.rung)
			woke = true
		}
	}
	return woke
}
