package cache

import (
	"container/heap"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/ranked"
)

// agenda is a heap of a shard's open queues, by when each next has something to do. A tick therefore
// costs only what is due, however many reads wait.
type agenda struct{ ranked.Heap[*queue] }

func (a *agenda) add(wq *queue)    { heap.Push(a, wq) }
func (a *agenda) remove(wq *queue) { heap.Remove(a, wq.place) }

func (a *agenda) move(wq *queue, due clock.Instant) {
	if due != wq.due {
		wq.due = due
		heap.Fix(a, wq.place)
	}
}

// first returns a queue that is due, or nil.
func (a *agenda) first(now clock.Instant) *queue {
	if a.Len() == 0 || a.Heap[0].due > now {
		return nil
	}
	return a.Heap[0]
}

func (wq *queue) Before(other *queue) bool { return wq.due < other.due }
func (wq *queue) Index() *int              { return &wq.place }
