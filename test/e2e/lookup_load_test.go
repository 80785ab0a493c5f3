package e2e

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
)

// Trips are sharded by their rider, which their primary key does not have.
const (
	ridesSchema = `CREATE TABLE riders (id bigint PRIMARY KEY, rev bigint);
		CREATE TABLE trips (id bigint PRIMARY KEY, rider bigint NOT NULL, status text, started int NOT NULL, fare int, UNIQUE (rider, id)) PARTITION BY RANGE (id);
		CREATE TABLE trips_0 PARTITION OF trips FOR VALUES FROM (0) TO (1000000);
		CREATE INDEX ON trips (rider, started); CREATE INDEX ON trips (rider, status);
		ALTER TABLE trips REPLICA IDENTITY FULL; ALTER TABLE trips_0 REPLICA IDENTITY FULL`
	ridesTables = `riders, {name: trips, key: [rider, id], route_by: rider},
  {name: open_trip, relation: trips, key: [rider, id], where: {status: [asked, riding]}},
  {name: last_trips, relation: trips, by: [rider], order: [started desc], limit: 3},
  {name: live_trips, relation: trips, by: [rider], where: {status: [asked, riding]}, max_rows: 20, columns: [fare]},
  {name: trips_by_status, relation: trips, by: [rider, status], max_rows: 20}`

	// Riders n and n+4 pass the same few trips back and forth. They are in the same one of fourBuckets.
	tripsPerPair = 12
)

func firstTripOf(rider int) int { return (rider - rider&4) * 100 }

// querier is a connection or a transaction.
type querier interface {
	QueryRow(ctx context.Context, sql string, args ...any) pgx.Row
}

// lookUp returns what the database has for some keys of each look-up.
func lookUp(ctx context.Context, db querier, riders ...int) (values map[string]string, err error) {
	list := func(query string) string {
		return "(SELECT concat('[', string_agg(row_to_json(t)::text, ','), ']') FROM (" + query + ") t)"
	}
	err = db.QueryRow(ctx, `SELECT json_object_agg(key, value) FROM unnest($1::int[]) r, LATERAL (VALUES
		('trips:' || r || ':' || $2::int, concat((SELECT row_to_json(trips) FROM trips WHERE rider = r AND id = $2))),
		('open_trip:' || r || ':' || $2 + 1, concat((SELECT row_to_json(trips) FROM trips WHERE rider = r AND id = $2 + 1 AND status IN ('asked', 'riding')))),
		('last_trips:' || r, `+list("SELECT * FROM trips WHERE rider = r ORDER BY started DESC, id DESC LIMIT 3")+`),
		('live_trips:' || r, `+list("SELECT fare FROM trips WHERE rider = r AND status IN ('asked', 'riding') ORDER BY id")+`),
		('trips_by_status:' || r || ':done', `+list("SELECT * FROM trips WHERE rider = r AND status = 'done' ORDER BY id")+`)
	) entry(key, value)`, riders, firstTripOf(riders[0])).Scan(&values)
	return values, err
}

// pair is the only writer of two riders' trips. It compares every kind of read with what the primary showed in its transactions.
type pair struct {
	user
	local  *freshet.Client
	random *rand.Rand
	states []state
}

// state has a value for each of a pair's keys. It may never have been committed, unless it was acknowledged.
type state struct {
	values       map[string]string
	acknowledged time.Time
}

// startPairs runs until the test ends. route returns the URL to write a rider's trips to.
func (c *tier) startPairs(local *freshet.Client, route func(rider int) string) *load {
	l := &load{c: c}
	var pairs sync.WaitGroup
	for i := range loadKeys {
		client := []*freshet.Client{local, c.client}[i/2%2]
		p := &pair{user: user{load: l, id: 8*i + i%4, route: route, session: client.NewSession()}, local: local, random: rand.New(rand.NewPCG(1, uint64(i)))}
		pairs.Go(func() {
			defer p.hangUp()
			for ctx := c.Context(); ctx.Err() == nil && !c.Failed(); time.Sleep(10 * time.Millisecond) {
				if p.round(ctx) == nil {
					l.rounds[i].Add(1)
				}
			}
		})
	}
	c.Cleanup(pairs.Wait)
	l.flows()
	return l
}

// round holds the lock while it reads, since it knows of others' changes only from its next transaction.
func (p *pair) round(ctx context.Context) error {
	p.writes.RLock()
	defer p.writes.RUnlock()
	if err := p.change(ctx); err != nil {
		p.hangUp()
		return err
	}
	keys := slices.Sorted(maps.Keys(p.states[0].values))
	addr := p.c.nodes[p.random.IntN(len(p.c.nodes))].addr
	// The token of the commit alone names no look-up.
	getMany := overCommand(addr, "FCALL_RO", "get_many", "0", p.session.Token())
	checks := []func() error{
		func() error { return p.compare("session", p.session.GetMany, keys, 0) },
		func() error { return p.compare("get_many", getMany, keys, 0) },
		func() error { return p.compare("strict", keyByKey(p.c.client.GetStrict), keys, 0) },
		func() error { return p.compare("local", p.local.GetMany, keys, bound) },
		func() error { return p.compare("MGET", overCommand(addr, "MGET"), keys, bound) },
	}
	var refusals error
	for _, i := range p.random.Perm(len(checks)) { // the first has the best chance to find a node behind
		refusals = errors.Join(refusals, checks[i]())
	}
	return refusals
}

