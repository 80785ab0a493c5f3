-- Names a stretch of the primary's life in which it cannot have lost a commit. PostgreSQL's own timeline
-- (the first eight digits of a WAL file's name) can outlast a restore, and be given out twice. The
-- server's start tells of those, and the statistics, which a crash discards, of a backend's crash.
-- A mover that copies "what has changed since" must start again when this changes on either shard.
CREATE OR REPLACE FUNCTION freshet.timeline() RETURNS bigint LANGUAGE sql
  RETURN 1073741824 + ('x' || encode(sha256(convert_to(concat_ws(' ',
    left(pg_walfile_name(pg_current_wal_flush_lsn()), 8), extract(epoch FROM pg_postmaster_start_time()),
    extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time())), 'UTF8')), 'hex'))::bit(30)::bigint;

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

-- What the cached tables hold in some buckets. It reads each table once, in full. Equal rows give
-- equal digests, whatever the order of a shard's columns and the session's settings.
CREATE OR REPLACE FUNCTION freshet.contents(buckets integer[])
RETURNS TABLE (prefix text, bucket integer, rows bigint, digest bigint) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET row_security = off SET TimeZone = 'UTC' SET DateStyle = 'ISO, MDY'
SET IntervalStyle = iso_8601 SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' AS $$
DECLARE
  k freshet.keys;
BEGIN
  FOR k IN SELECT * FROM freshet.keys c WHERE c.names IS NOT NULL ORDER BY c.prefix LOOP
    PERFORM freshet.require_buckets(k);
    RETURN QUERY EXECUTE format(
      'SELECT %1$L::text, %2$s, count(*), bit_xor(hashtextextended(ROW(%1$L, %3$s)::text COLLATE "C", 0)) FROM %4$s t WHERE %2$s = ANY (%5$L) GROUP BY 2 ORDER BY 2',
      k.prefix, freshet.bucket_sql(k), (SELECT string_agg('t.' || quote_ident(attname), ', ' ORDER BY attname) FROM pg_attribute
        WHERE attrelid = k.relation AND attnum > 0 AND NOT attisdropped AND (k.columns IS NULL OR attname = ANY (k.columns || k.names))),
      k.relation::regclass, buckets);
  END LOOP;
END
$$;

-- Whether this transaction reads the tables as they were at its first query.
CREATE OR REPLACE FUNCTION freshet.keeps_snapshot() RETURNS boolean LANGUAGE sql STABLE
  RETURN current_setting('transaction_isolation') IN ('repeatable read', 'serializable');

