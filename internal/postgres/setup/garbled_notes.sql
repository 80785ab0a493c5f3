-- A job that raises or resets every sequence also reaches the notes of runs.sql, which could then vouch for a lost write.
-- So notes count only while they make sense. Otherwise they are void, as if they had come by a dump, and earlier tokens get LOST.

-- Such a job may also narrow a sequence, so that it cannot take its next value, or make it unlogged.
DO $$
DECLARE
  never_zero CONSTANT name[] := '{admitted, guarded_from, held_since, in_place_since, noted, notes_made, ticketed, untouched}';
  altered    regclass;
BEGIN
  FOR altered IN SELECT c.oid FROM pg_class c JOIN pg_sequence ON seqrelid = c.oid WHERE relnamespace = 'freshet'::regnamespace
      AND (seqmin > (relname = ANY (never_zero))::integer OR seqmax < 9223372036854775807 OR relpersistence <> 'p') LOOP
    EXECUTE format('ALTER SEQUENCE %1$s AS bigint MINVALUE 0 MAXVALUE 9223372036854775807 START 1; ALTER SEQUENCE %1$s SET LOGGED', altered);
  END LOOP;
END
$$;

-- It keeps one value, so it shows any such job.
DO $$
BEGIN
  IF to_regclass('freshet.untouched') IS NULL THEN
    CREATE SEQUENCE freshet.untouched;
    PERFORM setval('freshet.untouched', 424242);
  ELSIF NOT EXISTS (SELECT FROM freshet.shard) AND pg_sequence_last_value('freshet.untouched') IS NULL THEN
    PERFORM setval('freshet.untouched', 424242); -- It came by a schema-only dump.
  END IF;
END
$$;

-- For a primary. Each note must be whole, have values of the right size, and end before the next in its log begins.
CREATE OR REPLACE FUNCTION freshet.notes_make_sense() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  untouched bigint  := pg_sequence_last_value('freshet.untouched');
  noted     boolean := pg_sequence_last_value('freshet.noted') IS NOT NULL; -- read first, as it is written last
  made      bigint  := freshet.notes_made();
  own       bigint;
BEGIN
  IF untouched IS DISTINCT FROM 424242 AND (untouched IS NOT NULL OR EXISTS (SELECT FROM freshet.shard)) THEN
    RETURN false;
  ELSIF made > 1::bigint << 40 OR (made = 0 AND noted) THEN
    RETURN false;
  END IF;
  own := freshet.run_marks();
  RETURN NOT EXISTS (
    WITH ring AS MATERIALIZED (
      SELECT note, field[1] AS booted, field[2] AS began, field[3] AS marks, field[4] AS link, field[5] AS label, freshet.reach_of(note) AS reach
      FROM generate_series(greatest(1, made - 14), made) note, LATERAL (SELECT ARRAY(
        SELECT pg_sequence_last_value(freshet.note_field(note, name)) FROM unnest('{booted, began, marks, link, label}'::text[]) name) OFFSET 0) AS fields(field))
    SELECT FROM (SELECT *, lead(began) OVER (ORDER BY note) AS next_began, lead(marks, 1, own) OVER (ORDER BY note) AS next_marks FROM ring) notes
    WHERE num_nulls(booted, began, marks) > 0 OR marks >> 61 <> 0 OR link > 2 OR label >> 23 <> 0
      OR (marks >> 21 = next_marks >> 21 AND greatest(began, reach) > coalesce(next_began,
        CASE WHEN booted <> freshet.booted() THEN pg_last_wal_replay_lsn() END - '0/0', pg_current_wal_insert_lsn() - '0/0')));
END
$$;

-- Leaves one note, of other contents. A writer that comes here late can only cost more tokens their record.
CREATE OR REPLACE FUNCTION freshet.void_notes() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval(freshet.note_field(1, field), (field IN ('booted', 'began'))::integer) FROM unnest('{booted, began, marks, link, label, reach, ticketer}'::text[]) field;
  PERFORM setval(freshet.note_field(2, 'reach'), 0), setval(freshet.note_field(2, 'ticketer'), 0), setval('freshet.ticketed', 1);
  PERFORM setval(lane, 0) FROM unnest(freshet.lanes()) lane;
  PERFORM setval('freshet.notes_made', 1);
  PERFORM setval('freshet.untouched', 424242);
  RAISE LOG 'freshet: its sequences had been altered, so earlier tokens get LOST';
END
$$;

-- What freshet.runs gives until then.
CREATE OR REPLACE FUNCTION freshet.voided_runs() RETURNS json
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN json_build_array(json_build_object('Booted', 1, 'Began', 1, 'Made', true, 'Replaced', true, 'Upgraded', true, 'Recovered', true),
    json_build_object('Booted', freshet.booted(), 'Began', freshet.log_end() - '0/0', 'Contents', freshet.contents_id(), 'Recovered', true, 'Badges', freshet.listed_badges()));
END
$$;
