// Package record puts load on a cluster through its public interfaces, and records what happens.
//
// Each key has one writer at a time, so the order of its versions is known without asking the
// tier. Each transaction also adds its number to the table audit_journal, which shows at the end
// which ones the store kept.
package record

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/test/audit/history"
)

// recovery is how long the cluster has, after the load, to answer for every key.
const recovery = 30 * time.Second

// Load says what the clients do.
type Load struct {
	Seed uint64
	// The rows with ids below Keys are overwritten. Two operations in three go to those below HotKeys.
	Keys, HotKeys int64
	// Readers and Writers use all clients by turns. Each node also has three readers of its own, and one of its memory.
	Readers, Writers int
	// Think is an actor's mean pause between operations.
	Think time.Duration
	// Hasty is the share of transactions that turn synchronous_commit off. They are not
	// acknowledged, but sessions and strict reads that have seen one must not go back.
	Hasty float64
	// Crowd has the Readers use one Go client and wake together, every Think, so that their gets are
	// shared. Some give up at once, and leave the others a request that they began.
	Crowd bool
	// Large makes most rows 256 KB to 2 MB, and gives each node a reader that is slow to take them.
	Large bool
	// Flood adds sessions that read one key through a Go client as fast as they can, in spells. Rows are small.
	Flood bool
	// Deep gives each node a reader whose pipelines hold more strict reads than may wait on a connection.
	Deep bool
	// Lingering is the share of transactions that stay open for up to a second after they have written.
	Lingering float64
	// Web makes the Go client's commits, and some reads, in an HTTP service behind a gateway.
	Web bool
	// Released keeps to the commands that the last release had.
	Released bool
}

// DefaultLoad makes about 3,000 reads and 200 writes a second.
var DefaultLoad = Load{Seed: 1, Keys: 2000, HotKeys: 12, Readers: 32, Writers: 16, Think: 15 * time.Millisecond}

// Recorder runs a load.
type Recorder struct {
	load  Load
	log   *history.Log
	store *store

	helper         goClient
	unhedged       goClient
	web            *web
	shared, pinned []client
	binary, slow   []client
	local          []goClient
	closers        []func()

	revs, sessions atomic.Int64
	locks          []sync.Mutex
	shelf          shelf
}

// Open connects, and writes every key once. The cluster must be healthy until it returns.
func Open(ctx context.Context, c Cluster, load Load, log *history.Log) (_ *Recorder, err error) {
	r := &Recorder{load: load, log: log, locks: make([]sync.Mutex, load.Keys)}
	r.revs.Store(time.Now().UnixMicro()) // above those of any earlier recording
	if r.store, err = openStore(ctx, c); err != nil {
		return nil, err
	}
	r.closers = append(r.closers, r.store.close)
	if err = r.connect(ctx, c); err == nil {
		err = r.populate(ctx)
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Close disconnects.
func (r *Recorder) Close() {
	for _, closer := range r.closers {
		closer()
	}
}

func (r *Recorder) connect(ctx context.Context, c Cluster) (err error) {
	logging.Disable()
	stock := func(name string, c redis.UniversalClient) redisClient {
		r.closers = append(r.closers, func() { c.Close() })
		return redisClient{c, name, !r.load.Released}
	}
	var addrs []string
	for i, node := range c.Nodes {
		addrs = append(addrs, node.Addr)
		options := redis.Options{
			Addr: node.Addr, Password: c.Password, Protocol: 2, MaxRetries: -1, ContextTimeoutEnabled: true,
			OnConnect: func(ctx context.Context, conn *redis.Conn) error { return conn.ReadOnly(ctx).Err() },
		}
		slowly := options
		slowly.Dialer = dialSlowly
		r.pinned = append(r.pinned, stock(fmt.Sprint("node", i), redis.NewClient(&options)))
		if r.load.Large {
			r.slow = append(r.slow, slowClient{stock(fmt.Sprint("slow node", i), redis.NewClient(&slowly))})
		}
		own := &binaryClient{name: fmt.Sprint("binary node", i), addr: node.Addr, password: c.Password}
		r.binary, r.closers = append(r.binary, own), append(r.closers, own.close)
	}
	r.shared = append(r.shared, stock("go-redis", redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: addrs, Password: c.Password, RouteRandomly: true, ContextTimeoutEnabled: true,
	})))
	for i, node := range c.Nodes {
		if node.Local == "" {
			continue
		}
		near, err := connectGo(ctx, fmt.Sprint("local to node", i), freshet.Options{Addrs: addrs, Password: c.Password, Local: node.Local})
		if err != nil {
			return err
		}
		r.local, r.closers = append(r.local, near), append(r.closers, near.Close)
	}
	if r.local != nil {
		r.shared = append(r.shared, r.local[r.load.Seed%uint64(len(r.local))])
	}
	for _, name := range []string{"first go", "second go"} {
		r.helper, err = connectGo(ctx, name, freshet.Options{Addrs: addrs, Password: c.Password})
		if err != nil {
			return err
		}
		r.closers = append(r.closers, r.helper.Close)
		r.shared = append(r.shared, r.helper)
	}
	if r.load.Web {
		r.web = newWeb(r.helper.Client)
		r.shared, r.closers = append(r.shared, webClient{goClient{r.helper.Client, "web"}, r.web}), append(r.closers, r.web.close)
	}
	patient := freshet.Options{Addrs: addrs, Password: c.Password, HedgeAfter: time.Minute, Timeout: slowTimeout}
	if r.unhedged, err = connectGo(ctx, "go unhedged", patient); err == nil {
		r.closers = append(r.closers, r.unhedged.Close)
	}
	return err
}

