package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// One cluster's prefix may lie inside another's, as /freshet/staging does. The outer one then reads the inner one's keys too.

// dirs are all the directories of a cluster's keys.
var dirs = []string{nodesDir, aliveDir, farewellsDir, pastDir, filesDir, loadedDir, decidedDir, marksDir, formerDir, primariesDir}

// nested reports whether a key belongs to something else that has its prefix inside this cluster's.
func nested(key string) bool {
	dir, _, inside := strings.Cut(key, "/")
	return inside && !slices.Contains(dirs, dir+"/")
}

// checkPrefix refuses a prefix if one cluster's keys would be in a directory of another's, and so pass for its own.
func (a *agent) checkPrefix(ctx context.Context) (err error) {
	clash := func(other string) error {
		return fmt.Errorf("%w: the keys of the one under %s would mix with this one's", ErrOtherCluster, other)
	}
	a.state.read(func(r *records) {
		for key := range r.revisions {
			if inner, ok := strings.CutSuffix(key, "/"+specKey); ok && r.revisions[inner+"/"+editionKey] != 0 && r.revisions[inner+"/"+decisionsKey] != 0 {
				err = clash(a.prefix + inner)
			}
		}
	})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	for i, char := range a.prefix {
		if rest := a.prefix[i+1:]; char != '/' || rest == "" || nested(rest) {
			continue
		}
		reply, err := a.client.Load().Get(ctx, a.prefix[:i+1]+specKey, clientv3.WithCountOnly())
		switch {
		case refusesUser(err): // etcd.user need not have rights outside the prefix
		case err != nil:
			return err
		case reply.Count > 0:
			return clash(a.prefix[:i])
		}
	}
	return nil
}
