package reactor

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("waited in vain for ", what)
		}
	}
}

func TestAReservedLoopBringsItsProcessorAndNeverGivesWay(t *testing.T) {
	common := runtime.GOMAXPROCS(0)
	l, err := StartReserved(time.Hour)
	check(t, err)
	await(t, "one more processor", func() bool { return runtime.GOMAXPROCS(0) == common+1 })
	if Processors() != common {
		t.Errorf("%d processors are common, and not %d", Processors(), common)
	}
	l.relieve(readClock(), time.Second)
	unparked.Add(int32(common))
	if l.processorWanted(readClock()) {
		t.Error("it would give its processor up")
	}
	unparked.Add(-int32(common))
	l.Close()
	await(t, "the processor's return", func() bool { return runtime.GOMAXPROCS(0) == common })
}

func TestHasteFollowsLoopsThatSwapThreads(t *testing.T) {
	var threads [2]thread
	for i := range threads {
		found := make(chan thread)
		go func() {
			runtime.LockOSThread()
			found <- thread(unix.Gettid())
			<-t.Context().Done()
		}()
		threads[i] = <-found
	}
	hastened := func() (are [2]bool) {
		for i, id := range threads {
			attr, err := unix.SchedGetAttr(int(id), 0)
			check(t, err)
			if attr.Runtime == 0 {
				t.Skip("this kernel gives all threads one slice")
			}
			are[i] = attr.Runtime == uint64(hastySlice)
		}
		return are
	}
	var loops [2]Loop
	for i, step := range []struct {
		loop int
		to   thread
		want [2]bool
	}{
		{0, threads[0], [2]bool{true, false}},
		{1, threads[1], [2]bool{true, true}},
		{0, threads[1], [2]bool{false, true}},
		{1, threads[0], [2]bool{true, true}},
		{1, 0, [2]bool{false, true}},
		{0, 0, [2]bool{false, false}},
	} {
		if loops[step.loop].moveHaste(step.to); hastened() != step.want {
			t.Errorf("after step %d the hastened threads are %v", i, hastened())
		}
	}
}
