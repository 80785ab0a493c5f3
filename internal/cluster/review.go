package cluster

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

// rememberedNames is how many names of nodes that have gone the cluster keeps the files' digests for.
const rememberedNames = 500

// ownFile is what a node knows of its file.
type ownFile struct {
	// spec is the last that the node loaded and the cluster had no objection to.
	spec    config.Spec
	digest  string
	written time.Time
	home    string
	// inForce says that the node has seen spec published, and has not seen it superseded.
	inForce bool
	// promoted says that spec has just been found to list a primary which the cluster does not follow.
	promoted bool
	// unloaded is another Spec that the node has found in the file, and not loaded.
	unloaded *ownFile
	// postponed says that the node has joined before its edit could be published.
	postponed bool
}

func loadedFile(cfg *config.Node) ownFile {
	host, _ := os.Hostname() // without it, the address alone must do
	return ownFile{spec: cfg.Spec, digest: digest(cfg.Spec), written: cfg.Written, home: host + " " + cfg.PeerAdvertise}
}

// noteInForce keeps ownFile.inForce true.
func (c *Cluster) noteInForce() {
	c.state.read(func(r *records) {
		switch {
		case r.behind:
		case c.file.digest == r.digest:
			c.file.inForce = r.stamp != "" && !r.founding()
		case r.follows(c.file.digest):
			c.file.inForce = false
		}
	})
}

// review keeps the record of this node's file true. It is apart from maintain, since it waits for the disk and the store.
func (a *agent) review(ctx context.Context) {
	c, tick := a.cluster, time.Tick(renewEvery)
	var offers Chores
	offerAgain := func(ctx context.Context) error { return c.reviewFile(ctx, true) }
	for due := false; ; {
		updated := a.state.read(func(*records) {})
		if a.connected.Load() {
			var err error
			if due {
				err = offers.Run(ctx, offerAgain)
			} else {
				err = c.reviewFile(ctx, false)
			}
			switch {
			case errors.Is(err, ErrInvalid), errors.Is(err, ErrUnsettled):
				if c.obstacle.Swap(&err) == nil {
					a.log.Warn("the cluster cannot take this node's file yet", "error", err)
				}
			case err == nil && due:
				c.obstacle.Store(nil)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-tick:
			due = true
		case <-updated:
			due = false
		}
	}
}

// reviewFile notes what the file held when the Spec changed. When that is due, it also offers the file again, which
// ends a rollout, and repeats an edit that was postponed, or that etcd has lost.
func (c *Cluster) reviewFile(ctx context.Context, due bool) error {
	c.reloading.Lock()
	defer c.reloading.Unlock()
	var last fileRecord
	var present stamp
	var known, member bool
	c.state.read(func(r *records) {
		last, known = r.files[c.self]
		alive := r.alive[c.self]
		present, member = r.stamp, !r.behind && !c.state.foreign && r.nodes[c.self].ID != "" && alive.Process == c.agent.process && !alive.Asking
	})
	if !member {
		return nil
	}
	c.noteInForce()
	changed := known && last.Under != present
	if changed {
		// A file that cannot be loaded now must be edited before it can.
		if now, _, err := c.config.Load().Reread(); err == nil {
			c.file.unloaded = new(loadedFile(now))
			if c.file.unloaded.digest == c.file.digest {
				c.file.unloaded = nil
			}
		}
		c.file.postponed = false
	}
	switch seen, unloaded := *cmp.Or(c.file.unloaded, &c.file), c.file.unloaded != nil; {
	case changed, unloaded && last.Digest != seen.digest:
		record := fileRecord{Digest: seen.digest, Under: present, Old: true, Home: seen.home}
		c.state.read(func(r *records) {
			if r.rivalledBy(c.self, r.following(seen)) {
				record.Late, record.Objects = true, always
			} else {
				record.Tables = tablesBeyond(*r.spec, tableIDs(seen.spec))
			}
		})
		return c.write(ctx, nil, recordFile(c.self, record)...)
	case unloaded, !due:
		return nil
	}
	at := occasion{cause: repeating}
	if c.file.postponed {
		at.cause = joining
	}
	err := c.offer(ctx, c.file, at)
	c.file.postponed = c.file.postponed && err != nil
	return err
}

// forgetNames keeps the names of past nodes, which every rollout may add to, from filling etcd.
func (a *agent) forgetNames(ctx context.Context) error {
	var oldest []change
	a.state.read(func(r *records) {
		if len(r.files) <= len(r.nodes)+rememberedNames {
			return
		}
		var gone []placement.NodeID
		for id := range r.files {
			if _, registered := r.nodes[id]; !registered {
				gone = append(gone, id)
			}
		}
		written := func(id placement.NodeID) int64 { return max(r.revisions[fileKey(id)], r.revisions[loadedKey(id)]) }
		slices.SortFunc(gone, func(a, b placement.NodeID) int { return cmp.Compare(written(a), written(b)) })
		for _, id := range gone[:maxOperations/2] {
			oldest = append(oldest, remove(fileKey(id)), remove(loadedKey(id)))
		}
	})
	if len(oldest) == 0 {
		return nil
	}
	return a.commit(ctx, nil, oldest...)
}
