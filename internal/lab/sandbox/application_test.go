package sandbox_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/workload"
)

// The sandbox has a table of this name for its own faults, and the last line cannot run in a transaction.
const events = `CREATE TABLE events (name text PRIMARY KEY, place text NOT NULL);
\set ignored 1
CREATE INDEX CONCURRENTLY ON events (place);`

func application(t *testing.T, schema, tables string, shards int) (*sandbox.Application, error) {
	dir := t.TempDir()
	check(t, os.WriteFile(filepath.Join(dir, "schema.sql"), []byte(schema), 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "tables.yaml"), []byte(tables), 0o600))
	return sandbox.LoadApplication(filepath.Join(dir, "schema.sql"), filepath.Join(dir, "tables.yaml"), shards)
}

func connect(t *testing.T, box *sandbox.Sandbox) *freshet.Client {
	client, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{box.Info().Nodes[0].Addr}})
	check(t, err)
	t.Cleanup(client.Close)
	return client
}

func shardOf(t *testing.T, client *freshet.Client, key string) (shard int) {
	t.Helper()
	eventually(t, "the shard of "+key+" is known", func() bool {
		var err error
		if shard, err = client.ShardOf(t.Context(), key); err != nil && !freshet.Retryable(err) {
			t.Fatal(err)
		}
		return err == nil
	})
	return shard
}

func TestASandboxServesAnApplicationsTables(t *testing.T) {
	t.Parallel()
	for tables, shards := range map[string]int{
		"- events": 1,
		"memory: 1GB\nrouting: {by: hash, function: crc32, buckets: 8}\ntables: [{name: events}]": 2,
	} {
		app, err := application(t, events, tables, shards)
		check(t, err)
		box := up(t, sandbox.Options{Shards: shards, Nodes: 1, Replicas: sandbox.NoReplicas, Application: app})
		client := connect(t, box)
		for _, name := range []string{"a", "b", "c", "d"} { // A shard refuses another's rows.
			db, err := pgx.Connect(t.Context(), box.PrimaryDSN(shardOf(t, client, "events:"+name)))
			check(t, err)
			_, err = db.Exec(t.Context(), "INSERT INTO events VALUES ($1, 'here')", name)
			check(t, errors.Join(err, db.Close(t.Context())))
			eventually(t, "the row is served", func() bool {
				row, _ := client.Get(t.Context(), "events:"+name)
				return string(row) == `{"name":"`+name+`","place":"here"}`
			})
		}
		if err := box.Check(workload.Fault{Do: workload.BulkTxn}); err == nil {
			t.Error("a fault that writes to trips was accepted")
		}
	}
}

func TestEveryShardGetsASchemaThatCameThroughAPipe(t *testing.T) {
	t.Parallel()
	out, in, err := os.Pipe()
	check(t, err)
	defer out.Close()
	_, err = in.WriteString("CREATE TABLE rides (id bigint PRIMARY KEY)")
	tables := filepath.Join(t.TempDir(), "tables.yaml")
	check(t, errors.Join(err, in.Close(), os.WriteFile(tables, []byte("[rides]"), 0o600)))
	app, err := sandbox.LoadApplication("/dev/fd/"+strconv.Itoa(int(out.Fd())), tables, 2)
	check(t, err)
	box := up(t, sandbox.Options{Shards: 2, Nodes: 1, Replicas: sandbox.NoReplicas, Application: app})
	for shard := range 2 {
		db, err := pgx.Connect(t.Context(), box.PrimaryDSN(shard))
		check(t, err)
		_, err = db.Exec(t.Context(), "INSERT INTO rides VALUES ($1)", shard)
		check(t, errors.Join(err, db.Close(t.Context())))
	}
}

func TestAnApplicationsMistakesAreNamed(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ schema, tables, want string }{
		{events, "", "tables.yaml: it names no tables"},
		{events, "tabels: [events]", "tables.yaml: it names no tables"},
		{events, "Routing: {by: hash}\ntables: [events]", `tables.yaml: line 1: unknown key "Routing"`},
		{"PGDMP\n", "[events]", "custom-format dump"},
		{events, "tables: [", "tables.yaml: "},
		{events, "tables: [{name: events, keys: [name]}]", `tables.yaml: tables[0]: unknown key "keys"`},
		{events + "\nCREATE TABEL x ();", "[events]", "schema.sql:4: ERROR:  syntax error"},
		{events, "[evens]", "evens"},
		{"CREATE TABLE events (at float8 PRIMARY KEY)", "[events]", `key column "at" has type float8`},
		{events, "[events, {name: by_place, relation: events, key: [place]}]", "CREATE UNIQUE INDEX"},
	} {
		t.Run(c.want, func(t *testing.T) {
			t.Parallel()
			app, err := application(t, c.schema, c.tables, 1)
			if err == nil {
				var box *sandbox.Sandbox
				box, err = sandbox.Up(t.Context(), sandbox.Options{
					Dir: t.TempDir(), Binary: binary(t), Shards: 1, Nodes: 1, Replicas: sandbox.NoReplicas, Application: app,
				})
				if err == nil {
					check(t, box.Close())
				}
			}
			if err == nil || !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v, want %q", err, c.want)
			}
		})
	}
}

func TestShardOfFollowsAMoveAndIsRefusedByANodeThatCouldMissOne(t *testing.T) {
	t.Parallel()
	box := up(t, sandbox.Options{Shards: 2, Nodes: 1})
	client := connect(t, box)
	agrees := func() bool {
		for id := range 2 * sandbox.BucketsPerShard {
			if shardOf(t, client, "trips:"+strconv.Itoa(id)) != box.Owner(int64(id)) {
				return false
			}
		}
		return true
	}
	if !agrees() {
		t.Fatal("the first routing is wrong")
	}
	if _, err := client.ShardOf(t.Context(), "trips:042"); !errors.Is(err, freshet.ErrInvalid) {
		t.Errorf("a misspelled key gave %v", err)
	}
	together(t, box, "{do: range_move, shard: 0, to_shard: 1, share: 0.5}")
	eventually(t, "the move shows", agrees)

	begin(t, box, "{do: node_partition, node: 0, from: [store], for_s: 600}")
	eventually(t, "the node refuses", func() bool {
		_, err := client.ShardOf(t.Context(), "trips:1")
		return errors.Is(err, freshet.ErrRefused)
	})
}
