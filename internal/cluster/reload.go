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
	if c.session == nil {
		c.state.apply(0, put(specKey, cfg.Spec))
		return c.dropOrphanMarks(ctx)
	}
	err := c.offer(ctx, cfg.Spec, false)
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
		return c.dropOrphanMarks(ctx)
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

// publish replaces the cluster's Spec. A node that is joining does not wait for earlier changes to
// settle, since that takes a node that has joined.
func (c *Cluster) publish(ctx context.Context, spec config.Spec, joining bool, loaded change) error {
	changes, patience := []change{put(specKey, spec), loaded}, reloadPatience
	if joining {
		var othersRun bool
		c.state.read(func(r *records) {
			for id := range r.nodes {
				_, alive := r.alive[id]
				othersRun = othersRun || alive && id != c.self
			}
		})
		if patience = 0; !othersRun {
			return c.write(ctx, changes...)
		}
	}
	return c.writeMembers(ctx, formerFileKey, patience, func(r *records) (config.Spec, []change, error) {
		return marked(spec, r.marks), changes, nil
	})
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
