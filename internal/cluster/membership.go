package cluster

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/placement"
)

// own is what the records say about this node's name.
type own struct {
	alive          aliveRecord
	aliveRevision  int64
	record         nodeRecord
	recordRevision int64
}

func (s *session) own() (o own) {
	id := s.cluster.self
	s.state.read(func(r *records) {
		o = own{r.alive[id], r.revisions[aliveKey(id)], r.nodes[id], r.revisions[nodeKey(id)]}
	})
	return o
}

// swap is commit for callers that try again when a condition fails.
func (s *session) swap(ctx context.Context, conditions []clientv3.Cmp, changes ...change) error {
	done, err := s.commit(ctx, conditions, changes...)
	if err == nil && !done {
		return errRaced
	}
	return err
}

func (s *session) putAlive(ctx context.Context, o own, asking bool) error {
	key := aliveKey(s.cluster.self)
	return s.swap(ctx, []clientv3.Cmp{s.unchanged(key, o.aliveRevision)}, put(key, aliveRecord{Process: s.process, Asking: asking}))
}

// claimName takes the liveness key. One that is there already belongs to a running node, or to
// one killed a moment ago. Asking tells the two apart sooner than the key would lapse.
func (s *session) claimName(ctx context.Context) error {
	if err := s.renew(ctx); err != nil {
		return err
	}
	o := s.own()
	if o.aliveRevision != 0 {
		if err := s.putAlive(ctx, o, true); err != nil {
			return err
		}
		if !sleep(ctx, objectionTime) {
			return ctx.Err()
		}
		if o = s.own(); o.aliveRevision != 0 && o.alive.Process != s.process {
			return ErrNameInUse
		}
	}
	return s.putAlive(ctx, o, false)
}

// defendName restores the liveness key after it lapsed, or after a newcomer asked for it.
//
// A key that another process holds is that of a replacement, or of an earlier run that a restore of
// etcd has brought back. Only the first can object, so this process asks once, and then gives way.
func (s *session) defendName(ctx context.Context) error {
	switch o := s.own(); {
	case o.alive.Process == s.process:
		return nil
	case o.aliveRevision == 0 || o.alive.Asking:
		return s.putAlive(ctx, o, false)
	case s.asked.Load():
		return ErrNameInUse
	default:
		err := s.putAlive(ctx, o, true)
		s.asked.Store(err == nil)
		return err
	}
}

// register writes this node's record as Joining. It keeps the seat of an earlier run, or else
// takes the lowest free one.
func (s *session) register(ctx context.Context) error {
	id := s.cluster.self
	var seat uint16
	var revision int64
	s.state.read(func(r *records) {
		revision = r.revision
		if earlier, ok := r.nodes[id]; ok {
			seat = earlier.Seat
			return
		}
		taken := map[uint16]bool{}
		for _, node := range r.nodes {
			taken[node.Seat] = true
		}
		for taken[seat] {
			seat++
		}
	})
	var record nodeRecord
	s.cluster.amend(func(r *nodeRecord) {
		r.State, r.Seat, r.Warm = placement.Joining, seat, 0
		record = *r
	})
	noNewcomer := clientv3.Compare(clientv3.CreateRevision(s.prefix+nodesDir), "<", revision+1).WithPrefix()
	return s.swap(ctx, []clientv3.Cmp{noNewcomer}, put(nodeKey(id), record))
}

// publishRecord brings this node's record in line with its wish.
func (s *session) publishRecord(ctx context.Context) error {
	o := s.own()
	wish, _ := s.cluster.wished()
	switch key := nodeKey(s.cluster.self); {
	case o.record == wish, o.recordRevision == 0 && wish.State == placement.Leaving:
		return nil
	case o.recordRevision == 0:
		s.log.Warn("this node was removed from the cluster; joining again")
		return s.register(ctx)
	default:
		return s.swap(ctx, []clientv3.Cmp{s.unchanged(key, o.recordRevision)}, put(key, wish))
	}
}

// evict removes nodes that neither etcd nor this node hears from. Either sign alone would
// remove healthy nodes: all of them, in the case of an outage of etcd.
func (s *session) evict(ctx context.Context) error {
	others, lapsed := []placement.NodeID{}, map[placement.NodeID]int64{}
	s.state.read(func(r *records) {
		for id := range r.nodes {
			if id == s.cluster.self {
				continue
			}
			others = append(others, id)
			if _, alive := r.alive[id]; !alive {
				lapsed[id] = r.revisions[nodeKey(id)]
			}
		}
	})
	unheard := map[placement.NodeID]int{}
	var errs []error
	for _, id := range others {
		if s.heard(id) {
			continue
		}
		unheard[id] = s.unheard[id] + 1
		if revision, ok := lapsed[id]; ok && unheard[id] > evictAfter {
			done, err := s.commit(ctx,
				[]clientv3.Cmp{s.unchanged(aliveKey(id), 0), s.unchanged(nodeKey(id), revision)}, remove(nodeKey(id)))
			if done {
				s.log.Warn("removed a silent node from the cluster", "peer", id)
			}
			errs = append(errs, err)
		}
	}
	s.unheard = unheard
	return errors.Join(errs...)
}

// deregister removes this node's records, unless another process has taken its name.
func (s *session) deregister(ctx context.Context) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	id, o := s.cluster.self, s.own()
	if o.aliveRevision != 0 && o.alive.Process != s.process {
		return nil
	}
	return s.swap(ctx, []clientv3.Cmp{s.unchanged(aliveKey(id), o.aliveRevision)}, remove(nodeKey(id)), remove(aliveKey(id)))
}
