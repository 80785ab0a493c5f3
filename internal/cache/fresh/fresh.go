// Package fresh holds the rules that say whether an entry may answer a read. They do no I/O and read no clock. Only a hit by a scout's word takes a lock.
//
// An entry's row was true at some position between two LSNs, Lower and Upper. It answers a read only if:
//
//  1. It has not been dropped, by a failover, a schema change or a move of its bucket: see Locate.
//  2. It is known to have reflected every acknowledged write at some time in the last 2 s: see Evidence. That
//     time is its horizon. Usually the entry is tracked: the feed has brought every change since Lower, and any
//     change to this key would have replaced or removed it. It then has the shard's horizon, which each proof
//     moves on. After a gap in the feed, an older entry has only the horizon of the fill that read it.
//  3. If the read has a token, the entry is known to be current as far as the token's position. A horizon later than
//     the read's arrival does as well, and is the only thing that does for a strict read: see Satisfy.
//  4. If the read is strict, no failover that keeps a quorum's word can take the row back: see View.Certain.
//  5. If it says that there is no such row, or none besides those of its list, no other shard can have one: see DoubtsAbsence.
//
// Satisfy is the one door for rules 2 to 5. Every row and every absence passes it, from memory or from a fill, just before it is given.
// Package board knows in advance what it would say of a usual hit, and says nothing else: see post.go.
package fresh

