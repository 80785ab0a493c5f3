package cpus

import (
	"errors"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// Mine returns the processors that this process may use.
func Mine() (Set, error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, os.NewSyscallError("sched_getaffinity", err)
	}
	var s Set
	for cpu := 0; len(s) < mask.Count(); cpu++ {
		if mask.IsSet(cpu) {
			s = append(s, cpu)
		}
	}
	return s, nil
}

// Confine calls start, and gives the set to the processes that it starts on the same goroutine.
func (s Set) Confine(start func() error) error {
	if len(s) == 0 {
		return start()
	}
	// A child inherits the processors of the thread that forks it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	before, err := Mine()
	if err != nil {
		return err
	}
	if err := s.move(0); err != nil {
		return err
	}
	return errors.Join(start(), before.move(0))
}

// move takes zero for the calling thread.
func (s Set) move(thread int) error {
	var mask unix.CPUSet
	for _, cpu := range s {
		mask.Set(cpu)
	}
	return os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(thread, &mask))
}

// Move gives the set to all threads of this process.
func (s Set) Move() error {
	threads, err := os.ReadDir("/proc/self/task")
	if err != nil {
		return err
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := s.move(id); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}
