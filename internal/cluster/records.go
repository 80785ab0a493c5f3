package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// Format is the version of the records in etcd. Each value is {"format": 1, "value": ...}, but see lookupFormat.
const Format = 1

// The keys, below the configured prefix. Each directory must also be in dirs.
const (
	// specKey holds the store's description.
	specKey = "spec"
	// editionKey holds an edition. Every change to a key outside aliveDir, farewellsDir, pastDir and primariesDir touches it.
	editionKey = "edition"
	// decisionsKey holds the edition's count of changes to the marks and the description.
	decisionsKey = "decisions"
	// nodesDir holds a nodeRecord for each node. It has no lease, so that an outage of etcd,
	// or a node's losing it, changes no placement.
	nodesDir = "nodes/"
	// aliveDir holds an aliveRecord for each node, which lapses when the node stops renewing it.
	aliveDir = "alive/"
	// farewellsDir has a key for each notice that a node has left on a former member. It lapses with the notice.
	farewellsDir = "farewells/"
	// pastDir holds a storedPast for each shard that had one under an earlier release.
	pastDir = "past/"
	// remainsDir holds a protocol.Remains for each shard that the store has had. A running node writes it again if it is lost.
	remainsDir = pastDir + "remains/"
	// primariesDir holds a storedRecord for each shard, and tallyKey, which is written with any of them.
	primariesDir = "primaries/"
	tallyKey     = primariesDir + "tally"
	// filesDir holds a fileRecord for each node name.
	filesDir = "files/"
	// loadedDir is where the release before kept the digest alone.
	loadedDir = "loaded/"
	// approvedKey holds an approval.
	approvedKey = "approved"
	// copiesKey holds a choice.
	copiesKey = "copies"
	// youngKey is there for the first refoundedWithin of a set of records.
	youngKey = "young"
	// decidedDir holds a decision for each mark that has ever been set or removed, and for each table that has been dropped on a shard.
	decidedDir = "decided/"
	// marksDir holds the operator's marks. Only their keys matter.
	marksDir = "marks/"
	outDir   = marksDir + "out/"
	// formerDir holds the rosters that have been replaced, for as long as a keeper may be using them.
	// Marks have a key for each shard, so as not to hold each other up. A file has one for all, since
	// a transaction may not have many. A key is emptied but never deleted, so its revision only grows.
	formerDir     = "former/"
	formerFileKey = formerDir + "file"
	// removedKey holds the rosters that nodes had when they were removed for silence. They may still run.
	removedKey = "removed"
	// displacedKey holds the displaced nodes, the oldest first. Its text is in users' etcds, and so must stay.
	displacedKey = "strays"
	// tripwireKey holds a tripwire, which is about one etcd and so is not put back. doubtedKey holds doubts.
	tripwireKey = "vigil"
	doubtedKey  = "doubted"
	// homeKey holds a home, which is not put back either.
	homeKey = "home"
)

func nodeKey(id placement.NodeID) string   { return nodesDir + string(id) }
func aliveKey(id placement.NodeID) string  { return aliveDir + string(id) }
func fileKey(id placement.NodeID) string   { return filesDir + string(id) }
func loadedKey(id placement.NodeID) string { return loadedDir + string(id) }

// outKey depends on the URL, so that a spare which takes a member's name does not start as out.
func outKey(shard keyspace.Shard, member config.Member) string {
	return fmt.Sprintf("%s%d/%s/%x", outDir, shard, member.Name, xxhash.Sum64String(member.URL))
}

// subjectOf returns what a mark is on. That leaves out a member's name, which is only for people to
// read: a default one changes when an earlier member is removed.
func subjectOf(mark string) string {
	if parts := strings.Split(mark, "/"); strings.HasPrefix(mark, outDir) && len(parts) == 5 {
		return outDir + parts[2] + "/" + parts[4]
	}
	return mark
}

func formerShardKey(shard int) string { return fmt.Sprint(formerDir, "shard/", shard) }

func bypassTableKey(table string) string { return marksDir + "bypass/table/" + table }
func bypassShardKey(shard keyspace.Shard) string {
	return fmt.Sprintf("%sbypass/shard/%d", marksDir, shard)
}

