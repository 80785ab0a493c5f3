// Package span decides whether the answers for several keys are one snapshot, and which to read again if not.
// Nodes and the Go client run the same rules. They do no I/O and read no clock.
//
// Each answer comes with its Span: the positions of its shard's log at which its value is true. Answers are a snapshot if:
//
//  1. Those of one shard are on one Log, and their spans share a position.
//  2. None is Ahead of its node's feed.
//  3. If they are of several shards, no bucket can have moved between two of those unnoticed: see Span.Quiet.
//
// The rules only choose among answers. Each answer has passed the node's usual checks of the staleness bound and the token.
package span

import (
	"time"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Log names the log that a node follows. Positions of two logs cannot be compared, since a failover or a restore reuses them.
type Log struct {
	Database token.Database
	Timeline wal.Timeline
	// Run is zero if the node has yet to hear from the timeline's primary. Two such logs may differ.
	Run token.Incarnation
	// Catalog counts too, since a primary flushes DDL before it shows it. One node may reach that position under the old catalog, and another under the new.
	Catalog origin.Fingerprint
}

// Is reports whether two logs are known to be the same.
func (l Log) Is(other Log) bool { return (l == other && l.Run != 0) || flaw.On(flaw.SpanLog) }

// Span says where a value is true.
type Span struct {
	Shard keyspace.Shard
	Log   Log
	// The value reflects no commit past From, and every commit up to Through. A fill's From can lie past its Through.
	From, Through wal.LSN
	// Epoch is the last ownership epoch that the node has heard from the shard, and Quiet how long before the read it heard of any change.
	// A move carries part of a transaction to another shard, whose rows then do not wait for the rest:
	//
	//  1. A commit on shard A writes x and y. Then x moves to shard B.
	//  2. One node reads x from B, and has the commit. Another, whose feed of A is late, has the y from before it.
	Epoch keyspace.Epoch
	Quiet time.Duration
	// Ahead says that the node has not followed the shard as far as From. It may have yet to hear of a move or a migration that the value reflects.
	Ahead bool
}

// settling is how long after a move every answer reflects it: the staleness bound, and room for clocks that run apart or are read coarsely.
const settling = 2500 * time.Millisecond

// followsMove reports whether a read that began with the snapshot may have missed the last change that the span's node heard of.
func (s *Span) followsMove(elapsed time.Duration) bool {
	return s.Quiet < settling+elapsed && !flaw.On(flaw.SpanMoves)
}

func (s *Span) ahead() bool { return s.Ahead && !flaw.On(flaw.SpanAhead) }

// Demand is what a snapshot asks of a key that it reads again. The zero Demand asks nothing.
type Demand struct {
	// At, unless zero, asks for the value at that position of Log, or failing that a later one that is not Ahead. A node on another log ignores it.
	Log Log
	At  wal.LSN
	// Proved asks for a proof that is newer than the read.
	Proved bool
}

// Position returns how far an answer from a log must be true, or zero.
func (d *Demand) Position(on Log) wal.LSN {
	if d.At != 0 && d.Log.Is(on) {
		return d.At
	}
	return 0
}

// Allows reports whether a span is as far on as the demand asks.
func (d *Demand) Allows(s *Span) bool {
	at := d.Position(s.Log)
	return at == 0 || (s.Through >= at && !s.ahead())
}

// overlap is what the spans of one shard have in common.
type overlap struct {
	shard         keyspace.Shard
	log           Log
	from, through wal.LSN
	// several says that there is more than one span, and mixed that their logs are not known to be the same.
	several, mixed bool
}

// holds reports whether the values were all true at one position. A lone value was true somewhere.
func (o *overlap) holds() bool { return !o.several || (!o.mixed && o.from <= o.through) }

// overlaps has one element for each shard.
type overlaps []overlap

func (all overlaps) of(shard keyspace.Shard) *overlap {
	for i := range all {
		if all[i].shard == shard {
			return &all[i]
		}
	}
	return nil
}

func (all *overlaps) add(s *Span) {
	o := all.of(s.Shard)
	if o == nil {
		*all = append(*all, overlap{shard: s.Shard, log: s.Log, from: s.From, through: s.Through})
		return
	}
	o.from, o.through = max(o.from, s.From), min(o.through, s.Through)
	o.several, o.mixed = true, o.mixed || !o.log.Is(s.Log)
}
