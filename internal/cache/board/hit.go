package board

import (
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/span"
)

// Read is what the rules need to know of a read.
type Read struct {
	Key, Token []byte
	Mode       read.Mode
	// Arrived is a reading of the clock taken after the request was received.
	Arrived clock.Instant
	// Lasts is how long after that an answer from memory must stay within the staleness bound. Only a watch asks for any time.
	Lasts time.Duration
	// Demand counts only for a Spanned read.
	Demand span.Demand
	// Rechecked says that the node has had a proof since it stored the key's entry. It counts only for a read with a Demand.
	Rechecked bool
}

// Pass is all of a read's answer but the row. Token's buffer is reused.
type Pass struct {
	Status read.Status
	// Cause and Reason explain a status other than Found and Absent. A fresher value would fare no better.
	Cause  read.Cause
	Reason string
	Token  []byte
	// FreshUntil is when the answer stops being within the staleness bound.
	FreshUntil clock.Instant
	// Scratch, if set, spares a read with a token the borrowing of one.
	Scratch *Scratch
	// Span is set only for a Spanned read.
	Span span.Span
}

// Hit reports whether the board shows that an entry answers a read, with Found or Absent, and of which shard it is.
//
// The caller holds the entry's lock, or checks afterwards that the entry has not changed. Otherwise:
//
//  1. It copies version 1 of a row.
//  2. The node applies version 2, and posts position 200.
//  3. Hit finds that position, and version 1 passes a token for 200.
func (b *Board) Hit(slot keyspace.Slot, meta *memory.Meta, r *Read, pass *Pass) (keyspace.Shard, bool) {
	if r.Mode == read.Strict || meta.TooLarge {
		return 0, false
	}
	layout := b.open()
	route := b.routes[meta.Bucket].get()
	own := b.listed(route.shard())
	if own == nil || meta.Generation < route.since() || !b.holds(slot, meta.Generation) {
		return 0, false
	}

	record := own.open()
	horizon := own.horizon.get()
	if !own.served() || !own.survives(meta) {
		return 0, false
	}
	if !own.cutoff.spares(meta, horizon) || !own.tables.spare(r.Key, meta, horizon) || !b.barred.spare(r.Key, meta, horizon) {
		return 0, false
	}
	pass.FreshUntil = max(horizon, meta.OwnHorizon).Add(own.usable.get())
	if r.Arrived.Add(r.Lasts) >= pass.FreshUntil {
		return 0, false
	}
	if r.Mode == read.Bounded || len(r.Token) == 0 && meta.Upper <= own.settled.get() {
		pass.Token = pass.Token[:0]
	} else if !b.passSession(route.shard(), own, meta, r, pass) {
		return 0, false
	}
	if r.Mode == read.Spanned && !own.span(route.shard(), meta, r, &pass.Span) {
		return 0, false
	}
	pass.Status = read.Found
	if meta.Absent {
		pass.Status = read.Absent
	}
	return route.shard(), record.held() && layout.held()
}
