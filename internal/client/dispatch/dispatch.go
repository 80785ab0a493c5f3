// Package dispatch carries the Go client's reads to the nodes that hold their keys.
//
// Every submitted read ends exactly once, by its deadline, whatever the nodes do. Any node's
// answer is as good as another's, because each proves its own freshness. So routing, hedging and
// retrying here decide only how soon a read ends, never whether it is right.
//
// Callers add reads to an inbox. One goroutine, the loop, takes them in batches, writes to all
// links, and looks after overdue reads. One goroutine for each link receives the answers,
// except when the loop is busy enough to collect them for less. A flooded slot gets a second
// dispatcher for a while: see lane.go.
package dispatch

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/placement"
)

// The ways in which a read fails, besides its context's. Package freshet explains each.
var (
	ErrRefused     = errors.New("no fresh answer in time")
	ErrUnavailable = errors.New("no node answered")
	ErrOverloaded  = errors.New("too many reads are waiting in this client")
	ErrInvalid     = errors.New("cannot be served")
	ErrWriteLost   = errors.New("the store lost a write that this session had made or seen")
	ErrClosed      = errors.New("the client is closed")
)

// Filler reads the origin under a lease, without blocking.
type Filler interface {
	Fill(lease origin.Lease, done func(origin.Fill))
}

// Options configure a Dispatcher. Package freshet explains them, and sets the defaults.
type Options struct {
	Seeds []string
	Link  link.Options
	// Filler is nil for a client that leaves fills to the tier.
	Filler     Filler
	Timeout    time.Duration
	HedgeAfter time.Duration
	Linger     time.Duration
	MaxReads   int
	// A slot that has FloodReads reads in 50 ms, and soon does again, gets a lane. That ends LaneIdle
	// after the flood.
	FloodReads uint16
	LaneIdle   time.Duration
}

// Stats are counts since the start, except for the last two.
type Stats struct {
	// Reads counts keys asked for, and Failed those that ended in an error.
	Reads, Failed uint64
	// Waited counts reads that a node could not answer at once.
	Waited uint64
	// Hedges counts reads sent to a second node while the first still had them, and Retries
	// those sent again after a refusal, a redirection or a broken connection.
	Hedges, Retries uint64
	// Shared counts reads that needed no get of their own, as an identical one was about to be sent.
	Shared uint64
	// Fills counts leases taken, and FailedFills those that gave no answer.
	Fills, FailedFills uint64
	// LastFillError says why the latest of those failed.
	LastFillError string
	// Writes counts batches sent, each to one node.
	Writes uint64
	// Nodes is how many nodes are connected, and Avoided how many of those reads now go around.
	Nodes, Avoided int
}

// instant is the time since the process started.
type instant = time.Duration

const never instant = math.MaxInt64

var processStart = time.Now()

func readClock() instant { return time.Since(processStart) }

// Dispatcher is safe for concurrent use.
type Dispatcher struct {
	options Options
	inbox   inbox
	wake    chan struct{}
	life    context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup
	detour  atomic.Pointer[detour]
	_       cpu.CacheLinePad // Callers read what is above.
	// callCount is len(calls), for the other dispatcher. It falls before the calls are delivered.
	callCount atomic.Int64
	_         cpu.CacheLinePad

	// mu guards the rest, and all that it points to. It is taken once for a batch, and never
	// held while writing to a link or calling a Receiver.
	mu  sync.Mutex
	now instant
	// awake is a clock that stands still while this process is stalled. Nodes are judged by it,
	// so that a pause here does not look like the failure of them all.
	awake instant
	// calls are those that have been admitted and have not ended.
	calls   []watched
	spare   []*call
	leaders leaders
	nodes   map[placement.NodeID]*node
	conns   []*conn
	views   []*view
	// unsent says that some connection has a get for the loop to write.
	unsent bool
	// addresses has an element for each address worth dialling.
	addresses map[string]*address
	dialed    chan struct{} // signalled when a dial ends
	// dialErr is that of the latest dial to fail.
	dialErr error
	// Hedging past slow nodes and hedging reads that wait have a budget each.
	slowHedges, pendingHedges budget
	heat                      heat
	bigKeys                   map[string]struct{}
	fills                     breaker
	stats                     Stats
	flood                     flood
	// other is this dispatcher's lane, if any, or the dispatcher whose lane this is.
	other *Dispatcher
}

func newDispatcher(life context.Context, options Options) *Dispatcher {
	d := &Dispatcher{
		options:       options,
		wake:          make(chan struct{}, 1),
		nodes:         map[placement.NodeID]*node{},
		addresses:     map[string]*address{},
		dialed:        make(chan struct{}, 1),
		slowHedges:    maxBudget,
		pendingHedges: maxBudget,
		leaders:       leaders{seed: maphash.MakeSeed(), turn: 1},
		bigKeys:       map[string]struct{}{},
	}
	d.inbox.init()
	d.life, d.stop = context.WithCancel(life)
	return d
}

// Start returns once a node has answered, or every seed has failed.
func Start(ctx context.Context, options Options) (*Dispatcher, error) {
	d := newDispatcher(context.Background(), options)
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
			return d, nil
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
}

// Stats returns the counts so far.
func (d *Dispatcher) Stats() Stats {
	d.mu.Lock()
	stats, lane := d.stats, d.other
	for _, n := range d.nodes {
		if n.main != nil {
			stats.Nodes++
			if d.health(n) != healthy {
				stats.Avoided++
			}
		}
	}
	d.mu.Unlock()
	if lane != nil {
		stats.add(lane.counts())
	}
	return stats
}

// signal leaves a note in a channel of capacity one, unless there is one already.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
