package setup_test

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// A session's plans hold most of a token as constants.
func TestAnOldSessionsTokensFollowEveryChange(t *testing.T) {
	t.Parallel()
	shard, spec := pgtest.Start(t, pgtest.Options{Replicas: 2}), specOf(2)
	pgtest.Exec(t, shard.Primary(), tripsSQL)
	pgtest.Exec(t, shard.Primary(), setup.SQL(spec, 1, pgshard.TierRole))
	shardtest.Must(t, shard.CatchUp(t.Context()))
	server := shard.Replicas()[0]
	conn := pgtest.Connect(t, server.DSN)
	ask := func(key string) (text string, err error) {
		err = conn.QueryRow(t.Context(), "SELECT freshet.token($1)", key).Scan(&text)
		return text, err
	}
	granted := func(key string) token.Part {
		t.Helper()
		text, err := ask(key)
		shardtest.Must(t, err)
		return parse(t, text)[0]
	}
	refused := func(key, reason string) {
		t.Helper()
		if _, err := ask(key); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: got %v, want %q", key, err, reason)
		}
	}

	refused("trips:1", "on a replica")
	shard.Primary().Kill()
	pgtest.Exec(t, server, "ALTER SYSTEM SET synchronous_standby_names = ''")
	pgtest.Exec(t, server, "SELECT pg_reload_conf(), pg_promote()")
	pgtest.Exec(t, server, "SELECT freshet.admit()")
	if part := granted("trips:1"); part.Position.Timeline != 2 || part.Epoch != 1 {
		t.Errorf("after a promotion: %+v", part)
	}

	pgtest.Exec(t, server, "ALTER DATABASE postgres SET freshet.replicas = 0")
	release(t, server, "{1}")
	refused("trips:1", "FR002")
	if part := granted("trips:3"); part.Epoch != 2 {
		t.Errorf("after a release: %+v", part)
	}

	if part := granted("riders:3"); len(part.Key) != 0 {
		t.Errorf("for a table that is not cached: %+v", part)
	}
	spec.Tables = append(spec.Tables, config.Table{Name: "riders", RouteBy: "id"})
	pgtest.Exec(t, server, "CREATE TABLE riders (id bigint PRIMARY KEY, city text)")
	pgtest.Exec(t, server, setup.SQL(spec, 1, pgshard.TierRole))
	refused("riders:2", "FR002")

	before := granted("riders:3")
	pgtest.Exec(t, server, "ALTER TABLE riders DROP CONSTRAINT riders_pkey, ADD PRIMARY KEY (id, city)")
	if short, full := granted("riders:3"), granted("riders:3:oslo"); len(before.Key) == 0 || len(short.Key) != 0 || len(full.Key) == 0 {
		t.Errorf("%+v before a new primary key, and %+v and %+v after it", before, short, full)
	}

	spec.Shards[1].Acks = config.AcksQuorum
	pgtest.Exec(t, server, setup.SQL(spec, 1, pgshard.TierRole))
	refused("trips:3", "synchronous_standby_names is empty")
}

// That client judges a weak commit itself, by the second column.
func TestTheLastReleasesClientGetsItsTokens(t *testing.T) {
	t.Parallel()
	conn := pgtest.Connect(t, start(t, specOf(1), 0).DSN)
	const released = "SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */, quorum FROM freshet.shard, " +
		"pg_catalog.set_config('synchronous_commit', 'on', true)"
	for _, noted := range []string{"on 0/1", "local 0/1", "off FFFF/0"} {
		run(t, conn, "SET synchronous_commit = off; SET freshet.commit = '"+noted+"'")
		var text string
		shardtest.Must(t, conn.QueryRow(t.Context(), released, []string{"trips:1"}).Scan(&text, new(bool)))
		if parts := parse(t, text); len(parts) != 1 || !parts[0].Exact || len(parts[0].Key) == 0 {
			t.Errorf("after %q: got %+v", noted, parts)
		}
	}
}
