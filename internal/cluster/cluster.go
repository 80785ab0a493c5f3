// Package cluster gives a node its view of the cluster: the nodes, the store's description and
// the operator's marks.
//
// The view mirrors a few records in etcd, or in memory for a single node. After Join, reading
// it never waits: while etcd is unreachable the view simply stays as it is. Nodes may see
// different views at the same time. That matters only when a shard's members change: see roster.go.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/semaphore"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wake"
)

// handoverLimit is how long Leave waits for the other nodes to warm up.
const handoverLimit = 10 * time.Second

var (
	// ErrInvalid marks a request that cannot be right, such as one for an unknown shard.
	ErrInvalid = errors.New("invalid request")
	// ErrNameInUse says that another running process has this node's name.
	ErrNameInUse = errors.New("another running node has this name; give each node its own")
	// ErrOtherCluster says that the records under the node's etcd.prefix are not those of its cluster.
	ErrOtherCluster = errors.New("another cluster uses this etcd.prefix (give each its own)")
)

// Options configures Join.
type Options struct {
	Config *config.Node
	// Peers is needed only with etcd.
	Peers  Peers
	Logger *slog.Logger
	// CheckChange, if set, may ask the store about a change of its description, and refuse it.
	CheckChange CheckChange
	// CheckReach, if set, is asked before a change that silent nodes could learn of only from the store.
	CheckReach CheckReach
	// OtherPrimary, if set, is asked about a file that differs from the one which founded the cluster.
	OtherPrimary OtherPrimary
	// Complete is needed only if a file leaves members to Patroni.
	Complete Complete
	// ReachedEtcd, if set, is called when etcd has first answered.
	ReachedEtcd func()
	// Seat is the one that the node takes, if that is free.
	Seat uint16
}

// CheckChange is given the store's description before and after a change, marks included.
type CheckChange func(ctx context.Context, was, next config.Spec, logins config.Logins) error

// Peers is the network between the nodes.
type Peers interface {
	// Heard reports whether a node has given a recent sign of life.
	Heard(placement.NodeID) bool
	// KnownBy reports whether a node keeps a connection to this one.
	KnownBy(placement.NodeID) bool
	// Greet returns nil if a node accepts this one, and peer.ErrRejected if it answers and does not.
	// It returns peer.ErrStarting if the node would accept this one, but has yet to join.
	Greet(context.Context, placement.Node) error
}

// Cluster is one node's membership. It is safe for concurrent use.
type Cluster struct {
	self         placement.NodeID
	log          *slog.Logger
	config       atomic.Pointer[config.Node]
	state        *state
	checkChange  CheckChange
	checkReach   CheckReach
	otherPrimary OtherPrimary
	complete     Complete
	wantedSeat   uint16
	// agent is nil for a single node.
	agent *agent

	// changing is held from planning a change of members until it is written.
	changing *semaphore.Weighted

	// mu orders the changes to wish, and the writes of a single node's record.
	mu   sync.Mutex
	wish nodeRecord // what this node's record should say
	gone bool       // the node has deregistered

	// following is the view that this node's keepers have, if it has any yet.
	following atomic.Pointer[View]

	// lingers is for aliveRecord.Lingers.
	lingers atomic.Bool

	confirmations confirmations
	// slowServer says that a server of etcd has kept a read waiting.
	slowServer chan struct{}

	reloading sync.Mutex
	file      ownFile
	// replaces is how many nodes ran when this one joined, or zero if none of them had the cluster's Spec in its file.
	replaces int
	// latecomer is for Latecomer.
	latecomer bool
	// obstacle is why a file that was to be published could not be.
	obstacle atomic.Pointer[error]
}

// Join registers the node as Joining. It waits for etcd until ctx ends; ctx has no effect later.
func Join(ctx context.Context, options Options) (*Cluster, error) {
	cfg := options.Config
	c := &Cluster{
		self: cfg.Self().ID, log: cmp.Or(options.Logger, slog.Default()), wish: nodeRecord{Node: cfg.Self(), Chooses: true},
		changing: semaphore.NewWeighted(1), file: loadedFile(cfg), checkChange: options.CheckChange, checkReach: options.CheckReach, otherPrimary: options.OtherPrimary,
		complete: options.Complete, wantedSeat: options.Seat,
	}
	c.config.Store(cfg)
	c.confirmations.wanted, c.slowServer = make(chan struct{}, 1), make(chan struct{}, 1)
	c.state = newState(c.log)
	if cfg.Etcd == nil {
		if err := c.findMembers(ctx); err != nil {
			return nil, err
		}
		c.state.apply(0, put(specKey, c.file.spec), put(nodeKey(c.self), c.wish), put(homeKey, kept{}.nextHome()))
		return c, nil
	}

	c.agent = newAgent(c, options.Peers)
	if err := c.agent.join(ctx, options.ReachedEtcd); err != nil {
		c.Close()
		return nil, fmt.Errorf("join the cluster as %q: %w", c.self, err)
	}
	return c, nil
}

