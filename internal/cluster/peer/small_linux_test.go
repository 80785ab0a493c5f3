package peer

import "testing"

func TestFlushSmallLeavesAFeedAndTheNodesOwnMessagesToTheLoop(t *testing.T) {
	a, small, large, own := manual(t), newRecorder(), newRecorder(), newRecorder()
	idleLink(a, "b", &small.outlet)
	idleLink(a, "c", &large.outlet)
	idleLink(a, "a", &own.outlet)
	resume, flushed := make(chan struct{}), make(chan struct{})
	a.options.Loop.Post(func() { <-resume })

	a.Send("b", message{N: 1})
	a.Send("c", message{N: 2, Body: make([]byte, smallBytes)})
	a.Send("a", message{N: 3})
	a.FlushSmall()
	early := len(large.writes) + len(own.writes)
	close(resume)
	small.expect(t, []int{1})
	if early != 0 {
		t.Fatalf("the caller made %d of the loop's writes", early)
	}

	a.options.Loop.Post(func() { close(flushed) })
	<-flushed
	large.expect(t, []int{2})
	own.expect(t, []int{3})
}
