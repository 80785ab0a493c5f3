-- Freshet set-up for shard 0. Run it on the shard's primary, as a superuser.
-- It is one transaction, and safe to repeat.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL lock_timeout = '10s';
SET LOCAL freshet.setup = '{
  "format": 2,
  "shard": 0,
  "initial_shards": 2,
  "by": "modulo",
  "buckets": 4,
  "quorum": false,
  "replicas": 0,
  "role": "freshet",
  "tables": [
    {
      "prefix": "trips",
      "schema": "public",
      "name": "trips",
      "unrouted": true
    }
  ]
}';

-- The shard's identity, and its own record of the buckets that it has or once had.
CREATE SCHEMA IF NOT EXISTS freshet;

CREATE TABLE IF NOT EXISTS freshet.shard (
  id             integer PRIMARY KEY,
  epoch          bigint  NOT NULL,  -- raised by every release and take
  format         integer NOT NULL,
  buckets        integer NOT NULL,
  initial_shards integer NOT NULL,
  quorum         boolean NOT NULL,  -- whether a commit counts only once a replica holds it
  prefixes       text[]  NOT NULL   -- the names of the cached tables, as they begin a key
) WITH (vacuum_truncate = false);

CREATE TABLE IF NOT EXISTS freshet.ownership (
  bucket integer PRIMARY KEY,
  epoch  bigint  NOT NULL,
  owned  boolean NOT NULL
) WITH (vacuum_truncate = false);

DO $$
DECLARE
  setup jsonb := current_setting('freshet.setup');
  tier  text  := setup->>'role';
  have  freshet.shard;
  want  freshet.shard := ROW(setup->>'shard', 1, setup->>'format', setup->>'buckets',
    setup->>'initial_shards', setup->>'quorum',
    ARRAY(SELECT t->>'prefix' FROM jsonb_array_elements(setup->'tables') t));
BEGIN
  -- Readers go on; a second run of this script, or a move, waits.
  LOCK TABLE freshet.shard IN EXCLUSIVE MODE;
  SELECT * INTO have FROM freshet.shard;
  IF NOT FOUND THEN
    INSERT INTO freshet.shard SELECT want.*;
    INSERT INTO freshet.ownership
      SELECT b, want.epoch, true FROM generate_series(0, want.buckets - 1) b
      WHERE b % want.initial_shards = want.id;
  ELSIF have.format > want.format THEN
    RAISE 'this shard has set-up format %, which is newer than this script; use a newer freshet', have.format;
  ELSIF have.id <> want.id THEN
    RAISE 'this database is shard %, not shard %; run the script from freshet setup --shard %', have.id, want.id, have.id;
  ELSIF want.buckets % have.buckets <> 0 OR setup->>'by' = 'range' AND have.buckets NOT IN (1, want.buckets) THEN
    RAISE 'this shard has % buckets, which do not split into %; set routing.buckets to %', have.buckets, want.buckets, have.buckets;
  ELSIF have.initial_shards <> want.initial_shards THEN
    RAISE 'the buckets were first spread over % shards, not %; set routing.initial_shards to %, so that added shards start with none',
      have.initial_shards, want.initial_shards, have.initial_shards;
  ELSIF (have.format, have.quorum, have.prefixes) <> (want.format, want.quorum, want.prefixes) THEN
    UPDATE freshet.shard SET format = want.format, quorum = want.quorum, prefixes = want.prefixes WHERE id = want.id;
  END IF;

  -- With a multiple of the old count, bucket b is part of the old bucket b % count, and stays put.
  IF have.buckets < want.buckets THEN
    IF EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'freshet:%:probe') THEN
      RAISE 'splitting % buckets into % would make the running nodes refuse this shard; stop them first, or set routing.buckets to %',
        have.buckets, want.buckets, have.buckets;
    END IF;
    INSERT INTO freshet.ownership
      SELECT b, epoch, owned FROM freshet.ownership, generate_series(bucket + have.buckets, want.buckets - 1, have.buckets) b;
    UPDATE freshet.ownership SET epoch = have.epoch + 1 WHERE owned;
    UPDATE freshet.shard SET buckets = want.buckets, epoch = epoch + 1 WHERE id = want.id;
  END IF;

  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = tier) THEN
    EXECUTE format('CREATE ROLE %I LOGIN REPLICATION', tier);
    RAISE WARNING 'created role % without a password; to give it one, run \password % in psql', tier, quote_ident(tier);
  END IF;
  IF NOT has_database_privilege(tier, current_database(), 'CONNECT') THEN
    EXECUTE format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), tier);
  END IF;
