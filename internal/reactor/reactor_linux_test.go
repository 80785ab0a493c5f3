package reactor

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startLoop(t *testing.T) *Loop {
	l, err := Start()
	check(t, err)
	t.Cleanup(l.Close)
	return l
}

func pair(t *testing.T) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	far, err = net.Dial("tcp", listener.Addr().String())
	check(t, err)
	near, err = listener.Accept()
	check(t, err)
	t.Cleanup(func() { far.Close() })
	return near, far
}

// onSocket runs work as a task on an adopted connection, both attended to and not.
func onSocket(t *testing.T, work func(t *testing.T, task *Task, near, far net.Conn)) {
	for name, attend := range map[string]bool{"attended": true, "ordinary": false} {
		t.Run(name, func(t *testing.T) {
			near, far := pair(t)
			startLoop(t).Run(func(task *Task) {
				adopted, err := task.Adopt(near)
				if err != nil {
					t.Error(err)
					return
				}
				defer adopted.Close()
				task.Attend(adopted, attend)
				work(t, task, adopted, far)
			})
		})
	}
}

func TestEveryByteArrivesInOrderThroughPausesAndBacklogs(t *testing.T) {
	onSocket(t, func(t *testing.T, task *Task, near, far net.Conn) {
		sent := make([]byte, 8<<20)
		_, _ = rand.NewChaCha8([32]byte{1}).Read(sent)
		go func() {
			defer far.Close()
			rng := rand.New(rand.NewPCG(1, 2))
			for rest := sent; len(rest) > 0; time.Sleep(time.Duration(rng.IntN(300)) * time.Microsecond) {
				n, _ := far.Write(rest[:min(len(rest), 1+rng.IntN(1<<rng.IntN(19)))])
				rest = rest[n:]
			}
		}()
		var got []byte
		for rng, buffer := rand.New(rand.NewPCG(3, 4)), make([]byte, 32<<10); ; {
			n, err := near.Read(buffer[:1+rng.IntN(len(buffer))])
			if got = append(got, buffer[:n]...); err != nil {
				if !errors.Is(err, io.EOF) || !bytes.Equal(got, sent) {
					t.Errorf("got %d of %d bytes, then %v", len(got), len(sent), err)
				}
				return
			}
			if rng.IntN(50) == 0 {
				task.Wait(time.Millisecond)
				task.Leave()
			}
		}
	})
}

func TestAWriteWaitsForASlowReader(t *testing.T) {
	onSocket(t, func(t *testing.T, _ *Task, near, far net.Conn) {
		const size = 32 << 20
		count := make(chan int64)
		go func() {
			time.Sleep(20 * time.Millisecond)
			n, _ := io.Copy(io.Discard, far)
			count <- n
		}()
		_, err := near.Write(make([]byte, size))
		near.Close()
		if n := <-count; err != nil || n != size {
			t.Errorf("%d of %d bytes arrived: %v", n, size, err)
		}
	})
}

func TestADeadlineOrACloseEndsARead(t *testing.T) {
	onSocket(t, func(t *testing.T, _ *Task, near, _ net.Conn) {
		_ = near.SetReadDeadline(time.Now().Add(10 * time.Millisecond))
		if _, err := near.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("at the deadline: %v", err)
		}
		_ = near.SetReadDeadline(time.Time{})
		time.AfterFunc(10*time.Millisecond, func() { near.Close() })
		if _, err := near.Read(make([]byte, 1)); err == nil {
			t.Error("a read of a closed connection succeeded")
		}
	})
}

func TestNoWakeIsLost(t *testing.T) {
	const wakers, each = 4, 5000
	var count atomic.Int64
	var running sync.WaitGroup
	defer running.Wait()
	startLoop(t).Run(func(task *Task) {
		for range wakers {
			running.Go(func() {
				for range each {
					count.Add(1)
					task.Wake()
				}
			})
		}
		for began := time.Now(); count.Load() < wakers*each; {
			if task.Wait(time.Minute); time.Since(began) >= time.Minute {
				t.Error("only the timeout ended the wait")
				return
			}
		}
	})
}

func TestATaskThatHasLeftDoesNotHoldUpTheLoop(t *testing.T) {
	l := startLoop(t)
	l.Run(func(task *Task) {
		task.Wait(0)
		task.Leave()
		ran := make(chan struct{})
		l.Post(func() { close(ran) })
		select {
		case <-ran:
		case <-time.After(time.Minute):
			t.Error("the loop waited for the task")
		}
	})
}

func TestATaskReadsWithoutALoopThatIsSwamped(t *testing.T) {
	l, release := startLoop(t), make(chan struct{})
	defer close(release)
	for deadline := time.Now().Add(10 * time.Second); l.swampedUntil.Load() == 0; time.Sleep(longRound) {
		l.Post(func() { time.Sleep(longRound) })
		if time.Now().After(deadline) {
			t.Fatal("a long round went unnoticed")
		}
	}
	stuck := make(chan struct{})
	l.Post(func() { close(stuck); <-release })
	<-stuck
	l.swampedUntil.Store(int64(never))

	near, far := pair(t)
	go l.Run(func(task *Task) {
		if adopted, err := task.Adopt(near); err == nil {
			defer adopted.Close()
			task.Attend(adopted, true)
			_, _ = io.Copy(adopted, adopted)
		}
	})
	check(t, far.SetDeadline(time.Now().Add(10*time.Second)))
	for range 100 {
		_, err := far.Write([]byte{1})
		check(t, err)
		_, err = far.Read(make([]byte, 1))
		check(t, err)
	}
}