import (
	"bytes"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A read, and all of its answer but the row.
type (
	Read = board.Read
	Pass = board.Pass
)

// Hit reports whether an entry may answer a read, and of which shard it is. The caller holds the entry's lock,
// or checks afterwards that the entry has not changed.
func (k *Knowledge) Hit(slot keyspace.Slot, meta *memory.Meta, r *Read, pass *Pass) (keyspace.Shard, bool) {
	id, usual := k.Board.Hit(slot, meta, r, pass)
	if !usual {
		return k.hitTheLongWay(slot, meta, r, pass)
	}
	if k.Audit != nil {
		k.Audit(k.dissent(slot, meta, r, id, pass))
	}
	return id, true
}

// dissent says how the long way's answer differs from the board's, if it does.
func (k *Knowledge) dissent(slot keyspace.Slot, meta *memory.Meta, r *Read, id keyspace.Shard, quick *Pass) error {
	var long Pass
	longID, ok := k.hitTheLongWay(slot, meta, r, &long)
	same := long.Status == quick.Status && long.FreshUntil == quick.FreshUntil && bytes.Equal(long.Token, quick.Token)
	if ok && longID == id && same && (r.Mode != read.Spanned || long.Span == quick.Span) {
		return nil
	}
	return fmt.Errorf("the board gave %s with token %q status %d and token %q until %d; the rules say %v, status %d and token %q until %d",
		string(r.Key), string(r.Token), quick.Status, string(quick.Token), quick.FreshUntil, ok, long.Status, string(long.Token), long.FreshUntil)
}

func (k *Knowledge) hitTheLongWay(slot keyspace.Slot, meta *memory.Meta, r *Read, pass *Pass) (keyspace.Shard, bool) {
	l, v := k.Locate(slot, r.Key, meta)
	if v == nil {
		return 0, false
	}
	var e Evidence
	if v.Evidence(r.Key, meta, &e); l.Satisfy(v, &e, r, pass) {
		return v.Shard, true
	}
	e, scouted := v.scoutedEvidence(meta, r.Key)
	return v.Shard, scouted && l.Satisfy(v, &e, r, pass)
}

// Locate returns the view of an entry's shard, or nil if the entry has been dropped. The caller
// holds the entry's lock, so no change that the view covers can still be on its way to the entry.
func (k *Knowledge) Locate(slot keyspace.Slot, key []byte, meta *memory.Meta) (*Layout, *View) {
	for {
		l := k.Layout()
		owner := l.Owner(slot, meta)
		if owner == nil {
			return l, nil
		}
		// The layout is published before any view that depends on it. So if the layout is still the same after
		// the view was loaded, the view is not from after a move of this bucket or the loss of this slot.
		if v := owner.Load(); l == k.Layout() {
			if !v.Keeps(key, meta) {
				return l, nil
			}
			return l, v
		}
	}
}

// Keeps reports whether an entry still counts: no drop of its shard or table covers it, and no failover has discarded its position.
func (v *View) Keeps(key []byte, meta *memory.Meta) bool {
	return meta.Generation >= v.cutoff(key, meta).Since && !v.Ceilings.Drops(meta) && (meta.Timeline == v.History.Timeline ||
		v.History.Contains(wal.Position{Timeline: meta.Timeline, LSN: meta.Upper}) || flaw.On(flaw.Fork))
}

// Tracks reports whether the feed has brought every change to an entry that the view keeps.
func (v *View) Tracks(key []byte, meta *memory.Meta) bool {
	return meta.Lower >= v.cutoff(key, meta).Floor
}

// Lower brings an entry's bounds down toward a position past its last change, as far as leaves it tracked.
func (v *View) Lower(key []byte, meta *memory.Meta, to wal.LSN) {
	to = max(to, v.cutoff(key, meta).Floor)
	meta.Lower, meta.Upper = min(meta.Lower, to), min(meta.Upper, to)
}

// Evidence is what can be proved of one value.
type Evidence struct {
	// The value reflects every commit up to through, and every write acknowledged before fresh.
	through wal.LSN
	fresh   clock.Instant
	// ownHorizon is the part of fresh that the value owes to its own fill.
	ownHorizon clock.Instant
	// version is a position that a session must not go back behind, once it has seen the value.
	version wal.Position
	// certain is as in protocol.Result.
	certain                bool
	absent, tooLarge, list bool
	// asked is when the origin was asked for the value, or zero if it comes from memory.
	asked clock.Instant
	// stored says that the value is the key's entry. If the feed has replaced it, lastsTo is just short of that commit's end.
	// That is no record's end, so it counts only for a span.
	stored  bool
	lastsTo wal.LSN
}

// OwnEvidence is what is known of a row from its fill alone.
func OwnEvidence(meta *memory.Meta, result *protocol.Result) *Evidence {
	return &Evidence{through: meta.Lower, fresh: meta.OwnHorizon, ownHorizon: meta.OwnHorizon, version: board.Version(meta),
		certain: result.Certain, absent: meta.Absent, tooLarge: meta.TooLarge, list: meta.List, asked: result.Asked}
}

// Backdate gives the value the version of an entry with lower bounds.
func (e *Evidence) Backdate(meta *memory.Meta) { e.version = board.Version(meta) }

// Evidence works out what is known of a stored entry: its OwnEvidence and, if it is tracked, the shard's position and horizon.
func (v *View) Evidence(key []byte, meta *memory.Meta, into *Evidence) {
	through, fresh := meta.Lower, meta.OwnHorizon
	if c := v.cutoff(key, meta); meta.Lower >= c.Floor {
		through = max(through, v.Applied)
		if v.Horizon > c.Proven {
			fresh = max(fresh, v.Horizon)
		}
	}
	// A hit would stall on the copy of a result that has just been written.
	into.through, into.fresh, into.ownHorizon, into.version = through, fresh, meta.OwnHorizon, board.Version(meta)
	into.absent, into.tooLarge, into.list, into.stored = meta.Absent, meta.TooLarge, meta.List, true
}

// Usable is how long a proof lets the node serve.
func (v *View) Usable() time.Duration {
	if v.Solo {
		return protocol.UsableAlone
	}
	return protocol.Usable
}

// Satisfy reports whether the evidence is enough for a read, and if so fills in the pass.
func (l *Layout) Satisfy(v *View, e *Evidence, r *Read, pass *Pass) bool {
	pass.FreshUntil = e.fresh.Add(v.Usable())
	if r.Arrived >= pass.FreshUntil && !flaw.On(flaw.Horizon) || l.Withholds(v) || l.AwaitsDefinition(v.Shard, r.Key) {
		return false
	}
	if fromMemory := e.asked == 0; fromMemory && r.Lasts > 0 && r.Arrived.Add(r.Lasts) >= pass.FreshUntil {
		return false // A fill is exempt, since the next might be no fresher.
	}
	if len(v.Disputed) > 0 && v.Disputed.Has(string(r.Key)) {
		return false
	}
	if (v.Bypass || l.Bypasses(r.Key)) && !e.readFor(r) {
		return false
	}
	if r.Mode == read.Spanned && !l.satisfySpan(v, e, r, &pass.Span) {
		return false
	}
	if r.Mode == read.Bounded || (len(r.Token) == 0 && !needsProof(r) && e.version.LSN <= v.Settled) {
		pass.Token = pass.Token[:0]
	} else if !l.satisfySession(v, e, r, pass) {
		return false
	}
	pass.Status = read.Found
	if e.absent || e.tooLarge || e.list {
		l.passOtherThanRow(e, r, pass)
	}
	return true
}

var rowTooLarge = fmt.Sprintf("the row is larger than %d bytes; leave its big columns out of the table's columns", origin.MaxRowBytes)

func (l *Layout) tooLarge(key []byte) string {
	name, _ := keyspace.TableName(string(key))
	table := l.Tables[name]
	if table == nil || !table.IsList() {
		return rowTooLarge
	}
	return fmt.Sprintf("the list has more than %d rows or %d bytes; raise max_rows of %s, give it an order and a limit that fits, or leave big columns out of its columns",
		table.MostRows, origin.MaxRowBytes, name)
}

// passOtherThanRow ends Satisfy for a value that is not one row. That a row or list is too large is an answer like any other:
// it is remembered until a change names its key, and given only while it is fresh enough for the read.
func (l *Layout) passOtherThanRow(e *Evidence, r *Read, pass *Pass) {
	switch doubt := l.DoubtsAbsence(r.Key); {
	case e.tooLarge:
		*pass = Pass{Status: read.Invalid, Reason: l.tooLarge(r.Key), Token: pass.Token[:0]}
	case doubt != "":
		*pass = Pass{Status: read.Refused, Cause: read.ShardProblem, Reason: doubt, Token: pass.Token[:0]}
	case e.absent:
		pass.Status = read.Absent
	}
}

// readFor reports whether the origin was read after a read arrived.
func (e *Evidence) readFor(r *Read) bool { return e.asked != 0 && e.asked >= r.Arrived }

// needsProof reports whether only a proof that is newer than the read answers it, whatever its token.
func needsProof(r *Read) bool { return r.Mode == read.Strict || r.Demand.Proved }

// satisfySession holds the evidence against the read's token or its strictness, and writes the next token.
func (l *Layout) satisfySession(v *View, e *Evidence, r *Read, pass *Pass) bool {
	if r.Mode == read.Strict && v.Quorum && !e.certain && e.version.LSN > v.Certain {
		return false
	}
	t, err := openSession(r)
	defer t.close()
	if err != nil || t.meets(l, v, lineage.Doubtful) {
		return false // Doubts or Demand says why
	}
	if t.settledBy(l, v, e) {
		t.settle(l, v, max(e.through, e.version.LSN))
	} else if needsProof(r) || t.need(l, v, e.through) != 0 || t.missesMove(l, v, e.fresh) {
		return false
	}
	t.remember(l, v, e.version)
	pass.Token = t.text(l, pass.Token[:0])
	return true
}
