package pgshard

import (
	"context"
	"fmt"
	"os"
	"time"
)

// rewindPatience is how long a rewound member may take to stream before it is copied afresh.
const rewindPatience = 20 * time.Second

// Rejoin turns a replaced primary, or a stranded replica, into a replica of the current
// primary, and returns once it streams. What it wrote past the fork is discarded.
func (s *Shard) Rejoin(ctx context.Context, m *Member) error {
	s.roles.Lock()
	defer s.roles.Unlock()
	primary := s.Primary()
	if m == primary {
		return fmt.Errorf("rejoin %s: it is the primary", m.Name)
	}
	if !primary.Awake() {
		return fmt.Errorf("rejoin %s: the primary, %s, is not running", m.Name, primary.Name)
	}
	m.Kill()
	// If the caller gives up or the primary dies, a member that has begun to confirm writes must
	// keep them.
	if err := m.rewind(ctx, primary); err == nil || ctx.Err() != nil || !primary.Awake() {
		return err
	}
	// A rewind fails when the log around the fork is gone. The member's own log has the details.
	m.Kill()
	if err := m.clone(ctx, primary); err != nil {
		return fmt.Errorf("rejoin %s: %w", m.Name, err)
	}
	return nil
}

func (m *Member) rewind(ctx context.Context, primary *Member) error {
	if err := m.undoFork(ctx, primary); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rewindPatience)
	defer cancel()
	if err := m.startFollowing(ctx, primary); err != nil {
		return err
	}
	// A clean switchover needs no rewind, so the slots of its time as primary are still there.
	return m.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active")
}

// undoFork discards what the member wrote after the primary's timeline left its own.
func (m *Member) undoFork(ctx context.Context, primary *Member) error {
	return m.run(ctx, "pg_rewind", "--no-sync", "-D", m.DataDir, "--source-server", toolURL(primary))
}

func (m *Member) clone(ctx context.Context, primary *Member) error {
	if err := m.backUp(ctx, primary); err != nil {
		return err
	}
	return m.startFollowing(ctx, primary)
}

// backUp replaces the member's data with a copy of the primary's.
func (m *Member) backUp(ctx context.Context, primary *Member) error {
	if err := os.RemoveAll(m.DataDir); err != nil {
		return err
	}
	return m.run(ctx, "pg_basebackup", "-D", m.DataDir, "-d", toolURL(primary), "--slot", m.Name,
		"--checkpoint=fast", "--no-sync", "--no-manifest")
}

func (m *Member) startAsReplica(ctx context.Context, primary *Member) error {
	if err := m.follow(primary); err != nil {
		return err
	}
	return m.Start(ctx)
}

func (m *Member) startFollowing(ctx context.Context, primary *Member) error {
	if err := m.startAsReplica(ctx, primary); err != nil {
		return err
	}
	return primary.Await(ctx, m.Name+" to stream",
		"SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = $1 AND state = 'streaming')", m.Name)
}

// toolURL leaves the password out, because command lines are public.
func toolURL(m *Member) string { return "postgres://" + superuser + "@" + m.Addr + "/postgres" }
