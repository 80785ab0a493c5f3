// Package traffic puts a workload's reads on a cache and its writes on the store, and shows every
// answer to the checker.
//
// The load is open: calls start when they are due, however many are still waiting, and latency
// counts from then. The generator's processor time is counted with the client's, so a read costs
// it no goroutine, timer or context. One goroutine, the pacer, draws the calls, hands them to idle
// workers and tallies what they bring back. Reads of hot rows, or by many applications, get more pacers.
package traffic

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Reader reads rows as JSON objects, or nil where there is none. It is safe for concurrent use.
// Its methods are those of the Go client, which therefore needs no adapter.
type Reader interface {
	Get(ctx context.Context, key string) (freshet.Row, error)
	GetStrict(ctx context.Context, key string) (freshet.Row, error)
	GetMany(ctx context.Context, keys []string) []freshet.Result
}

// AsyncReader is a Reader that can also call back, which spares a goroutine switch.
type AsyncReader interface {
	GetAsync(ctx context.Context, key string, done freshet.Callback)
	GetManyAsync(ctx context.Context, keys []string, each freshet.ManyCallback)
}

// Session reads its own writes, and never goes backwards.
type Session interface {
	Reader
	// Commit commits a transaction that wrote the keys, or unnamed ones if there are none. It
	// returns nil only if the write is acknowledged.
	Commit(ctx context.Context, tx pgx.Tx, keys ...string) error
}

// Traveller is a Session whose calls each go to any of several applications.
type Traveller interface {
	// Stay returns the session in one of them, for the calls of one handler. After each, reply passes
	// on what it has learned.
	Stay() (session Reader, reply func())
}

// Target is a cache under test, as an application sees it.
type Target interface {
	Reader
	NewSession() Session
}

// Route is where a write goes.
type Route struct {
	DSN string
	// Done is called when the write has ended.
	Done func()
}

// Router finds the primary that owns a row. It waits while the row's writes are being drained.
type Router func(ctx context.Context, id trips.ID) (Route, error)

// Options describes a generator.
type Options struct {
	// Workload is already scaled.
	Workload *workload.Workload
	Share    trips.Share
	Router   Router
	// Buckets is the store's number of them.
	Buckets int
	// Tick is how often the pacer wakes. It adds half of itself to the mean latency.
	Tick time.Duration
	// Apps is how many applications the target stands for.
	Apps int
	// Local says that they read a node's memory.
	Local bool
	// Blocking gives every read a goroutine, even if the target is an AsyncReader.
	Blocking bool
	// Breakdown times bare round trips, to go with what Observe is told.
	Breakdown bool
	// Lossy says that a failover may discard acknowledged writes. No row may then change shards.
	Lossy bool
}

// Generator sends one share of a workload, once.
type Generator struct {
	Options
	// Checker judges the answers.
	Checker *check.Checker

	content  *trips.Content
	stops    *stops.Script // nil with no look-ups
	groups   *groups       // nil with no transactions
	target   Target
	sessions []session
	store    *store
	terms    []term
	zero     time.Time
	// handovers holds the session that is next to go to another generator.
	handovers chan handover
	breakdown breakdown

	// Only the main pacer changes the shards, with churning locked. The helpers only send reads.
	shards   []*population
	churning sync.RWMutex
	// everyones has all generators' rows of each shard, for reads.
	everyones []everyones
	main      *pacer
	helpers   []*pacer
}

type session struct {
	Session
	// last is one more than the key that the session last read or wrote, or zero.
	last atomic.Uint32
}

// New prepares a generator. That takes a while for a large workload, so it is apart from Run.
func New(o Options) *Generator {
	w := o.Workload
	g := &Generator{
		Options:   o,
		content:   trips.NewContent(w),
		stops:     stops.NewScript(w, o.Share.Shards),
		sessions:  make([]session, max(1, w.Sessions.Count*o.Share.Shards/o.Share.Generators)),
		handovers: make(chan handover, 1),
		store:     newStore(o.Router, o.Share.Generators),
	}
	if g.stops != nil {
		g.store.prepare += prepareStops
	}
	if o.Lossy {
		g.terms, g.store.route = make([]term, o.Share.Shards), g.routeLossy
	}
	g.main = g.newPacer(0)
	g.shards = populate(w, o.Share, g.main.rng)
	g.everyones = gather(w, o.Share, g.shards)
	if count := int(math.Round(g.peakHotReads() / hotReadsPerPacer)); count > 0 {
		g.main.hotShare = 0
		g.addHelpers(count, 1/float64(count), 0)
	}
	rate := w.Reads.Rate * float64(o.Share.Shards) / float64(o.Share.Generators)
	perPacer := readsPerPacer
	if o.Local {
		perPacer = localReadsPerPacer
	}
	if count := min(o.Apps, int(math.Ceil(rate/perPacer))); count > 1 {
		g.main.readShare = 1 / float64(count)
		g.addHelpers(count-1, 0, g.main.readShare)
	}
	g.Checker = check.New(check.Options{
		Share: o.Share, Content: g.content, Stops: g.stops, Keys: g.shards[0].limit * o.Share.Shards, Sessions: len(g.sessions),
		Patience: w.Timeout() + 3*time.Second, SampleEvery: 16, Lossy: o.Lossy,
	})
	return g
}

