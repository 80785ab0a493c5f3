package sim

import (
	"errors"
	"reflect"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/protocol"
)

// etcdTimeout is how long a node waits for etcd's answer. The request may still take effect later.
const etcdTimeout = time.Second

var (
	errRaced    = errors.New("the record or the settings have changed")
	errWentBack = errors.New("etcd has lost a record")
	errSettings = errors.New("the shard's settings are not the keeper's")
)

// entry is what etcd has of one shard at one moment, beside World.spec. It is immutable.
type entry struct {
	// revision counts all changes, settings those of the shard's settings, and written those of its record.
	revision, settings, written int
	record                      protocol.Record
	// line changes when a record is written in ignorance of lost ones. Only within one does a count show which came first.
	line int
	// restored says that the record has gone back, and no node has noticed.
	restored bool
	former   []formerSpec
	// spec is the settings, once they have been edited.
	spec config.Shard
}

// outranks reports whether etcd has lost this entry's record, given what it has.
func (e entry) outranks(found entry) bool {
	return e.record.Count > found.record.Count || e.record.Count == found.record.Count && !reflect.DeepEqual(e.record, found.record)
}

// changeEntry has each node's watch bring a shard's entry in its own time.
func (w *World) changeEntry(shard *pgmodel.Shard, next entry) {
	next.revision++
	w.entries[shard.Number] = next
	for _, n := range w.nodes {
		if p := n.process; p != nil {
			w.After(w.Around(2*ms)+n.watchDelay, func() {
				n.etcd.Pass(func() { p.do(func() { p.watched(shard, next) }) })
			})
		}
	}
}

func (p *process) watched(shard *pgmodel.Shard, e entry) {
	p.believe(shard, e)
	if r := p.runner(shard.Number); r != nil {
		r.learn()
		r.step()
	}
}

// believe takes an entry, but keeps a record that etcd has lost and writes that back. It reports whether the entry is whole.
func (p *process) believe(shard *pgmodel.Shard, found entry) bool {
	known := &p.believed[shard.Number]
	lost := known.outranks(found) && !flaw.On(flaw.WriteBack)
	switch {
	case found.revision <= known.revision:
	case lost:
		found.record, found.line, found.written = known.record, known.line, known.written
		*known = found
		p.writeBack(shard)
	default:
		*known = found
	}
	return !lost
}

func (p *process) writeBack(shard *pgmodel.Shard) {
	w := p.world
	w.Until(100*ms, func() bool {
		known, found := p.believed[shard.Number], w.entries[shard.Number]
		switch {
		case p.node.process != p || !known.outranks(found):
			return true
		case !p.node.etcd.IsOpen() || !p.node.awake.IsOpen() || w.Chance(0.5):
		case found.line == known.line && found.record.Count < known.record.Count:
			w.putRecord(shard, known.record)
		default:
			w.doubt(shard, known.record)
		}
		return false
	})
}

func (w *World) putRecord(shard *pgmodel.Shard, record protocol.Record) {
	w.logf("etcd: shard %d's record is %+v", shard.Number, record)
	named := protocol.Primary{Server: record.Server, History: record.History}
	if !record.Ordered && !slices.ContainsFunc(w.named, named.Equal) {
		w.named = append(w.named, named)
	}
	next := w.entries[shard.Number]
	next.record, next.written, next.restored = record, next.written+1, false
	w.changeEntry(shard, next)
}

func (w *World) beginLine(shard *pgmodel.Shard, record protocol.Record) {
	e := &w.entries[shard.Number]
	e.line = e.revision + 1
	w.putRecord(shard, record)
}

func (w *World) doubt(shard *pgmodel.Shard, record protocol.Record) {
	w.beginLine(shard, record.Doubt())
}

// keepTripwire has a node that starts doubt the records that no running node has vouched for since a restore.
func (w *World) keepTripwire() {
	for i, e := range w.entries {
		if e.restored && !flaw.On(flaw.Tripwire) {
			w.doubt(w.store.Shards[i], e.record)
		}
	}
}

// snapshotEtcd returns what takes a shard's record back to now, and reports whether it did. It does not while a running node
// has yet to hear of the latest: that node could not tell.
func (w *World) snapshotEtcd(shard *pgmodel.Shard) (restore func() bool) {
	old := w.entries[shard.Number]
	return func() bool {
		next := w.entries[shard.Number]
		behind := func(n *node) bool {
			return n.process != nil && n.process.believed[shard.Number].written != next.written
		}
		if w.misled || !next.outranks(old) || slices.ContainsFunc(w.nodes, behind) {
			return false
		}
		w.begin("etcd is restored to shard %d's record %d", shard.Number, old.record.Count)()
		next.record, next.line, next.written, next.restored, w.forgetful = old.record, old.line, next.written+1, true, true
		w.changeEntry(shard, next)
		return true
	}
}

