package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
)

// Sometimes nothing shows whether a file or the cluster's Spec is the operator's last word. If reads would
// be wrong in the one case, the nodes do not guess: they refuse every read until the operator settles it.

// dateGrain is how far a file's date may lag behind the moment at which it was written.
const dateGrain = time.Second

// objection says when a file that contradicts the cluster's Spec stops the cluster.
type objection string

const (
	// unlessVouched is for a file that may be a stale copy: any node that speaks for the Spec overrules it.
	unlessVouched objection = "unless_vouched"
	// always is for a file from a history that the records do not know, because etcd has lost it or has forked.
	always objection = "always"
)

// dispute says why the cluster must not serve, or is empty.
func (r *records) dispute() string {
	if r.unknown != nil {
		return "serves nothing, because " + r.unknown.Error()
	}
	objector := r.rival()
	if objector == "" && r.everyNodeIsLate() {
		objector = r.objector(unlessVouched)
	}
	if objector == "" {
		return r.doubt()
	}
	return fmt.Sprintf("serves nothing, because node %s's file contradicts the cluster's settings and may be the newer; freshet status shows how. "+
		"Run freshet reload --publish on a node whose file is right, or bring that file up to date and reload it", objector)
}

func (r *records) rival() placement.NodeID { return r.objector(always) }

func (r *records) objector(kind objection) placement.NodeID {
	for _, id := range slices.Sorted(maps.Keys(r.nodes)) {
		if file := r.files[id]; file.Objects == kind && file.Under == r.stamp {
			return id
		}
	}
	return ""
}

// Young reports whether the records were begun lately, so that those of an earlier cluster may yet take their place.
func (c *Cluster) Young() (young bool) {
	c.state.read(func(r *records) { young = r.revisions[youngKey] != 0 })
	return young
}

// founding reports whether the Spec is still that of the node which found etcd empty.
func (r *records) founding() bool { return r.stamp != "" && len(r.earlier) == 0 }

// predatedBy reports whether a file was there before the founding Spec was, so that it is no rollout that began since.
// The opposite shows nothing, since a file may be written anew at each start: see belies.
func (r *records) predatedBy(file ownFile) bool {
	return r.founding() && !file.written.IsZero() && file.written.Add(dateGrain).UnixMicro() < r.edition.Founded
}

// belies reports whether reads under the founding Spec are wrong right now, if a file is right. No date can then
// clear the founder, whose own file may be a stale one that an emptied etcd took on trust.
func (r *records) belies(file ownFile) bool {
	return r.founding() && (file.promoted || r.spec.Redirects(file.spec))
}

// OtherPrimary reports whether a file has a member in service that answers as a primary, and is none of a Spec's.
type OtherPrimary func(ctx context.Context, spec, file config.Spec, logins config.Logins) bool

// listsAnotherPrimary asks the store only where belies needs the answer.
func (c *Cluster) listsAnotherPrimary(ctx context.Context, file ownFile) bool {
	var open bool
	c.state.read(func(r *records) {
		file = r.following(file)
		open = r.founding() && r.spec.Misleads(file.spec) && !r.rivalledBy(c.self, file)
	})
	return open && c.otherPrimary != nil && c.otherPrimary(ctx, c.View().Spec, file.spec, c.Logins)
}

// follows reports whether the records show that the present Spec came after another. Those of the release before cannot say.
func (r *records) follows(digest string) bool {
	for _, file := range r.files {
		if file.Digest == digest && !file.Late && digest != r.digest {
			return true
		}
	}
	return r.stamp == "" || slices.Contains(r.earlier, digest)
}

// rivalledBy reports whether a node's file has as good a claim as the Spec, and contradicts it.
func (r *records) rivalledBy(id placement.NodeID, file ownFile) bool {
	last := r.files[id]
	claims := r.predatedBy(file) || r.belies(file) || file.inForce && !r.follows(file.digest) ||
		last.Objects == always && last.Digest == file.digest && last.Under == r.stamp
	return claims && (r.spec.Misleads(file.spec) || len(tablesBeyond(file.spec, tableIDs(*r.spec))) > 0)
}

// overruled returns the digests of the Spec and of its rivals, all of which a publication supersedes.
func (r *records) overruled() (digests []string) {
	for _, file := range r.files {
		if file.Objects == always && file.Under == r.stamp {
			digests = append(digests, file.Digest)
		}
	}
	slices.Sort(digests)
	return append(slices.Compact(digests), r.digest)
}
