package dispatch

import (
	"time"

	"github.com/freshet/freshet/internal/client/nap"
)

const (
	// minLinger is the shortest pause that is worth a sleep.
	minLinger = 30 * time.Microsecond
	// A batch of fewer than minSubmissions saves too little to be worth waiting for.
	minSubmissions = 3
)

// pacer spaces the loop's turns, so that reads share system calls and wake-ups.
//
// The interval grows while waiting gathers more reads, and shrinks when it does not. That covers
// a light load, and also a fixed set of goroutines that each wait for an answer before they ask
// again: they all arrive early in the interval, and the rest of it would only slow them down.
type pacer struct {
	limit, interval time.Duration
	lastTurn        instant
	slept           time.Duration
	// blocking says that the latest read has a goroutine waiting for it.
	blocking bool
	sleeper  *nap.Sleeper
}

func newPacer(limit time.Duration) pacer {
	sleeper := nap.New()
	if !sleeper.Precise() {
		limit = 0
	}
	return pacer{limit: limit, sleeper: sleeper}
}

// observe adapts the interval to the reads that a turn took.
func (p *pacer) observe(now instant, taken [][]read) {
	if p.gathered(now, taken) {
		p.interval = min(p.interval+p.interval/4+minLinger/2, p.limit)
	} else {
		p.interval -= p.interval / 4
	}
	// Unless the load is high, a read that follows a quiet turn is sent at once.
	if len(taken) > 0 || p.interval >= pollFrom/2 {
		p.lastTurn = now
	}
}

func (p *pacer) gathered(now instant, taken [][]read) bool {
	var newest *read
	submissions := 0
	for _, reads := range taken {
		if last := &reads[len(reads)-1]; newest == nil || last.submitted > newest.submitted {
			newest = last
		}
		for i := 0; i < len(reads) && submissions < minSubmissions; i++ {
			if i == 0 || reads[i].submitted != reads[i-1].submitted {
				submissions++
			}
		}
	}
	p.blocking = newest != nil && newest.blocks
	return submissions == minSubmissions && (!p.blocking || now-newest.submitted < p.interval/6+minLinger/2)
}

// rest returns the time until the next turn, or zero if that is not worth a sleep.
func (p *pacer) rest() time.Duration {
	if p.interval < minLinger {
		return 0
	}
	if rest := p.lastTurn + p.interval - readClock(); rest >= minLinger/2 {
		return rest
	}
	return 0
}

func (p *pacer) sleep(d time.Duration) {
	start := readClock()
	if p.blocking {
		p.sleeper.Yield(d) // The callers that the loop has just woken can use its processor.
	} else {
		p.sleeper.Sleep(d)
	}
	p.slept += readClock() - start
}
