package e2e

import (
	"os"
	"os/exec"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/token"
)

// runNotes is a prototype: each run's first write to a cached table notes the run in the store. See journal/bugs/K4.md.
const runNotes = `
CREATE SEQUENCE freshet.noted MINVALUE 0;
CREATE SEQUENCE freshet.notes;
DO $$ BEGIN FOR i IN 0 .. 15 LOOP
  EXECUTE format('CREATE SEQUENCE freshet.run_%s MINVALUE 0; CREATE SEQUENCE freshet.began_%1$s', i);
END LOOP; END $$;
CREATE FUNCTION freshet.run() RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint % 1073741824;

-- Two first writers each take a slot, so neither waits.
CREATE FUNCTION freshet.note_run() RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  slot bigint := nextval('freshet.notes') % 16;
BEGIN
  PERFORM setval('freshet.began_' || slot, (coalesce(pg_last_wal_replay_lsn(), pg_current_wal_insert_lsn()) - '0/0')::bigint);
  PERFORM setval('freshet.run_' || slot, freshet.run());
  PERFORM setval('freshet.noted', freshet.admission() # freshet.run());
END $$;

CREATE OR REPLACE FUNCTION freshet.passes() RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  IF NOT has_schema_privilege('freshet', 'USAGE') THEN
    RETURN false;
  ELSIF NOT has_sequence_privilege('freshet.noted'::regclass, 'SELECT')
      OR pg_sequence_last_value('freshet.noted') IS DISTINCT FROM freshet.admission() # freshet.run() THEN
    PERFORM freshet.await_admission();
    PERFORM freshet.note_run();
  END IF;
  RETURN true;
END $$;

-- A token is lost if its run has no note, or a later run began before its position.
CREATE FUNCTION freshet.lacks(name bigint, lsn bigint) RETURNS boolean LANGUAGE sql
  RETURN (WITH notes AS (SELECT n, pg_sequence_last_value(('freshet.run_' || n % 16)::regclass) AS run,
      pg_sequence_last_value(('freshet.began_' || n % 16)::regclass) AS began
    FROM pg_sequence_last_value('freshet.notes') last, generate_series(greatest(1, last - 15), last) n)
  SELECT own IS NULL OR EXISTS (SELECT FROM notes WHERE n > own AND began < lsn) FROM (SELECT max(n) AS own FROM notes WHERE run = name) o);`

// copyMidRun copies the primary's disk in the middle of a run, as a crash would leave it.
func (s *shard) copyMidRun() (restore func()) {
	m := s.Primary()
	s.exec("CHECKPOINT")
	output(s.t, exec.Command("cp", "-a", m.DataDir, m.DataDir+".live"))
	return func() {
		m.Kill()
		check(s.t, os.RemoveAll(m.DataDir))
		check(s.t, os.Rename(m.DataDir+".live", m.DataDir))
		check(s.t, m.Start(s.t.Context()))
	}
}

func TestWhatNotesOfRunsInTheStoreCanTell(t *testing.T) {
	type history struct {
		play     func(c *tier, s *shard) (token string)
		reported bool
	}
	restored := func(running, writes bool) func(*tier, *shard) string {
		return func(c *tier, s *shard) string {
			var restore func()
			if running {
				restore = s.copyMidRun()
			} else {
				restore = s.snapshot(s.Primary())
			}
			text := c.tokenOf(s.Primary(), 1, 1)
			restore()
			s.exec(padding)
			if writes {
				s.setRev(2, 2)
			}
			s.restart(s.Primary())
			return text
		}
	}
	variants(t, map[string]history{
		"kept: a restart and a crash": {func(c *tier, s *shard) string {
			text := c.tokenOf(s.Primary(), 1, 1)
			s.restart(s.Primary())
			s.setRev(2, 2)
			s.Primary().Kill()
			check(s.t, s.Primary().Start(s.t.Context()))
			return text
		}, false},
		"kept: a run that wrote no cached row": {func(_ *tier, s *shard) string {
			s.restart(s.Primary())
			text := pgtest.Value[string](s.t, s.Primary(), "SELECT freshet.token()")
			s.restart(s.Primary())
			return text
		}, true},
		"kept: a second restore brings it back": {func(c *tier, s *shard) string {
			toEarly := s.snapshot(s.Primary())
			text := c.tokenOf(s.Primary(), 1, 1)
			toLate := s.setAside()
			toEarly()
			s.setRev(2, 2)
			toLate()
			return text
		}, false},
		"lost: a copy from before its run":               {restored(false, false), true},
		"lost: a copy from its run":                      {restored(true, true), true},
		"lost: that, and only other tables were written": {restored(true, false), false},
	}, func(t *testing.T, h history) {
		c := prepare(t, solo)
		s := c.shards[0]
		s.exec(runNotes)
		s.setRev(2, 1)
		parts, err := token.Parse(nil, []byte(h.play(c, s)))
		check(t, err)
		s.setRev(3, 1)
		name, lsn := int64(parts[0].Incarnation)%(1<<30), int64(parts[0].Position.LSN)
		if got := pgtest.Value[bool](t, s.Primary(), "SELECT freshet.lacks($1, $2)", name, lsn); got != h.reported {
			t.Errorf("reported: %t", got)
		}
	})
}
