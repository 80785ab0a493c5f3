package cluster

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wake"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// etcd can restart empty, or come back from an old snapshot. Nodes that believed it would move every slot, forget which
// members are marked out, and skip the checks of roster.go. So the records have an edition, which every change raises.
// A node that finds an older edition in etcd goes on with the records that it has, and writes them back.

// refoundedWithin is how young a new set of records must be for a node to overwrite it with an older
// cluster's. Past that, it is the node that has been away. A lease measures it, so no two clocks are compared.
const refoundedWithin = time.Minute

const watchCheckEvery = time.Second

// errBehind holds up changes until the records are back.
var errBehind = fmt.Errorf("%w: etcd has lost changes, which the nodes are putting back", ErrUnsettled)

// edition says how new a set of records is.
type edition struct {
	// Founded is when a node found etcd empty, in Unix microseconds. It only tells one set of records from another.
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

// kept is the newest set of records that a node has seen.
type kept struct {
	edition edition
	stored  map[string][]byte
	decided decisions
	spec    config.Spec
	// specs has the digests of that Spec and of those before it.
	specs []string
	// The rest is of their home.
	homes              []placement.HomeID
	residents, awaited []placement.NodeID
	forgotten          bool
}

func (r *records) keep() kept {
	k := kept{edition: r.edition, stored: maps.Clone(r.stored), decided: maps.Clone(r.decided), specs: append(slices.Clone(r.earlier), r.digest)}
	k.homes, k.residents, k.awaited, k.forgotten = r.homes(), r.residents(), r.home.Awaited, r.home.Forgotten
	if r.spec != nil {
		k.spec = *r.spec
	}
	return k
}

// refounded reports whether etcd's records were begun anew after these.
func (k kept) refounded(r *records) bool {
	return k.edition.Founded != 0 && r.edition.Founded != 0 && r.edition.Founded != k.edition.Founded
}

// outranks reports whether these records are to take the place of etcd's.
func (k kept) outranks(r *records) bool {
	own, found := k.edition, r.edition
	switch {
	case k.stored[specKey] != nil && r.stored[specKey] == nil:
		return true
	case k.refounded(r):
		// Records that hold nothing but a file which the cluster has had give way at any age.
		return r.revisions[youngKey] != 0 || own.decided() && !found.decided() && slices.Contains(k.specs, r.digest)
	case own.Founded == found.Founded:
		return cmp.Or(own.Decisions-found.Decisions, own.Changes-found.Changes) > 0
	}
	return found.Founded == 0
}

// decided reports whether there has been a decision besides the founding.
func (e edition) decided() bool { return e.Decisions > 1 }

// missingFrom returns the kept decisions that etcd's records lack, unless those are another store's.
func (k kept) missingFrom(r *records) decisions {
	missing := decisions{}
	if k.refounded(r) && !r.spec.SharesDatabase(k.spec) {
		return missing
	}
	for _, key := range k.decided.laterThan(r.decided) {
		// Whatever has been decided since a new beginning is later, though its count is lower.
		if _, since := r.decided[key]; !since || !k.refounded(r) {
			missing[key] = k.decided[key]
		}
	}
	return missing
}

// lacking returns the decisions of etcd's records that the kept ones lack, unless they are another store's.
func (k kept) lacking(r *records) decisions {
	lacking := decisions{}
	switch {
	case !k.refounded(r):
		for _, key := range r.decided.laterThan(k.decided) {
			lacking[key] = r.decided[key]
		}
	case r.spec.SharesDatabase(k.spec):
		for key, d := range r.decided {
			lacking[key] = decision{Count: max(d.Count, k.decided[key].Count) + 1, Set: d.Set}
		}
	}
	return lacking
}

// mergedWith returns the edition and the text of the records that outrank the others, with the later decisions of those.
func (k kept) mergedWith(r *records) (edition, map[string][]byte) {
	merged, stored, later := r.edition, r.stored, k.missingFrom(r)
	if k.outranks(r) {
		merged, stored, later = k.edition, k.stored, k.lacking(r)
	}
	stored = maps.Clone(stored)
	for key, d := range later {
		for _, c := range d.changes(key) {
			stored[c.key] = c.value
		}
	}
	if len(later) > 0 {
		merged.Changes++
		merged.Decisions++
	}
	return merged, stored
}

// found gives an etcd that has no edition one, and the file's Spec unless it has one too.
func (a *agent) found(ctx context.Context) error {
	var conditions []clientv3.Cmp
	var changes []change
	var fresh bool
	a.state.read(func(r *records) {
		var earlier edition
		fresh = r.revisions[specKey] == 0
		if !fresh {
			earlier.Changes = 1 // the release before kept no count
		}
		for _, c := range []change{
			put(specKey, specRecord{Spec: a.cluster.config.Load().Spec, Stamp: stamp(rand.Text()), Deployed: true, DefaultCopies: placement.All}),
			put(editionKey, edition{Founded: time.Now().UnixMicro()}), put(decisionsKey, earlier),
		} {
			if r.revisions[c.key] == 0 {
				conditions, changes = append(conditions, a.unchanged(c.key, 0)), append(changes, c)
			}
		}
		if fresh {
			changes = append(changes, put(copiesKey, choice{Default: true, Copies: placement.All}))
		}
	})
	if len(changes) == 0 {
		return nil
	}
	ops := a.operations(changes)
	if fresh {
		granting, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		youth, err := a.client.Load().Grant(granting, int64(refoundedWithin/time.Second))
		if err != nil {
			return err
		}
		ops = append(ops, clientv3.OpPut(a.prefix+youngKey, string(put(youngKey, true).value), clientv3.WithLease(youth.ID)))
	}
	err := a.transact(ctx, conditions, ops)
	a.founder = fresh && err == nil
	return err
}

// putBack gives etcd what it lacks of the records that this node has kept.
func (a *agent) putBack(ctx context.Context) error {
	if err := a.startAfresh(ctx); err != nil {
		return err
	}
	if err := a.beginHome(ctx); err != nil {
		return err
	}
	var changes, last []change
	var unchanged clientv3.Cmp
	var first map[string][]byte
	var planned int64
	a.state.read(func(r *records) {
		if !r.behind {
			return
		}
		merged, stored := a.state.kept.mergedWith(r)
		unchanged = a.unchanged(editionKey, r.revisions[editionKey])
		for key := range r.stored {
			// What is newer than the edition was written on purpose, by hand.
			if stored[key] == nil && r.revisions[key] <= r.revisions[editionKey] {
				changes = append(changes, remove(key))
			}
		}
		// Backwards, so that a mark is there before the decision that tells of it.
		for _, key := range slices.Backward(slices.Sorted(maps.Keys(stored))) {
			if key != specKey && stored[key] != nil && !bytes.Equal(stored[key], r.stored[key]) {
				changes = append(changes, change{key: key, value: stored[key]})
			}
		}
		merged.Changes -= r.editionVersion + 1
		// Other nodes take the records once they have the edition, so that comes last.
		last = []change{
			{key: specKey, value: stored[specKey]}, put(editionKey, merged),
			put(decisionsKey, edition{Changes: merged.Decisions - r.decisionsVersion - 1}), remove(youngKey),
		}
		// A node that has yet to give way would take a record of its file under another Spec for a change.
		for id := range r.alive {
			if i := slices.IndexFunc(changes, func(c change) bool { return c.key == fileKey(id) }); i >= 0 && len(last) < maxOperations {
				last = append(last, changes[i])
				changes = slices.Delete(changes, i, i+1)
			}
		}
		first, planned = stored, r.revision
		for _, c := range last {
			delete(first, c.key)
		}
	})
	if last == nil {
		return nil
	}
	for chunk := range slices.Chunk(changes, maxOperations) {
		if err := a.transact(ctx, []clientv3.Cmp{unchanged}, a.operations(chunk)); err != nil {
			return err
		}
	}
	intact, err := a.stillStored(first, planned)
	if err == nil {
		err = a.transact(ctx, append(intact, unchanged), a.operations(last))
	}
	if err == nil {
		a.log.Warn("etcd had lost records of the cluster; put them back")
	}
	return err
}

// stillStored returns errRaced unless etcd has each of some records, or one that was written after a revision. Its
// conditions fail if etcd loses data after that, since any loss takes the newest of them.
func (a *agent) stillStored(stored map[string][]byte, since int64) (conditions []clientv3.Cmp, err error) {
	a.state.read(func(r *records) {
		var newest string
		for key, value := range stored {
			if value != nil && !bytes.Equal(value, r.stored[key]) && r.revisions[key] <= since {
				err = errRaced
			}
			if r.revisions[key] > r.revisions[newest] {
				newest = key
			}
		}
		if newest != "" {
			conditions = []clientv3.Cmp{
				clientv3.Compare(clientv3.ModRevision(a.prefix+newest), ">", r.revisions[newest]-1),
				clientv3.Compare(clientv3.CreateRevision(a.prefix+newest), "<", r.revision+1),
			}
		}
	})
	return conditions, err
}

// checkWatch reads everything again whenever the records are not as new as etcd's were a moment
// before, or are newer than etcd's are. A watch can stall without a sign, and after a restore it waits for a revision that may never come.
func (a *agent) checkWatch(ctx context.Context) {
	for latest := int64(0); sleep(ctx, watchCheckEvery); {
		var followed int64
		a.state.read(func(r *records) { followed = r.revision })
		if followed < latest {
			wake.Up(a.startOver)
		}
		latest = 0
		reply, err := a.readSoonest(ctx, retryEvery, clientv3.OpGet(a.prefix+editionKey), clientv3.OpGet(a.prefix+tallyKey))
		if err != nil {
			continue
		}
		if reply.Header.Revision < followed {
			wake.Up(a.startOver)
		}
		for _, read := range reply.Responses {
			for _, key := range read.GetResponseRange().GetKvs() {
				latest = max(latest, key.ModRevision)
			}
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