// View returns the latest view.
func (c *Cluster) View() *View { return c.state.view.Load() }

// Changed receives a value after the view has changed. It is meant for one reader.
func (c *Cluster) Changed() <-chan struct{} { return c.state.changed }

// Following says that this node's keepers act on a view, and on none before it.
func (c *Cluster) Following(view *View) {
	if c.following.Store(view); c.agent != nil {
		wake.Up(c.agent.wake)
	}
}

// Linger says whether some keeper of this node awaits its restart with an earlier list of members. It must come before Following.
func (c *Cluster) Linger(lingers bool) {
	if c.lingers.Swap(lingers) != lingers && c.agent != nil {
		wake.Up(c.agent.wake)
	}
}

// followed is the view that this node's keepers have, or the present one if that differs only in its Records.
func (c *Cluster) followed(present *View) *View {
	following := c.following.Load()
	if following != nil && following.announced == present.announced {
		return present
	}
	return following
}

// Failed receives an error if another process takes this node's name, or another cluster its
// prefix, after which the node must stop.
func (c *Cluster) Failed() <-chan error {
	if c.agent == nil {
		return nil
	}
	return c.agent.failed
}

// Connected reports whether etcd answers. It is always true for a single node.
func (c *Cluster) Connected() bool { return c.agent == nil || c.agent.connected.Load() }

// Latecomer reports whether some other node was in service when this one joined.
func (c *Cluster) Latecomer() bool { return c.latecomer }

// Logins is config.Node.Logins for the file as last loaded.
func (c *Cluster) Logins(url string) iter.Seq[config.Login] { return c.config.Load().Logins(url) }

// Warm announces that this node is warm for a Map.Target, which turns a Joining node Active.
// It does not block, costs little to repeat, and ignores a target that is out of date.
func (c *Cluster) Warm(target uint64) {
	m := c.View().Map
	if target != m.Target {
		return
	}
	c.amend(func(r *nodeRecord) {
		r.Warm, r.Copies = target, m.Plan.Target
		if r.State == placement.Joining {
			r.State = placement.Active
		}
	})
}

// amend changes what this node's record should say.
func (c *Cluster) amend(change func(*nodeRecord)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	before := c.wish
	switch change(&c.wish); {
	case c.wish == before:
	case c.agent == nil:
		c.state.apply(0, put(nodeKey(c.self), c.wish))
	default:
		wake.Up(c.agent.wake)
	}
}

func (c *Cluster) wished() (wish nodeRecord, gone bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.wish, c.gone
}

// Leave hands this node's slots and shards over, and deregisters it. The node should go on
// serving until Leave returns.
func (c *Cluster) Leave(ctx context.Context) error {
	if c.agent == nil {
		return nil
	}
	if c.agent.outstayTripwire(ctx); !c.Connected() {
		return errors.New("leave the cluster: etcd does not answer; the other nodes will remove this one later")
	}
	serving := false
	c.amend(func(r *nodeRecord) {
		// A Joining node has nothing to hand over, and as Leaving it would attract clients.
		if serving = r.State != placement.Joining; serving {
			r.State, r.Saving = placement.Leaving, false
		}
	})
	if serving {
		wait, cancel := context.WithTimeout(ctx, handoverLimit)
		defer cancel()
		if c.state.await(wait, func(r *records) bool { return !c.Connected() || c.handedOver(r) }) != nil {
			c.log.Warn("leaving before every other node is warm")
		}
	}
	c.mu.Lock()
	c.gone = true
	c.mu.Unlock()
	if err := c.agent.deregister(context.WithoutCancel(ctx)); err != nil {
		return fmt.Errorf("leave the cluster: %w", err)
	}
	return nil
}

func (c *Cluster) handedOver(r *records) bool {
	if own, ok := r.nodes[c.self]; (ok && own.State != placement.Leaving) || r.lastAreSaving() {
		return false
	}
	target := c.View().Map.Target
	for id, node := range r.nodes {
		_, alive := r.alive[id]
		// A node that cannot reach etcd cannot say that it is warm.
		cold := alive && node.State != placement.Leaving && node.Warm != target
		// A dead node's record would be given this node's clients, and perhaps no node would be left to remove it.
		dead := !alive && !c.agent.peers.Heard(id)
		if cold || dead {
			return false
		}
	}
	return true
}

// Close releases the connection to etcd. Without Leave, the others see this as a crash.
func (c *Cluster) Close() {
	if c.agent != nil {
		c.agent.close()
	}
}

// write stores records, and returns once this node's view shows them. It returns errRaced if a condition fails.
func (c *Cluster) write(ctx context.Context, conditions []clientv3.Cmp, changes ...change) error {
	if c.agent == nil {
		c.state.apply(0, changes...)
		return nil
	}
	err := c.agent.commit(ctx, conditions, changes...)
	if err != nil && !errors.Is(err, errRaced) && !errors.Is(err, errBehind) && !errors.Is(err, ErrMoved) {
		return fmt.Errorf("write to etcd (the change may still take effect): %w", err)
	}
	return err
}
