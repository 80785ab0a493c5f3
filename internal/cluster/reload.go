package cluster

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keyspace"
)

// ReloadOnHangup loads the node's file again at every SIGHUP, until ctx ends. A file with a
// mistake is logged, and changes nothing.
func (c *Cluster) ReloadOnHangup(ctx context.Context) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	defer signal.Stop(hangups)
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		}
		cfg, err := config.Load(c.config.Load().Path)
		if err == nil {
			err = c.reload(ctx, cfg)
		}
		c.logReload(err)
	}
}

func (c *Cluster) logReload(err error) {
	if err != nil {
		c.log.Error("the configuration was not reloaded", "error", err)
	} else {
		c.log.Info("reloaded the configuration", "file", c.config.Load().Path)
	}
}

// Reload takes the database passwords from a newly loaded file, and publishes its Spec if that
// has changed. The node's other settings need a restart.
func (c *Cluster) Reload(cfg *config.Node) error { return c.reload(context.Background(), cfg) }

func (c *Cluster) reload(ctx context.Context, cfg *config.Node) error {
	c.reloading.Lock()
	defer c.reloading.Unlock()
	old := c.config.Load()
	if digest(cfg.Spec) != digest(old.Spec) {
		if err := keepsRouting(c.View().Spec.Routing, cfg.Spec.Routing); err != nil {
			return err
		}
	}
	if cfg.Self() != old.Self() || cfg.Memory != old.Memory || cfg.Auth.Read != old.Auth.Read ||
		cfg.Auth.Fill != old.Auth.Fill || cfg.Auth.Admin != old.Auth.Admin {
		c.log.Warn("changes to name, addresses, memory and auth take effect at the next restart")
	}
	c.config.Store(cfg)
	var err error
	if c.session == nil {
		err = c.publish(ctx, cfg.Spec, false)
	} else {
		err = c.offer(ctx, cfg.Spec, false)
	}
	if errors.Is(err, ErrInvalid) || errors.Is(err, ErrUnsettled) {
		c.config.Store(old) // the members that stay need their passwords
	}
	return err
}

// offer publishes a file's Spec only if the operator edited that file since this node name last
// loaded it. So neither a restart nor a new machine with an old file undoes a change that was
// made through another node.
func (c *Cluster) offer(ctx context.Context, spec config.Spec, joining bool) error {
	if !c.Connected() {
		return errors.New("etcd does not answer; reload again when it does")
	}
	if err := c.session.seed(ctx, spec); err != nil {
		return err
	}
	var last, stored string
	var alone bool
	c.state.read(func(r *records) { last, stored, alone = r.loaded[c.self], digest(*r.spec), len(r.alive) <= 1 })

	offered := digest(spec)
	loaded := put(loadedKey(c.self), offered)
	if last != "" && last != offered && stored != offered {
		if err := keepsRouting(c.View().Spec.Routing, spec.Routing); err != nil && !alone {
			return err
		}
		if err := c.publish(ctx, spec, joining, loaded); err != nil {
			return err
		}
		c.log.Info("published this file's shards and tables to the cluster")
		return nil
	}
	if stored != offered {
		c.log.Warn("this file's shards, tables or routing differ from the cluster's; using the cluster's",
			"fix", "bring the file up to date; to change the cluster, edit a running node's file and send it SIGHUP")
	}
	if last == offered {
		return nil
	}
	return c.write(ctx, loaded)
}

// publish replaces the cluster's Spec, and with it makes the other changes.
func (c *Cluster) publish(ctx context.Context, spec config.Spec, joining bool, others ...change) error {
	// Whoever published last may not have got as far as this.
	if err := c.dropOrphanMarks(ctx); err != nil {
		return err
	}
	if err := c.writeSpec(ctx, spec, joining, append(others, put(specKey, spec))); err != nil {
		return err
	}
	return c.dropOrphanMarks(ctx)
}

// writeSpec does not make a node that is joining wait for earlier changes to settle, since that
// takes a node that has joined.
func (c *Cluster) writeSpec(ctx context.Context, spec config.Spec, joining bool, changes []change) error {
	plan := func(r *records) (config.Spec, []change, error) {
		next := marked(spec, r.marks)
		if i := slices.IndexFunc(next.Shards, allOut); i >= 0 {
			return next, nil, fmt.Errorf("%w: every member that this file leaves in shard %d is marked out; "+
				"go back to the old file, and first run freshet member in", ErrInvalid, i)
		}
		return next, changes, nil
	}
	if !joining {
		return c.writeMembers(ctx, formerFileKey, reloadPatience, plan)
	}
	var othersRun bool
	var err error
	c.state.read(func(r *records) {
		for id := range r.nodes {
			_, alive := r.alive[id]
			othersRun = othersRun || alive && id != c.self
		}
		_, _, err = plan(r)
	})
	switch {
	case err != nil:
		return err
	case othersRun:
		return c.writeMembers(ctx, formerFileKey, 0, plan)
	}
	return c.write(ctx, changes...)
}

// keepsRouting refuses a change that would put keys in other buckets. That is easily done by
// accident, since the default number of buckets is the number of shards.
func keepsRouting(was, is keyspace.Routing) error {
	if was.By == is.By && was.Buckets == is.Buckets && was.Function == is.Function && slices.Equal(was.Bounds, is.Bounds) {
		return nil
	}
	return fmt.Errorf("%w: routing can change only while all nodes are stopped; to add a shard, keep routing by %s with buckets: %d",
		ErrInvalid, was.By, was.Buckets)
}

func digest(spec config.Spec) string {
	return fmt.Sprintf("%x", sha256.Sum256(put(specKey, spec).value))
}
