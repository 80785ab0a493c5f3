package sandbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
)

const (
	// zombieTime is how long a replaced primary stays as it is after it wakes or is reconnected.
	zombieTime = 5 * time.Second
	// replicaPatience is how long a fault waits for a replica to promote.
	replicaPatience = 10 * time.Second
)

// followedPrimary returns the primary, once a replica that is on its way has received its log.
// Until then a new primary may hold the only copy of acknowledged writes.
func (sh *shard) followedPrimary(ctx context.Context) *member {
	ctx, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	for {
		p := sh.primary()
		if !sh.elected.Load() || !p.healthy() || len(sh.awakeReplicas()) == 0 || sh.pg.Followed(ctx) || sleep(ctx, pollInterval) != nil {
			return p
		}
	}
}

func (r *run) crashPrimary(sh *shard) error {
	old := sh.followedPrimary(r.life)
	r = r.fromNow()
	old.Kill()
	sh.newTerm()
	r.report("%s is killed", old.Name)
	if r.PromoteAfter != nil {
		r.until(*r.PromoteAfter)
	}
	if err := r.replace(sh, old); err != nil || r.For == 0 {
		return err
	}
	r.last()
	return r.rejoin(sh, old)
}

// isolatePrimary makes the primary fall silent for a while, by the given means.
func (r *run) isolatePrimary(sh *shard, isolate func(*member) (undo func())) error {
	old := sh.followedPrimary(r.life)
	r = r.fromNow()
	undo := isolate(old)
	sh.newTerm()
	r.report("%s is silent", old.Name)

	promoted := make(chan error, 1)
	if r.PromoteAfter == nil {
		promoted <- nil
	} else {
		go func() {
			r.until(*r.PromoteAfter)
			promoted <- r.replace(sh, old)
		}()
	}
	r.last()
	undo()
	r.report("%s is back", old.Name)
	if err := <-promoted; err != nil || r.PromoteAfter == nil {
		return err
	}
	r.wait(r.For.Duration() + zombieTime - time.Since(r.began))
	return r.rejoin(sh, old)
}

func (sh *shard) pause(m *member) (undo func()) {
	sh.locked(func() {
		m.pauses++
		m.Pause()
	})
	return func() {
		sh.locked(func() {
			if m.pauses--; m.pauses == 0 {
				m.Resume()
			}
		})
	}
}

func (r *run) leaveZombie(sh *shard) error {
	old := sh.followedPrimary(r.life)
	r = r.fromNow()
	defer old.allButTier.Shut()()
	sh.newTerm()
	if err := r.replace(sh, old); err != nil {
		return err
	}
	r.last()
	return r.rejoin(sh, old)
}

func (r *run) switchOver(sh *shard) error {
	var old *member
	err := sh.withPrimary(r.life, func(ctx context.Context, _ *member) error {
		if err := sh.awaitReplica(ctx); err != nil {
			return err
		}
		// Writers wait for the checkpoint of the shutdown, so do most of its work beforehand.
		old = sh.followedPrimary(ctx)
		return old.Exec(ctx, "CHECKPOINT")
	})
	if err != nil {
		return err
	}
	reopen := r.gate.drain(r.life, r.gate.ownedBy(sh.number))
	defer reopen()

	if err := sh.shutDown(r.life, old); err != nil {
		r.opts.Log.Warn(old.Name+" did not shut down cleanly", "error", err)
	}
	if err := r.replace(sh, old); err != nil {
		return err
	}
	reopen()
	return r.rejoin(sh, old)
}

// awaitReplica waits for a replica to be awake, since another fault may be about to return one.
func (sh *shard) awaitReplica(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, replicaPatience)
	defer cancel()
	for len(sh.awakeReplicas()) == 0 {
		if len(sh.members) == 1 || sleep(ctx, pollInterval) != nil {
			return pgshard.ErrNoReplica
		}
	}
	return nil
}

// shutDown stops a primary cleanly, which sends the replicas all of the log. If another fault
// spoils that, the primary is killed instead, and what follows is an ordinary failover.
func (sh *shard) shutDown(ctx context.Context, primary *member) error {
	// The steps that the new term interrupts must wait for the next primary. A rejoin that began
	// again now would kill the one replica that has confirmed the last writes.
	primary.stopping.Add(1)
	defer primary.stopping.Add(-1)
	sh.newTerm()
	ctx, cancel := context.WithTimeout(ctx, stopPatience)
	defer cancel()
	return primary.Stop(ctx)
}

// replace promotes a replica in place of old, unless another fault has done so already.
func (r *run) replace(sh *shard, old *member) error {
	sh.promoting.Lock()
	defer sh.promoting.Unlock()
	sh.elected.Store(true)
	for attempt := 1; sh.primary() == old; attempt++ {
		err := sh.reviveSoleCopies(r.life)
		if err == nil {
			_, err = sh.pg.Failover(r.life)
		}
		if err == nil {
			sh.newTerm()
			r.report("%s is promoted", sh.primary().Name)
			r.announce(sh, sh.primary())
			break
		}
		// Another fault may stop a member in mid-election.
		if attempt == 3 || r.life.Err() != nil {
			return err
		}
	}
	return nil
}

// announce runs the operator's notice of a promotion, if the fault has one. The nodes take its word,
// so it is left out if another fault has replaced the member meanwhile.
func (r *run) announce(sh *shard, promoted *member) {
	if r.NotifyAfter == 0 {
		return
	}
	r.notices.Go(func() {
		r.wait(r.NotifyAfter.Duration())
		if sh.primary() == promoted {
			r.post(sh.number, "promoted", fmt.Sprintf(`{"member": %q}`, promoted.Name))
		}
	})
}

// reviveSoleCopies restarts, ahead of their time, the lost replicas without which a promotion
// could lose a write.
func (sh *shard) reviveSoleCopies(ctx context.Context) error {
	alone := len(sh.awakeReplicas()) == 0
	var errs []error
	for _, m := range sh.replicas() {
		needed := alone
		sh.locked(func() { needed = needed || m.soleCopies > 0 })
		if needed {
			errs = append(errs, m.Start(ctx))
		}
	}
	return errors.Join(errs...)
}

// rejoin makes a replaced primary a replica, unless another fault has done so already.
func (r *run) rejoin(sh *shard, old *member) error {
	old.rejoining.Lock()
	defer old.rejoining.Unlock()
	if sh.role(old) != Replaced {
		return nil
	}
	err := sh.withPrimary(r.life, func(ctx context.Context, primary *member) error {
		if primary == old { // an interrupted attempt got far enough for it to win an election
			return nil
		}
		return sh.pg.Rejoin(ctx, old.Member)
	})
	if err == nil {
		r.report("%s has rejoined", old.Name)
	}
	return err
}
