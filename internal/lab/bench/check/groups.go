package check

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// Group is rows that every commit writes together, each time with the next rev. So unequal revs are half of a commit.
type Group struct {
	IDs []trips.ID

	mu sync.Mutex
	// begun counts the commits that were tried, and acks has the last few seconds' that were acknowledged, and one before.
	begun trips.Rev
	acks  []groupAck
}

type groupAck struct {
	rev trips.Rev
	at  time.Duration
}

// groupBound is the staleness bound, and groupMemory outlasts that and any read.
const groupBound, groupMemory = 2 * time.Second, 10 * time.Second

// Writing comes before each commit.
func (g *Group) Writing() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.begun++
}

// Acknowledged follows one that succeeded.
func (g *Group) Acknowledged(rev trips.Rev, now time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.acks) > 1 && now-g.acks[1].at > groupMemory {
		g.acks = g.acks[1:]
	}
	g.acks = append(g.acks, groupAck{rev, now})
}

// allowed returns the revs that a read may show.
func (g *Group) allowed(start time.Duration) (least, most trips.Rev) {
	g.mu.Lock()
	defer g.mu.Unlock()
	least = trips.Loaded.Rev
	for _, ack := range g.acks {
		if ack.at >= start-groupBound {
			break
		}
		least = max(least, ack.rev)
	}
	return least, trips.Loaded.Rev + g.begun
}

// GroupRead is a way to read a group.
type GroupRead string

// A Snapshot's revs must be equal, and those of CausalGets, which are made in order, must never fall. A MultiGet may be torn.
const (
	Snapshot   GroupRead = "snapshot"
	CausalGets GroupRead = "causal"
	MultiGet   GroupRead = "multi_get"
)

// GroupAnswered judges the rows of one call, and reports whether they differ in their revs.
func (c *Checker) GroupAnswered(g *Group, how GroupRead, start time.Duration, rows [][]byte) (torn bool) {
	least, most := g.allowed(start)
	revs := make([]trips.Rev, len(g.IDs))
	for i, id := range g.IDs {
		row, err := trips.Parse(rows[i])
		revs[i] = row.Rev
		switch {
		case err != nil || row.Rev > most || !c.Content.Is(row, id, trips.Version{Rev: row.Rev, Body: trips.Loaded.Body}):
			c.Report(NeverWritten, fmt.Sprintf("a %s read at %v gave %s as %.80q", how, start, id.CacheKey(), rows[i]))
		case row.Rev < least && !c.Lossy:
			c.Report(BoundedStaleness, fmt.Sprintf("a %s read at %v gave %s at rev %d, and %d was acknowledged over 2 s before", how, start, id.CacheKey(), row.Rev, least))
		}
	}
	torn = slices.Min(revs) != slices.Max(revs)
	if how == Snapshot && torn {
		c.Report(TornSnapshot, fmt.Sprintf("a snapshot at %v of %s and its partners has the revs %v", start, g.IDs[0].CacheKey(), revs))
	} else if how == CausalGets && !slices.IsSorted(revs) {
		c.Report(CausalReads, fmt.Sprintf("causal reads from %v of %s and its partners had the revs %v", start, g.IDs[0].CacheKey(), revs))
	}
	return torn
}
