package pgshard

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
)

// Spread is this machine's member of a shard whose members are on different machines. The
// machines never talk to each other: each learns what it needs by querying the other members.
// It survives the loss of one member at a time.
type Spread struct {
	*Member
	shard  *Shard
	others []*Member
}

// StartSpread starts member self of those at addrs, of which the first is the primary. A replica
// waits for the primary to appear. Every role needs a password, and opts.Password must be the same
// on all machines.
func StartSpread(ctx context.Context, opts Options, addrs []string, self int, tierPassword string) (*Spread, error) {
	install, err := pgbin.Find()
	if err != nil {
		return nil, err
	}
	opts.Host, opts.Replicas = "127.0.0.1", len(addrs)-1
	s := &Shard{opts: opts, install: install}
	if err := s.layOut(); err != nil {
		s.Close()
		return nil, err
	}
	s.ports.Release()
	for i, m := range s.Members {
		m.Addr, m.via, m.DSN, m.TierURL = addrs[i], addrs[i], m.DSNAt(addrs[i]), TierURLAt(addrs[i])
	}
	p := &Spread{Member: s.Members[self], shard: s, others: slices.Delete(slices.Clone(s.Members), self, self+1)}
	if self == 0 {
		err = p.found(ctx, tierPassword)
	} else if err = awaitRemote(ctx, s.Members[0], "SELECT count(*) = 1 FROM pg_replication_slots WHERE slot_name = $1", p.Name); err == nil {
		err = p.copyOf(ctx, s.Members[0])
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("start %s: %w", p.Name, err)
	}
	return p, nil
}

func (p *Spread) found(ctx context.Context, tierPassword string) error {
	if err := p.initialize(ctx); err != nil {
		return err
	}
	if err := p.writeFile(filepath.Join(p.DataDir, "pg_hba.conf"), "host all,replication all all scram-sha-256\n"); err != nil {
		return err
	}
	if err := p.Start(ctx); err != nil {
		return err
	}
	// No replica exists yet to confirm this commit.
	create, err := Value[string](ctx, p.Member, `SELECT format('SET synchronous_commit = local; SET scram_iterations = 16;
		CREATE ROLE %I LOGIN REPLICATION PASSWORD %L', $1::text, $2::text)`, TierRole, tierPassword)
	if err != nil {
		return err
	}
	if err := p.Exec(ctx, create); err != nil {
		return err
	}
	return p.shard.createSlots(ctx, p.Member)
}

// copyOf makes the member a fresh copy of a primary on another machine.
func (p *Spread) copyOf(ctx context.Context, primary *Member) error {
	if err := p.backUp(ctx, primary); err != nil {
		return err
	}
	return p.stream(ctx, primary)
}

// stream is startFollowing for a primary on another machine, whose process Await cannot see.
func (p *Spread) stream(ctx context.Context, primary *Member) error {
	if err := p.startAsReplica(ctx, primary); err != nil {
		return err
	}
	return p.Await(ctx, p.Name+" to stream", "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming')")
}

// awaitRemote is Await for a member that may not have started yet, for as long as ctx lasts.
func awaitRemote(ctx context.Context, m *Member, sql string, args ...any) error {
	for {
		done, err := Value[bool](ctx, m, sql, args...)
		if done {
			return nil
		}
		select {
		case <-time.After(2 * pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for %s: %w (last attempt: %v)", m.Name, ctx.Err(), err) //nolint:errorlint // err is nil if the member answered.
		}
	}
}

// Elect is a replica's part in a failover, which all replicas must begin at about the same time.
// Each stops receiving, and waits until the others have. They then see the same positions, and so
// agree on the winner: the first of those with most of the log. It returns that member, or nil
// if the lost one was not the primary.
func (p *Spread) Elect(ctx context.Context, lost int) (*Member, error) {
	replicas := slices.Delete(slices.Clone(p.shard.Members), lost, lost+1)
	// None can have won this election yet, since that waits for this member to stop receiving.
	for _, m := range replicas {
		if primary, err := Value[bool](ctx, m, "SELECT NOT pg_is_in_recovery()"); primary || err != nil {
			return nil, err
		}
	}
	if err := p.follow(nil); err != nil {
		return nil, err
	}
	for _, m := range replicas {
		if err := awaitRemote(ctx, m, detached+" OR NOT pg_is_in_recovery()"); err != nil {
			return nil, err
		}
	}
	// A promoted member's replay position stays where it was.
	winner, err := furthest(ctx, replicas)
	if err != nil {
		return nil, err
	}
	if winner == p.Member {
		return winner, p.shard.promote(ctx, winner)
	}
	// Following any sooner could hide from the winner that this member had stopped.
	if err := awaitRemote(ctx, winner, "SELECT NOT pg_is_in_recovery()"); err != nil {
		return nil, err
	}
	return winner, p.follow(winner)
}

// IsPrimary reports whether the member was set up or promoted as one, and has not rejoined since.
func (p *Spread) IsPrimary() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !p.standby
}

// Rejoin makes a killed primary a replica of whichever other one was promoted.
func (p *Spread) Rejoin(ctx context.Context) error {
	var primary *Member
	err := poll(ctx, "a replica to be promoted", func() error {
		for _, primary = range p.others {
			if promoted, _ := Value[bool](ctx, primary, "SELECT NOT pg_is_in_recovery()"); promoted {
				return nil
			}
		}
		return ErrNoReplica
	})
	if err != nil {
		return err
	}
	rewinding, cancel := context.WithTimeout(ctx, 3*rewindPatience)
	defer cancel()
	if p.undoFork(rewinding, primary) == nil && p.stream(rewinding, primary) == nil {
		return nil
	}
	p.Kill()
	return p.copyOf(ctx, primary)
}

// Close stops the member and deletes its data.
func (p *Spread) Close() error { return p.shard.Close() }
