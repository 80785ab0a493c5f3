package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// The cluster can tell this many descriptions of the store, and this many tables, for old.
const (
	earlierSpecs  = 100
	retiredTables = 1000
)

var (
	errOldFile = errors.New("this file may lack later changes to the cluster's settings, so no restart or rollout publishes it; " +
		"bring it up to date and reload, or run freshet reload --publish to make it the cluster's")
	// errOvertaken says that the Spec which a file was compared with is no longer the cluster's.
	errOvertaken = errors.New("the cluster's settings have changed meanwhile")
)

// Publish says when a reload makes a file's Spec the cluster's.
type Publish bool

const (
	// IfEdited publishes it if it has been edited since the cluster's Spec changed.
	IfEdited Publish = false
	// Always publishes it even if it is older than the cluster's.
	Always Publish = true
)

// cause is why a file is offered.
type cause uint8

const (
	reloading cause = iota
	joining
	// repeating is a running node's own doing.
	repeating
)

// occasion is how a file comes to be offered.
type occasion struct {
	cause   cause
	publish Publish
	// alone says that the node is joining, and that no other runs.
	alone bool
	// replaces is Cluster.replaces.
	replaces int
}

// Reload takes the database passwords from a newly loaded file, and offers its Spec to the cluster.
func (c *Cluster) Reload(ctx context.Context, cfg *config.Node, publish Publish) (err error) {
	c.reloading.Lock()
	defer c.reloading.Unlock()
	old := c.config.Load()
	cfg, err = c.withMembers(ctx, cfg)
	c.config.Store(cfg.KeepingPasswords(old, c.View().Spec))
	if err != nil {
		return err
	}
	file := loadedFile(cfg)
	if file.digest == c.file.digest {
		file.inForce = c.file.inForce
	}
	if file.digest != c.file.digest || publish == Always {
		if err := keepsRouting(c.View().Spec, cfg.Spec); err != nil {
			return c.approve(ctx, file, publish, err)
		}
	}
	switch {
	case c.agent == nil:
		err = c.offer(ctx, file, occasion{publish: Always})
	case c.Connected():
		err = c.offer(ctx, file, occasion{publish: publish})
	// The cluster may have moved on from the Spec that this node knows.
	case len(c.Differences(cfg.Spec)) > 0, file.digest != c.file.digest, publish == Always:
		err = errors.New("etcd does not answer; reload again when it does")
	}
	if err == nil {
		c.file = file
		c.noteInForce()
		c.obstacle.Store(nil)
	}
	return err
}

// approve keeps the operator's word for a file that running nodes cannot take, since an old file would not be taken at a start either.
func (c *Cluster) approve(ctx context.Context, file ownFile, publish Publish, refusal error) error {
	if publish != Always || c.agent == nil {
		return refusal
	}
	var present stamp
	c.state.read(func(r *records) { present = r.stamp })
	if err := c.write(ctx, nil, put(approvedKey, approval{file.digest, present})); err != nil {
		return err
	}
	return fmt.Errorf("%w. The cluster has noted this file, and takes it as it is if you now stop all nodes and start one with it", refusal)
}

// Differences compares a file's Spec with the cluster's.
func (c *Cluster) Differences(file config.Spec) []config.Difference {
	var stored config.Spec
	c.state.read(func(*records) { stored = c.state.kept.spec })
	return file.Differences(stored)
}

// Obstacle says why the cluster does not take this node's file, unless it only waits for the other nodes to have it too.
func (c *Cluster) Obstacle() (err error) {
	if err := c.obstacle.Load(); err != nil {
		return *err
	}
	loaded := digest(c.config.Load().Spec)
	c.state.read(func(r *records) {
		own := r.files[c.self]
		if waits := own.Digest == loaded && own.Under == r.stamp && !own.Old; loaded != r.digest && r.old(loaded) && !waits {
			err = errOldFile
		}
	})
	return err
}

