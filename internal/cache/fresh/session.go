package fresh

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// session is one read's token, parsed into parts. Each part names a position in one shard's log, and perhaps a key.
//
// A row satisfies a part in either of two ways. It is known to be current as far as the part's position. Or its horizon
// is later than the read's arrival, so that it reflects whatever the session did before. The second way does not
// look at the position at all. So it also serves strict reads, and tokens whose positions are of an unknown log or never come.
type session struct {
	read  Read
	parts []token.Part
	// changed says that parts is no longer what the read's token spells.
	changed bool
	// key is the read's key as parts spell it, once spelling has been called.
	key []byte
}

var sessions = sync.Pool{New: func() any { return new(session) }}

func openSession(r *Read) (t *session, err error) {
	t, _ = sessions.Get().(*session)
	t.read, t.changed, t.key = *r, false, t.key[:0]
	t.parts, err = token.Parse(t.parts[:0], r.Token)
	return t, err
}

func (t *session) close() {
	t.read = Read{}
	clear(t.parts)
	sessions.Put(t)
}

// spelling returns the read's key as parts spell it, or nothing if it is too long for one.
func (t *session) spelling() []byte {
	if len(t.key) == 0 {
		t.key, _ = token.EncodeKey(t.key, t.read.Key)
	}
	return t.key
}

// names reports whether a part names the read's key.
func (t *session) names(part *token.Part) bool {
	return len(part.Key) > 0 && bytes.Equal(part.Key, t.spelling())
}

// covers reports whether a part names no key, the read's, or one that may have the same rows. Any part covers a causal read.
func (t *session) covers(l *Layout, part *token.Part) bool {
	causal := t.read.Mode.IsCausal() && !flaw.On(flaw.CausalKeys)
	return causal || len(part.Key) == 0 || t.names(part) || l.mayShareRows(part, t.read.Key)
}

// concerns reports whether a part speaks for the read's key. A writer's misspelt key might mean
// any key, so it stands for its whole shard.
func (t *session) concerns(l *Layout, part *token.Part) bool {
	if t.covers(l, part) {
		return true
	}
	key, _ := token.DecodeKey(nil, part.Key)
	_, err := l.Bucket(string(key))
	return err != nil
}

// need returns the position that the token demands of the key's shard, given that a value
// reaches have: Never if no position will do, and zero if have is enough.
func (t *session) need(l *Layout, v *View, have wal.LSN) (need wal.LSN) {
	if flaw.On(flaw.Token) {
		return 0
	}
	for i := range t.parts {
		part := &t.parts[i]
		asks := part.Asks()
		if l.lostWithShard(part, nil) {
			continue // It stays until its own key is read, and asks nothing of others.
		} else if l.alien(part) || l.View(part.Shard) == nil && l.leftBehind(part, nil) {
			if t.covers(l, part) && l.aliens.recent(part, t.read.Arrived) {
				return wal.Never
			}
			continue
		} else if l.View(part.Shard) == nil {
			return wal.Never // any read waits, so that any can shed it: see UnknownParts
		} else if part.Shard != v.Shard {
			// That shard may have taken the key, in a move that this node has not heard of.
			asks = wal.Never
			if l.knowsMovesBefore(part, t.read.Arrived) || flaw.On(flaw.Epoch) {
				continue
			}
		} else if f, _ := v.Judge(part, t.read.Arrived); f == lineage.Foreign {
			return wal.Never // any read settles it, or it would stay until its own key is read
		} else if f != lineage.Familiar {
			asks = wal.Never
		} else if part.Open() && asks > max(have, v.Applied) && !v.Solo {
			// Its position may never come. A lone primary answers any such demand with a proof, and is spared a new connection.
			asks = wal.Never
		} else if asks = v.Asks(part); !v.HasListed(part) {
			asks = v.Reach(asks)
		}
		// Any read lowers an open part, or it would stay until its own key is read.
		if asks > max(have, need) && (part.Unread() || t.concerns(l, part)) {
			need = asks
		}
	}
	return need
}

