-- How many standbys a move waits for, unless the session says otherwise. Those that are not members
-- count too, since nothing tells them apart, and one would otherwise stand in for a member that is down.
DO $$
BEGIN
  EXECUTE format($f$CREATE OR REPLACE FUNCTION freshet.replicas() RETURNS integer LANGUAGE sql
    RETURN coalesce(nullif(current_setting('freshet.replicas', true), '')::integer, %s)$f$,
    greatest((current_setting('freshet.setup')::jsonb->'replicas')::integer, (SELECT count(*)
      FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid) WHERE a.datid IS NULL AND r.replay_lsn IS NOT NULL)));
END
$$;

-- Names a stretch of the primary's life in which it cannot have lost a commit. PostgreSQL's own timeline
-- (the first eight digits of a WAL file's name) can outlast a restore, and be given out twice. The
-- server's start tells of those, and the statistics, which a crash discards, of a backend's crash.
-- The result fits an integer, and is never taken for a timeline of PostgreSQL's.
CREATE OR REPLACE FUNCTION freshet.timeline() RETURNS bigint LANGUAGE sql
  RETURN 1073741824 + ('x' || encode(sha256(convert_to(concat_ws(' ',
    left(pg_walfile_name(pg_current_wal_flush_lsn()), 8), extract(epoch FROM pg_postmaster_start_time()),
    extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time())), 'UTF8')), 'hex'))::bit(30)::bigint;

-- What freshet.timeline returned when the copying of moved rows began. Unless the session says, what it did
-- at the first set-up: a later one may have come between a failover and the take.
DO $$
BEGIN
  IF to_regprocedure('freshet.copied_on()') IS NULL THEN
    EXECUTE format($f$CREATE FUNCTION freshet.copied_on() RETURNS bigint LANGUAGE sql
      RETURN coalesce(nullif(current_setting('freshet.copied_on', true), '')::bigint, %s)$f$, freshet.timeline());
  END IF;
END
$$;

-- Waits until no promotion could lose what has been committed so far. Returns whether one could
-- still lose this transaction once it commits.
CREATE OR REPLACE FUNCTION freshet.await_replicas() RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  target   pg_lsn      := pg_current_wal_flush_lsn();
  deadline timestamptz := clock_timestamp() + interval '10 s';
  names    text        := current_setting('synchronous_standby_names');
  -- How many standbys a commit waits for: "ANY 2 (a, b, c)" is two, and a plain list one.
  awaited  integer     := coalesce(substring(lower(names) FROM '^(?:any|first)? *([0-9]+) *[(]')::integer, (names <> '')::integer);
  holding  integer;
  needed   integer;
BEGIN
  IF (SELECT quorum FROM freshet.shard) THEN
    RETURN false;
  END IF;
  LOOP
    -- A logical stream has a database, and a backup replays nothing.
    PERFORM pg_stat_clear_snapshot();
    SELECT count(*) FILTER (WHERE r.flush_lsn >= target), greatest(count(*), freshet.replicas()) INTO holding, needed
      FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid) WHERE a.datid IS NULL AND r.replay_lsn IS NOT NULL;
    IF holding >= needed THEN
      -- The commit needs no help if it waits for them all, and nothing else can answer for one.
      RETURN needed > 0 AND (awaited < needed OR EXISTS (
        SELECT FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
        WHERE (r.sync_state <> 'async') <> (a.datid IS NULL AND r.replay_lsn IS NOT NULL)));
    ELSIF clock_timestamp() > deadline THEN
      RAISE 'only % of % replicas hold this shard''s log, so a failover could undo the move; call again when they all do', holding, needed
        USING ERRCODE = 'object_not_in_prerequisite_state',
          HINT = 'If one is marked out, SET freshet.replicas to the number of the others. The caller needs pg_read_all_stats.';
    END IF;
    PERFORM pg_sleep(0.005);
  END LOOP;
END
$$;