type nodeRecord struct {
	placement.Node
	// Warm is the last Map.Target that the node was warm for.
	Warm uint64 `json:"warm,string"`
	// Copies is that target's.
	Copies placement.Copies `json:"copies,omitempty"`
	// Chooses says that the node knows of `copies: auto`, as those of release 0.5 do not. Advice is its word on that.
	Chooses bool   `json:"chooses,omitempty"`
	Advice  advice `json:"advice,omitzero"`
	// Saving says that a Leaving node has yet to save its rows.
	Saving bool `json:"saving,omitempty"`
}

type aliveRecord struct {
	// Process tells two runs of one node apart.
	Process string `json:"process"`
	// Asking is set by a process that wants the name, unless its holder objects.
	Asking bool `json:"asking,omitempty"`
	// Starting says that the process has yet to join, and so serves nothing.
	Starting bool `json:"starting,omitempty"`
	// Follows says that the node's keepers have left the rosters that were replaced, and taken the decisions, up to this revision.
	Follows int64 `json:"follows,omitempty"`
	// Lingers says that one of them still proves by an earlier list of members, though it spends under no such roster.
	Lingers bool `json:"lingers,omitempty"`
	// Arrives is always set. Without it, a node of release 0.5 would strike this one off those that a home awaits.
	Arrives bool `json:"arrives,omitempty"`
}

type specRecord struct {
	config.Spec
	// DefaultCopies is set when a cluster is founded. Older clusters have none, since their memory was sized for two.
	DefaultCopies placement.Copies `json:"default_copies,omitempty"`
	// Earlier has the digests of the descriptions that this one follows, the newest last.
	Earlier []string `json:"earlier,omitempty"`
	// Retired has the tables that those had, and this one lacks.
	Retired []tableID `json:"retired,omitempty"`
	Stamp   stamp     `json:"stamp,omitempty"`
	// Added has the stamp of the description that added each shard, but for the first ones.
	Added map[keyspace.Shard]stamp `json:"added,omitempty"`
	// Deployed says that new nodes came with this description, so that those which replace them will not lack any of it by accident.
	Deployed bool `json:"deployed,omitempty"`
	// Edited has the safeguards that came by edits in place since the last description that was Deployed. It is nil if those are not known.
	Edited []config.Safeguard `json:"edited,omitzero"`
}

// approval is the operator's word to publish a file that cannot take effect while nodes run.
type approval struct {
	Digest string `json:"digest"`
	// Under is the Spec that the file is to replace.
	Under stamp `json:"under"`
}

type envelope[T any] struct {
	Format int `json:"format"`
	Value  T   `json:"value"`
}

// change sets a key, or deletes it if value is nil.
type change struct {
	key      string
	value    []byte
	revision int64
	// version counts the writes of the key since it was created.
	version int64
}

func put[T any](key string, value T) change {
	text, err := json.Marshal(envelope[T]{Format: formatOf(value), Value: value})
	if err != nil {
		panic("encode " + key + ": " + err.Error())
	}
	return change{key: key, value: text}
}

func remove(key string) change { return change{key: key} }

// counts reports whether the change makes a new edition.
func (c change) counts() bool {
	return c.key != editionKey && c.key != decisionsKey && c.key != youngKey && c.key != tripwireKey && c.key != homeKey &&
		!strings.HasPrefix(c.key, aliveDir) && !strings.HasPrefix(c.key, farewellsDir) && !strings.HasPrefix(c.key, pastDir) && !c.isPrimary()
}

func decode[T any](text []byte) (T, error) {
	var value T
	var outer envelope[json.RawMessage]
	if err := json.Unmarshal(text, &outer); err != nil {
		return value, err
	}
	if newest := newestFormat[T](); outer.Format < Format || outer.Format > newest {
		return value, fmt.Errorf("it has format %d, and this version of Freshet reads %d", outer.Format, newest)
	}
	err := json.Unmarshal(outer.Value, &value)
	return value, err
}

// decodeOrZero is decode for a key that may have been deleted.
func decodeOrZero[T any](text []byte) (value T, err error) {
	if text == nil {
		return value, nil
	}
	return decode[T](text)
}

