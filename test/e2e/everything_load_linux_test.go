package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
)

// subject is a set of keys that one writer changes together. Each transaction raises the rev of one row, which so numbers their states.
type subject struct {
	table string
	id    int
	// pause is the time between writes.
	pause time.Duration
	// route returns the URL to write to.
	route func() string
}

func (s subject) key() string { return freshet.Key(s.table, s.id) }

func (s subject) hasTrips() bool { return s.table == "riders" }

func (s subject) change(random *rand.Rand) string {
	sql := fmt.Sprintf("UPDATE %s SET rev = rev + 1 WHERE id = %d;", s.table, s.id)
	if s.hasTrips() {
		sql += changeTrips(random, s.id) + changeTrips(random, s.id) + changeTrips(random, s.id)
	}
	return sql
}

// inspect returns what the database has for each key. It waits for any transaction that was given up on.
func (s subject) inspect(ctx context.Context, tx querier) (rev int, values map[string]string, err error) {
	err = tx.QueryRow(ctx, fmt.Sprintf("SELECT rev FROM %s WHERE id = %d FOR UPDATE", s.table, s.id)).Scan(&rev)
	values = map[string]string{}
	if err == nil && s.hasTrips() {
		values, err = lookUp(ctx, tx, s.id, s.id+4)
	}
	if err != nil {
		return 0, nil, err
	}
	values[s.key()] = tripRow(s.id, rev)
	return rev, values, nil
}

// chronicle is the history of a subject. Its writer never stops trying, and beside it a reader checks each answer.
type chronicle struct {
	subject
	c       *tier
	session *freshet.Session
	ways    []*way
	// tries counts the writes that have ended, however they did.
	tries atomic.Int64

	mu sync.Mutex
	// states is indexed by rev. The last may never have been committed.
	states []state
	// final is the highest rev that was acknowledged, or that a read has shown.
	final     int
	lastWrite error
}

// way is one way to read, with its promise.
type way struct {
	name string
	read manyReader
	// allowance is how long ago the writes that it misses may have been acknowledged. With none, it may not go backwards either.
	allowance time.Duration

	// shown has the least rev that each key's last answer can have had.
	shown map[string]int
	// answered is when the last read began of which no key was refused.
	answered time.Time
	refusal  error
}

// startChronicle runs until the test ends, or stop is called.
func (c *tier) startChronicle(s subject, session *freshet.Session, local *freshet.Client) (h *chronicle, stop func()) {
	h = &chronicle{subject: s, c: c, session: session, ways: []*way{
		{name: "bounded", read: c.client.GetMany, allowance: bound},
		{name: "local", read: local.GetMany, allowance: bound},
		{name: "session", read: session.GetMany, shown: map[string]int{}},
		{name: "strict", read: keyByKey(c.client.GetStrict), shown: map[string]int{}},
	}}
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	repeat := func(pause time.Duration, do func()) {
		running.Go(func() {
			for ; ctx.Err() == nil && !c.Failed(); time.Sleep(pause) {
				do()
			}
		})
	}
	random := rand.New(rand.NewPCG(1, uint64(s.id)))
	repeat(s.pause, func() { h.noteOutcome(h.write(random)) })
	for _, w := range h.ways {
		repeat(50*time.Millisecond, func() { h.verify(w) })
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	c.Cleanup(stop)
	return h, stop
}

func (h *chronicle) write(random *rand.Rand) error {
	ctx, cancel := context.WithTimeout(h.c.Context(), 10*time.Second)
	defer cancel()
	conn, err := pgx.Connect(ctx, h.route())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return h.session.Write(ctx, conn, func(tx *freshet.Tx) error {
		rev, values, err := h.inspect(ctx, tx)
		if err != nil {
			return err
		}
		if err := h.continueFrom(rev, values); err != nil {
			h.c.Error(err)
			return err
		}
		if _, err := tx.Exec(ctx, h.change(random)); err != nil {
			return err
		}
		_, values, err = h.inspect(ctx, tx)
		if err != nil {
			return err
		}
		tx.Changed(h.key()) // A writer need not name look-ups.
		h.mu.Lock()
		defer h.mu.Unlock()
		h.states = append(h.states, state{values: values})
		return nil
	})
}

// continueFrom compares what a transaction finds with the history, and forgets a write that turns out not to have happened.
func (h *chronicle) continueFrom(rev int, values map[string]string) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.states == nil {
		h.states = []state{{values: values}}
	}
	if rev < h.final || rev >= len(h.states) {
		return fmt.Errorf("the primary has %s at rev %d, after rev %d was acknowledged or read", h.key(), rev, h.final)
	}
	h.states = h.states[:rev+1]
	return complain(maps.Equal(values, h.states[rev].values), "the primary has %v, and not %v", values, h.states[rev].values)
}

func (h *chronicle) noteOutcome(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tries.Add(1)
	h.lastWrite = err
	if err == nil {
		h.final = len(h.states) - 1
		h.states[h.final].acknowledged = time.Now()
	}
}

// due returns the keys, and the last rev that was acknowledged by some time.
func (h *chronicle) due(by time.Time) (keys []string, rev int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for rev, s := range slices.Backward(h.states) {
		if rev == 0 || !s.acknowledged.IsZero() && s.acknowledged.Before(by) {
			return slices.Collect(maps.Keys(s.values)), rev
		}
	}
	return nil, 0
}

// verify reads every key, and fails the test at any result but a refusal or a value that keeps the promise.
func (h *chronicle) verify(w *way) {
	began := time.Now()
	keys, due := h.due(began.Add(-w.allowance))
	if keys == nil {
		return
	}
	results := w.read(h.c.Context(), keys)

	h.mu.Lock()
	defer h.mu.Unlock()
	w.refusal = nil
	for i, got := range results {
		if freshet.Retryable(got.Err) || errors.Is(got.Err, context.Canceled) {
			w.refusal = got.Err
			continue
		}
		key := keys[i]
		least := max(due, w.shown[key])
		ahead := slices.IndexFunc(h.states[least:], func(s state) bool { return s.values[key] == string(got.Row) })
		if got.Err != nil || ahead < 0 {
			h.c.Errorf("a %s read of %s gave %s (%v), and not %s of rev %d, or a later value", w.name, key, got.Row, got.Err, h.states[least].values[key], least)
			return
		}
		h.final = max(h.final, least+ahead)
		if w.allowance == 0 {
			w.shown[key] = least + ahead
		}
	}
	if w.refusal == nil {
		w.answered = began
	}
}

// flowsSince complains unless a write has been acknowledged since some time, and every key read in every way.
func (h *chronicle) flowsSince(then time.Time) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	written := slices.ContainsFunc(h.states, func(s state) bool { return s.acknowledged.After(then) })
	stuck := complain(written, "the writer of %s is stuck: %v", h.key(), h.lastWrite)
	for _, w := range h.ways {
		stuck = errors.Join(stuck, complain(w.answered.After(then), "the %s reader of %s is stuck: %v", w.name, h.key(), w.refusal))
	}
	return stuck
}
