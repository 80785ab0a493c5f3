package sim

import (
	"errors"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/sim/pgmodel"
	"github.com/freshet/freshet/internal/sim/virtual"
	"github.com/freshet/freshet/internal/wal"
)

const (
	// probeTimeout is longer than the staleness bound, so that a very late answer is possible.
	probeTimeout = 3 * time.Second
	// senderTimeout is how long both ends of a stream put up with silence.
	senderTimeout = 5 * time.Second
)

var (
	errTimeout = errors.New("timeout")
	errBroken  = errors.New("the stream broke")
)

// runner carries out one keeper's effects on the model.
type runner struct {
	*process
	shard   *pgmodel.Shard
	keeper  *keeper.Keeper
	stopped bool
	timerAt clock.Instant
	probers []*prober
	stream  *connection
	scout   keeper.ScoutID // zero if there is none
}

// prober is one connection to a member. After an error it is replaced.
type prober struct {
	session pgmodel.Session
	// asked is when the probe in flight left, and zero if there is none.
	asked virtual.Time
}

func startRunner(p *process, shard *pgmodel.Shard, cfg keeper.Config) *runner {
	r := &runner{process: p, shard: shard}
	for range shard.Members {
		r.probers = append(r.probers, new(prober))
	}
	r.keeper = keeper.New(p.now(), cfg, p.world.Uint64(), r)
	r.step()
	return r
}

func (r *runner) stop() {
	r.stopped = true
	for member := range r.probers {
		r.hangUp(member)
	}
	if r.stream != nil {
		r.CloseStream(r.stream.id)
	}
}

// handle gives the keeper an event, and the step that follows it.
func (r *runner) handle(event func(now clock.Instant)) {
	r.do(func() {
		if !r.stopped {
			event(r.now())
			r.step()
		}
	})
}

func (r *runner) step() {
	now := r.now()
	wake := r.keeper.Step(now)
	if r.timerAt > now && wake >= r.timerAt {
		return
	}
	r.timerAt = wake
	r.world.After(r.clock.Takes(wake.Sub(now))+10*time.Microsecond, func() {
		if r.timerAt == wake {
			r.handle(func(clock.Instant) {})
		}
	})
}

// Probe implements keeper.Effects.
func (r *runner) Probe(member int, locks origin.Locks) {
	w, m, p := r.world, r.shard.Members[member], r.probers[member]
	p.asked = w.Now()
	w.carry(r.node, m, func() {
		m.Probe(&p.session, locks, func(sample origin.Sample, err error) {
			w.carry(r.node, m, func() {
				r.handle(func(now clock.Instant) {
					if r.probers[member] == p {
						r.probed(now, member, sample, err)
					}
				})
			})
		})
	})
}

func (r *runner) probed(now clock.Instant, member int, sample origin.Sample, err error) {
	if r.world.tracing() {
		r.world.logf("%s <- %s %s", r.node.id, r.shard.Members[member].Name, describeSample(sample, err))
	}
	r.probers[member].asked = 0
	if err != nil {
		r.hangUp(member)
		r.keeper.ProbeFailed(now, member, err)
	} else {
		r.keeper.Probed(now, member, sample)
	}
}

func (r *runner) hangUp(member int) {
	r.world.carry(r.node, r.shard.Members[member], r.probers[member].session.Close)
	r.probers[member] = new(prober)
}

func (r *runner) timeOutProbes() {
	for member, p := range r.probers {
		if p.asked != 0 && r.world.Now()-p.asked > probeTimeout {
			r.probed(r.now(), member, origin.Sample{}, errTimeout)
			r.step()
		}
	}
}

// Nudge implements keeper.Effects.
func (r *runner) Nudge(primary int) {
	m := r.shard.Members[primary]
	r.world.carry(r.node, m, m.Nudge)
}

