package cluster

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// An etcd that is restored while no node runs brings back former primaries' records and withdrawn marks, and nothing in it shows that.
// But etcd starts every lease's time afresh when it gets a leader, as it must after a restore. So two leases that were granted
// apart have different times left only for as long as etcd has run on. Running nodes, which would notice a restore, replace a pair
// that has drawn level. A starting node that finds one doubts every shard's record, until its keepers have heard all members,
// and the members' marks, until the operator repeats them.

const (
	// tripwireSeconds is the time of both leases, which is longer than any pause of a cluster.
	tripwireSeconds = 365 * 24 * 60 * 60
	// tripwireGap is the time between their grants. etcd reports whole seconds.
	tripwireGap = 3 * time.Second
	// With its LeaseCheckpoint gates, etcd saves each lease's time left every five minutes, and resumes from that. A copy that is
	// taken between the two leases' checkpoints shows a gap of minutes, and one from after them may show a second of rounding.
	leastGap, mostGap = tripwireGap - time.Second, tripwireGap + 2*time.Second
)

type tripwire struct {
	Early clientv3.LeaseID `json:"early,string"`
	Late  clientv3.LeaseID `json:"late,string"`
}

// doubts has the count of each doubted mark's decision, which a repetition raises.
type doubts map[string]uint32

func (r *records) outMarks() doubts {
	marks := doubts{}
	for mark := range r.marks {
		if strings.HasPrefix(mark, outDir) {
			marks[mark] = r.decided[decidedDir+mark].Count
		}
	}
	return marks
}

// doubt says why the cluster must not serve, or is empty.
func (r *records) doubt() string {
	for _, mark := range slices.Sorted(maps.Keys(r.doubted)) {
		if r.marks[mark] && r.decided[decidedDir+mark].Count == r.doubted[mark] {
			shard, rest, _ := strings.Cut(strings.TrimPrefix(mark, outDir), "/")
			member, _, _ := strings.Cut(rest, "/")
			// A default name changes when an earlier member is removed.
			for i := 0; r.spec != nil && i < len(r.spec.Shards); i++ {
				for _, m := range r.spec.Shards[i].Members {
					if subjectOf(outKey(keyspace.Shard(i), m)) == subjectOf(mark) {
						member = m.Name
					}
				}
			}
			return fmt.Sprintf("serves nothing, because etcd was restarted or restored while no node ran, or just before the last one died, and may have brought back a mark that was withdrawn. "+
				"Run freshet member out %[1]s %[2]s if that member is still not to be promoted, or else freshet member in %[1]s %[2]s", shard, member)
		}
	}
	return ""
}

// ensureTripwire goes with each mark, so that only those of an earlier release lack a tripwire. The one that it writes is broken.
func (a *agent) ensureTripwire() clientv3.Op {
	const noSuchLease = -1
	broken := a.operations([]change{put(tripwireKey, tripwire{noSuchLease, noSuchLease})})
	return clientv3.OpTxn([]clientv3.Cmp{a.unchanged(tripwireKey, 0)}, broken, nil)
}

// unbroken reports whether etcd has kept its leader since the leases were granted.
func (a *agent) unbroken(ctx context.Context, v tripwire) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	// In this order, a slow answer cannot open a gap.
	early, err := a.client.Load().TimeToLive(ctx, v.Early)
	if err != nil {
		return false, err
	}
	late, err := a.client.Load().TimeToLive(ctx, v.Late)
	if err != nil {
		return false, err
	}
	gap := time.Duration(late.TTL-early.TTL) * time.Second
	return early.TTL > 0 && leastGap <= gap && gap <= mostGap, nil
}

// keepTripwire has the first node that is in touch renew the tripwire. It does not wait for a mark or a record, which would be in doubt until then.
func (a *agent) keepTripwire(ctx context.Context) {
	for ok := true; ok; ok = sleep(ctx, renewEvery) {
		var old tripwire
		var wanted bool
		a.state.read(func(r *records) {
			old, wanted = r.tripwire, a.connected.Load() && vouchable(a.state.outdated())
			for id, alive := range r.alive {
				wanted = wanted && (id >= a.cluster.self || alive.Starting)
			}
		})
		if !wanted {
			continue
		}
		if unbroken, err := a.unbroken(ctx, old); err == nil && !unbroken {
			a.replaceTripwire(ctx, old)
		}
	}
}

