package node

import (
	"context"
	"errors"
	"reflect"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres/probe"
	"github.com/freshet/freshet/internal/protocol"
)

var errOtherSettings = errors.New("the shard's settings have changed, and this keeper has yet to take them")

func standingOf(cfg keeper.Config) cluster.Standing {
	return cluster.Standing{Spec: cfg.Spec, Record: cfg.Record, FormerLists: cfg.FormerLists}
}

// ReadRecord implements keeper.Recording.
func (r *runner) ReadRecord(sent clock.Instant) {
	r.node.cluster.Confirm(func(view *cluster.View, err error) {
		r.do(func(now clock.Instant) {
			if why := r.node.editions.refusal(); err == nil && why != "" {
				err = errors.New("this node " + why)
			}
			if err == nil && !r.takeRecord(now, view) {
				err = errOtherSettings
			}
			r.keeper.RecordRead(now, sent, err)
		})
	})
}

// WriteRecord implements keeper.Recording.
func (r *runner) WriteRecord(next protocol.Record) {
	was := standingOf(r.told)
	// A keeper that has yet to hear of a new home takes its partner's locks and slots for another cluster's.
	var home placement.HomeID
	givesWay := (next.Contested && !was.Record.Contested) || (next.Doubted && !was.Record.Doubted)
	if seen := r.accompaniedAt.Load(); seen != nil && givesWay {
		home = seen.Present()
	}
	r.workers.Go(func() {
		err := r.node.confirmMembers(r.ctx, was, next)
		if err == nil {
			err = r.node.cluster.WriteRecordAt(r.ctx, home, r.shard, was, next)
		}
		r.do(func(now clock.Instant) {
			r.takeRecord(now, r.node.cluster.View())
			r.keeper.RecordWritten(now, err)
		})
	})
}

// seekCompany tells a member which record this keeper goes by, and notes what it shows of others. It comes before the keeper gets a sample.
func (r *runner) seekCompany(ctx context.Context, claim *probe.Claim, prober *probe.Prober, question origin.Question, shown *origin.Interlock) error {
	homes := r.node.cluster.Homes()
	err := claim.Exchange(ctx, prober, probe.Stand{
		Homes:            homes.IDs,
		Renamed:          homes.Renamed,
		Lone:             r.node.config.Load().Etcd == nil,
		Relies:           r.record().Believed() && homes.InForce,
		SpeaksForMembers: len(r.probes) > 1 && r.interlock().On(),
		LeaveSlot:        question.LeaveHomeSlot && homes.InForce,
	}, shown)
	if shown.Company != origin.Alone || shown.HomeSlot.Foreign() {
		r.accompaniedAt.Store(homes)
	}
	return err
}

// takeRecord gives the keeper a view's record, unless it has a later one. It reports whether the view has the keeper's
// settings, or lacks only some replicas. If not, keepers.configure will bring both, unless the keeper has an old list and awaits its restart. The caller holds mu.
func (r *runner) takeRecord(now clock.Instant, view *cluster.View) bool {
	if int(r.shard) >= len(view.Spec.Shards) {
		return false
	}
	is := view.Standing(r.shard)
	same, outgoing := is.SameSettings(standingOf(r.told)), is.Spec.Trims(r.told.Spec, is.Record.Server)
	if view.Serial > r.toldSerial && (same || !is.Spec.SameMembers(r.told.Spec)) {
		changed := !is.Record.Equal(r.told.Record) || !reflect.DeepEqual(is.FormerLists, r.told.FormerLists) || outgoing != r.told.Outgoing
		r.told.Record, r.told.FormerLists, r.told.Outgoing, r.toldSerial = is.Record, is.FormerLists, outgoing, view.Serial
		if changed {
			r.keeper.Reconfigure(now, r.told)
		}
	}
	return same || outgoing
}

// followRecords passes each new record to its keeper. It is no chore, since those can take a while.
func (n *node) followRecords(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.cluster.RecordsChanged():
			n.keepers.takeRecords(n.cluster.View())
		}
	}
}

func (ks *keepers) takeRecords(view *cluster.View) {
	for _, r := range ks.all() {
		if !r.record().Equal(view.Standing(r.shard).Record) {
			r.do(func(now clock.Instant) { r.takeRecord(now, view) })
		}
	}
}

// interlock is the shard's setting, which a reload may change.
func (r *runner) interlock() config.Interlock {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.told.Spec.Interlock
}

func (r *runner) record() protocol.Record {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.told.Record
}
