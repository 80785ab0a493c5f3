package board

import (
	"bytes"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// LongToken is the length past which a token is not tried until it has been shortened.
const LongToken = 8 * token.CompactBytes

// passSession reports whether a tracked entry satisfies the read's token, and writes the next one. It takes only a
// token all of whose parts are plainly on the logs that the node follows. Any other may have a loss to report.
// Every part of the entry's shard binds it here, whatever key that names. So a look-up needs no rule of its own.
func (b *Board) passSession(id keyspace.Shard, own *Record, meta *memory.Meta, r *Read, pass *Pass) bool {
	if len(r.Token) > LongToken {
		return false
	}
	s := pass.Scratch
	if s == nil {
		s = scratches.Get().(*Scratch)
		defer scratches.Put(s)
	}
	if !s.parse(r.Token) {
		return false
	}
	// A part is rewritten if it is resolved or added.
	dropped, rewritten := partSet(0), false
	s.kept = s.kept[:0]
	for i := range s.parsed {
		s.kept = append(s.kept, s.parsed[i])
		part := &s.kept[len(s.kept)-1]
		var implied, satisfied bool
		if part.Shard == id {
			known := own.knows(part, r.Arrived)
			asks := own.asks(part)
			implied, satisfied = asks <= own.settled.get(), known && own.reaches(meta, part, asks)
		} else {
			implied, satisfied = b.passElsewhere(own, part, r)
		}
		if !satisfied {
			return false
		}
		if implied { // by the staleness bound
			s.kept, dropped = s.kept[:len(s.kept)-1], dropped|1<<i
		} else if part.Kind != s.parsed[i].Kind {
			rewritten = true
		}
	}

	// The session must not go back behind the value that it is about to see.
	if version := Version(meta); version.LSN > own.settled.get() {
		seen, placed := own.place(id, version)
		if !placed {
			return false
		}
		s.key, _ = token.EncodeKey(s.key[:0], r.Key)
		seen.Key = s.key
		if !Remembers(s.kept, &seen, version.LSN) {
			s.kept, rewritten = append(s.kept, seen), true
		}
	}
	if rewritten {
		pass.Token = AppendToken(pass.Token[:0], s.kept, r.Token, true)
	} else {
		pass.Token = s.appendRest(pass.Token[:0], dropped)
	}
	return true
}

// Version is the position that a session must not go back behind, once it has seen an entry.
func Version(meta *memory.Meta) wal.Position {
	if flaw.On(flaw.ListToken) && meta.List {
		return wal.Position{Timeline: meta.Timeline}
	}
	if flaw.On(flaw.UpperBound) {
		return wal.Position{Timeline: meta.Timeline, LSN: meta.Lower}
	}
	return wal.Position{Timeline: meta.Timeline, LSN: meta.Upper}
}

// Remembers reports whether some part already says that the session has seen a version of the key that another names.
// A writer's part does not: it may lie past a commit of another's that the primary has yet to show, and rollout waits only for what was seen.
func Remembers(parts []token.Part, seen *token.Part, version wal.LSN) bool {
	for i := range parts {
		p := &parts[i]
		sameShard := p.Shard == seen.Shard && p.Badge == seen.Badge && p.Epoch >= seen.Epoch
		sameLog := p.Incarnation == seen.Incarnation && p.Position.Timeline == seen.Position.Timeline
		counts := p.Seen() || (flaw.On(flaw.Replace) && p.Exact)
		if sameShard && sameLog && counts && p.Position.LSN >= version && (len(p.Key) == 0 || bytes.Equal(p.Key, seen.Key)) {
			return true
		}
	}
	return false
}

// AppendToken compacts a read's parts, and appends their text. Changed says that they are no longer those of the token that it brought.
func AppendToken(dst []byte, parts []token.Part, brought []byte, changed bool) []byte {
	if len(parts) == 0 {
		return dst
	}
	compact := token.Compact(parts)
	same := !changed && len(compact) == len(parts)
	if same && len(brought) <= token.CompactBytes {
		return append(dst, brought...)
	}
	return token.Append(dst, compact)
}

// passElsewhere reports whether a part of another shard asks nothing of the read, and whether the staleness bound implies it.
func (b *Board) passElsewhere(own *Record, part *token.Part, r *Read) (implied, ok bool) {
	other := b.listed(part.Shard)
	if other == nil {
		return false, false
	}
	record := other.open()
	// That shard may have taken the key, in a move that this node has not heard of.
	unheardMove := part.Epoch > other.standing.epoch.get()
	// Or the key has come from there, after a failover that this node has not heard of.
	unheardLoss := part.Epoch < own.standing.epoch.get() && other.confirmed.get() < own.factsAt.get()
	ok = !unheardMove && !unheardLoss && other.knows(part, r.Arrived)
	ok = ok && (!r.Mode.IsCausal() || other.followedTo(part, own.horizon.get()))
	// A take can come between a ticket and a write, so only a commit's epoch tells.
	resolved := part.Kind == token.Committed
	asks := other.asks(part)
	epochIsFinal := !part.IsTicket() || (resolved && asks != wal.Never)
	ok = ok && (epochIsFinal || asks <= other.applied.get())
	return asks <= other.settled.get(), ok && record.held()
}

// asks returns how far a read must reflect the log for a part. It resolves a ticket whose commit is listed.
func (r *Record) asks(part *token.Part) wal.LSN {
	if part.IsTicket() {
		return r.progress.end(part)
	}
	return part.Asks()
}

// knows reports whether all that a part stands for lies at or below its position, on the log that the node follows.
func (r *Record) knows(part *token.Part, arrived clock.Instant) bool {
	ours := (part.Badge == 0 || part.Badge == r.badge.get()) && (part.Database == 0 || part.Database == r.database.get())
	if !r.usual.get() || !ours || part.Epoch < r.standing.seizedBelow.get() {
		return false
	}
	at, current := part.Position, part.Incarnation == r.current.get()
	if part.Open() {
		return current && !part.Unread()
	}
	flushed := part.Asks()
	if part.IsTicket() {
		flushed = max(part.Mark(), part.End)
	}
	// A primary that no longer has what it had flushed was rolled back, memory and all.
	if rolledBack := flushed > r.held.get() && r.seen.get() >= arrived; rolledBack && current && part.Exact {
		return false
	}
	for i := range r.runCount.upTo(MaxRuns) {
		run := &r.runs[i]
		named := run.name.get() == part.Incarnation || (run.readersName.get() == part.Incarnation && !part.Exact)
		if named && run.timeline.get() == at.Timeline {
			return run.has(at.LSN, part.Exact) && run.since.get() <= part.Place().LSN
		}
	}
	return false
}

func (r *run) has(at wal.LSN, exact bool) bool {
	end := &r.kept
	if exact {
		end = &r.wrote
	}
	return r.since.get() <= at && at <= end.get()
}

// reaches reports whether a tracked entry is current as far as a part asks: see fresh.View.Reach and lineage.Log.HasListed.
func (r *Record) reaches(meta *memory.Meta, part *token.Part, asks wal.LSN) bool {
	through := max(meta.Lower, r.applied.get())
	return asks < through || (asks == through && (!r.byPrimary.get() || part.Kind == token.Committed))
}

// place returns the part for a position, in the name of the last run of its timeline, if that is known to have it.
func (r *Record) place(id keyspace.Shard, at wal.Position) (token.Part, bool) {
	for i := range r.runCount.upTo(MaxRuns) {
		if run := &r.runs[i]; run.timeline.get() == at.Timeline {
			part := token.Part{Shard: id, Badge: r.badge.get(), Epoch: r.standing.epoch.get(), Position: at, Incarnation: run.readersName.get()}
			return part, run.has(at.LSN, false)
		}
	}
	return token.Part{}, false
}
