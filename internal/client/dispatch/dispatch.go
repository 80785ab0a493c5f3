// Package dispatch carries the Go client's reads to the nodes that hold their keys.
//
// Every submitted read ends exactly once, by its deadline, whatever the nodes do. Any node's
// answer is as good as another's, because each proves its own freshness. So routing, hedging and
// retrying here decide only how soon a read ends, never whether it is right.
//
// Callers add reads to an inbox. Whoever finds them due, a caller or a receiver, takes a turn at
// sending them all (send.go). One goroutine for each link receives the answers and hands them to their
// callers (receive.go). So a read on an idle connection involves no other goroutine until its answer.
// An alarm looks after overdue reads and the connections (loop.go).
package dispatch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/freshet/freshet/internal/client/bell"
	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/striped"
	"github.com/freshet/freshet/internal/model/token"
)

// The ways in which a read fails, besides its context's. Package freshet explains each.
var (
	ErrRefused     = errors.New("no fresh answer in time")
	ErrUnavailable = errors.New("no node answered")
	ErrOverloaded  = errors.New("too many reads are waiting")
	ErrInvalid     = errors.New("cannot be served")
	ErrWriteLost   = errors.New("the store lost a write that this session had made or seen")
	ErrClosed      = errors.New("the client is closed")
)

// Options configure a Dispatcher. Package freshet explains them. Zero means the default.
type Options struct {
	Seeds []string
	Zone  string
	// Socket is the path of the local socket of the machine's own node, and Near is that node, if known.
	Socket     string
	Near       placement.Node
	Link       link.Options
	Timeout    time.Duration
	HedgeAfter time.Duration
	Linger     time.Duration
	MaxReads   int
	Observe    func(Observation)
	// hurries says that Linger was left to the dispatcher.
	hurries bool
}

func (o Options) withDefaults() Options {
	// Larger options would mean no more, and would overflow the dispatcher's sums.
	const forever, countless = 365 * 24 * time.Hour, 1 << 28
	o.Timeout = min(cmp.Or(o.Timeout, time.Second), forever)
	o.Link.Reach = max(dialTimeout, o.Timeout)
	o.HedgeAfter = min(cmp.Or(o.HedgeAfter, 3*time.Millisecond), forever)
	o.hurries = o.Linger == 0
	o.Linger = max(cmp.Or(o.Linger, 300*time.Microsecond), 0)
	o.MaxReads = min(cmp.Or(o.MaxReads, 1<<17), countless)
	return o
}

// Stats are explained by package freshet.
type Stats struct {
	Reads, Failed, Waited, Hedges, Retries, Shared, Writes uint64
	Snapshots, Reread                                      uint64
	Nodes, Avoided                                         int
}

// Observation is explained by package freshet.
type Observation struct {
	Context context.Context
	Key     string
	Took    time.Duration
	Waited  bool
	Err     error
}

// instant is the time since the process started.
type instant = time.Duration

const never instant = math.MaxInt64

var processStart = time.Now()

func readClock() instant { return time.Since(processStart) }

