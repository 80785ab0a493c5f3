package traffic

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/nap"
)

// Clients is a Target of Go clients, which alone have snapshots and causal sessions.
type Clients interface {
	// Client returns any application's.
	Client() *freshet.Client
	// Reread counts their snapshots that have taken more than one round.
	Reread() uint64
}

// groups sends a workload's transactions, and the reads of their rows. Those are far fewer than other reads, so each call has a goroutine.
type groups struct {
	*Generator
	clients Clients
	// all has each shard's, hottest first. A group's rows share a bucket, so that one commit can write them wherever that moves.
	all    [][]check.Group
	loaded time.Time
	calls  sync.WaitGroup

	mu    sync.Mutex
	tally report.Groups
}

// loadGroups numbers this generator's groups, and inserts their rows.
func (g *Generator) loadGroups(ctx context.Context) error {
	clients, ok := g.target.(Clients)
	if !ok {
		return errors.New("only Freshet has snapshots; remove transactions from the workload")
	}
	t, share := g.Workload.Transactions, g.Share
	g.groups = &groups{Generator: g, clients: clients, all: make([][]check.Group, share.Shards)}
	for shard := range share.Shards {
		own := make([]check.Group, max(1, t.Groups/share.Generators))
		var rows [][]any
		for n := range own {
			number := (n*share.Generators+share.Generator)*share.Shards + shard
			for row := range t.Rows {
				id := trips.ID((int(trips.FirstGrouped)/g.Buckets+1+number/g.Buckets*t.Rows+row)*g.Buckets + number%g.Buckets)
				own[n].IDs = append(own[n].IDs, id)
				rows = append(rows, []any{int64(id), trips.Loaded.Rev.Status(), g.content.Body(id, trips.Loaded.Body), int64(trips.Loaded.Rev)})
			}
		}
		err := g.store.transact(ctx, own[0].IDs[0], "BEGIN", func(ctx context.Context, tx pgx.Tx) error {
			if _, err := tx.CopyFrom(ctx, pgx.Identifier{"trips"}, []string{"id", "status", "body", "rev"}, pgx.CopyFromRows(rows)); err != nil {
				return err
			}
			return tx.Commit(ctx)
		})
		if err != nil {
			return fmt.Errorf("load the groups of shard %d: %w", shard, err)
		}
		g.groups.all[shard] = own
	}
	g.groups.loaded = time.Now()
	return nil
}

// Groups returns what came of the workload's transactions, once Run has returned.
func (g *Generator) Groups() report.Groups {
	if g.groups == nil {
		return report.Groups{}
	}
	return g.groups.tally
}

func (s *groups) run(ctx context.Context) {
	t, ranks := s.Workload.Transactions, newZipf(s.Workload.Transactions.Zipf, len(s.all[0]), 0, 1)
	pick := func(rng *rand.Rand) *check.Group { return &s.all[rng.IntN(len(s.all))][ranks.draw(rng)] }
	hottest := func(rng *rand.Rand) *check.Group { return &s.all[rng.IntN(len(s.all))][0] }
	reading := func(how check.GroupRead) func(*check.Group, time.Duration) {
		return func(group *check.Group, due time.Duration) { s.read(ctx, how, group, due) }
	}
	var sources sync.WaitGroup
	for number, source := range []struct {
		rate float64
		pick func(*rand.Rand) *check.Group
		call func(group *check.Group, due time.Duration)
	}{
		{t.Writes, pick, s.write}, {t.HotWrites, hottest, s.write},
		{t.Snapshots, pick, reading(check.Snapshot)}, {t.Causal, pick, reading(check.CausalGets)}, {t.MultiGets, pick, reading(check.MultiGet)},
	} {
		rate, rng := source.rate*float64(s.Share.Shards)/float64(s.Share.Generators), newRand(s.Workload, s.Share.Generator, -1-number)
		sources.Go(func() {
			s.arrivals(ctx, rate, rng, func(due time.Duration) {
				group := source.pick(rng)
				s.calls.Go(func() { source.call(group, due) })
			})
		})
	}
	var atZero uint64
	select {
	case <-ctx.Done():
	case <-time.After(-s.Now()):
		atZero = s.clients.Reread()
	}
	sources.Wait()
	s.calls.Wait()
	s.tally.Reread = int64(s.clients.Reread() - atZero)
}