// offer publishes a file's Spec if it is the operator's latest word, and records that this node has it.
func (c *Cluster) offer(ctx context.Context, file ownFile, at occasion) error {
	for tries := new(retries); ; {
		if at.cause == reloading {
			waiting, cancel := context.WithTimeout(ctx, reloadPatience)
			_ = c.state.await(waiting, func(r *records) bool { return !r.behind }) // offerOnce reports the failure
			cancel()
		}
		if err := c.offerOnce(ctx, file, at); !errors.Is(err, errOvertaken) || !tries.wait(ctx) {
			return err
		}
	}
}

func (c *Cluster) offerOnce(ctx context.Context, file ownFile, at occasion) error {
	var last, record fileRecord
	var outcome verdict
	var present stamp
	var revision int64
	var behind, unedited, everywhere bool
	at.replaces, file.promoted = c.replaces, c.listsAnotherPrimary(ctx, file)
	c.state.read(func(r *records) {
		file = r.following(file)
		last, outcome, present, behind = r.files[c.self], r.judge(c.self, file, at), r.stamp, r.behind
		revision, record = r.revisions[specKey], r.recordOf(c.self, file, outcome)
		unedited, everywhere = last.Digest == "" || last.Digest == file.digest, r.everyNodeHas(file.digest)
	})
	var refusal error
	switch {
	case behind:
		return errBehind
	case outcome == taken:
		if !at.alone {
			refusal = keepsRouting(c.View().Spec, file.spec)
		}
		if refusal == nil {
			next := specRecord{Spec: file.spec, Stamp: stamp(rand.Text()), Deployed: unedited && (at.publish == IfEdited || everywhere)}
			refusal = c.publish(ctx, next, present, at, recordFile(c.self, fileRecord{Digest: file.digest, Under: next.Stamp, Home: file.home}))
		}
		if at.cause != repeating || !unedited || !errors.Is(refusal, ErrInvalid) {
			return refusal
		}
		// A rollout has ended with a file that the cluster cannot take. The node goes on offering it.
		record.Old = last.Old
	case outcome != inForce && at.cause == joining:
		if hidden, hides := file.spec.Hides(c.View().Spec); hides && last.Digest != file.digest {
			return fmt.Errorf("%w: this file leaves out columns of %s that the cluster caches, and may lack later changes to the cluster's settings; "+
				"bring it up to date, or give it to a running node and run freshet reload --publish", ErrInvalid, hidden)
		}
		hint := "freshet status shows how; the file takes effect once every node has it"
		if outcome == passedOver {
			hint = errOldFile.Error()
		}
		c.log.Warn("this file differs from the cluster's settings; using the cluster's", "hint", hint)
	}
	if reflect.DeepEqual(record, last) || c.agent == nil {
		return refusal
	}
	if err := c.write(ctx, []clientv3.Cmp{c.agent.unchanged(specKey, revision)}, recordFile(c.self, record)...); !errors.Is(err, errRaced) {
		return cmp.Or(err, refusal)
	}
	return errOvertaken
}

// publish replaces a Spec of the cluster's, and with it makes the other changes.
func (c *Cluster) publish(ctx context.Context, next specRecord, replaces stamp, at occasion, others []change) error {
	// Whoever published last may not have got as far as this.
	if err := c.dropOrphanMarks(ctx); err != nil {
		return err
	}
	plan := func(r *records) (config.Spec, []change, error) {
		next.Spec = next.Following(*r.spec)
		if r.behind || r.stamp != replaces {
			return next.Spec, nil, errOvertaken
		}
		if err := r.checkReadable(next.Copies, c.self); err != nil && !at.alone {
			return next.Spec, nil, err
		}
		carried, err := r.carryMarksToURLs(next.Spec)
		spec := r.markedAfter(next.Spec, carried)
		if err != nil {
			return spec, nil, err
		}
		if i := slices.IndexFunc(spec.Shards, config.Shard.AllOut); i >= 0 {
			return spec, nil, fmt.Errorf("%w: every member that this file leaves in shard %d is marked out; "+
				"go back to the old file, and first run freshet member in", ErrInvalid, i)
		}
		next.Earlier = remember(r.earlier, r.overruled(), earlierSpecs)
		if !next.Deployed {
			next.Edited = r.editedWith(next.Spec)
		}
		next.Added, next.DefaultCopies = r.addedBy(next), r.defaultCopies
		next.Retired = remember(tablesBeyond(next.Spec, r.retired), tablesBeyond(next.Spec, tableIDs(*r.spec)), retiredTables)
		return spec, append(slices.Concat(others, carried), put(specKey, next)), nil
	}
	if err := c.writeSpec(ctx, at, plan); err != nil {
		return err
	}
	if c.agent != nil {
		c.log.Info("published this file's shards and tables to the cluster")
	}
	return c.dropOrphanMarks(ctx)
}

