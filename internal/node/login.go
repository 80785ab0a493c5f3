package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres/doctor"
)

// loginRetry is the pause before a login that was not accepted is tried again.
const loginRetry = time.Second

// login keeps a node joining while a shard that others serve refuses its credentials. Otherwise:
//
//  1. A roll brings a wrong password. Each new node is fed by the old keepers, and turns ready.
//  2. The roll goes on, until no node is left that can log in.
//
// So does a shard that it cannot reach, but only for as long as others serve it. An outage holds up no node.
type login struct {
	mu sync.Mutex
	// refusals is nil until the first try has ended, or the node is active.
	refusals map[keyspace.Shard]loginRefusal
}

type loginRefusal struct {
	err error
	// served stays set, so that an outage does not let the roll go on.
	served bool
	// silent says that no member answered. That may be the start of an outage.
	silent bool
}

// tryLogins runs until the node is active. Nothing then stands in its way if it is removed and joins again, since that is no roll.
func (n *node) tryLogins(ctx context.Context) {
	defer n.login.note(nil, nil)
	accepted := map[keyspace.Shard]bool{}
	for n.rig == nil && n.config.Load().Etcd != nil && !n.active(n.cluster.View().Map) {
		if !n.hearsNodeInService() {
			// Nobody serves a shard that this node could take over. If all nodes tried every member, the keepers' logins would wait behind them.
			if !pause(ctx, choreTick/4) {
				return
			}
			continue
		}
		cfg := n.config.Load()
		spec := afterRoll(cfg.Spec, n.cluster.View().Spec)
		var shards []keyspace.Shard
		for shard := range keyspace.Shard(len(spec.Shards)) {
			if !accepted[shard] {
				shards = append(shards, shard)
			}
		}
		try, cancel := context.WithTimeout(ctx, readyPatience)
		logins := doctor.TryLogins(try, cfg.Name, spec, shards, cfg.Logins)
		cancel()
		for i, shard := range shards {
			accepted[shard] = logins[i].Accepted
		}
		n.login.note(shards, logins)
		if !pause(ctx, loginRetry) {
			return
		}
	}
	// The node may be removed and join again. No try follows, so neither the last one nor the lack of any may hold it back then.
	n.login.note(nil, nil)
}

func (n *node) hearsNodeInService() bool {
	return slices.ContainsFunc(n.cluster.View().Map.Nodes, func(other placement.Node) bool {
		return other.State != placement.Joining && n.mesh.Heard(other.ID)
	})
}

// afterRoll returns what is in force once a roll has ended: the file's URLs, with the cluster's marks on them.
func afterRoll(file, current config.Spec) config.Spec {
	spec := file.Following(current)
	for i := range min(len(spec.Shards), len(current.Shards)) {
		members := slices.Clone(spec.Shards[i].Members)
		for j, own := range members {
			members[j].Out = own.Out || slices.ContainsFunc(current.Shards[i].Members, func(m config.Member) bool { return m.Out && m.SameServer(own) })
		}
		spec.Shards[i].Members = members
	}
	return spec
}

func (l *login) note(shards []keyspace.Shard, logins []doctor.Login) {
	l.mu.Lock()
	defer l.mu.Unlock()
	next := map[keyspace.Shard]loginRefusal{}
	for i, shard := range shards {
		switch last := l.refusals[shard]; {
		case logins[i].Refusal != nil:
			next[shard] = loginRefusal{err: logins[i].Refusal, served: last.served}
		case !logins[i].Accepted && last.err != nil && !last.silent:
			next[shard] = last
		case logins[i].Silence != nil:
			next[shard] = loginRefusal{err: logins[i].Silence, silent: true}
		}
	}
	l.refusals = next
}

// loginObstacle says why the node could not take a shard over from its keepers, or is empty.
func (n *node) loginObstacle() string {
	statuses, l := n.cache.Status(clock.Now()), &n.login
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.refusals == nil {
		return "it is still trying its login to PostgreSQL"
	}
	for _, shard := range slices.Sorted(maps.Keys(l.refusals)) {
		r, fresh := l.refusals[shard], int(shard) < len(statuses) && statuses[shard].Fresh
		if r.silent && fresh {
			return fmt.Sprintf("other nodes serve shard %d, which this one cannot reach: %v; check its URLs and the network", shard, r.err)
		}
		why := fmt.Sprintf("other nodes serve shard %d, which refuses this one's login: %v; correct database.password or the URL and reload, or check pg_hba.conf, and that the role has CONNECT and REPLICATION", shard, r.err)
		if !r.served && fresh {
			r.served = true
			l.refusals[shard] = r
			n.logger.Error("this node is not ready: " + why)
		}
		if r.served {
			return why
		}
	}
	return ""
}
