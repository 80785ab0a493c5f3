package cache

import (
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Try implements Reader. Most hits of a batch take the quicker way of Hits.
func (c *Cache) Try(read *Read, answer *Answer) bool {
	ref, found := c.memory.Peek(read.Key)
	if !found {
		if c.sendElsewhere(keyspace.SlotOf(read.Key), answer) {
			if read.Ordered {
				c.refuseIfLapsed(read, answer)
			}
			return true
		}
		if read.Asker.Background {
			return c.shed(read, c.memory.Expect(read.Key), answer) // A job's misses are no reason to change the copies.
		}
		return c.shed(read, c.memory.CountMiss(read.Key), answer)
	}
	slot := ref.Slot()
	if c.sendElsewhere(slot, answer) {
		ref.Release()
		return true
	}
	if ref.CountUse() {
		c.siblings.Used(read.Key)
	}
	if len(read.Token) > fresh.LongToken || read.isReread() {
		ref.Release()
		return false
	}
	var meta memory.Meta
	ref.ReadMeta(&meta)
	s := c.judge(&meta, slot, read, answer)
	switch {
	case s == nil:
		heat := ref.Heat()
		ref.Release()
		return c.shed(read, heat, answer)
	case answer.Status == Refused:
		ref.Release()
		s.counts.refused.Add(1)
		return true
	case read.Borrows && answer.Status != Invalid:
		answer.lender, answer.own, answer.Row = ref, answer.Row, ref.Row()
	default:
		answer.Row = append(answer.Row[:0], ref.Row()...)
		ref.Release()
	}
	s.counts.hits.Add(0, 1)
	return true
}

const elsewhere = "this node does not hold the key's slot"

// sendElsewhere answers a read if its slot is not held.
func (c *Cache) sendElsewhere(slot keyspace.Slot, answer *Answer) bool {
	if c.knowledge.Layout().Slots.Set.Has(slot) {
		return false
	}
	answer.setRefusal(Elsewhere, refusal{reason: elsewhere})
	return true
}

func (a *Answer) setRefusal(status Status, why refusal) {
	a.Status, a.Cause, a.Reason = status, why.cause, why.reason
	a.Row, a.Token, a.FreshUntil = a.Row[:0], a.Token[:0], 0
}

// judge asks package fresh whether an entry may answer a read. If so it fills in all of the answer but its row,
// and returns the entry's shard. Otherwise it returns nil.
func (c *Cache) judge(meta *memory.Meta, slot keyspace.Slot, read *Read, answer *Answer) *shard {
	pass := fresh.Pass{Token: answer.Token}
	id, ok := c.knowledge.Hit(slot, meta, read.terms(), &pass)
	if !ok {
		return nil
	}
	answer.decide(&pass)
	return c.shard(id)
}

// decide is the only source of Found and Absent, and it takes a pass, which only package fresh gives.
// It is small enough to be inlined in a hit.
func (a *Answer) decide(pass *fresh.Pass) {
	a.Status, a.Cause, a.Reason, a.Token, a.FreshUntil = pass.Status, pass.Cause, pass.Reason, pass.Token, pass.FreshUntil
	a.Span = pass.Span
}
