package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/postgres/shardtest"
	"github.com/freshet/freshet/internal/sandbox/pgtest"
)

func TestAPrimaryTellsOfAnUnfinishedChangeThatLocksNoTable(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	shard.Exec(`CREATE TYPE mood AS ENUM ('calm'); CREATE TYPE pair AS (a int, b int);
		ALTER TABLE trips ADD mood mood, ADD pair pair`)
	p, conn := open(t, shard, shard.Primary()), pgtest.Connect(t, shard.Primary().DSN)
	for change, want := range map[string]bool{
		"ALTER TYPE mood RENAME VALUE 'calm' TO 'wild'": true,
		"ALTER TYPE pair ADD ATTRIBUTE c int":           true,
		"ALTER TYPE pair DROP ATTRIBUTE b":              true,
		"ALTER SCHEMA public RENAME TO other":           true,
		"CREATE TABLE other (mood mood)":                false,
		"INSERT INTO trips (id) VALUES (-1)":            false,
	} {
		_, err := conn.Exec(t.Context(), "BEGIN;"+change)
		shardtest.Must(t, err)
		if got := p.take(none).CatalogChanging; got != want {
			t.Errorf("during %s: changing is %t", change, got)
		}
		_, err = conn.Exec(t.Context(), "ROLLBACK")
		shardtest.Must(t, err)
		if p.take(none).CatalogChanging {
			t.Errorf("still changing after %s was rolled back", change)
		}
	}
}