-- Starts a change of ownership: checks the buckets, and makes other changes wait.
CREATE OR REPLACE FUNCTION freshet.begin_move(moved integer[]) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  shard freshet.shard;
BEGIN
  SELECT * INTO STRICT shard FROM freshet.shard FOR UPDATE;
  IF (cardinality(moved) > 0 AND 0 <= ALL (moved) AND shard.buckets > ALL (moved)) IS NOT TRUE THEN
    RAISE 'name one or more buckets from 0 to %', shard.buckets - 1;
  END IF;
  -- A release that a failover undid would leave a bucket with two owners.
  IF current_setting('synchronous_commit') <> 'remote_apply' THEN
    SET LOCAL synchronous_commit = on;
  END IF;
  RETURN shard.epoch;
END
$$;

-- Gives buckets up, once writes to them have stopped. Returns the epoch to pass to freshet.take.
-- Nobody may take them while a failover could undo that. So where a commit does not wait for all
-- replicas this returns NULL, and a second call, after the commit, waits for them.
CREATE OR REPLACE FUNCTION freshet.release(buckets integer[]) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  raised   bigint := freshet.begin_move(buckets) + 1;
  at_risk  boolean := freshet.await_replicas();
  stranger integer;
BEGIN
  SELECT b INTO stranger FROM unnest(buckets) b WHERE b NOT IN (SELECT bucket FROM freshet.ownership);
  IF FOUND THEN
    RAISE 'this shard has never owned bucket %', stranger;
  END IF;
  UPDATE freshet.ownership SET owned = false, epoch = raised WHERE bucket = ANY (buckets) AND owned;
  IF FOUND THEN
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
    SET LOCAL freshet.releasing = on;
  END IF;
  IF at_risk AND current_setting('freshet.releasing', true) = 'on' THEN
    RAISE NOTICE 'released, but not yet on the replicas; commit, then call freshet.release again for the epoch';
    RETURN NULL;
  END IF;
  -- A repeated call changes nothing.
  RETURN (SELECT max(epoch) FROM freshet.ownership WHERE bucket = ANY (buckets));
END
$$;

-- Takes buckets over, once their rows are here and their release has committed. Returns the new epoch.
CREATE OR REPLACE FUNCTION freshet.take(buckets integer[], released_epoch bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  raised bigint := greatest(freshet.begin_move(buckets), released_epoch) + 1;
  later  freshet.ownership;
BEGIN
  IF (released_epoch > 0) IS NOT TRUE THEN
    RAISE 'pass the epoch that freshet.release returned on the old shard; if that was NULL, call it there again';
  END IF;
  -- A take that a failover undoes can be repeated, as long as the rows are still here.
  PERFORM freshet.await_replicas();
  -- A quorum's failover loses no row, but nothing here tells it from the recovery of a backup.
  IF freshet.copied_on() <> freshet.timeline()
      AND NOT buckets <@ ARRAY(SELECT bucket FROM freshet.ownership WHERE owned AND epoch > released_epoch) THEN
    RAISE 'this shard has restarted, failed over or been restored since freshet.timeline() returned %, which may have discarded copied rows',
      freshet.copied_on()
      USING ERRCODE = 'FR001', HINT = format('Copy the rows again, unless the copy began after that. '
        'Then SET freshet.copied_on = %s and call again.', freshet.timeline());
  END IF;
  SELECT * INTO later FROM freshet.ownership WHERE bucket = ANY (buckets) AND NOT owned AND epoch > released_epoch;
  IF FOUND THEN
    RAISE 'this shard released bucket % at epoch %, after epoch %; pass the epoch of the latest release',
      later.bucket, later.epoch, released_epoch;
  END IF;
  INSERT INTO freshet.ownership AS o SELECT DISTINCT b, raised, true FROM unnest(buckets) b
    ON CONFLICT (bucket) DO UPDATE SET epoch = raised, owned = true WHERE NOT o.owned OR o.epoch <= released_epoch;
  IF FOUND THEN
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
  END IF;
  RETURN (SELECT max(epoch) FROM freshet.ownership WHERE bucket = ANY (buckets));
END
$$;
REVOKE ALL ON FUNCTION freshet.begin_move, freshet.release, freshet.take FROM PUBLIC;
