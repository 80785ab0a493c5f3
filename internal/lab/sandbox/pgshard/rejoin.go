package pgshard

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"
)

const (
	// rewindPatience is how long a rewound member may take to stream before it is copied afresh.
	rewindPatience = 20 * time.Second
	// replayPatience is how long one whose source is gone may take to apply the log that it has.
	replayPatience = 3 * time.Second
)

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
	m.withdraw()
	// If the caller gives up or the primary dies, a member that has begun to confirm writes must
	// keep them.
	if err := m.rewind(ctx, primary); err == nil || ctx.Err() != nil || !primary.Awake() {
		return err
	}
	// A rewind fails when the log around the fork is gone. The member's own log has the details.
	m.withdraw()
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
		m.withdrawIfUnsound(ctx)
		return err
	}
	// A clean switchover needs no rewind, so the slots of its time as primary are still there.
	return m.Exec(ctx, "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'physical' AND NOT active")
}

// withdrawIfUnsound takes a rewound member out of the replicas if it answers no query. It needs log
// that only its source may have, so an election would wait for it forever.
func (m *Member) withdrawIfUnsound(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), replayPatience)
	defer cancel()
	if m.Await(ctx, m.Name+" to accept queries", "SELECT true") == nil {
		return
	}
	m.withdraw()
	m.needsCopy.Store(true)
}

// withdraw kills the member and takes it out of the replicas, so that no election starts it while its data is replaced.
func (m *Member) withdraw() {
	m.Kill()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.standby, m.upstream = false, nil
}

// undoFork discards what the member wrote after the primary's timeline left its own.
// A rewind that fails or is cut short leaves data that no second one can mend.
func (m *Member) undoFork(ctx context.Context, primary *Member) error {
	if m.needsCopy.Swap(true) {
		return errors.New(m.Name + " cannot be rewound")
	}
	err := m.run(ctx, "pg_rewind", "--no-sync", "-D", m.DataDir, "--source-server", toolURL(primary))
	m.needsCopy.Store(err != nil)
	return err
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
	err := m.run(ctx, "pg_basebackup", "-D", m.DataDir, "-d", toolURL(primary), "--slot", m.Name,
		"--checkpoint=fast", "--no-sync", "--no-manifest")
	m.needsCopy.Store(err != nil)
	return err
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
