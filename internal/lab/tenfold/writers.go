//go:build linux

package main

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/protocol"
)

// writers move the store on, and the count of cold reads. A commit is acknowledged as soon as the world's head has it.
type writers struct {
	world *world
	// rates are for each shard's commits, and for all nodes' cold reads.
	rates atomic.Pointer[rates]
	// bounded is the last commit that every read which begins now must reflect.
	bounded atomic.Int64
}

type rates struct{ commits, coldReads float64 }

func (w *writers) start() (stop func()) {
	w.rates.Store(new(rates))
	var stopped atomic.Bool
	var running sync.WaitGroup
	running.Go(func() {
		type moment struct {
			at   time.Time
			head commit
		}
		var past []moment
		head, coldReads, last := float64(w.world.latest()), 0.0, time.Now()
		for ; !stopped.Load(); time.Sleep(500 * time.Microsecond) {
			now, r := time.Now(), w.rates.Load()
			passed := now.Sub(last).Seconds()
			head, coldReads, last = head+r.commits*passed, coldReads+r.coldReads*passed, now
			w.world.head.Store(int64(head))
			w.world.coldReads.Store(int64(coldReads))
			for past = append(past, moment{time.Now(), commit(head)}); now.Sub(past[0].at) > protocol.Bound; past = past[1:] {
				w.bounded.Store(int64(past[0].head))
			}
		}
	})
	return func() {
		stopped.Store(true)
		running.Wait()
	}
}
