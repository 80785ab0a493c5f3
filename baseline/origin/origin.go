// Package origin reads rows from PostgreSQL, in batches and under the origin limit.
//
// Row id lives on shard id % shards.
package origin

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/baseline/batch"
	"github.com/freshet/freshet/baseline/entry"
	"github.com/freshet/freshet/internal/lab/sandbox"
)

// ErrOverLimit refuses a read that the shard has no room for.
var ErrOverLimit = errors.New("over the origin limit")

const (
	timeout = 500 * time.Millisecond
	query   = `SELECT k.n, coalesce(status, ''), coalesce(body, ''), coalesce(rev, 0)
		FROM unnest($1::bigint[]) WITH ORDINALITY k(id, n) LEFT JOIN trips USING (id)`
)

// Source is a kind of member to read from.
type Source uint8

const (
	// Followed is the member that the updater follows. It shows every change that the updater has
	// applied, so a fill that begins after a change cannot bring back the row from before it.
	Followed Source = iota
	// Primary shows every acknowledged write.
	Primary
)

// FollowedMember returns the member that is Followed. It begins as a replica, whose stream outlives
// a crash of the primary.
func FollowedMember(s sandbox.ShardInfo) sandbox.MemberInfo { return s.Members[len(s.Members)-1] }

// Store is safe for concurrent use.
type Store struct {
	shards []*shard
	// promote has an entry for the address of each member.
	promote map[string]func()
}

type shard struct {
	members []*batch.Queue[request]
	primary atomic.Int32
}

type request struct {
	id   int64
	done func(entry []byte, err error)
}

// New returns a store that works until ctx ends. The limit is in keys a second for each shard,
// and holds for all stores together that name the same file.
func New(ctx context.Context, shards []sandbox.ShardInfo, limit int, limitFile string) (*Store, error) {
	budgets, err := shareBudgets(limitFile, len(shards), limit)
	if err != nil {
		return nil, err
	}
	s := &Store{promote: map[string]func(){}}
	for i, info := range shards {
		sh, budget := &shard{}, budgets[i]
		for number, m := range info.Members {
			sh.members = append(sh.members, batch.New(ctx, 0, (&member{ctx: ctx, url: m.TierURL, budget: budget}).flush))
			dsn, err := url.Parse(m.DSN)
			if err != nil {
				return nil, fmt.Errorf("the URL of %s is not valid", m.Name)
			}
			s.promote[dsn.Host] = func() { sh.primary.Store(int32(number)) }
		}
		s.shards = append(s.shards, sh)
	}
	return s, nil
}

// Committed notes that the member at addr has acknowledged a write, and so is its shard's primary.
// Until then, that is the shard's first member.
func (s *Store) Committed(addr string) {
	if promote := s.promote[addr]; promote != nil {
		promote()
	}
}

// ID returns a key's row.
func ID(key string) (int64, error) {
	id, err := strconv.ParseUint(strings.TrimPrefix(key, sandbox.Table+":"), 10, 63)
	return int64(id), err
}

// Read calls done once, with the key's entry. done must not block.
func (s *Store) Read(key string, from Source, done func(entry []byte, err error)) {
	id, err := ID(key)
	if err != nil {
		done(nil, err)
		return
	}
	sh := s.shards[id%int64(len(s.shards))]
	number := len(sh.members) - 1
	if from == Primary {
		number = int(sh.primary.Load())
	}
	sh.members[number].Add(request{id, done})
}

type member struct {
	ctx  context.Context
	url  string
	conn *pgx.Conn
	// budget is the shard's. It is spent at the last moment, so a stall cannot save up a burst.
	budget budget
}

func (m *member) flush(requests []request) {
	admitted := 0
	for admitted < len(requests) && m.budget.allow(time.Now()) {
		admitted++
	}
	for _, r := range requests[admitted:] {
		r.done(nil, ErrOverLimit)
	}
	if requests = requests[:admitted]; admitted == 0 {
		return
	}
	entries, err := m.read(requests)
	for i, r := range requests {
		if err != nil {
			r.done(nil, err)
		} else {
			r.done(entries[i], nil)
		}
	}
}

func (m *member) read(requests []request) (entries [][]byte, err error) {
	if m.conn == nil || m.conn.IsClosed() {
		ctx, cancel := context.WithTimeout(m.ctx, timeout)
		defer cancel()
		if m.conn, err = pgx.Connect(ctx, m.url+"&application_name=baseline&plan_cache_mode=force_generic_plan"); err != nil {
			return nil, err
		}
	}
	ids := make([]int64, len(requests))
	for i, r := range requests {
		ids[i] = r.id
	}
	// A deadline on the socket is cheaper than one in a context. If setting it fails, so does the query.
	_ = m.conn.PgConn().Conn().SetDeadline(time.Now().Add(timeout))
	rows, _ := m.conn.Query(context.Background(), query, ids) // ForEachRow returns its error.
	entries = make([][]byte, len(ids))
	var n int64
	var trip entry.Trip
	_, err = pgx.ForEachRow(rows, []any{&n, &trip.Status, &trip.Body, &trip.Rev}, func() error {
		trip.ID, entries[n-1] = ids[n-1], entry.Absent
		if trip.Rev > 0 {
			entries[n-1] = trip.Encode()
		}
		return nil
	})
	if err != nil {
		m.conn.PgConn().Conn().Close()
		m.conn = nil
	}
	return entries, err
}
