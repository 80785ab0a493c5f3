package probe

import (
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

func TestMoneyIsRefusedWhereItWouldBePrintedWithOtherDecimals(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.SetUp("CREATE TABLE trips (id int PRIMARY KEY, fares money[])")
	problem := func() string { return open(t, shard, shard.Primary()).take(none).Catalog.Tables[0].Problem }
	if got := problem(); got != "" {
		t.Errorf("with two decimals: %s", got)
	}
	if err := shard.Primary().Exec(t.Context(), "CREATE ROLE tokyo; ALTER ROLE tokyo SET lc_monetary = 'ja_JP.UTF-8'"); err != nil {
		t.Skip("this machine has no locale for yen:", err)
	}
	if got := problem(); !strings.Contains(got, "some have lc_monetary=ja_JP.UTF-8") {
		t.Errorf("with one role in yen: got problem %q", got)
	}
	shard.Exec("ALTER DATABASE postgres SET lc_monetary = 'ja_JP.UTF-8'")
	if got := problem(); !strings.Contains(got, "lc_monetary gives it 0") {
		t.Errorf("with yen: got problem %q", got)
	}
}
