// Package check judges a simulation by the five promises.
//
// It sees what an outsider with a perfect clock would: acknowledgements, reads and their answers, queries at the
// members, and the store's own history. It states the staleness bound itself, and asks the tier nothing.
// What the tier's tokens give away is Evidence, which can withdraw an excuse and never grants one.
//
// A write that a promotion or a restore discarded is no longer owed to anyone, and may be served for as long
// as a stale value may. A session that has seen one must be told. An alarm to any other session is needless, and is counted.
package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

const bound = 2 * time.Second

// Promise names what a violation breaks.
type Promise string

// The promises. Recovery, Interlock and Answers are what they take for granted.
const (
	ReadYourWrites   Promise = "read-your-writes"
	BoundedStaleness Promise = "bounded staleness"
	OriginLimit      Promise = "origin limit"
	Harmless         Promise = "no harm to the store"
	StrictReads      Promise = "strict reads"
	Snapshots        Promise = "snapshots"
	CausalReads      Promise = "causal reads"
	// Answers is that each read is answered once, with a value that was durably the key's.
	Answers Promise = "real answers"
	// Interlock is that a server acknowledges only the writes that the tier is watching.
	Interlock Promise = "the interlock"
	// Recovery is that the tier serves from memory again once the faults end.
	Recovery Promise = "recovery"
)