// remember moves or adds some items to the end of a list, and keeps the last few.
func remember[T comparable](list, items []T, keep int) []T {
	list = append(slices.DeleteFunc(slices.Clone(list), func(item T) bool { return slices.Contains(items, item) }), items...)
	return list[max(0, len(list)-keep):]
}

// writeSpec does not make a node that is joining wait for earlier changes to settle, since that
// takes a node that has joined.
func (c *Cluster) writeSpec(ctx context.Context, at occasion, plan func(*records) (config.Spec, []change, error)) error {
	if err := c.askStore(ctx, plan); err != nil {
		return err
	}
	switch {
	case at.cause == reloading:
		return c.writeMembers(ctx, formerFileKey, reloadPatience, plan)
	case !at.alone:
		return c.writeMembers(ctx, formerFileKey, 0, plan)
	}
	if err := c.checkTold(ctx); err != nil {
		return err
	}
	// Any change is allowed. But nodes that are listed may only be out of reach, so their rosters are too.
	var changes []change
	var unchanged clientv3.Cmp
	var err error
	c.state.read(func(r *records) {
		_, changes, err = plan(r)
		unchanged = c.agent.unchanged(specKey, r.revisions[specKey])
		if slices.ContainsFunc(r.members(), func(n placement.Node) bool { return n.ID != c.self }) {
			changes = append(changes, put(formerFileKey, distinct(r.former[formerFileKey], rostersOf(r.markedSpec()))))
		}
	})
	if err != nil {
		return err
	}
	return c.write(ctx, []clientv3.Cmp{unchanged}, changes...)
}

// keepsRouting refuses a change that would put keys in other buckets. That is easily done by
// accident, since the default number of buckets is the number of shards.
func keepsRouting(was, is config.Spec) error {
	same := func(a, b keyspace.Routing) bool {
		return a.By == b.By && a.Buckets == b.Buckets && a.Function == b.Function && slices.Equal(a.Bounds, b.Bounds) && a.From == b.From
	}
	if was.Routing.Buckets == 1 && len(was.Shards) == 1 {
		if len(is.Shards) == 1 {
			return nil // every key stays in the one bucket until the set-up splits it
		} else if !same(was.Routing, is.Routing) {
			return fmt.Errorf("%w: first reload with the new routing and only the old shard, and run the set-up on that; then add the shard", ErrInvalid)
		}
	}
	if !same(was.Routing, is.Routing) {
		return fmt.Errorf("%w: routing can change only while all nodes are stopped; to add a shard, keep routing by %s with buckets: %d",
			ErrInvalid, was.Routing.By, was.Routing.Buckets)
	}
	for _, old := range was.Tables {
		if slices.ContainsFunc(is.Tables, func(t config.Table) bool { return t.Name == old.Name && !same(was.RoutingOf(old), is.RoutingOf(t)) }) {
			return fmt.Errorf("%w: the routing of table %s cannot change while it is cached; remove the table, and then add it again", ErrInvalid, old.Name)
		}
	}
	return nil
}

// digest stands for what a file says, and wholeDigest also for the members that were learned from Patroni.
func digest(spec config.Spec) string { return wholeDigest(spec.Stated()) }

func wholeDigest(spec config.Spec) string {
	return fmt.Sprintf("%x", sha256.Sum256(put(specKey, spec).value))
}