-- A receipt is the proof of a release, in one number. From the top, it has the release's epoch, 10 bits
-- that depend on the epoch and the buckets, and 32 that also depend on the buckets' rows. All are inverted:
-- the take of set-up format 2 would use a positive number as an epoch.
CREATE OR REPLACE FUNCTION freshet.receipt(buckets integer[], epoch bigint, digest bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE
  RETURN (SELECT ~((epoch << 42) | ((hashtextextended(named, 0) & 0x3FF) << 32) | (hashtextextended(named, digest) & 0xFFFFFFFF))
    FROM (SELECT concat(epoch, ARRAY(SELECT DISTINCT unnest(buckets) ORDER BY 1)) COLLATE "C") AS release(named));

-- Gives buckets up, once writes to them have stopped. Returns the receipt to pass to freshet.take.
-- Nobody may take them while a failover could undo that. So where a commit does not wait for all
-- replicas this returns NULL, and a second call, after the commit, waits for them.
CREATE OR REPLACE FUNCTION freshet.release(buckets integer[]) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  raised   bigint := freshet.begin_move(buckets) + 1;
  fresh    boolean := EXISTS (SELECT FROM freshet.ownership WHERE bucket = ANY (buckets) AND owned);
  at_risk  boolean;
  -- Whether this transaction's snapshot is from before the release, and so may lack writes that got tokens.
  blind    boolean;
  stranger integer;
  latest   bigint := (SELECT max(epoch) FROM freshet.ownership WHERE bucket = ANY (buckets));
BEGIN
  SELECT b INTO stranger FROM unnest(buckets) b WHERE b NOT IN (SELECT bucket FROM freshet.ownership);
  IF FOUND THEN
    RAISE 'this shard has never owned bucket %', stranger;
  END IF;
  -- A bucket of an earlier release has another owner by now, and what is left of it here is stale.
  SELECT bucket INTO stranger FROM freshet.ownership WHERE bucket = ANY (buckets) AND NOT owned AND (fresh OR epoch < latest);
  IF FOUND THEN
    RAISE 'bucket % was released before the others; leave it out', stranger;
  END IF;

  IF fresh THEN
    SET LOCAL freshet.moving = on;
    UPDATE freshet.ownership SET owned = false, epoch = raised WHERE bucket = ANY (buckets);
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
    UPDATE freshet.released SET began = pg_current_wal_insert_lsn() WHERE bucket = ANY (buckets);
    latest := raised;
  END IF;
  blind := current_setting('freshet.moving', true) = 'on' AND freshet.checks_rows() AND freshet.keeps_snapshot();
  -- A repeated call changes nothing, unless the release was blind or under format 2, and left no digest.
  IF blind THEN
    UPDATE freshet.released SET digest = NULL WHERE bucket = ANY (buckets) AND fresh;
  ELSIF fresh OR EXISTS (SELECT FROM freshet.released WHERE bucket = ANY (buckets) AND digest IS NULL) THEN
    -- From here on freshet.token refuses these buckets' keys. Rows that go unread get a digest that no copy has.
    UPDATE freshet.released SET digest = CASE WHEN freshet.checks_rows() THEN 0 ELSE hashint4extended(bucket, 0) END
      WHERE bucket = ANY (buckets);
    IF freshet.checks_rows() THEN
      UPDATE freshet.released r SET digest = c.digest
        FROM (SELECT bucket, bit_xor(digest) FROM freshet.contents(buckets) GROUP BY 1) AS c(bucket, digest) WHERE r.bucket = c.bucket;
    END IF;
  END IF;
  at_risk := freshet.await_replicas();
  at_risk := at_risk AND NOT freshet.quorum_keeps_release();
  IF fresh THEN
    RAISE LOG 'freshet: % released buckets % at epoch %', session_user, buckets, raised;
  END IF;
  IF blind OR at_risk AND current_setting('freshet.moving', true) = 'on' THEN
    RAISE NOTICE 'released; commit, then call freshet.release again for the receipt';
    RETURN NULL;
  END IF;
  SET LOCAL freshet.counts_on_commit = on;
  RETURN freshet.receipt(buckets, latest, (SELECT bit_xor(digest) FROM freshet.released WHERE bucket = ANY (buckets)));
END
$$;

-- A receipt that is given before its release commits counts on that commit's wait for the replicas, as does a take of uncommitted rows.
-- The transaction may have stayed open since, so this looks at them again at its end.
CREATE OR REPLACE FUNCTION freshet.end_move() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
  at_risk boolean;
BEGIN
  IF current_setting('freshet.counts_on_commit', true) = 'on' THEN
    at_risk := freshet.await_replicas();
    IF at_risk AND (current_setting('freshet.copying', true) = 'on' OR NOT freshet.quorum_keeps_release())
        OR current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN
      RAISE 'this commit would no longer wait for the replicas, so the transaction is undone; discard what it returned, and repeat it'
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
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

-- Claims buckets at an epoch, unless this shard has owned them since after_epoch. Returns the epoch of its claims.
CREATE OR REPLACE FUNCTION freshet.claim(buckets integer[], after_epoch bigint, claimed bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  raised bigint := greatest(freshet.begin_move(buckets) + 1, claimed);
BEGIN
  INSERT INTO freshet.ownership AS o SELECT DISTINCT b, claimed, true FROM unnest(buckets) b
    ON CONFLICT (bucket) DO UPDATE SET epoch = claimed, owned = true WHERE NOT o.owned OR o.epoch <= after_epoch;
  IF FOUND THEN
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
    RAISE LOG 'freshet: % took buckets % at epoch %', session_user, buckets, claimed;
  END IF;
  RETURN (SELECT max(epoch) FROM freshet.ownership WHERE bucket = ANY (buckets));
END
$$;

-- Takes buckets with no proof that their owner has let go, or that their rows are here. If it has not,
-- the nodes serve neither. An epoch must be given if another shard has released them since this one did.
CREATE OR REPLACE FUNCTION freshet.seize(buckets integer[], after_epoch bigint DEFAULT 0) RETURNS bigint
LANGUAGE plpgsql STRICT AS $$
BEGIN
  IF after_epoch NOT BETWEEN 0 AND 1 << 20 THEN
    RAISE '% is not an epoch; a receipt is for freshet.take', after_epoch;
  END IF;
  RETURN freshet.claim(buckets, after_epoch, greatest(freshet.begin_move(buckets), after_epoch) + 1);
END
$$;

-- Gives the operator's word that no other shard has this one's buckets. Until its primary restarts, nodes that
-- remember no owner then serve them without having heard from every other shard.
CREATE OR REPLACE FUNCTION freshet.confirm() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  raised bigint := freshet.begin_move('{0}') + 1;
BEGIN
  UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
  INSERT INTO freshet.confirmed (shard, epoch) SELECT id, epoch FROM freshet.shard
    ON CONFLICT (shard) DO UPDATE SET epoch = excluded.epoch, booted = DEFAULT, writer = DEFAULT;
  UPDATE freshet.confirmed SET writer = xmin WHERE writer <> xmin; -- under a savepoint, the row has that one's id
END
$$;

-- Takes buckets over, if they have been released and their rows are here. Returns the new epoch.
-- The receipt's parameter has the name that it had in format 2, since a function keeps its grants only with that.
CREATE OR REPLACE FUNCTION freshet.take(buckets integer[], released_epoch bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  receipt  ALIAS FOR released_epoch;
  released bigint := (~receipt) >> 42;
  wrote    boolean := pg_current_xact_id_if_assigned() IS NOT NULL;
  mine     freshet.ownership;
  here     record;
BEGIN
  PERFORM freshet.begin_move(buckets);
  IF (released > 0 AND receipt >> 32 = freshet.receipt(buckets, released, 0) >> 32) IS NOT TRUE THEN
    RAISE 'pass the receipt that freshet.release returned on the old shard for exactly these buckets; if that was NULL, call it there again';
  END IF;
  SELECT * INTO mine FROM freshet.ownership WHERE bucket = ANY (buckets) AND NOT owned AND epoch >= released;
  IF mine.epoch = released THEN
    RAISE 'this is the shard that released bucket %; run the take on the new shard', mine.bucket
      USING HINT = 'To abandon the move, make sure that no other shard has taken the buckets, and call freshet.seize here.';
  ELSIF mine.epoch > released THEN
    RAISE 'this shard released bucket % at epoch %, after epoch %; pass the receipt of the latest release', mine.bucket, mine.epoch, released;
  END IF;

  -- A repeated call does not compare, since the shard may have had writes.
  IF freshet.checks_rows() AND NOT buckets <@ ARRAY(SELECT bucket FROM freshet.ownership WHERE owned AND epoch > released) THEN
    IF freshet.keeps_snapshot() THEN
      RAISE 'this transaction may not see the copy as it is now; call freshet.take after BEGIN ISOLATION LEVEL READ COMMITTED'
        USING ERRCODE = 'invalid_transaction_state';
    END IF;
    SELECT coalesce(sum(rows), 0) AS rows, coalesce(bit_xor(digest), 0) AS digest INTO here FROM freshet.contents(buckets);
    IF receipt <> freshet.receipt(buckets, released, here.digest) THEN
      -- A failover or a restore can undo a take, and leave no trace of it here. The old shard's rows may then be outdated or deleted.
      RAISE 'the rows of these buckets are not those that the old shard released. %', CASE WHEN here.rows = 0 THEN 'This shard has none: copy them, and call again'
        ELSE format('This shard has %s. If it took them before, still has that whole copy, and has been written to since, '
          'a new copy would lose those writes: run SELECT freshet.seize(%L, %s) here instead. Otherwise copy them again, and call again', here.rows, buckets, released) END
        USING ERRCODE = 'FR001', HINT = format('SELECT * FROM freshet.contents(%L) on both shards shows which differ. If none does, '
          'the old shard was written to after the release: call freshet.seize there, and start the move again.', buckets);
    END IF;
  END IF;
  -- A take that a failover undoes can be repeated, as long as the rows are still here.
  IF freshet.await_replicas() AND wrote THEN
    RAISE 'a failover could lose what this transaction has written; commit the copy, and call freshet.take in a transaction of its own'
      USING ERRCODE = 'active_sql_transaction';
  ELSIF wrote THEN
    SET LOCAL freshet.moving = on;
    SET LOCAL freshet.copying = on;
    SET LOCAL freshet.counts_on_commit = on;
  END IF;
  -- The claim follows just this release. So a later one, of which this shard cannot know, outranks it.
  RETURN freshet.claim(buckets, released, released + 1);
END
$$;

DROP FUNCTION IF EXISTS freshet.copied_on();

-- Whatever the default privileges are, every role may use the functions that change nothing. Each
-- change of ownership goes through begin_move.
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA freshet TO PUBLIC;
REVOKE ALL ON FUNCTION freshet.begin_move, freshet.flush_log, freshet.release, freshet.take, freshet.grant_reads, freshet.publish, freshet.follow_ddl FROM PUBLIC;
DO $$
DECLARE
  mover regrole;
BEGIN
  FOR mover IN SELECT grantee FROM pg_proc, aclexplode(proacl) WHERE oid = 'freshet.begin_move'::regproc LOOP
    EXECUTE format('GRANT EXECUTE ON FUNCTION freshet.flush_log TO %s', mover);
  END LOOP;
END
$$;
