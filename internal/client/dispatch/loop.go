package dispatch

import (
	"sync"
	"time"
)

const (
	// upkeepEvery is how often connections are looked at.
	upkeepEvery = 50 * time.Millisecond
	// A reading of the clock that comes more than stallAfter past the alarm means that this process stalled.
	stallAfter = time.Millisecond
	// The alarm is put off only by more than alarmSlack.
	alarmSlack = 1200 * time.Microsecond
)

// tender is the right to tend, and the memory for it.
type tender struct {
	sync.Mutex
	ended   endings
	stopped bool
}

// loop tends when another goroutine asks for that, and shuts down in the end.
func (d *Dispatcher) loop() {
	for {
		select {
		case <-d.wake:
			d.tend()
		case <-d.life.Done():
			d.shutDown()
			return
		}
	}
}

// tend does what no caller and no answer brings about: hedges, deadlines and upkeep. The alarm calls it on its own
// goroutine, which wakes one thread fewer than the loop would. While nodes answer in time, turns or replies put the alarm off.
func (d *Dispatcher) tend() {
	d.tender.Lock()
	defer d.tender.Unlock()
	if d.tender.stopped {
		return
	}
	ended := &d.tender.ended
	d.mu.Lock()
	d.tick()
	d.recycle(ended)
	ended.list, d.failed.list = d.failed.list, ended.list
	if d.now >= d.nextSweep {
		d.sweep(ended)
	}
	if d.now >= d.nextUpkeep {
		d.upkeep()
	}
	d.alarm = never
	d.setAlarm()
	d.mu.Unlock()

	d.sendAll()
	d.deliverAll(ended)
}

// tick reads the clocks.
func (d *Dispatcher) tick() {
	now := readClock()
	d.awake += max(min(now, d.alarm+stallAfter)-d.now, 0)
	d.now = now
}

// setAlarm sets the alarm for the next sweep or upkeep. Putting a timer off wakes no thread, but is a system call.
// So that waits until half of the time has gone.
func (d *Dispatcher) setAlarm() {
	at := min(d.nextSweep, d.nextUpkeep)
	worthPuttingOff := at-d.alarm > max(alarmSlack, d.alarm-d.now)
	if at < d.alarm || worthPuttingOff {
		d.alarm = at
		d.timer.Reset(at - d.now)
	}
}

// sweepPause is the least time between sweeps. A slow network has some late reply at most moments, and each sweep is a wake-up.
func (d *Dispatcher) sweepPause() time.Duration {
	return min(max(d.usualDelay/4, sweepEvery), firstLook)
}

// pauses follows how often the alarm that one write sets would go off before the next write could put it off.
type pauses struct {
	lastWrite instant
	longShare float64
}

func (p *pauses) noteWrite(now instant, alarmAfter time.Duration) {
	const memory = 32 // writes
	long := 1e-9      // never so small as to be slow to compute with
	if now-p.lastWrite > alarmAfter {
		long = 1
	}
	p.lastWrite, p.longShare = now, p.longShare+(long-p.longShare)/memory
}

// oftenLong reports whether replies should put the alarm off. That adds two system calls to a write, and a wake-up is five times as dear.
func (p *pauses) oftenLong() bool { return p.longShare > 0.2 }

func (d *Dispatcher) upkeep() {
	d.nextUpkeep = d.now + upkeepEvery
	for _, c := range d.conns {
		d.watch(c)
	}
	d.spread.review(d.now, &d.stats)
	d.balance()
	d.shed()
	d.connect()
}

func (d *Dispatcher) shutDown() {
	d.tender.Lock()
	defer d.tender.Unlock()
	d.tender.stopped = true
	ended := &d.tender.ended
	d.inbox.close()
	d.sender.Lock()
	taken := d.inbox.take(nil)
	d.mu.Lock()
	ended.list, d.failed.list = d.failed.list, nil
	for len(d.calls) > 0 {
		d.end(ended, ending{call: d.calls[0].call, err: ErrClosed})
	}
	for _, c := range d.conns {
		c.Close()
	}
	d.mu.Unlock()
	d.sender.Unlock()

	d.deliverAll(ended)
	for _, reads := range taken {
		for i := range reads {
			d.finish(&reads[i], nil, ErrClosed, false)
		}
	}
}