// knowsMovesBefore reports whether the node has heard of every bucket that a part's shard had when the part was made.
// A restore or a failover lets a shard use an epoch again, so that of a log which the node does not know says nothing.
func (l *Layout) knowsMovesBefore(part *token.Part, arrived clock.Instant) bool {
	if part.Epoch > l.Epoch(part.Shard) {
		return false
	}
	written := l.View(part.Shard)
	f, _ := written.Judge(part, arrived)
	return f == lineage.Lost || (f == lineage.Familiar && (!part.IsTicket() || l.knowsMovesOf(part, written)))
}

// demand returns the position that the read waits for, which is Never if only a new proof will do.
func (t *session) demand(l *Layout, v *View) wal.LSN {
	// The value may be as stale as the bound allows.
	if needsProof(&t.read) || t.missesMove(l, v, t.read.Arrived.Add(-v.Usable())) {
		return wal.Never
	} else if t.read.Mode == read.Spanned {
		return max(t.need(l, v, 0), v.spanNeed(t.read.Demand.Position(v.SpanLog())))
	}
	return t.need(l, v, 0)
}

// AwaitsDial reports whether a read that demands a new proof must also wait for a new connection to
// a lone member. The old connections may lead to a primary that its address has left.
//
// That includes a ticket whose transaction is not seen to have ended. If it is prepared, the next primary may have committed it.
func (v *View) AwaitsDial(demand wal.LSN, arrived clock.Instant) bool {
	return v.Solo && demand >= Unlisted && v.Lineage.Unanimous < arrived
}

// settledBy reports whether a value is fresh as of the read's arrival, and so has all that any
// session or strict read can have seen.
func (t *session) settledBy(l *Layout, v *View, e *Evidence) bool {
	if fresh := e.fresh >= t.read.Arrived && e.fresh >= t.provedSince(l) && !t.awaitsPrimary(l, v, e.fresh, e.through); !fresh || !v.Solo {
		return fresh
	}
	// What was proved before the node heard of this primary may be of one that the address had left.
	since := max(t.read.Arrived, v.BootedAt)
	if e.fresh < since || v.AwaitsDial(t.demand(l, v), t.read.Arrived) {
		return false
	}
	return t.read.Mode != read.Strict || e.ownHorizon >= since
}

// settle is called when a row was fresh as of the read's arrival. It moves the parts that name an unknown log, or a
// position beyond covered, to covered on the log that the node follows. Later reads then need no new proof.
func (t *session) settle(l *Layout, v *View, covered wal.LSN) {
	for i := len(t.parts) - 1; i >= 0; i-- {
		part := &t.parts[i]
		if part.Shard != v.Shard {
			continue
		}
		f, _ := v.Judge(part, t.read.Arrived)
		if part.Open() {
			if f != lineage.Alien && v.Lineage.Current != 0 && (f == lineage.Foreign || part.Asks() > covered) {
				part.Lower(covered)
				part.Incarnation, t.changed = v.Lineage.Current, true
			}
			continue
		}
		at := part.Position
		if part.IsTicket() && f != lineage.Foreign && !flaw.On(flaw.ProofResolves) {
			continue // Its transaction may commit after the proof.
		} else if part.IsTicket() {
			f = lineage.Foreign
		}
		if part.IsTicket() || !v.History.Contains(at) {
			at = wal.Position{Timeline: v.History.Timeline, LSN: covered}
		}
		if f != lineage.Familiar || part.Asks() > covered {
			at.LSN = min(at.LSN, covered)
		}
		if f == lineage.Alien || f == lineage.Familiar && at == part.Position || f != lineage.Foreign && !t.concerns(l, part) {
			continue
		}
		t.changed = true
		if f == lineage.Familiar && at.Timeline == part.Position.Timeline {
			part.Lower(at.LSN)
		} else if v.Place(part, at); at.LSN <= v.Settled && !l.leftBehind(part, nil) {
			// A node that knows no incarnation could not tell that from the part later.
			t.parts = slices.Delete(t.parts, i, i+1)
		}
	}
}

