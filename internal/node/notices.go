package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/postgres/probe"
)

const (
	// lookEvery is how often a keeper that is out of touch with etcd looks at a member's notices.
	lookEvery = 200 * time.Millisecond
	// A notice stays for farewell on a server that has left the configuration. That covers the time in which a node
	// finds that it is out of touch, longestBlink until a reserve takes over from it, and longestBlink between two looks.
	// After a longer gap it may have come and gone.
	farewell     = 5 * time.Second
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
	s.sole = !founding || highest.Changes != probe.AnotherCluster
	if !s.sole {
		prober.Close()
		return errFoundedBeside
	}
	switch {
	case inTouch:
		s.watchedAt, s.blinkedAt = now, 0
	case look:
		n.compareEdition(clock.Now(), highest)
		s.watchedAt = now
		if unwatched > longestBlink {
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
