package dispatch

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/keyspace"
)

// A flood of one slot's reads would make all others queue behind it, in the loop and on the
// connections. So while there is one, it goes to a lane: a second dispatcher, with connections of
// its own. The two share the Filler, MaxReads and Stats. A read stays with the one that took it.

const (
	// A flood that has not been noted for floodBreak is over.
	floodBreak = 3 * upkeepEvery
	// steerEvery is how often it is decided what the lane takes.
	steerEvery = 10 * time.Millisecond
)

// flood is the latest slot to have had Options.FloodReads reads in one upkeep interval.
type flood struct {
	slot  keyspace.Slot
	noted instant
}

func (f flood) lasts(now instant) bool { return f.noted != 0 && now-f.noted < floodBreak }

// detour sends a slot's new reads to a lane.
type detour struct {
	slot keyspace.Slot
	lane *Dispatcher
}

func (t *detour) covers(key string) bool { return keyspace.SlotOf(readOnly(key)) == t.slot }

// enqueue starts a read like r of each key, with indexes from r's on. There must be a key.
func (d *Dispatcher) enqueue(r read, keys ...string) {
	t := d.detour.Load()
	if t == nil || !slices.ContainsFunc(keys, t.covers) {
		r.failAll(keys, d.push(&r, keys))
		return
	}
	for i := range keys {
		one, to := keys[i:i+1], d
		if len(keys) == 1 || t.covers(keys[i]) {
			to = t.lane
		}
		err := to.push(&r, one)
		if errors.Is(err, ErrClosed) { // The lane may have just ended.
			err = d.push(&r, one)
		}
		r.failAll(one, err)
		r.index++
	}
}

// flooded notes a slot's flood, and starts a lane if it is more than one burst.
func (d *Dispatcher) flooded(slot keyspace.Slot) {
	lasts := d.flood.lasts(d.now)
	if lasts && slot != d.flood.slot {
		return
	}
	d.flood = flood{slot, d.now}
	if !lasts || d.other != nil {
		return
	}
	// The seeds may all be gone by now.
	options := d.options
	options.Seeds = slices.Clone(options.Seeds)
	for _, n := range d.nodes {
		if n.main != nil {
			options.Seeds = append(options.Seeds, n.addr)
		}
	}
	lane := newDispatcher(d.life, options)
	d.other, lane.other = lane, d
	d.workers.Go(func() { d.runLane(lane) })
}

func (d *Dispatcher) runLane(lane *Dispatcher) {
	lane.workers.Go(lane.loop)
	d.steer(lane)
	d.detour.Store(nil)
	// Its loop ends when the reads that it has have ended.
	lane.inbox.close()
	lane.workers.Wait()

	last := lane.counts()
	d.mu.Lock()
	d.stats.add(last)
	d.other = nil
	d.mu.Unlock()
}

// steer keeps the detour up to date, until no slot has been flooded for Options.LaneIdle.
func (d *Dispatcher) steer(lane *Dispatcher) {
	ticker := time.NewTicker(steerEvery)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-d.life.Done():
			return
		}
		now, f := readClock(), lane.latestFlood()
		if here := d.latestFlood(); !f.lasts(now) && here.noted > f.noted {
			f = here
		}
		if now-f.noted > d.options.LaneIdle {
			return
		}
		// The lane gets a slot once it reaches the holders as well as d does, and keeps it for as
		// long as it reaches one.
		switch t, holders := d.detour.Load(), lane.holders(f.slot); {
		case holders == 0:
			d.detour.Store(nil)
		case (t == nil || t.slot != f.slot) && holders >= d.holders(f.slot):
			d.detour.Store(&detour{f.slot, lane})
		}
	}
}

func (d *Dispatcher) latestFlood() flood {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.flood
}

// holders counts the nodes that hold a slot and reply.
func (d *Dispatcher) holders(slot keyspace.Slot) (count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.views) == 0 {
		return 0
	}
	v := d.views[0]
	for _, i := range v.placement.Serving(slot) {
		if d.health(v.nodes[i]) < silent {
			count++
		}
	}
	return count
}

// allCalls counts the calls that MaxReads limits.
func (d *Dispatcher) allCalls() int {
	if d.other == nil {
		return len(d.calls)
	}
	return len(d.calls) + int(d.other.callCount.Load())
}

func (d *Dispatcher) counts() Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.stats
}

func (s *Stats) add(lane Stats) {
	s.Reads += lane.Reads
	s.Failed += lane.Failed
	s.Waited += lane.Waited
	s.Hedges += lane.Hedges
	s.Retries += lane.Retries
	s.Shared += lane.Shared
	s.Fills += lane.Fills
	s.FailedFills += lane.FailedFills
	s.LastFillError = cmp.Or(lane.LastFillError, s.LastFillError)
	s.Writes += lane.Writes
}