func (r *Recorder) newActor(clients ...client) *actor {
	session := r.sessions.Add(1)
	return &actor{
		Recorder: r, clients: clients, random: rand.New(rand.NewPCG(r.load.Seed, uint64(session))),
		standing: standing{session: history.Session(session)},
	}
}

func (r *Recorder) keysOf(shard int) (keys []int64) {
	for key := range r.load.Keys {
		if r.store.owner(key) == shard {
			keys = append(keys, key)
		}
	}
	return keys
}

func (r *Recorder) unlock(keys []int64) {
	for _, key := range keys {
		r.locks[key].Unlock()
	}
}

func (r *Recorder) populate(ctx context.Context) error {
	for shard := range r.store.primaries {
		const journal = `CREATE TABLE IF NOT EXISTS audit_journal (rev bigint); DELETE FROM audit_journal;
			CREATE TABLE IF NOT EXISTS audit_uploads (body text STORAGE EXTERNAL)`
		if err := r.Exec(ctx, shard, journal); err != nil {
			return err
		}
		for keys := range slices.Chunk(r.keysOf(shard), 25) {
			a := r.newActor()
			if !slices.ContainsFunc([]change{put, put, put}, func(c change) bool { return a.write(c, keys) }) {
				return fmt.Errorf("cannot write to the table trips of shard %d", shard)
			}
		}
	}
	pause(ctx, 2*time.Second) // Until then, a read may return what was there before.
	return ctx.Err()
}

// Exec runs SQL that changes no cached value on a shard's primary.
func (r *Recorder) Exec(ctx context.Context, shard int, sql string) error {
	_, err := r.store.primary(shard).pool.Exec(ctx, sql)
	return err
}

// Query is Exec for a query of one row.
func (r *Recorder) Query(ctx context.Context, shard int, sql string, into ...any) error {
	return r.store.primary(shard).pool.QueryRow(ctx, sql).Scan(into...)
}

// Run applies the load until ctx ends. It then finds out what the store kept, and reads every key
// once more, for which all faults must have ended.
func (r *Recorder) Run(ctx context.Context) error {
	var all sync.WaitGroup
	for _, m := range r.store.members {
		all.Go(func() { r.store.watch(ctx, m, r.log) })
	}
	for i := range r.load.Writers + r.load.Readers {
		a := r.newActor(r.shared...)
		if a.crowded = r.load.Crowd && i >= r.load.Writers; a.crowded {
			a.clients = r.shared[len(r.shared)-1:]
		}
		all.Go(func() { a.run(ctx, i < r.load.Writers) })
	}
	for _, node := range slices.Concat(r.pinned, r.pinned, r.binary) {
		a := r.newActor(node)
		all.Go(func() { a.run(ctx, false) })
	}
	for _, near := range r.local {
		a := r.newActor(near)
		a.eager = true
		all.Go(func() { a.run(ctx, false) })
	}
	for _, node := range r.slow {
		a := r.newActor(node)
		all.Go(func() { a.readSlowly(ctx) })
	}
	for i := 0; r.load.Deep && i < len(r.pinned); i++ {
		a := r.newActor(deepClient{r.pinned[i].(redisClient)})
		all.Go(func() { a.readDeeply(ctx) })
	}
	for i := 0; r.load.Flood && i < flooders; i++ {
		a := r.newActor(r.shared[len(r.shared)-1])
		all.Go(func() { a.flood(ctx) })
	}
	all.Wait()
	r.log.Add(history.History{Shared: int(r.helper.Stats().Shared)})
	for _, near := range r.local {
		r.log.Add(history.History{LocalHits: []int{int(near.Stats().Local)}})
	}

	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recovery)
	defer cancel()
	pause(ctx, 2*time.Second)
	for shard := range r.store.primaries {
		if err := r.inspect(ctx, shard); err != nil {
			return fmt.Errorf("read the final state of shard %d: %w", shard, err)
		}
		all.Go(func() { r.sweep(ctx, r.keysOf(shard)) })
	}
	all.Wait()
	return nil
}

func (r *Recorder) inspect(ctx context.Context, shard int) (err error) {
	pool, keys, rows := r.store.primary(shard).pool, r.keysOf(shard), map[int64]history.Row{}
	var found history.History
	var batch pgx.Batch
	batch.Queue("SELECT ARRAY(SELECT rev FROM audit_journal)").QueryRow(func(row pgx.Row) error { return row.Scan(&found.Survivors) })
	batch.Queue(rowsSQL, keys).Query(func(result pgx.Rows) error { return scanRows(result, rows) })
	pool.Reset() // Idle connections may date from before a restart.
	if err := pool.SendBatch(ctx, &batch).Close(); err != nil {
		return err
	}
	for _, key := range keys {
		now := r.log.Now()
		found.Reads = append(found.Reads, history.Read{
			Key: key, Mode: history.Stored, Via: "postgres", Start: now, End: now, Outcome: history.Answered, Row: rows[key],
		})
	}
	r.log.Add(found)
	return nil
}

func (r *Recorder) sweep(ctx context.Context, keys []int64) {
	a := r.newActor(r.shared[1:]...)
	for left := range slices.Chunk(keys, 50) {
		for left != nil && pause(ctx, 5*time.Millisecond) {
			left = a.read(history.Final, left, standing{})
		}
	}
}
