//go:build !linux

package reactor

import (
	"net"
	"time"

	"github.com/freshet/freshet/internal/model/wake"
)

// Loop stands for the runtime's own scheduler.
type Loop struct{}

// Start returns a loop.
func Start() (*Loop, error) { return new(Loop), nil }

// Close does nothing.
func (*Loop) Close() {}

// Soon runs job on a goroutine of its own.
func (*Loop) Soon(job func()) { go job() }

// Do calls job.
func (*Loop) Do(job func()) { job() }

// Timer is one of Go's.
type Timer = time.Timer

// NewTimer returns a stopped timer.
func (*Loop) NewTimer(fire func()) *Timer {
	timer := time.AfterFunc(time.Hour, fire)
	timer.Stop()
	return timer
}

// Task is a goroutine.
type Task struct{ woken chan struct{} }

// Run calls work.
func (*Loop) Run(work func(*Task)) { work(&Task{make(chan struct{}, 1)}) }

// Wake ends the task's wait, or else its next one.
func (t *Task) Wake() { wake.Up(t.woken) }

// Wait returns after a Wake or the timeout.
func (t *Task) Wait(timeout time.Duration) {
	select {
	case <-t.woken:
	case <-time.After(timeout):
	}
}

// Leave does nothing.
func (*Task) Leave() {}

// Adopt returns the connection.
func (*Task) Adopt(conn net.Conn) (net.Conn, error) { return conn, nil }

// Attend does nothing.
func (*Task) Attend(net.Conn, bool) {}
