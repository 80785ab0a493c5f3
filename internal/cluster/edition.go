package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/wake"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// etcd can restart empty, or come back from an old snapshot. Nodes that believed it would move every slot, forget which
// members are marked out, and skip the checks of roster.go. So the records have an edition, which every change raises.
// A node that finds an older edition in etcd goes on with the records that it has, and writes them back.

// refoundedWithin is how young a new set of records must be for a node to overwrite it with an older
// cluster's. Past that, it is the node that has been away.
const refoundedWithin = time.Minute

const watchCheckEvery = time.Second

// errBehind holds up changes until the records are back.
var errBehind = fmt.Errorf("%w: etcd has lost changes, which the nodes are putting back", ErrUnsettled)

// edition says how new a set of records is.
type edition struct {
	// Founded is when a node found etcd empty, in Unix microseconds.
	Founded int64 `json:"founded"`
	// Changes counts the transactions since. The stored number lacks the version of its key, which
	// etcd raises at every touch, so that writers need not take turns.
	Changes int64 `json:"changes"`
	// Decisions counts those that changed the marks or the Spec, in the same way, under decisionsKey.
	// It comes first: a node that missed a mark may put back older records, and the nodes' own
	// changes to those must not outnumber the mark.
	Decisions int64 `json:"-"`
}

// applyEdition takes a change of editionKey or decisionsKey.
func (r *records) applyEdition(c change) (err error) {
	var stored edition
	if c.value != nil {
		stored, err = decode[edition](c.value)
	}
	if count := stored.Changes + c.version; c.key == editionKey {
		r.edition.Founded, r.edition.Changes, r.editionVersion = stored.Founded, count, c.version
	} else {
		r.edition.Decisions, r.decisionsVersion = count, c.version
	}
	return err
}

func (e edition) newerThan(found edition) bool {
	switch found.Founded {
	case e.Founded:
		return cmp.Or(e.Decisions-found.Decisions, e.Changes-found.Changes) > 0
	case 0:
		return true
	}
	return e.Founded != 0 && e.Founded < found.Founded && time.Since(time.UnixMicro(found.Founded)) < refoundedWithin
}

// kept is the newest set of records that a node has seen.
type kept struct {
	edition edition
	stored  map[string][]byte
}

// found gives an etcd that has no edition one, and the file's Spec unless it has one too.
func (a *agent) found(ctx context.Context) error {
	var conditions []clientv3.Cmp
	var changes []change
	a.state.read(func(r *records) {
		for _, c := range []change{
			put(specKey, a.cluster.config.Load().Spec), put(editionKey, edition{Founded: time.Now().UnixMicro()}), put(decisionsKey, edition{}),
		} {
			if r.revisions[c.key] == 0 {
				conditions, changes = append(conditions, a.unchanged(c.key, 0)), append(changes, c)
			}
		}
	})
	if len(changes) == 0 {
		return nil
	}
	return a.transact(ctx, conditions, a.operations(changes))
}

// putBack makes etcd's records those that this node has kept.
func (a *agent) putBack(ctx context.Context) error {
	if err := a.startAfresh(ctx); err != nil {
		return err
	}
	var own kept
	var changes []change
	var unchanged clientv3.Cmp
	var behind bool
	a.state.read(func(r *records) {
		own, behind, unchanged = a.state.kept, r.behind, a.unchanged(editionKey, r.revisions[editionKey])
		for key := range r.stored {
			// What is newer than the edition was written on purpose, by hand.
			if own.stored[key] == nil && r.revisions[key] <= r.revisions[editionKey] {
				changes = append(changes, remove(key))
			}
		}
		for _, key := range slices.Sorted(maps.Keys(own.stored)) {
			if key != specKey && !bytes.Equal(own.stored[key], r.stored[key]) {
				changes = append(changes, change{key: key, value: own.stored[key]})
			}
		}
		own.edition.Changes -= r.editionVersion + 1
		own.edition.Decisions -= r.decisionsVersion + 1
	})
	if !behind {
		return nil
	}
	// Other nodes take the records once they have the edition, so that comes last.
	last := []change{{key: specKey, value: own.stored[specKey]}, put(editionKey, own.edition), put(decisionsKey, edition{Changes: own.edition.Decisions})}
	for _, chunk := range append(slices.Collect(slices.Chunk(changes, maxOperations)), last) {
		if err := a.transact(ctx, []clientv3.Cmp{unchanged}, a.operations(chunk)); err != nil {
			return err
		}
	}
	a.log.Warn("etcd had lost records of the cluster; put them back")
	return nil
}

// checkWatch reads everything again whenever the records are not as new as etcd's were a moment
// before. A watch can stall without a sign, and a read cannot.
func (a *agent) checkWatch(ctx context.Context) {
	for latest := int64(0); sleep(ctx, watchCheckEvery); {
		a.state.read(func(r *records) {
			if r.revision < latest {
				wake.Up(a.startOver)
			}
		})
		reading, cancel := context.WithTimeout(ctx, requestTimeout)
		reply, err := a.client.Load().Get(reading, a.prefix+editionKey)
		if cancel(); err == nil && len(reply.Kvs) > 0 {
			latest = reply.Kvs[0].ModRevision
		} else {
			latest = 0
		}
	}
}

// startAfresh returns once every record has been read again.
func (a *agent) startAfresh(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	loads := a.loads.Load()
	wake.Up(a.startOver)
	if a.state.await(ctx, func(*records) bool { return a.loads.Load() > loads }) != nil {
		return errors.New("read the records again: etcd does not answer")
	}
	return nil
}
