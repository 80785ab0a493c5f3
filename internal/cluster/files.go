package cluster

import (
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

// The cluster takes a file's Spec only if the file was written after the present Spec took effect. Clocks cannot tell that,
// so whenever the Spec changes, each node reads its file and records what was there already. A node that was away at
// the time cannot know, and takes its file for old. Only the operator's word publishes an old file.

// stamp tells one publication of a Spec from every other, even of the same Spec.
type stamp string

// fileRecord is what a node last found in its file.
type fileRecord struct {
	Digest string `json:"digest"`
	// Under is the Spec that was in force then.
	Under stamp `json:"under"`
	// Old says that the file may have been written before that Spec took effect.
	Old bool `json:"old,omitempty"`
}

// applyFile takes a change under filesDir, or under loadedDir, which counts until the node has written the other.
func (r *records) applyFile(id placement.NodeID, c change) error {
	if !strings.HasPrefix(c.key, loadedDir) {
		return update(r.files, id, c.value)
	}
	if r.stored[fileKey(id)] != nil {
		return nil
	}
	delete(r.files, id)
	if c.value == nil {
		return nil
	}
	loaded, err := decode[string](c.value)
	if err == nil {
		r.files[id] = fileRecord{Digest: loaded, Old: true}
	}
	return err
}

func recordFile(id placement.NodeID, file fileRecord) []change {
	return []change{put(fileKey(id), file), remove(loadedKey(id))}
}

// old reports whether the cluster has had a Spec, or some node a file with it, before the present one.
func (r *records) old(digest string) bool {
	for _, file := range r.files {
		if file.Digest == digest && (file.Old || file.Under != r.stamp) {
			return true
		}
	}
	return slices.Contains(r.earlier, digest)
}

// everyNodeHas reports whether no node has another file.
func (r *records) everyNodeHas(digest string) bool {
	for id := range r.nodes {
		if r.files[id].Digest != digest {
			return false
		}
	}
	return true
}

// verdict is what becomes of a file.
type verdict uint8

const (
	// inForce files say what the cluster's Spec says.
	inForce verdict = iota
	// taken ones are to be published.
	taken
	// waiting ones are new, and are taken once every node has them.
	waiting
	// passedOver ones are old, or may be.
	passedOver
)

// judge says what is to become of a node's file, whose Spec has the digest offered.
func (r *records) judge(id placement.NodeID, spec config.Spec, offered string, at occasion) verdict {
	last, known := r.files[id]
	switch edited := known && last.Digest != offered; {
	case offered == r.digest:
		return inForce
	case at.publish == Always:
		return taken
	// A node that is asked to reload has been there, though it may not have got to its file yet.
	case edited && last.Under != r.stamp && at.cause != reloading:
		return passedOver
	// An edit of the very settings that are in force may say anything, and so may also go back.
	case edited && last.Digest == r.digest && at.cause != repeating:
		return taken
	// Any other file may come from a copy that never had the latest changes.
	case r.old(offered), spec.Loosens(*r.spec) && (edited || !r.deployed):
		return passedOver
	case edited:
		return taken
	}
	// Columns that the file leaves out must not wait.
	if _, hides := spec.Hides(*r.spec); hides || at.alone || at.cause == repeating && r.everyNodeHas(offered) {
		return taken
	}
	return waiting
}
