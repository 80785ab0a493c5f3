package check

import (
	"slices"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// Session is what one client session has written or read. The zero Session has seen nothing.
type Session struct {
	knows []knowledge
	// reported has the lost versions that the session has been told of, and so is no longer owed.
	reported []report
	// told is when the session was last told of a loss.
	told virtual.Time
}

// knowledge binds the session's reads that begin from since on.
type knowledge struct {
	version *pgmodel.Version
	since   virtual.Time
	wrote   bool
	// mayShed is when the session first took a node's answer although the version was older than the staleness bound, or zero.
	// Only such an answer can take the version out of the session's token.
	mayShed virtual.Time
}

// Wrote notes a version that the session wrote.
func (s *Session) Wrote(v *pgmodel.Version, now virtual.Time) {
	s.learn(knowledge{version: v, since: now, wrote: true})
}

// Adopt notes that the session has taken in the token of another.
func (s *Session) Adopt(other *Session, now virtual.Time) {
	for _, k := range other.knows {
		k.since = now
		s.learn(k)
	}
	s.adoptReports(other)
}

func (s *Session) saw(read Read, v *pgmodel.Version, now virtual.Time) {
	// The report of a loss also stands for the reads that were under way.
	if !v.Record.Lost || read.Began > s.told {
		s.learn(knowledge{version: v, since: now})
	}
}

// Answered notes that the session has taken the token of a node's answer in place of its own.
func (s *Session) Answered(now virtual.Time) {
	for i := range s.knows {
		if k := &s.knows[i]; k.mayShed == 0 && now >= k.version.Record.Flushed()+bound {
			k.mayShed = now
		}
	}
}

func (s *Session) learn(news knowledge) {
	if !slices.ContainsFunc(s.knows, func(k knowledge) bool { return k.version == news.version && (k.wrote || !news.wrote) }) {
		s.knows = append(s.knows, news)
	}
}

// missed returns a version that the session had seen when a read began, and that v is a step back from.
func (c *Checker) missed(read Read, v *pgmodel.Version) *pgmodel.Version {
	if !read.bindsSession() {
		return nil
	}
	// Going on from the last one that v follows makes this one walk down its history, not one for each version.
	followed := v
	for _, k := range slices.Backward(read.Session.knows) {
		switch seen := k.version; {
		case seen.Key != v.Key, k.since > read.Began:
		case followed.Follows(seen), v.Follows(seen):
			followed = seen
		// Nothing on the surviving history follows a lost version, so a later write has to do.
		case !seen.Record.Lost, v.Number < seen.Number && c.mustTell(read, k):
			return seen
		}
	}
	return nil
}

// mustTell reports whether a session that saw a lost version has to learn of the loss.
func (c *Checker) mustTell(read Read, lost knowledge) bool {
	switch r := lost.version.Record; {
	case c.mayHaveShed(read, lost):
		return false
	case c.ExcuseTwins && lost.wrote && r.ByTwin():
		return false
	case !r.Undone():
		return !r.Shard.Kind.Synchronous() || r.Copied && !r.Replicated // otherwise the write was never acknowledged, though a quorum had it
	}
	return true
}

// mayHaveShed reports whether a version may rightly have left the session's token before a read began.
func (c *Checker) mayHaveShed(read Read, k knowledge) bool {
	r := k.version.Record
	lookedSettled := r.SeemedSafe && (c.NodesForget || r.Outlived(bound))
	answeredSince := k.mayShed != 0 && k.mayShed <= read.Began
	return lookedSettled && answeredSince && (read.Evidence == nil || !read.Evidence.Carries(k.version))
}