// Dispatcher is safe for concurrent use.
type Dispatcher struct {
	// rejected counts the reads that failed before they could be counted under the lock.
	rejected atomic.Uint64
	// snapshots and reread are as in Stats.
	snapshots striped.Counter
	reread    atomic.Uint64

	options Options
	inbox   inbox
	wake    chan struct{}
	// bell has the reads sent of callers that do not wait.
	bell    *bell.Bell
	life    context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	sender  sender
	tender  tender
	_       cpu.CacheLinePad
	// gatherUntil is when new reads stop waiting for the reply to the last write. Unsent says that
	// some connection has frames which must not wait.
	gatherUntil atomic.Int64
	unsent      atomic.Bool
	// quick says that replies take under quickReply, and urgent that the inbox has a read which therefore does not gather.
	quick, urgent atomic.Bool
	_             cpu.CacheLinePad

	// mu guards the rest, and all that it points to. It is taken once for a batch, and never
	// held while writing to a link or calling a Receiver.
	mu  sync.Mutex
	now instant
	// awake is a clock that stands still while this process is stalled. Nodes are judged by it,
	// so that a pause here does not look like the failure of them all.
	awake instant
	// The timer goes off at alarm. No call needs a look before nextSweep.
	timer                        bell.Alarm
	alarm, nextSweep, nextUpkeep instant
	// failed are calls that ended as they were admitted, for the loop to deliver.
	failed endings
	// admitting says that a turn holds the lock, and will itself write what is queued.
	admitting bool
	// train is a connection of the last turn, behind whose unanswered writes reads gather.
	train *conn
	// latestPrimaries outlast the connections that have named them.
	latestPrimaries map[keyspace.Shard]token.Primary
	// calls are those that have been admitted and have not ended.
	calls   []watched
	spare   []*call
	leaders leaders
	nodes   map[placement.NodeID]*node
	conns   []*conn
	views   []*view
	// near is the machine's own node, if any.
	near placement.Node
	// home is a node of the group that the client reads from.
	home     *node
	zones    map[placement.Zone]*zone
	balancer balancer
	spread   spread
	random   *rand.Rand
	// addresses has an element for each address worth dialling.
	addresses map[string]*address
	dialed    chan struct{} // signalled when a dial ends
	// cluster is the one that the client belongs to. beganUnnamed says that it has used nodes that name none.
	cluster      placement.Cluster
	beganUnnamed bool
	// strangeSeed is a seed at which another cluster has answered.
	strangeSeed string
	// dialErr is that of the latest dial to fail.
	dialErr error
	// usualDelay follows how long replies take, from all nodes, and usualWait how long the gets do that nodes hold.
	usualDelay, usualWait time.Duration
	pauses                pauses
	// Hedging past slow nodes has a budget. So has hedging a read that one node holds, and asking again after a refusal.
	slowHedges, heldHedges, secondOpinions budget
	waste                                  waste
	bigKeys                                map[string]struct{}
	stats                                  Stats
}

func newDispatcher(options Options) *Dispatcher {
	d := &Dispatcher{
		options:        options,
		zones:          map[placement.Zone]*zone{},
		random:         rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())),
		near:           options.Near,
		wake:           make(chan struct{}, 1),
		nodes:          map[placement.NodeID]*node{},
		addresses:      map[string]*address{},
		dialed:         make(chan struct{}, 1),
		slowHedges:     maxBudget,
		heldHedges:     maxBudget,
		secondOpinions: maxBudget,
		leaders:        leaders{seed: maphash.MakeSeed()},
		nextSweep:      never,
		bigKeys:        map[string]struct{}{},
	}
	d.inbox.init()
	d.life, d.stop = context.WithCancel(context.Background())
	return d
}

// Start returns once a node has answered and the other seeds have had a moment to, or every seed has failed.
func Start(ctx context.Context, options Options) (*Dispatcher, error) {
	d := newDispatcher(options.withDefaults())
	d.bell = bell.New(d.sendDue)
	d.tender.Lock() // The alarm goes off at once.
	d.timer = bell.NewAlarm(d.tend)
	d.tender.Unlock()
	d.workers.Go(d.loop)
	for {
		select {
		case <-ctx.Done():
			d.Close()
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
		case <-d.dialed:
		}
		connected, err := d.seedsOutcome()
		if connected {
			if err = d.awaitSeeds(); err == nil {
				return d, nil
			}
		}
		if err != nil {
			d.Close()
			return nil, err
		}
	}
}

// Close ends every read with ErrClosed, and waits for the dispatcher's goroutines.
func (d *Dispatcher) Close() {
	d.stop()
	d.workers.Wait()
	d.bell.Close()
	d.timer.Stop()
}

// Stats returns the counts so far.
func (d *Dispatcher) Stats() Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	stats, rejected := d.stats, d.rejected.Load()
	stats.Reads, stats.Failed = stats.Reads+rejected, stats.Failed+rejected
	stats.Snapshots, stats.Reread = d.snapshots.Load(), d.reread.Load()
	for _, n := range d.nodes {
		if n.main != nil {
			stats.Nodes++
			if d.health(n) != healthy {
				stats.Avoided++
			}
		}
	}
	return stats
}