// arrivals calls start at Poisson times until the end. It begins once the staleness bound has passed since the rows were loaded.
func (s *groups) arrivals(ctx context.Context, rate float64, rng *rand.Rand, start func(due time.Duration)) {
	sleeper := nap.New()
	defer sleeper.Close()
	due := max(-s.Workload.Warmup.Duration(), s.loaded.Sub(s.zero)+2*time.Second)
	for rate > 0 && ctx.Err() == nil {
		if due += time.Duration(rng.ExpFloat64() / rate * float64(time.Second)); due >= s.Workload.Duration.Duration() {
			return
		}
		for due > s.Now() && ctx.Err() == nil {
			sleeper.Sleep(min(due-s.Now(), longestSleep))
		}
		start(due)
	}
}

// The rows are locked in one order, so that two commits of a group cannot deadlock.
const writeGroup = `WITH locked AS (SELECT id FROM trips WHERE id = ANY ($1) ORDER BY id FOR UPDATE),
	written AS (UPDATE trips SET rev = rev + 1, status = ($2::text[])[(rev + 1) % cardinality($2::text[]) + 1] WHERE id IN (TABLE locked) RETURNING rev)
	SELECT min(rev) FROM written`

func (s *groups) write(group *check.Group, due time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), writeTimeout)
	defer cancel()
	group.Writing()
	var rev int64
	// One statement holds the locks for no round trip, which a busy group needs.
	err := s.store.onPrimary(ctx, group.IDs[0], func(ctx context.Context, conn *pgxpool.Conn) error {
		return conn.QueryRow(ctx, writeGroup, group.IDs, trips.Statuses[:]).Scan(&rev)
	})
	if err != nil {
		return
	}
	group.Acknowledged(trips.Rev(rev), s.Now())
	s.count(due, func() { s.tally.Writes++ })
}

func (s *groups) count(due time.Duration, add func()) {
	if due >= 0 {
		s.mu.Lock()
		defer s.mu.Unlock()
		add()
	}
}

func (s *groups) read(ctx context.Context, how check.GroupRead, group *check.Group, due time.Duration) {
	keys := make([]string, len(group.IDs))
	for i, id := range group.IDs {
		keys[i] = id.CacheKey()
	}
	start := s.Now()
	rows, err := s.ask(ctx, how, keys)
	latency, torn := s.Now()-due, false
	if err == nil {
		torn = s.Checker.GroupAnswered(group, how, start, rows)
	}
	s.count(due, func() {
		reads := s.tally.Of(how)
		if reads.Calls++; err != nil {
			reads.Refused, reads.LastError, latency = reads.Refused+1, err.Error(), report.Unanswered
		} else if torn {
			reads.Torn++
		}
		reads.Latencies.Add(latency)
	})
}

func (s *groups) ask(ctx context.Context, how check.GroupRead, keys []string) (rows [][]byte, err error) {
	session := s.clients.Client().NewSession()
	switch how {
	case check.Snapshot:
		all, err := session.Snapshot(ctx, keys...)
		for _, row := range all {
			rows = append(rows, row)
		}
		return rows, err
	case check.MultiGet:
		for _, result := range session.GetMany(ctx, keys) {
			rows, err = append(rows, result.Row), errors.Join(err, result.Err)
		}
	case check.CausalGets:
		for _, key := range keys { // Each goes to any application, as the calls of one request's services do.
			if session, err = s.clients.Client().ResumeSession(session.Token()); err != nil {
				return nil, err
			}
			row, err := session.Causal().Get(ctx, key)
			if rows = append(rows, row); err != nil {
				return nil, err
			}
		}
	}
	return rows, err
}
