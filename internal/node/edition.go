package node

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// A node without etcd goes on with the records that it has, which is right only while nobody has changed them. So every
// message carries its sender's edition, and keepers also post theirs on the members (probe.Notices). A node that learns
// of a change which it has missed is outdated: it feeds no node, takes no feed and spends nothing, until it has caught up.
// So is one that has lost etcd and most nodes.
const (
	// editionGrace is how long a change may take to reach the nodes that are in touch with etcd.
	editionGrace = time.Second
	// A node that is in touch believes etcd again once it has not heard of a change for forgetNews.
	forgetNews = 5 * time.Second
)

// Why a report is void.
const (
	missedChange     = "has missed a change to the cluster's settings or nodes, or hears too few nodes to tell; it serves nothing until it reaches etcd"
	hasOtherSettings = "has other settings than this node; see that both reach etcd"
)

// editions compares a node's records with the others'. It is safe for concurrent use.
type editions struct {
	own      atomic.Pointer[ownEdition]
	outdated atomic.Bool
	// shared is the highest protocol.Count of changes in any message. While it keeps up with the store's,
	// some node that is in touch with etcd hears this one, and so none removes it.
	shared atomic.Int64

	// wokeAt is the clock.Instant at which a pause without etcd ended. It is zero again once etcd has answered, or a keeper
	// that has proofs, and so was watching meanwhile.
	wokeAt atomic.Int64

	mu                 sync.Mutex
	decisions, changes news
	// amongAt is when the node was last in touch with etcd, or with half of the nodes.
	amongAt clock.Instant
	// judgedAt is the last compareEdition, of which there are several a second.
	judgedAt clock.Instant
	// lagging has the nodes that have lately shown older settings, and when.
	lagging map[placement.NodeID]clock.Instant
}

// ownEdition is that of the view which the node acts on, but for Changes.
type ownEdition struct {
	protocol.Edition
	// since is when Settings last changed.
	since clock.Instant
	// dispute is the view's.
	dispute string
}

// refusal says why the node feeds no other, takes no feed and spends nothing, or is empty.
func (e *editions) refusal() string {
	if e.outdated.Load() {
		return missedChange
	}
	return e.own.Load().dispute
}

// news is a count that others have reached, and this node had not.
type news struct {
	count       protocol.Count
	first, last clock.Instant
}

// hear keeps to the oldest count that is still news, so that a stream of changes neither hides a delay nor looks like one.
func (w *news) hear(now clock.Instant, count, own protocol.Count) {
	if count <= own {
		return
	}
	w.last = now
	if w.count <= own {
		w.count, w.first = count, now
	}
}

func (w *news) missed(now clock.Instant, own protocol.Count, inTouch bool) bool {
	if inTouch && now.Sub(w.last) > forgetNews {
		*w = news{}
	}
	return w.count > own && (!inTouch || now.Sub(w.first) > editionGrace)
}

// follow takes the view that the node has begun to act on.
func (e *editions) follow(now clock.Instant, view *cluster.View) {
	e.mu.Lock()
	defer e.mu.Unlock()
	next := &ownEdition{protocol.Edition{Cluster: view.Cluster.ID, Settings: view.Settings, Decisions: view.Decisions}, now, view.Dispute}
	if old := e.own.Load(); old == nil || old.Cluster != next.Cluster {
		e.decisions, e.changes = news{}, news{}
		e.amongAt, e.judgedAt = now, now
		e.shared.Store(0)
	} else if old.Settings == next.Settings {
		next.since = old.since
	}
	e.own.Store(next)
}

func (n *node) edition() protocol.Edition {
	edition := n.editions.own.Load().Edition
	edition.Changes = n.cluster.Changes()
	return edition
}

