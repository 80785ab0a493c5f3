package record

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/freshet/freshet/test/audit/history"
)

const sampleEvery = 200 * time.Millisecond

// store follows the shards' primaries and buckets by asking the members, never the tier.
type store struct {
	buckets int64
	members []*member

	mu sync.Mutex
	// primaries move only to a newer timeline, so a key's writes do not return to a deposed primary.
	primaries []term
	owners    map[int64]int
}

type member struct {
	name  string
	shard int
	pool  *pgxpool.Pool
}

type term struct {
	*member
	timeline string
}

func openStore(ctx context.Context, c Cluster) (*store, error) {
	s := &store{buckets: c.Buckets, primaries: make([]term, len(c.Shards)), owners: map[int64]int{}}
	for shard, described := range c.Shards {
		for i, m := range described.Members {
			config, err := pgxpool.ParseConfig(m.DSN)
			if err != nil {
				return nil, err
			}
			config.MaxConns, config.ConnConfig.ConnectTimeout = 24, time.Second
			pool, err := pgxpool.NewWithConfig(ctx, config)
			if err != nil {
				return nil, err
			}
			opened := &member{name: fmt.Sprintf("s%dm%d", shard, i), shard: shard, pool: pool}
			s.members = append(s.members, opened)
			if _, err := s.sample(ctx, opened); err != nil {
				return nil, fmt.Errorf("%s: %w", opened.name, err)
			}
		}
		if s.primaries[shard].member == nil {
			return nil, fmt.Errorf("shard %d has no primary", shard)
		}
	}
	return s, nil
}

func (s *store) close() {
	for _, m := range s.members {
		m.pool.Close()
	}
}

func (s *store) primary(shard int) *member {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.primaries[shard].member
}

// ForgetTimeline lets a shard's writes go to an old primary again. No newer one may be running.
func (r *Recorder) ForgetTimeline(shard int) {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	r.store.primaries[shard].timeline = ""
}

// owner may be out of date. Each write checks it.
func (s *store) owner(key int64) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.owners[key%s.buckets]
}

func (s *store) watch(ctx context.Context, m *member, log *history.Log) {
	for pause(ctx, sampleEvery) {
		if sample, err := s.sample(ctx, m); err == nil {
			sample.At = log.Now()
			log.Add(history.History{Samples: []history.Sample{sample}})
		}
	}
}

const sampleSQL = `SELECT
	CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) ELSE '' END,
	(CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_lsn() END - '0/0')::bigint,
	age('3'::xid)::bigint,
	ARRAY(SELECT bucket FROM freshet.ownership WHERE owned),
	ARRAY(SELECT (restart_lsn - '0/0')::bigint FROM pg_replication_slots WHERE slot_type = 'logical' AND restart_lsn IS NOT NULL),
	(SELECT count(*) FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary),
	(SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'freshet:%' AND backend_xid IS NOT NULL),
	(SELECT count(*) FROM pg_stat_replication WHERE application_name LIKE 'freshet:%' AND sync_state <> 'async'),
	(SELECT count(*) FROM pg_stat_replication WHERE application_name LIKE 'freshet:%' AND application_name NOT LIKE '%:redial'),
	(SELECT count(*) FROM pg_stat_replication WHERE application_name LIKE 'freshet:%:scout' AND state = 'streaming'),
	(SELECT count(*) FROM pg_stat_activity WHERE application_name LIKE 'freshet:%' AND backend_type = 'client backend'),
	ARRAY(SELECT virtualtransaction FROM pg_locks JOIN pg_stat_activity USING (pid)
		WHERE relation = 'trips'::regclass AND granted AND application_name LIKE 'freshet:%')`

func (s *store) sample(ctx context.Context, m *member) (history.Sample, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	sample := history.Sample{Member: m.name}
	var timeline string
	var owned []int64
	err := m.pool.QueryRow(ctx, sampleSQL).Scan(&timeline, &sample.LSN, &sample.NextXID, &owned,
		&sample.Slots, &sample.Lasting, &sample.WithXID, &sample.Synchronous, &sample.Senders, &sample.Scouts,
		&sample.Connections, &sample.Locking)
	if err != nil {
		return sample, err
	}
	sample.Primary = timeline != ""

	s.mu.Lock()
	defer s.mu.Unlock()
	if sample.Primary && timeline >= s.primaries[m.shard].timeline {
		s.primaries[m.shard] = term{m, timeline}
		for _, bucket := range owned {
			s.owners[bucket] = m.shard
		}
	}
	return sample, nil
}

// pause waits, and reports whether to go on.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
