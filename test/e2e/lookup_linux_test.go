package e2e

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/node/admin"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

func TestLookUpsGiveWhatThePrimaryHasThroughEveryKindOfChange(t *testing.T) {
	t.Parallel()
	l := quorum.with(ridesSchema, ridesTables)
	l.shards, l.settings = 2, fourBuckets
	c, local, _ := deployWithLocal(t, l)
	first, second := c.shards[0], c.shards[1]
	var moved atomic.Bool
	owner := func(rider int) *shard {
		if rider%4 == 0 && moved.Load() {
			return second
		}
		return c.shards[rider%2]
	}
	// No write of the load would put this rider's entries right.
	const idle = 400
	idleFollows := func() {
		t.Helper()
		values, err := lookUp(t.Context(), pgtest.Connect(t, owner(idle).Primary().DSN), idle)
		check(t, err)
		for key, want := range values {
			c.follows(key, want)
			c.readsLocally(local, local.Get, key, want)
		}
		c.warm(slices.Collect(maps.Keys(values))...)
	}
	first.exec("INSERT INTO trips SELECT 40000 + n, 400, (ARRAY['done', 'riding'])[1 + n % 2], n, 0 FROM generate_series(0, 4) n")
	idleFollows()
	load := c.startPairs(local, func(rider int) string { return owner(rider).Primary().DSN })
	step := func(name string, do func()) {
		t.Helper()
		t.Log(name)
		do()
		idleFollows()
		load.flows()
	}
	betweenWrites := func(do func()) func() {
		return func() {
			defer load.holdWrites()()
			do()
		}
	}

	step("a bulk commit", betweenWrites(func() {
		first.exec(`INSERT INTO trips SELECT n, n * 4 + 2, 'done', 0, 0 FROM generate_series(100000, 130000) n;
			UPDATE trips SET fare = fare + 1000 WHERE rider <= 400`)
	}))
	step("a new column", betweenWrites(func() {
		for _, s := range c.shards {
			s.exec("ALTER TABLE trips ADD tip int DEFAULT 5")
		}
	}))
	step("a partition that comes with rows", betweenWrites(func() {
		for _, s := range c.shards {
			s.exec(fmt.Sprintf(`CREATE TABLE trips_1 (LIKE trips INCLUDING ALL); ALTER TABLE trips_1 REPLICA IDENTITY FULL;
				INSERT INTO trips_1 SELECT 1000000 + n, n, 'riding', 7, 0 FROM generate_series(%d, 400, 2) n`, s.number))
			s.exec("ALTER TABLE trips ATTACH PARTITION trips_1 FOR VALUES FROM (1000000) TO (2000000)")
		}
	}))
	step("scouts", func() {
		defer first.starveSenders()()
		first.exec("UPDATE trips SET rider = 404 WHERE id IN (40000, 40003)")
		c.awaitStale()
		c.follows("trips:400:40000", absent)
		c.follows("live_trips:400", `[{"fare":1000},{"fare":0}]`)
		load.flows()
	})
	step("a move", betweenWrites(func() {
		for table, routed := range map[string]string{"riders": "id", "trips": "rider"} {
			rows := pgtest.Value[string](t, first.Primary(), fmt.Sprintf("SELECT json_agg(t)::text FROM %s t WHERE %s %% 4 = 0", table, routed))
			second.asMover(fmt.Sprintf("INSERT INTO %s SELECT * FROM json_populate_recordset(NULL::%[1]s, %s)", table, sqltext.Literal(rows)))
		}
		second.exec(first.release("{0}"))
		moved.Store(true)
		first.asMover("DELETE FROM trips WHERE rider % 4 = 0")
		second.exec("UPDATE trips SET fare = 4 WHERE id = 40001")
	}))
	step("a failover", func() {
		second.failOver()
		second.exec("UPDATE trips SET fare = 3 WHERE rider = 400")
	})

	c.awaitStatus(func(status admin.Status) error { return complain(status.Compared > 0, "no entry was spot-checked") })
	if wrong := c.total(func(status admin.Status) uint64 { return status.Mismatched }); wrong > 0 {
		t.Errorf("spot checks found %d wrong entries", wrong)
	}
}

func TestAListTellsOfTooManyRowsAndOfALostWrite(t *testing.T) {
	t.Parallel()
	c, local, _ := deployWithLocal(t, solo.with(
		`CREATE TABLE stops (trip bigint, n int, photo bytea, PRIMARY KEY (trip, n)); INSERT INTO stops VALUES (1, 1, 'a'), (1, 2, 'b')`,
		"stops, {name: trip_stops, relation: stops, by: [trip], max_rows: 2}"))
	s, addr := c.shards[0], c.nodes[0].addr
	const key = "trip_stops:1"
	hasPhotos := func(read reader, want string) {
		t.Helper()
		stops, err := freshet.DecodeList[struct{ Photo []byte }](c.answer(read, key))
		if got := fmt.Sprintf("%s", stops); err != nil || got != want {
			t.Fatalf("got %s (%v), want %s", got, err, want)
		}
	}
	hasPhotos(local.Get, "[{a} {b}]")

	session := local.NewSession()
	s.write(session, "INSERT INTO stops VALUES (1, 3, 'c')", "stops:1:3")
	c.rejects(key, "max_rows")
	c.warm(key)
	for name, read := range map[string]manyReader{
		"Get": keyByKey(local.Get), "GetStrict": keyByKey(c.client.GetStrict), "GetMany": session.GetMany,
		"MGET": overCommand(addr, "MGET"), "get_many": overCommand(addr, "FCALL_RO", "get_many", "0", session.Token()),
	} {
		var got freshet.Result
		eventually(t, func() error {
			got = read(t.Context(), []string{key})[0]
			return complain(!freshet.Retryable(got.Err), "%s: %v", name, got.Err)
		})
		if !errors.Is(got.Err, freshet.ErrInvalid) || !strings.Contains(got.Err.Error(), "more than 2 rows") {
			t.Errorf("%s gave %s (%v)", name, got.Row, got.Err)
		}
	}
	s.write(session, "DELETE FROM stops WHERE n = 1", "stops:1:1")
	hasPhotos(session.Get, "[{b} {c}]")

	restore := s.snapshot(s.Primary())
	s.exec(padding)
	session = local.NewSession()
	s.write(session, "DELETE FROM stops", "stops:1:2", "stops:1:3")
	c.follows(key, "[]")
	restore()
	c.follows(key, `[{"trip":1,"n":2,"photo":"Yg=="},{"trip":1,"n":3,"photo":"Yw=="}]`)
	if row, err := c.answer(session.Get, key); !errors.Is(err, freshet.ErrWriteLost) {
		t.Fatalf("after a restore, the writer got %s (%v)", row, err)
	}
	hasPhotos(session.Get, "[{b} {c}]")
}