// Fill implements keeper.Effects.
func (r *runner) Fill(lease origin.Lease) {
	w, m := r.world, r.shard.Member(lease.Member)
	w.carry(r.node, m, func() {
		m.Fill(lease, func(fill origin.Fill) {
			w.carry(r.node, m, func() {
				r.handle(func(now clock.Instant) { r.keeper.Filled(now, lease.ID, fill) })
			})
		})
	})
}

// OpenStream implements keeper.Effects.
func (r *runner) OpenStream(id keeper.StreamID, member int) {
	c := &connection{runner: r, id: id, member: r.shard.Members[member]}
	c.slot, r.stream = c.member.NewStream(c), c
	r.world.logf("%s opens a stream on %s", r.node.id, c.member.Name)
	c.enqueue(0, nil)
}

// CloseStream implements keeper.Effects.
func (r *runner) CloseStream(keeper.StreamID) {
	c := r.stream
	r.world.logf("%s closes its stream on %s", r.node.id, c.member.Name)
	if c.isCut() {
		r.world.After(senderTimeout, c.slot.Break)
	} else {
		r.world.After(r.world.hop(), c.slot.Break)
	}
}

// Confirm implements keeper.Effects.
func (r *runner) Confirm(_ keeper.StreamID, lsn wal.LSN) {
	c := r.stream
	r.world.Until(100*ms, func() bool {
		// A cut delays what is sent on a connection, and does not lose it.
		r.world.carry(r.node, c.member, func() { c.slot.Confirm(lsn) })
		return !c.isCut()
	})
}

// connection carries a stream to its keeper, in order. A cut holds it up, and in the end breaks it.
type connection struct {
	runner *runner
	id     keeper.StreamID
	member *pgmodel.Member
	slot   *pgmodel.Stream
	queue  []parcel
}

type parcel struct {
	due virtual.Time
	// event is nil for the request that opens the stream.
	event func(now clock.Instant)
}

func (c *connection) isCut() bool {
	return c.runner.world.isCut(path{from: c.runner.node, member: c.member})
}

// Started implements pgmodel.Sink.
func (c *connection) Started(at wal.LSN) {
	c.enqueue(0, func(now clock.Instant) { c.runner.keeper.StreamStarted(now, c.id, at) })
}

// Progress implements pgmodel.Sink.
func (c *connection) Progress(commits []origin.Commit, through wal.LSN) {
	c.enqueue(c.runner.shard.StreamDelay, func(now clock.Instant) {
		if w := c.runner.world; w.tracing() {
			w.logf("%s <- %s stream through %v %s", c.runner.node.id, c.member.Name, through, describeCommits(commits))
		}
		c.runner.keeper.StreamProgress(now, c.id, commits, through)
	})
}

// Ended implements pgmodel.Sink. What was still being decoded is lost.
func (c *connection) Ended() {
	for i := range c.queue {
		if c.queue[i].due > c.runner.world.Now()+10*ms {
			c.queue = c.queue[:i]
			break
		}
	}
	c.runner.world.After(c.runner.world.Around(10*ms), func() {
		c.runner.handle(func(now clock.Instant) { c.runner.keeper.StreamEnded(now, c.id, errBroken) })
	})
}

func (c *connection) enqueue(delay time.Duration, event func(now clock.Instant)) {
	w := c.runner.world
	due := w.Now() + delay + w.hop()
	if c.queue = append(c.queue, parcel{due, event}); len(c.queue) == 1 {
		w.At(due, c.deliver)
	}
}

func (c *connection) deliver() {
	r, w := c.runner, c.runner.world
	for len(c.queue) > 0 && !r.stopped {
		next := c.queue[0]
		switch {
		case next.due > w.Now():
			w.At(next.due, c.deliver)
			return
		case w.Now()-next.due > senderTimeout:
			c.queue = nil
			c.slot.Break()
			return
		case c.isCut() || !r.node.awake.IsOpen():
			w.After(w.Around(10*ms), c.deliver)
			return
		}
		if c.queue = c.queue[1:]; next.event == nil {
			c.slot.Connect()
		} else {
			r.handle(next.event)
		}
	}
}