func (p *pair) statement() string { return changeTrips(p.random, p.id) }

// changeTrips returns SQL that changes one trip in some way, or several, of riders first and first+4.
func changeTrips(random *rand.Rand, first int) string {
	draw := random.IntN
	trip, rider := firstTripOf(first)+draw(tripsPerPair), first+4*draw(2)
	status := []string{"'asked'", "'riding'", "'done'", "NULL"}[draw(4)]
	insert := fmt.Sprintf("INSERT INTO trips VALUES (%d, %d, %s, %d, 0) ON CONFLICT DO NOTHING;", trip, rider, status, draw(9))
	choices := []string{
		insert, insert,
		fmt.Sprintf("DELETE FROM trips WHERE id = %d;", trip),
		fmt.Sprintf("UPDATE trips SET rider = %d WHERE id = %d;", rider, trip),
		fmt.Sprintf("UPDATE trips SET status = %s WHERE id = %d;", status, trip),
		fmt.Sprintf("UPDATE trips SET started = %d WHERE id = %d;", draw(9), trip),
		fmt.Sprintf("UPDATE trips SET fare = fare + 1 WHERE rider = %d;", rider),
	}
	return choices[draw(len(choices))]
}

// follow connects to where the pair's writes go now, unless it has.
func (p *pair) follow(ctx context.Context) (err error) {
	url := p.route(p.id)
	if url == p.url {
		return nil
	}
	p.hangUp()
	p.conn, err = pgx.Connect(ctx, url)
	if err == nil {
		p.url = url
	}
	return err
}

func (p *pair) change(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	if err := p.follow(ctx); err != nil {
		return err
	}
	tx, err := p.conn.Begin(ctx)
	if err != nil {
		return err
	}
	// The first waits for any transaction that was given up on.
	lock := fmt.Sprintf("INSERT INTO riders VALUES (%d, 0) ON CONFLICT (id) DO UPDATE SET rev = riders.rev + 1", p.id)
	for _, sql := range []string{lock, p.statement() + p.statement() + p.statement()} {
		if _, err := tx.Exec(ctx, sql); err != nil {
			return err
		}
		values, err := lookUp(ctx, tx, p.id, p.id+4)
		if err != nil {
			return err
		}
		p.states = append(p.states, state{values: values})
	}
	if err := p.session.Commit(ctx, tx, freshet.Key("riders", p.id)); err != nil {
		return err
	}
	p.states[len(p.states)-1].acknowledged = time.Now()
	return nil
}

// compare fails the test unless each value is that of some state, and misses none that was acknowledged at least allowance ago.
func (p *pair) compare(kind string, read manyReader, keys []string, allowance time.Duration) (refusals error) {
	oldest := len(p.states) - 1
	for oldest > 0 && (p.states[oldest].acknowledged.IsZero() || time.Since(p.states[oldest].acknowledged) < allowance) {
		oldest--
	}
	ctx := p.c.Context()
	for i, got := range read(ctx, keys) {
		had := func(s state) bool { return s.values[keys[i]] == string(got.Row) }
		if ctx.Err() != nil || freshet.Retryable(got.Err) {
			refusals = errors.Join(refusals, got.Err)
		} else if got.Err != nil || !slices.ContainsFunc(p.states[oldest:], had) {
			p.c.Errorf("a %s read of %s gave %s (%v), and the primary has %s", kind, keys[i], got.Row, got.Err, p.states[len(p.states)-1].values[keys[i]])
		}
	}
	return refusals
}

// manyReader is any way to read several keys, such as Client.GetMany.
type manyReader func(ctx context.Context, keys []string) []freshet.Result

func keyByKey(read reader) manyReader {
	return func(ctx context.Context, keys []string) []freshet.Result {
		results := make([]freshet.Result, len(keys))
		for i, key := range keys {
			results[i].Row, results[i].Err = read(ctx, key)
		}
		return results
	}
}

// overCommand reads with a Redis command that ends in the keys.
func overCommand(addr string, command ...string) manyReader {
	return func(_ context.Context, keys []string) []freshet.Result {
		values, err := call(addr, slices.Concat(command, keys)...)
		results := make([]freshet.Result, len(keys))
		for i := range results {
			switch {
			case err == nil:
				results[i].Row = freshet.Row(values[i])
			case isReply(err, "ERR") || isReply(err, "LOST"):
				results[i].Err = fmt.Errorf("%w: %w", freshet.ErrInvalid, err)
			default:
				results[i].Err = fmt.Errorf("%w: %w", freshet.ErrRefused, err)
			}
		}
		return results
	}
}