END
$$;

-- Every writer reads freshet.shard through freshet.token, and every filler reads freshet.ownership.
GRANT USAGE ON SCHEMA freshet TO PUBLIC;
GRANT SELECT ON freshet.shard, freshet.ownership TO PUBLIC;

-- The publication, and the right to read the cached tables.
DO $$
DECLARE
  setup     jsonb := current_setting('freshet.setup');
  tier      text  := setup->>'role';
  published regclass[] := '{}';
  pub       pg_publication;
  t         record;
  part      record;
  rel       regclass;
  readable  text;
BEGIN
  FOR t IN SELECT * FROM jsonb_to_recordset(setup->'tables') AS t(schema text, name text, columns text[], unrouted boolean) LOOP
    rel := format('%I.%I', t.schema, t.name);

    -- PostgreSQL rejects UPDATE and DELETE on a published table whose replica identity is
    -- missing or unpublished, so such a table must never be added.
    FOR part IN
      SELECT c.oid::regclass AS name, c.relkind, c.relpersistence, c.relreplident,
             k.conkey, k.condeferrable, k.conindid
      FROM pg_class c LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
      WHERE c.oid IN (SELECT rel UNION SELECT relid FROM pg_partition_tree(rel))
    LOOP
      IF part.relkind NOT IN ('r', 'p') THEN
        RAISE '% is not an ordinary or partitioned table; cache the tables behind it instead', part.name;
      ELSIF part.relpersistence <> 'p' THEN
        RAISE '% is unlogged, so its changes are not streamed; run ALTER TABLE % SET LOGGED', part.name, part.name;
      ELSIF part.conkey IS NULL THEN
        RAISE '% has no primary key; add one', part.name;
      ELSIF t.unrouted AND cardinality(part.conkey) > 1 THEN
        RAISE 'the primary key of % has several columns; set route_by to the one that selects the shard', part.name;
      ELSIF part.condeferrable THEN
        RAISE 'the primary key of % is deferrable; replace it with one that is not', part.name;
      ELSIF part.relreplident = 'n' OR part.relreplident = 'i'
          AND NOT (SELECT indisreplident FROM pg_index WHERE indexrelid = part.conindid) THEN
        RAISE 'the replica identity of % is not its primary key; run ALTER TABLE % REPLICA IDENTITY DEFAULT', part.name, part.name;
      ELSIF EXISTS (SELECT FROM pg_attribute WHERE attrelid = part.name AND attgenerated <> '' AND attnum = ANY (part.conkey)) THEN
        RAISE 'the primary key of % has a generated column, which the stream does not carry', part.name;
      ELSIF part.relreplident = 'f'
          AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = part.name AND attgenerated <> '' AND NOT attisdropped) THEN
        RAISE '% has a generated column and REPLICA IDENTITY FULL; run ALTER TABLE % REPLICA IDENTITY DEFAULT', part.name, part.name;
      END IF;
    END LOOP;
    published := published || rel;

    IF NOT has_schema_privilege(tier, t.schema, 'USAGE') THEN
      EXECUTE format('GRANT USAGE ON SCHEMA %I TO %I', t.schema, tier);
    END IF;
    IF t.columns IS NULL THEN
      EXECUTE format('GRANT SELECT ON %s TO %I', rel, tier);
    ELSE
      SELECT string_agg(quote_ident(name), ', ') INTO readable FROM (
        SELECT unnest(t.columns)
        UNION
        SELECT attname::text FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid AND attnum = ANY (conkey)
        WHERE attrelid = rel AND contype = 'p') AS columns(name);
      -- The two system columns tell a fill from the primary whether a write to the row is under way.
      EXECUTE format('GRANT SELECT (%s, xmin, xmax) ON %s TO %I', readable, rel, tier);
    END IF;
  END LOOP;

  -- Any change to the publication empties the cache, so what is already right is left alone.
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'freshet') THEN
    CREATE PUBLICATION freshet WITH (publish_via_partition_root = true);
  END IF;
  SELECT * INTO pub FROM pg_publication WHERE pubname = 'freshet';
  IF pub.puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = pub.oid) THEN
    RAISE 'publication freshet covers whole schemas; run DROP PUBLICATION freshet, then this script again';
  END IF;
  FOR rel IN
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid = pub.oid AND (prrelid <> ALL (published::oid[]) OR prqual IS NOT NULL OR prattrs IS NOT NULL)
  LOOP
    EXECUTE format('ALTER PUBLICATION freshet DROP TABLE ONLY %s', rel);
  END LOOP;
  IF NOT (pub.pubinsert AND pub.pubupdate AND pub.pubdelete AND pub.pubtruncate AND pub.pubviaroot) THEN
    ALTER PUBLICATION freshet SET (publish = 'insert, update, delete, truncate', publish_via_partition_root = true);
  END IF;
  FOREACH rel IN ARRAY published LOOP
    IF NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = pub.oid AND prrelid = rel) THEN
      EXECUTE format('ALTER PUBLICATION freshet ADD TABLE ONLY %s', rel);
    END IF;
  END LOOP;
