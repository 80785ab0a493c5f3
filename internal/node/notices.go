package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/probe"
)

const (
	// lookEvery is how often a keeper that is out of touch with etcd looks at a member's notices.
	lookEvery = 200 * time.Millisecond
	// A notice stays for farewell on a server that has left the configuration. That covers the time in which a node
	// finds that it is out of touch, and longestBlink between two looks. After a longer gap it may have come and gone.
	farewell     = 4 * time.Second
	longestBlink = 1500 * time.Millisecond
	// For staleSigns after a pause, a node seems to hear those whose last words were waiting in its sockets.
	staleSigns = 1200 * time.Millisecond
	// Running nodes put their records back within putBackTime of an emptied etcd's return.
	putBackTime = 5 * time.Second
)

var errBlinked = errors.New("this node may have missed a change of members, and trusts none until it reaches etcd or most other nodes, of which a keeper must have been running meanwhile")

var errFoundedBeside = errors.New("this cluster is new, and another's nodes use the database; it waits a few seconds for them to put back what etcd may have lost")

// notices are one prober's dealings with probe.Notices.
type notices struct {
	probe.Notices
	// watchedAt is the last time that the node was in touch, or looked. blinkedAt, if set, ended a gap in that.
	watchedAt, blinkedAt clock.Instant
	// began is when the prober did, and sole says that it has found no other cluster on its member.
	began clock.Instant
	sole  bool
}

// exchange comes before the keeper gets a sample, so that a node which wakes up outdated proves nothing.
func (s *notices) exchange(ctx context.Context, n *node, prober *probe.Prober) error {
	if n.config.Load().Etcd == nil {
		return nil
	}
	now := clock.Now()
	inTouch, unwatched := n.cluster.InTouch(now), now.Sub(s.watchedAt)
	look := !inTouch && unwatched >= lookEvery
	// A node that has found etcd empty may have an old file, while the nodes that know better are on their way.
	founding := !s.sole && now.Sub(s.began) < putBackTime && n.cluster.Young()
	highest, err := s.Exchange(ctx, prober, n.edition(), look || founding)
	if err != nil {
		return err
	}
	if s.sole = !founding || highest.Changes != probe.AnotherCluster; !s.sole {
		prober.Close()
		return errFoundedBeside
	}
	switch {
	case inTouch:
		s.watchedAt, s.blinkedAt = now, 0
	case look:
		n.compareEdition(clock.Now(), highest)
		if s.watchedAt = now; unwatched > longestBlink {
			s.blinkedAt = now
		}
	}
	if !inTouch && n.editions.wokeAt.Load() != 0 || s.blinkedAt != 0 && (now.Sub(s.blinkedAt) < staleSigns || n.standing() < majority) {
		prober.Close()
		return errBlinked
	}
	s.blinkedAt = 0
	return nil
}

// standing is what share of the cluster a node is in touch with, itself included. A minority is negative.
type standing int

const (
	half standing = iota
	majority
)

func (n *node) standing() standing {
	nodes, heard := n.cluster.View().Map.Nodes, 0
	for _, other := range nodes {
		if other.ID == n.id || n.mesh.KnownBy(other.ID) {
			heard++
		}
	}
	return standing(cmp.Compare(2*heard, len(nodes)))
}

// leaveNotices tells the nodes that still use servers which a new view has left. A shard's keepers do that, and any
// other node that turns out not to hear them.
func (n *node) leaveNotices(was, is *cluster.View) {
	if was.Settings == is.Settings || n.config.Load().Etcd == nil {
		return
	}
	for i := range min(len(was.Spec.Shards), len(is.Spec.Shards)) {
		shard := keyspace.Shard(i)
		for member, left := range was.Spec.Shards[i].Members {
			if slices.ContainsFunc(is.Spec.Shards[i].Members, func(m config.Member) bool { return m.URL == left.URL || m.Server() == left.Server() }) {
				continue
			}
			go func() {
				if keepers := is.Map.Keepers(shard); !slices.Contains(keepers, n.id) {
					if time.Sleep(staleSigns); slices.ContainsFunc(keepers, n.mesh.Heard) {
						return
					}
				}
				n.postFarewell(postgres.Target{Spec: was.Spec, Shard: shard, Member: member, Node: string(n.id), Password: n.cluster.Password})
			}()
		}
	}
}

func (n *node) postFarewell(target postgres.Target) {
	ctx, cancel := context.WithTimeout(context.Background(), farewell)
	defer cancel()
	prober := probe.New(target)
	defer prober.Close()
	for notices := new(probe.Notices); ctx.Err() == nil; time.Sleep(lookEvery) {
		if _, err := prober.Ask(ctx, origin.Question{}); err == nil {
			_, _ = notices.Exchange(ctx, prober, n.edition(), false) // the next round tries again
		}
	}
}
