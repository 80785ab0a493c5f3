package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// obliging is a lone primary that gives every lock, and notes the keys that it is asked for.
type obliging struct {
	pestered
	locks  origin.Locks
	filled []string
}

func (o *obliging) Probe(_ int, q origin.Question)          { o.probed, o.locks = true, q.Locks }
func (o *obliging) Send(placement.NodeID, protocol.Message) {}
func (o *obliging) Fill(lease origin.Lease)                 { o.filled = append(o.filled, lease.Key) }

func TestNoPermitGoesToAReadWhoseDeadlineHasPassed(t *testing.T) {
	var o obliging
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: 100}, Nodes: 1}, 1, &o)
	sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
		Catalog: tripsIn(1), Ownership: &origin.Ownership{}}
	for end := now.Add(5 * time.Second); now < end; now = now.Add(time.Millisecond) {
		if o.probed {
			o.probed, sample.LockedAnew, sample.Locked = false, o.locks.Without(sample.Locked), o.locks
			k.Probed(now, 0, sample)
			k.Redialed(now, 0, now, sample.Booted, nil)
		}
		k.Step(now)
	}

	// No sweep comes between these steps, so only the grant can notice the deadline.
	k.Step(now)
	for key, wait := range map[string]time.Duration{"trips:1": time.Microsecond, "trips:2": time.Second} {
		k.Receive(now, "n", protocol.Message{Want: &protocol.Want{Sent: now, Key: key, Wait: wait}})
	}
	k.Step(now.Add(2 * time.Microsecond))
	if !slices.Equal(o.filled, []string{"trips:2"}) {
		t.Errorf("permits went to %v", o.filled)
	}
}

// tripsIn is a catalog whose one table is routed by modulo.
func tripsIn(buckets int) *origin.Catalog {
	table := keyspace.Table{Name: "trips", Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: buckets}}
	return &origin.Catalog{Fingerprint: origin.Fingerprint(buckets), Tables: []origin.Table{{Table: table}}}
}

func TestALeaseNamesTheBucketThatItsCatalogGives(t *testing.T) {
	d := &distant{script: newScript(config.AcksPrimary, "a")}
	d.Keeper = New(d.now, d.config, 1, d)
	d.samples[0].Locked = origin.Locks{true, true}
	for _, buckets := range []int{1, 4} {
		d.samples[0].Catalog = tripsIn(buckets)
		d.pass(5 * time.Second)
		d.last = origin.Lease{}
		d.want("trips:7")
		if d.last.Key != "trips:7" || int(d.last.Bucket) != 7%buckets {
			t.Errorf("of %d buckets, the lease is %+v", buckets, d.last)
		}
	}
}
