package doctor

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestASetUpRoleThatHasLostAnOwnersRightsIsShown(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec(`DROP SCHEMA freshet CASCADE; DROP PUBLICATION freshet; DROP PUBLICATION freshet_partitions;
		CREATE ROLE admin SUPERUSER; CREATE ROLE app; ALTER TABLE trips OWNER TO app`)
	shard.Exec("SET SESSION AUTHORIZATION admin;" + setup.SQL(shard.Spec, 0, pgshard.TierRole) + "RESET SESSION AUTHORIZATION; ALTER ROLE admin NOSUPERUSER")
	expect(t, shard.Spec, "lacks the rights of app")
	shard.Exec("GRANT app TO admin")
	expect(t, shard.Spec)
}
