package cache

import (
	"fmt"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// Try implements Reader.
func (c *Cache) Try(read *Read, answer *Answer) bool {
	return c.tryUnlocked(read, answer) || c.tryLocked(read, answer)
}

// tryUnlocked answers the usual hit of a batch, and leaves all else to tryLocked.
func (c *Cache) tryUnlocked(read *Read, answer *Answer) bool {
	var entry memory.Glimpse
	if !c.memory.GlimpseNext(read.Batch, read.Key, &entry) || len(read.Token) > fresh.LongToken {
		return false
	}
	s := c.judge(&entry.Meta, entry.Slot, read, answer)
	if s == nil {
		return false
	}
	// The shard's view was read after the entry, and may cover a change to it, unless the entry still holds.
	if answer.setRow(statusOf(&entry.Meta), entry.AppendRow(answer.Row[:0])); !entry.Held() {
		return false
	}
	if c.memory.CountGlimpsed(read.Batch, &entry) {
		c.siblings.Used(read.Key)
	}
	read.Tally.add(s)
	return true
}

func (c *Cache) tryLocked(read *Read, answer *Answer) bool {
	ref, found := c.memory.Peek(read.Key)
	if !found {
		if c.sendElsewhere(keyspace.SlotOf(read.Key), answer) {
			if read.Ordered {
				c.refuseIfLapsed(read, answer)
			}
			return true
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
	if len(read.Token) > fresh.LongToken {
		ref.Release()
		return false
	}
	var meta memory.Meta
	ref.ReadMeta(&meta)
	s, status := c.judge(&meta, slot, read, answer), statusOf(&meta)
	switch {
	case s == nil:
		heat := ref.Heat()
		ref.Release()
		return c.shed(read, heat, answer)
	case read.Borrows && status != Invalid:
		answer.lender, answer.own = ref, answer.Row
		answer.setRow(status, ref.Row())
	default:
		answer.setRow(status, append(answer.Row[:0], ref.Row()...))
		ref.Release()
	}
	read.Tally.add(s)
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

// serve answers with a copy of an entry if it can, and returns the entry's shard if it did.
func (c *Cache) serve(ref memory.Ref, slot keyspace.Slot, read *Read, answer *Answer) *shard {
	meta := ref.Meta()
	s := c.judge(&meta, slot, read, answer)
	if s != nil {
		answer.setRow(statusOf(&meta), append(answer.Row[:0], ref.Row()...))
	}
	return s
}

// judge asks package fresh whether an entry may answer a read. If so it fills in the answer's token and lifetime,
// and returns the entry's shard. Otherwise it returns nil.
func (c *Cache) judge(meta *memory.Meta, slot keyspace.Slot, read *Read, answer *Answer) *shard {
	pass := fresh.Pass{Token: answer.Token}
	id, ok := c.knowledge.Hit(slot, meta, read.terms(), &pass)
	if !ok {
		return nil
	}
	answer.Token, answer.FreshUntil = pass.Token, pass.FreshUntil
	return c.shard(id)
}

// statusOf is the answer that an entry gives. That a row is too large is an answer like any other:
// it is remembered until the row changes, and given only while it is fresh enough for the read.
func statusOf(meta *memory.Meta) Status {
	switch {
	case meta.TooLarge:
		return Invalid
	case meta.Absent:
		return Absent
	}
	return Found
}

var tooLarge = fmt.Sprintf("the row is larger than %d bytes; leave its big columns out of the table's columns", origin.MaxRowBytes)

func (a *Answer) setRow(status Status, row []byte) {
	if a.Status, a.Row, a.Reason = status, row, ""; status == Invalid {
		a.Reason, a.Token, a.FreshUntil = tooLarge, a.Token[:0], 0
	}
}

func answerWith(meta *memory.Meta, row []byte, pass fresh.Pass) Answer {
	answer := Answer{Token: pass.Token, FreshUntil: pass.FreshUntil}
	answer.setRow(statusOf(meta), row)
	return answer
}
