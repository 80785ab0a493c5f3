package sim

import (
	"errors"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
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
	shard  *pgmodel.Shard
	keeper *keeper.Keeper
	// config is the keeper's. Its record is that of entry, and its Spec that of settings.
	config   keeper.Config
	entry    entry
	settings int
	// successor is for the keeper with a newer list, which takes over at staleAt if that is set.
	successor keeper.Config
	staleAt   virtual.Time
	stopped   bool
	timerAt   clock.Instant
	probers   []*prober
	audits    [config.MaxMembers]pgmodel.Audit
	stream    *connection
	scout     keeper.ScoutID // zero if there is none
	// heard has when each server last answered the keeper.
	heard map[*pgmodel.Member]virtual.Time
}

var _ keeper.Recording = (*runner)(nil)

// prober is one connection to a member. After an error it is replaced.
type prober struct {
	member  *pgmodel.Member
	session pgmodel.Connection
	// asked is when the probe in flight left, and zero if there is none.
	asked virtual.Time
	// dialed says that the first probe has made the connection. Until then the address may move.
	dialed bool
	// left says that a redial has reached another primary.
	left bool
}

func startRunner(p *process, shard *pgmodel.Shard, cfg keeper.Config, e entry) *runner {
	r := &runner{process: p, shard: shard, config: cfg, entry: e, settings: e.settings}
	for member := range cfg.Spec.Members {
		r.probers = append(r.probers, &prober{member: r.dial(member)})
	}
	r.keeper = keeper.New(p.now(), cfg, p.world.Uint64(), r)
	r.step()
	return r
}

// dial returns the server that a new connection to a member reaches.
func (r *runner) dial(member int) *pgmodel.Member {
	if r.world.setup.Endpoint {
		return r.shard.Primary
	}
	return r.shard.Member(r.config.Spec.Members[member].Name)
}

func (r *runner) stop() {
	r.stopped = true
	for member := range r.probers {
		r.hangUp(member)
	}
	if r.stream != nil {
		r.CloseStream(r.stream.id, errors.New("the keeper stops"))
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
func (r *runner) Probe(member int, question origin.Question) {
	if p := r.probers[member]; p.left {
		r.hangUp(member)
	}
	w, p := r.world, r.probers[member]
	if !p.dialed {
		p.member, p.dialed = r.dial(member), true
	}
	m := p.member
	p.asked = w.Now()
	w.counts.Probes++
	r.resend(member, p, func() {
		m.Probe(&p.session, question, func(sample origin.Sample, err error) {
			if !w.setup.NoScouts {
				r.audits[member].Annotate(m, &sample, question.History)
			}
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

// resend carries a probe to its member. As TCP does, it tries again each second while the path is cut.
func (r *runner) resend(member int, p *prober, arrive func()) {
	w, m := r.world, r.probers[member].member
	if !w.isCut(path{from: r.node, member: m}) {
		w.carry(r.node, m, arrive)
		return
	}
	w.After(time.Second, func() {
		r.handle(func(clock.Instant) {
			if r.probers[member] == p {
				r.resend(member, p, arrive)
			}
		})
	})
}

func (r *runner) probed(now clock.Instant, member int, sample origin.Sample, err error) {
	if r.world.tracing() {
		r.world.logf("%s <- %s %s", r.node.id, r.probers[member].member.Name, describeSample(sample, err))
	}
	r.probers[member].asked = 0
	if err != nil {
		r.hangUp(member)
		r.keeper.ProbeFailed(now, member, err)
	} else {
		r.hear(r.probers[member].member)
		r.keeper.Probed(now, member, sample)
	}
}

func (r *runner) hangUp(member int) {
	r.world.carry(r.node, r.probers[member].member, r.probers[member].session.Close)
	r.probers[member] = &prober{member: r.dial(member)}
}

func (r *runner) timeOutProbes() {
	for member, p := range r.probers {
		if p.asked != 0 && r.world.Now()-p.asked > probeTimeout {
			r.probed(r.now(), member, origin.Sample{}, errTimeout)
			r.step()
		}
	}
}

// Redial implements keeper.Effects.
func (r *runner) Redial(member int, sent clock.Instant) {
	w, m := r.world, r.dial(member)
	w.carry(r.node, m, func() {
		m.Dial(func(primary origin.ServerTime, err error) {
			w.carry(r.node, m, func() {
				r.handle(func(now clock.Instant) {
					if p := r.probers[member]; primary != 0 && p.member != m {
						p.left = true
					}
					r.keeper.Redialed(now, member, sent, primary, err)
				})
			})
		})
	})
}

// ForceRecord implements keeper.Effects.
func (r *runner) ForceRecord(primary int) {
	m := r.probers[primary].member
	r.world.carry(r.node, m, m.ForceRecord)
}

// Fill implements keeper.Effects. For an unlucky read it goes through a pooler: it may get lost, or stall
// before or after its query, and it gets through while the probes are cut off.
func (r *runner) Fill(lease origin.Lease) {
	w, m := r.world, r.shard.Member(lease.Member)
	if w.setup.Endpoint {
		m = r.probers[0].member
	}
	asked, unlucky := w.unlucky[lease.Key]
	unlucky = unlucky && w.Now()-asked < 50*ms
	delete(w.unlucky, lease.Key)
	leg := func(then func()) {
		switch {
		case !unlucky:
			w.carry(r.node, m, then)
		case w.Chance(0.08):
			w.After(w.Between(0, virtual.Pick(w.Loop, 2*lease.Lifetime, 300*ms, 3*time.Second)), then)
		default:
			w.After(2*w.hop(), then)
		}
	}
	if unlucky && w.Chance(0.03) {
		return
	}
	leg(func() {
		m.Fill(lease, func(fill origin.Fill) {
			leg(func() { r.handle(func(now clock.Instant) { r.keeper.Filled(now, lease.ID, fill) }) })
		})
	})
}

// OpenStream implements keeper.Effects.
func (r *runner) OpenStream(id keeper.StreamID, member int) {
	c := &connection{runner: r, id: id, member: r.probers[member].member}
	c.slot, r.stream = c.member.NewStream(c), c
	r.world.logf("%s opens a stream on %s", r.node.id, c.member.Name)
	c.enqueue(0, nil)
}

// CloseStream implements keeper.Effects.
func (r *runner) CloseStream(_ keeper.StreamID, why error) {
	c := r.stream
	r.world.logf("%s closes its stream on %s: %v", r.node.id, c.member.Name, why)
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
func (c *connection) Started(start origin.StreamStart) {
	c.enqueue(0, func(now clock.Instant) { c.runner.keeper.StreamStarted(now, c.id, start) })
}

// Progress implements pgmodel.Sink.
func (c *connection) Progress(commits []origin.Commit, through wal.LSN) {
	// The keeper may learn of a new catalog after a commit is decoded, and before it is handed over.
	under, delay := c.runner.keeper.Catalog(), c.runner.shard.StreamDelay
	c.enqueue(delay, func(now clock.Instant) {
		if delay > 0 {
			under = c.runner.keeper.Catalog()
		}
		for i := range commits {
			commits[i] = pgmodel.Decode(commits[i], under)
		}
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
	c.queue = append(c.queue, parcel{due, event})
	if len(c.queue) == 1 {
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
		c.queue = c.queue[1:]
		if next.event == nil {
			c.slot.Connect()
		} else {
			r.handle(next.event)
		}
	}
}
