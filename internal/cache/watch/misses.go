package watch

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/read"
)

const (
	// A shard may have shardAsks of watches' reads waiting in the cache. Once all shards have allAsks, it may have only leastAsks.
	shardAsks, allAsks, leastAsks = 128, 2048, 4
	// mostQueued bounds the watches behind those. A later round brings the rest again.
	mostQueued = 32 << 10
	askWait    = time.Second
	// answerBytes bounds the rows that the cache has copied for answers which Step has yet to take.
	answerBytes = 16 << 20

	// While this node cannot serve a shard, a watch is handed back after movePatience, for another node to try. One that has
	// had no value here waits for arrivalPatience, so that watches do not race from node to node when the shard itself is down.
	movePatience, arrivalPatience = time.Second, 5 * time.Second
)

// misses are the watches that memory could not answer. They are background reads, and each shard has its own queue of them.
// So a million of them take nothing from other reads, and a sick shard's take nothing from the other shards'.
type misses struct {
	hub *Hub
	// byShard has the queue of keys that no shard is known to own, and then each shard's.
	byShard []*queue
	// active are the queues that have watches.
	active []*queue
	// asks counts the reads that wait in the cache.
	asks     int
	reserved atomic.Int64
}

type queue struct {
	// changed are the watches whose keys the feed has named. They go ahead of the rest, which may be a whole cold start.
	changed, rest []*watch
	asks          int
	// reason explains a miss.
	reason string
	// trouble is the reason of the last refusal that another node may not share. It counts until troubledUntil.
	trouble       string
	troubledUntil clock.Instant
}

func (q *queue) len() int { return len(q.changed) + len(q.rest) }

func (q *queue) pop() *watch {
	list := &q.rest
	if len(q.changed) > 0 {
		list = &q.changed
	}
	w := (*list)[0]
	(*list)[0], *list, w.queued = nil, (*list)[1:], false
	return w
}

// ask is a watch's read that waits in the cache.
type ask struct {
	misses   *misses
	queue    *queue
	watch    *watch
	answer   cache.Answer
	reserved int
	// outdated says that the key may have changed since, so the watch is read once more.
	outdated bool
}

func (m *misses) queueOf(key string) *queue {
	place := 0
	if shard, known := m.hub.options.Cache.Owner(key); known {
		place = 1 + int(shard)
	}
	for place >= len(m.byShard) {
		q := &queue{reason: "the node does not know which shard owns the key"}
		if shard := len(m.byShard) - 1; shard >= 0 {
			q.reason = fmt.Sprintf("shard %d: the node has no copy of the row that it can prove fresh, and has asked for one", shard)
		}
		m.byShard = append(m.byShard, q)
	}
	return m.byShard[place]
}

// add takes a watch that has missed. Its last answer bounds the present lease, so only a round must uncover it.
func (m *misses) add(now clock.Instant, w *watch, inRound bool) {
	q, patience := m.queueOf(w.key), arrivalPatience
	list := &q.rest
	if w.state == covered && !inRound {
		list = &q.changed
	}
	if w.printed {
		patience = movePatience
	}
	switch {
	case w.state == unread:
		w.state = uncovered
	case w.state == covered && inRound && !flaw.On(flaw.WatchUncovered):
		w.uncover(now, q.reason)
	case w.state == uncovered && now < q.troubledUntil && now.Sub(w.uncoveredAt) >= patience:
		w.end(read.Elsewhere, q.trouble)
		return
	}
	if w.ask != nil && !inRound {
		w.ask.outdated = true
	}
	if w.queued || w.ask != nil || len(*list) >= mostQueued {
		return
	}
	if q.len() == 0 {
		m.active = append(m.active, q)
	}
	w.queued, *list = true, append(*list, w)
}

// ask hands the cache as many misses as may wait there, and reports whether there was any.
func (m *misses) ask(now clock.Instant) (asked bool) {
	m.active = slices.DeleteFunc(m.active, func(q *queue) bool {
		for q.len() > 0 && (q.asks < leastAsks || (q.asks < shardAsks && m.asks < allAsks)) {
			w := q.pop()
			if w.state == removed {
				continue
			}
			w.ask, q.asks, m.asks, asked = &ask{misses: m, queue: q, watch: w}, q.asks+1, m.asks+1, true
			r := w.read(now)
			r.Waiting, r.Room = q.asks+q.len(), w.ask
			m.hub.options.Reader.Await(now, &r, now.Add(askWait), w.ask)
		}
		return q.len() == 0
	})
	return asked
}

// Reserve implements cache.Room.
func (a *ask) Reserve(rowBytes int) bool {
	if a.misses.reserved.Add(int64(rowBytes)) > answerBytes {
		a.misses.reserved.Add(-int64(rowBytes))
		return false
	}
	a.reserved += rowBytes
	return true
}

// Answer implements cache.Caller.
func (a *ask) Answer(answer cache.Answer) {
	a.answer = answer
	a.misses.hub.note(func(n *notes) { n.answers = append(n.answers, a) })
}

func (m *misses) answered(now clock.Instant, a *ask) {
	q, w := a.queue, a.watch
	q.asks, m.asks = q.asks-1, m.asks-1
	m.reserved.Add(-int64(a.reserved))
	if cause := a.answer.Cause; a.answer.Status == read.Refused && (cause == read.ShardProblem || cause == read.NoOwner) {
		q.trouble, q.troubledUntil = a.answer.Reason, now.Add(askWait+roundInterval)
	}
	if w.ask != a || w.state == removed {
		return
	}
	w.ask = nil
	if !w.set.hasRoom() {
		w.set.hurry(now, w)
		return
	}
	w.take(now, &a.answer)
	w.set.wake(now)
	if w.state == covered && a.outdated {
		w.set.hurry(now, w)
	}
}