// hotReadsPerPacer takes about a fifth of a core, which leaves room to catch up after a stall.
const hotReadsPerPacer = 200_000

// readsPerPacer is lower, since with many applications nearly each call may make a system call of its own.
const readsPerPacer = 50_000.0

// localReadsPerPacer is lower again, since the pacer itself makes a local read and has it checked.
const localReadsPerPacer = 25_000.0

func (g *Generator) addHelpers(count int, hotShare, readShare float64) {
	for range count {
		p := g.newPacer(1 + len(g.helpers))
		p.hotShare, p.readShare = hotShare, readShare
		g.helpers = append(g.helpers, p)
	}
}

func (g *Generator) newPacer(number int) *pacer {
	return &pacer{
		Generator: g, hotShare: 1, readShare: 1, tally: report.NewTally(g.Workload, g.Share.Shards),
		rng: newRand(g.Workload, g.Share.Generator, number),
	}
}

func newRand(w *workload.Workload, generator, pacer int) *rand.Rand {
	return rand.New(rand.NewPCG(w.Seed, uint64(pacer)<<32+uint64(generator)))
}

func (g *Generator) pacers() []*pacer { return append([]*pacer{g.main}, g.helpers...) }

// peakHotReads returns this generator's highest rate of reads of hot rows.
func (g *Generator) peakHotReads() (peak float64) {
	for _, start := range g.Workload.Phases {
		rate := 0.0
		for _, phase := range g.Workload.Phases {
			for shard := g.Share.Generator; shard < g.Share.Shards; shard += g.Share.Generators {
				if phase.Active(start.At) && phase.Covers(shard) {
					rate += phase.HotReads
				}
			}
		}
		peak = max(peak, rate)
	}
	return peak
}

// Connect opens the connections to the store and the sessions on the target.
func (g *Generator) Connect(ctx context.Context, target Target) error {
	g.target = target
	for i := range g.sessions {
		g.sessions[i].Session = target.NewSession()
	}
	if err := g.store.warm(ctx, g.Share); err != nil || g.Workload.Transactions == nil {
		return err
	}
	return g.loadGroups(ctx)
}

// Target returns what Connect was given.
func (g *Generator) Target() Target { return g.target }

// Close closes the connections to the store.
func (g *Generator) Close() { g.store.close() }

// SetZero sets the moment at which warm-up ends. Call it before anything that tells the time.
func (g *Generator) SetZero(zero time.Time) {
	now := time.Now()
	g.zero = now.Add(zero.Sub(now)) // With a monotonic reading, so that a step of the clock is harmless.
}

// Now returns the time since the end of warm-up.
func (g *Generator) Now() time.Duration { return time.Since(g.zero) }

// later has the pacer run an errand at its next tick. Once the pacer has stopped, it runs at once.
func (p *pacer) later(errand func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.stopped {
		errand()
		return
	}
	p.errands = append(p.errands, errand)
}

// ask runs an errand as later does, and waits for it.
func ask[T any](p *pacer, errand func() T) T {
	answer := make(chan T, 1)
	p.later(func() { answer <- errand() })
	return <-answer
}

// Counts returns the outcomes so far of the calls that were due in a window.
func (g *Generator) Counts(from, to time.Duration) (sum report.Counts) {
	for _, p := range g.pacers() {
		sum.Add(ask(p, func() report.Counts { return p.tally.Sum(report.AllShards, from, to) }))
	}
	return sum
}

// Hottest returns the row that holds a shard's first rank.
func (g *Generator) Hottest(shard int) trips.ID {
	return ask(g.main, func() trips.ID { return g.Share.ID(*g.shards[shard].rank(0)) })
}