END
$$;

-- Call this after COMMIT. Reads that carry the result see the commit, for the given keys or,
-- with none, for the whole shard.
CREATE OR REPLACE FUNCTION freshet.token(VARIADIC keys text[] DEFAULT '{}') RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  shard      freshet.shard;
  durability text := current_setting('synchronous_commit');
  flushed    pg_lsn;
  timeline   bigint;
  booted     bigint := extract(epoch FROM pg_postmaster_start_time()) * 1000000;
  whole      text;
  token      text;
  key        text;
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'freshet.token was called on a replica; call it on the connection that committed'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE 'freshet.token was called in a transaction that has written; call it after an explicit COMMIT'
      USING ERRCODE = 'active_sql_transaction';
  END IF;
  SELECT * INTO STRICT shard FROM freshet.shard;
  IF durability = 'off' OR shard.quorum AND durability IN ('local', 'remote_write') THEN
    RAISE 'no token: with synchronous_commit = %, a commit is less durable than this shard is declared to be; set it to on', durability
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF shard.quorum AND current_setting('synchronous_standby_names') = '' THEN
    RAISE 'no token: this shard is declared with acks: quorum, but synchronous_standby_names is empty'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;

  -- The first eight digits of a WAL file's name are its timeline.
  flushed := pg_current_wal_flush_lsn();
  timeline := ('x' || left(pg_walfile_name(flushed), 8))::bit(32)::bigint;
  -- The server's start names its run, which tells this log from another with the same timeline.
  whole := concat_ws('.', 'f1', shard.id,
    CASE WHEN timeline < 100000 THEN concat(shard.epoch * 100000 + timeline, '.', 2147483649 + booted % 1073741824 * 2)
      ELSE concat(shard.epoch, '.', timeline) END,
    to_hex((flushed - '0/0')::bigint));

  FOREACH key IN ARRAY coalesce(keys, '{}') LOOP
    -- A token for a misspelled key would protect no read. Covering the whole shard is always
    -- right, so that is the answer to an unknown table, and to what looks like a padded number
    -- or a UUID in another form.
    IF key IS NULL OR octet_length(key) > 96 OR strpos(key, ':') = 0
        OR split_part(key, ':', 1) <> ALL (shard.prefixes)
        OR key ~ ':([ +{]|-0|(0[0-9]+|[0-9A-Fa-f]{32})(:|$))| $'
        OR key <> lower(key) AND key ~ ':[-0-9A-Fa-f]{36}(:|$)' THEN
      RETURN whole;
    END IF;
    token := concat_ws(',', token,
      whole || '.' || translate(encode(convert_to(key, 'UTF8'), 'base64'), E'+/=\n', '-_'));
    IF length(token) > 512 THEN
      RETURN whole;
    END IF;
  END LOOP;
  RETURN coalesce(token, whole);
END
$$;
GRANT EXECUTE ON FUNCTION freshet.token TO PUBLIC;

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

COMMIT;
