package ticket

import (
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
)

// Covers reports whether a session that holds p can do without another part.
//
// It can if the other's commit ends by p's mark, since a database that keeps p has the log up to there.
// A later id will not do, because transactions commit in any order. Nor will a later end:
//
//  1. B is prepared. A commits, and then B does.
//  2. A failover loses both commits, and keeps B as prepared.
//  3. B's coordinator commits it again. B is now kept, and A is lost.
func (p *Part) Covers(other *Part) bool {
	switch {
	case !p.MayReplace(other):
		return false
	case p.ID == other.ID && p.Mark >= other.Mark:
		return p.Kind == Committed || other.Kind == Pending
	case flaw.On(flaw.MergeByID):
		return p.ID > other.ID
	case flaw.On(flaw.MergeByEnd) && p.Kind == Committed && other.Kind == Committed:
		return other.End <= p.End
	}
	return other.Kind == Committed && other.End <= p.Mark
}

// MayReplace reports whether p is of the same log and epoch as another part, and binds every read that the other does.
// A client then needs no node to drop the other, if that was acknowledged before p was asked for and was not a prepared transaction's.
func (p *Part) MayReplace(other *Part) bool {
	sameShard := p.Shard == other.Shard && p.Badge == other.Badge && p.Database == other.Database
	sameLog := p.Run == other.Run && p.Timeline == other.Timeline
	return sameShard && sameLog && p.Epoch == other.Epoch && (p.Key == "" || p.Key == other.Key)
}

// Add returns the parts that cover some others and one more. It reuses their memory.
func Add(parts []Part, p Part) []Part {
	if slices.ContainsFunc(parts, func(held Part) bool { return held.Covers(&p) }) {
		return parts
	}
	return append(slices.DeleteFunc(parts, func(held Part) bool { return p.Covers(&held) }), p)
}
