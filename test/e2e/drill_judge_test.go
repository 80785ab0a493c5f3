package e2e

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/freshet/freshet"
)

// readKind says how fresh an answer has to be.
type readKind string

const (
	plainRead  readKind = "plain"
	tokenRead  readKind = "token"
	strictRead readKind = "strict"
)

// Token and strict reads may go to the store, which would mend a wrong entry. So plain reads come first.
var readKinds = []readKind{plainRead, tokenRead, strictRead}

// storeState is what the store held after one commit.
type storeState struct {
	// The commit was sent at began, and had been acknowledged at acknowledged.
	began, acknowledged time.Time
	token               string
	tables              map[string]tableState
}

type tableState struct {
	// rows is nil if no answer can be right.
	rows map[string]string
	// refusable says that the manual lets the tier refuse the table.
	refusable bool
}

func (s *storeState) tableOf(key string) tableState {
	name, _, _ := strings.Cut(key, ":")
	return s.tables[name]
}

func (s *storeState) has(key, row string) bool {
	rows := s.tableOf(key).rows
	return rows != nil && rows[key] == row
}

// drillRead is one key's outcome.
type drillRead struct {
	kind       readKind
	via, key   string
	start, end time.Time
	// tokenOf is the state whose token the read carried.
	tokenOf *storeState
	row     string
	err     error
}

// wrong says what is wrong with a read, given the store's states in order. The table may be refused
// if it was refusable at any time since excusedSince, as the tier may not have heard of its repair.
func (r drillRead) wrong(states []*storeState, excusedSince time.Time) error {
	freshAt := map[readKind]time.Time{plainRead: r.start.Add(-bound), tokenRead: r.tokenOf.acknowledged, strictRead: r.start}[r.kind]
	if r.err != nil {
		freshAt = excusedSince.Add(-bound)
	}
	var possible []*storeState
	for i, state := range states {
		if replaced := i+1 < len(states) && !states[i+1].acknowledged.After(freshAt); !replaced && state.began.Before(r.end) {
			possible = append(possible, state)
		}
	}
	switch {
	case freshet.Retryable(r.err):
		return nil
	case errors.Is(r.err, freshet.ErrInvalid) && slices.ContainsFunc(possible, func(s *storeState) bool { return s.tableOf(r.key).refusable }):
		return nil
	case r.err != nil:
		return fmt.Errorf("%s read of %s by %s: %w", r.kind, r.key, r.via, r.err)
	case slices.ContainsFunc(possible, func(s *storeState) bool { return s.has(r.key, r.row) }):
		return nil
	}
	return fmt.Errorf("%s read of %s by %s at %s\n\tgot       %s\n\tthe store %s", r.kind, r.key, r.via, r.start.Format(drillClock),
		abridged(r.row), abridged(possible[len(possible)-1].tableOf(r.key).rows[r.key]))
}

func abridged(row string) string {
	if row == absent {
		return "no row"
	}
	return strings.ReplaceAll(row, "..", "")
}

// drillReader reads many keys at once, and fills in each read's row or error.
type drillReader struct {
	name string
	read func(ctx context.Context, kind readKind, token string, reads []drillRead)
}

func goReader(name string, client *freshet.Client) drillReader {
	return drillReader{name, func(ctx context.Context, kind readKind, token string, reads []drillRead) {
		var all sync.WaitGroup
		for i := range reads {
			all.Go(func() {
				var row freshet.Row
				session, err := client.ResumeSession(token)
				if err == nil {
					row, err = map[readKind]reader{plainRead: client.Get, tokenRead: session.Get, strictRead: client.GetStrict}[kind](ctx, reads[i].key)
				}
				reads[i].row, reads[i].err = string(row), err
			})
		}
		all.Wait()
	}}
}

// respReader pipelines reads to one node, as a Redis client does.
func respReader(n *node) drillReader {
	return drillReader{n.name, func(_ context.Context, kind readKind, token string, reads []drillRead) {
		var commands [][]string
		for _, r := range reads {
			commands = append(commands, map[readKind][]string{
				plainRead:  {"GET", r.key},
				tokenRead:  {"FCALL_RO", "get", "1", r.key, token},
				strictRead: {"FCALL_RO", "get_strict", "1", r.key, ""},
			}[kind])
		}
		for i, reply := range pipelined(n.addr, commands) {
			switch _, answered := errors.AsType[redisError](reply.err); {
			case reply.err == nil:
				reads[i].row = reply.values[0]
			case !answered, isReply(reply.err, "TRYAGAIN"), isReply(reply.err, "MOVED"):
				reads[i].err = fmt.Errorf("%w: %w", freshet.ErrRefused, reply.err)
			case isReply(reply.err, "ERR"):
				reads[i].err = fmt.Errorf("%w: %w", freshet.ErrInvalid, reply.err)
			default:
				reads[i].err = reply.err
			}
		}
	}}
}

// drillRecord is what the store held and what the tier answered. It is safe for concurrent use.
type drillRecord struct {
	mu     sync.Mutex
	states []*storeState
	// keys lists, by table, every key that could have a row or has had one.
	keys  map[string][]string
	reads []drillRead
}

func (r *drillRecord) add(state *storeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.states = append(r.states, state)
	for name, table := range state.tables {
		for key := range table.rows {
			if at, found := slices.BinarySearch(r.keys[name], key); !found {
				r.keys[name] = slices.Insert(slices.Clone(r.keys[name]), at, key)
			}
		}
	}
}

func (r *drillRecord) latest() *storeState {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.states[len(r.states)-1]
}

func (r *drillRecord) keysOf(t drillTable) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.keys[t.name]
}

// read reads keys, and records the outcomes.
func (r *drillRecord) read(ctx context.Context, by drillReader, kind readKind, keys []string) []drillRead {
	latest, start := r.latest(), time.Now()
	reads := make([]drillRead, len(keys))
	for i, key := range keys {
		reads[i] = drillRead{kind: kind, via: by.name, key: key, start: start, tokenOf: latest}
	}
	by.read(ctx, kind, latest.token, reads)
	end := time.Now()
	for i := range reads {
		reads[i].end = end
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reads = append(r.reads, reads...)
	return reads
}

// judge checks and forgets the reads so far. No read may be under way.
func (r *drillRecord) judge(excusedSince time.Time) (answered int, wrong []error) {
	for _, read := range r.reads {
		if err := read.wrong(r.states, excusedSince); err != nil {
			wrong = append(wrong, err)
		} else if read.err == nil {
			answered++
		}
	}
	r.reads = nil
	for len(r.states) > 1 && time.Since(r.states[1].acknowledged) > bound {
		r.states = r.states[1:]
	}
	return answered, wrong
}
