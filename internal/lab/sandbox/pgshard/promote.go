package pgshard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// ErrNoReplica means that no replica is awake to be promoted.
var ErrNoReplica = errors.New("no replica is running")

const (
	// detached holds on a replica that receives nothing and has applied all that it did receive:
	// the startup process waits for this event only after it has run out of log in every source.
	detached = `SELECT current_setting('primary_conninfo') = ''
		AND NOT EXISTS (SELECT FROM pg_stat_wal_receiver)
		AND EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'RecoveryRetrieveRetryInterval')`
	replayPosition = "SELECT (pg_last_wal_replay_lsn() - '0/0')::bigint"
)

// Failover promotes the replica that has most of the log, and returns it. The old primary is
// left as it is, dead or alive, but no replica listens to it any more.
func (s *Shard) Failover(ctx context.Context) (*Member, error) {
	s.roles.Lock()
	defer s.roles.Unlock()
	candidates, err := s.detach(ctx)
	if err != nil {
		return nil, err
	}
	best, err := furthest(ctx, candidates)
	if err != nil {
		return nil, err
	}
	return best, s.promote(ctx, best)
}

// furthest returns the first of the detached replicas that have most of the log.
func furthest(ctx context.Context, candidates []*Member) (*Member, error) {
	var best *Member
	var most int64
	for _, m := range candidates {
		replayed, err := Value[int64](ctx, m, replayPosition)
		if err != nil {
			return nil, err
		}
		if replayed > most {
			best, most = m, replayed
		}
	}
	return best, nil
}

// Promote is Failover with the choice made by the caller. Choosing a replica that is behind
// loses writes, and strands the replicas that have them.
func (s *Shard) Promote(ctx context.Context, m *Member) error {
	s.roles.Lock()
	defer s.roles.Unlock()
	if !slices.Contains(s.Replicas(), m) || !m.Awake() {
		return fmt.Errorf("promote %s: it is not a running replica", m.Name)
	}
	if _, err := s.detach(ctx); err != nil {
		return err
	}
	return s.promote(ctx, m)
}

// detach cuts all replicas off from the primary, and returns those that are awake once they
// have applied all they received. Comparing them any earlier would be a race: the loser could
// still receive and confirm a commit that the winner lacks.
func (s *Shard) detach(ctx context.Context) ([]*Member, error) {
	replicas := s.Replicas()
	awake := slices.DeleteFunc(slices.Clone(replicas), func(m *Member) bool { return !m.Awake() })
	if len(awake) == 0 {
		return nil, ErrNoReplica
	}
	for _, m := range replicas {
		if err := m.follow(nil); err != nil {
			return nil, err
		}
	}
	for _, m := range awake {
		if err := m.Await(ctx, m.Name+" to stop receiving", detached); err != nil {
			return nil, err
		}
	}
	return awake, nil
}

func (s *Shard) promote(ctx context.Context, m *Member) error {
	// m will reuse the number of a timeline that it never heard of, and pg_rewind takes the two for one.
	for _, other := range s.Members {
		if other.newestHistory() > m.newestHistory() {
			other.needsCopy.Store(true)
		}
	}
	if err := s.createSlots(ctx, m); err != nil {
		return err
	}
	if err := m.reconfigure(func() { m.standby = false }); err != nil {
		return err
	}
	// pg_promote's own wait looks only ten times a second.
	if err := m.Exec(ctx, "SELECT pg_promote(wait => false)"); err != nil {
		return err
	}
	if err := m.Await(ctx, m.Name+" to leave recovery", "SELECT NOT pg_is_in_recovery()"); err != nil {
		return err
	}
	s.primary.Store(m)
	for _, replica := range s.Replicas() {
		if err := replica.follow(m); err != nil {
			return err
		}
	}
	return nil
}

// newestHistory returns the name of the member's last timeline history file, if any. Names sort as timelines do.
func (m *Member) newestHistory() string {
	names, _ := fs.Glob(os.DirFS(m.DataDir), "pg_wal/*.history")
	return slices.Max(append(names, ""))
}

// Followed reports whether a replica has received log that the primary wrote since its promotion.
func (s *Shard) Followed(ctx context.Context) bool {
	followed, _ := Value[bool](ctx, s.Primary(), `SELECT pg_last_wal_replay_lsn() IS NULL
		OR EXISTS (SELECT FROM pg_stat_replication WHERE usename = $1 AND flush_lsn > pg_last_wal_replay_lsn())`, superuser)
	return followed
}

// createSlots makes a physical slot on a primary-to-be for each other member.
func (s *Shard) createSlots(ctx context.Context, primary *Member) error {
	var names []string
	for _, m := range s.Members {
		if m != primary {
			names = append(names, m.Name)
		}
	}
	return primary.Exec(ctx, `SELECT pg_create_physical_replication_slot(name, true) FROM unnest($1::name[]) name
		WHERE name NOT IN (SELECT slot_name FROM pg_replication_slots)`, names)
}

// CatchUp waits until every replica that is awake has applied what the primary has committed.
func (s *Shard) CatchUp(ctx context.Context) error {
	flushed, err := Value[string](ctx, s.Primary(), "SELECT pg_current_wal_flush_lsn()::text")
	if err != nil {
		return err
	}
	for _, m := range s.Replicas() {
		if !m.Awake() {
			continue
		}
		if err := m.Await(ctx, m.Name+" to catch up", "SELECT pg_last_wal_replay_lsn() >= $1::text::pg_lsn", flushed); err != nil {
			return err
		}
	}
	return nil
}

// RestartAsPrimary starts a replica again without its standby.signal, so that it stays on its timeline. The shard keeps its primary.
func (m *Member) RestartAsPrimary(ctx context.Context) error {
	if err := m.Stop(ctx); err != nil {
		return err
	}
	if err := m.reconfigure(func() { m.standby, m.upstream = false, nil }); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(m.DataDir, "standby.signal")); err != nil {
		return err
	}
	return m.Start(ctx)
}
