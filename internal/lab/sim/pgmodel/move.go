package pgmodel

import (
	"cmp"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// Move starts to move a bucket, as a careful operator would, and reports whether it could:
//
//  1. the target gets a rough copy of the rows, which it does not own;
//  2. the source closes the bucket, waits for its open writers, and releases it;
//  3. the target gets the final rows, and takes the bucket at a higher epoch;
//  4. the source deletes its rows, whenever it gets round to it.
//
// It waits for each change of ownership to be safe from promotions, and repeats one that was lost.
func (s *Store) Move(bucket keyspace.Bucket, to *Shard, done func()) bool {
	from := s.owners[bucket]
	if from == nil || from == to {
		return false
	}
	s.owners[bucket] = nil
	to.Primary.writeUnowned(bucket, from.Primary.tip().after, origin.Put)
	from.settleClaim(bucket, nil, func(released contents) {
		s.loop.After(s.loop.Between(0, 200*time.Millisecond), func() {
			to.settleClaim(bucket, &released, func(contents) {
				s.owners[bucket] = to
				done()
			})
		})
		s.loop.After(s.loop.Between(0, 400*time.Millisecond), func() {
			from.Primary.writeUnowned(bucket, released, origin.Delete)
		})
	})
	return true
}

// settleClaim takes a bucket with the contents of the shard that released it, or without them
// releases it.
func (s *Shard) settleClaim(bucket keyspace.Bucket, released *contents, done func(contents)) {
	var r *Record
	s.store.loop.Until(5*time.Millisecond, func() bool {
		m := s.Primary
		if r != nil && !r.Lost {
			shown := !slices.ContainsFunc(m.waiting, func(c *commit) bool { return c.record == r })
			if settled := shown && (r.Replicated || s.Kind == Solo); !settled {
				return false
			}
			done(r.after)
			return true
		}
		if m.passes() && !m.blocked(nil) && (released != nil || m.drain(bucket)) {
			r = m.writeClaim(bucket, released)
		}
		return false
	})
}

// drain closes a bucket, and reports whether all who found it open have ended.
func (m *Member) drain(bucket keyspace.Bucket) bool {
	if before := m.tip().after; !slices.Contains(before.closed, bucket) {
		before.closed = append(slices.Clip(before.closed), bucket)
		m.append(&Record{after: before})
	}
	open := slices.ContainsFunc(m.tip().open, func(t *Transaction) bool { return t.checked.opens(bucket) })
	prepared := slices.ContainsFunc(m.PreparedTicketed(), func(t *Ticketed) bool { return t.hasWritten(bucket) })
	return flaw.On(flaw.Drain) || (!open && !prepared)
}

func (m *Member) writeClaim(bucket keyspace.Bucket, released *contents) *Record {
	r := &Record{moved: true, kind: tableCommit, after: m.tip().after}
	ownership := *r.after.ownership
	r.after.closed = slices.DeleteFunc(slices.Clone(r.after.closed), func(b keyspace.Bucket) bool { return b == bucket })
	if released != nil {
		ownership.Epoch = max(ownership.Epoch, released.ownership.Epoch)
		r.after = r.after.with(released.bucket(bucket))
		if m.loop.Chance(0.5) {
			// The rows may be copied in the transaction that takes them, or silently before it.
			for _, v := range released.bucket(bucket) {
				r.Changes = append(r.Changes, m.shard.store.copying(v, origin.Put)...)
			}
		}
	}
	ownership.Epoch++
	claim := origin.Claim{Bucket: bucket, Epoch: ownership.Epoch}
	if released != nil {
		claim.Epoch, claim.Owned = released.claim(bucket).Epoch+1, true
		if m.shard.store.Confirming {
			ownership.Confirmed = origin.Confirmation{Booted: m.started, Epoch: ownership.Epoch}
		}
	}
	m.shard.store.handOver(&ownership, claim, released)
	others := slices.DeleteFunc(slices.Clone(ownership.Claims), func(c origin.Claim) bool { return c.Bucket == bucket })
	ownership.Claims = append(others, claim)
	slices.SortFunc(ownership.Claims, func(a, b origin.Claim) int { return cmp.Compare(a.Bucket, b.Bucket) })
	r.after.ownership = &ownership
	m.commit(r, func(Receipt) {})
	return r
}

// handOver records the receipt of a claim: a new one for a release, and for a take that of the release.
func (s *Store) handOver(ownership *origin.Ownership, claim origin.Claim, released *contents) {
	s.lastReceipt++
	handover := origin.Handover{Buckets: keyspace.Buckets{claim.Bucket}, Epoch: claim.Epoch, Taken: claim.Owned, Receipt: s.lastReceipt}
	if released != nil {
		given := released.ownership.Handovers
		handover.Receipt = given[len(given)-1].Receipt
	}
	ownership.Handovers = append(slices.Clip(ownership.Handovers), handover)
}

// writeUnowned puts or deletes a bucket's rows on a shard that does not own it. Only the stream
// tells of that, since no fill may return them.
func (m *Member) writeUnowned(bucket keyspace.Bucket, source contents, op origin.Op) {
	if !m.passes() || m.blocked(nil) || m.tip().after.claim(bucket).Owned {
		return
	}
	r := &Record{kind: rowCommit}
	for _, v := range source.bucket(bucket) {
		r.Changes = append(r.Changes, m.shard.store.copying(v, op)...)
	}
	m.commit(r, func(Receipt) {})
}

func (c contents) bucket(bucket keyspace.Bucket) []*Version {
	return slices.DeleteFunc(slices.Clone(c.rows), func(v *Version) bool { return v.Key.Bucket != bucket })
}
