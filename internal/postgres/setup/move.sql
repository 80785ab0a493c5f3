-- Names a stretch of the primary's life in which it cannot have lost a commit. PostgreSQL's own timeline
-- (the first eight digits of a WAL file's name) can outlast a restore, and be given out twice. The
-- server's start tells of those, and the statistics, which a crash discards, of a backend's crash.
-- A mover that copies "what has changed since" must start again when this changes on either shard.
CREATE OR REPLACE FUNCTION freshet.timeline() RETURNS bigint LANGUAGE sql
  RETURN 1073741824 + ('x' || encode(sha256(convert_to(concat_ws(' ',
    left(pg_walfile_name(pg_current_wal_flush_lsn()), 8), extract(epoch FROM pg_postmaster_start_time()),
    extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time())), 'UTF8')), 'hex'))::bit(30)::bigint;

-- Ends a move's call that has waited too long for a lock. Between a release and its take, the buckets have no owner.
CREATE OR REPLACE FUNCTION freshet.give_up_waiting(why text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE '%: another transaction has a lock that the move needs%; call again when it has ended', why, (
    SELECT ' (' || string_agg(DISTINCT coalesce('process ' || pid, 'a prepared one'), ', ') || ')' FROM pg_locks JOIN pg_class c ON c.oid = relation
    WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND relnamespace = 'freshet'::regnamespace AND relkind <> 'S'
      AND granted AND mode NOT IN ('AccessShareLock', 'SIReadLock') AND pid IS DISTINCT FROM pg_backend_pid())
    USING ERRCODE = 'object_not_in_prerequisite_state';
END
$$;

-- Starts a change of ownership: checks the buckets, and makes other changes wait. From then on, its transaction waits at most 10 s for a lock.
CREATE OR REPLACE FUNCTION freshet.begin_move(moved integer[]) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  shard freshet.shard;
BEGIN
  IF current_setting('lock_timeout')::interval NOT BETWEEN '1 ms' AND '10 s' THEN
    SET LOCAL lock_timeout = '10s';
  END IF;
  PERFORM freshet.await_admission();
  -- A commit keeps such a lock until other sessions can see its changes to the catalog, which is not so of a row's.
  -- A stronger one would wait for any role that has merely prepared a write to the table.
  LOCK freshet.released IN SHARE UPDATE EXCLUSIVE MODE;
  SELECT * INTO STRICT shard FROM freshet.shard FOR UPDATE;
  IF (cardinality(moved) > 0 AND 0 <= ALL (moved) AND shard.buckets > ALL (moved)) IS NOT TRUE THEN
    RAISE 'name one or more buckets from 0 to %', shard.buckets - 1;
  END IF;
  -- A release that a failover undid would leave a bucket with two owners.
  IF current_setting('synchronous_commit') <> 'remote_apply' THEN
    SET LOCAL synchronous_commit = on;
  END IF;
  RETURN shard.epoch;
EXCEPTION WHEN lock_not_available THEN
  PERFORM freshet.give_up_waiting(SQLERRM);
END
$$;

-- The freshet.timeline() in which each bucket's copy began, or one from before that. A bucket with no row is in doubt, so the table
-- need not outlive a crash. Being unlogged, it is also unknown to subscribers.
CREATE UNLOGGED TABLE IF NOT EXISTS freshet.copies (
  bucket   integer PRIMARY KEY,
  timeline bigint,
  uncached bigint  -- the digest of the columns that are not cached, which spares a repeated release its scan
);
-- No copy is older than a shard's first set-up, unless that keeps rows for a move.
INSERT INTO freshet.copies SELECT bucket, freshet.timeline() FROM freshet.released
  WHERE bucket >= 0 AND current_setting('freshet.was_dormant')::boolean AND EXISTS (SELECT FROM freshet.confirmed WHERE writer = pg_current_xact_id()::xid) AND NOT freshet.is_mover()
  ON CONFLICT DO NOTHING;

-- Gives the mover's word that it will copy every row of some buckets after this call.
CREATE OR REPLACE FUNCTION freshet.begin_copy(buckets integer[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.begin_move(buckets);
  INSERT INTO freshet.copies SELECT DISTINCT unnest(buckets), freshet.timeline() ON CONFLICT (bucket) DO UPDATE SET timeline = excluded.timeline;
END
$$;

-- Whether this shard may have lost a commit since the buckets' copy began: a close, a part of the copy, or what a mover's place in the changes stood for.
CREATE OR REPLACE FUNCTION freshet.interrupted(buckets integer[]) RETURNS boolean LANGUAGE sql
  RETURN NOT buckets <@ ARRAY(SELECT bucket FROM freshet.copies WHERE timeline = (SELECT freshet.timeline()));

-- The tables that move, and of which only some columns are cached. It is NULL if there is none.
CREATE OR REPLACE FUNCTION freshet.partly_cached() RETURNS text LANGUAGE sql STABLE
  RETURN (SELECT string_agg(prefix, ', ' ORDER BY prefix) FROM freshet.tables WHERE columns IS NOT NULL AND method <> 'whole');

-- Keeps migrations off the tables that a move reads, until the transaction ends. A table that is rewritten after a snapshot looks empty to it.
-- A migration may lock several in any order, so this waits for one table only while it holds none of the others.
CREATE OR REPLACE FUNCTION freshet.lock_tables_to_move() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '10s' AS $$
DECLARE
  give_up CONSTANT timestamptz := clock_timestamp() + '10 s';
  t       freshet.tables;
  awaited text := '';
BEGIN
  IF freshet.keeps_snapshot() THEN
    RAISE 'this transaction may not see the rows as they are now; call again after BEGIN ISOLATION LEVEL READ COMMITTED'
      USING ERRCODE = 'invalid_transaction_state';
  END IF;
  LOOP
    BEGIN
      FOR t IN SELECT * FROM freshet.tables WHERE method <> 'whole' ORDER BY prefix <> awaited, prefix LOOP
        EXECUTE format('LOCK %I.%I IN ACCESS SHARE MODE %s', t.schema, t.name, CASE WHEN t.prefix <> awaited THEN 'NOWAIT' END);
      END LOOP;
      RETURN;
    EXCEPTION WHEN lock_not_available THEN -- which gives up the block's locks
      IF clock_timestamp() >= give_up THEN
        RAISE;
      END IF;
      awaited := t.prefix;
    END;
  END LOOP;
EXCEPTION WHEN undefined_table OR invalid_schema_name OR wrong_object_type OR lock_not_available THEN
  RAISE 'the rows of % cannot be checked: %; call again when the migration has ended', t.prefix, SQLERRM
    USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'If the table is gone for good, take it out of the file, and run the set-up on both shards.';
END
$$;

-- The tables that a move reads, with all the columns that their entries depend on. One stands for all of its relation's look-ups,
-- since each would cost a scan while the buckets are closed. It fails rather than leave a relation out.
CREATE OR REPLACE FUNCTION freshet.tables_to_move() RETURNS SETOF freshet.keys
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  k    freshet.keys;
  seen oid[] := '{}';
  left_out text;
BEGIN
  FOR k IN SELECT * FROM freshet.keys WHERE names IS NOT NULL AND method <> 'whole' ORDER BY freshet.lookups() ? prefix, prefix COLLATE "C" LOOP
    CONTINUE WHEN freshet.lookups() ? k.prefix AND k.relation = ANY (seen);
    seen := seen || k.relation;
    SELECT CASE WHEN bool_and(c.columns IS NOT NULL) THEN array_agg(needed) END INTO k.columns
    FROM freshet.keys c, unnest(c.columns || freshet.selectors(c)) needed
    WHERE c.relation = k.relation AND (c.prefix = k.prefix OR freshet.lookups() ? c.prefix);
    RETURN NEXT k;
  END LOOP;
  SELECT prefix INTO left_out FROM freshet.tables t LEFT JOIN freshet.keys c USING (prefix) WHERE t.method <> 'whole' AND (c.relation = ANY (seen)) IS NOT TRUE;
  IF FOUND THEN
    RAISE 'the rows of % cannot be checked: it lacks a column of its key, or a primary key, so they are in no bucket; call again when the migration has ended', left_out
      USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'If the key has changed for good, correct the file, and run the set-up on both shards.';
  END IF;
END
$$;

-- What the cached tables hold in some buckets. It reads each table once, in full. Equal rows give
-- equal digests, whatever the order of a shard's columns and the session's settings.
-- Columns that are not cached may differ between shards, so they have a digest of their own. Generated ones are not copied.
CREATE OR REPLACE FUNCTION freshet.digests(buckets integer[], with_uncached boolean DEFAULT true)
RETURNS TABLE (prefix text, bucket integer, rows bigint, cached bigint, uncached bigint) LANGUAGE plpgsql VOLATILE -- for a snapshot from after the locks
SET search_path = pg_catalog, pg_temp SET row_security = off SET TimeZone = 'UTC' SET DateStyle = 'ISO, MDY'
SET IntervalStyle = iso_8601 SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' SET quote_all_identifiers = off AS $$
DECLARE
  digest CONSTANT text := 'bit_xor(hashtextextended(ROW(%L, %s)::text COLLATE "C", 0))';
  k      freshet.keys;
  listed record;
BEGIN
  PERFORM freshet.lock_tables_to_move();
  FOR k IN SELECT * FROM freshet.tables_to_move() c ORDER BY c.prefix LOOP
    PERFORM freshet.require_buckets(k);
    SELECT string_agg(value, ', ' ORDER BY attname) FILTER (WHERE served) AS served,
      string_agg(value, ', ' ORDER BY attname) FILTER (WHERE NOT served OR attname = ANY (freshet.selectors(k))) AS others INTO listed
    FROM pg_attribute, LATERAL (SELECT 't.' || quote_ident(attname), k.columns IS NULL OR attname = ANY (k.columns)) AS a(value, served)
    WHERE attrelid = k.relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
    RETURN QUERY SELECT k.prefix, found.bucket, sum(found.rows)::bigint, bit_xor(found.cached), bit_xor(found.uncached)
    FROM freshet.ask_owners(k.relation, format(
        'SELECT json_agg(found)::text FROM (SELECT %1$s, count(*), %2$s, %3$s FROM t WHERE %1$s = ANY (%4$L) GROUP BY 1) AS found(bucket, rows, cached, uncached)',
        coalesce(freshet.bucket_sql(k, format('t.%I', coalesce(k.names[k.route], '?'))), 'NULL::integer'),
        format(digest, k.prefix, listed.served),
        CASE WHEN with_uncached AND k.columns IS NOT NULL THEN format(digest, k.prefix, listed.others) ELSE '0::bigint' END, buckets)) answer,
      json_to_recordset(answer::json) AS found(bucket integer, rows bigint, cached bigint, uncached bigint)
    GROUP BY found.bucket ORDER BY found.bucket;
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.contents(buckets integer[])
RETURNS TABLE (prefix text, bucket integer, rows bigint, digest bigint) LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT prefix, bucket, rows, cached FROM freshet.digests(buckets, false)
$$;

-- A table keeps its test of buckets for as long as it has rows that are leaving. A write to those would be in no receipt, and be deleted with them.
DO $$
DECLARE
  k freshet.keys;
BEGIN
  FOR k IN SELECT * FROM json_populate_recordset(NULL::freshet.keys, current_setting('freshet.was_confined')::json)
    WHERE relation NOT IN (SELECT relation FROM freshet.keys WHERE prefix = ANY (freshet.confines())) AND freshet.checks_rows()
      AND (freshet.closed() <> '{}' OR EXISTS (SELECT FROM freshet.ownership WHERE NOT owned))
  LOOP
    PERFORM freshet.refuse_strays(k, k.relation, freshet.open_buckets()) WHERE freshet.bucket_sql(k, 'value') IS NOT NULL;
  END LOOP;
EXCEPTION WHEN SQLSTATE 'FR003' THEN
  RAISE '% has rows in buckets that are closed or released, and under this file they would take writes again; finish the move and delete them first, or use the file that the move began with', k.prefix
    USING ERRCODE = 'object_not_in_prerequisite_state';
END
$$;

-- Stops the application's writes to some buckets, once this transaction has committed. They are still read.
CREATE OR REPLACE FUNCTION freshet.close(buckets integer[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  stranger integer;
BEGIN
  PERFORM freshet.begin_move(buckets);
  SELECT b INTO stranger FROM unnest(buckets) b WHERE b NOT IN (SELECT bucket FROM freshet.ownership);
  IF FOUND THEN
    RAISE 'this shard has never owned bucket %', stranger;
  END IF;
  PERFORM freshet.require_one_routing(), freshet.require_triggers() FROM freshet.ownership WHERE bucket = ANY (buckets) AND owned LIMIT 1;
  IF EXISTS (SELECT FROM unnest(buckets) b WHERE get_bit(freshet.open_buckets(), b) = 1) THEN
    PERFORM freshet.compile_buckets(freshet.closed() || buckets);
    SET LOCAL freshet.closing = on;
    RAISE LOG 'freshet: % closed buckets %', session_user, buckets;
  END IF;
END
$$;

-- Undoes a close, of those buckets that have not been released.
CREATE OR REPLACE FUNCTION freshet.reopen(buckets integer[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.begin_move(buckets);
  IF freshet.closed() && buckets THEN
    PERFORM freshet.compile_buckets(ARRAY(SELECT unnest(freshet.closed()) EXCEPT SELECT unnest(buckets)));
    RAISE LOG 'freshet: % reopened buckets %', session_user, buckets;
  END IF;
END
$$;

-- Waits for the writers that may not have seen a close. It blocks none.
-- A transaction with a ticket counts too. It has found its keys' buckets open, and may yet write to a table that has no triggers to test them.
CREATE OR REPLACE FUNCTION freshet.drain(patience interval DEFAULT '10 s') RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('freshet.closing', true) = 'on' THEN
    RAISE 'commit the close first' USING ERRCODE = 'active_sql_transaction';
  END IF;
  PERFORM freshet.begin_move('{0}');
  PERFORM freshet.await_writers(ARRAY(SELECT freshet.tree(relation) FROM freshet.keys WHERE method <> 'whole') || to_regclass('freshet.ticketed')::oid, clock_timestamp() + patience);
END
$$;

-- Fails if a row is in different buckets under two names. After a move, one of them would serve the row that was left behind.
CREATE OR REPLACE FUNCTION freshet.require_one_routing() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  clashing text;
BEGIN
  SELECT string_agg(prefix, ', ' ORDER BY prefix) INTO clashing FROM freshet.keys k WHERE names[route] IS NOT NULL
  GROUP BY relation HAVING count(DISTINCT coalesce(freshet.bucket_sql(k, quote_ident(names[route])), method)) > 1;
  IF FOUND THEN
    RAISE 'tables % have the same rows, but route them differently; give them the same routing and route_by, and run the set-up again', clashing
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END
$$;

-- Fails if a write could pass a close by, unless the configuration allows that.
CREATE OR REPLACE FUNCTION freshet.require_triggers() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bare regclass;
BEGIN
  IF NOT freshet.movable() THEN
    RAISE 'this shard was set up as the store''s only one, so nothing would stop writes to the buckets; add the new shard to the file, and run the set-up here again'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
  SELECT part INTO bare FROM freshet.keys k, freshet.tree(relation) part
  WHERE k.prefix = ANY (freshet.confines()) AND CASE WHEN k.names IS NULL THEN NOT freshet.has_triggers(part, '%bucket%')
    ELSE freshet.bucket_sql(k, 'value') IS NOT NULL AND NOT (freshet.has_triggers(part, '%bucket%') AND freshet.tests_route(k)) END
  UNION ALL
  SELECT relation FROM freshet.tables_to_guard() k WHERE freshet.wants_buckets(k) AND NOT freshet.calls_test(k);
  IF FOUND THEN
    RAISE '% lacks Freshet''s triggers, so nothing would stop writes to the buckets; run the set-up again', bare
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
  PERFORM freshet.refuse_heirs();
END
$$;

-- A receipt is the proof of a release, in one number. From the top, it has the release's epoch, 10 bits
-- that depend on the epoch and the buckets, and 32 that also depend on the buckets' rows. All are inverted:
-- the take of set-up format 2 would use a positive number as an epoch.
CREATE OR REPLACE FUNCTION freshet.receipt(buckets integer[], epoch bigint, digest bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE
  RETURN (SELECT ~((epoch << 42) | ((hashtextextended(named, 0) & 0x3FF) << 32) | (hashtextextended(named, digest) & 0xFFFFFFFF))
    FROM (SELECT concat(epoch, ARRAY(SELECT DISTINCT unnest(buckets) ORDER BY 1)) COLLATE "C") AS release(named));

DROP FUNCTION IF EXISTS freshet.rider, freshet.has_rider CASCADE;

-- One digest of all columns. The shift keeps two equal ones from cancelling out.
CREATE OR REPLACE FUNCTION freshet.whole_digest(cached bigint, uncached bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN cached # (uncached << 1);

-- The bit that is flipped in a receipt which covers only the cached columns.
CREATE OR REPLACE FUNCTION freshet.partial_receipt() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 1::bigint << 41;

-- The bits that are all set in the digest of a release that read no rows.
CREATE OR REPLACE FUNCTION freshet.unread_mark() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 0xFFFFFFFF;

-- Records what released buckets hold, where that is not known yet. A release under format 2 left no digest, and a crash empties freshet.copies.
CREATE OR REPLACE FUNCTION freshet.record_digests(buckets integer[], with_uncached boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  changed integer;
BEGIN
  IF NOT freshet.checks_rows() THEN
    -- Rows that go unread get a digest that no copy has, and no other release.
    UPDATE freshet.released SET digest = uuid_hash_extended(gen_random_uuid(), 0) | freshet.unread_mark() WHERE bucket = ANY (buckets) AND digest IS NULL;
  ELSIF EXISTS (SELECT FROM freshet.released LEFT JOIN freshet.copies USING (bucket)
      WHERE bucket = ANY (buckets) AND (digest IS NULL OR uncached IS NULL AND with_uncached)) THEN
    WITH held AS (
      SELECT bucket, coalesce(bit_xor(cached), 0) AS cached, coalesce(bit_xor(uncached), 0) AS uncached
      FROM (SELECT DISTINCT unnest(buckets)) AS named(bucket) LEFT JOIN freshet.digests(buckets) USING (bucket) GROUP BY bucket),
    recorded AS (
      UPDATE freshet.released r SET digest = cached FROM held WHERE r.bucket = held.bucket AND digest IS NULL),
    kept AS (
      INSERT INTO freshet.copies (bucket, uncached) SELECT bucket, uncached FROM held ON CONFLICT (bucket) DO UPDATE SET uncached = excluded.uncached)
    SELECT min(bucket) INTO changed FROM held JOIN freshet.released USING (bucket) WHERE digest <> cached;
  END IF;
  IF changed IS NOT NULL THEN
    RAISE 'the rows of bucket % have changed since their release, or were not read by it, so there can be no new receipt; use the earlier one', changed
      USING ERRCODE = 'FR001', HINT = 'If you have none, make sure that no shard has taken the buckets, call freshet.seize here, and start the move again.';
  END IF;
END
$$;
DROP FUNCTION IF EXISTS freshet.record_digests(integer[]) CASCADE;

-- A receipt for only the cached columns leaves the others to the mover, who cannot answer for them across a failover.
CREATE OR REPLACE FUNCTION freshet.require_unbroken_copy(buckets integer[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF freshet.interrupted(buckets) THEN
    RAISE 'this shard may have failed over, restarted or been upgraded since the copy began, so columns of % that are not cached may have lost writes. '
      'Release with freshet.check_uncached on, or run SELECT freshet.begin_copy(%) on both shards and copy every row again', freshet.partly_cached(), quote_literal(buckets)
      USING ERRCODE = 'FR001', HINT = 'If the new shard took the buckets before, copy nothing, which could lose writes: run the freshet.seize that freshet status names.';
  END IF;
END
$$;

-- Gives buckets up. Returns the receipt to pass to freshet.take, or NULL if it must be called again after the commit:
--  1. Open buckets are only closed, since writers see that no sooner than it commits.
--  2. Nobody may take them while a failover could undo the release. So on a shard with replicas, a further call sees that they all have it.
CREATE OR REPLACE FUNCTION freshet.release(buckets integer[]) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  raised   bigint := freshet.begin_move(buckets) + 1;
  fresh    boolean := EXISTS (SELECT FROM freshet.ownership WHERE bucket = ANY (buckets) AND owned);
  at_risk  boolean;
  stranger integer;
  partial  boolean := freshet.checks_rows() AND freshet.partly_cached() IS NOT NULL;
  widened  boolean := partial AND coalesce(nullif(current_setting('freshet.check_uncached', true), '')::boolean, true);
  held     record;
  receipt  bigint;
  recorded boolean;
  latest   bigint := (SELECT max(epoch) FROM freshet.ownership WHERE bucket = ANY (buckets));
BEGIN
  -- A bucket of an earlier release has another owner by now, and what is left of it here is stale.
  SELECT bucket INTO stranger FROM freshet.ownership WHERE bucket = ANY (buckets) AND NOT owned AND (fresh OR epoch < latest);
  IF FOUND THEN
    RAISE 'bucket % was released before the others; leave it out', stranger;
  END IF;

  PERFORM freshet.close(buckets);
  IF fresh AND current_setting('freshet.closing', true) = 'on' THEN
    RAISE NOTICE 'closed; commit, then call freshet.release again';
    RETURN NULL;
  END IF;
  at_risk := freshet.await_replicas();
  IF fresh THEN
    -- A migration that the drain waits for may not have seen the close, and may have taken the triggers away.
    PERFORM freshet.drain();
    PERFORM freshet.require_triggers(), freshet.keep_blank_receipts();
    PERFORM set_config('freshet.moving', 'on', true) WHERE NOT at_risk;
    UPDATE freshet.released past SET digest = r.digest FROM freshet.released r JOIN freshet.ownership o USING (bucket)
    WHERE o.bucket = ANY (buckets) AND past.bucket = (~o.bucket) - 65536 AND r.digest & 0xFFFFFFFF = epoch AND r.digest <> epoch;
    UPDATE freshet.ownership SET owned = false, epoch = raised WHERE bucket = ANY (buckets);
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
    UPDATE freshet.released SET digest = NULL WHERE bucket = ANY (buckets);
    UPDATE freshet.copies SET uncached = NULL WHERE bucket = ANY (buckets);
    latest := raised;
  END IF;
  PERFORM freshet.record_digests(buckets, widened);
  IF fresh THEN
    RAISE LOG 'freshet: % released buckets % at epoch %', session_user, buckets, raised;
  END IF;
  SELECT bit_xor(digest) AS cached, bit_xor(uncached) AS uncached INTO held FROM freshet.released LEFT JOIN freshet.copies USING (bucket) WHERE bucket = ANY (buckets);
  -- The receipt for only the cached columns is kept in any case, so that a later call can give it at once.
  receipt := freshet.receipt(buckets, latest, held.cached) # CASE WHEN partial THEN freshet.partial_receipt() ELSE 0 END;
  recorded := freshet.keep_receipt(buckets, receipt, false);
  IF widened THEN
    receipt := freshet.receipt(buckets, latest, freshet.whole_digest(held.cached, held.uncached));
    recorded := freshet.keep_receipt(buckets, receipt, false) OR recorded;
  END IF;
  IF recorded AND NOT fresh THEN -- Nodes read the receipts only when the epoch changes.
    PERFORM set_config('freshet.moving', 'on', true) WHERE NOT at_risk;
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
  END IF;
  -- The lock shows a release or a receipt that this transaction has yet to commit.
  IF at_risk AND EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'freshet.shard'::regclass AND mode = 'RowExclusiveLock') THEN
    RAISE NOTICE 'released; commit, then call freshet.release again for the receipt';
    RETURN NULL;
  END IF;
  PERFORM freshet.require_unbroken_copy(buckets) WHERE partial AND NOT widened;
  RETURN receipt;
EXCEPTION WHEN lock_not_available THEN
  PERFORM freshet.give_up_waiting(SQLERRM);
END
$$;

-- On a shard with no replica, a receipt and a take count on their own commit. The transaction may have stayed open since, so this looks again at its end.
CREATE OR REPLACE FUNCTION freshet.end_move() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('synchronous_commit') = 'off' OR freshet.await_replicas() THEN
    RAISE 'a crash or a failover could now undo this commit, so the transaction is undone; discard what it returned, and repeat it'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
  RETURN NULL;
END
$$;
DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'freshet.shard'::regclass AND tgname = 'end_move') THEN
    CREATE CONSTRAINT TRIGGER end_move AFTER UPDATE ON freshet.shard INITIALLY DEFERRED
      FOR EACH ROW WHEN (current_setting('freshet.moving', true) = 'on') EXECUTE FUNCTION freshet.end_move();
  END IF;
END
$$;

-- Waits for the movers' open transactions, and holds up new ones until this one ends. Otherwise:
--  1. A mover deletes a row of a bucket that the shard does not own, and does not commit.
--  2. A take still sees the row, and succeeds.
--  3. The mover commits, and the bucket's owner has lost the row.
CREATE OR REPLACE FUNCTION freshet.await_movers() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '10s' AS $$
BEGIN
  LOCK freshet.ownership IN EXCLUSIVE MODE;
EXCEPTION WHEN lock_not_available THEN
  RAISE 'a mover''s transaction is still open on this shard (%); call again when it has ended, or end it with pg_terminate_backend', (
    SELECT string_agg(DISTINCT coalesce('process ' || pid || ' of role ' || quote_ident(usename), 'a prepared one'), ', ') FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
    WHERE relation = 'freshet.ownership'::regclass AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND granted AND mode NOT IN ('AccessShareLock', 'SIReadLock') AND pid IS DISTINCT FROM pg_backend_pid())
    USING ERRCODE = 'object_not_in_prerequisite_state';
END
$$;

-- Claims buckets at an epoch, unless this shard has owned them since after_epoch. Returns the epoch of its claims.
CREATE OR REPLACE FUNCTION freshet.claim(buckets integer[], after_epoch bigint, claimed bigint) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  raised bigint := greatest(freshet.begin_move(buckets) + 1, claimed);
BEGIN
  PERFORM freshet.keep_blank_receipts();
  INSERT INTO freshet.ownership AS o SELECT DISTINCT b, claimed, true FROM unnest(buckets) b
    ON CONFLICT (bucket) DO UPDATE SET epoch = claimed, owned = true WHERE NOT o.owned OR o.epoch <= after_epoch;
  IF FOUND THEN
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
    RAISE LOG 'freshet: % took buckets % at epoch %', session_user, buckets, claimed;
  END IF;
  RETURN (SELECT max(epoch) FROM freshet.ownership WHERE bucket = ANY (buckets));
END
$$;

-- Those of some buckets that this shard has released. Checked says that neither that release nor this session goes without reading the rows.
CREATE OR REPLACE FUNCTION freshet.releases(buckets integer[]) RETURNS TABLE (bucket integer, epoch bigint, digest bigint, checked boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT bucket, epoch, digest, freshet.checks_rows() AND (digest & freshet.unread_mark() = freshet.unread_mark()) IS NOT TRUE
  FROM freshet.ownership LEFT JOIN freshet.released USING (bucket) WHERE bucket = ANY (buckets) AND NOT owned AND epoch > 1
$$;

-- Locks the tables that a move reads, and says whether they can be read. A seizure ends an outage, so no migration may stop it.
CREATE OR REPLACE FUNCTION freshet.try_tables_to_move() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.lock_tables_to_move();
  PERFORM freshet.require_buckets(k) FROM freshet.tables_to_move() k;
  RETURN true;
EXCEPTION WHEN object_not_in_prerequisite_state OR invalid_transaction_state OR insufficient_privilege OR raise_exception THEN
  RAISE WARNING 'the rows cannot be compared with their release, so sessions that wrote them get LOST' USING DETAIL = SQLERRM;
  RETURN false;
END
$$;

-- The releases whose rows may no longer be here, as after a move that ended with their deletion.
-- Unchecked, that is taken to be so if the caller knows of an epoch after the release.
CREATE OR REPLACE FUNCTION freshet.spent_releases(buckets integer[], after_epoch bigint, readable boolean) RETURNS TABLE (bucket integer, epoch bigint)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT r.bucket, r.epoch FROM freshet.releases(buckets) r WHERE CASE WHEN checked THEN readable IS NOT TRUE ELSE r.epoch < after_epoch END;
  IF readable THEN
    RETURN QUERY SELECT r.bucket, r.epoch FROM freshet.releases(buckets) r LEFT JOIN freshet.contents(buckets) held USING (bucket)
    WHERE checked GROUP BY r.bucket, r.epoch, r.digest HAVING r.digest IS DISTINCT FROM coalesce(bit_xor(held.digest), 0);
  END IF;
END
$$;

-- Takes buckets with no proof that their owner has let go, or that their rows are here. If it has not,
-- the nodes serve neither. An epoch must be given if another shard has released them since this one did.
CREATE OR REPLACE FUNCTION freshet.seize(buckets integer[], after_epoch bigint DEFAULT 0) RETURNS bigint
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  claimed  bigint;
  latest   bigint;
  readable boolean;
  spent    record;
BEGIN
  IF after_epoch NOT BETWEEN 0 AND 1 << 20 THEN
    RAISE '% is not an epoch; a receipt is for freshet.take', after_epoch;
  END IF;
  IF EXISTS (SELECT FROM freshet.releases(buckets) WHERE checked) THEN
    readable := freshet.try_tables_to_move(); -- first, as in freshet.take
  END IF;
  PERFORM freshet.reopen(buckets);
  PERFORM freshet.await_movers();
  -- Nodes trace a bucket that is seized back through its release. A blank take just after that ends their trail.
  SELECT array_agg(bucket) AS buckets, array_agg(freshet.stored_receipt(epoch + 1, true, 0)) AS blanks INTO spent FROM freshet.spent_releases(buckets, after_epoch, readable);
  claimed := greatest(freshet.begin_move(buckets), after_epoch) + 1;
  latest := freshet.claim(buckets, after_epoch, claimed);
  PERFORM freshet.mark_seized(ARRAY(SELECT bucket FROM freshet.ownership WHERE epoch = claimed));
  PERFORM freshet.keep_receipts(spent.buckets, spent.blanks);
  RETURN latest;
EXCEPTION WHEN lock_not_available THEN
  PERFORM freshet.give_up_waiting(SQLERRM);
END
$$;

-- Gives the operator's word that no other shard has this one's buckets. Until its primary restarts, nodes that
-- remember no owner then serve them without having heard from every other shard.
CREATE OR REPLACE FUNCTION freshet.confirm() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  raised bigint := freshet.begin_move('{0}') + 1;
BEGIN
  UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
  INSERT INTO freshet.confirmed (shard, epoch) SELECT id, epoch FROM freshet.shard
    ON CONFLICT (shard) DO UPDATE SET epoch = excluded.epoch, booted = DEFAULT, writer = DEFAULT;
  UPDATE freshet.confirmed SET writer = xmin WHERE writer <> xmin; -- under a savepoint, the row has that one's id
END
$$;

-- Fails unless this shard has the rows of a receipt. It records them, so that nodes can tell if the old shard is restored and releases others.
CREATE OR REPLACE FUNCTION freshet.check_copy(buckets integer[], released bigint, receipt bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  partial bigint := (receipt # freshet.receipt(buckets, released, 0)) & freshet.partial_receipt();
  here    record;
  mine    integer[] := ARRAY(SELECT bucket FROM freshet.ownership WHERE bucket = ANY (buckets) AND owned ORDER BY 1);
BEGIN
  IF partial <> 0 THEN
    PERFORM freshet.require_unbroken_copy(buckets);
  END IF;
  WITH held AS (SELECT * FROM freshet.digests(buckets, partial = 0)),
  recorded AS (
    UPDATE freshet.released r SET digest = (((taken.cached >> 32) | 1) << 32) | (check_copy.released + 1)
    FROM (SELECT bucket, coalesce(bit_xor(cached), 0) AS cached FROM (
      SELECT unnest(buckets) EXCEPT SELECT bucket FROM freshet.ownership WHERE owned AND epoch > check_copy.released) AS named(bucket) LEFT JOIN held USING (bucket) GROUP BY bucket) taken
    WHERE r.bucket = taken.bucket)
  SELECT coalesce(sum(rows), 0) AS rows, freshet.whole_digest(coalesce(bit_xor(cached), 0), coalesce(bit_xor(uncached), 0)) AS digest INTO here FROM held;
  IF receipt # partial = freshet.receipt(buckets, released, here.digest) THEN
    RETURN;
  ELSIF mine <> '{}' THEN
    RAISE 'the rows of these buckets are not those that the old shard released. This shard already owns buckets %, as after a seizure or another release, so each shard may have writes that the other lacks. '
      'Delete nothing on the old shard until you have compared them, and made those that you want here, as ordinary writes', mine
      USING ERRCODE = 'FR001', HINT = format('SELECT * FROM freshet.digests(%L) on both shards shows which tables differ. Any other buckets need a receipt of their own, from freshet.release.', mine);
  ELSE
    -- A failover or a restore can undo a take, and leave no trace of it here. The old shard's rows may then be outdated or deleted.
    RAISE 'the rows of these buckets are not those that the old shard released. %', CASE WHEN here.rows = 0 THEN 'This shard has none: copy them, and call again'
      ELSE format('This shard has %s. If it took them before, still has that whole copy, and has been written to since, '
        'a new copy would lose those writes: run SELECT freshet.seize(%L, %s) here instead. Otherwise see that both shards have the same columns, copy them again, and call again', here.rows, buckets, released) END
      || coalesce(CASE WHEN partial = 0 AND here.rows > 0 THEN '. The columns of ' || freshet.partly_cached() || ' that are not cached count too. '
        'If they are meant to differ, get another receipt after SET freshet.check_uncached = off on the old shard' END, '')
      USING ERRCODE = 'FR001', HINT = format('See that both shards have this release''s set-up. SELECT * FROM freshet.digests(%L) on both shows which rows differ. If none does, '
        'the old shard was written to after the release: call freshet.seize there, and start the move again.', buckets);
  END IF;
END
$$;

-- Fails if a table keeps rows where the log does not have them. To wait for the replicas says nothing of those, and a crash empties an unlogged table.
CREATE OR REPLACE FUNCTION freshet.require_logged() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  problem text;
BEGIN
  SELECT why INTO problem FROM freshet.keys k, freshet.unfit_parts(relation) JOIN pg_class c ON c.oid = part
  WHERE k.method <> 'whole' AND (relpersistence <> 'p' OR relkind = 'f' OR relkind = 'r' AND relam <> (SELECT oid FROM pg_am WHERE amname = 'heap'));
  IF FOUND THEN
    RAISE 'a crash or a failover could lose the copy: %, and call again', problem USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END
$$;

-- Takes buckets over, if they have been released and their rows are here. Returns the new epoch.
-- The receipt's parameter has the name that it had in format 2, since a function keeps its grants only with that.
CREATE OR REPLACE FUNCTION freshet.take(buckets integer[], released_epoch bigint) RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  receipt  ALIAS FOR released_epoch;
  released bigint := (~receipt) >> 42;
  wrote    boolean := pg_current_xact_id_if_assigned() IS NOT NULL;
  mine     freshet.ownership;
  unproved integer[];
  claimed  bigint;
BEGIN
  -- A migration locks its table before Freshet's records, so the other order would deadlock with it.
  IF freshet.checks_rows() AND freshet.not_taken_by(buckets, receipt) <> '{}' THEN
    PERFORM freshet.lock_tables_to_move();
  END IF;
  PERFORM freshet.begin_move(buckets);
  IF (released > 0 AND ((receipt # freshet.receipt(buckets, released, 0)) & ~freshet.partial_receipt()) >> 32 = 0) IS NOT TRUE THEN
    RAISE 'pass the receipt that freshet.release returned on the old shard for exactly these buckets; if that was NULL, call it there again'
      USING HINT = 'Both shards need this release''s set-up.';
  END IF;
  SELECT * INTO mine FROM freshet.ownership WHERE bucket = ANY (buckets) AND NOT owned AND epoch >= released;
  IF mine.epoch = released THEN
    RAISE 'this is the shard that released bucket %; run the take on the new shard', mine.bucket
      USING HINT = 'To abandon the move, make sure that no other shard has taken the buckets, and call freshet.seize here.';
  ELSIF mine.epoch > released THEN
    RAISE 'this shard released bucket % at epoch %, after epoch %; pass the receipt of the latest release', mine.bucket, mine.epoch, released;
  END IF;

  PERFORM freshet.await_movers();
  -- A repeated call does not compare, since the shard may have had writes. Only the receipt shows a repeat: a seizure or another release can give any epoch.
  -- Unchecked, a take that brings no bucket proves nothing, so its receipt is not kept.
  unproved := CASE WHEN freshet.checks_rows() THEN freshet.not_taken_by(buckets, receipt)
    ELSE ARRAY(SELECT unnest(buckets) EXCEPT SELECT bucket FROM freshet.ownership WHERE owned AND epoch > released) END;
  IF unproved <> '{}' THEN
    PERFORM freshet.require_logged();
    PERFORM freshet.check_copy(buckets, released, receipt) WHERE freshet.checks_rows();
  END IF;
  -- A take that a failover undoes can be repeated, as long as the rows are still here.
  IF NOT freshet.await_replicas() THEN
    SET LOCAL freshet.moving = on;
  ELSIF wrote THEN
    RAISE 'a failover could lose what this transaction has written; commit the copy, and call freshet.take in a transaction of its own'
      USING ERRCODE = 'active_sql_transaction';
  END IF;
  -- The claim follows just this release. So a later one, of which this shard cannot know, outranks it.
  claimed := freshet.claim(buckets, released, released + 1);
  PERFORM freshet.keep_receipt(unproved, receipt, true);
  RETURN claimed;
EXCEPTION WHEN lock_not_available THEN
  PERFORM freshet.give_up_waiting(SQLERRM);
END
$$;
