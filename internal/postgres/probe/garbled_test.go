package probe

import (
	"fmt"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// expectServable takes a sample as a node that has just started would, and then writes.
func expectServable(t *testing.T, shard *shardtest.Shard, after string) origin.Sample {
	t.Helper()
	if pgtest.Value[bool](t, shard.Primary(), "SELECT freshet.dormant()") { // A reset of the admission turns the interlock off.
		shard.Exec(setup.SQL(shard.Spec, 0, pgshard.TierRole))
	}
	p := open(t, shard, shard.Primary())
	defer p.Close()
	sample, err := p.Probe(t.Context(), none)
	if err != nil {
		t.Fatalf("after %s: %v", after, err)
	}
	if problem := sample.Catalog.Tables[0].Problem; problem != "" || len(sample.Ownership.Claims) != shard.Spec.Routing.Buckets {
		t.Fatalf("after %s the shard has %+v, and the problem %q", after, sample.Ownership, problem)
	}
	if err := shard.Primary().Exec(t.Context(), "SELECT freshet.admit(); TRUNCATE trips; COMMIT; SELECT freshet.token()"); err != nil {
		t.Fatalf("after %s: %v", after, err)
	}
	return sample
}

func TestNoValueOfASequenceStopsTheShard(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	names := pgtest.Value[[]string](t, shard.Primary(), `SELECT array_agg(relname::text) FROM pg_class
		WHERE relnamespace = 'freshet'::regnamespace AND relkind = 'S' AND relname !~ '^note_([03-9]|1[0-9])_|^lane_[1-9]'`)
	for _, name := range names {
		for _, value := range []string{"coalesce(pg_sequence_last_value(s), 0) + 1000", "9223372036854775807", "1, false"} {
			garble := fmt.Sprintf("SELECT setval(s, %s) FROM to_regclass('freshet.%s') s", value, name)
			shard.Exec(garble)
			expectServable(t, shard, garble)
			shard.Exec("SELECT freshet.void_notes(), freshet.note_run()")
		}
	}
}

func TestNotesThatWereAlteredVouchForNoEarlierToken(t *testing.T) {
	t.Parallel()
	const every = " FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relkind = 'S'"
	for _, garble := range []string{
		"SELECT setval(oid, pg_sequence_last_value(oid) + 1000)" + every,
		"SELECT nextval(oid)" + every,
		"SELECT setval(oid, 1, false)" + every,
		"SELECT setval('freshet.notes_made', 1, false)",
		"SELECT setval('freshet.note_1_reach', (pg_current_wal_insert_lsn() - '0/0')::bigint + 100000)",
		"SELECT setval('freshet.lane_3', (pg_current_wal_insert_lsn() - '0/0')::bigint + 100000)",
	} {
		shard := shardtest.StartWithTrips(t, pgtest.Options{})
		before := expectServable(t, shard, "the set-up")
		shard.Exec(garble)
		shard.Primary().Kill()
		shardtest.Must(t, shard.Primary().Start(t.Context()))
		for _, when := range []string{"before a write", "after it"} {
			notes := expectServable(t, shard, garble).Notes
			if len(notes) != 2 || !notes[0].Replaced || notes[1].Replaced || notes[1].Began < before.Held {
				t.Errorf("%s, %s: %+v", garble, when, notes)
			}
		}
		if slices.ContainsFunc(before.Notes, func(n origin.Note) bool { return n.Replaced }) {
			t.Errorf("the set-up leaves %+v", before.Notes)
		}
	}
}

func TestASetUpMendsRecordsThatMakeNoSense(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	script := setup.SQL(shard.Spec, 0, pgshard.TierRole)
	shard.Exec(script)
	restored := expectServable(t, shard, "a second set-up").Ownership.TableRestored
	if restored != 0 {
		t.Error("a sound shard counts as restored")
	}
	for _, garble := range []string{
		"UPDATE freshet.shard SET id = 1000, format = format + 1000, buckets = buckets + 1000, initial_shards = 0",
		"UPDATE freshet.shard SET epoch = -1",
		"UPDATE freshet.shard SET epoch = 9223372036854775807",
		"UPDATE freshet.badge SET badge = badge + 100000",
		"UPDATE freshet.ownership SET bucket = bucket + 100000",
		"UPDATE freshet.ownership SET epoch = -5",
		"TRUNCATE freshet.ownership",
		"UPDATE freshet.released SET digest = -1",
		"TRUNCATE freshet.released, freshet.confirmed, freshet.tables",
		"TRUNCATE freshet.badge, freshet.shard",
	} {
		shard.Exec(garble)
		if err := shard.Primary().Exec(t.Context(), script); err != nil {
			t.Fatalf("after %s: %v", garble, err)
		}
		now := expectServable(t, shard, garble).Ownership.TableRestored
		if now <= restored {
			t.Errorf("after %s, earlier tokens are kept", garble)
		}
		restored = now
	}
}

func TestASetUpMendsSequencesThatCannotHoldTheirValues(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	for _, change := range []string{"AS integer RESTART", "MINVALUE 1000 START 1000 RESTART", "MINVALUE 1 START 1 RESTART", "MAXVALUE 9999 RESTART CYCLE", "SET UNLOGGED"} {
		shard.Exec(pgtest.Value[string](t, shard.Primary(), `SELECT string_agg(format('ALTER SEQUENCE %s %s', oid::regclass, $1::text), ';')
			FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relkind = 'S'`, change))
		if err := shard.Primary().Exec(t.Context(), setup.SQL(shard.Spec, 0, pgshard.TierRole)); err != nil {
			t.Fatalf("after %s: %v", change, err)
		}
		shard.Primary().Kill()
		shardtest.Must(t, shard.Primary().Start(t.Context()))
		if pgtest.Value[bool](t, shard.Primary(), "SELECT freshet.dormant()") {
			t.Fatalf("after %s, a crash turns the interlock off", change)
		}
		expectServable(t, shard, change)
	}
}
