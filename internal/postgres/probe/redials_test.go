package probe

import (
	"context"
	"net/url"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/postgres"
)

// at returns a target with other hosts, and with another database unless that is empty.
func at(t *testing.T, target postgres.Target, hosts, database string) postgres.Target {
	t.Helper()
	u, err := url.Parse(target.Config().URL)
	if err != nil {
		t.Fatal(err)
	}
	if u.Host = hosts; database != "" {
		u.Path = "/" + database
	}
	target.Shard, target.Member = 0, 0
	target.Spec.Shards = []config.Shard{{Members: []config.Member{{Name: "a", URL: u.String()}}}}
	return target
}

// sharing says which requests one redial of a server has served. No database is named absent, so its own dials fail.
type sharing struct{ direct, relayed, listed, askedLater bool }

func observeSharing(t *testing.T) sharing {
	t.Helper()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	target, server := shard.Target(shard.Primary()), shard.Primary().Addr
	proxy, err := relay.Listen("127.0.0.1:0", relay.To(server))
	if err != nil {
		t.Fatal(err)
	}
	defer proxy.Close()
	serves := func(hosts string, since func() clock.Instant) bool {
		var redials Redials
		neighbour := at(t, target, hosts, "absent")
		if _, err := redials.Redial(t.Context(), neighbour, 0); err == nil {
			t.Fatal("the neighbour's own dial works")
		}
		if _, err := redials.Redial(t.Context(), at(t, target, hosts, ""), 0); err != nil {
			t.Fatal(err)
		}
		_, err := redials.Redial(t.Context(), neighbour, since())
		return err == nil
	}
	longAgo := func() clock.Instant { return 0 }
	return sharing{
		direct: serves(server, longAgo), relayed: serves(proxy.Addr(), longAgo),
		listed: serves(server+","+proxy.Addr(), longAgo), askedLater: serves(server, clock.Now),
	}
}

func TestARedialSpeaksForOtherDatabasesOnlyIfTheirNamesCannotChangeItsRoute(t *testing.T) {
	t.Parallel()
	if got := observeSharing(t); got != (sharing{direct: true}) {
		t.Errorf("it served %+v", got)
	}
}

func TestANameWithSeveralAddressesGivesALoginAChoice(t *testing.T) {
	for addresses, want := range map[string]bool{"10.0.0.1": true, "10.0.0.1 10.0.0.2": false, "": false} {
		cfg := &pgconn.Config{LookupFunc: func(context.Context, string) ([]string, error) { return strings.Fields(addresses), nil }}
		var offered choices
		offered.observe(cfg)
		if _, err := cfg.LookupFunc(t.Context(), "db"); err != nil || offered.single() != want {
			t.Errorf("with %q it had one choice: %t, %v", addresses, offered.single(), err)
		}
	}
}

func TestShardsAtOneAddressWaitForOneDialUnlessItsDatabaseHangs(t *testing.T) {
	base := postgres.Target{Spec: config.Spec{Shards: []config.Shard{{Members: []config.Member{{URL: "postgres://freshet@db/app"}}}}}}
	var redials Redials
	for _, step := range []struct {
		what, host, database string
		asksAnew, dials      bool
	}{
		{"the first", "db", "a", false, true},
		{"a neighbour", "db", "b", false, false},
		{"another server's", "other", "b", false, true},
		{"the first, beside its own", "db", "a", true, true},
		{"the first, beside two of its own", "db", "a", true, false},
		{"a neighbour, beside those two", "db", "b", true, true},
		{"a third, beside both", "db", "c", true, false},
	} {
		var since clock.Instant
		if step.asksAnew {
			since = clock.Now() + 1
		}
		if _, own := redials.turn(newRequest(at(t, base, step.host, step.database), since)); own != step.dials {
			t.Errorf("%s dials: %t", step.what, own)
		}
	}
}