// Violation is a broken promise.
type Violation struct {
	Promise Promise
	At      virtual.Time
	Detail  string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s, at %v: %s", v.Promise, v.At, v.Detail) }

// Checker follows one simulation, as the store's Observer and through the clients' reads.
type Checker struct {
	// Violation is the first one found.
	Violation *Violation
	// NodesForget says that nodes may start after a restore. They may shed a part before they hear of it.
	NodesForget bool
	// NodesAway says that some node has been killed, paused, or cut off from the others or from a member.
	NodesAway bool
	// Tolerated is the least doubt under which a needless alarm is only counted. Under less it is a violation.
	Tolerated Doubt
	// Needless counts the needless alarms.
	Needless Alarms
	// ExcuseTwins says that writers' tokens name no run, as past timeline 99,999. One is then the same on the primary and on its twin.
	ExcuseTwins bool

	loop        *virtual.Loop
	originLimit int
	// originReads has the times of each shard's reads in the last second.
	originReads map[*pgmodel.Shard][]virtual.Time
	// acknowledged and strictlyRead say when each key's versions became owed to later reads.
	acknowledged, strictlyRead map[*pgmodel.Key][]moment
}

type moment struct {
	at      virtual.Time
	version *pgmodel.Version
}

// New returns a checker for shards that all have one origin limit.
func New(loop *virtual.Loop, originLimit int) *Checker {
	return &Checker{
		Tolerated: Twins, loop: loop, originLimit: originLimit, originReads: map[*pgmodel.Shard][]virtual.Time{},
		acknowledged: map[*pgmodel.Key][]moment{}, strictlyRead: map[*pgmodel.Key][]moment{},
	}
}

// Failf records a violation.
func (c *Checker) Failf(promise Promise, format string, args ...any) {
	if c.Violation == nil {
		c.Violation = &Violation{promise, c.loop.Now(), fmt.Sprintf(format, args...)}
	}
}

// Acknowledged notes that a commit's versions are owed from now on.
func (c *Checker) Acknowledged(record *pgmodel.Record) {
	for _, v := range record.Versions {
		c.acknowledged[v.Key] = append(c.acknowledged[v.Key], moment{c.loop.Now(), v})
	}
}

// OriginRead holds a shard to its limit in every second, wherever that starts.
func (c *Checker) OriginRead(shard *pgmodel.Shard) {
	reads := append(c.originReads[shard], c.loop.Now())
	for c.loop.Now()-reads[0] >= time.Second {
		reads = reads[1:]
	}
	c.originReads[shard] = reads
	if len(reads) > c.originLimit {
		c.Failf(OriginLimit, "shard %d had %d reads in a second, over its limit of %d", shard.Number, len(reads), c.originLimit)
	}
}

// WroteBeside records a write that the tier cannot know of.
func (c *Checker) WroteBeside(m *pgmodel.Member) {
	c.Failf(Interlock, "%s acknowledged a write, though no keeper may admit it", m.Name)
}

// Harmed records harm to the store.
func (c *Checker) Harmed(shard *pgmodel.Shard, how string) {
	c.Failf(Harmless, "shard %d: %s", shard.Number, how)
}

// Read is a read as its client began it.
type Read struct {
	Key    *pgmodel.Key
	Began  virtual.Time
	Strict bool
	Causal bool
	// Session is nil for a read without a token.
	Session *Session
	// Abandoned says that the session has given up on the read, so the answer neither binds it nor tells it anything.
	Abandoned bool
	// Evidence may be nil.
	Evidence Evidence
	// Forfeits says that the session has used a ticket in a way that allows an alarm.
	Forfeits bool
}

// Evidence is what the tokens of a read and of its answer give away. It only ever makes the judge stricter.
type Evidence interface {
	// Carries reports whether the read's token still had a part that stands for a version.
	Carries(*pgmodel.Version) bool
	// Fits reports whether an alarm can be down to a doubt about a shard, going by the parts that its answer took out of the token.
	Fits(*pgmodel.Shard, Doubt) bool
}

// bindsSession reports whether the answer concerns a session.
func (r Read) bindsSession() bool { return r.Session != nil && !r.Abandoned }

// Found judges an answer with a row. version is nil if the row is none that was ever written.
func (c *Checker) Found(read Read, version *pgmodel.Version) {
	if version == nil || version.Key != read.Key {
		c.Failf(Answers, "%s returned a row that it never had", read.Key.Name)
		return
	}
	c.judge(read, []*pgmodel.Version{version})
}

// Absent judges an answer without a row, which may stand for any of the key's deletions.
func (c *Checker) Absent(read Read) {
	candidates := slices.DeleteFunc(slices.Clone(read.Key.Versions), func(v *pgmodel.Version) bool { return !v.Absent })
	if len(candidates) == 0 {
		c.Failf(Answers, "%s was called absent, which it never was", read.Key.Name)
		return
	}
	c.judge(read, candidates)
}

// judge accepts an answer if one of the versions that it may stand for keeps every promise.
func (c *Checker) judge(read Read, candidates []*pgmodel.Version) {
	newest := candidates[len(candidates)-1]
	candidates = slices.DeleteFunc(candidates, func(v *pgmodel.Version) bool {
		promise, _ := c.objection(read, v)
		return promise != ""
	})
	if len(candidates) == 0 {
		promise, why := c.objection(read, newest)
		c.Failf(promise, "a read of %s that began at %v returned %s, %s", read.Key.Name, read.Began, describe(newest), why())
		return
	}
	c.noteSeen(read, candidates)
}

// noteSeen takes the versions that an answer may stand for, oldest first. The reader is owed no more than the least of them.
func (c *Checker) noteSeen(read Read, candidates []*pgmodel.Version) {
	seen := candidates[0]
	if slices.ContainsFunc(candidates, func(v *pgmodel.Version) bool { return !v.Follows(seen) }) {
		return
	}
	if read.bindsSession() {
		read.Session.saw(read, seen, c.loop.Now())
	}
	if read.Strict {
		c.strictlyRead[read.Key] = append(c.strictlyRead[read.Key], moment{c.loop.Now(), seen})
	}
}

// objection returns the promise that answering with v would break, if any.
func (c *Checker) objection(read Read, v *pgmodel.Version) (Promise, func() string) {
	if !v.Record.Servable() {
		return Answers, func() string { return "which no replica has" }
	}
	if owed := latest(c.acknowledged[read.Key], read.Began-bound); owed.missedBy(v) {
		return BoundedStaleness, owed.explain("acknowledged")
	}
	if at, ok := v.Record.Superseded(); ok && at <= read.Began-bound {
		return BoundedStaleness, func() string { return fmt.Sprintf("though a newer primary acknowledged a write at %v", at) }
	}
	if owed := c.missed(read, v); owed != nil {
		return ReadYourWrites, func() string { return "though its session had " + describe(owed) }
	}
	if seen, owed := c.missedCause(read, v); owed != nil {
		return CausalReads, func() string {
			return "though its session had " + describe(seen) + " of " + seen.Key.Name + ", which came with or after " + describe(owed)
		}
	}
	if !read.Strict {
		return "", nil
	}
	if owed := latest(c.acknowledged[read.Key], read.Began); owed.missedBy(v) {
		return StrictReads, owed.explain("acknowledged")
	}
	if owed := latest(c.strictlyRead[read.Key], read.Began); owed.missedBy(v) {
		return StrictReads, owed.explain("strictly read")
	}
	return "", nil
}

// latest returns the newest version that was owed before a time and has not been lost since.
func latest(moments []moment, before virtual.Time) (newest moment) {
	for _, m := range moments {
		if r := m.version.Record; max(m.at, r.Regained) < before && !r.Lost && (newest.version == nil || m.version.Number > newest.version.Number) {
			newest = m
		}
	}
	return newest
}

func (m moment) missedBy(v *pgmodel.Version) bool { return m.version != nil && !v.Follows(m.version) }

func (m moment) explain(how string) func() string {
	return func() string { return fmt.Sprintf("though %s was %s at %v", describe(m.version), how, m.at) }
}

func describe(v *pgmodel.Version) string {
	r := v.Record
	text := fmt.Sprintf("v%d (shard %d, %v", v.Number, r.Shard.Number, r.Position())
	if v.Absent {
		text += ", absent"
	}
	if r.Lost {
		text += ", lost"
	}
	return text + ")"
}
