package probe

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
)

// The commit drops many tables, which takes its replay a while after it shows.
func TestAProbeTellsAReplicaThatRestsFromOneThatReplaysAnArchive(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1})
	shard.SetUp(`CREATE TABLE trips (id int PRIMARY KEY); CREATE SCHEMA ballast;
		DO $$ BEGIN FOR i IN 1..500 LOOP EXECUTE format('CREATE TABLE ballast.t%s (a text PRIMARY KEY)', i); END LOOP; END $$`)
	primary, replica := shard.Primary(), shard.Members[1]
	set := func(name, value string) {
		pgtest.Exec(t, replica, "ALTER SYSTEM SET "+name+" = '"+value+"'")
		pgtest.Exec(t, replica, "SELECT pg_reload_conf()")
	}
	writer, reader := pgtest.Connect(t, primary.DSN), pgtest.Connect(t, replica.DSN)
	_, err := writer.Exec(t.Context(), "BEGIN; SET LOCAL synchronous_commit = local; INSERT INTO trips VALUES (1); DROP SCHEMA ballast CASCADE")
	shardtest.Must(t, err)
	shard.Exec("SELECT pg_logical_emit_message(true, '', '')") // flushes all of that
	shardtest.Must(t, shard.CatchUp(t.Context()))
	set("restore_command", "false")
	set("primary_conninfo", "")
	shardtest.Must(t, replica.Await(t.Context(), "the end of its stream", "SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)"))

	p := open(t, shard, replica)
	rested := p.until("it is seen to rest", func(s origin.Sample) bool { return s.Receiver == 0 && s.After == s.Replayed })

	_, err = writer.Exec(t.Context(), "COMMIT")
	shardtest.Must(t, err)
	shard.Exec("SELECT pg_switch_wal()")
	set("restore_command", "cp "+primary.DataDir+"/pg_wal/%f %p")
	lacking := rested.Replayed
	shardtest.Await(t, "the commit shows", func() (shown bool) {
		replayed := p.until("it answers", func(origin.Sample) bool { return true }).Replayed
		shardtest.Must(t, reader.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM trips)").Scan(&shown))
		if !shown {
			lacking = replayed
		} else if after := p.until("it answers", func(origin.Sample) bool { return true }).After; after <= lacking {
			t.Errorf("the commit shows, and the bound is %s, where it did not", after)
		}
		return shown
	})
}

func TestAProbeSeesReplayRestInAnArchiveBesideALiveReceiver(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 2, Async: true})
	shard.SetUp(shardtest.Trips)
	replica := shardtest.ReplayBesideReceiver(t, shard.Shard)
	open(t, shard, replica).until("it is seen to rest", func(s origin.Sample) bool { return s.Receiver != 0 && s.After == s.Replayed })
}
