package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/placement"
)

// Format is the version of the records in etcd. Each value is {"format": 1, "value": ...}.
const Format = 1

// The keys, below the configured prefix.
const (
	// specKey holds the store's description.
	specKey = "spec"
	// nodesDir holds a nodeRecord for each node. It has no lease, so that an outage of etcd,
	// or a node's losing it, changes no placement.
	nodesDir = "nodes/"
	// aliveDir holds an aliveRecord for each node, which lapses when the node stops renewing it.
	aliveDir = "alive/"
	// loadedDir holds, for each node name, a digest of the description that its file last had.
	loadedDir = "loaded/"
	// marksDir holds the operator's marks. Only their keys matter.
	marksDir = "marks/"
	// formerDir holds the rosters that have been replaced, for as long as a keeper may be using them.
	// Marks have a key for each shard, so as not to hold each other up. A file has one for all, since
	// a transaction may not have many. A key is emptied but never deleted, so its revision only grows.
	formerDir     = "former/"
	formerFileKey = formerDir + "file"
)

func nodeKey(id placement.NodeID) string   { return nodesDir + string(id) }
func aliveKey(id placement.NodeID) string  { return aliveDir + string(id) }
func loadedKey(id placement.NodeID) string { return loadedDir + string(id) }

// outKey depends on the URL, so that a spare which takes a member's name does not start as out.
func outKey(shard keyspace.Shard, member config.Member) string {
	return fmt.Sprintf("%sout/%d/%s/%x", marksDir, shard, member.Name, xxhash.Sum64String(member.URL))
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
}

type aliveRecord struct {
	// Process tells two runs of one node apart.
	Process string `json:"process"`
	// Asking is set by a process that wants the name, unless its holder objects.
	Asking bool `json:"asking,omitempty"`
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
}

func put[T any](key string, value T) change {
	text, err := json.Marshal(envelope[T]{Format: Format, Value: value})
	if err != nil {
		panic("encode " + key + ": " + err.Error())
	}
	return change{key: key, value: text}
}

func remove(key string) change { return change{key: key} }

func decode[T any](text []byte) (T, error) {
	var value T
	var outer envelope[json.RawMessage]
	if err := json.Unmarshal(text, &outer); err != nil {
		return value, err
	}
	if outer.Format != Format {
		return value, fmt.Errorf("it has format %d, and this version of Freshet reads %d", outer.Format, Format)
	}
	err := json.Unmarshal(outer.Value, &value)
	return value, err
}

// records is the decoded content of the keys.
type records struct {
	// revision is how far the records follow etcd, and revisions when each key last changed.
	revision  int64
	revisions map[string]int64

	// spec outlives its key, so that nodes can restore it to an etcd that lost its data.
	spec   *config.Spec
	nodes  map[placement.NodeID]nodeRecord
	alive  map[placement.NodeID]aliveRecord
	loaded map[placement.NodeID]string
	marks  map[string]bool
	former map[string][]roster
}

func (r *records) clear() {
	*r = records{
		spec:      r.spec,
		revisions: map[string]int64{},
		nodes:     map[placement.NodeID]nodeRecord{},
		alive:     map[placement.NodeID]aliveRecord{},
		loaded:    map[placement.NodeID]string{},
		marks:     map[string]bool{},
		former:    map[string][]roster{},
	}
}

// apply keeps a key's last readable value if the new one is not.
func (r *records) apply(c change) error {
	r.revisions[c.key] = c.revision
	if c.value == nil {
		delete(r.revisions, c.key)
	}
	dir, name, _ := strings.Cut(c.key, "/")
	id := placement.NodeID(name)
	switch dir + "/" {
	case nodesDir:
		return update(r.nodes, id, c.value)
	case aliveDir:
		return update(r.alive, id, c.value)
	case loadedDir:
		return update(r.loaded, id, c.value)
	case marksDir:
		return update(r.marks, c.key, c.value)
	case formerDir:
		return update(r.former, c.key, c.value)
	}
	if c.key != specKey || c.value == nil {
		return nil
	}
	spec, err := decode[config.Spec](c.value)
	if err != nil {
		return err
	}
	if len(spec.Shards) == 0 {
		return errors.New("it lists no shards")
	}
	if err := spec.Routing.Check(); err != nil {
		return err
	}
	r.spec = &spec
	return nil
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
