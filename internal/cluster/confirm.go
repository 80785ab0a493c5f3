package cluster

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/model/wake"
)

// A watch may be late, so only a linearizable read shows that no other primary has been named. Every change of a record also
// writes tallyKey, and every change of settings decisionsKey. So a read of those two keys speaks for any number of shards.

const (
	// confirmEvery is the least time from one read to the next.
	confirmEvery = 5 * time.Millisecond
	// askAgainAfter is how much longer than twice the last read a read may take, before it is sent to the next server too.
	askAgainAfter = 5 * time.Millisecond
	// watchPatience is how long the watch may take to bring what a read has shown. To read everything again would slow a busy etcd further.
	watchPatience = 500 * time.Millisecond
)

var errWentBack = errors.New("etcd has gone back to an earlier revision")

// Confirmed takes a View that is at least as new as etcd's records were at some moment after it was asked for.
type Confirmed func(*View, error)

// confirmations are those that wait for the next read.
type confirmations struct {
	mu      sync.Mutex
	waiting []Confirmed
	wanted  chan struct{}
}

func (cs *confirmations) take() (waiting []Confirmed) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	waiting, cs.waiting = cs.waiting, nil
	return waiting
}

// Confirm does not block. It calls done once, on another goroutine, unless the Cluster is closed first.
func (c *Cluster) Confirm(done Confirmed) {
	if c.agent == nil {
		go done(c.View(), nil)
		return
	}
	cs := &c.confirmations
	cs.mu.Lock()
	cs.waiting = append(cs.waiting, done)
	cs.mu.Unlock()
	wake.Up(cs.wanted)
}

func (a *agent) serveConfirmations(ctx context.Context) {
	cs := &a.cluster.confirmations
	for patience := askAgainAfter; ; {
		select {
		case <-ctx.Done():
			return
		case <-cs.wanted:
		}
		waiting, began := cs.take(), time.Now()
		if len(waiting) == 0 {
			continue
		}
		view, err := a.confirm(ctx, patience)
		// A read that was sent again says nothing of how long one takes, so then the patience grows only slowly.
		if took := time.Since(began); took < patience {
			patience = min(patience, askAgainAfter+2*took)
		} else {
			patience = min(patience+patience/4, requestTimeout/4)
		}
		if err == nil {
			err = view.disputed()
		}
		for _, done := range waiting {
			done(view, err)
		}
		sleep(ctx, confirmEvery-time.Since(began))
	}
}

// confirm returns a view that is at least as new as etcd's records were when it was called.
func (a *agent) confirm(ctx context.Context, patience time.Duration) (view *View, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	keys := [...]string{tallyKey, decisionsKey}
	var followed int64
	a.state.read(func(r *records) { followed = r.revision })
	reply, err := a.readSoonest(ctx, patience, clientv3.OpGet(a.prefix+keys[0]), clientv3.OpGet(a.prefix+keys[1]))
	if err != nil {
		return nil, fmt.Errorf("etcd does not answer: %w", err)
	}
	if a.noteEtcd(reply.Header); reply.Header.Revision < followed {
		wake.Up(a.startOver)
		return nil, errWentBack
	}
	// A key that etcd lacks may have been deleted, which the records show only by lacking it too, or by being newer than the read.
	caughtUp := func(r *records) bool {
		for i, key := range keys {
			var revision int64
			if found := reply.Responses[i].GetResponseRange().GetKvs(); len(found) > 0 {
				revision = found[0].ModRevision
			}
			if own := r.revisions[key]; own != revision && own <= reply.Header.Revision {
				return false
			}
		}
		view, err = a.state.view.Load(), a.state.outdated()
		return true
	}
	watching, stop := context.WithTimeout(ctx, watchPatience)
	defer stop()
	if a.state.await(watching, caughtUp) != nil {
		wake.Up(a.startOver)
		if a.state.await(ctx, caughtUp) != nil {
			return nil, errors.New("etcd's latest changes have not arrived")
		}
	}
	return view, err
}