// order is `freshet promoted`, by an operator who tells the truth. It reports whether the command was taken.
func (w *World) order(m *pgmodel.Member) bool {
	shard := m.Shard()
	e := w.entries[shard.Number]
	name := m.Name
	if w.setup.Endpoint {
		name = shard.Members[0].Name
	}
	lacks := func(old formerSpec) bool { return !old.InService(name) }
	if m != shard.Primary || !w.spec.Shards[shard.Number].InService(name) || slices.ContainsFunc(e.former, lacks) {
		return false
	}
	w.beginLine(shard, e.record.Order(name))
	return true
}

// learn gives the keeper the node's latest entry, unless that goes with settings that the node has yet to follow.
func (r *runner) learn() {
	if e := r.believed[r.shard.Number]; e.revision > r.entry.revision && e.settings == r.entry.settings {
		r.take(e)
	}
}

func (r *runner) take(e entry) {
	r.entry, r.config.Record, r.config.FormerLists = e, e.record, e.formerLists()
	r.config.Outgoing = r.outgoing(e)
	r.keeper.Reconfigure(r.now(), r.config)
}

func (r *runner) outgoing(e entry) bool { return e.spec.Trims(r.config.Spec, e.record.Server) }

// ReadRecord implements keeper.Recording.
func (r *runner) ReadRecord(sent clock.Instant) {
	var read entry
	r.world.counts.RecordReads++
	r.callEtcd(func() error {
		read = r.world.entries[r.shard.Number]
		if flaw.On(flaw.LateRead) {
			read = r.believed[r.shard.Number]
		}
		return nil
	}, func(now clock.Instant, err error) {
		switch {
		case err != nil:
		case !r.believe(r.shard, read) && read.revision >= r.believed[r.shard.Number].revision:
			err = errWentBack
		case r.outgoing(r.believed[r.shard.Number]):
			r.take(r.believed[r.shard.Number])
		case r.believed[r.shard.Number].settings != r.settings:
			err = errSettings
		}
		r.learn()
		r.world.logf("%s <- etcd read of record %d, asked %v ago: %v", r.node.id, read.record.Count, now.Sub(sent), err)
		r.keeper.RecordRead(r.now(), sent, err)
	})
}

// WriteRecord implements keeper.Recording.
func (r *runner) WriteRecord(next protocol.Record) {
	w, written, settings := r.world, r.entry.written, r.settings
	r.callEtcd(func() error {
		if stored := w.entries[r.shard.Number]; stored.written != written || stored.settings != settings {
			return errRaced
		}
		w.putRecord(r.shard, next)
		return nil
	}, func(now clock.Instant, err error) {
		w.logf("%s <- etcd write of record %d: %v", r.node.id, next.Count, err)
		r.keeper.RecordWritten(now, err)
	})
}

// callEtcd has a request take effect at one moment, or never, and leads to exactly one outcome.
func (r *runner) callEtcd(apply func() error, done func(now clock.Instant, err error)) {
	w, ended := r.world, false
	end := func(err error) {
		r.handle(func(now clock.Instant) {
			if !ended {
				ended = true
				done(now, err)
			}
		})
	}
	w.After(etcdTimeout, func() {
		if !ended {
			end(errTimeout)
		}
	})
	w.carryToEtcd(r.node, func() {
		err := apply()
		w.carryToEtcd(r.node, func() { end(err) })
	})
}

// carryToEtcd takes one leg of a request. A cut loses it, or holds it until the cut ends.
func (w *World) carryToEtcd(n *node, arrive func()) {
	delay := w.hop()
	switch {
	case w.Chance(w.network.etcdWeather):
		return
	case w.Chance(w.network.etcdWeather):
		delay = w.Between(0, virtual.Pick(w.Loop, 20*ms, 300*ms, 3*time.Second))
	}
	w.After(delay, func() {
		if n.etcd.IsOpen() || w.Chance(0.5) {
			n.etcd.Pass(arrive)
		}
	})
}

// stopEtcd is an outage, in which no registration runs out.
func (w *World) stopEtcd(d time.Duration) {
	nodes := w.nodes
	for _, n := range nodes {
		n.etcd.Shut()
	}
	w.last(d, func() {
		for _, n := range nodes {
			n.etcd.Open()
		}
	}, "etcd is down")
}

func (w *World) troubleEtcd(chance float64, d time.Duration) {
	w.network.etcdWeather = chance
	w.last(d, func() { w.network.etcdWeather = 0 }, "%.0f%% of messages to and from etcd are lost or held up", 100*chance)
}