// A goroutine in a system call has a thread, and for a while a processor too.
func TestTasksThatWaitOffTheLoopAreInNoSystemCall(t *testing.T) {
	l := startLoop(t)
	l.swampedUntil.Store(int64(never))
	near, far := pair(t)
	var reading sync.WaitGroup
	defer reading.Wait()
	defer far.Close()
	reading.Go(func() {
		l.Run(func(task *Task) {
			if adopted, err := task.Adopt(near); err == nil {
				defer adopted.Close()
				task.Attend(adopted, true)
				_, _ = adopted.Read(make([]byte, 1))
			}
		})
	})
	parked, stacks := regexp.MustCompile(`\[IO wait.*\n(.+\n)*.*\(\*socket\)\.block`), make([]byte, 1<<20)
	for deadline := time.Now().Add(20 * time.Second); !parked.Match(stacks[:runtime.Stack(stacks, true)]); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the task never waited in the runtime's poller")
		}
	}
}

func TestTimersFireInOrderAndNotOnceStopped(t *testing.T) {
	l, fired := startLoop(t), make(chan int, 4)
	l.Post(func() {
		var timers [4]*Timer
		for i := range timers {
			timers[i] = l.NewTimer(func() { fired <- i })
			timers[i].Reset(time.Hour)
		}
		timers[2].Reset(0)
		timers[1].Reset(time.Millisecond)
		timers[0].Reset(2 * time.Millisecond)
		timers[3].Reset(20 * time.Millisecond)
		timers[1].Stop()
	})
	if got := []int{<-fired, <-fired, <-fired}; !slices.Equal(got, []int{2, 0, 3}) {
		t.Errorf("fired %v", got)
	}
}

func TestTasksAreServedWhileClientsAreBusyAndAfter(t *testing.T) {
	l := startLoop(t)
	client, clientsEnd := pair(t)
	fd, err := Steal(client)
	check(t, err)
	l.Post(func() { _ = l.Watch(fd, Readable, func(Events) { _, _ = Receive(fd, make([]byte, 64)) }) })
	defer l.Post(func() { l.Forget(fd); _ = unix.Close(fd) })

	near, far := pair(t)
	var echo sync.WaitGroup
	defer echo.Wait()
	defer far.Close()
	echo.Go(func() {
		l.Run(func(task *Task) {
			if adopted, err := task.Adopt(near); err == nil {
				task.Attend(adopted, true)
				_, _ = io.Copy(adopted, adopted)
				adopted.Close()
			}
		})
	})
	check(t, far.SetDeadline(time.Now().Add(time.Minute)))
	for i := range 400 {
		// Each burst of batches ends with the task's turn, and no batch follows to bring it on.
		for range i % 40 {
			_, err = clientsEnd.Write([]byte{0})
			check(t, err)
		}
		got := []byte{byte(i)}
		_, err = far.Write(got)
		check(t, err)
		if _, err = far.Read(got); err != nil || got[0] != byte(i) {
			t.Fatalf("echo %d was %d: %v", i, got[0], err)
		}
	}
}

func TestIdleClientsDoNotMakeAParkDearer(t *testing.T) {
	p, err := newPoller()
	check(t, err)
	defer p.close()
	p.ring()
	fastestPark := func() time.Duration {
		fastest := time.Hour
		for range 200 {
			began := time.Now()
			p.park(time.Minute)
			fastest = min(fastest, time.Since(began))
		}
		return fastest
	}
	alone := fastestPark()
	for range 900 {
		fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
		check(t, err)
		defer unix.Close(fd)
		check(t, p.Watch(fd, Readable, nil))
	}
	if crowded := fastestPark(); crowded > 5*alone {
		t.Errorf("a park takes %v with no client, and %v with 900", alone, crowded)
	}
}

func TestJobsForLaterGiveWayToOthers(t *testing.T) {
	l, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	ran, ranBefore := 0, make(chan int, 1)
	l.Post(func() {
		for range 10 {
			l.Later(func() {
				if ran++; ran == 1 {
					l.Post(func() { ranBefore <- ran })
				}
				time.Sleep(50 * laterTime) // far longer than the rest of a round
			})
		}
	})
	if count := <-ranBefore; count > 5 {
		t.Errorf("a posted job waited for %d jobs for later", count)
	}
}

func TestOnePauseDoesNotSwampALoop(t *testing.T) {
	l := &Loop{woke: time.Hour}
	for round, after := range []time.Duration{0, relapseTime, relapseTime / 2} {
		l.woke = max(l.woke, l.lastLong+after)
		l.endRound(l.woke + longRound)
		if swamped := l.swampedUntil.Load() != 0; swamped != (round == 2) {
			t.Errorf("after long round %d, swamped is %v", round, swamped)
		}
	}
}

func TestALoopStaysSwampedThroughRoundsThatOutlastItsRelief(t *testing.T) {
	const length = 6 * reliefTime
	l := &Loop{woke: time.Hour}
	for round := range 4 {
		end := l.woke + length
		if round >= 2 && instant(l.swampedUntil.Load()) < end {
			t.Errorf("its tasks come back in the middle of round %d", round)
		}
		l.endRound(end)
		l.woke = end
	}
}

func TestALongJobKeepsALoopSwampedFromOutside(t *testing.T) {
	l := &Loop{}
	l.runAside(func() { time.Sleep(longRound) })
	if l.swampedUntil.Load() == 0 {
		t.Error("the next such job would run on the loop")
	}
}
