package rollout

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
)

// A ticket's position is only its mark, and its commit comes later. So no position shows that a server has it: the server
// must say how the ticket's transaction has ended. That counts only if its log reaches the mark, since a lost id is given out again.

// committedSQL lists those of some ids that have committed. To ask for the status of one from xmax on could fail.
const committedSQL = `(SELECT coalesce(string_agg(id::text, ' '), '') FROM unnest('{%s}'::xid8[]) id
  WHERE CASE WHEN id < pg_snapshot_xmax(pg_current_snapshot()) THEN pg_xact_status(id) = 'committed' END)`

// endings is what a server says of some tickets' transactions.
type endings struct {
	booted origin.ServerTime
	// oldest is the first that may be running.
	oldest    token.ID
	committed []token.ID
}

func askEndings(ctx context.Context, ask Primary, tickets []token.Part) (endings, error) {
	ids := make([]string, len(tickets))
	for i, part := range tickets {
		ids[i] = strconv.FormatUint(uint64(part.ID), 10)
	}
	var booted, oldest int64
	var committed string
	err := ask(ctx, "SELECT freshet.booted(), pg_snapshot_xmin(pg_current_snapshot())::text::bigint, "+fmt.Sprintf(committedSQL, strings.Join(ids, ",")), &booted, &oldest, &committed)
	return endings{origin.ServerTime(booted), token.ID(oldest), parseIDs(strings.Fields(committed))}, err
}

func parseIDs(texts []string) (ids []token.ID) {
	for _, text := range texts {
		if id, err := strconv.ParseUint(text, 10, 64); err == nil {
			ids = append(ids, token.ID(id))
		}
	}
	return ids
}

// shows reports whether later queries of the server see all that a ticket's transactions have committed, or ever will.
func (e endings) shows(part token.Part) bool {
	return part.ID < e.oldest || (part.Kind != token.Many && slices.Contains(e.committed, part.ID))
}

// hasEnded reports whether the primary's snapshot shows a ticket's transactions as ended.
func (r run) hasEnded(part token.Part) bool {
	ids := parseIDs(strings.FieldsFunc(r.snapshot, func(c rune) bool { return c == ':' || c == ',' }))
	if len(ids) < 2 {
		return false
	}
	next, running := ids[1], ids[2:]
	return part.ID < next && !slices.ContainsFunc(running, func(id token.ID) bool { return part.Oldest() <= id && id <= part.ID })
}

// ended returns a time by which a ticket's commit was logged, or the present if the primary has not said that it has ended.
// The first sighting of a ticket would not do, since that can precede the commit.
func (rs *runs) ended(part token.Part) (_ time.Time, known bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for _, r := range rs.past {
		if (r.has(part) || r.hasMark(part)) && r.hasEnded(part) {
			return r.at, true
		}
	}
	return time.Now(), false
}

// askIfUnended waits for no answer. Without it a session would stay off all replicas until somebody queried the ticket's shard.
func (p *primary) askIfUnended(ctx context.Context, part token.Part) {
	if _, known := p.runs.ended(part); !known {
		p.running.join(ctx, time.Now().Add(-lookInterval))
	}
}

// commits are transactions of earlier runs that one run of a primary has called committed. All of that run's answers share them.
type commits struct {
	mu  sync.Mutex
	ids map[token.ID]bool
	// done has, for some of those runs, an id below which the database has the end of every transaction.
	done map[token.Incarnation]token.ID
}

// maxCommits bounds them. To forget one only costs a question.
const maxCommits = 1 << 16

func (c *commits) add(ids []token.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ids == nil || len(c.ids) > maxCommits {
		c.ids = map[token.ID]bool{}
	}
	for _, id := range ids {
		c.ids[id] = true
	}
}

func (c *commits) addDone(of token.Incarnation, below token.ID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.done == nil {
		c.done = map[token.Incarnation]token.ID{}
	}
	c.done[of] = max(c.done[of], below)
}

// vouchFor reports whether the database has all that a ticket's transactions committed, given that it has the mark.
func (c *commits) vouchFor(part token.Part) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return part.ID < c.done[part.Incarnation] || (part.Kind != token.Many && c.ids[part.ID])
}

// hasMark reports whether a ticket is of an earlier run, whose log this database has up to the mark.
func (r run) hasMark(part token.Part) bool {
	note, _, intact := r.endedRun(part)
	return intact && part.Mark() <= note.Reach
}

// keepsTicket is keeps for a ticket of an earlier run. It holds only after learnCommits.
func (r run) keepsTicket(part token.Part) bool { return r.hasMark(part) && r.commits.vouchFor(part) }

// learnCommits asks for what keeps needs to know of some parts. If this very run does not answer, they stay in doubt.
func (r run) learnCommits(ctx context.Context, ask Primary, parts ...token.Part) {
	isUnknown := func(part token.Part) bool { return part.IsTicket() && r.hasMark(part) && !r.keepsTicket(part) }
	if !slices.ContainsFunc(parts, isUnknown) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, spare(ctx, bound))
	defer cancel()
	var single []token.Part
	for _, part := range parts {
		if !isUnknown(part) {
			continue
		} else if part.Kind == token.Many {
			r.learnDone(ctx, ask, part)
		} else {
			single = append(single, part)
		}
	}
	if len(single) == 0 {
		return
	}
	said, err := askEndings(ctx, ask, single)
	if err == nil && token.IncarnationOf(said.booted) == r.incarnation {
		r.commits.add(said.committed)
	}
}

// doneSQL also gives the done of a run's notes: see ticket.Note.
const doneSQL = `SELECT freshet.booted(), pg_snapshot_xmin(pg_current_snapshot())::text::bigint,
  coalesce(max(pg_sequence_last_value(freshet.note_field(note, 'done'))), 0) FROM generate_series(0, 15) note
WHERE pg_sequence_last_value(freshet.note_field(note, 'booted')) = %[1]d AND pg_sequence_last_value(freshet.note_field(note, 'ticketer')) = %[1]d`

// learnDone is for a part that stands for many transactions. Their statuses would not do, since others between them may have aborted.
// A run that stopped cleanly has ended all of them in its own log, but for those that were prepared.
func (r run) learnDone(ctx context.Context, ask Primary, part token.Part) {
	note, next, _ := r.endedRun(part)
	var booted, oldest, done int64
	err := ask(ctx, fmt.Sprintf(doneSQL, note.Booted), &booted, &oldest, &done)
	if err != nil || token.IncarnationOf(origin.ServerTime(booted)) != r.incarnation {
		return
	}
	if r.stoppedCleanly(part, note, next) {
		done = max(done, oldest)
	}
	r.commits.addDone(part.Incarnation, token.ID(done))
}
