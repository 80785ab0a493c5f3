package check

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Session is what one client session has written or read. The zero Session has seen nothing.
type Session struct {
	knows []knowledge
	// told is when the session was last told of a loss.
	told virtual.Time
}

// knowledge binds the session's reads that begin from since on.
type knowledge struct {
	version *pgmodel.Version
	since   virtual.Time
	wrote   bool
}

// Wrote notes a version that the session wrote.
func (s *Session) Wrote(v *pgmodel.Version, now virtual.Time) { s.learn(knowledge{v, now, true}) }

// Adopt notes that the session has taken in the token of another.
func (s *Session) Adopt(other *Session, now virtual.Time) {
	for _, k := range other.knows {
		s.learn(knowledge{k.version, now, k.wrote})
	}
}

func (s *Session) saw(read Read, v *pgmodel.Version, now virtual.Time) {
	// The report of a loss also stands for the reads that were under way.
	if !v.Record.Lost || read.Began > s.told {
		s.learn(knowledge{version: v, since: now})
	}
}

func (s *Session) learn(news knowledge) {
	if !slices.ContainsFunc(s.knows, func(k knowledge) bool { return k.version == news.version && (k.wrote || !news.wrote) }) {
		s.knows = append(s.knows, news)
	}
}

// missed returns a version that the session had seen when a read began, and that v is a step back from.
func (c *Checker) missed(read Read, v *pgmodel.Version) *pgmodel.Version {
	if read.Session == nil {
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
	case r.SeemedSafe && read.Began >= r.Flushed()+bound && (c.NodesForget || r.Outlived(bound)) && !carries(read.Token, lost.version):
		return false // its token has shed the version, and was allowed to
	case c.ExcuseTwins && lost.wrote && r.ByTwin():
		return false
	case !r.Undone():
		return !r.Shard.Kind.Synchronous() || r.Copied && !r.Replicated // otherwise the write was never acknowledged, though a quorum had it
	}
	return true
}

// carries reports whether a token still has a part that stands for a version.
func carries(text []byte, v *pgmodel.Version) bool {
	parts, _ := token.Parse(nil, text)
	key, _ := token.EncodeKey(nil, []byte(v.Key.Name))
	return slices.ContainsFunc(parts, func(p token.Part) bool {
		sameLog := p.Shard == v.Record.Shard.Number && p.Incarnation == v.Record.Run && p.Position.Timeline == v.Record.Position().Timeline
		return sameLog && p.Position.LSN >= v.Record.End && (len(p.Key) == 0 || bytes.Equal(p.Key, key))
	})
}

// Place is a position in one shard's log.
type Place struct {
	Shard    *pgmodel.Shard
	Position wal.Position
	// Run is the one that it was given under, to a writer or else by a node.
	Run    token.Incarnation
	Writer bool
	// Recorded says that the store had recorded it.
	Recorded bool
	// Forgotten says that no running node knows the run, nor etcd.
	Forgotten bool
	// Watched says that a node saw it give way to the next.
	Watched bool
}

func (p Place) String() string {
	return fmt.Sprintf("%v of run %d (writer %t, recorded %t, forgotten %t, watched %t)", p.Position, p.Run, p.Writer, p.Recorded, p.Forgotten, p.Watched)
}

// looksDiscarded reports whether a place with no record is in one of the histories of journal/lost-limits.md.
func (p Place) looksDiscarded() bool {
	_, noted := p.Shard.Noted(p.Run)
	switch {
	case p.Run == 0:
		return false
	case !p.Writer && p.Shard.OfBriefSuccessor(p.Run, p.Position.LSN):
		return true
	case !noted:
		return p.Forgotten || !p.Writer && !p.Watched || p.Shard.CommittedInherited(p.Run)
	}
	return !p.Watched && p.Shard.RecoveredAfter(p.Run) && !p.Shard.HasRecordPast(p.Run, p.Position.LSN)
}

// mayBeReported reports whether a place may be called lost. For one that was recorded, nothing but the truth will do.
func (c *Checker) mayBeReported(p Place) bool {
	if p.Recorded {
		return !p.Shard.Remembers(p.Run, p.Position.LSN-1)
	}
	return p.Shard.MayHaveLost(p.Position) || !c.NoNeedlessAlarms && p.looksDiscarded()
}

// Lost judges the answer that the store has lost one of some places that the session held. The session
// has been told, and is no longer owed what was lost. What survived, it still is.
func (c *Checker) Lost(read Read, places []Place) {
	if !slices.ContainsFunc(places, c.mayBeReported) {
		c.Failf(ReadYourWrites, "a read of %s was told that a write was lost, but none can have been: %v", read.Key.Name, places)
		return
	}
	if s := read.Session; s != nil {
		wasLost := func(k knowledge) bool { return k.version.Record.Lost || k.version.Record.Regained > read.Began }
		s.knows, s.told = slices.DeleteFunc(s.knows, wasLost), c.loop.Now()
	}
}