// remember keeps the session from going back behind the value that it is about to see.
func (t *session) remember(l *Layout, v *View, version wal.Position) {
	if version.LSN <= v.Settled {
		return
	}
	seen := token.Part{Shard: v.Shard, Badge: v.Badge, Epoch: l.Epoch(v.Shard), Key: t.spelling()}
	v.Place(&seen, version)
	if !board.Remembers(t.parts, &seen, version.LSN) {
		t.parts, t.changed = append(t.parts, seen), true
	}
}

// text writes the token out, less the parts that the staleness bound now implies.
func (t *session) text(l *Layout, dst []byte) []byte {
	kept := t.parts[:0]
	for i := range t.parts {
		part := &t.parts[i]
		if part.SpoilSalt() {
			t.changed = true
		}
		// What an open part stands for was committed before the node first saw it.
		if part.Unread() && !l.alien(part) && !l.aliens.recent(part, t.read.Arrived) {
			continue
		}
		v := l.View(part.Shard)
		if v != nil && v.SetApart(part) {
			t.changed = true
		}
		if t.carries(l, part) {
			kept = append(kept, *part)
		}
	}
	return board.AppendToken(dst, kept, t.read.Token, t.changed || len(kept) != len(t.parts))
}

// carries reports whether a part stays in the token. It resolves a ticket that does, if it can.
func (t *session) carries(l *Layout, part *token.Part) bool {
	v := l.View(part.Shard)
	if v == nil || l.leftBehind(part, nil) {
		return true // The epoch of a ticket's commit could hide the seizure that its own shows.
	} else if v.implies(part, t.read.Arrived) {
		return false
	}
	t.changed = v.Resolve(part, t.read.Arrived) || t.changed
	return true
}

// implies reports whether the staleness bound asks for all that a part does.
func (v *View) implies(part *token.Part, arrived clock.Instant) bool {
	if v.Asks(part) > v.Settled {
		return false
	}
	f, _ := v.Judge(part, arrived)
	if f != lineage.Foreign {
		return f == lineage.Familiar
	}
	// An unknown incarnation may be a later one.
	_, onHistory := v.History.End(part.Position.Timeline)
	return onHistory && v.Lineage.Unanimous >= arrived
}

// LongToken is the length past which a token is not tried until it has been shortened.
const LongToken = board.LongToken

// Shorten returns the token that a read waits with. That one is parsed at every try, on a thread
// that serves other reads too, so it must not have more parts than a session can come by.
func (l *Layout) Shorten(unknown *UnknownParts, r *Read) ([]byte, error) {
	most := token.MaxParts(len(l.Shards))
	if last := unknown.refused.Load(); last != nil && last.parts > most && bytes.Equal(last.text, r.Token) {
		return nil, last.refusal(most)
	}
	t, err := openSession(r)
	defer t.close()
	if err != nil {
		return nil, err
	}
	parts := token.Compact(t.parts)
	// Other stores may be larger. Only the token's length bounds their parts, to under a thousand.
	own := 0
	for i := range parts {
		if !l.alien(&parts[i]) {
			own++
		}
	}
	if own > most {
		last := &overgrown{bytes.Clone(r.Token), own}
		unknown.refused.Store(last)
		return nil, last.refusal(most)
	}
	return token.Append(nil, unknown.shed(l, parts, r.Arrived)), nil
}

// overgrown is a token of too many parts that do not merge.
type overgrown struct {
	text  []byte
	parts int
}

func (o *overgrown) refusal(most int) error {
	return fmt.Errorf("the token has %d parts that do not merge, and one of this cluster has at most %d; start a new session", o.parts, most)
}
