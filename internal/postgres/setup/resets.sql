-- pg_resetwal can leave a run's record on the disk without the rows. If no node sees the next run, only the log tells that from a crash:
-- a reset begins a segment with a record that has none before it. That segment's file shows it until it is deleted or overwritten.

-- When four kinds of statistics were last reset, in the order that pg_stat_reset_shared takes them.
CREATE OR REPLACE FUNCTION freshet.statistics_resets() RETURNS timestamptz[] LANGUAGE sql
  RETURN ARRAY[(pg_stat_get_archiver()).stats_reset, pg_stat_get_bgwriter_stat_reset_time(), (SELECT min(stats_reset) FROM pg_stat_get_slru()), (pg_stat_get_wal()).stats_reset];

CREATE OR REPLACE FUNCTION freshet.recovery_id(reset timestamptz) RETURNS bigint LANGUAGE sql STABLE RETURN 1 + (extract(epoch FROM reset) * 1000000)::bigint % 1048573;

-- The position at which a file of the log begins, and whether it begins so. It has no row if the file has no record. The header has 40 bytes.
-- The file's name would not do: a checkpoint renames an old file for later use, and its contents last until the log gets there.
CREATE OR REPLACE FUNCTION freshet.log_file_head(file text) RETURNS TABLE (start numeric, anew boolean)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT (SELECT sum(get_byte(head, 8 + n) * 256::numeric ^ n) FROM generate_series(0, 7) n),
    substr(head, 17, 4) || substr(head, 49, 8) = decode(repeat('00', 12), 'hex')
  FROM pg_read_binary_file('pg_wal/' || file, 0, 56, true) head
  WHERE length(head) = 56 AND substr(head, 41, 4) <> int4send(0)
$$;

-- The origin.Link from one note to the next, which this run is about to make.
CREATE OR REPLACE FUNCTION freshet.find_link(note bigint, began bigint, own bigint) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  unknown  CONSTANT bigint := 0;
  unbroken CONSTANT bigint := 1;
  broken   CONSTANT bigint := 2;
  segment  CONSTANT bigint := pg_size_bytes(current_setting('wal_segment_size'));
  marks    bigint := pg_sequence_last_value(freshet.note_field(note, 'marks'));
  reached  bigint := greatest(pg_sequence_last_value(freshet.note_field(note, 'began')), freshet.reach_of(note)) / segment;
  suspect  boolean; -- This run found no statistics, replayed nothing, and began with a segment.
  anew     boolean;
  seen     bigint;
BEGIN
  IF (marks >> 21 = own >> 21 AND began / segment > reached AND (pg_last_wal_replay_lsn() IS NOT NULL OR NOT EXISTS (SELECT FROM unnest(freshet.statistics_resets()) reset WHERE freshet.recovery_id(reset) = marks >> 1 & 0xFFFFF))) IS NOT TRUE THEN
    RETURN unknown; -- Nothing looks like a reset after a crash.
  END IF;
  BEGIN
    suspect := pg_last_wal_replay_lsn() IS NULL AND own >> 1 & 0xFFFFF <> 0 AND pg_stat_get_bgwriter_stat_reset_time() - pg_postmaster_start_time() BETWEEN '0' AND '1 min'
      AND (SELECT redo_lsn = checkpoint_lsn AND (redo_lsn - '0/0') % segment <= 40 FROM pg_control_checkpoint());
    SELECT bool_or(head.anew), count(DISTINCT head.start) FILTER (WHERE NOT head.anew) INTO anew, seen
    FROM (SELECT name FROM pg_ls_waldir() WHERE name ~ '^[0-9A-F]{24}$' OFFSET 0) files, freshet.log_file_head(name) head
    WHERE div(head.start, segment) BETWEEN reached + 1 AND began / segment;
  EXCEPTION WHEN insufficient_privilege OR undefined_file THEN
    NULL;
  END;
  -- The segment of the last checkpoint is always there.
  RETURN CASE WHEN anew THEN broken WHEN seen = began / segment - reached OR suspect AND seen > 0 THEN unbroken WHEN suspect THEN broken ELSE unknown END;
END
$$;
