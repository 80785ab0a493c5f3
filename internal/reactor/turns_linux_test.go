package reactor

import (
	"slices"
	"sync"
	"testing"
	"time"
)

func (t *turns) queued() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting)
}

func TestTurnsComeInOrderAndWithinTheirLimit(t *testing.T) {
	one := turns{limit: func() int { return 1 }, patience: time.Hour}
	one.take()
	var order []int
	var takers sync.WaitGroup
	for i := range 5 {
		takers.Go(func() {
			one.take()
			defer one.give()
			order = append(order, i)
		})
		await(t, "a taker to queue", func() bool { return one.queued() == i+1 })
	}
	one.give()
	if takers.Wait(); !slices.Equal(order, []int{0, 1, 2, 3, 4}) {
		t.Errorf("the turns went to %v", order)
	}
}

func TestAHolderThatIsStuckStopsNobody(t *testing.T) {
	one := turns{limit: func() int { return 1 }, patience: time.Millisecond}
	for range 10 {
		one.take()
	}
	if one.held != 10 {
		t.Errorf("%d turns are counted", one.held)
	}
}

func TestATaskHoldsATurnOnlyWhileItWorksOffTheLoop(t *testing.T) {
	l := startLoop(t)
	l.swampedUntil.Store(int64(never))
	near, far := pair(t)
	held := func(when string, want int) {
		offLoop.mu.Lock()
		defer offLoop.mu.Unlock()
		if offLoop.held != want {
			t.Errorf("%s, %d turns are held", when, offLoop.held)
		}
	}
	l.Run(func(task *Task) {
		adopted, err := task.Adopt(near)
		if err != nil {
			t.Error(err)
			return
		}
		defer adopted.Close()
		task.Attend(adopted, true)
		for i := range 2 {
			_, _ = far.Write([]byte{1})
			_, _ = adopted.Read(make([]byte, 2))
			if i == 1 {
				held("after a read that waited", 1)
			}
		}
		task.Leave()
		held("once it may block", 0)
		task.Wake()
		task.Wait(time.Hour)
		held("after a wait", 1)
	})
	held("at its end", 0)
}
