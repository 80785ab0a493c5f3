package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestATableIsShownOnlyUpToItsOpenWriters(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Settings: map[string]string{"max_prepared_transactions": "2"}})
	shard.Spec.Tables = append(shard.Spec.Tables, config.Table{Name: "riders"})
	shard.SetUp(shardtest.Trips + `; CREATE TABLE riders (id int PRIMARY KEY) PARTITION BY RANGE (id);
		CREATE TABLE part PARTITION OF riders DEFAULT; CREATE TABLE jobs (id int)`)
	p := open(t, shard, shard.Primary())
	look := func() origin.Sample {
		sample, err := p.Ask(t.Context(), origin.Question{Shown: true, DDL: true})
		shardtest.Must(t, err)
		return sample
	}
	reaches := func(table string, lsn wal.LSN) {
		t.Helper()
		shardtest.Await(t, table+" is shown", func() bool { return look().Shown[table] >= lsn })
	}
	for statement, holdsTrips := range map[string]bool{
		"INSERT INTO part VALUES (1)":            false,
		"UPDATE freshet.shard SET epoch = epoch": true,
		"ALTER TABLE part SET (fillfactor = 90)": true,
	} {
		shard.Exec("BEGIN; " + statement + "; PREPARE TRANSACTION 'open'")
		shard.Exec("INSERT INTO jobs VALUES (1)")
		past := look().Held
		if !holdsTrips {
			reaches("trips", past)
		}
		for range 3 {
			if shown := look().Shown; shown["riders"] >= past || holdsTrips && shown["trips"] >= past {
				t.Errorf("beside %s, from before %v, it shows %v", statement, past, shown)
			}
		}
		shard.Exec("ROLLBACK PREPARED 'open'")
		reaches("riders", past)
	}
}
