package sim

import (
	"errors"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
)

// etcdTimeout is how long a node waits for etcd's answer. The request may still take effect later.
const etcdTimeout = time.Second

var (
	errRaced    = errors.New("the record or the settings have changed")
	errSettings = errors.New("the shard's settings are not the keeper's")
)

// entry is what etcd has of one shard at one moment, beside World.spec.
type entry struct {
	// revision counts all changes, settings those of the shard's settings, and written those of its record.
	revision, settings, written int
	record                      protocol.Record
	formerLists                 [][]string
}

// changeEntry has each node's watch bring a shard's entry in its own time.
func (w *World) changeEntry(shard *pgmodel.Shard, next entry) {
	next.revision++
	w.entries[shard.Number] = next
	for _, n := range w.nodes {
		if p := n.process; p != nil && p.runner(shard.Number) != nil {
			w.After(w.Around(2*ms)+n.watchDelay, func() {
				n.etcd.Pass(func() { p.do(func() { p.watched(shard, next) }) })
			})
		}
	}
}

func (p *process) watched(shard *pgmodel.Shard, e entry) {
	if r := p.runner(shard.Number); r != nil {
		r.learn(e)
		r.step()
	}
}

func (w *World) putRecord(shard *pgmodel.Shard, record protocol.Record) {
	w.logf("etcd: shard %d's record is %+v", shard.Number, record)
	next := w.entries[shard.Number]
	next.record, next.written = record, next.written+1
	w.changeEntry(shard, next)
}

// order is `freshet promoted`, by an operator who tells the truth.
func (w *World) order(m *pgmodel.Member) {
	shard := m.Shard()
	if m == shard.Primary && !w.setup.Endpoint && w.spec.Shards[shard.Number].InService(m.Name) {
		w.putRecord(shard, w.entries[shard.Number].record.Order(m.Name))
	}
}

// learn gives the keeper a newer entry of its own settings. Other settings come with a new view.
func (r *runner) learn(e entry) {
	if e.revision > r.entry.revision && e.settings == r.entry.settings {
		r.entry, r.config.Record, r.config.FormerLists = e, e.record, e.formerLists
		r.keeper.Reconfigure(r.now(), r.config)
	}
}

// ReadRecord implements keeper.Recording.
func (r *runner) ReadRecord(sent clock.Instant) {
	var read entry
	r.world.counts.RecordReads++
	r.callEtcd(func() error {
		read = r.world.entries[r.shard.Number]
		return nil
	}, func(now clock.Instant, err error) {
		if err == nil && read.settings != r.entry.settings {
			err = errSettings
		}
		if err == nil {
			r.learn(read)
		}
		r.world.logf("%s <- etcd read of record %d, asked %v ago: %v", r.node.id, read.record.Count, now.Sub(sent), err)
		r.keeper.RecordRead(r.now(), sent, err)
	})
}

// WriteRecord implements keeper.Recording.
func (r *runner) WriteRecord(next protocol.Record) {
	w, known := r.world, r.entry
	r.callEtcd(func() error {
		if stored := w.entries[r.shard.Number]; stored.written != known.written || stored.settings != known.settings {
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