// records is the decoded content of the keys.
type records struct {
	// revision is how far the records follow etcd, and revisions when each key last changed.
	revision  int64
	revisions map[string]int64

	// spec outlives its key, so that nodes can restore it to an etcd that lost its data.
	spec          *config.Spec
	digest        string
	whole         string
	earlier       []string
	retired       []tableID
	added         map[keyspace.Shard]stamp
	stamp         stamp
	deployed      bool
	defaultCopies placement.Copies
	choice        choice
	edited        []config.Safeguard
	// unknown, unless nil, names a setting of the Spec that this release lacks.
	unknown  error
	approved approval
	edition  edition
	// These are the versions of editionKey and decisionsKey.
	editionVersion, decisionsVersion int64
	// stored has the text of every key that editions count.
	stored map[string][]byte
	// behind says that etcd has lost changes that this node has seen. The view ignores such records.
	behind bool

	nodes     map[placement.NodeID]nodeRecord
	alive     map[placement.NodeID]aliveRecord
	files     map[placement.NodeID]fileRecord
	decided   decisions
	marks     map[string]bool
	pasts     map[string]storedPast
	remains   map[string]protocol.Remains
	former    map[string][]roster
	removed   []roster
	displaced []displacedNode
	tripwire  tripwire
	doubted   doubts
	home      home

	primaries map[string]storedRecord
}

func (r *records) clear() {
	*r = records{
		spec:      r.spec,
		stored:    map[string][]byte{},
		revisions: map[string]int64{},
		nodes:     map[placement.NodeID]nodeRecord{},
		alive:     map[placement.NodeID]aliveRecord{},
		files:     map[placement.NodeID]fileRecord{},
		decided:   decisions{},
		marks:     map[string]bool{},
		pasts:     map[string]storedPast{},
		remains:   map[string]protocol.Remains{},
		former:    map[string][]roster{},
		primaries: map[string]storedRecord{},
	}
}

// apply keeps a key's last readable value if the new one is not.
func (r *records) apply(c change) (err error) {
	r.revisions[c.key] = c.revision
	if c.value == nil {
		delete(r.revisions, c.key)
		delete(r.stored, c.key)
	} else if c.counts() {
		r.stored[c.key] = c.value
	}
	dir, name, _ := strings.Cut(c.key, "/")
	id := placement.NodeID(name)
	switch dir + "/" {
	case nodesDir:
		return update(r.nodes, id, c.value)
	case aliveDir:
		return update(r.alive, id, c.value)
	case filesDir, loadedDir:
		return r.applyFile(id)
	case decidedDir:
		return update(r.decided, c.key, c.value)
	case marksDir:
		return update(r.marks, c.key, c.value)
	case pastDir:
		if strings.HasPrefix(c.key, remainsDir) {
			return update(r.remains, c.key, c.value)
		}
		return update(r.pasts, c.key, c.value)
	case primariesDir:
		if c.key == tallyKey {
			return nil
		}
		return update(r.primaries, c.key, c.value)
	case formerDir:
		return update(r.former, c.key, c.value)
	}
	switch {
	case c.key == editionKey, c.key == decisionsKey:
		err = r.applyEdition(c)
	case c.key == removedKey:
		r.removed, err = decodeOrZero[[]roster](c.value)
	case c.key == displacedKey:
		r.displaced, err = decodeOrZero[[]displacedNode](c.value)
	case c.key == tripwireKey:
		r.tripwire, err = decodeOrZero[tripwire](c.value)
	case c.key == homeKey:
		r.home, err = decodeOrZero[home](c.value)
	case c.key == doubtedKey:
		r.doubted, err = decodeOrZero[doubts](c.value)
	case c.key == copiesKey:
		r.choice, err = decodeOrZero[choice](c.value)
	case c.key == approvedKey:
		r.approved, err = decodeOrZero[approval](c.value)
	case c.key == specKey && c.value != nil:
		err = r.applySpec(c.value)
	}
	return err
}

func (r *records) applySpec(text []byte) error {
	spec, err := decode[specRecord](text)
	if err != nil {
		return err
	}
	if len(spec.Shards) == 0 {
		return errors.New("it lists no shards")
	}
	if err := spec.Routing.Check(); err != nil {
		return err
	}
	r.spec, r.digest, r.earlier = &spec.Spec, digest(spec.Spec), spec.Earlier
	r.whole = wholeDigest(spec.Spec)
	r.defaultCopies = spec.DefaultCopies
	r.stamp, r.deployed, r.edited, r.retired, r.added = spec.Stamp, spec.Deployed, spec.Edited, spec.Retired, spec.Added
	r.unknown = unknownSetting(text)
	return r.unknown
}

func update[K comparable, V any](m map[K]V, key K, text []byte) error {
	if text == nil {
		delete(m, key)
		return nil
	}
	value, err := decode[V](text)
	if err == nil {
		m[key] = value
	}
	return err
}
