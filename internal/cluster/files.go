package cluster

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

// The cluster takes a file's Spec only if the file was written after the present Spec took effect. Clocks cannot tell that,
// so whenever the Spec changes, each node reads its file and records what was there already. A node that was away at
// the time cannot know, and takes its file for old. An old file is published by the operator's word, or by a rollback that can do no harm.

// stamp tells one publication of a Spec from every other, even of the same Spec.
type stamp string

// fileRecord is what a node last found in its file.
type fileRecord struct {
	Digest string `json:"digest"`
	// Under is the Spec that was in force then.
	Under stamp `json:"under"`
	// Old says that the file may have been written before that Spec took effect.
	Old bool `json:"old,omitempty"`
	// Late says that the file differs from that Spec and came to the node after it, so that it may also be the newer.
	Late bool `json:"late,omitempty"`
	// Objects is what the file has against that Spec: see dispute.go.
	Objects objection `json:"objects,omitempty"`
	// Tables has those that the node's file had, and the cluster did not, when the file was last known to be the older.
	Tables []tableID `json:"tables,omitempty"`
	// Home tells the node from another cluster's that has the same name.
	Home string `json:"home,omitempty"`
}

// tableID stands for a table's name together with the rows that it leads to.
type tableID string

func tableIDs(spec config.Spec) (ids []tableID) {
	for _, t := range spec.Tables {
		ids = append(ids, tableID(fmt.Sprintf("%x", xxhash.Sum64(fmt.Appendf(nil, "%q %q%s", t.Name, t.Relation, t.Selection())))))
	}
	return ids
}

// tablesBeyond returns those of some tables that a Spec lacks.
func tablesBeyond(spec config.Spec, ids []tableID) (beyond []tableID) {
	own := tableIDs(spec)
	for _, id := range ids {
		if !slices.Contains(own, id) {
			beyond = append(beyond, id)
		}
	}
	return beyond
}

// applyFile takes a change under filesDir or loadedDir. To write the first is to remove the second, so one under loadedDir is the newer.
func (r *records) applyFile(id placement.NodeID) error {
	text := r.stored[loadedKey(id)]
	if text == nil {
		return update(r.files, id, r.stored[fileKey(id)])
	}
	loaded, err := decode[string](text)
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

// judge says what is to become of a node's file.
func (r *records) judge(id placement.NodeID, file ownFile, at occasion) verdict {
	last, known := r.files[id]
	_, hides := file.spec.Hides(*r.spec)
	switch edited := known && last.Digest != file.digest; {
	// This release cannot tell what its file would undo.
	case r.unknown != nil && at.publish != Always:
		return passedOver
	case r.unknown != nil:
		return taken
	case file.digest == r.digest && (at.publish == IfEdited || r.rival() == ""):
		return inForce
	case at.publish == Always, at.alone && r.approved == approval{file.digest, r.stamp}:
		return taken
	// A node that is asked to reload has been there, though it may not have got to its file yet.
	case edited && last.Under != r.stamp && at.cause != reloading:
		return passedOver
	// An edit of the very settings that are in force may say anything, and so may also go back.
	case edited && last.Digest == r.digest && at.cause != repeating:
		return taken
	// Any other file may come from a copy that never had the latest changes.
	case r.old(file.digest), r.predatedBy(file) && (!hides || r.risks(file.spec)):
		return r.judgeRollback(id, file, at)
	case edited && file.spec.Loosens(*r.spec), r.undoesEdits(file.spec), r.revives(file.spec):
		return passedOver
	// Columns that the file leaves out must not wait.
	case edited, hides, at.alone, at.cause == repeating && r.everyNodeHas(file.digest):
		return taken
	}
	return waiting
}

// undoesEdits reports whether a Spec lacks a safeguard that came by an edit in place. New nodes' files may lack that by accident, and any
// other only on purpose. A member that the operator has marked out is no safeguard.
func (r *records) undoesEdits(spec config.Spec) bool {
	return !r.deployed && slices.ContainsFunc(spec.Lacks(r.markedSpec()), func(s config.Safeguard) bool {
		return r.edited == nil || slices.Contains(r.edited, s)
	})
}

// editedWith returns specRecord.Edited for an edit in place.
func (r *records) editedWith(next config.Spec) []config.Safeguard {
	if !r.deployed && r.edited == nil {
		return nil
	}
	edited := append(append([]config.Safeguard{}, r.edited...), r.spec.WithAllColumns(next.Tables).Lacks(next)...)
	slices.Sort(edited)
	return slices.Compact(edited)
}

// judgeRollback is judge for an old file. On every node, that is either a rollback, or stale machines that have outlived the
// others. It counts as a rollback if it has replaced as many nodes, and could do no harm if it were not one.
func (r *records) judgeRollback(id placement.NodeID, file ownFile, at occasion) verdict {
	// Settings that were edited in place are often missing from what new nodes get, so only members come back from that.
	meant := r.deployed || r.spec.Misleads(file.spec) && r.spec.SameButForMembers(file.spec)
	_, hides := file.spec.Hides(*r.spec)
	switch {
	case !meant, hides, r.risks(file.spec), !r.late(id, file.digest):
		return passedOver
	case !r.everyNodeHas(file.digest), !r.everyNodeIsLate(), at.cause != repeating && at.replaces > 0:
		return waiting
	case at.replaces > 0 && len(r.nodes) >= at.replaces:
		return taken
	}
	return passedOver
}

// risks reports whether a Spec could give wrong answers, or show too much, if it replaced the cluster's by mistake.
func (r *records) risks(spec config.Spec) bool {
	return spec.Loosens(*r.spec) || len(tablesBeyond(*r.spec, tableIDs(spec))) > 0
}

// revives reports whether a Spec has a table, or a relation for one, that the cluster has left behind.
func (r *records) revives(spec config.Spec) bool {
	return slices.ContainsFunc(tablesBeyond(*r.spec, tableIDs(spec)), func(id tableID) bool {
		for _, file := range r.files {
			if slices.Contains(file.Tables, id) {
				return true
			}
		}
		return slices.Contains(r.retired, id)
	})
}

// late reports whether a file came to a node after the present Spec took effect.
func (r *records) late(id placement.NodeID, digest string) bool {
	last, known := r.files[id]
	return digest != r.digest && (!known || last.Digest != digest || last.Late && last.Under == r.stamp)
}

// everyNodeIsLate reports whether no node speaks for the present Spec, by having it in its file or by having seen it replace its file's.
func (r *records) everyNodeIsLate() bool {
	for id := range r.nodes {
		if file := r.files[id]; !file.Late || file.Under != r.stamp {
			return false
		}
	}
	return true
}

// recordOf returns the record of a node's file that is not published.
func (r *records) recordOf(id placement.NodeID, file ownFile, outcome verdict) fileRecord {
	record := fileRecord{Digest: file.digest, Under: r.stamp, Old: outcome != waiting, Late: r.late(id, file.digest), Home: file.home}
	record.Tables = r.files[id].Tables
	if !record.Late {
		record.Tables = tablesBeyond(*r.spec, tableIDs(file.spec))
	}
	// Once the old nodes are gone, files that differ from each other may wait for ever.
	stuck := outcome != waiting || r.everyNodeIsLate() && !r.everyNodeHas(file.digest)
	switch {
	case r.rivalledBy(id, file):
		record.Objects, record.Late, record.Tables = always, true, r.files[id].Tables
	case record.Late && stuck && r.spec.Misleads(file.spec):
		record.Objects = unlessVouched
	}
	return record
}
