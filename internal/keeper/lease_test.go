package keeper

import (
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/wal"
)

// obliging is a lone primary that gives every lock, and notes the keys that it is asked for.
type obliging struct {
	pestered
	locks  origin.Locks
	filled []string
}

func (o *obliging) Probe(_ int, locks origin.Locks)         { o.probed, o.locks = true, locks }
func (o *obliging) Send(placement.NodeID, protocol.Message) {}
func (o *obliging) Fill(lease origin.Lease)                 { o.filled = append(o.filled, lease.Key) }

func TestNoPermitGoesToAReadWhoseDeadlineHasPassed(t *testing.T) {
	var o obliging
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: 100}, Nodes: 1}, 1, &o)
	sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
		Catalog: &origin.Catalog{Tables: []origin.Table{{Table: keyspace.Table{Name: "trips"}}}}, Ownership: &origin.Ownership{}}
	for end := now.Add(5 * time.Second); now < end; now = now.Add(time.Millisecond) {
		if o.probed {
			o.probed, sample.LockedAnew, sample.Locked = false, o.locks.Without(sample.Locked), o.locks
			k.Probed(now, 0, sample)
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