// replaceTripwire leaves any failure to the next round.
func (a *agent) replaceTripwire(ctx context.Context, old tripwire) {
	ctx, cancel := context.WithTimeout(ctx, tripwireGap+2*requestTimeout)
	defer cancel()
	client := a.client.Load()
	early, err := client.Grant(ctx, tripwireSeconds)
	if err != nil || !sleep(ctx, tripwireGap) {
		return
	}
	unused := tripwire{Early: early.ID}
	if late, err := client.Grant(ctx, tripwireSeconds); err == nil {
		unused.Late = late.ID
		if a.vouch(ctx, unused) == nil {
			unused = old
		}
	}
	_, _ = client.Revoke(ctx, unused.Early)
	_, _ = client.Revoke(ctx, unused.Late)
}

// vouch stores a tripwire, once etcd is seen to have all that this node knows.
func (a *agent) vouch(ctx context.Context, v tripwire) error {
	if _, err := a.confirm(ctx, retryEvery); !vouchable(err) {
		return err
	}
	return a.commit(ctx, nil, put(tripwireKey, v))
}

// vouchable takes why the records may be outdated. What an awaited node may know is the home's concern, and that node may be the next to start.
func vouchable(outdated error) bool { return outdated == nil || errors.Is(outdated, errAwaited) }

// watchedOver reports whether a restore could bring back anything that would be believed.
func (r *records) watchedOver() bool { return len(r.outMarks()) > 0 || len(r.believedRecords()) > 0 }

// believedRecords has the present shards' records that are not doubted, by their keys.
func (r *records) believedRecords() map[string]storedRecord {
	believed := map[string]storedRecord{}
	for shard := range keyspace.Shard(len(r.spec.Shards)) {
		key := r.primaryKey(shard)
		if record := r.primaries[key]; record.Count > 0 && !record.Doubted {
			believed[key] = record
		}
	}
	return believed
}

// outstayTripwire keeps a node that is to stop until a broken tripwire has been replaced, since it may be the last that can vouch for etcd.
func (a *agent) outstayTripwire(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*tripwireGap)
	defer cancel()
	var found tripwire
	var needed bool
	a.state.read(func(r *records) { found, needed = r.tripwire, r.watchedOver() })
	if !needed {
		return
	}
	if unbroken, err := a.unbroken(ctx, found); err == nil && !unbroken {
		_ = a.state.await(ctx, func(r *records) bool { return r.tripwire != found }) // a later node then has its doubts
	}
}

// checkTripwire doubts the records and marks if etcd may have gone back unseen. Nodes that run get the time to show that it has not.
func (a *agent) checkTripwire(ctx context.Context, alone bool) error {
	var found tripwire
	var needed bool
	a.state.read(func(r *records) { found, needed = r.tripwire, r.watchedOver() || len(r.primaries) > 0 })
	unbroken, err := a.unbroken(ctx, found)
	if unbroken || err != nil {
		return err
	}
	// A cluster has no tripwire for its first seconds, in which its nodes are starting. Nor has a copy from that time.
	if (!needed || found == tripwire{}) && (a.founder || a.inUse(ctx)) {
		return nil
	} else if !needed {
		return a.renameHome(ctx)
	}
	if !alone {
		var renamed int64
		a.state.read(func(r *records) { renamed = r.revisions[homeKey] })
		waiting, cancel := context.WithTimeout(ctx, 3*tripwireGap)
		defer cancel()
		if a.state.await(waiting, func(r *records) bool { return r.tripwire != found || r.revisions[homeKey] != renamed }) == nil {
			return nil
		}
	}
	var marks doubts
	a.state.read(func(r *records) { marks = r.outMarks() })
	if len(marks) > 0 && found != (tripwire{}) {
		if err := a.commit(ctx, nil, put(doubtedKey, marks)); err != nil {
			return err
		}
	}
	a.log.Warn("etcd was restarted or restored while no node ran, so each shard needs an answer from every member, or freshet promoted")
	if err := a.doubtRecords(ctx); err != nil {
		return err
	}
	return a.renameHome(ctx)
}

// inUse reports whether another node renews its lease in this very etcd. That it answers, or has a liveness key, is true of a copy too.
func (a *agent) inUse(ctx context.Context) bool {
	var others []placement.NodeID
	a.state.read(func(r *records) { others = slices.Collect(maps.Keys(r.alive)) })
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watching sync.WaitGroup
	var renewed atomic.Bool
	for _, id := range others {
		watching.Go(func() {
			if id != a.cluster.self && a.renews(ctx, id) {
				renewed.Store(true)
				cancel()
			}
		})
	}
	watching.Wait()
	return renewed.Load()
}

func (a *agent) doubtRecords(ctx context.Context) error {
	return a.rewriteRecords(ctx, func(r *records) map[string]storedRecord {
		doubted := r.believedRecords()
		for key, record := range doubted {
			doubted[key] = beginLine(record.Doubt())
		}
		return doubted
	})
}
