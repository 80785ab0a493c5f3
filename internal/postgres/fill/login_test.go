package fill_test

import (
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
)

func TestAFillURLHasItsOwnLoginAndIsHungUpWithItsMember(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL)
	f.exec("CREATE ROLE filling LOGIN IN ROLE freshet")
	m := f.Primary()
	lease, target := f.lease(m, "t:1"), postgres.Target{Spec: f.spec}
	lease.Member += "&connect_timeout=9"
	users := map[string]string{m.TierURL: "freshet", lease.Member: "filling"}
	f.filler = fill.New(fill.Options{
		Run: onLoop(t), IdleTimeout: time.Hour, Targets: map[string]postgres.Target{m.TierURL: target, lease.Member: target},
		Logins: func(url string) iter.Seq[config.Login] { return slices.Values([]config.Login{{User: users[url]}}) },
	})
	defer f.filler.Close()
	f.expectRow(lease, `{"id":1,"status":"new","rev":0}`)
	const connected = "EXISTS (SELECT FROM pg_stat_activity WHERE usename = 'filling')"
	shardtest.AwaitSQL(t, m, "SELECT "+connected)
	f.filler.HangUp(m.TierURL)
	shardtest.AwaitSQL(t, m, "SELECT NOT "+connected)
}
