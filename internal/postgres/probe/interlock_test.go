package probe

import (
	"cmp"
	"reflect"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/setup"
)

const partitionedTrips = `CREATE TABLE trips (id bigint PRIMARY KEY) PARTITION BY RANGE (id);
	CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (100)`

// noMending keeps the set-up from putting triggers back, as where it may not make event triggers.
const noMending = `DO $$ DECLARE e name; BEGIN
	FOR e IN SELECT evtname FROM pg_event_trigger LOOP EXECUTE format('ALTER EVENT TRIGGER %I DISABLE', e); END LOOP; END $$`

func TestTheNextProbeOfEachMemberShowsAChangeOfTriggers(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{Replicas: 1})
	shard.SetUp(partitionedTrips)
	probers := []testProber{open(t, shard, shard.Members[0]), open(t, shard, shard.Members[1])}
	setUp := setup.SQL(shard.Spec, 0, pgshard.TierRole)
	last := origin.Seal(1) // the last that was not zero
	for _, step := range []struct {
		sql             string
		sealed, problem bool
	}{
		{"", true, false},
		{"DROP TRIGGER freshet_truncate ON early", false, false},
		{setUp, true, false},
		{"ALTER TABLE early DISABLE TRIGGER freshet_update", false, true},
		{setUp, true, false},
		{"ALTER TABLE trips ENABLE TRIGGER ALL", false, true}, // no longer ALWAYS
		{setUp, true, false},
		{"ALTER TABLE freshet.ownership DISABLE TRIGGER freshet_update", false, false},
	} {
		shard.Exec(noMending)
		shard.Exec(step.sql)
		shard.Settle()
		primary, replica := probers[0].take(none), probers[1].take(none)
		seal, problem := primary.Interlock.Seal, primary.Catalog.Tables[0].Problem
		if (seal != 0) != step.sealed || strings.Contains(problem, "interlock: off") != step.problem || seal == last {
			t.Fatalf("after %.60q the seal is %d, and the problem %q", step.sql, seal, problem)
		}
		if replica.Interlock != primary.Interlock || !reflect.DeepEqual(replica.Catalog, primary.Catalog) {
			t.Fatalf("after %.60q the members differ: %+v and %+v", step.sql, primary, replica)
		}
		last = cmp.Or(seal, last)
	}
}

func TestAShardWithoutTheInterlockIsServedOnlyIfTheFileSaysSo(t *testing.T) {
	t.Parallel()
	shard := shardtest.Start(t, pgtest.Options{})
	shard.Spec.Shards[0].Interlock = config.InterlockOff
	shard.SetUp(shardtest.Trips)
	p := open(t, shard, shard.Primary())
	excused := p.take(none)
	if excused.Catalog.Tables[0].Problem != "" || excused.Interlock != (origin.Interlock{}) {
		t.Fatalf("with interlock: off, %+v and %+v", excused.Catalog, excused.Interlock)
	}
	p.SetInterlock("")
	if required := p.take(none).Catalog; !strings.Contains(required.Tables[0].Problem, "freshet setup") || required.Fingerprint == excused.Catalog.Fingerprint {
		t.Fatalf("with the interlock on, %+v", required)
	}
	shard.Spec.Shards[0].Interlock = ""
	shard.SetUp("")
	if s := p.take(none); s.Interlock.Seal == 0 || !reflect.DeepEqual(s.Catalog.Tables[0].Version, excused.Catalog.Tables[0].Version) {
		t.Errorf("the new triggers give seal %d, and change the table from %+v to %+v", s.Interlock.Seal, excused.Catalog, s.Catalog)
	}
}

// longHold keeps a writer held until it is admitted, though the probes before that take over 2 s.
const longHold = `DO $$ DECLARE body text := pg_get_functiondef('freshet.await_admission'::regproc); BEGIN
	ASSERT strpos(body, quote_literal('2 s')) > 0;
	EXECUTE replace(body, quote_literal('2 s'), quote_literal('1 min')); END $$`

func TestAHeldWriterHoldsUpNoProbeAndGoesOnOnceAdmitted(t *testing.T) {
	t.Parallel()
	for name, write := range map[string]string{"a row": "INSERT INTO trips VALUES (1)", "DDL": "ALTER TABLE trips ADD fare int", "TRUNCATE": "TRUNCATE trips"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			shard := shardtest.Start(t, pgtest.Options{Replicas: 1, Async: true})
			shard.SetUp(partitionedTrips)
			shard.Exec(longHold)
			shard.Settle()
			m := shard.Members[1]
			p := open(t, shard, m)
			before := p.take(none)
			shardtest.Must(t, shard.Promote(t.Context(), m))
			written := make(chan error, 1)
			go func() { written <- m.Exec(t.Context(), "BEGIN; LOCK trips; "+write+"; COMMIT") }()
			shardtest.AwaitSQL(t, m, "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")

			held := p.take(none)
			if want := (origin.Interlock{Seal: before.Interlock.Seal, Closed: true}); held.Interlock != want || open(t, shard, m).take(none).Interlock != want {
				t.Fatalf("after the promotion, %+v", held.Interlock)
			}
			p.admit(held.History)
			shardtest.Must(t, <-written)
			if after := p.take(none).Interlock; after.Closed || after.Admitting || after.Seal == 0 {
				t.Errorf("after the first write, %+v", after)
			}
		})
	}
}

func TestThePrimaryIsLeakyJustWhileItHasAPreparedTransaction(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"max_prepared_transactions": "1"}})
	p := open(t, shard, shard.Primary())
	for _, sql := range []string{"", "BEGIN; INSERT INTO trips VALUES (1); PREPARE TRANSACTION 'a'", "COMMIT PREPARED 'a'"} {
		shard.Exec(sql)
		if got := p.take(none).Interlock; got.Leaky != strings.HasPrefix(sql, "BEGIN") {
			t.Errorf("after %q, %+v", sql, got)
		}
	}
}