// compareEdition takes counts that others have reached, if any, and judges anew whether the node is outdated.
func (n *node) compareEdition(now clock.Instant, theirs protocol.Edition) {
	e := &n.editions
	e.mu.Lock()
	defer e.mu.Unlock()
	own, inTouch := n.edition(), n.cluster.InTouch(now)
	if inTouch {
		e.wokeAt.Store(0)
	} else if now.Sub(e.judgedAt) > longestBlink {
		e.wokeAt.Store(int64(now))
	}
	e.judgedAt = max(e.judgedAt, now)
	known := max(own.Changes, protocol.Count(e.shared.Load()))
	if theirs.Cluster == own.Cluster {
		e.decisions.hear(now, theirs.Decisions, own.Decisions)
		e.changes.hear(now, theirs.Changes, known)
	}
	// Only a node that is adrift can have been removed by a change that is no decision.
	outdated := e.decisions.missed(now, own.Decisions, inTouch) || e.changes.missed(now, known, inTouch) && n.cluster.View().Adrift
	// The others may be a majority that has left this node behind, together with the servers that it reaches.
	if inTouch || n.standing() >= half {
		e.amongAt = now
	}
	outdated = outdated || now.Sub(e.amongAt) > staleSigns
	// A node that has left hears no other, and will never catch up.
	if was := e.outdated.Swap(outdated); outdated && !was && !n.cluster.Gone() {
		n.logger.Error("this node " + missedChange)
	} else if was && !outdated {
		n.logger.Info("this node has caught up with the cluster")
	}
}

// send is Mesh.Send, under the node's edition.
func (n *node) send(to placement.NodeID, message protocol.Message) {
	if n.rig != nil {
		var goes bool
		if message, goes = n.rig.Sends(to, message); !goes {
			return
		}
	}
	if why := n.editions.refusal(); why == "" || void(&message, n.id, why) {
		message.Edition = n.edition()
		if message.Congested() {
			n.mesh.NoteCongestion(to)
		}
		n.mesh.Send(to, message)
	}
}

// accept reports whether a message, which it may have voided, is to be delivered.
func (n *node) accept(now clock.Instant, from placement.NodeID, message *protocol.Message) bool {
	e, theirs := &n.editions, message.Edition
	own := e.own.Load()
	if own == nil || theirs.Cluster != own.Cluster {
		return false
	}
	if int64(theirs.Changes) > e.shared.Load() {
		e.shared.Store(int64(theirs.Changes)) // a lower one that overtakes it is put right by the next message
	}
	if woke := e.wokeAt.Load(); woke != 0 && from != n.id && now.Sub(clock.Instant(woke)) > staleSigns &&
		message.Report != nil && message.Report.Proofs == protocol.Flowing {
		e.wokeAt.CompareAndSwap(woke, 0)
	}
	differs, newer := theirs.Settings != own.Settings, theirs.Decisions > own.Decisions
	if differs && newer {
		n.compareEdition(now, theirs)
	}
	switch why := e.refusal(); {
	case why != "":
		return void(message, n.id, why)
	case differs && !newer && now.Sub(own.since) > editionGrace:
		e.noteLagging(now, from)
		return void(message, from, hasOtherSettings)
	}
	return true
}

// noteEdition takes the edition alone of a message that this release cannot understand. Its sender counts as
// heard, so a node without etcd relies on it for news of changes.
func (n *node) noteEdition(from placement.NodeID, message protocol.Message) {
	n.accept(clock.Now(), from, &protocol.Message{Edition: message.Edition})
}

func (e *editions) noteLagging(now clock.Instant, id placement.NodeID) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.lagging == nil {
		e.lagging = map[placement.NodeID]clock.Instant{}
	}
	e.lagging[id] = now
}

// serves is Mesh.Heard, but for nodes with older settings. Those are as good as silent: clients are
// steered around them, and they are removed once their liveness keys have lapsed.
func (n *node) serves(id placement.NodeID) bool {
	e, now := &n.editions, clock.Now()
	e.mu.Lock()
	maps.DeleteFunc(e.lagging, func(_ placement.NodeID, at clock.Instant) bool { return now.Sub(at) > editionGrace })
	_, lags := e.lagging[id]
	e.mu.Unlock()
	return !lags && n.mesh.Heard(id)
}

// void leaves of a report only its reason, and reports whether anything is left of the message. Polls
// still pass, since they and their answers carry the editions.
func void(message *protocol.Message, culprit placement.NodeID, why string) bool {
	if r := message.Report; r != nil {
		health := protocol.Health{Proofs: protocol.Expired, Problem: "node " + string(culprit) + " " + why}
		message.Report = &protocol.Report{Polled: r.Polled, Registered: r.Registered, Health: health}
	}
	return message.Report != nil || message.Poll != nil
}
