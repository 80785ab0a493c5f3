package check

import (
	"slices"

	"github.com/freshet/freshet/internal/sim/pgmodel"
)

// Session is what one client session has written or read. The zero Session has seen nothing.
type Session struct {
	seen  map[*pgmodel.Key][]*pgmodel.Version
	wrote []*pgmodel.Version
}

// Wrote notes a version that the session wrote.
func (s *Session) Wrote(v *pgmodel.Version) {
	s.Saw(v)
	s.wrote = append(s.wrote, v)
}

// Saw notes a version that the session wrote or read.
func (s *Session) Saw(v *pgmodel.Version) {
	if s.seen == nil {
		s.seen = map[*pgmodel.Key][]*pgmodel.Version{}
	}
	if !slices.Contains(s.seen[v.Key], v) {
		s.seen[v.Key] = append(s.seen[v.Key], v)
	}
}

// missed returns a version that the session has seen and that v is a step back from.
func (c *Checker) missed(read Read, v *pgmodel.Version) *pgmodel.Version {
	if read.Session == nil {
		return nil
	}
	for _, seen := range read.Session.seen[v.Key] {
		// Nothing on the surviving history follows a lost version, so a later write has to do.
		if !v.Follows(seen) && (!seen.Record.Lost || v.Number < seen.Number && c.mustTell(read, seen)) {
			return seen
		}
	}
	return nil
}

// mustTell reports whether a session that saw a lost version has to learn of the loss.
func (c *Checker) mustTell(read Read, lost *pgmodel.Version) bool {
	switch r := lost.Record; {
	case r.SeemedSafe && read.Began >= r.Flushed()+bound:
		return false // its token may have shed the version
	case !r.Undone():
		return !r.Shard.Kind.Synchronous() // where the write was never acknowledged
	case c.NodesForget || r.Shard.Kind == pgmodel.Quorum:
		return slices.Contains(read.Session.wrote, lost)
	}
	return true
}

// Lost judges the answer that the store has lost a position of the session's token. The session
// has been told, and is owed nothing for its past.
func (c *Checker) Lost(read Read, shards []*pgmodel.Shard) {
	if !slices.ContainsFunc(shards, (*pgmodel.Shard).MayHaveLostWrites) {
		c.Failf(ReadYourWrites, "a read of %s was told that a write was lost, but none can have been", read.Key.Name)
		return
	}
	if read.Session != nil {
		*read.Session = Session{}
	}
}
