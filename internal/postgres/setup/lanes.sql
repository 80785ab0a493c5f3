-- How far the log of the last noted run has got. Every token and ticket stores its position, and setval cannot refuse to lower a value:
--  1. A reads the log's end, 100, and stalls. B stores 200, and commits.
--  2. A stores 100, and is cancelled. After a restart, nothing vouches for B's commit.
-- So a writer reads the position and stores it under a lock. There are 16 sequences, the lanes, each with its own lock, so that none need wait.
-- The reach is the highest of them. Runs share the lanes, and each one's note takes the reach over when the next is made.
DO $$
BEGIN
  FOR lane IN 0..15 LOOP
    EXECUTE format('CREATE SEQUENCE IF NOT EXISTS freshet.lane_%s MINVALUE 0', lane);
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.lanes() RETURNS regclass[]
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ARRAY(SELECT ('freshet.lane_' || lane::text)::regclass FROM generate_series(0, 15) lane);
END
$$;

-- Stores the end of the log and returns it, or NULL if the lane is taken. The caller must soon roll a block back, which ends the lock.
CREATE OR REPLACE FUNCTION freshet.store_in_lane(lane integer) RETURNS bigint LANGUAGE sql
  RETURN CASE WHEN pg_try_advisory_xact_lock(1179800420, lane) THEN setval((freshet.lanes())[lane + 1], (pg_current_wal_insert_lsn() - '0/0')::bigint) END;

-- Any role can take those locks, and must not stop the writes by that. So after 127 ms this gives up, and returns NULL.
CREATE OR REPLACE FUNCTION freshet.store_in_any_lane() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stored bigint;
BEGIN
  FOR nap IN 0..7 LOOP
    FOR step IN 1..16 LOOP
      stored := freshet.store_in_lane((pg_backend_pid() % 16 + step) % 16);
      IF stored IS NOT NULL THEN
        RETURN stored;
      END IF;
    END LOOP;
    PERFORM pg_sleep((1 << nap) / 1000.0) WHERE nap < 7;
  END LOOP;
  RETURN NULL;
END
$$;

-- How far a note says that its run's log has got. The order of the reads matters, since the next run's writers may take the lanes meanwhile.
CREATE OR REPLACE FUNCTION freshet.reach_of(note bigint) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  highest bigint;
BEGIN
  IF note = freshet.notes_made() THEN
    highest := (SELECT max(pg_sequence_last_value(lane)) FROM unnest(freshet.lanes()) lane);
    IF note <> freshet.notes_made() OR highest <= pg_sequence_last_value(freshet.note_field(note, 'began')) THEN
      highest := NULL; -- It is another run's.
    END IF;
  END IF;
  RETURN greatest(highest, pg_sequence_last_value(freshet.note_field(note, 'reach')),
    CASE WHEN pg_sequence_last_value(freshet.note_field(note, 'ticketer')) = pg_sequence_last_value(freshet.note_field(note, 'booted'))
      THEN pg_sequence_last_value(freshet.note_field(note, 'spare')) END);
END
$$;

-- Frees the lanes for the run that follows a note. Writers that come here together, or late, all store the same reach.
-- What stays in a lane is a position that the log has passed, which is true of the new run too. A higher one came by a dump.
CREATE OR REPLACE FUNCTION freshet.hand_lanes_on(note bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval(freshet.note_field(note, 'reach'), reach) FROM freshet.reach_of(note) reach WHERE note > 0;
  PERFORM setval(lane, 0) FROM unnest(freshet.lanes()) lane WHERE pg_sequence_last_value(lane) > pg_current_wal_insert_lsn() - '0/0';
END
$$;
