package sandbox

import (
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/workload"
)

// zoneOf returns the zone of a node, or of a member if the number is its own plus its shard's.
func (s *Sandbox) zoneOf(number int) workload.Zone { return workload.Zone(number % s.opts.Zones) }

// loseZone kills or freezes all that a zone has, at once.
func (r *run) loseZone() error {
	var strikes errgroup.Group
	strikes.Go(func() error { return r.loseEtcd(r.etcd[r.Zone]) })
	for _, n := range r.allNodes() {
		if n.zone == r.Zone {
			strikes.Go(func() error { return r.loseNode(n) })
		}
	}
	for _, sh := range r.shards {
		for _, m := range sh.members {
			if m.zone == r.Zone {
				strikes.Go(func() error { return r.loseMember(sh, m) })
			}
		}
	}
	return strikes.Wait()
}

func (r *run) loseNode(n *node) error {
	if r.Silent {
		return r.pauseNode(n)
	}
	return r.killNodes(n)
}

func (r *run) loseMember(sh *shard, m *member) error {
	switch role := sh.role(m); {
	case role == Primary && r.Silent:
		return r.isolatePrimary(sh, sh.pause)
	case role == Primary:
		return r.crashPrimary(sh)
	case role == Replaced || !m.Awake():
		return nil // another fault has it
	case r.Silent:
		defer sh.pause(m)()
		r.report("%s is silent", m.Name)
		r.last()
		return nil
	default:
		return r.loseReplica(sh, func(replica *member) bool { return replica == m })
	}
}

func (r *run) loseEtcd(e *etcdServer) error {
	e.struck.Lock()
	defer e.struck.Unlock()
	if r.Silent {
		e.process.Pause()
		defer e.process.Resume()
		r.report("%s is paused", e.name)
		r.last()
		return nil
	}
	e.kill()
	r.report("%s is killed", e.name)
	r.last()
	return e.start(r.life)
}
