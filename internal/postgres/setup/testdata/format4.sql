-- Freshet set-up for shard 0. Run it on the shard's primary, as a superuser or the tables' owner. It is safe to repeat.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL jit = off;
SET LOCAL lock_timeout = '10s';
SET LOCAL freshet.mending = on;
SET LOCAL freshet.setup = '{
  "format": 4,
  "shard": 0,
  "shards": 2,
  "initial_shards": 2,
  "buckets": 4,
  "quorum": false,
  "interlock": true,
  "replicas": 0,
  "patroni": false,
  "members": [
    "s0m0"
  ],
  "role": "freshet",
  "tables": [
    {
      "prefix": "trips",
      "schema": "public",
      "name": "trips",
      "reader": "freshet",
      "method": "modulo",
      "signature": "trips:49b088b56f8961e1",
      "confine": true
    }
  ],
  "lookups": {}
}';

-- Stops before anything is changed if the script lacks a right, or would harm a subscriber.
DO $$
DECLARE
  setup   jsonb := current_setting('freshet.setup');
  tier    name  := setup->>'role';
  me      pg_roles;
  missing text;
  wide    name;
BEGIN
  SELECT * INTO me FROM pg_roles WHERE rolname = current_user;
  SELECT string_agg(DISTINCT statement, E';\n') INTO missing FROM (
    SELECT format('GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user)
    WHERE NOT has_database_privilege(current_database(), 'CREATE')
    UNION ALL
    SELECT format('CREATE ROLE %I LOGIN REPLICATION', tier)
    WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = tier) AND NOT (me.rolsuper OR me.rolcreaterole AND me.rolreplication)
    UNION ALL
    -- freshet.token looks at the replicas with this role's rights.
    SELECT format('GRANT pg_read_all_stats TO %I', owner)
    FROM coalesce((SELECT pg_get_userbyid(proowner) FROM pg_proc WHERE proname = 'await_quorum' AND pronamespace = to_regnamespace('freshet')), current_user) AS owner
    WHERE (setup->'quorum')::boolean AND NOT pg_has_role(owner, 'pg_read_all_stats', 'USAGE')
    UNION ALL
    -- Only an owner may publish a table, or replace what an earlier set-up made.
    SELECT format('GRANT %s TO %I', owner::regrole, current_user) FROM (
      SELECT relowner FROM jsonb_to_recordset(setup->'tables') AS t(schema name, name name)
        JOIN pg_namespace n ON nspname = t.schema JOIN pg_class ON relnamespace = n.oid AND relname = t.name
      UNION SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet'
      UNION SELECT pubowner FROM pg_publication WHERE pubname = 'freshet') AS owners(owner)
    WHERE NOT pg_has_role(owner, 'USAGE')
    UNION ALL
    SELECT format('GRANT USAGE ON SCHEMA %I TO %I WITH GRANT OPTION', nspname, current_user)
    FROM jsonb_to_recordset(setup->'tables') AS t(schema name) JOIN pg_namespace n ON nspname = t.schema
    WHERE NOT has_schema_privilege(n.oid, 'USAGE WITH GRANT OPTION') AND NOT (has_schema_privilege(n.oid, 'USAGE')
      AND has_schema_privilege(coalesce((SELECT rolname FROM pg_roles WHERE rolname = tier), 'public'), n.oid, 'USAGE'))
  ) AS needed(statement);
  IF missing IS NOT NULL THEN
    RAISE E'role % cannot run the set-up until an administrator has run:\n%;', quote_ident(current_user), missing
      USING ERRCODE = 'insufficient_privilege',
        HINT = 'A managed service may grant replication in its own way: on RDS, create the role with LOGIN and GRANT rds_replication to it.';
  END IF;

  -- A subscriber stops for good at the first change to a table that it lacks.
  SELECT pubname INTO wide FROM pg_publication p WHERE pubname <> 'freshet' AND (puballtables
    OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = to_regnamespace('freshet')));
  IF FOUND AND to_regclass('freshet.confirmed') IS NULL
      AND current_setting('freshet.subscribers_ready', true) IS DISTINCT FROM 'on' THEN
    RAISE 'publication % would carry the tables that this script makes, and a subscriber that lacks them would stop', quote_ident(wide)
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Run the output of freshet setup --subscriber on each PostgreSQL database that subscribes to it. '
          'Then run this script with PGOPTIONS=''-c freshet.subscribers_ready=on''.';
  END IF;
END
$$;

CREATE SCHEMA IF NOT EXISTS freshet;

-- The shard's identity.
CREATE TABLE IF NOT EXISTS freshet.shard (
  id             integer PRIMARY KEY,
  epoch          bigint  NOT NULL,  -- raised by every release and take
  format         integer NOT NULL,
  buckets        integer NOT NULL,
  initial_shards integer NOT NULL,
  quorum         boolean NOT NULL,  -- whether a commit counts only once a replica holds it
  prefixes       text[]  NOT NULL   -- each cached table's name, a colon, and a digest of its routing or a mark of its routing column, or "confined"
) WITH (vacuum_truncate = false);

-- A random number that tells this shard's tokens from another store's. The row is never updated.
CREATE TABLE IF NOT EXISTS freshet.badge (
  shard integer PRIMARY KEY,
  badge integer NOT NULL DEFAULT 4096 + ('x' || left(gen_random_uuid()::text, 7))::bit(28)::integer % 61440
) WITH (vacuum_truncate = false);

-- The buckets that the shard has or once had.
CREATE TABLE IF NOT EXISTS freshet.ownership (
  bucket integer PRIMARY KEY,
  epoch  bigint  NOT NULL,
  owned  boolean NOT NULL
) WITH (vacuum_truncate = false);

-- The cached tables, as the configuration describes them.
CREATE TABLE IF NOT EXISTS freshet.tables (
  prefix   text PRIMARY KEY,  -- begins the table's keys
  schema   name NOT NULL,
  name     name NOT NULL,
  columns  name[],            -- NULL for all
  reader   name NOT NULL,     -- the cache's role
  route_by name,              -- NULL for the key's first column
  method   text NOT NULL,     -- "whole" for a table that every shard has, whose one bound is the shard that it is read from
  function text,
  bounds   text[]
);

-- What each bucket held when the shard last released it. While the shard owns a bucket that it has seized, the digest is that claim's epoch.
CREATE TABLE IF NOT EXISTS freshet.released (
  bucket integer PRIMARY KEY,
  digest bigint
);

-- Says that the claims up to an epoch were right in one run of the primary. A restore starts another run, or writes this row anew.
CREATE TABLE IF NOT EXISTS freshet.confirmed (
  shard  integer PRIMARY KEY,
  epoch  bigint NOT NULL,
  booted bigint NOT NULL DEFAULT extract(epoch FROM pg_postmaster_start_time()) * 1000000,
  writer xid    NOT NULL DEFAULT pg_current_xact_id()::xid
) WITH (vacuum_truncate = false);

-- A role that may read no file has two marks that neither the log nor a base backup carries to a replica:
--  1. A physical slot that reserves no log, and gives the data directory a name. It lasts through a crash, but takes REPLICATION, and Patroni drops it.
--  2. A page of an unlogged table. It takes no right, and lasts through a clean restart, but any recovery removes it.
--
-- A server that starts with neither waits for a node.

-- Only its size counts, which is not rolled back, and shows under every snapshot. No publication has an unlogged table.
-- An unlogged sequence would not do: PostgreSQL 16.14 and 17.10 corrupt one at a promotion.
CREATE UNLOGGED TABLE IF NOT EXISTS freshet.unrecovered (since timestamptz) WITH (vacuum_truncate = false);
GRANT SELECT ON freshet.unrecovered TO PUBLIC;

-- Whether this data directory has been admitted, and has since neither crashed nor been a replica's.
CREATE OR REPLACE FUNCTION freshet.stayed_primary() RETURNS boolean LANGUAGE sql RETURN pg_relation_size('freshet.unrecovered') > 0;

-- A server may have several shards, each with an admission of its own.
CREATE OR REPLACE FUNCTION freshet.mark_name() RETURNS text LANGUAGE sql STABLE
  RETURN 'freshet_' || (SELECT oid FROM pg_database WHERE datname = current_database())::text;

CREATE OR REPLACE FUNCTION freshet.name_slots() RETURNS TABLE (slot name, directory bigint)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT slot_name, split_part(slot_name, '_', -1)::bigint FROM pg_replication_slots
  WHERE slot_type = 'physical' AND slot_name ~ ('^' || freshet.mark_name() || '_directory_[0-9]{1,7}$')
$$;

-- This data directory's name, or the one that an admission would give it. All sessions agree on that.
CREATE OR REPLACE FUNCTION freshet.directory_name() RETURNS bigint LANGUAGE sql
  RETURN coalesce((SELECT min(directory) FROM freshet.name_slots()), ('x' || encode(sha256(timestamptz_send(pg_postmaster_start_time())), 'hex'))::bit(23)::bigint);

-- Leaves the slot that has a name, or for NULL none. DROP DATABASE leaves its slot behind, so a nightly restore would use them all up.
CREATE OR REPLACE FUNCTION freshet.set_name_slot(wanted bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_drop_replication_slot(slot) FROM freshet.name_slots() WHERE directory IS DISTINCT FROM wanted;
  PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots
  WHERE slot_type = 'physical' AND slot_name ~ '^freshet_[0-9]+_directory_[0-9]+$' AND split_part(slot_name, '_', 2) NOT IN (SELECT oid::text FROM pg_database)
    AND NOT freshet.keeps_snapshot(); -- An old one would lack a new database.
  IF wanted IS NOT NULL AND NOT EXISTS (SELECT FROM freshet.name_slots()) THEN
    PERFORM pg_create_physical_replication_slot(freshet.mark_name() || '_directory_' || wanted);
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE LOG 'freshet: the slot that names this data directory was not changed: %', SQLERRM;
END
$$;

-- Leaves both marks. A lone server admits itself under any name, and so is spared the slot.
CREATE OR REPLACE FUNCTION freshet.name_directory() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT freshet.stayed_primary() THEN
    INSERT INTO freshet.unrecovered VALUES (now());
  END IF;
  PERFORM freshet.set_name_slot(CASE WHEN freshet.holds_writes() AND freshet.place_id() = 0 AND freshet.replicas() > 0 THEN freshet.directory_name() END);
END
$$;

-- What an admission stands for. The timeline alone would not do:
--  1. Replica B is cut off from the keepers, which go on proving A by the record.
--  2. B is started without its standby.signal, and so is a primary on A's timeline.
--
-- No restart, power cut or chown changes the label or the place. If the set-up's role may not read them they are 0, and naming.sql stands in.

-- A primary's timeline, which the name of any WAL file begins with. It cannot change during a session.
CREATE OR REPLACE FUNCTION freshet.wal_timeline() RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN ('x' || pg_walfile_name('0/1'))::bit(32)::bigint;

-- A dump and pg_upgrade carry the admission to a cluster whose timelines start again, where the old number must admit none.
-- This stands for the cluster, and for this function's oid, which they do not keep.
CREATE OR REPLACE FUNCTION freshet.cluster_id() RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  system bigint := 0;
BEGIN
  IF has_function_privilege('pg_control_system'::regproc::oid, 'EXECUTE') THEN
    system := (pg_control_system()).system_identifier;
  END IF;
  RETURN (system # (system >> 32) # 'freshet.cluster_id'::regproc::oid::bigint) & 0x7FFFFF;
END
$$;

-- The base backup or pg_rewind that made this data directory, whose label PostgreSQL keeps there, or 0.
CREATE OR REPLACE FUNCTION freshet.backup_id() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(('x' || encode(sha256(pg_read_binary_file('backup_label.old', true)), 'hex'))::bit(23)::bigint | 1, 0);
EXCEPTION WHEN insufficient_privilege THEN
  RETURN 0;
END
$$;

-- The host's name and the port. Only they tell a snapshot of a disk from its source.
CREATE OR REPLACE FUNCTION freshet.place_id() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ('x' || encode(sha256(coalesce(pg_read_binary_file('/proc/sys/kernel/hostname', 0, 256, true), '')
    || int4send(current_setting('port')::integer)), 'hex'))::bit(20)::bigint;
EXCEPTION WHEN insufficient_privilege THEN
  RETURN 0;
END
$$;

-- What freshet.admitted holds once this server is admitted: 23 bits for the data directory, 20 for the place, and 20 for the timeline.
-- The place's top bit says that files could be read. Without them, the place is only the port.
CREATE OR REPLACE FUNCTION freshet.admission() RETURNS bigint
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  place     bigint := freshet.place_id();
  directory bigint := freshet.backup_id();
BEGIN
  IF place = 0 THEN
    directory := directory # freshet.directory_name();
    place := current_setting('port');
  ELSE
    place := place | 0x80000;
  END IF;
  RETURN ((freshet.cluster_id() # directory) << 40) # (place << 20) # freshet.wal_timeline();
END
$$;

-- The same, worked out anew. A session's plans keep the old value when the host is renamed, the label deleted or a right revoked.
CREATE OR REPLACE FUNCTION freshet.admission_now() RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  admission bigint;
BEGIN
  EXECUTE 'SELECT freshet.admission()' INTO admission;
  RETURN admission;
END
$$;

CREATE OR REPLACE FUNCTION freshet.server_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN admission >> 20;
CREATE OR REPLACE FUNCTION freshet.place_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN (admission >> 20) & 0xFFFFF;
CREATE OR REPLACE FUNCTION freshet.goes_by_files(admission bigint) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN freshet.place_of(admission) >= 0x80000;
CREATE OR REPLACE FUNCTION freshet.directory_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN admission >> 40;
CREATE OR REPLACE FUNCTION freshet.timeline_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN admission & 0xFFFFF;

-- The interlock's first condition: a server acknowledges a write to a cached table only once it has been admitted. identity.sql says what that stands for.

-- The last admission. A copy inherits it, and a promotion always takes a higher timeline. It is a sequence
-- because setval waits for no transaction, is not rolled back, and shows under every snapshot.
CREATE SEQUENCE IF NOT EXISTS freshet.admitted;
-- The cluster of that admission.
CREATE SEQUENCE IF NOT EXISTS freshet.admitted_in MINVALUE 0;
-- When this timeline's first writer was held, in milliseconds, above 20 bits that stand for the timeline.
CREATE SEQUENCE IF NOT EXISTS freshet.held_since;
GRANT SELECT ON SEQUENCE freshet.admitted, freshet.admitted_in, freshet.held_since TO PUBLIC;

-- The operator's word that no Freshet node serves this shard from another primary.
CREATE OR REPLACE FUNCTION freshet.admit() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.name_directory();
  PERFORM setval('freshet.admitted', freshet.admission_now()), setval('freshet.admitted_in', freshet.cluster_id());
  PERFORM freshet.mark_disk() WHERE freshet.holds_writes();
  RAISE LOG 'freshet: timeline % is admitted', freshet.wal_timeline();
  RETURN freshet.wal_timeline();
END
$$;

-- Whether the database has only the set-up's definitions, as from a schema-only dump. The interlock then does nothing.
CREATE OR REPLACE FUNCTION freshet.dormant() RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF pg_sequence_last_value('freshet.admitted') IS NULL THEN
    RETURN true;
  END IF;
  -- A snapshot from before the set-up sees no row either.
  RETURN NOT EXISTS (SELECT FROM freshet.shard) AND (NOT freshet.keeps_snapshot() OR pg_relation_size('freshet.shard') = 0);
END
$$;

-- Whether this transaction reads the tables as they were at its first query.
CREATE OR REPLACE FUNCTION freshet.keeps_snapshot() RETURNS boolean LANGUAGE sql STABLE
  RETURN current_setting('transaction_isolation') IN ('repeatable read', 'serializable');

DO $$
DECLARE
  setup jsonb   := current_setting('freshet.setup');
  held  boolean := false;
BEGIN
  IF to_regproc('freshet.holds_writes') IS NOT NULL THEN
    held := freshet.holds_writes();
  END IF;
  PERFORM set_config('freshet.was_dormant', freshet.dormant()::text, true), set_config('freshet.held_before', held::text, true);
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.holds_writes() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN %s', setup->'interlock');
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.cache_role() RETURNS name LANGUAGE sql IMMUTABLE RETURN %L::name', setup->>'role');
END
$$;

-- Whether this is a primary that holds writes.
CREATE OR REPLACE FUNCTION freshet.unadmitted() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF pg_is_in_recovery() OR NOT freshet.holds_writes() THEN
    RETURN false;
  ELSIF pg_sequence_last_value('freshet.admitted') = freshet.admission() THEN
    RETURN false;
  END IF;
  RETURN NOT freshet.dormant() AND NOT freshet.admits_itself();
END
$$;

-- Whether a copy of this primary could acknowledge a write after its promotion, with no admission.
CREATE OR REPLACE FUNCTION freshet.leaky() RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  last bigint;
BEGIN
  IF pg_is_in_recovery() THEN
    RETURN false;
  END IF;
  last := pg_sequence_last_value('freshet.admitted');
  RETURN (freshet.timeline_of(last) > freshet.wal_timeline() AND freshet.directory_of(last) = freshet.directory_of(freshet.admission_now())) IS TRUE
    OR EXISTS (SELECT FROM pg_prepared_xact() p JOIN pg_database d ON d.oid = p.dbid WHERE datname = current_database());
END
$$;

-- Whether a keeper admits this timeline. It holds a lock to say so, since the cache's role writes nothing.
CREATE OR REPLACE FUNCTION freshet.keeper_admits() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN EXISTS (SELECT FROM pg_locks l, pg_stat_get_activity(l.pid) a, pg_roles r, pg_database d
    WHERE l.locktype = 'advisory' AND l.granted AND (l.classid, l.objid::bigint, l.objsubid) = (1179800394, freshet.wal_timeline(), 2)
      AND d.datname = current_database() AND l.database = d.oid AND r.rolname = freshet.cache_role() AND pg_has_role(a.usesysid, r.oid, 'MEMBER'));
END
$$;

-- Returns once this timeline is admitted, and records that, so that no later write needs a keeper. All writers share one
-- deadline. With one each, those that queue for a row would wait in turn, and use up the connections that a keeper needs.
CREATE OR REPLACE FUNCTION freshet.await_admission() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  patience CONSTANT interval := '2 s';
  stamp    bigint;
  deadline timestamptz;
BEGIN
  -- The set-up itself is never held, since it is one way to turn this off.
  IF NOT freshet.holds_writes() OR current_setting('freshet.setup', true) <> '' AND pg_has_role(session_user, current_user, 'MEMBER') THEN
    RETURN;
  END IF;
  WHILE pg_sequence_last_value('freshet.admitted') <> freshet.admission() LOOP
    EXIT WHEN pg_sequence_last_value('freshet.admitted') = freshet.admission_now() OR freshet.dormant();
    IF freshet.admits_itself() OR freshet.keeper_admits() THEN
      PERFORM freshet.admit();
      RETURN;
    ELSIF deadline IS NULL THEN
      stamp := pg_sequence_last_value('freshet.held_since');
      IF (stamp & 0xFFFFF) IS DISTINCT FROM (freshet.admission() % 1048573) THEN
        stamp := setval('freshet.held_since', ((extract(epoch FROM clock_timestamp()) * 1000)::bigint << 20) | (freshet.admission() % 1048573));
      END IF;
      deadline := least(to_timestamp((stamp >> 20) / 1000.0), clock_timestamp()) + patience;
    ELSIF clock_timestamp() < deadline THEN
      PERFORM pg_sleep(0.02);
    ELSE
      -- Many drivers leave the hint out.
      RAISE 'this server was promoted, restored or moved, and no Freshet node has admitted it, so it takes no write to a cached table; '
        'see freshet status, or on a side copy run SELECT freshet.admit()'
        USING ERRCODE = 'read_only_sql_transaction',
          HINT = 'If it is the shard''s new primary, freshet status says why no node has. SELECT freshet.admit() ends this at once, but is safe only '
            'on a side copy that no application of the cache writes to, or once the old primary has stopped for good. Otherwise the cache may serve stale rows.';
    END IF;
  END LOOP;
END
$$;

-- The test of a row trigger that has only this condition. It runs with the writer's rights, which a dump may have
-- left out. False leaves the row to freshet.interlock, which PostgreSQL calls whatever those are.
CREATE OR REPLACE FUNCTION freshet.passes() RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT has_schema_privilege('freshet', 'USAGE') THEN
    RETURN false;
  ELSIF NOT has_sequence_privilege('freshet.admitted'::regclass, 'SELECT') OR pg_sequence_last_value('freshet.admitted') <> freshet.admission() THEN
    PERFORM freshet.await_admission();
  END IF;
  RETURN true;
END
$$;

-- Patroni starts a crashed primary as a standby and promotes it, so a mere restart raises the timeline. That must not wait
-- for a node. So an admission leaves a mark on the server's disk, and the server admits its own later promotions.
--
-- The mark is a file in pg_stat_tmp, which survives a crash, and which base backups leave out and pg_rewind empties.
-- A snapshot of the file system has it too, so it says where and when it was written. All this takes a superuser's rights.

CREATE OR REPLACE FUNCTION freshet.has_file(path text) RETURNS boolean LANGUAGE sql
  RETURN (pg_stat_file(path, true)).size IS NOT NULL;

CREATE OR REPLACE FUNCTION freshet.whereabouts() RETURNS text LANGUAGE sql
  RETURN encode(sha256(convert_to(concat_ws(' ', freshet.cluster_id(),
    pg_read_file('/proc/sys/kernel/hostname', 0, 256, true), current_setting('port'), current_setting('data_directory')), 'UTF8')), 'hex');

CREATE OR REPLACE FUNCTION freshet.mark_disk() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('COPY (SELECT %L) TO %L',
    concat_ws(' ', freshet.admission_now(), extract(epoch FROM clock_timestamp())::bigint, freshet.whereabouts(), freshet.backup_id()),
    current_setting('data_directory') || '/pg_stat_tmp/' || freshet.mark_name());
  -- Patroni empties this folder before it recovers from a crash. The empty file shows that it has not since.
  EXECUTE format('COPY (SELECT WHERE false) TO %L', current_setting('data_directory') || '/pg_wal/archive_status/' || freshet.mark_name() || '.done');
EXCEPTION WHEN OTHERS THEN
  RAISE LOG 'freshet: the admission has left no mark on the disk: %', SQLERRM;
END
$$;

-- The timeline on which this very disk was last admitted, or NULL. A copy of the file has a later time of change.
-- Another backup's label shows a copy too, but a missing one may only have been tidied away.
-- The mark is void once the log has brought another server's admission, which can be for the same timeline.
CREATE OR REPLACE FUNCTION freshet.disk_mark() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  path CONSTANT text := 'pg_stat_tmp/' || freshet.mark_name();
  mark text[];
  own  bigint;
  last bigint;
BEGIN
  mark := string_to_array(rtrim(pg_read_file(path, 0, 256, true), E'\r\n'), ' ');
  own  := mark[1];
  last := (SELECT last_value FROM freshet.admitted);
  RETURN CASE WHEN mark[3] = freshet.whereabouts() AND freshet.backup_id() IN (mark[4]::bigint, 0)
    AND (freshet.server_of(last) = freshet.server_of(own) OR freshet.timeline_of(last) < freshet.timeline_of(own))
    AND abs(extract(epoch FROM (pg_stat_file(path, true)).change) - mark[2]::bigint) <= 3 THEN freshet.timeline_of(own) END;
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END
$$;

-- Whether this server began a timeline itself, from the one before. Any of these shows that:
--  1. The history file has no archive status, which PostgreSQL gives to each one that it receives or restores, and none has been deleted.
--  2. The log of the timeline before ends in a partial file, as a promotion leaves it where the log is archived.
--  3. It is the present timeline, and its history file was written since the server's start. File times are in whole seconds,
--     so within the second of the start, the server must also have replayed nothing of that timeline.
CREATE OR REPLACE FUNCTION freshet.began_here(timeline bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  history text   := upper(lpad(to_hex(timeline), 8, '0')) || '.history';
  status  text   := 'pg_wal/archive_status/';
  fork    text[] := regexp_match(pg_read_file('pg_wal/' || history, true), $re$(\d+)\t(\S+)\t[^\n]*\s*\Z$re$);
  written timestamptz := (pg_stat_file('pg_wal/' || history, true)).modification;
BEGIN
  RETURN fork[1]::bigint = timeline - 1 AND (
    freshet.has_file(status || freshet.mark_name() || '.done')
      AND NOT freshet.has_file(status || history || '.ready') AND NOT freshet.has_file(status || history || '.done')
    OR freshet.has_file(format('pg_wal/%s%s.partial', upper(lpad(to_hex(timeline - 1), 8, '0')), substr(pg_walfile_name(fork[2]::pg_lsn), 9)))
    OR timeline = freshet.wal_timeline() AND (written > pg_postmaster_start_time()
      OR written = date_trunc('second', pg_postmaster_start_time()) AND pg_last_wal_replay_lsn() <= fork[2]::pg_lsn));
END
$$;

-- Whether this primary needs nobody's word, since it has never been promoted or restored, or has only been restarted since its admission.
-- The mark alone does not show that:
--  1. A is admitted on timeline 1, and hands over to B, which it follows on timeline 2. Nothing is written there.
--  2. A is promoted while B runs, and still has the mark of the last recorded admission.
CREATE OR REPLACE FUNCTION freshet.admits_itself() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  last   bigint  := pg_sequence_last_value('freshet.admitted');
  own    bigint  := freshet.admission_now();
  native boolean := pg_sequence_last_value('freshet.admitted_in') IS NOT DISTINCT FROM freshet.cluster_id();
  stayed boolean := native AND freshet.timeline_of(last) = freshet.wal_timeline();
  blind  boolean := NOT (freshet.goes_by_files(last) AND freshet.goes_by_files(own));
  moved  boolean := freshet.goes_by_files(last) = freshet.goes_by_files(own) AND freshet.place_of(last) <> freshet.place_of(own);
  marked bigint  := freshet.disk_mark();
BEGIN
  IF NOT native AND freshet.wal_timeline() = 1 AND freshet.backup_id() = 0 THEN
    RETURN true; -- It is a new cluster, from a dump or pg_upgrade.
  ELSIF stayed AND blind AND freshet.replicas() = 0 THEN
    RETURN true; -- The shard has no other member.
  ELSIF stayed AND blind AND NOT moved AND freshet.stayed_primary() THEN
    RETURN true; -- It had a clean restart, or the set-up's role has lost or gained the right to read files.
  ELSIF stayed AND freshet.directory_of(last) = freshet.directory_of(own) AND freshet.replicas() = 0 THEN
    RETURN true; -- The shard has no other member, and a container can have a new name at each start.
  ELSIF marked < freshet.wal_timeline() AND pg_last_wal_receive_lsn() IS NOT NULL THEN
    RETURN false;
  END IF;
  RETURN coalesce(marked <= freshet.wal_timeline(), false)
    AND NOT EXISTS (SELECT FROM generate_series(marked + 1, freshet.wal_timeline()) timeline WHERE freshet.began_here(timeline) IS NOT TRUE);
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END
$$;

-- freshet.keys has the cached tables that exist, with their keys as they are now, so that a migration needs no new set-up.
-- A key's names are NULL while one of its columns is missing. A domain has the output function of its base type.
--
-- To replace the view locks it, which holds up tokens and probes until the commit. So one from before look-ups is replaced
-- only when there is a look-up, in a transaction of its own.
DO $$
DECLARE
  owner oid := (SELECT relowner FROM pg_class WHERE relname = 'keys' AND relnamespace = to_regnamespace('freshet'));
  alone boolean := coalesce(current_setting('freshet.setup', true), '') = '';
BEGIN
  IF NOT alone AND owner IS NOT NULL OR alone AND pg_has_role(owner, 'USAGE') IS NOT TRUE THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND refobjid = to_regproc('freshet.lookups')) THEN
    RETURN;
  ELSIF alone THEN
    SET LOCAL synchronous_commit = local; -- the lock lasts as long as a wait for a replica would
    SET LOCAL lock_timeout = '100ms';
  END IF;
  CREATE OR REPLACE FUNCTION freshet.lookups() RETURNS jsonb LANGUAGE sql IMMUTABLE RETURN '{}'::jsonb;
  GRANT EXECUTE ON FUNCTION freshet.lookups TO PUBLIC;
  FOR attempt IN 1..120 LOOP
    BEGIN
      CREATE OR REPLACE VIEW freshet.keys AS
        SELECT t.*, c.oid AS relation, k.names, k.kinds, CASE WHEN t.route_by IS NOT NULL THEN array_position(k.names, t.route_by)
          WHEN freshet.lookups() ? t.prefix THEN array_position(k.numbers, c.primary_key[1]) ELSE 1 END AS route
        FROM freshet.tables t,
          LATERAL (SELECT oid, (SELECT conkey FROM pg_constraint WHERE conrelid = pg_class.oid AND contype = 'p') AS primary_key
            FROM pg_class WHERE relname = t.name AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = t.schema) OFFSET 0) c
          LEFT JOIN LATERAL (
            SELECT array_agg(number) AS numbers, array_agg(attname) AS names,
              array_agg(CASE (SELECT proname FROM pg_proc WHERE oid = (SELECT typoutput FROM pg_type WHERE oid = atttypid))
                WHEN 'int8out' THEN 'integer' WHEN 'int4out' THEN 'integer' WHEN 'int2out' THEN 'integer'
                WHEN 'textout' THEN 'text' WHEN 'varcharout' THEN 'text' WHEN 'uuid_out' THEN 'uuid' WHEN 'enum_out' THEN 'enum'
                WHEN 'byteaout' THEN 'bytea' WHEN 'date_out' THEN 'date'
                WHEN 'timestamp_out' THEN 'timestamp' WHEN 'timestamptz_out' THEN 'timestamptz' END) AS kinds
            FROM unnest(CASE WHEN c.primary_key IS NULL OR NOT freshet.lookups() ? t.prefix THEN c.primary_key ELSE ARRAY(
                SELECT (SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attname = listed::name AND attnum > 0)
                FROM jsonb_array_elements_text(freshet.lookups()->t.prefix->'key') listed) END) number,
              LATERAL (SELECT attname, atttypid FROM pg_attribute WHERE attrelid = c.oid AND attnum = number OFFSET 0) a
            HAVING count(*) >= coalesce(jsonb_array_length(freshet.lookups()->t.prefix->'key'), 0)) k ON true;
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      PERFORM pg_sleep(0.4);
    END;
  END LOOP;
  RAISE 'for a minute, freshet.keys was never free of transactions that last over 0.1 s; run this script again at a quieter time'
    USING ERRCODE = 'lock_not_available';
END
$$;

-- What look-ups add to a plain table's set-up.

-- Each look-up's key, and all the columns that it names, by prefix. A new column of freshet.tables would stop subscribers.
DO $$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.lookups() RETURNS jsonb LANGUAGE sql IMMUTABLE RETURN %L::jsonb',
    current_setting('freshet.setup')::jsonb->'lookups');
END
$$;

-- The columns that decide which rows a table's entries have, whether or not they are cached.
CREATE OR REPLACE FUNCTION freshet.selectors(k freshet.keys) RETURNS name[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = k.relation AND (freshet.lookups()->k.prefix->'columns' ? attname::text
    OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = k.relation AND contype = 'p' AND attnum = ANY (conkey))));
END
$$;

-- An index's columns in their order, without those that it only includes. An expression is NULL.
CREATE OR REPLACE FUNCTION freshet.index_columns(index oid) RETURNS name[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT (SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[n])
    FROM pg_index, generate_series(0, indnkeyatts - 1) n WHERE indexrelid = index ORDER BY n);
END
$$;

-- The columns of a replica identity that has some keys' columns. Those of the primary key come first.
CREATE OR REPLACE FUNCTION freshet.needed_identity(root oid, keyed name[]) RETURNS name[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT attname FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid AND contype = 'p'
    WHERE attrelid = root AND (attnum = ANY (conkey) OR attname = ANY (keyed))
    ORDER BY array_position(conkey, attnum), attnum);
END
$$;

-- Whether the log has the old values of some columns of a table or partition.
CREATE OR REPLACE FUNCTION freshet.logs_old(part oid, names name[]) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = part
      AND CASE WHEN relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident THEN freshet.index_columns(indexrelid) @> names END)
    FROM pg_class WHERE oid = part);
END
$$;

-- The narrowest index that has some columns and could be the replica identity, or NULL.
CREATE OR REPLACE FUNCTION freshet.identity_index(part oid, names name[]) RETURNS name
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT relname FROM pg_index JOIN pg_class c ON c.oid = indexrelid, freshet.index_columns(indexrelid) has
    WHERE indrelid = part AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL AND has @> names
      AND has <@ ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = part AND attnotnull)
    ORDER BY indnkeyatts, indexrelid LIMIT 1);
END
$$;

-- Why some other publication makes PostgreSQL reject the updates of a table or partition, given its replica identity, with the fix, or NULL.
CREATE OR REPLACE FUNCTION freshet.identity_conflict(part oid) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  lineage oid[]   := part || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(part));
  is_full boolean := (SELECT relreplident = 'f' FROM pg_class WHERE oid = part);
  problem text;
BEGIN
  SELECT min(format(CASE
      WHEN prattrs IS NOT NULL AND is_full THEN 'publication %I has a column list; first remove that'
      WHEN logged AND attnum <> ALL (prattrs::smallint[]) THEN 'the column list of publication %I lacks %I; first add it there'
      WHEN NOT logged AND strpos(prqual::text, ':varattno ' || attnum || ' ') > 0 THEN 'publication %I filters rows by %I; keep that column in the identity'
    END, pubname, attname)) INTO problem
  FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_attribute ON attrelid = prrelid, freshet.logs_old(part, ARRAY[attname]) logged
  WHERE prrelid = ANY (lineage) AND (pubupdate OR pubdelete) AND (prattrs IS NOT NULL OR prqual IS NOT NULL) AND attnum > 0;
  IF problem IS NOT NULL OR NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = part AND attgenerated = 's' AND freshet.logs_old(part, ARRAY[attname])) THEN
    RETURN problem;
  END IF;
  -- This rule, and pubgencols, came with PostgreSQL 18.
  RETURN (SELECT min(format('publication %I leaves out generated column %I; first set its publish_generated_columns to stored', pubname, attname))
    FROM pg_publication p JOIN pg_publication_tables USING (pubname) JOIN pg_attribute ON attrelid = part AND attgenerated = 's' AND attname <> ALL (attnames)
    WHERE to_jsonb(p) ? 'pubgencols' AND (pubupdate OR pubdelete) AND freshet.logs_old(part, ARRAY[attname])
      AND (schemaname, tablename) IN (SELECT nspname, relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = ANY (lineage)));
END
$$;

-- A look-up has the operator change a replica identity. PostgreSQL takes any, and only then fails each update. This fails the change instead.
CREATE OR REPLACE FUNCTION freshet.refuse_conflicting_identity() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  part    regclass;
  problem text;
BEGIN
  IF current_query() !~* '\mreplica\s+identity\M' THEN
    RETURN;
  END IF;
  FOR part IN SELECT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON (c.tableoid, c.oid) = (classid, objid)
    WHERE relkind = 'r' AND coalesce(pg_partition_root(c.oid)::oid, c.oid) IN (SELECT relation FROM freshet.keys)
  LOOP
    problem := freshet.identity_conflict(part);
    IF problem IS NOT NULL THEN
      RAISE 'with this replica identity, PostgreSQL would reject the updates of %: %', part, problem USING ERRCODE = 'invalid_column_reference';
    END IF;
  END LOOP;
END
$$;

-- PostgreSQL gives a new partition the default replica identity, whatever its parent has, and leaves it none when a column's new type rebuilds the
-- parent's index. This gives it one that serves the table's look-ups, if the table's own does. It touches only what this transaction has locked already.
CREATE OR REPLACE FUNCTION freshet.pass_identity_down(root oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  served   name[] := ARRAY(SELECT unnest(names) FROM freshet.keys WHERE relation = root AND freshet.logs_old(root, names));
  is_full  boolean := (SELECT relreplident = 'f' FROM pg_class WHERE oid = root);
  parts    oid[] := ARRAY(SELECT freshet.tree(root));
  mending  text := coalesce(current_setting('freshet.mending', true), '');
  part     regclass;
  identity text;
BEGIN
  SET LOCAL freshet.mending = on;
  FOR part IN
    SELECT c.oid FROM pg_inherits i, freshet.tree(inhrelid) added JOIN pg_class c ON c.oid = added
    WHERE inhparent = ANY (parts) AND age(i.xmin) <= 0 AND relreplident = 'd' AND relkind <> 'f'
    UNION
    SELECT oid FROM pg_class WHERE oid = ANY (parts) AND relreplident = 'i' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = oid AND indisreplident)
  LOOP
    CONTINUE WHEN served = '{}' OR freshet.logs_old(part, served);
    CONTINUE WHEN NOT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = part AND mode = 'AccessExclusiveLock');
    identity := CASE WHEN is_full THEN 'FULL' ELSE 'USING INDEX ' || quote_ident(freshet.identity_index(part, freshet.needed_identity(root, served))) END;
    CONTINUE WHEN identity IS NULL;
    EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY %s', part, identity);
    IF freshet.identity_conflict(part) IS NOT NULL THEN
      EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY DEFAULT', part);
    END IF;
  END LOOP;
  PERFORM set_config('freshet.mending', mending, true);
END
$$;

-- The statements that give a table or partition a replica identity with some columns.
CREATE OR REPLACE FUNCTION freshet.widen_identity_sql(part regclass, names name[]) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  index name := freshet.identity_index(part, names);
BEGIN
  IF index IS NOT NULL THEN
    RETURN format('ALTER TABLE %s REPLICA IDENTITY USING INDEX %I;', part, index);
  ELSIF EXISTS (SELECT FROM pg_attribute WHERE attrelid = part AND attname = ANY (names) AND NOT attnotnull) THEN
    RETURN format('ALTER TABLE %s REPLICA IDENTITY FULL;', part);
  END IF;
  RETURN (SELECT format(E'CREATE UNIQUE INDEX %s%I ON %s (%s);\nALTER TABLE %3$s REPLICA IDENTITY USING INDEX %2$I;',
      CASE relkind WHEN 'r' THEN 'CONCURRENTLY ' END, concat('identity', cardinality(names), '_', relname), part,
      (SELECT string_agg(quote_ident(name), ', ') FROM unnest(names) name))
    FROM pg_class WHERE oid = part);
END
$$;

-- Warns of what a look-up lacks. The fixes lock the table or take long, so they are for the operator to run.
-- Nodes and freshet doctor also judge an index's order and its WHERE.
CREATE OR REPLACE FUNCTION freshet.warn_of_lookup(k freshet.keys) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  lookup  jsonb   := freshet.lookups()->k.prefix;
  is_list boolean := lookup->'list';
  needed  name[]  := freshet.needed_identity(k.relation, ARRAY(SELECT unnest(names) FROM freshet.keys WHERE relation = k.relation));
  lacking text;
BEGIN
  SELECT string_agg(DISTINCT quote_ident(listed), ', ') INTO lacking FROM jsonb_array_elements_text(lookup->'columns') listed
  WHERE listed <> ALL (freshet.selectors(k));
  IF lacking IS NOT NULL THEN
    RAISE WARNING 'Freshet will refuse reads of %: % has no column %; correct the look-up', k.prefix, k.relation::regclass, lacking;
    RETURN;
  END IF;
  SELECT min(part::regclass::text) INTO lacking FROM freshet.tree(k.relation, is_list) part JOIN pg_class c ON c.oid = part
  WHERE (relkind = 'r' OR NOT is_list) AND NOT EXISTS (SELECT FROM pg_index, freshet.index_columns(indexrelid) has
    WHERE indrelid = part AND indisvalid AND lookup->'columns' ? has[1]::text
      AND (is_list AND has @> k.names OR indisunique AND indimmediate AND lookup->'columns' @> to_jsonb(has)));
  IF lacking IS NOT NULL THEN
    RAISE WARNING 'Freshet will refuse reads of %: % has no %index for it; freshet doctor prints the statement that makes one',
      k.prefix, lacking, CASE WHEN is_list THEN '' ELSE 'unique ' END;
  END IF;
  -- Partitions come first, so that their parent's index finds theirs, and builds none under its lock.
  SELECT string_agg(freshet.widen_identity_sql(part, needed), E'\n' ORDER BY n DESC) INTO lacking
  FROM freshet.tree(k.relation) WITH ORDINALITY AS tree(part, n) WHERE NOT freshet.logs_old(part, k.names);
  IF lacking IS NOT NULL THEN
    RAISE WARNING E'Freshet will refuse reads of %: the replica identity of % lacks its key; run this, in which ALTER TABLE briefly locks the table:\n%',
      k.prefix, k.relation::regclass, lacking;
  END IF;
END
$$;

-- Rows stay where the routing looks for them while its column keeps its kind, and its name or its number.
CREATE OR REPLACE FUNCTION freshet.route_marks(k freshet.keys) RETURNS text[] LANGUAGE sql STABLE
  RETURN (SELECT ARRAY[format('%s:@%s %s', k.prefix, k.kinds[k.route], attname), format('%s:#%s %s.%s', k.prefix, k.kinds[k.route], k.relation, attnum)]
    FROM pg_attribute WHERE attrelid = k.relation AND attname = k.names[k.route]);

-- Fills in the shard's records, and makes the cache's role.
DO $$
DECLARE
  setup  jsonb := current_setting('freshet.setup');
  tier   text  := setup->>'role';
  have   freshet.shard;
  want   freshet.shard := ROW(setup->>'shard', 1, setup->>'format', setup->>'buckets',
    setup->>'initial_shards', setup->>'quorum',
    ARRAY(SELECT t->>'signature' FROM jsonb_array_elements(setup->'tables') t));
  mover  regrole;
  hidden regclass;
  signed text[] := want.prefixes;
  marks  text[];
  kept   text[];
BEGIN
  -- Row security, which some platforms turn on for every table, would hide these from the cache and from writers.
  FOR hidden IN SELECT oid FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relrowsecurity LOOP
    EXECUTE format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY', hidden);
  END LOOP;

  -- Readers go on; a second run of this script, or a move, waits.
  LOCK TABLE freshet.released, freshet.shard IN EXCLUSIVE MODE;
  DELETE FROM freshet.tables WHERE true;
  INSERT INTO freshet.tables SELECT * FROM jsonb_populate_recordset(NULL::freshet.tables, setup->'tables');
  marks := ARRAY(SELECT unnest(freshet.route_marks(k)) FROM freshet.keys k ORDER BY 1);
  SELECT * INTO have FROM freshet.shard;
  -- A table is confined only for as long as it keeps its routing and the condition.
  kept := ARRAY(SELECT mark FROM unnest(have.prefixes) WITH ORDINALITY AS old(mark, n)
    JOIN jsonb_array_elements(setup->'tables') t ON mark = t->>'prefix' || ':confined' JOIN freshet.keys k ON k.prefix = t->>'prefix'
    WHERE (t->'confine')::boolean AND (setup->'shards')::integer > 1 AND t->>'signature' = ANY (have.prefixes) AND freshet.route_marks(k) && have.prefixes
      AND NOT current_setting('freshet.was_dormant')::boolean ORDER BY n);
  want.prefixes := signed || marks || kept;
  -- Format 3 is all that this transaction makes of an earlier one.
  want.format := CASE WHEN have.format < want.format THEN 3 ELSE want.format END;
  IF have.id IS NULL THEN
    INSERT INTO freshet.shard SELECT want.*;
    INSERT INTO freshet.ownership
      SELECT b, want.epoch, moved IS NULL FROM generate_series(0, want.buckets - 1) b
        LEFT JOIN jsonb_array_elements_text(setup->'moved') moved ON moved::integer = b
      WHERE b % want.initial_shards = want.id;
    INSERT INTO freshet.confirmed (shard, epoch) VALUES (want.id, want.epoch) ON CONFLICT DO NOTHING;
    IF FOUND THEN
      UPDATE freshet.confirmed SET writer = xmin WHERE writer <> xmin; -- as in freshet.confirm
    END IF;
  ELSIF have.format > want.format THEN
    RAISE 'this shard has set-up format %, which is newer than this script; use a newer freshet', have.format;
  ELSIF have.id <> want.id THEN
    RAISE 'this database is shard %, not shard %; run the script from freshet setup --shard %', have.id, want.id, have.id;
  ELSIF want.buckets % have.buckets <> 0 OR setup->'tables' @> '[{"method": "range"}]' AND have.buckets NOT IN (1, want.buckets) THEN
    RAISE 'this shard has % buckets, which do not split into %; set routing.buckets to %', have.buckets, want.buckets, have.buckets;
  ELSIF have.initial_shards <> want.initial_shards THEN
    RAISE 'the buckets were first spread over % shards, not %; set routing.initial_shards to %, so that added shards start with none',
      have.initial_shards, want.initial_shards, have.initial_shards;
  ELSIF (have.format, have.quorum, have.prefixes) <> (want.format, want.quorum, want.prefixes) THEN
    UPDATE freshet.shard SET format = want.format, quorum = want.quorum, prefixes = want.prefixes WHERE id = want.id;
  END IF;

  -- With a multiple of the old count, bucket b is part of the old bucket b % count, and stays put.
  -- Its claim keeps its epoch, since a higher one could outrank the shard that has the rows.
  IF have.buckets < want.buckets THEN
    IF NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'freshet:%:probe') THEN
      NULL; -- No node runs.
    ELSIF have.buckets > 1 OR (setup->'shards')::integer > 1 THEN
      RAISE 'splitting % buckets into % would make the running nodes refuse this shard; stop them first, or set routing.buckets to %',
        have.buckets, want.buckets, have.buckets
        USING HINT = 'Only a store of one shard and one bucket can be split under running nodes, before any shard is added to its file.';
    ELSIF current_setting('freshet.nodes_ready', true) IS DISTINCT FROM 'on' THEN
      RAISE 'the running nodes would refuse this shard unless they have its new routing'
        USING HINT = 'Run freshet reload with this file. Then run this script with PGOPTIONS=''-c freshet.nodes_ready=on''.';
    END IF;
    INSERT INTO freshet.ownership
      SELECT b, epoch, owned FROM freshet.ownership, generate_series(bucket + have.buckets, want.buckets - 1, have.buckets) b;
    INSERT INTO freshet.released -- The parts of a seized bucket are seized.
      SELECT b, digest FROM freshet.released JOIN freshet.ownership USING (bucket), generate_series(bucket + have.buckets, want.buckets - 1, have.buckets) b
      WHERE bucket < have.buckets AND owned AND digest = epoch;
    UPDATE freshet.shard SET buckets = want.buckets, epoch = epoch + 1 WHERE id = want.id;
  END IF;
  INSERT INTO freshet.badge (shard) VALUES (want.id) ON CONFLICT DO NOTHING;
  INSERT INTO freshet.released SELECT generate_series(0, want.buckets - 1) ON CONFLICT DO NOTHING;

  -- Whoever could move buckets under format 2 still can.
  FOR mover IN
    SELECT grantee FROM pg_class, aclexplode(relacl)
    WHERE oid = 'freshet.ownership'::regclass AND privilege_type = 'UPDATE' AND grantee <> 0 AND have.format < 3
  LOOP
    EXECUTE format('GRANT UPDATE ON freshet.released TO %1$s; GRANT INSERT, UPDATE ON freshet.confirmed TO %1$s', mover);
  END LOOP;

  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = tier) THEN
    EXECUTE format('CREATE ROLE %I LOGIN REPLICATION', tier);
    RAISE WARNING E'created role % without a password; to give it one, run \\password % in psql', tier, quote_ident(tier);
  END IF;
  -- Held writers may take every other connection, and a keeper needs one to admit them.
  IF NOT pg_has_role(tier, 'pg_use_reserved_connections', 'USAGE') AND pg_has_role('pg_use_reserved_connections', 'USAGE WITH ADMIN OPTION') THEN
    EXECUTE format('GRANT pg_use_reserved_connections TO %I', tier);
  END IF;
  IF NOT has_database_privilege(tier, current_database(), 'CONNECT') THEN
    EXECUTE format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), tier);
  END IF;
END
$$;

-- Every writer reads these through freshet.token, and every filler reads freshet.ownership.
GRANT USAGE ON SCHEMA freshet TO PUBLIC;
GRANT SELECT ON freshet.shard, freshet.badge, freshet.ownership, freshet.tables, freshet.released, freshet.confirmed TO PUBLIC;

-- The hash functions that routing can name. Each returns the bits of an unsigned number.
CREATE OR REPLACE FUNCTION freshet.crc32(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
  nibbles CONSTANT bigint[] := '[0:15]={0x00000000, 0x1DB71064, 0x3B6E20C8, 0x26D930AC, 0x76DC4190, 0x6B6B51F4, 0x4DB26158, 0x5005713C,
    0xEDB88320, 0xF00F9344, 0xD6D6A3E8, 0xCB61B38C, 0x9B64C2B0, 0x86D3D2D4, 0xA00AE278, 0xBDBDF21C}';
  h bigint := 0xFFFFFFFF;
BEGIN
  FOR i IN 0 .. length(data) - 1 LOOP
    h := (h >> 4) # nibbles[(h # get_byte(data, i)) & 15];
    h := (h >> 4) # nibbles[(h # (get_byte(data, i) >> 4)) & 15];
  END LOOP;
  RETURN h # 0xFFFFFFFF;
END
$$;

CREATE OR REPLACE FUNCTION freshet.fnv1a(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
  h bigint := 0x811C9DC5;
BEGIN
  FOR i IN 0 .. length(data) - 1 LOOP
    h := ((h # get_byte(data, i)) * 0x01000193) & 0xFFFFFFFF;
  END LOOP;
  RETURN h;
END
$$;

-- A bigint's product may not overflow, so this works in halves. The prime is 2^40 + 0x1B3.
CREATE OR REPLACE FUNCTION freshet.fnv1a64(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
  high bigint := 0xCBF29CE4;
  low  bigint := 0x84222325;
BEGIN
  FOR i IN 0 .. length(data) - 1 LOOP
    low  := low # get_byte(data, i);
    high := (high * 0x1B3 + (low << 8) + ((low * 0x1B3) >> 32)) & 0xFFFFFFFF;
    low  := (low * 0x1B3) & 0xFFFFFFFF;
  END LOOP;
  RETURN (high << 32) | low;
END
$$;

-- Up to eight bytes, as a little-endian number.
CREATE OR REPLACE FUNCTION freshet.word(data bytea, start integer, bytes integer) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
  word bigint := 0;
BEGIN
  FOR i IN REVERSE least(start + bytes, length(data)) - 1 .. start LOOP
    word := (word << 8) | get_byte(data, i);
  END LOOP;
  RETURN word;
END
$$;

-- Factors above 2^31 are written less 2^32, which keeps the product's low half and fits a bigint.
CREATE OR REPLACE FUNCTION freshet.murmur3(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
  h bigint := 0;
  k bigint;
BEGIN
  FOR i IN 0 .. length(data) - 1 BY 4 LOOP
    k := (freshet.word(data, i, 4) * (0xCC9E2D51 - 0x100000000)) & 0xFFFFFFFF;
    h := h # (((((k << 15) | (k >> 17)) & 0xFFFFFFFF) * 0x1B873593) & 0xFFFFFFFF);
    IF i + 4 <= length(data) THEN
      h := (((h << 13) | (h >> 19)) * 5 + 0xE6546B64) & 0xFFFFFFFF;
    END IF;
  END LOOP;
  h := h # length(data);
  h := ((h # (h >> 16)) * (0x85EBCA6B - 0x100000000)) & 0xFFFFFFFF;
  h := ((h # (h >> 13)) * (0xC2B2AE35 - 0x100000000)) & 0xFFFFFFFF;
  RETURN h # (h >> 16);
END
$$;

-- The low 64 bits of a number, and a rotation of them.
CREATE OR REPLACE FUNCTION freshet.wrap(n numeric) RETURNS bigint LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN (n % 0x10000000000000000 + 0x18000000000000000) % 0x10000000000000000 - 0x8000000000000000;
CREATE OR REPLACE FUNCTION freshet.rotate(n bigint, bits integer) RETURNS bigint LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN (n << bits) | ((n >> (64 - bits)) & ((1::bigint << bits) - 1));

CREATE OR REPLACE FUNCTION freshet.xxhash64(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
DECLARE
  p1 CONSTANT numeric := 0x9E3779B185EBCA87;
  p2 CONSTANT numeric := 0xC2B2AE3D27D4EB4F;
  p3 CONSTANT numeric := 0x165667B19E3779F9;
  p4 CONSTANT numeric := 0x85EBCA77C2B2AE63;
  p5 CONSTANT numeric := 0x27D4EB2F165667C5;
  lanes bigint[];
  pos   integer := 0;
  h     bigint  := p5;
  k     bigint;
BEGIN
  IF length(data) >= 32 THEN
    lanes := ARRAY[freshet.wrap(p1 + p2), freshet.wrap(p2), 0, freshet.wrap(-p1)];
    WHILE pos + 32 <= length(data) LOOP
      FOR lane IN 1 .. 4 LOOP
        k := freshet.wrap(lanes[lane] + freshet.word(data, pos, 8) * p2);
        lanes[lane] := freshet.wrap(freshet.rotate(k, 31) * p1);
        pos := pos + 8;
      END LOOP;
    END LOOP;
    h := freshet.wrap(freshet.rotate(lanes[1], 1)::numeric + freshet.rotate(lanes[2], 7)
      + freshet.rotate(lanes[3], 12) + freshet.rotate(lanes[4], 18));
    FOREACH k IN ARRAY lanes LOOP
      k := freshet.wrap(k * p2);
      h := freshet.wrap((h # freshet.wrap(freshet.rotate(k, 31) * p1)) * p1 + p4);
    END LOOP;
  END IF;
  h := freshet.wrap(h::numeric + length(data));
  WHILE pos + 8 <= length(data) LOOP
    k := freshet.wrap(freshet.word(data, pos, 8) * p2);
    h := h # freshet.wrap(freshet.rotate(k, 31) * p1);
    h := freshet.wrap(freshet.rotate(h, 27) * p1 + p4);
    pos := pos + 8;
  END LOOP;
  IF pos + 4 <= length(data) THEN
    h := h # freshet.wrap(freshet.word(data, pos, 4) * p1);
    h := freshet.wrap(freshet.rotate(h, 23) * p2 + p3);
    pos := pos + 4;
  END IF;
  FOR i IN pos .. length(data) - 1 LOOP
    h := h # freshet.wrap(get_byte(data, i) * p5);
    h := freshet.wrap(freshet.rotate(h, 11) * p1);
  END LOOP;
  h := freshet.wrap((h # ((h >> 33) & 0x7FFFFFFF)) * p2);
  h := freshet.wrap((h # ((h >> 29) & 0x7FFFFFFFF)) * p3);
  RETURN h # ((h >> 32) & 0xFFFFFFFF);
END
$$;

GRANT SELECT ON freshet.keys TO PUBLIC;

-- A value as a key spells it, or NULL if the text is no value of that kind. For a constant kind, the planner keeps only its line.
CREATE OR REPLACE FUNCTION freshet.spell(kind text, value text) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE
  RETURN CASE
    WHEN kind IN ('text', 'enum') THEN value
    WHEN kind = 'integer' AND pg_input_is_valid(value, 'bigint') THEN value::bigint::text
    WHEN kind = 'uuid' AND pg_input_is_valid(value, 'uuid') THEN value::uuid::text
    WHEN kind = 'bytea' AND value ~ '^([0-9A-Fa-f]{2})*$' THEN lower(value)
    WHEN kind = 'date' AND pg_input_is_valid(value, 'date') THEN to_json(value::date) #>> '{}'
    WHEN kind = 'timestamp' AND pg_input_is_valid(value, 'timestamp') THEN to_json(value::timestamp) #>> '{}'
    WHEN kind = 'timestamptz' AND pg_input_is_valid(value, 'timestamptz')
      THEN regexp_replace(to_json(value::timestamptz AT TIME ZONE 'UTC') #>> '{}', '(?<=[0-9])(?=( BC)?$)', 'Z')
  END;

-- An expression for a value of a table's routing column, in the type that stands for its kind.
CREATE OR REPLACE FUNCTION freshet.typed_sql(k freshet.keys, value text) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN CASE WHEN k.kinds[k.route] IN ('text', 'enum') THEN '(' || value || '::text COLLATE "C")'
    ELSE value || '::' || replace(k.kinds[k.route], 'integer', 'bigint') END;

-- An expression for the bucket of such a value, or NULL if the routing does not apply to its kind. It gives what the nodes
-- compute, and uses no text whose form depends on the session. PARTITION BY HASH adds one constant to a value's own hash, and an array of one element adds 31.
DROP FUNCTION IF EXISTS freshet.bucket_sql(freshet.keys);
CREATE OR REPLACE FUNCTION freshet.bucket_sql(k freshet.keys, value text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  buckets integer := (SELECT buckets FROM freshet.shard);
  kind    text    := k.kinds[k.route];
  typed   text    := freshet.typed_sql(k, value);
  bytes   text    := CASE WHEN kind = 'bytea' THEN typed WHEN kind IN ('integer', 'text', 'uuid', 'enum') THEN format('convert_to(%s::text, ''UTF8'')', value) END;
  bounds  text    := replace(kind, 'integer', 'bigint') || '[]';
  hash    text;
BEGIN
  IF k.method = 'whole' THEN
    RETURN NULL;
  ELSIF buckets = 1 THEN
    RETURN CASE WHEN kind IS NOT NULL THEN '0::integer' END;
  ELSIF k.method = 'modulo' AND kind = 'integer' THEN
    RETURN format(CASE k.function WHEN 'abs' THEN 'abs(%s %% %s)::integer' ELSE '((%s %% %s + %2$s) %% %2$s)::integer' END, typed, buckets);
  ELSIF k.method = 'range' AND kind IN ('text', 'uuid', 'bytea') THEN
    RETURN format('width_bucket(%s COLLATE "C", %L::text[])', CASE kind WHEN 'bytea' THEN format('encode(%s, ''hex'')', typed) ELSE value || '::text' END, k.bounds);
  ELSIF k.method = 'range' AND kind <> 'enum' THEN
    RETURN CASE WHEN k.bounds[1] ~ CASE kind WHEN 'integer' THEN '^-?[0-9]+$' ELSE '^[0-9]{4,}-[0-9]{2}-[0-9]{2}' END AND pg_input_is_valid(k.bounds::text, bounds)
      THEN format('width_bucket(%s, %L::%s)', typed, k.bounds, bounds) END;
  ELSIF k.method <> 'hash' THEN
    RETURN NULL;
  ELSIF k.function IN ('crc32', 'fnv1a', 'murmur3') THEN
    hash := CASE WHEN k.function = 'crc32' AND to_regproc('pg_catalog.crc32') IS NOT NULL THEN 'pg_catalog.' ELSE 'freshet.' END || k.function || '(' || bytes || ')';
    RETURN '(' || hash || ' % ' || buckets || ')::integer';
  END IF;
  hash := CASE WHEN k.function <> 'postgres' THEN format('freshet.%I(', k.function) || bytes || ')'
    WHEN kind <> 'enum' THEN 'hash_array_extended(ARRAY[' || typed || '], 0x7A5B22367996DCFD)::numeric - 31 + 0x49A0F4DD15E5A8E3' END;
  RETURN '((' || hash || ' + 0x10000000000000000) % 0x10000000000000000 % ' || buckets || ')::integer';
END
$$;

-- SET freshet.check_rows = off skips the scans with which the set-up and a move check where rows are.
CREATE OR REPLACE FUNCTION freshet.checks_rows() RETURNS boolean LANGUAGE sql STABLE
  RETURN coalesce(nullif(current_setting('freshet.check_rows', true), '')::boolean, true);

-- Fails if a table's rows are in no bucket, since a check of buckets would pass over them.
CREATE OR REPLACE FUNCTION freshet.require_buckets(k freshet.keys) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  unfit boolean;
BEGIN
  IF freshet.bucket_sql(k, 'value') IS NULL THEN
    EXECUTE format('SELECT true FROM %s LIMIT 1', k.relation::regclass) INTO unfit;
  END IF;
  IF unfit THEN
    RAISE 'routing by % does not fit the key of %, so its rows are in no bucket; give the table a routing of its own, or stop caching it, and run the set-up', k.method, k.relation::regclass
      USING HINT = 'While nodes run, reload them without the table first.';
  END IF;
END
$$;

-- The interlock's second condition: an application writes only to the buckets that its shard has open, and
-- a mover only to those that the shard does not own. A closed bucket is still owned, and read.

CREATE OR REPLACE FUNCTION freshet.is_mover() RETURNS boolean LANGUAGE sql STABLE
  RETURN coalesce(nullif(current_setting('freshet.mover', true), '')::boolean, false);

CREATE OR REPLACE FUNCTION freshet.closed() RETURNS integer[]
LANGUAGE plpgsql STABLE AS $$
DECLARE
  closed varbit := freshet.owned_buckets() & ~freshet.open_buckets();
BEGIN
  RETURN ARRAY(SELECT b FROM generate_series(0, length(closed) - 1) b WHERE get_bit(closed, b) = 1);
END
$$;

-- Writes the buckets into two functions, with a bit for each. A transaction may read a table as it was
-- before a close, but reads the catalog as it is now. To replace a function locks no table.
-- What tokens say of the shard shares a function with the open buckets, so no session sees a take's bucket without its epoch.
CREATE OR REPLACE FUNCTION freshet.compile_buckets(closed integer[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  owned text;
  open  text;
BEGIN
  SELECT string_agg((o.owned IS TRUE)::integer::text, '' ORDER BY b), string_agg((o.owned IS TRUE AND c IS NULL)::integer::text, '' ORDER BY b) INTO owned, open
  FROM freshet.shard, generate_series(0, buckets - 1) b
    LEFT JOIN freshet.ownership o ON o.bucket = b LEFT JOIN (SELECT DISTINCT unnest(closed)) AS shut(c) ON c = b;
  IF owned IS NOT NULL THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION freshet.compiled() RETURNS jsonb LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN %L::jsonb', (
      SELECT jsonb_build_object('id', id, 'epoch', epoch, 'quorum', quorum, 'badge', b.badge, 'open', open) FROM freshet.shard LEFT JOIN freshet.badge b ON b.shard = id));
    EXECUTE format('CREATE OR REPLACE FUNCTION freshet.owned_buckets() RETURNS varbit LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN %L::varbit', owned);
    -- Its text stays the same. To replace it renews the plans that hold its value.
    CREATE OR REPLACE FUNCTION freshet.open_buckets() RETURNS varbit LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN (freshet.compiled()->>'open')::varbit;
  END IF;
END
$$;

CREATE OR REPLACE FUNCTION freshet.follow_ownership() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.compile_buckets(freshet.closed());
  RETURN NULL;
END
$$;

CREATE OR REPLACE FUNCTION freshet.in_subscription() RETURNS boolean LANGUAGE sql
  RETURN EXISTS (SELECT FROM pg_stat_get_subscription(NULL) WHERE pid = pg_backend_pid());

-- A database that gets its buckets from a subscription only mirrors a shard, and the trigger above does not fire for that.
-- So it becomes dormant, as if made from a schema-only dump, and nodes refuse it until a set-up has compiled its buckets.
CREATE OR REPLACE FUNCTION freshet.become_mirror() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval('freshet.admitted', 1, false) WHERE pg_sequence_last_value('freshet.admitted') IS NOT NULL AND freshet.in_subscription();
  RETURN NULL;
END
$$;

DO $$
BEGIN
  IF current_setting('freshet.was_dormant')::boolean THEN
    PERFORM freshet.compile_buckets('{}');
  ELSE
    PERFORM freshet.compile_buckets(freshet.closed());
  END IF;
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'freshet.ownership'::regclass AND tgname = 'follow_ownership') THEN
    CREATE TRIGGER follow_ownership AFTER INSERT OR UPDATE OR DELETE ON freshet.ownership EXECUTE FUNCTION freshet.follow_ownership();
    ALTER TABLE freshet.ownership ENABLE ALWAYS TRIGGER follow_ownership;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'freshet.shard'::regclass AND tgname = 'follow_ownership') THEN
    CREATE TRIGGER follow_ownership AFTER INSERT OR UPDATE OF id, epoch, quorum ON freshet.shard EXECUTE FUNCTION freshet.follow_ownership();
    CREATE OR REPLACE TRIGGER follow_ownership AFTER INSERT OR UPDATE OR DELETE ON freshet.badge EXECUTE FUNCTION freshet.follow_ownership();
    ALTER TABLE freshet.shard ENABLE ALWAYS TRIGGER follow_ownership;
    ALTER TABLE freshet.badge ENABLE ALWAYS TRIGGER follow_ownership;
  END IF;
  -- A subscription fires only a row's triggers, and can change the epoch or the quorum with no bucket.
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'freshet.shard'::regclass AND tgname = 'follow_publisher') THEN
    CREATE TRIGGER follow_publisher AFTER UPDATE ON freshet.shard FOR EACH ROW
      WHEN ((OLD.epoch, OLD.quorum) <> (NEW.epoch, NEW.quorum)) EXECUTE FUNCTION freshet.follow_ownership();
    ALTER TABLE freshet.shard ENABLE REPLICA TRIGGER follow_publisher;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'freshet.ownership'::regclass AND tgname = 'become_mirror') THEN
    CREATE TRIGGER become_mirror AFTER INSERT OR UPDATE ON freshet.ownership FOR EACH ROW EXECUTE FUNCTION freshet.become_mirror();
    ALTER TABLE freshet.ownership ENABLE REPLICA TRIGGER become_mirror;
  END IF;
END
$$;

-- Decides on a write that a trigger's quick test did not pass, given the buckets of the row before and after it.
CREATE OR REPLACE FUNCTION freshet.check_write(prefix text, VARIADIC buckets integer[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bucket integer;
BEGIN
  IF pg_sequence_last_value('freshet.admitted') IS NULL THEN
    RETURN true;
  ELSIF freshet.passes() AND freshet.is_mover() THEN
    -- A take waits for those who hold this lock, and those who have waited for it see the take.
    LOCK freshet.ownership IN ROW SHARE MODE;
  END IF;
  FOREACH bucket IN ARRAY buckets LOOP
    CONTINUE WHEN CASE WHEN freshet.is_mover() THEN get_bit(freshet.owned_buckets(), bucket) = 0 ELSE get_bit(freshet.open_buckets(), bucket) = 1 END;
    EXIT WHEN freshet.dormant();
    IF freshet.is_mover() THEN
      RAISE 'a mover may not write to % in bucket %, which this shard owns', prefix, bucket
        USING ERRCODE = 'FR004', HINT = 'End the copying of buckets that have been taken. For an ordinary write, run RESET freshet.mover.';
    ELSIF get_bit(freshet.owned_buckets(), bucket) = 1 THEN
      RAISE 'this shard takes no write to % in bucket %, which is closed for a move', prefix, bucket
        USING ERRCODE = 'FR003', HINT = format('Retry on the bucket''s owner once it has moved. To abandon the move, run SELECT freshet.reopen(''{%s}'').', bucket);
    ELSIF freshet.in_subscription() THEN
      RAISE 'this shard takes no write to % in bucket %, which it does not own', prefix, bucket
        USING ERRCODE = 'FR003', HINT = 'For a move''s copy, run ALTER ROLE ... SET freshet.mover = on for the subscription''s owner. '
          'If this database only mirrors a shard, ALTER SEQUENCE freshet.admitted RESTART turns the interlock off until the next set-up.';
    END IF;
    RAISE 'this shard takes no write to % in bucket %, which it does not own', prefix, bucket
      USING ERRCODE = 'FR003', HINT = 'Retry on the bucket''s owner. To copy or delete rows for a move, first run SET LOCAL freshet.mover = on. '
        'A job that passes over such rows can skip them with freshet.owns_row. If routing is wrong, correct it, or give the table interlock: off, and run the set-up.';
  END LOOP;
  RETURN true;
END
$$;

-- The function behind all four triggers. A row trigger decides in its WHEN, which queues nothing, so only TRUNCATE
-- comes here, and a writer who may not use this schema.
CREATE OR REPLACE FUNCTION freshet.interlock() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.await_admission();
  IF TG_ARGV[0] NOT LIKE '%bucket%' OR freshet.dormant() THEN
    RETURN NULL;
  ELSIF TG_LEVEL = 'ROW' THEN
    RAISE 'this role may not use schema freshet, so the buckets of its writes to % cannot be tested; run GRANT USAGE ON SCHEMA freshet TO PUBLIC', TG_TABLE_NAME
      USING ERRCODE = 'insufficient_privilege';
  END IF;
  -- An application may clear away a move's copies along with its own rows.
  PERFORM freshet.check_write(TG_TABLE_NAME, VARIADIC ARRAY(SELECT b FROM generate_series(0, length(freshet.owned_buckets()) - 1) b
    WHERE freshet.is_mover() OR get_bit(freshet.owned_buckets(), b) = 1));
  RETURN NULL;
END
$$;

-- freshet.owns_row(prefix, value) says whether the shard owns the bucket of a value of a table's routing column.
-- With it, a backfill or a retention job passes over a move's copies and leftovers.
DO $$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.owns_row(prefix text, value anyelement) RETURNS boolean LANGUAGE plpgsql STABLE AS %L',
    concat('BEGIN ', (
      SELECT string_agg(format('IF prefix = %L THEN RETURN %s; END IF; ', prefix,
        coalesce('get_bit(freshet.owned_buckets(), ' || freshet.bucket_sql(k, 'value') || ') = 1 OR pg_sequence_last_value(''freshet.admitted'') IS NULL', 'true')), '' ORDER BY prefix)
      FROM freshet.keys k), 'RAISE ''% is not the name of a cached table'', prefix; END'));
END
$$;

-- The transactions, prepared ones too, that may be adding rows to some tables or changing them. A migration that does so locks freshet.ownership.
CREATE OR REPLACE FUNCTION freshet.writers(relations oid[]) RETURNS TABLE (transaction text, pid integer) LANGUAGE sql AS $$
  SELECT DISTINCT virtualtransaction, pid FROM pg_catalog.pg_locks
  WHERE database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()) AND pid IS DISTINCT FROM pg_backend_pid() AND granted
    AND (mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation IN (SELECT unnest(relations))
      OR mode = 'RowShareLock' AND relation = 'freshet.ownership'::regclass)
$$;

-- Waits for the present writers of some tables to end, and blocks nobody. One that locks a table later reads the catalog anew.
CREATE OR REPLACE FUNCTION freshet.await_writers(relations oid[], deadline timestamptz) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  old  text[] := ARRAY(SELECT transaction FROM freshet.writers(relations));
  pids text;
BEGIN
  WHILE old <> '{}' LOOP
    IF clock_timestamp() > deadline AND pids IS NOT NULL THEN
      RAISE 'some transactions that write to cached tables have not ended (process %); try again when they have', pids
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    PERFORM pg_sleep(0.002);
    SELECT coalesce(array_agg(transaction), '{}'), string_agg(coalesce(pid::text, 'none: it is prepared'), ', ') INTO old, pids
    FROM freshet.writers(relations) WHERE transaction = ANY (old);
  END LOOP;
END
$$;

-- The triggers that test the interlock's conditions, and what keeps them in place.

-- The tables that have the second condition, and whether all that need it for a move do. A store of one shard goes without.
DO $$
DECLARE
  setup   jsonb   := current_setting('freshet.setup');
  sharded boolean := (setup->'shards')::integer > 1;
  needing text[]  := ARRAY(SELECT t->>'prefix' FROM jsonb_array_elements(setup->'tables') t WHERE (t->'confine')::boolean);
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.confines() RETURNS text[] LANGUAGE sql IMMUTABLE RETURN %L::text[]', CASE WHEN sharded THEN needing ELSE '{}' END);
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.movable() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN %s', (sharded OR needing = '{}')::text);
END
$$;

-- A table and its partitions. Unlike pg_partition_tree, it locks none.
-- Here and below, whole is false for a caller that looks at the partitions itself.
CREATE OR REPLACE FUNCTION freshet.tree(relation oid, whole boolean DEFAULT true) RETURNS SETOF oid
LANGUAGE plpgsql STABLE STRICT ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN NEXT relation;
  RETURN QUERY SELECT freshet.tree(inhrelid) FROM pg_inherits
    WHERE whole AND inhparent = relation AND (SELECT relispartition FROM pg_class WHERE oid = inhrelid);
END
$$;

CREATE OR REPLACE FUNCTION freshet.trigger_names() RETURNS name[] LANGUAGE sql IMMUTABLE
  RETURN '{freshet_delete, freshet_insert, freshet_truncate, freshet_update}'::name[];

-- A trigger's argument, which lists the conditions that it tests.
CREATE OR REPLACE FUNCTION freshet.conditions(tgargs bytea) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN encode(rtrim(tgargs, decode('00', 'hex')), 'escape');

-- Whether one table or partition has all the triggers, always enabled, with conditions that are like a pattern.
CREATE OR REPLACE FUNCTION freshet.has_triggers(relation oid, pattern text) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT count(*) = 4 FROM pg_trigger WHERE tgrelid = relation AND tgname = ANY (freshet.trigger_names())
    AND tgenabled = 'A' AND freshet.conditions(tgargs) LIKE pattern);
END
$$;

-- Whether a table's writes wait for an admission. Unlike the seal, this overlooks a new partition that only lacks its trigger for TRUNCATE.
CREATE OR REPLACE FUNCTION freshet.guarded(relation oid, whole boolean DEFAULT true) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN freshet.holds_writes() AND NOT freshet.dormant() AND freshet.has_triggers(relation, '%timeline%') AND NOT EXISTS (
    SELECT FROM freshet.tree(relation, whole) part JOIN pg_trigger ON tgrelid = part AND tgname = ANY (freshet.trigger_names()) WHERE tgenabled <> 'A');
END
$$;

-- Identifies the very triggers that hold writes until a timeline is admitted: each table's by its oid, and those
-- of the buckets by 0. A seal is zero if a write could pass them by. The caller looks at the partitions of the shallow tables.
CREATE OR REPLACE FUNCTION freshet.seals(shallow oid[] DEFAULT '{}') RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF NOT freshet.holds_writes() OR freshet.dormant() THEN
    RETURN '{}';
  END IF;
  RETURN (WITH held(relation, id) AS (
      SELECT c.oid, c.oid FROM freshet.keys JOIN pg_class c ON c.oid = relation WHERE relkind IN ('r', 'p') UNION SELECT 'freshet.ownership'::regclass, 0::oid)
    SELECT json_object_agg(id, CASE WHEN (SELECT bool_and(freshet.has_triggers(part, '%timeline%')) FROM freshet.tree(relation, relation <> ALL (shallow)) part)
      THEN (SELECT bit_xor(hashtextextended(concat(t.oid, ' ', t.xmin) COLLATE "C", 0)) & 9223372036854775807
        FROM pg_trigger t WHERE tgrelid = relation AND tgname = ANY (freshet.trigger_names()))
      ELSE 0 END) FROM held);
END
$$;

-- All the seals in one, or zero if any is.
CREATE OR REPLACE FUNCTION freshet.seal() RETURNS bigint LANGUAGE sql STABLE
  RETURN (SELECT CASE WHEN bool_and(value <> '0') THEN bit_xor(value::bigint) | 1 ELSE 0 END FROM json_each_text(freshet.seals()));

-- Whether a table's row triggers test its routing column, as opposed to one that used to be that.
CREATE OR REPLACE FUNCTION freshet.tests_route(k freshet.keys) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_trigger t
    JOIN pg_depend ON classid = 'pg_trigger'::regclass AND objid = t.oid AND refclassid = 'pg_class'::regclass AND refobjid = tgrelid
    JOIN pg_attribute ON attrelid = tgrelid AND attnum = refobjsubid
    WHERE tgrelid = k.relation AND tgname = 'freshet_insert' AND attname = k.names[k.route]);

-- Whether the shard takes a table's rows only in its own buckets, and had no others when that began.
-- A look-up is routed as the relation's other tables are, so one that is new, or lacks a column, takes nothing from them.
CREATE OR REPLACE FUNCTION freshet.confined(relation oid, whole boolean DEFAULT true) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN NOT freshet.dormant()
    AND coalesce((SELECT bool_or(checked) AND bool_and(checked OR freshet.lookups() ? k.prefix)
      FROM freshet.keys k, freshet.shard s, LATERAL (SELECT k.prefix || ':confined' = ANY (s.prefixes) AND freshet.tests_route(k) OFFSET 0) AS own(checked)
      WHERE k.relation = confined.relation AND k.prefix = ANY (freshet.confines())), false)
    AND (SELECT bool_and(freshet.has_triggers(part, '%bucket%')) FROM freshet.tree(relation, whole) part);
END
$$;

CREATE OR REPLACE FUNCTION freshet.mark(prefix text, confined boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  mark text := prefix || ':confined';
BEGIN
  UPDATE freshet.shard SET prefixes = CASE WHEN confined THEN prefixes || mark ELSE array_remove(prefixes, mark) END
  WHERE (mark = ANY (prefixes)) <> confined;
END
$$;

-- Whether a table is to have the second condition. With another routing column than at the set-up, the
-- routing may not be the application's, and would stop its writes. Nodes do not serve such a table.
CREATE OR REPLACE FUNCTION freshet.wants_buckets(k freshet.keys) RETURNS boolean LANGUAGE sql STABLE
  RETURN k.prefix = ANY (freshet.confines()) AND freshet.bucket_sql(k, 'value') IS NOT NULL
    AND freshet.route_marks(k) && (SELECT prefixes FROM freshet.shard);

CREATE OR REPLACE FUNCTION freshet.test_name(prefix text) RETURNS name LANGUAGE sql STABLE
  RETURN 'passes_' || CASE WHEN octet_length(prefix) <= 50 THEN prefix ELSE left(encode(sha256(convert_to(prefix, 'UTF8')), 'hex'), 51) END;

-- Whether a table's row triggers give its routing column to its own test.
CREATE OR REPLACE FUNCTION freshet.calls_test(k freshet.keys) RETURNS boolean LANGUAGE sql STABLE
  RETURN freshet.tests_route(k) AND EXISTS (SELECT FROM pg_trigger t
    JOIN pg_depend ON classid = 'pg_trigger'::regclass AND objid = t.oid AND refclassid = 'pg_proc'::regclass JOIN pg_proc p ON p.oid = refobjid
    WHERE tgrelid = k.relation AND tgname = 'freshet_insert' AND proname = freshet.test_name(k.prefix));

-- The cached tables that get triggers of their own. One that is cached under several names, or is part of another, has just one set.
-- That stays with the name that it was made for, since new triggers would need all the rows read again.
CREATE OR REPLACE FUNCTION freshet.tables_to_guard() RETURNS SETOF freshet.keys
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT DISTINCT ON (relation) k.* FROM freshet.keys k
  WHERE (freshet.holds_writes() OR prefix = ANY (freshet.confines())) AND (SELECT relkind IN ('r', 'p') FROM pg_class WHERE oid = relation)
    AND NOT EXISTS (SELECT FROM pg_partition_ancestors(k.relation) a JOIN freshet.keys above ON above.relation = a.relid
      WHERE a.relid <> k.relation AND (freshet.holds_writes() OR above.prefix = ANY (freshet.confines())))
  ORDER BY relation, prefix = ANY (freshet.confines()) DESC, freshet.wants_buckets(k) IS TRUE DESC, freshet.calls_test(k) DESC, prefix
$$;

-- Makes the function that tests both conditions for a table's row, given its routing column before and after a write. Returns its name.
-- The planner turns the admission and the buckets into constants. It looks at the writer's rights as freshet.passes does.
-- A look-up's routing column may be NULL. Such a row is in no entry and no bucket, so any shard may have it.
CREATE OR REPLACE FUNCTION freshet.compile_test(k freshet.keys) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  test name := freshet.test_name(k.prefix);
  body text := format($body$
BEGIN
  IF NOT has_schema_privilege('freshet', 'USAGE') THEN
    RETURN false;
  ELSIF %s get_bit(freshet.open_buckets(), %s) = 1 AND %s = %s AND NOT freshet.is_mover() THEN
    RETURN true;
  ELSIF $1 IS NULL AND $2 IS NULL THEN
    RETURN freshet.passes();
  END IF;
  $1 := coalesce($1, $2);
  $2 := coalesce($2, $1);
  RETURN freshet.check_write(%L, %2$s, %6$s);
END
$body$, CASE WHEN freshet.holds_writes()
      THEN $sql$has_sequence_privilege('freshet.admitted'::regclass, 'SELECT') AND pg_sequence_last_value('freshet.admitted') = freshet.admission() AND$sql$ END,
    freshet.bucket_sql(k, '$1'), freshet.typed_sql(k, '$1'), freshet.typed_sql(k, '$2'), k.prefix, freshet.bucket_sql(k, '$2'));
BEGIN
  IF NOT EXISTS (SELECT FROM pg_proc WHERE proname = test AND pronamespace = 'freshet'::regnamespace AND prosrc = body) THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION freshet.%1$I(anyelement, anyelement) RETURNS boolean LANGUAGE plpgsql AS %2$L;
      GRANT EXECUTE ON FUNCTION freshet.%1$I TO PUBLIC', test, body);
  END IF;
  RETURN format('freshet.%I', test);
END
$$;

-- Locks tables against writers, but makes none wait for more than a tenth of a second at a time.
CREATE OR REPLACE FUNCTION freshet.lock_briefly(relations oid[], mode text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '10s' AS $$
DECLARE
  deadline timestamptz := clock_timestamp() + interval '60 s';
  tables   regclass[]  := ARRAY(SELECT r FROM unnest(relations) WITH ORDINALITY AS given(r, n) JOIN pg_class c ON c.oid = r WHERE relkind <> 'f' ORDER BY n);
  relation regclass;
  attempt  timestamptz;
BEGIN
  -- This blocks no writer. Autovacuum gives way to it, but only after a longer wait than the one below.
  FOREACH relation IN ARRAY tables LOOP
    EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', relation);
  END LOOP;
  LOOP
    PERFORM freshet.await_writers(relations, deadline);
    attempt := clock_timestamp() + interval '100 ms';
    BEGIN
      FOREACH relation IN ARRAY tables LOOP
        PERFORM set_config('lock_timeout', greatest(1, extract(epoch FROM attempt - clock_timestamp()) * 1000)::integer::text, true);
        EXECUTE format('LOCK ONLY %s IN %s MODE', relation, mode);
      END LOOP;
      RETURN;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      IF clock_timestamp() > deadline THEN
        RAISE 'for a minute, % was never free of transactions that last over 0.1 s; run this script again at a quieter time', relation
          USING ERRCODE = 'lock_not_available';
      END IF;
    END;
    PERFORM pg_sleep(0.2 + random() * 0.3);
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.unguard(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT tgname, tgrelid::regclass FROM pg_trigger WHERE tgrelid = ANY (relations) AND tgfoid = 'freshet.interlock'::regproc AND tgparentid = 0 LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', t.tgname, t.tgrelid);
  END LOOP;
END
$$;

-- The first step of a removal. DROP SCHEMA would lock all the tables and freshet.admitted at once, and so deadlock with their writers.
CREATE OR REPLACE PROCEDURE freshet.drop_triggers()
LANGUAGE plpgsql AS $$
DECLARE
  root oid;
BEGIN
  FOR root IN SELECT DISTINCT coalesce(pg_partition_root(tgrelid)::oid, tgrelid) FROM pg_trigger WHERE tgfoid = 'freshet.interlock'::regproc LOOP
    SET LOCAL freshet.mending = on;
    SET LOCAL synchronous_commit = local; -- as in freshet.install
    PERFORM freshet.lock_briefly(ARRAY(SELECT freshet.tree(root)), 'ACCESS EXCLUSIVE');
    PERFORM freshet.unguard(ARRAY(SELECT freshet.tree(root)));
    COMMIT;
  END LOOP;
  PERFORM freshet.set_name_slot(NULL);
END
$$;

-- Takes the triggers off tables that are no longer to have them. Those that are briefly locked must be committed at once.
CREATE OR REPLACE FUNCTION freshet.drop_surplus_triggers(briefly boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  surplus oid[] := ARRAY(
    SELECT tgrelid FROM pg_trigger WHERE tgfoid = 'freshet.interlock'::regproc
    EXCEPT SELECT freshet.tree(relation) FROM freshet.tables_to_guard() k WHERE freshet.holds_writes() OR k.names IS NULL OR freshet.wants_buckets(k)
    EXCEPT SELECT 'freshet.ownership'::regclass WHERE freshet.holds_writes() ORDER BY 1);
BEGIN
  IF briefly AND surplus <> '{}' THEN
    PERFORM freshet.lock_briefly(surplus, 'ACCESS EXCLUSIVE');
  END IF;
  PERFORM freshet.unguard(surplus);
END
$$;

-- Gives a table and its partitions the triggers, and leaves alone what is right, since the seal goes by that.
-- Returns those that rows could have entered untested. With at_once, none can have since this transaction disabled a trigger.
--
-- PostgreSQL copies row triggers to partitions, and fires them in a subscription's worker. They run after
-- the write, to see the row that other triggers left. Each partition needs its own for TRUNCATE.
CREATE OR REPLACE FUNCTION freshet.guard(k freshet.keys, briefly boolean, at_once boolean) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  buckets    boolean := freshet.wants_buckets(k) IS TRUE;
  conditions text    := concat_ws(', ', CASE WHEN freshet.holds_writes() THEN 'timeline' END, CASE WHEN buckets THEN 'bucket' END);
  parts      oid[]   := ARRAY(SELECT freshet.tree(k.relation));
  present    text[]  := ARRAY(SELECT freshet.conditions(tgargs) FROM pg_trigger
    WHERE tgrelid = k.relation AND tgname = ANY (freshet.trigger_names()) AND tgname <> 'freshet_truncate');
  test       text    := CASE WHEN buckets THEN freshet.compile_test(k) END;
  anew       boolean;
  lacking    oid[];
  untested   oid[];
  t          record;
BEGIN
  -- Between the drop of one primary key and the making of the next, the triggers stay as they are.
  IF k.names IS NULL AND cardinality(present) = 3 THEN
    conditions := present[1];
  END IF;
  IF conditions = '' THEN
    RETURN parts;
  END IF;
  anew := present <> ARRAY[conditions, conditions, conditions] OR buckets AND NOT freshet.calls_test(k);
  lacking := ARRAY(SELECT part FROM unnest(parts) part WHERE anew OR NOT freshet.has_triggers(part, conditions));
  untested := ARRAY(SELECT part FROM unnest(lacking) part WHERE anew OR 4 > (SELECT count(*) FROM pg_trigger
    WHERE tgrelid = part AND tgname = ANY (freshet.trigger_names()) AND (tgenabled = 'A' OR at_once AND age(xmin) <= 0)));
  IF briefly AND lacking <> '{}' THEN
    PERFORM freshet.lock_briefly(parts, 'SHARE ROW EXCLUSIVE');
  END IF;

  FOR t IN SELECT * FROM (VALUES ('insert', 'NEW', 'NEW'), ('update', 'OLD', 'NEW'), ('delete', 'OLD', 'OLD')) AS v(event, before, after) WHERE anew LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER freshet_%1$s AFTER %1$s ON %2$s FOR EACH ROW WHEN (NOT %3$s) EXECUTE FUNCTION freshet.interlock(%4$L)',
      t.event, k.relation::regclass,
      CASE WHEN buckets THEN format('%s(%s.%4$I, %3$s.%4$I)', test, t.before, t.after, k.names[k.route]) ELSE 'freshet.passes()' END, conditions);
  END LOOP;
  -- A replica may have stopped while a partition went without, so the seal must change, although the table's own triggers were right.
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (untested) AND tgname = 'freshet_insert' AND (age(xmin) > 0 OR NOT at_once)) THEN
    lacking := lacking || k.relation;
    anew := true;
  END IF;
  FOR t IN SELECT DISTINCT part::regclass FROM unnest(lacking) part WHERE anew OR NOT EXISTS (SELECT FROM pg_trigger
      WHERE tgrelid = part AND tgname = 'freshet_truncate' AND freshet.conditions(tgargs) = conditions) LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER freshet_truncate BEFORE TRUNCATE ON %s EXECUTE FUNCTION freshet.interlock(%L)', t.part, conditions);
  END LOOP;
  FOR t IN SELECT tgrelid::regclass, string_agg('ENABLE ALWAYS TRIGGER ' || tgname, ', ') AS commands FROM pg_trigger
      WHERE tgrelid = ANY (lacking) AND tgname = ANY (freshet.trigger_names()) AND tgenabled <> 'A' GROUP BY 1 LOOP
    EXECUTE format('ALTER TABLE ONLY %s %s', t.tgrelid, t.commands);
  END LOOP;
  RETURN untested;
END
$$;

-- Names all the tables that cannot be served. The set-up stops for one that it would harm, or whose rows it cannot place.

-- PostgreSQL rejects UPDATE and DELETE on a published table whose replica identity is missing or
-- cannot be published, and a columnar one rejects INSERT. This says why that could befall a table or one of its
-- partitions, or why its writes would not be in the log, with the fix. Otherwise it returns NULL.
-- It takes no lock. Whether a published table is served is for the nodes to say.
CREATE OR REPLACE FUNCTION freshet.unpublishable(relation oid) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH RECURSIVE tree(oid) AS (
    SELECT relation
    UNION ALL
    SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid WHERE relispartition)
  SELECT format(problem, c.oid::regclass, extname)
  FROM tree JOIN pg_class c USING (oid) LEFT JOIN pg_index k ON indrelid = c.oid AND indisprimary
    LEFT JOIN (pg_depend JOIN pg_extension e ON refclassid = e.tableoid AND refobjid = e.oid)
      ON classid = c.tableoid AND objid = c.oid AND objsubid = 0 AND deptype = 'n', LATERAL (SELECT CASE
    WHEN relkind NOT IN ('r', 'p') THEN '%s is not an ordinary or partitioned table; cache the tables behind it instead'
    WHEN relpersistence <> 'p' THEN '%s is unlogged, so its changes are not streamed; run ALTER TABLE %1$s SET LOGGED'
    WHEN relkind = 'r' AND relam <> (SELECT oid FROM pg_am WHERE amname = 'heap')
      THEN '%s is not stored as a heap, so its changes may not be streamed; run ALTER TABLE %1$s SET ACCESS METHOD heap'
    WHEN extname IS NOT NULL
      THEN '%s is managed by extension %s, which keeps its rows where they are not streamed; make it a plain table, or do not cache it'
    WHEN indexrelid IS NULL THEN '%s has no primary key; add one'
    WHEN NOT indimmediate THEN 'the primary key of %s is deferrable; replace it with one that is not'
    WHEN relreplident = 'n' OR relreplident = 'i' AND NOT freshet.logs_old(c.oid, freshet.index_columns(indexrelid))
      THEN 'the replica identity of %s lacks its primary key; run ALTER TABLE %1$s REPLICA IDENTITY DEFAULT'
    WHEN relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
      THEN '%s has a virtual generated column and REPLICA IDENTITY FULL; run ALTER TABLE %1$s REPLICA IDENTITY DEFAULT'
  END) AS found(problem)
  WHERE problem IS NOT NULL LIMIT 1
$$;

-- Why a table's keys would not lead to the shards that have its rows, with the fix, or NULL.
CREATE OR REPLACE FUNCTION freshet.misrouted(k freshet.keys, sharded boolean) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  is_lookup boolean := freshet.lookups() ? k.prefix;
BEGIN
  RETURN CASE WHEN k.names IS NULL THEN NULL
    WHEN k.route IS NULL AND NOT is_lookup THEN format('route_by names %s, which is not in the primary key of %s; give table %s the setting key: [%1$s, %4$s]',
      k.route_by, k.relation::regclass, k.prefix, array_to_string(k.names, ', '))
    WHEN NOT sharded OR k.method = 'whole' THEN NULL
    WHEN k.route IS NULL THEN format('the key of %s lacks the column by which %s is routed, so its rows could be on any shard; '
      'set route_by, add that column to the key, or keep a link table', k.prefix, k.relation::regclass)
    WHEN k.route_by IS NULL AND cardinality(k.names) > 1 THEN format('the key of %s has several columns; set route_by to the one that selects the shard', k.prefix)
    WHEN is_lookup THEN (SELECT min(format('%s is routed by %I, and %s, which has the same rows, by %I; give both the route_by that decides a row''s shard, and a key that has it',
        k.prefix, k.names[k.route], prefix, names[route]))
      FROM freshet.keys WHERE relation = k.relation AND names[route] <> k.names[k.route]) END;
END
$$;

-- Warns of a column for which nodes will refuse a table. That harms no write, so it fails no migration.
CREATE OR REPLACE FUNCTION freshet.warn_of_columns(k freshet.keys) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  problem text;
BEGIN
  FOR problem IN
    SELECT format(reason, attname, format_type(atttypid, atttypmod)) FROM pg_attribute, array_position(k.names, attname) place, LATERAL (SELECT CASE
      WHEN place IS NOT NULL AND attgenerated <> '' THEN 'key column %I is generated; make it a plain column'
      WHEN place IS NOT NULL AND k.kinds[place] IS NULL THEN 'key column %I has type %s, whose values may have several spellings; use another type'
      WHEN attgenerated = 'v' AND (k.columns IS NULL OR attname = ANY (k.columns))
        THEN 'column %I is a virtual generated column; make it STORED, or list the other columns under `columns`'
    END) AS found(reason)
    WHERE attrelid = k.relation AND attnum > 0 AND NOT attisdropped AND reason IS NOT NULL
  LOOP
    RAISE WARNING 'Freshet will refuse reads of %: %', k.prefix, problem;
  END LOOP;
  PERFORM freshet.warn_of_lookup(k) WHERE freshet.lookups() ? k.prefix;
END
$$;

DO $$
DECLARE
  sharded  boolean := (current_setting('freshet.setup')::jsonb->'shards')::integer > 1;
  problems text;
BEGIN
  SELECT string_agg(DISTINCT problem, E'\n') INTO problems FROM (
    SELECT coalesce(freshet.unpublishable(relation), freshet.misrouted(k, sharded)) FROM freshet.keys k
    UNION ALL
    SELECT format('relation "%s.%s" does not exist; create it, or correct `relation`', schema, name) FROM freshet.tables
    WHERE prefix NOT IN (SELECT prefix FROM freshet.keys)) AS found(problem);
  IF problems IS NOT NULL THEN
    PERFORM freshet.warn_of_columns(k) FROM freshet.keys k WHERE freshet.unpublishable(relation) IS NULL;
    RAISE '%', problems;
  END IF;
END
$$;

-- Rows can also enter a table before its triggers do, or come with a partition. These functions look for those.

-- Fails if a table, or a part of it, has a row outside some buckets. The cache would report that row as absent.
CREATE OR REPLACE FUNCTION freshet.refuse_strays(k freshet.keys, part regclass, home varbit) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
  route text := format('t.%I', k.names[k.route]);
  stray record;
BEGIN
  IF freshet.is_mover() OR bit_count(home) = length(home) THEN
    RETURN;
  END IF;
  EXECUTE format('SELECT %s::text AS value, %s AS bucket FROM %s t WHERE %1$s IS NOT NULL AND get_bit($1, %2$s) = 0 LIMIT 1', route, freshet.bucket_sql(k, route), part)
    INTO stray USING home;
  IF stray.bucket IS NULL THEN
    RETURN;
  ELSIF get_bit(freshet.owned_buckets(), stray.bucket) = 1 THEN
    RAISE '% has a row with % = %, of bucket %, which is closed for a move; try again after the move', part, quote_ident(k.names[k.route]), stray.value, stray.bucket
      USING ERRCODE = 'FR003';
  END IF;
  RAISE '% has a row with % = %, which routing puts in bucket % on another shard; make routing say where the application puts its rows',
    part, quote_ident(k.names[k.route]), stray.value, stray.bucket
    USING ERRCODE = 'FR003', HINT = 'If the table is whole on every shard, give it reference: {from: 0}. '
      'If a move has copied the row or left it behind, finish the move, and delete what it has left.';
END
$$;

-- Brings the triggers up to date, in a migration's transaction. It reads what has just got them, as for a constraint.
CREATE OR REPLACE FUNCTION freshet.mend(among oid[], at_once boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  -- The migration has locked a whole table's writers out, but not those of a table that only gains a partition.
  most_read CONSTANT bigint := pg_size_bytes('256 MB');
  k         freshet.keys;
  untested  oid[];
  filled    regclass[];
BEGIN
  IF freshet.dormant() OR current_setting('freshet.mending', true) = 'on' THEN
    RETURN;
  END IF;
  SET LOCAL freshet.mending = on;
  PERFORM freshet.drop_surplus_triggers(false);
  FOR k IN SELECT * FROM freshet.tables_to_guard() g WHERE among IS NULL OR ARRAY[relation, pg_partition_root(relation)] && among LOOP
    untested := freshet.guard(k, false, at_once);
    CONTINUE WHEN untested = '{}' OR NOT freshet.has_triggers(k.relation, '%bucket%');
    LOCK freshet.ownership IN ROW SHARE MODE; -- a move waits for this transaction, which may go on to write to a partition that nobody else sees
    filled := ARRAY(SELECT part FROM unnest(untested) part WHERE pg_relation_size(part) > 0);
    CONTINUE WHEN filled = '{}';
    IF freshet.wants_buckets(k) AND freshet.checks_rows() AND NOT freshet.keeps_snapshot()
        AND (k.relation <> ALL (untested) OR (SELECT sum(pg_relation_size(part)) FROM unnest(filled) part) <= most_read) THEN
      PERFORM freshet.refuse_strays(k, part, freshet.open_buckets()) FROM unnest(filled) part;
    ELSE
      PERFORM freshet.mark(prefix, false) FROM freshet.keys WHERE relation IN (SELECT freshet.tree(k.relation));
      RAISE WARNING 'Freshet has not read the rows of %, and will refuse reads that find none there; after the commit, run CALL freshet.confine()', k.relation::regclass;
    END IF;
  END LOOP;
  SET LOCAL freshet.mending = off;
END
$$;

-- The set-up's step for one table, or with no name, for what is not a cached table. It is to be committed at once.
CREATE OR REPLACE PROCEDURE freshet.install(prefix text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  k freshet.keys;
BEGIN
  LOCK freshet.released IN EXCLUSIVE MODE; -- as in freshet.begin_move
  SET LOCAL freshet.mending = on;
  SET LOCAL synchronous_commit = local; -- the locks last as long as a wait for a replica would
  IF prefix IS NULL THEN
    k.relation := 'freshet.ownership'::regclass;
    PERFORM freshet.guard(k, true, false) WHERE freshet.holds_writes();
    PERFORM freshet.drop_surplus_triggers(true);
  END IF;
  FOR k IN SELECT * FROM freshet.tables_to_guard() g WHERE g.prefix = install.prefix LOOP
    IF freshet.guard(k, true, false) <> '{}' THEN
      PERFORM freshet.mark(c.prefix, false) FROM freshet.keys c WHERE relation IN (SELECT freshet.tree(k.relation));
    END IF;
  END LOOP;
END
$$;

-- Reads the tables that have the triggers but are not yet confined, and marks them. It blocks no writer.
CREATE OR REPLACE PROCEDURE freshet.confine()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  k freshet.keys;
BEGIN
  IF freshet.keeps_snapshot() THEN
    RAISE 'call freshet.confine after BEGIN ISOLATION LEVEL READ COMMITTED' USING ERRCODE = 'invalid_transaction_state';
  END IF;
  LOCK freshet.released IN EXCLUSIVE MODE; -- as in freshet.begin_move
  FOR k IN SELECT * FROM freshet.keys c WHERE freshet.wants_buckets(c) AND prefix || ':confined' <> ALL ((SELECT prefixes FROM freshet.shard)::text[])
      ORDER BY freshet.lookups() ? prefix LOOP
    IF NOT EXISTS (SELECT FROM freshet.tables_to_guard() g WHERE k.relation IN (SELECT freshet.tree(g.relation))
        AND freshet.bucket_sql(g, g.names[g.route]) = freshet.bucket_sql(k, k.names[k.route])) THEN
      RAISE WARNING '% has the rows of another cached table, but not its routing, so reads that find no row there will be refused', k.prefix;
    ELSIF freshet.lookups() ? k.prefix AND freshet.confined(k.relation) THEN
      PERFORM freshet.mark(k.prefix, true);
    ELSIF NOT freshet.checks_rows() THEN
      RAISE WARNING 'the rows of % were not read, so reads that find none there will be refused until you run CALL freshet.confine()', k.prefix;
    ELSE
      -- A writer that began under another routing may yet commit.
      PERFORM freshet.await_writers(ARRAY(SELECT freshet.tree(k.relation)), clock_timestamp() + interval '60 s');
      PERFORM freshet.refuse_strays(k, k.relation, freshet.owned_buckets());
      PERFORM freshet.mark(k.prefix, true);
    END IF;
  END LOOP;
END
$$;

-- The set-up's last step. Until then, nodes take a shard of an earlier format for one with no interlock.
CREATE OR REPLACE PROCEDURE freshet.finish_setup(format integer)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  unused regprocedure;
BEGIN
  CALL freshet.confine();
  UPDATE freshet.shard s SET format = finish_setup.format WHERE s.format < finish_setup.format;
  SET LOCAL freshet.mending = on;
  FOR unused IN SELECT oid FROM pg_proc p WHERE pronamespace = 'freshet'::regnamespace AND proname ~ '^(passes|spells)_'
      AND NOT EXISTS (SELECT FROM pg_depend WHERE refclassid = p.tableoid AND refobjid = p.oid) LOOP
    EXECUTE pg_catalog.format('DROP FUNCTION %s', unused);
  END LOOP;
  IF freshet.unadmitted() THEN
    RAISE WARNING 'this server was promoted or restored, and holds writes to cached tables until a Freshet node admits it; '
      'if it is a side copy, or the old primary has stopped for good, run SELECT freshet.admit()';
  END IF;
END
$$;

-- A wrong routing would stop the application's writes, so the rows are read before the triggers are made, as well as after.
DO $$
DECLARE
  setup jsonb := current_setting('freshet.setup');
  k     freshet.keys;
BEGIN
  FOR k IN SELECT * FROM freshet.keys WHERE names IS NOT NULL LOOP
    -- A lone shard serves a table whatever its buckets are, and a key of an unknown kind is never served.
    CONTINUE WHEN (setup->'shards')::integer <= 1 OR k.method = 'whole';
    CONTINUE WHEN k.kinds[k.route] IS NULL OR NOT freshet.checks_rows();
    PERFORM freshet.require_buckets(k);
    CONTINUE WHEN freshet.lookups() ? k.prefix AND k.prefix NOT IN (SELECT prefix FROM freshet.tables_to_guard());
    IF freshet.wants_buckets(k) AND NOT freshet.confined(k.relation) THEN
      PERFORM freshet.refuse_strays(k, k.relation, freshet.owned_buckets());
    END IF;
  END LOOP;
  -- The script may stop after this transaction, so the triggers that are there must count buckets as the records now do.
  PERFORM freshet.compile_test(g) FROM freshet.tables_to_guard() g WHERE freshet.wants_buckets(g) AND freshet.calls_test(g);
END
$$;

-- How the event triggers keep the interlock up through migrations.

-- The event trigger's part for a command that makes or alters something. It holds only one that concerns a cached table.
CREATE OR REPLACE FUNCTION freshet.follow_tables(changed oid[], tag text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF tag = 'ALTER TYPE' THEN
    PERFORM freshet.await_admission() WHERE EXISTS (
      WITH RECURSIVE users(class, id) AS (
        SELECT classid, objid FROM pg_event_trigger_ddl_commands()
        UNION
        -- The types and tables that are made of it. A composite type's columns are those of a relation.
        SELECT made.* FROM users, LATERAL (
          SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (class, id) AND classid IN ('pg_type'::regclass, 'pg_class'::regclass)
          UNION ALL
          SELECT 'pg_type'::regclass::oid, reltype FROM pg_class WHERE (tableoid, oid) = (class, id)) made)
      SELECT FROM users JOIN freshet.keys ON class = 'pg_class'::regclass AND relation = id);
  ELSIF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (changed) AND tgname = ANY (freshet.trigger_names()))
      OR EXISTS (SELECT FROM freshet.keys WHERE relation = ANY (changed)) THEN
    PERFORM freshet.await_admission();
    PERFORM freshet.mend(changed, true);
  END IF;
EXCEPTION
  WHEN read_only_sql_transaction OR SQLSTATE 'FR003' THEN
    RAISE;
  WHEN OTHERS THEN
    RAISE WARNING 'Freshet could not bring its triggers up to date: %; run the set-up again', SQLERRM;
END
$$;

-- The table that a command means by a name, under its session's search_path.
CREATE OR REPLACE FUNCTION freshet.meant(written text, path text) RETURNS oid
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH searched(schema, n) AS (
    SELECT pg_my_temp_schema()::regnamespace::text, 0 WHERE pg_my_temp_schema() <> 0
    UNION ALL
    SELECT CASE WHEN entry[1] IN ('"$user"', '$user') THEN quote_ident(coalesce(nullif(current_setting('role'), 'none'), session_user)) ELSE entry[1] END, n
    FROM regexp_matches(path, '"(?:[^"]|"")+"|[^[:space:],"]+', 'g') WITH ORDINALITY AS listed(entry, n))
  SELECT c.oid FROM parse_ident(written) AS name(parts) JOIN pg_class c ON relname = parts[cardinality(parts)]::name
    LEFT JOIN searched ON to_regnamespace(schema) = relnamespace
  WHERE CASE WHEN cardinality(parts) = 1 THEN n IS NOT NULL ELSE relnamespace = to_regnamespace(quote_ident(parts[1])) END
  ORDER BY n LIMIT 1
$$;

-- PostgreSQL will not retype or drop a column that a trigger tests, nor make a trigger from a dump if it is there already. This drops
-- the triggers that would be in a command's way. It has only the query's text to go by, so freshet.follow_ddl puts back what is missing.
CREATE OR REPLACE FUNCTION freshet.lift(tag text, path text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  word    CONSTANT text := '("(?:[^"]|"")+"|[\w$]+)';
  a_table CONSTANT text := '((?:(?:"(?:[^"]|"")+"|[\w$]+)\s*\.\s*)?(?:"(?:[^"]|"")+"|[\w$]+))';
  lifted  oid[] := '{}';
  t       record;
BEGIN
  IF current_setting('freshet.mending', true) = 'on' OR current_query() !~* '\m(type|drop|freshet_\w+)\M'
      OR NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A') THEN
    RETURN;
  END IF;
  FOR t IN
    WITH named(relation, attribute, trigger) AS (
      SELECT command[1], coalesce(change[1], change[2]), NULL
      FROM regexp_matches(current_query(), '\malter\s+table\s+(?:if\s+exists\s+)?(?:only\s+)?' || a_table || '([^;]*)', 'gi') command,
        regexp_matches(command[2], '\malter\s+(?:column\s+)?' || word || '\s*(?:set\s+data\s+)?\mtype\M|\mdrop\s+(?:column\s+)?(?:if\s+exists\s+)?' || word, 'gi') change
      WHERE tag = 'ALTER TABLE'
      UNION
      SELECT command[2], NULL, command[1] FROM regexp_matches(current_query(), '\mCREATE TRIGGER "?(freshet_\w+)"? [A-Z ]+ ON ' || a_table, 'g') command
      WHERE tag = 'CREATE TRIGGER')
    SELECT DISTINCT tgname, tgrelid::regclass FROM named JOIN pg_class c ON c.oid = freshet.meant(relation, path)
      JOIN pg_trigger g ON tgrelid = c.oid AND tgname = ANY (freshet.trigger_names()) AND tgparentid = 0
    WHERE pg_has_role(session_user, relowner, 'MEMBER') AND (tgname = trigger OR EXISTS (
      SELECT FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
      WHERE (classid, objid, refclassid) = (g.tableoid, g.oid, c.tableoid) AND attname = (parse_ident(attribute, false))[1]::name))
  LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', t.tgname, t.tgrelid);
    lifted := lifted || t.tgrelid::oid;
  END LOOP;
  PERFORM set_config('freshet.made_way', lifted::text, true);
EXCEPTION WHEN invalid_parameter_value THEN
  NULL; -- What looked like a name is none.
END
$$;

-- A concurrent drop makes its index invalid, commits, and waits. If that is a published table's replica identity, every update fails
-- meanwhile, and the command allows no earlier write that could unpublish the table. So it is refused.
CREATE OR REPLACE FUNCTION freshet.keep_identity(tag text, path text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  word    CONSTANT text := '(?:"(?:[^"]|"")+"|\m[\w$]+)';
  command text := regexp_replace(current_query(), '((?:"[^"]*")+)|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/', '\1 ', 'g');
  -- The command is alone in its query, and the name may begin with the database's.
  named   text := substring(command FROM format('(?i)\mdrop\s+index\s+concurrently\s*(?:if\s+exists\s*)?((?:%s\s*\.\s*)*%1$s)', word));
  written text := substring(named FROM format('((?:%s\s*\.\s*)?%1$s)$', word));
  part    regclass;
BEGIN
  IF tag <> 'DROP INDEX' OR written IS NULL THEN
    RETURN;
  END IF;
  SELECT indrelid INTO part FROM pg_index JOIN pg_class c ON c.oid = indrelid
  WHERE indexrelid = freshet.meant(written, path) AND indisreplident AND relreplident = 'i'
    AND coalesce(pg_partition_root(indrelid)::oid, indrelid) IN (SELECT relation FROM freshet.keys);
  IF FOUND THEN
    RAISE 'this index is the replica identity of %, whose updates would fail during the drop; first give it another, as by ALTER TABLE % REPLICA IDENTITY FULL', part, part
      USING ERRCODE = 'dependent_objects_still_exist';
  END IF;
EXCEPTION WHEN invalid_parameter_value THEN
  NULL; -- What looked like a name is none.
END
$$;

-- It keeps the session's search_path in order to read it, so every name here must have its schema.
CREATE OR REPLACE FUNCTION freshet.lift_triggers() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  PERFORM freshet.keep_identity(TG_TAG, pg_catalog.current_setting('search_path'));
  PERFORM freshet.lift(TG_TAG, pg_catalog.current_setting('search_path'));
END
$$;

-- Holds the drop of a cached table, or of a partition, a column or a trigger of one.
-- DROP SCHEMA freshet CASCADE has taken this function away by the time that it would be called.
CREATE OR REPLACE FUNCTION freshet.follow_drop() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- For freshet.follow_ddl, which comes next and cannot see what was dropped.
  PERFORM set_config('freshet.dropped_temporary', CASE WHEN bool_and(is_temporary) THEN 'on' ELSE 'off' END, true)
  FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table';
  IF current_setting('freshet.mending', true) = 'on' OR to_regclass('freshet.admitted') IS NULL THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary AND CASE object_type
      WHEN 'trigger' THEN address_names[3] = ANY (freshet.trigger_names())
      WHEN 'table column' THEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = objid AND tgname = 'freshet_truncate') END) THEN
    PERFORM freshet.await_admission();
  END IF;
END
$$;

-- How freshet.token checks a key. Each table has a function with its key's columns and its routing written into it,
-- since to look those up would cost more than the write.

-- Fails unless a write that has committed in a bucket that is not open will be in what a release reads.
-- Only the triggers can tell that of a closed bucket: they refuse the writes that the release does not wait for.
DROP FUNCTION IF EXISTS freshet.owns(integer);
CREATE OR REPLACE FUNCTION freshet.require_kept(key text, bucket integer) RETURNS void
LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM freshet.keys WHERE prefix = split_part(key, ':', 1)
      AND NOT (get_bit(freshet.owned_buckets(), bucket) = 1 AND freshet.confined(relation))) THEN
    RAISE 'no token: % is in bucket %, which shard % does not own. The transaction was committed and must not be retried', key, bucket, freshet.compiled()->'id'
      USING ERRCODE = 'FR002', HINT = 'If it wrote that key here, the cache and the bucket''s owner may never see the write. '
        'Check the application''s routing, and whether the bucket has moved.';
  END IF;
END
$$;

-- The statements of one table's function. They return whether the key is spelled as nodes spell it.
CREATE OR REPLACE FUNCTION freshet.key_check_sql(k freshet.keys) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  shard   freshet.shard := (SELECT s FROM freshet.shard s);
  kind    text   := k.kinds[k.route];
  bucket  text   := freshet.bucket_sql(k, CASE kind WHEN 'bytea' THEN 'decode(routed, ''hex'')' ELSE 'routed' END);
  parts   text[] := ARRAY[format('substr(key, %s)', length(k.prefix) + 2)];
  misfit  text   := format('key = %L', k.prefix);  -- whether the key has too few parts, or too many
  spelled text[];
BEGIN
  IF k.method = 'whole' AND k.bounds[1] <> shard.id::text THEN
    RETURN format($sql$RAISE SQLSTATE 'FR002' USING MESSAGE = %L, HINT = 'Take the token from the write to that shard.';$sql$,
      format('no token: %s is read from shard %s, not from shard %s. The transaction was committed and must not be retried', k.prefix, k.bounds[1], shard.id));
  ELSIF kind IS NULL THEN
    RETURN 'RETURN false;';
  END IF;
  IF cardinality(k.kinds) > 1 THEN
    parts := ARRAY(SELECT format($sql$replace(replace(split_part(key, ':', %s), '%%3A', ':'), '%%25', '%%')$sql$, i + 1) FROM generate_subscripts(k.kinds, 1) i);
    misfit := format($sql$cardinality(string_to_array(key, ':')) <> %s$sql$, cardinality(k.kinds) + 1);
    spelled := ARRAY[$sql$(strpos(key, '%') = 0 OR key !~ '%(?!25|3A)')$sql$];
    -- What comes before a surplus colon is still in its place.
    IF k.route = 1 AND kind IN ('integer', 'uuid') THEN
      spelled := spelled || ('NOT ' || misfit);
      misfit := 'false';
    END IF;
  END IF;
  spelled := spelled || ARRAY(SELECT CASE i WHEN k.route THEN 'routed' ELSE format('freshet.spell(%L, %s)', k.kinds[i], parts[i]) END || ' = ' || parts[i]
    FROM generate_subscripts(parts, 1) i);
  RETURN format($sql$
  routed := CASE WHEN NOT %s THEN freshet.spell(%L, %s) END;
  IF get_bit(freshet.open_buckets(), %s) = 0 THEN
    PERFORM freshet.require_kept(key, %4$s);
  END IF;
  RETURN %s;
$sql$, misfit, kind, parts[k.route], coalesce(bucket, 'NULL::integer'), array_to_string(spelled, ' AND '));
END
$$;

-- Makes a table's function if its key has changed, and returns its name. The table need not exist.
CREATE OR REPLACE FUNCTION freshet.compile_key_check(prefix text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  called name := overlay(freshet.test_name(prefix) PLACING 'spells' FROM 1);
  body   text := format('DECLARE routed text; BEGIN %s END',
    coalesce((SELECT freshet.key_check_sql(k) FROM freshet.keys k WHERE k.prefix = compile_key_check.prefix), 'RETURN false;'));
BEGIN
  IF NOT EXISTS (SELECT FROM pg_proc WHERE proname = called AND pronamespace = 'freshet'::regnamespace AND prosrc = body) THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION freshet.%1$I(key text) RETURNS boolean LANGUAGE plpgsql STABLE AS %2$L;
      GRANT EXECUTE ON FUNCTION freshet.%1$I(text) TO PUBLIC', called, body);
  END IF;
  RETURN format('freshet.%I', called);
END
$$;

-- freshet.check_key(key) fails for another shard's key. It is true only of a key that is well spelled.
DO $$
DECLARE
  cached text;
BEGIN
  -- A migration cannot see this set-up before it commits, so no key may change from here until then.
  FOR cached IN SELECT format('%I.%I', schema, name) FROM freshet.keys JOIN pg_class c ON c.oid = relation WHERE relkind IN ('r', 'p') LOOP
    EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE', cached);
  END LOOP;
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.check_key(key text) RETURNS boolean LANGUAGE sql STABLE RETURN %s', coalesce((
    SELECT 'CASE split_part(key, '':'', 1) ' || string_agg(format('WHEN %L THEN %s(key) ', prefix, freshet.compile_key_check(prefix)), '' ORDER BY prefix) || 'END'
    FROM freshet.tables), 'false'));
END
$$;

-- Lets the cache's role read what it caches of a table.
CREATE OR REPLACE FUNCTION freshet.grant_reads(k freshet.keys) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_schema_privilege(k.reader, k.schema, 'USAGE') THEN
    EXECUTE format('GRANT USAGE ON SCHEMA %I TO %I', k.schema, k.reader);
  END IF;
  -- The system columns tell a fill which partition a row is in, and whether a write to it is under way.
  EXECUTE format('GRANT SELECT %s ON %s TO %I', (
    SELECT '(' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute
    WHERE attrelid = k.relation AND k.columns IS NOT NULL AND attname = ANY (k.columns || freshet.selectors(k) || '{tableoid, xmin, xmax}')),
    k.relation::regclass, k.reader);
END
$$;

-- Raises a serialization failure if a set-up has run since this transaction's snapshot, which may then have other tables or an old routing.
CREATE OR REPLACE FUNCTION freshet.require_present_routing() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM FROM freshet.tables FOR KEY SHARE SKIP LOCKED;
  RAISE SQLSTATE 'FR000'; -- so that no set-up waits for those locks
EXCEPTION WHEN SQLSTATE 'FR000' THEN
  RETURN;
END
$$;

-- Makes the publication hold the tables that now have the cached tables' names, if it can do so
-- without harm, and no others. Any change to it costs a refill, so what is right is left alone.
-- Where there is no event trigger, a migration calls this with no argument, which also mends the interlock's triggers.
CREATE OR REPLACE FUNCTION freshet.publish(among oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  publication oid := (SELECT oid FROM pg_publication WHERE pubname = 'freshet' AND NOT puballtables);
  wanted      oid[];
  surplus     regclass;
  k           freshet.keys;
BEGIN
  PERFORM freshet.require_present_routing() WHERE freshet.keeps_snapshot();
  IF among IS NULL THEN
    PERFORM freshet.mend(NULL, false);
  END IF;
  PERFORM freshet.compile_key_check(prefix) FROM freshet.keys WHERE among IS NULL OR relation = ANY (among);
  PERFORM freshet.pass_identity_down(relation) FROM freshet.keys
  WHERE freshet.lookups() ? prefix AND (among IS NULL OR relation = ANY (among)) GROUP BY relation;
  IF publication IS NULL THEN
    RETURN;
  END IF;
  wanted := ARRAY(SELECT relation FROM freshet.keys
    WHERE CASE WHEN among IS NULL OR relation = ANY (among) THEN freshet.unpublishable(relation) IS NULL END);
  FOR surplus IN
    SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication AND (among IS NULL OR ARRAY[prrelid, pg_partition_root(prrelid)] && among)
      AND (prrelid <> ALL (wanted) OR prqual IS NOT NULL OR prattrs IS NOT NULL)
  LOOP
    -- Each change calls this function again, through the event trigger.
    CONTINUE WHEN NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = publication AND prrelid = surplus);
    EXECUTE format('ALTER PUBLICATION freshet DROP TABLE ONLY %s', surplus);
    IF freshet.unpublishable(surplus) IS NOT NULL THEN
      RAISE WARNING 'Freshet has stopped caching %, so that its updates go on working: %', surplus, freshet.unpublishable(surplus);
    ELSIF pg_partition_root(surplus) <> surplus THEN
      RAISE WARNING 'publication freshet lists no partition by itself, so % has been taken out', surplus;
    END IF;
  END LOOP;
  PERFORM freshet.warn_of_columns(t) FROM freshet.keys t WHERE relation = ANY (wanted);
  -- A grant belongs to a column, so one that this transaction has given a cached column's name, or put in the key, has none yet.
  PERFORM freshet.grant_reads(t) FROM freshet.keys t
  WHERE relation = ANY (wanted) AND EXISTS (SELECT FROM pg_attribute a
    WHERE attrelid = relation AND t.columns IS NOT NULL AND attname = ANY (t.columns || freshet.selectors(t))
      AND (age(a.xmin) <= 0 OR EXISTS (SELECT FROM pg_constraint c WHERE conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey) AND age(c.xmin) <= 0))
      AND NOT has_column_privilege(reader, attrelid, attnum, 'SELECT'));
  wanted := ARRAY(SELECT unnest(wanted) EXCEPT SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication);
  FOR k IN SELECT * FROM freshet.keys WHERE relation = ANY (wanted) LOOP
    PERFORM freshet.grant_reads(k);
    IF NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = publication AND prrelid = k.relation) THEN
      EXECUTE format('ALTER PUBLICATION freshet ADD TABLE ONLY %s', k.relation::regclass);
    END IF;
  END LOOP;
END
$$;

-- A dump or a migration that adds a table to the publication would fail if the trigger below had just done so. This takes the table
-- out first. It has only the query's text to go by, so that trigger puts back whatever the command does not.
CREATE OR REPLACE FUNCTION freshet.make_way() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  -- A query may have several such commands, so the session counts them.
  counted text[] := string_to_array(current_setting('freshet.altered', true), ' ');
  query   text   := extract(epoch FROM statement_timestamp());
  nth     integer := CASE WHEN counted[1] = query THEN counted[2]::integer + 1 ELSE 1 END;
  added   text;
  callers text;
  named   oid[];
BEGIN
  GET DIAGNOSTICS callers = PG_CONTEXT;
  IF regexp_count(callers, 'freshet\.(publish|make_way)\(') > 1 OR NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A') THEN
    RETURN;
  END IF;
  PERFORM set_config('freshet.altered', query || ' ' || nth, false);
  added := substring(regexp_substr(regexp_replace(current_query(), '--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/', ' ', 'g'), '\malter\s+publication\M[^;]*', 1, nth, 'i')
    FROM '(?i)^alter\s+publication\s*"?freshet\M"?\s*add\M(.*)');
  named := ARRAY(SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = 'freshet' AND prrelid IN (SELECT relation FROM freshet.keys) AND EXISTS (
      SELECT FROM regexp_matches(added, '"((?:[^"]|"")+)"|([\w$]+)', 'g') word WHERE relname = coalesce(replace(word[1], '""', '"'), lower(word[2]))));
  IF named <> '{}' THEN
    EXECUTE 'ALTER PUBLICATION freshet DROP TABLE ONLY ' || array_to_string(named::regclass[], ', ONLY ');
    PERFORM set_config('freshet.made_way', named::text, true);
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Freshet could not make way in its publication: %', SQLERRM;
END
$$;

-- Keeps the publication and the triggers right in the transaction that changes a table.
-- It fails a migration only for the interlock's conditions, an outdated snapshot, or a replica identity that would stop updates.
CREATE OR REPLACE FUNCTION freshet.follow_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  changed oid[];
BEGIN
  IF current_setting('freshet.mending', true) = 'on' AND TG_TAG <> 'ALTER PUBLICATION' THEN
    RETURN;
  -- An application may make and drop a temporary table for each job.
  ELSIF TG_TAG IN ('CREATE TABLE', 'ALTER TABLE') THEN
    IF NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
      RETURN;
    END IF;
  ELSIF TG_TAG = 'DROP TABLE' AND current_setting('freshet.dropped_temporary', true) = 'on' THEN
    RETURN;
  END IF;
  changed := ARRAY(
    SELECT unnest(ARRAY[objid, pg_partition_root(objid)]) FROM pg_event_trigger_ddl_commands()
    WHERE classid = 'pg_class'::regclass AND schema_name NOT IN ('pg_temp', 'freshet')
    UNION
    -- A command that reaches down to a table's descendants names only that table.
    (WITH RECURSIVE lineage(relation, ancestor) AS (
        SELECT relation, relation FROM freshet.keys WHERE TG_TAG IN ('ALTER TABLE', 'ALTER FOREIGN TABLE')
        UNION
        SELECT relation, inhparent FROM lineage JOIN pg_inherits ON inhrelid = ancestor)
      SELECT relation FROM lineage JOIN pg_event_trigger_ddl_commands() ON classid = 'pg_class'::regclass AND objid = ancestor)
    UNION
    SELECT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON relnamespace = objid WHERE classid = 'pg_namespace'::regclass
    UNION
    -- Citus's alter_table_set_access_method makes a new table, and puts it in the publications of the old.
    SELECT prrelid FROM pg_event_trigger_ddl_commands() JOIN pg_publication_rel r ON r.tableoid = classid AND r.oid = objid
    WHERE prrelid IN (SELECT relation FROM freshet.keys) AND freshet.unpublishable(prrelid) IS NOT NULL
    UNION
    -- A partition that is listed by itself can have a filter, which may hide writes and then go without a trace.
    SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    WHERE TG_TAG = 'ALTER PUBLICATION' AND pubname = 'freshet' AND pg_partition_root(prrelid) <> prrelid
      AND prrelid NOT IN (SELECT relation FROM freshet.keys)
    UNION
    -- A drop is not among the commands, and may have been of the partition that kept a table out.
    SELECT c.oid FROM freshet.tables t JOIN pg_class c ON relname = t.name AND relnamespace = to_regnamespace(quote_ident(t.schema))
    WHERE starts_with(TG_TAG, 'DROP') AND relkind = 'p'
      AND c.oid NOT IN (SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = 'freshet')
    UNION
    -- Any other drop, also of a type's attribute, may have taken a key's column with it.
    SELECT relation FROM freshet.keys WHERE starts_with(TG_TAG, 'DROP') AND TG_TAG <> 'DROP TABLE' OR TG_TAG = 'ALTER TYPE'
    UNION
    SELECT unnest(nullif(current_setting('freshet.made_way', true), '')::oid[]));
  PERFORM set_config('freshet.made_way', '', true);
  changed := array_remove(changed, NULL);
  IF TG_TAG <> 'ALTER PUBLICATION' AND NOT starts_with(TG_TAG, 'DROP') THEN
    PERFORM freshet.follow_tables(changed, TG_TAG);
  END IF;
  IF changed <> '{}' THEN
    PERFORM freshet.publish(changed);
    PERFORM freshet.refuse_conflicting_identity() WHERE TG_TAG = 'ALTER TABLE';
  END IF;
EXCEPTION
  WHEN read_only_sql_transaction OR serialization_failure OR invalid_column_reference OR SQLSTATE 'FR003' THEN
    RAISE;
  WHEN OTHERS THEN
    RAISE WARNING 'Freshet could not bring its publication up to date: %; run freshet doctor', SQLERRM;
END
$$;

DO $$
DECLARE
  -- From 18 on, a table with a generated column in its replica identity needs that published.
  generated boolean := current_setting('server_version_num')::integer >= 180000;
  options   text := 'publish = ''insert, update, delete, truncate''' || CASE WHEN generated THEN ', publish_generated_columns = stored' ELSE '' END;
  pub       pg_publication;
  via_root  boolean;
BEGIN
  SELECT * INTO pub FROM pg_publication WHERE pubname = 'freshet';
  IF NOT FOUND THEN
    EXECUTE format('CREATE PUBLICATION freshet WITH (%s)', options);
    SELECT * INTO pub FROM pg_publication WHERE pubname = 'freshet';
  ELSIF pub.puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = pub.oid) THEN
    RAISE 'publication freshet covers whole schemas; run DROP PUBLICATION freshet, then this script again';
  END IF;
  PERFORM freshet.publish();
  PERFORM freshet.grant_reads(k) FROM freshet.keys k;

  BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND 'DROP INDEX' = ANY (evttags)) THEN
      DROP EVENT TRIGGER IF EXISTS freshet;
      CREATE EVENT TRIGGER freshet ON ddl_command_end WHEN TAG IN ('ALTER TABLE', 'ALTER FOREIGN TABLE', 'CREATE TABLE', 'ALTER SCHEMA', 'ALTER TYPE', 'ALTER PUBLICATION',
        'CREATE TRIGGER', 'DROP TABLE', 'DROP INDEX', 'DROP SCHEMA', 'DROP OWNED', 'DROP EXTENSION', 'DROP ACCESS METHOD', 'DROP DOMAIN', 'DROP TYPE', 'DROP COLLATION', 'DROP FUNCTION', 'DROP ROUTINE')
        EXECUTE FUNCTION freshet.follow_ddl();
      ALTER EVENT TRIGGER freshet ENABLE ALWAYS; -- also with session_replication_role = replica, as some migrations run
    END IF;
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet_lift' AND 'DROP INDEX' = ANY (evttags)) THEN
      DROP EVENT TRIGGER IF EXISTS freshet_lift;
      CREATE EVENT TRIGGER freshet_lift ON ddl_command_start WHEN TAG IN ('ALTER TABLE', 'CREATE TRIGGER', 'DROP INDEX') EXECUTE FUNCTION freshet.lift_triggers();
      ALTER EVENT TRIGGER freshet_lift ENABLE ALWAYS;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet_drop') THEN
      CREATE EVENT TRIGGER freshet_drop ON sql_drop EXECUTE FUNCTION freshet.follow_drop();
      ALTER EVENT TRIGGER freshet_drop ENABLE ALWAYS;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet_make_way') THEN
      CREATE EVENT TRIGGER freshet_make_way ON ddl_command_start WHEN TAG IN ('ALTER PUBLICATION') EXECUTE FUNCTION freshet.make_way();
      ALTER EVENT TRIGGER freshet_make_way ENABLE ALWAYS;
    END IF;
  EXCEPTION WHEN insufficient_privilege THEN
    RAISE WARNING 'this role may not create an event trigger; end each migration of a cached table with SELECT freshet.publish()';
  END;

  -- Only the event trigger keeps row filters off partitions, where one can hide writes and then go without a trace.
  -- PostgreSQL ignores those if it publishes a partition's changes as the parent's, but each then costs a fill.
  via_root := NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A');
  IF NOT (pub.pubinsert AND pub.pubupdate AND pub.pubdelete AND pub.pubtruncate AND pub.pubviaroot = via_root
      AND (NOT generated OR to_jsonb(pub)->>'pubgencols' = 's')) THEN
    EXECUTE format('ALTER PUBLICATION freshet SET (%s, publish_via_partition_root = %s)', options, via_root::text);
  END IF;
END
$$;

-- The connected standbys. A role without pg_read_all_stats sees no position, so to it every physical
-- stream is one, unless its name says otherwise. The list is as old as the transaction's view of the statistics.
CREATE OR REPLACE FUNCTION freshet.standbys() RETURNS TABLE (name text, flushed pg_lsn, hidden boolean)
LANGUAGE sql STABLE AS $$
  SELECT lower(r.application_name), flush_lsn, r.state IS NULL
  FROM pg_catalog.pg_stat_replication r JOIN pg_catalog.pg_stat_activity a USING (pid)
  WHERE a.datid IS NULL AND (replay_lsn IS NOT NULL OR r.state IS NULL AND NOT starts_with(r.application_name, 'freshet:')
    AND r.application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal', 'barman_streaming_backup'))
$$;

-- How many standbys a move waits for, unless the session says otherwise. Those that are not members
-- count too, since nothing tells them apart, and one would otherwise stand in for a member that is down.
-- Under Patroni they change with no set-up, and each has a slot on the primary, also while it is down.
DO $$
DECLARE
  setup jsonb := current_setting('freshet.setup');
  slots CONSTANT text := $q$(SELECT nullif(count(*), 0)::integer FROM pg_catalog.pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary
    AND slot_name !~ '^freshet_[0-9]+_directory_')$q$;
BEGIN
  PERFORM pg_stat_clear_snapshot();
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.replicas() RETURNS integer LANGUAGE sql RETURN coalesce(%s, %s)',
    CASE WHEN (setup->'patroni')::boolean THEN slots ELSE 'NULL' END,
    greatest((setup->'replicas')::integer, (SELECT count(*) FROM freshet.standbys())));
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.members() RETURNS text[] LANGUAGE sql RETURN %L::text[]',
    ARRAY(SELECT lower(jsonb_array_elements_text(setup->'members'))));
END
$$;

-- The receivers of this server's log. A logical stream or a backup cannot be promoted, but can acknowledge a commit.
CREATE OR REPLACE FUNCTION freshet.receivers() RETURNS TABLE (flushed pg_lsn, synchronous boolean, promotable boolean)
LANGUAGE sql STABLE AS $$
  SELECT flush_lsn, sync_state IN ('sync', 'quorum'),
    replay_lsn IS NOT NULL AND NOT EXISTS (SELECT FROM pg_catalog.pg_get_replication_slots() WHERE active_pid = pid AND slot_type = 'logical')
  FROM pg_catalog.pg_stat_get_wal_senders()
$$;

-- How many standbys a commit waits for: "ANY 2 (a, b, c)" is two, and a plain list one. The commonest lists are spared the regular expression.
CREATE OR REPLACE FUNCTION freshet.awaited() RETURNS integer LANGUAGE sql STABLE
  RETURN coalesce(CASE WHEN current_setting('synchronous_standby_names') ^@ ANY ('{"ANY 1 (", "FIRST 1 ("}') THEN 1 END,
    substring(lower(current_setting('synchronous_standby_names')) FROM '^\s*(?:any|first)?\s*([0-9]+)\s*[(]')::integer,
    (current_setting('synchronous_standby_names') <> '')::integer);

-- Whether the shard is declared with acks: quorum, and its settings bear that out, as the nodes check them.
CREATE OR REPLACE FUNCTION freshet.has_quorum() RETURNS boolean LANGUAGE sql STABLE
  RETURN (SELECT quorum FROM freshet.shard) AND freshet.awaited() > 0
    AND (SELECT reset_val IN ('on', 'remote_apply') FROM pg_settings WHERE name = 'synchronous_commit')
    AND freshet.members() @> ARRAY(SELECT coalesce(replace(name[1], '""', '"'), name[2]) FROM regexp_matches(
      regexp_replace(lower(current_setting('synchronous_standby_names')), '^\s*(?:any|first)?\s*[0-9]+\s*[(]', ''),
      '"((?:[^"]|"")*)"|([^\s,()"]+)', 'g') AS name);

-- Whether this session has found that commits wait for its synchronous_standby_names. The setting does not show that:
--  1. The list is empty, and a fast checkpoint begins.
--  2. The list is set, and every session and sender has it at once.
--  3. Commits go by a flag that only the checkpointer sets, which reads no settings until it has finished.
CREATE OR REPLACE FUNCTION freshet.knows_commits_wait() RETURNS boolean LANGUAGE sql STABLE
  RETURN pg_conf_load_time() <= pg_postmaster_start_time() OR (current_setting('freshet.commits_wait', true) = pg_conf_load_time()::text) IS TRUE;

-- Looks for evidence that commits from now on wait, and keeps it for the session until the next reload. Nodes go by the same evidence.
CREATE OR REPLACE FUNCTION freshet.learn_commits_wait() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF freshet.knows_commits_wait() THEN
    RETURN true;
  ELSIF freshet.commit_waits() THEN
    PERFORM set_config('freshet.commits_wait', pg_conf_load_time()::text, false);
  END IF;
  RETURN freshet.knows_commits_wait();
END
$$;

-- Waits until the synchronous standbys hold the log up to a position. A commit that returns does not show that: its wait
-- may have been cancelled, turned off by SET LOCAL, or ended by a setting that its session has yet to load.
CREATE OR REPLACE FUNCTION freshet.await_quorum(target pg_lsn) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  deadline timestamptz;
  needed   integer := freshet.awaited();
  holding  integer;
BEGIN
  LOOP
    PERFORM FROM freshet.receivers() WHERE synchronous AND promotable AND flushed >= target;
    GET DIAGNOSTICS holding := ROW_COUNT;
    EXIT WHEN FOUND AND holding >= needed;
    IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
      RAISE 'no token: the role that ran the set-up cannot see whether the replicas hold the log; run GRANT pg_read_all_stats TO %', quote_ident(current_user)
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF clock_timestamp() > deadline THEN
      RETURN false;
    ELSIF deadline IS NULL THEN
      -- There is time for it now. It spares the session's next tokens this wait.
      PERFORM freshet.learn_commits_wait();
      deadline := clock_timestamp() + interval '10 s';
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN true;
END
$$;

-- Where the last record ends. The insert position skips the header of a page or a file that has no record yet.
CREATE OR REPLACE FUNCTION freshet.log_end() RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  inserted pg_lsn  := pg_current_wal_insert_lsn();
  place    integer := (pg_walfile_name_offset(inserted)).file_offset;
BEGIN
  RETURN inserted - CASE WHEN place = 40 THEN 40 WHEN place % current_setting('wal_block_size')::integer = 24 THEN 24 ELSE 0 END;
END
$$;

-- Waits until the commits so far are on this server's disk, also those with synchronous_commit off. It takes no transaction id.
CREATE OR REPLACE FUNCTION freshet.await_disk() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  target  pg_lsn      := freshet.log_end();
  began   timestamptz := clock_timestamp();
  page    integer     := current_setting('wal_block_size');
  filled  pg_lsn      := target + (page - (target - '0/0') % page) % page;  -- the end of the target's page
BEGIN
  WHILE pg_current_wal_flush_lsn() < target LOOP
    -- The log's end may be no commit, which nothing flushes on a quiet server.
    IF clock_timestamp() < began + interval '5 ms' THEN
      NULL;
    ELSIF current_setting('server_version_num')::integer >= 170000 THEN
      PERFORM pg_logical_emit_message(false, 'freshet', '', true);
      CONTINUE;
    -- Before that version only the WAL writer can be made to. It flushes every full page, and when idle looks every 25 rounds.
    ELSIF pg_current_wal_insert_lsn() < filled THEN
      PERFORM pg_logical_emit_message(false, 'freshet', repeat(' ', (filled - target)::integer));
    ELSIF clock_timestamp() > began + interval '10 s' + 25 * current_setting('wal_writer_delay')::interval THEN
      RAISE 'no token: the WAL writer has not flushed the log, so a crash could undo the commit; call again when it has'
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
END
$$;

-- Flushes the whole log in the middle of a writing transaction, and returns where it ended. To create an unlogged
-- sequence writes its first page out, and so the log before it. No function does that before PostgreSQL 17.
-- The sequence is rolled back, since a promotion can leave one unreadable, and an event trigger may forbid a drop. Callers hold the lock of begin_move.
DROP SEQUENCE IF EXISTS freshet.flusher;
CREATE OR REPLACE FUNCTION freshet.flush_log() RETURNS pg_lsn
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  inserted pg_lsn := pg_current_wal_insert_lsn();
BEGIN
  CREATE UNLOGGED SEQUENCE freshet.flusher;
  RAISE SQLSTATE 'FR000';
EXCEPTION WHEN SQLSTATE 'FR000' THEN
  RETURN inserted;
END
$$;

-- The replicas that may be promoted, if the session names them. The shard does not know who is marked out.
CREATE OR REPLACE FUNCTION freshet.in_service() RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT DISTINCT lower(btrim(name))
    FROM string_to_table(current_setting('freshet.in_service', true), ',') name WHERE btrim(name) <> '');

-- Whether a release may count on its commit's wait for a quorum. A copy never may: if a member that is marked
-- out answers and a failover follows, an undone release only stops reads, but an undone copy loses rows.
CREATE OR REPLACE FUNCTION freshet.quorum_keeps_release() RETURNS boolean LANGUAGE sql
  RETURN freshet.in_service() = '{}' AND freshet.has_quorum() AND freshet.learn_commits_wait()
    AND (SELECT count(*) FROM freshet.receivers() WHERE synchronous AND promotable) >= freshet.awaited();

-- Waits until no promotion could lose what has been committed so far, durably or not. Returns whether one could
-- still lose this transaction once it commits. A quorum is not enough, since a member that is marked out may be part of it.
CREATE OR REPLACE FUNCTION freshet.await_replicas() RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  target   pg_lsn      := freshet.flush_log();
  deadline timestamptz := clock_timestamp() + interval '10 s';
  named    text[]      := freshet.in_service();
  expected integer     := coalesce(nullif(cardinality(named), 0), nullif(current_setting('freshet.replicas', true), '')::integer, freshet.replicas());
  remedy   CONSTANT text := 'SET freshet.in_service to the application_name of every replica that may be promoted, with commas between.';
  holding  integer;
  needed   integer;
  mixed    boolean;
  blind    boolean;
  lacking  text;
BEGIN
  IF 'walreceiver' = ANY (named) THEN
    RAISE 'any standby may be called walreceiver; give each its own application_name in primary_conninfo'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF named = '{}' AND expected <> 0 AND expected < freshet.replicas() THEN
    RAISE 'freshet.replicas does not say which % of the % replicas count, so one that is marked out could answer for another', expected, freshet.replicas()
      USING ERRCODE = 'object_not_in_prerequisite_state', HINT = remedy;
  END IF;
  LOOP
    PERFORM pg_stat_clear_snapshot();
    SELECT count(*) FILTER (WHERE promotable AND flushed >= target), greatest(count(*) FILTER (WHERE promotable AND named = '{}'), expected),
      count(*) FILTER (WHERE synchronous <> promotable) > 0 INTO holding, needed, mixed FROM freshet.receivers();
    -- Under a quorum the members are known by name, so no other standby can stand in for one.
    IF named = '{}' AND expected <> 0 AND freshet.has_quorum() THEN
      holding := least(holding, needed - (cardinality(freshet.members()) - 1)
        + (SELECT count(DISTINCT name) FROM freshet.standbys() WHERE flushed >= target AND name = ANY (freshet.members())));
    END IF;
    blind := EXISTS (SELECT FROM freshet.standbys() WHERE hidden);
    lacking := (SELECT min(n) FROM unnest(named) n WHERE n NOT IN (SELECT name FROM freshet.standbys() WHERE flushed >= target));
    IF holding >= needed AND NOT blind AND lacking IS NULL THEN
      -- The commit needs no help if it waits for them all, and nothing else can answer for one.
      RETURN needed > 0 AND (freshet.awaited() < needed OR mixed OR named <> '{}' OR NOT freshet.learn_commits_wait());
    ELSIF clock_timestamp() <= deadline THEN
      PERFORM pg_sleep(0.005);
    ELSIF blind THEN
      RAISE 'this role cannot see whether the standbys hold this shard''s log; call again after GRANT pg_read_all_stats TO %', quote_ident(current_user)
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF lacking IS NOT NULL THEN
      RAISE 'no standby with the application_name % holds this shard''s log, so a failover could undo the move; call again when it does', lacking
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSE
      RAISE 'only % of % replicas hold this shard''s log, so a failover could undo the move; call again when they all do', holding, needed
        USING ERRCODE = 'object_not_in_prerequisite_state',
          HINT = 'If one is marked out or will not be promoted, ' || remedy || ' If none may be, SET freshet.replicas = 0.';
    END IF;
  END LOOP;
END
$$;

-- How far each receiver has confirmed this server's log, and whether commits pass it over, as they do one that is catching up.
-- The nodes' role cannot see that by itself. It is empty unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.confirmations() RETURNS TABLE (pid integer, flushed pg_lsn, passed_over boolean)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT pid, flush_lsn, flush_lsn IS NULL OR state NOT IN ('streaming', 'stopping') FROM pg_stat_get_wal_senders() WHERE state IS NOT NULL
$$;
GRANT EXECUTE ON FUNCTION freshet.confirmations() TO PUBLIC;

-- How often Linux has taken a process off its CPU, or NULL unless the process sleeps with no signal pending. One that is stopped does not sleep.
CREATE OR REPLACE FUNCTION freshet.sleep_count(pid integer) RETURNS text[] LANGUAGE sql
  RETURN regexp_match(pg_read_file('/proc/' || pid::text || '/status', 0, 65536, true),
    $re$\nState:\tS .*\nSigPnd:\t0+\nShdPnd:\t0+\n.*\nvoluntary_ctxt_switches:\t(\d+)\nnonvoluntary_ctxt_switches:\t(\d+)$re$);

-- Whether the checkpointer is seen to have finished this session's last reload. It takes Linux, and a superuser's rights.
--  1. The postmaster sleeps, so it has passed the reload on to all its children, and not only to this one.
--  2. The checkpointer sleeps on its latch, which it does only with no reload left to do. Its wait event alone would be the same if it were stopped.
CREATE OR REPLACE FUNCTION freshet.checkpointer_rests() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  family       integer[];  -- this process and the postmaster
  checkpointer integer;
  sleeps       text[];
  on_latch     boolean;
BEGIN
  -- At those levels the postmaster logs each signal, and so can sleep between two.
  IF NOT has_function_privilege('pg_read_file(text, bigint, bigint, boolean)', 'EXECUTE') OR current_setting('log_min_messages') ~ 'debug[3-5]' THEN
    RETURN false;
  END IF;
  family := regexp_match(pg_read_file('/proc/self/status', 0, 65536, true), $re$\nPid:\t(\d+)\nPPid:\t(\d+)$re$);
  IF family[1] IS DISTINCT FROM pg_backend_pid() OR freshet.sleep_count(family[2]) IS NULL THEN
    RETURN false;
  END IF;
  checkpointer := (SELECT pid FROM pg_stat_get_activity(NULL) WHERE backend_type = 'checkpointer');
  sleeps := freshet.sleep_count(checkpointer);
  on_latch := EXISTS (SELECT FROM pg_stat_get_activity(checkpointer) WHERE wait_event IN ('CheckpointerMain', 'CheckpointWriteDelay'));
  RETURN (on_latch AND sleeps = freshet.sleep_count(checkpointer)) IS TRUE;
EXCEPTION WHEN insufficient_privilege OR undefined_file THEN
  RETURN false;
END
$$;

-- The little-endian integer at an offset.
CREATE OR REPLACE FUNCTION freshet.integer_at(bytes bytea, start integer) RETURNS integer LANGUAGE sql IMMUTABLE
  RETURN get_byte(bytes, start) | (get_byte(bytes, start + 1) << 8) | (get_byte(bytes, start + 2) << 16) | (get_byte(bytes, start + 3) << 24);

-- The flag that commits go by, or NULL if it cannot be read. No query shows it, so this reads WalSndCtl->sync_standbys_status
-- in the session's own view of shared memory. It takes Linux, a superuser's rights, and a major version whose layout is known.
-- The pids of the postmaster and the senders must be where that layout has them. A wrong address gives an error, not a crash.
CREATE OR REPLACE FUNCTION freshet.wait_flag() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  major        CONSTANT integer := current_setting('server_version_num')::integer / 10000;
  creator_at   CONSTANT integer := 4;  -- in PGShmemHeader
  status_at    CONSTANT integer := 72; -- in WalSndCtlData, as is the next
  senders_at   CONSTANT integer := CASE WHEN major = 16 THEN 104 WHEN major IN (17, 18) THEN 112 END;
  without_list CONSTANT integer := 1;  -- SYNC_STANDBY_INIT
  with_list    CONSTANT integer := 3;  -- and SYNC_STANDBY_DEFINED
  postmaster   integer;
  segment      bigint;
  control      bytea;
  pids         integer[];
BEGIN
  IF senders_at IS NULL OR version() !~ '64-bit' THEN
    RETURN NULL;
  END IF;
  postmaster := substring(pg_read_file('/proc/self/status') FROM $re$\nPPid:\t(\d+)$re$);
  segment := '0x' || substring(encode(pg_read_binary_file('/proc/self/maps'), 'escape') FROM $re$(?n)^(\w+)-\w+ rw-s .* /(?:dev/zero|anon_hugepage)$re$);
  IF freshet.integer_at(pg_read_binary_file('/proc/self/mem', segment, creator_at + 4), creator_at) IS DISTINCT FROM postmaster THEN
    RETURN NULL;
  END IF;
  control := (SELECT pg_read_binary_file('/proc/self/mem', segment + off, size) FROM pg_shmem_allocations WHERE name = 'Wal Sender Ctl');
  pids := ARRAY(SELECT freshet.integer_at(control, start)
    FROM generate_series(senders_at, length(control) - 1, (length(control) - senders_at) / current_setting('max_wal_senders')::integer) start);
  IF (pids @> (SELECT array_agg(pid) FROM pg_stat_get_wal_senders())) IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  RETURN CASE get_byte(control, status_at) WHEN with_list THEN true WHEN without_list THEN false END;
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END
$$;

-- Whether every process that has finished this session's last reload must have found the same list. Files are dated to the second,
-- by a clock that can be a tick behind. One from the reload's own second may have been changed since, and changed back.
CREATE OR REPLACE FUNCTION freshet.list_predates_reload() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT source = 'command line' FROM pg_settings WHERE name = 'synchronous_standby_names') OR (
    WITH line AS MATERIALIZED (SELECT * FROM pg_file_settings)
    SELECT (SELECT setting <> '' FROM line WHERE lower(name) = 'synchronous_standby_names' ORDER BY seqno DESC LIMIT 1)
      AND bool_and((pg_stat_file(sourcefile)).modification < date_trunc('second', pg_conf_load_time() - interval '10 ms'))
    FROM (SELECT sourcefile FROM line UNION SELECT 'postgresql.auto.conf') file) IS TRUE;
EXCEPTION WHEN insufficient_privilege OR undefined_file THEN
  RETURN false;
END
$$;

-- Whether synchronous_standby_names is seen to have taken effect, so that commits wait for a replica until the next reload.
-- The checkpointer must have finished the last one, and have found a list. Neither shows the other:
--  1. Sessions reload, and have a list. The checkpointer is slow, and commits still wait by the list before.
--  2. ALTER SYSTEM empties the list, with no reload. The checkpointer reads that, and commits stop waiting.
--  3. ALTER SYSTEM puts the list back, and a checkpoint runs.
CREATE OR REPLACE FUNCTION freshet.commit_waits() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  begun_by timestamptz; -- of a checkpoint that began after the reload
BEGIN
  IF has_function_privilege('pg_control_checkpoint()', 'EXECUTE') THEN
    begun_by := (SELECT checkpoint_time + interval '1 s' FROM pg_control_checkpoint() WHERE checkpoint_time > pg_conf_load_time() AND checkpoint_time <= clock_timestamp());
  END IF;
  IF begun_by IS NULL AND NOT freshet.checkpointer_rests() THEN
    RETURN false;
  END IF;
  RETURN coalesce(freshet.wait_flag(), freshet.list_predates_reload()
    OR EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'IPC' AND wait_event = 'SyncRep' AND query_start > begun_by));
END
$$;

-- The backends that are seen not to be between logging a commit in this database and showing it. Zero stands for all prepared transactions.
-- No commit waits there for its client's input, a lock or a table's page. A backend that waits for nothing may have stalled anywhere.
-- Unless its owner has pg_read_all_stats, it sees the waits only of that role's sessions.
CREATE OR REPLACE FUNCTION freshet.not_committing() RETURNS SETOF integer
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  WITH backend AS (
    SELECT pid, datid IS DISTINCT FROM (SELECT oid FROM pg_database WHERE datname = current_database()) OR pid = pg_backend_pid() OR wait_event = 'ClientRead' AS apart,
      wait_event_type = 'Lock' OR wait_event ~ '^(PgSleep$|VacuumDelay$|AioIoCompletion$|DataFile|Buf[Ff]ile)' AS working,
      -- It is not running COMMIT PREPARED, which drops files before it lets go. A subscription's worker does that with no query, and a long query is cut short.
      backend_type IN ('client backend', 'walsender', 'autovacuum worker', 'parallel worker') AND state <> 'disabled' AND query !~* '\mprepared\M'
        AND octet_length(query) < pg_size_bytes(current_setting('track_activity_query_size')) - 4 AS plain
    FROM pg_stat_get_activity(NULL))
  SELECT pid FROM backend WHERE apart OR working
  UNION ALL
  SELECT 0 WHERE NOT EXISTS (SELECT FROM backend WHERE (apart OR plain) IS NOT TRUE)
$$;

-- Whether a replica's replay is seen to wait between two records. All that the replica has shown then lies within its replay position.
-- The nodes' role cannot see that by itself. It is false unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.replay_rests() RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup'
    AND wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream', 'RestoreCommand', 'RecoveryPause', 'RecoveryApplyDelay'))
$$;
GRANT EXECUTE ON FUNCTION freshet.replay_rests() TO PUBLIC;

-- A time by which this primary had begun its timeline, as early as can be shown. Keepers tell by it a failover from a server that
-- was split off long ago. The history file takes a superuser. The WAL writer starts when recovery ends, and takes pg_read_all_stats.
-- Files and checkpoints are dated to the second.
CREATE OR REPLACE FUNCTION freshet.promoted_by() RETURNS timestamptz
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  written timestamptz;
BEGIN
  IF has_function_privilege('pg_stat_file(text, boolean)', 'EXECUTE') THEN
    written := (pg_stat_file(format('pg_wal/%s.history', upper(lpad(to_hex(freshet.wal_timeline()), 8, '0'))), true)).modification;
  END IF;
  RETURN least(clock_timestamp(), written + interval '1 s',
    (SELECT min(backend_start) FROM pg_stat_get_activity(NULL) WHERE backend_type = 'walwriter'),
    (SELECT checkpoint_time + interval '1 s' FROM pg_control_checkpoint() WHERE timeline_id = freshet.wal_timeline()));
END
$$;

-- Whether that time is the promotion's own, given where the timeline began. The WAL writer's is only if the server's last recovery ended there.
CREATE OR REPLACE FUNCTION freshet.dates_promotion(fork pg_lsn) RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
  RETURN has_function_privilege('pg_stat_file(text, boolean)', 'EXECUTE')
    OR pg_has_role('pg_read_all_stats', 'USAGE') AND (pg_last_wal_replay_lsn() <= fork) IS TRUE;

-- What keeps a write from committing behind its token.

-- Whether the client's whole query is a SELECT of the token, perhaps after a COMMIT. Nothing in it then runs after the call.
CREATE OR REPLACE FUNCTION freshet.called_alone() RETURNS boolean LANGUAGE sql STABLE
  RETURN regexp_replace(lower(current_query()), $re$"(\w+)"|"[^"]*"|'[^']*'|--[^\n\r]*|/\*(?:[^*]|\*+[^*/])*\*+/$re$, ' \1 ', 'g')
    ~ $re$(?x) ^\s* (?:commit\s*;\s*)? select\s+ (?:\*\s*from\s+)? freshet\s*\.\s*token\s*
      \( (?:[^();] | \( (?:[^();] | \( [^();]* \))* \))* \)
      (?:\s*::\s*text)? (?:\s*(?:as\s+)?\w+)? [\s;]*$ $re$;

-- The same with no regular expression, for a query whose only closing bracket is at its end. It is false of any other.
CREATE OR REPLACE FUNCTION freshet.called_plainly() RETURNS boolean LANGUAGE sql STABLE
  RETURN lower(current_query() COLLATE "C") ^@ ANY ('{"select freshet.token(", "commit; select freshet.token("}')
    AND rtrim(current_query(), ';') NOT LIKE '%)_%';

-- Raises an error if this transaction has written, or is about to. A statement locks its tables before it runs,
-- but gets a transaction id only with its first row, which for a data-modifying WITH may come last.
CREATE OR REPLACE FUNCTION freshet.refuse_writer() RETURNS void
LANGUAGE plpgsql SET jit = off AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL OR EXISTS (SELECT FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
      WHERE l.pid = pg_backend_pid() AND l.mode = 'RowExclusiveLock' AND c.relkind IN ('r', 'p', 'f', 'v') AND c.relnamespace <> 'pg_catalog'::regnamespace) THEN
    RAISE 'freshet.token was called in a statement or transaction that writes; call it after an explicit COMMIT, as a query of its own'
      USING ERRCODE = 'active_sql_transaction';
  END IF;
END
$$;

-- Keeps this transaction from committing a write. COMMIT runs the query of a cursor WITH HOLD, after any deferred
-- triggers. To make the transaction read-only would not do: that ends with a savepoint or an EXCEPTION block.
CREATE OR REPLACE FUNCTION freshet.forbid_writes() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM freshet.refuse_writer();
  IF current_setting('freshet.writes_forbidden', true) IS DISTINCT FROM 'on' THEN
    IF EXISTS (SELECT FROM pg_cursors WHERE name = 'freshet_token') THEN
      EXECUTE 'CLOSE freshet_token';
    END IF;
    EXECUTE 'DECLARE freshet_token NO SCROLL CURSOR WITH HOLD FOR SELECT freshet.refuse_writer() WHERE pg_current_xact_id_if_assigned() IS NOT NULL';
    SET LOCAL freshet.writes_forbidden = on;
  END IF;
END
$$;

-- The end of a whole record that is flushed, and is past all commits so far. A flush position at a page's end will not do for
-- a token: it may lie within a record, which a crash then discards with no write lost.
CREATE OR REPLACE FUNCTION freshet.flushed() RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  ended pg_lsn := pg_current_wal_flush_lsn();
BEGIN
  IF ended < pg_current_wal_insert_lsn() THEN
    ended := freshet.log_end();
    PERFORM freshet.await_disk();
  END IF;
  RETURN ended;
END
$$;

-- A digest of the servers' system identifier and the database's oid. It tells this database from one that it replaced, or was upgraded from.
CREATE OR REPLACE FUNCTION freshet.database_id() RETURNS numeric
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_function_privilege('pg_control_system'::regproc::oid, 'EXECUTE') THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT 100000 + (system_identifier + 11400714819323198485 * d.oid::bigint) % 18446744073709551616 % 79999
    FROM pg_control_system(), pg_database d WHERE datname = current_database());
END
$$;

-- What this server's tokens begin with, given freshet.compiled(). None of it changes while a session is on a primary, so the planner works it out once.
-- The server's start names its run, which tells this log from another with the same timeline. An open part is on timeline 0.
CREATE OR REPLACE FUNCTION freshet.token_head(shard jsonb, open boolean) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  epoch    bigint := shard->'epoch';
  timeline bigint := freshet.wal_timeline();
  run      bigint := 2147483648 + (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint % 1073741824 * 2;
BEGIN
  IF NOT EXISTS (SELECT FROM freshet.shard) THEN
    RAISE 'freshet.shard is empty; run the SQL of freshet setup' USING ERRCODE = 'no_data_found';
  END IF;
  RETURN format('f1.%s.%s.', shard->'id', CASE WHEN open THEN concat(epoch * 100000, '.', run)
    WHEN timeline >= 100000 THEN concat(epoch, '.', timeline)
    ELSE concat(coalesce(CASE WHEN epoch < 1000000000 THEN freshet.database_id() END, 0) * 100000000000000 + epoch * 100000 + timeline, '.', run + 1) END);
END
$$;

-- The badge, in the top 16 bits of a position.
CREATE OR REPLACE FUNCTION freshet.token_badge(shard jsonb) RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN coalesce(CASE WHEN freshet.wal_timeline() < 100000 THEN (shard->>'badge')::bigint << 48 END, 0);

-- The values of synchronous_commit under which a commit is less durable than a shard is declared to be.
CREATE OR REPLACE FUNCTION freshet.too_weak(shard jsonb) RETURNS text[] LANGUAGE sql IMMUTABLE
  RETURN CASE WHEN (shard->'quorum')::boolean THEN '{off, local, remote_write}'::text[] ELSE '{off}' END;

CREATE OR REPLACE FUNCTION freshet.refuse_weak_commit() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('synchronous_commit') = ANY (freshet.too_weak(freshet.compiled())) THEN
    RAISE 'no token: with synchronous_commit = %, a commit is less durable than this shard is declared to be; set it to on', current_setting('synchronous_commit')
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END
$$;

-- Makes a transaction that began earlier follow the moves and set-ups since, and is always true. A backend takes in invalidations
-- only with a lock that is new to its transaction. This takes one that no application holds, and gives it back.
CREATE OR REPLACE FUNCTION freshet.renew_plans() RETURNS boolean LANGUAGE sql
  RETURN pg_relation_is_updatable('pg_ts_template', false) >= 0;

-- Call this after COMMIT. Reads that carry the result see the commit, for the given keys or, with none, for the whole shard.
--
-- Every commit pays for this. The usual call reads no table, and reaches few expressions, since each transaction prepares those anew.
-- Each use of freshet.compiled() must stand here itself: a plan is renewed only for the functions that its own text names.
CREATE OR REPLACE FUNCTION freshet.token(VARIADIC keys text[] DEFAULT '{}') RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  -- The Go client has seen for itself how its commit ran and ended. It says so in its query.
  observed   boolean := current_query() ^@ 'SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */';
  -- So much of the log must be durable. A commit that logs nothing waits for no replica, although it may be a retry that has found its write done.
  target     pg_lsn;
  flushed    pg_lsn;
  unfinished boolean;  -- the transaction may yet commit a write
  whole      text;
  opened     text;
  token      text;
  key        text;
  widened    boolean;
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'freshet.token was called on a replica; call it on the connection that committed'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE 'freshet.token was called in a transaction that has written; call it after an explicit COMMIT'
      USING ERRCODE = 'active_sql_transaction';
  ELSIF observed THEN
    -- The client has noted its commit's synchronous_commit, and where the log ended just before. A commit that is too weak is not waited for.
    target := CASE WHEN NOT current_setting('freshet.commit', true) ^@ ANY (freshet.too_weak(freshet.compiled()))
      THEN nullif(split_part(current_setting('freshet.commit'), ' ', 2), '')::pg_lsn END;
  ELSE
    -- Only a simple query that began the transaction is sure to end it.
    unfinished := statement_timestamp() <> transaction_timestamp() AND freshet.renew_plans();
    IF freshet.called_plainly() THEN
      NULL; -- A driver without autocommit goes on from such a call to its next write, in the same transaction.
    ELSIF freshet.called_alone() IS NOT TRUE THEN
      PERFORM freshet.forbid_writes(), freshet.renew_plans();
      unfinished := false;
    END IF;
    IF current_setting('synchronous_commit') = ANY (freshet.too_weak(freshet.compiled())) THEN
      PERFORM freshet.refuse_weak_commit();
    END IF;
    target := pg_current_wal_insert_lsn();
  END IF;
  IF (freshet.compiled()->'quorum')::boolean AND current_setting('synchronous_standby_names') = '' THEN
    RAISE 'no token: this shard is declared with acks: quorum, but synchronous_standby_names is empty'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;

  flushed := pg_current_wal_flush_lsn();
  IF flushed < target OR (flushed - '0/0')::bigint % 8192 = 0 THEN
    flushed := freshet.flushed();
    -- One byte short of a page's end stands for a whole record that ends there. Nodes take the end itself for a record that may be torn.
    flushed := flushed - ((flushed - '0/0') % 8192 = 0)::integer;
    target := CASE WHEN target IS NOT NULL THEN flushed END;
  END IF;
  -- An observed commit is itself past the target, and may not have waited.
  IF (freshet.compiled()->'quorum')::boolean AND target IS NOT NULL
      AND NOT freshet.await_quorum((CASE WHEN observed AND freshet.knows_commits_wait() THEN target ELSE flushed END)) THEN
    RAISE 'no token: this shard is declared with acks: quorum, but too few synchronous replicas hold its log, so a failover could undo the commit'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;

  whole := freshet.token_head(freshet.compiled(), false)
    || to_hex((flushed - '0/0')::bigint | CASE WHEN flushed < '10000/0' THEN freshet.token_badge(freshet.compiled()) ELSE 0 END);
  FOREACH key IN ARRAY coalesce(keys, '{}') LOOP
    IF freshet.check_key(key) AND widened IS NULL AND octet_length(key) <= 96 AND (octet_length(token) > 512) IS NOT TRUE THEN
      token := concat_ws(',', token, whole || '.' || translate(encode(convert_to(key, 'UTF8'), 'base64'), E'+/=\n', '-_'));
    ELSE
      -- A token for a misspelled key would protect no read. Covering the whole shard is always right.
      widened := true;
    END IF;
  END LOOP;
  token := CASE WHEN widened IS NULL AND octet_length(token) <= 512 THEN token ELSE whole END;

  IF target IS NULL THEN
    -- Only now, so that the client also hears of a write to the wrong shard.
    PERFORM freshet.refuse_weak_commit();
  ELSIF unfinished THEN
    -- An open part covers all that is committed before it is first read with. Its position never comes,
    -- and differs from call to call, since nodes note when they first saw a part.
    opened := freshet.token_head(freshet.compiled(), true) || to_hex((1::bigint << 47) | (extract(epoch FROM clock_timestamp()) * 1000000)::bigint % (1::bigint << 47)
      | CASE WHEN flushed < '10000/0' THEN freshet.token_badge(freshet.compiled()) ELSE 0 END);
    token := token || ',' || CASE WHEN length(token) <= 250 THEN replace(token, whole, opened) ELSE opened END;
  END IF;
  RETURN token;
END
$$;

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
  PERFORM freshet.await_admission();
  -- A commit keeps such a lock until other sessions can see its changes to the catalog, which is not so of a row's.
  LOCK freshet.released IN EXCLUSIVE MODE;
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

-- The freshet.timeline() in which each bucket's copy began, or one from before that. A bucket with no row is in doubt, so the table
-- need not outlive a crash. Being unlogged, it is also unknown to subscribers.
CREATE UNLOGGED TABLE IF NOT EXISTS freshet.copies (
  bucket   integer PRIMARY KEY,
  timeline bigint,
  uncached bigint  -- the digest of the columns that are not cached, which spares a repeated release its scan
);
GRANT SELECT ON freshet.copies TO PUBLIC;
DO $$
DECLARE
  mover regrole;
BEGIN
  FOR mover IN SELECT grantee FROM pg_class, aclexplode(relacl) WHERE oid = 'freshet.released'::regclass AND privilege_type = 'UPDATE' AND grantee <> 0 LOOP
    EXECUTE format('GRANT INSERT, UPDATE ON freshet.copies TO %s', mover);
  END LOOP;
END
$$;
-- No copy is older than a shard's first set-up, unless that keeps rows for a move.
INSERT INTO freshet.copies SELECT bucket, freshet.timeline() FROM freshet.released
  WHERE current_setting('freshet.was_dormant')::boolean AND EXISTS (SELECT FROM freshet.confirmed WHERE writer = pg_current_xact_id()::xid) AND NOT freshet.is_mover()
  ON CONFLICT DO NOTHING;

-- Gives the mover's word that it will copy every row of some buckets after this call.
CREATE OR REPLACE FUNCTION freshet.begin_copy(buckets integer[]) RETURNS void
LANGUAGE plpgsql AS $$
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

-- The tables that a move reads, with all the columns that their entries depend on. One stands for all of its relation's look-ups,
-- since each would cost a scan while the buckets are closed.
CREATE OR REPLACE FUNCTION freshet.tables_to_move() RETURNS SETOF freshet.keys
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  k    freshet.keys;
  seen oid[] := '{}';
BEGIN
  FOR k IN SELECT * FROM freshet.keys WHERE names IS NOT NULL AND method <> 'whole' ORDER BY freshet.lookups() ? prefix, prefix COLLATE "C" LOOP
    CONTINUE WHEN freshet.lookups() ? k.prefix AND k.relation = ANY (seen);
    seen := seen || k.relation;
    SELECT CASE WHEN bool_and(c.columns IS NOT NULL) THEN array_agg(needed) END INTO k.columns
    FROM freshet.keys c, unnest(c.columns || freshet.selectors(c)) needed
    WHERE c.relation = k.relation AND (c.prefix = k.prefix OR freshet.lookups() ? c.prefix);
    RETURN NEXT k;
  END LOOP;
  SELECT * INTO k FROM freshet.keys WHERE freshet.lookups() ? prefix AND method <> 'whole' AND relation <> ALL (seen);
  IF FOUND THEN
    RAISE 'look-up % lacks a column of its key, so the rows of % are in no bucket; correct it, and run the set-up', k.prefix, k.relation::regclass;
  END IF;
END
$$;

-- What the cached tables hold in some buckets. It reads each table once, in full. Equal rows give
-- equal digests, whatever the order of a shard's columns and the session's settings.
-- Columns that are not cached may differ between shards, so they have a digest of their own. Generated ones are not copied.
CREATE OR REPLACE FUNCTION freshet.digests(buckets integer[], with_uncached boolean DEFAULT true)
RETURNS TABLE (prefix text, bucket integer, rows bigint, cached bigint, uncached bigint) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET row_security = off SET TimeZone = 'UTC' SET DateStyle = 'ISO, MDY'
SET IntervalStyle = iso_8601 SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' SET quote_all_identifiers = off AS $$
DECLARE
  digest CONSTANT text := 'bit_xor(hashtextextended(ROW(%L, %s)::text COLLATE "C", 0))';
  k      freshet.keys;
  listed record;
BEGIN
  FOR k IN SELECT * FROM freshet.tables_to_move() c ORDER BY c.prefix LOOP
    PERFORM freshet.require_buckets(k);
    SELECT string_agg(value, ', ' ORDER BY attname) FILTER (WHERE served) AS served,
      string_agg(value, ', ' ORDER BY attname) FILTER (WHERE NOT served OR attname = ANY (freshet.selectors(k))) AS others INTO listed
    FROM pg_attribute, LATERAL (SELECT 't.' || quote_ident(attname), k.columns IS NULL OR attname = ANY (k.columns)) AS a(value, served)
    WHERE attrelid = k.relation AND attnum > 0 AND NOT attisdropped AND attgenerated = '';
    RETURN QUERY EXECUTE format(
      'SELECT %1$L::text, %2$s, count(*), %3$s, %4$s FROM %5$s t WHERE %2$s = ANY (%6$L) GROUP BY 2 ORDER BY 2',
      k.prefix, coalesce(freshet.bucket_sql(k, format('t.%I', coalesce(k.names[k.route], '?'))), 'NULL::integer'),
      format(digest, k.prefix, listed.served),
      CASE WHEN with_uncached AND k.columns IS NOT NULL THEN format(digest, k.prefix, listed.others) ELSE '0::bigint' END,
      k.relation::regclass, buckets);
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.contents(buckets integer[])
RETURNS TABLE (prefix text, bucket integer, rows bigint, digest bigint) LANGUAGE sql STABLE AS $$
  SELECT prefix, bucket, rows, cached FROM freshet.digests(buckets, false)
$$;

-- Stops the application's writes to some buckets, once this transaction has committed. They are still read.
CREATE OR REPLACE FUNCTION freshet.close(buckets integer[]) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  stranger integer;
BEGIN
  PERFORM freshet.begin_move(buckets);
  SELECT b INTO stranger FROM unnest(buckets) b WHERE b NOT IN (SELECT bucket FROM freshet.ownership);
  IF FOUND THEN
    RAISE 'this shard has never owned bucket %', stranger;
  END IF;
  PERFORM freshet.require_triggers() FROM freshet.ownership WHERE bucket = ANY (buckets) AND owned LIMIT 1;
  IF EXISTS (SELECT FROM unnest(buckets) b WHERE get_bit(freshet.open_buckets(), b) = 1) THEN
    PERFORM freshet.compile_buckets(freshet.closed() || buckets);
    SET LOCAL freshet.closing = on;
    RAISE LOG 'freshet: % closed buckets %', session_user, buckets;
  END IF;
END
$$;

-- Undoes a close, of those buckets that have not been released.
CREATE OR REPLACE FUNCTION freshet.reopen(buckets integer[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM freshet.begin_move(buckets);
  IF freshet.closed() && buckets THEN
    PERFORM freshet.compile_buckets(ARRAY(SELECT unnest(freshet.closed()) EXCEPT SELECT unnest(buckets)));
    RAISE LOG 'freshet: % reopened buckets %', session_user, buckets;
  END IF;
END
$$;

-- Waits for the writers that may not have seen a close. It blocks none.
CREATE OR REPLACE FUNCTION freshet.drain(patience interval DEFAULT '10 s') RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF current_setting('freshet.closing', true) = 'on' THEN
    RAISE 'commit the close first' USING ERRCODE = 'active_sql_transaction';
  END IF;
  PERFORM freshet.begin_move('{0}');
  PERFORM freshet.await_writers(ARRAY(SELECT freshet.tree(relation) FROM freshet.keys WHERE method <> 'whole'), clock_timestamp() + patience);
END
$$;

-- Fails if a write could pass a close by, unless the configuration allows that.
CREATE OR REPLACE FUNCTION freshet.require_triggers() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  bare regclass;
BEGIN
  IF NOT freshet.movable() THEN
    RAISE 'this shard was set up as the store''s only one, so nothing would stop writes to the buckets; add the new shard to the file, and run the set-up here again'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
  SELECT part INTO bare FROM freshet.keys k, freshet.tree(relation) part
  WHERE k.prefix = ANY (freshet.confines()) AND freshet.bucket_sql(k, 'value') IS NOT NULL AND NOT (freshet.has_triggers(part, '%bucket%') AND freshet.tests_route(k))
  UNION ALL
  SELECT relation FROM freshet.tables_to_guard() k WHERE freshet.wants_buckets(k) AND NOT freshet.calls_test(k);
  IF FOUND THEN
    RAISE '% lacks Freshet''s triggers, so nothing would stop writes to the buckets; run the set-up again', bare
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END
$$;

-- A receipt is the proof of a release, in one number. From the top, it has the release's epoch, 10 bits
-- that depend on the epoch and the buckets, and 32 that also depend on the buckets' rows. All are inverted:
-- the take of set-up format 2 would use a positive number as an epoch.
CREATE OR REPLACE FUNCTION freshet.receipt(buckets integer[], epoch bigint, digest bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE
  RETURN (SELECT ~((epoch << 42) | ((hashtextextended(named, 0) & 0x3FF) << 32) | (hashtextextended(named, digest) & 0xFFFFFFFF))
    FROM (SELECT concat(epoch, ARRAY(SELECT DISTINCT unnest(buckets) ORDER BY 1)) COLLATE "C") AS release(named));

-- If a table is partly cached, a receipt has 18 more bits laid over it by XOR, just below the epoch: whether the old shard
-- was interrupted, and 17 of the other columns' digest. That leaves it 24 bits for the buckets and their cached columns.
CREATE OR REPLACE FUNCTION freshet.rider(interrupted boolean, uncached bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN (interrupted::integer::bigint << 41) | ((uncached & 0x1FFFF) << 24);

CREATE OR REPLACE FUNCTION freshet.has_rider() RETURNS boolean LANGUAGE sql STABLE
  RETURN freshet.checks_rows() AND freshet.partly_cached() IS NOT NULL;

-- Records what released buckets hold, where that is not known yet. A release under format 2 left no digest, and a crash empties freshet.copies.
CREATE OR REPLACE FUNCTION freshet.record_digests(buckets integer[]) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF NOT freshet.checks_rows() THEN
    -- Rows that go unread get a digest that no copy has.
    UPDATE freshet.released SET digest = hashint4extended(bucket, 0) WHERE bucket = ANY (buckets) AND digest IS NULL;
  ELSIF EXISTS (SELECT FROM freshet.released LEFT JOIN freshet.copies USING (bucket)
      WHERE bucket = ANY (buckets) AND (digest IS NULL OR uncached IS NULL AND freshet.has_rider())) THEN
    WITH held AS (
      SELECT bucket, coalesce(bit_xor(cached), 0) AS cached, coalesce(bit_xor(uncached), 0) AS uncached
      FROM (SELECT DISTINCT unnest(buckets)) AS named(bucket) LEFT JOIN freshet.digests(buckets) USING (bucket) GROUP BY bucket),
    recorded AS (
      UPDATE freshet.released r SET digest = cached FROM held WHERE r.bucket = held.bucket AND digest IS NULL)
    INSERT INTO freshet.copies (bucket, uncached) SELECT bucket, uncached FROM held ON CONFLICT (bucket) DO UPDATE SET uncached = excluded.uncached;
  END IF;
END
$$;

-- Gives buckets up. Returns the receipt to pass to freshet.take, or NULL if it must be called again after the commit:
--  1. Open buckets are only closed, since writers see that no sooner than it commits.
--  2. Nobody may take them while a failover could undo the release. So where a commit does not wait for all replicas, a further call does.
CREATE OR REPLACE FUNCTION freshet.release(buckets integer[]) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  raised   bigint := freshet.begin_move(buckets) + 1;
  fresh    boolean := EXISTS (SELECT FROM freshet.ownership WHERE bucket = ANY (buckets) AND owned);
  at_risk  boolean;
  stranger integer;
  rider    bigint := 0;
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
  ELSIF fresh AND freshet.checks_rows() AND freshet.keeps_snapshot() THEN
    RAISE 'this transaction may not see the last writes to the buckets; call freshet.release after BEGIN ISOLATION LEVEL READ COMMITTED'
      USING ERRCODE = 'invalid_transaction_state';
  ELSIF fresh THEN
    PERFORM freshet.drain();
    SET LOCAL freshet.moving = on;
    UPDATE freshet.ownership SET owned = false, epoch = raised WHERE bucket = ANY (buckets);
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
    UPDATE freshet.released SET digest = NULL WHERE bucket = ANY (buckets);
    UPDATE freshet.copies SET uncached = NULL WHERE bucket = ANY (buckets);
    latest := raised;
  END IF;
  PERFORM freshet.record_digests(buckets);
  at_risk := freshet.await_replicas();
  at_risk := at_risk AND NOT freshet.quorum_keeps_release();
  IF fresh THEN
    RAISE LOG 'freshet: % released buckets % at epoch %', session_user, buckets, raised;
  END IF;
  IF at_risk AND current_setting('freshet.moving', true) = 'on' THEN
    RAISE NOTICE 'released; commit, then call freshet.release again for the receipt';
    RETURN NULL;
  END IF;
  SET LOCAL freshet.counts_on_commit = on;
  IF freshet.has_rider() THEN
    rider := freshet.rider(freshet.interrupted(buckets), (SELECT bit_xor(uncached) FROM freshet.copies WHERE bucket = ANY (buckets)));
  END IF;
  RETURN rider # freshet.receipt(buckets, latest, (SELECT bit_xor(digest) FROM freshet.released WHERE bucket = ANY (buckets)));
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

-- Waits for the movers' open transactions, and holds up new ones until this one ends. Otherwise:
--  1. A mover deletes a row of a bucket that the shard does not own, and does not commit.
--  2. A take still sees the row, and succeeds.
--  3. The mover commits, and the bucket's owner has lost the row.
CREATE OR REPLACE FUNCTION freshet.await_movers() RETURNS void
LANGUAGE plpgsql SET lock_timeout = '10s' AS $$
BEGIN
  LOCK freshet.ownership IN EXCLUSIVE MODE;
EXCEPTION WHEN lock_not_available THEN
  RAISE 'a mover''s transaction is still open on this shard; call again when it has ended' USING ERRCODE = 'object_not_in_prerequisite_state';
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
DECLARE
  claimed bigint;
  latest  bigint;
BEGIN
  IF after_epoch NOT BETWEEN 0 AND 1 << 20 THEN
    RAISE '% is not an epoch; a receipt is for freshet.take', after_epoch;
  END IF;
  PERFORM freshet.reopen(buckets);
  PERFORM freshet.await_movers();
  claimed := greatest(freshet.begin_move(buckets), after_epoch) + 1;
  latest := freshet.claim(buckets, after_epoch, claimed);
  -- This tells the nodes that the former owner's sessions may have lost writes.
  UPDATE freshet.released SET digest = claimed WHERE bucket IN (SELECT bucket FROM freshet.ownership WHERE owned AND epoch = claimed);
  RETURN latest;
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

-- Fails unless this shard has the rows of a receipt. A mover may leave out a column that is not cached, or a migration may have reached
-- only one shard. That looks just like a lost write, so those columns count only if either shard was interrupted.
CREATE OR REPLACE FUNCTION freshet.check_copy(buckets integer[], released bigint, receipt bigint) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  rider_bits bigint  := CASE WHEN freshet.has_rider() THEN freshet.rider(true, -1) ELSE 0 END;
  old_doubt  boolean := (receipt # freshet.receipt(buckets, released, 0)) & freshet.rider(true, 0) <> 0;
  doubted    boolean := freshet.has_rider() AND (old_doubt OR freshet.interrupted(buckets));
  here       record;
  rider      bigint;
BEGIN
  IF freshet.keeps_snapshot() THEN
    RAISE 'this transaction may not see the copy as it is now; call freshet.take after BEGIN ISOLATION LEVEL READ COMMITTED'
      USING ERRCODE = 'invalid_transaction_state';
  END IF;
  SELECT coalesce(sum(rows), 0) AS rows, coalesce(bit_xor(cached), 0) AS cached, coalesce(bit_xor(uncached), 0) AS uncached
    INTO here FROM freshet.digests(buckets, doubted);
  rider := receipt # freshet.receipt(buckets, released, here.cached);
  IF (rider & ~rider_bits) <> 0 THEN
    -- A failover or a restore can undo a take, and leave no trace of it here. The old shard's rows may then be outdated or deleted.
    RAISE 'the rows of these buckets are not those that the old shard released. %', CASE WHEN here.rows = 0 THEN 'This shard has none: copy them, and call again'
      ELSE format('This shard has %s. If it took them before, still has that whole copy, and has been written to since, '
        'a new copy would lose those writes: run SELECT freshet.seize(%L, %s) here instead. Otherwise see that both shards have the same columns, copy them again, and call again', here.rows, buckets, released) END
      USING ERRCODE = 'FR001', HINT = format('See that the receipt is for exactly these buckets. SELECT * FROM freshet.contents(%L) on both shards shows which rows differ. If none does, '
        'the old shard was written to after the release: call freshet.seize there, and start the move again.', buckets);
  ELSIF doubted AND rider <> freshet.rider(old_doubt, here.uncached) THEN
    RAISE 'columns of % that are not cached differ from those that were released, and the % shard may have failed over, restarted or been upgraded since the copy began. '
      'Run SELECT freshet.begin_copy(%) on both shards, copy every row again, and take with a new receipt from freshet.release. '
      'But if this shard took the buckets before, copy nothing: run SELECT freshet.seize(%, %) here',
      freshet.partly_cached(), CASE WHEN old_doubt THEN 'old' ELSE 'new' END, quote_literal(buckets), quote_literal(buckets), released
      USING ERRCODE = 'FR001', HINT = format('SELECT * FROM freshet.digests(%L) on both shards shows which differ. Run the set-up again on a shard that lacks these functions.', buckets);
  END IF;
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
BEGIN
  PERFORM freshet.begin_move(buckets);
  IF (released > 0 AND (freshet.has_rider() OR receipt >> 32 = freshet.receipt(buckets, released, 0) >> 32)) IS NOT TRUE THEN
    RAISE 'pass the receipt that freshet.release returned on the old shard for exactly these buckets; if that was NULL, call it there again'
      USING HINT = 'If freshet.check_rows is off here, it must be off in that call too.';
  END IF;
  SELECT * INTO mine FROM freshet.ownership WHERE bucket = ANY (buckets) AND NOT owned AND epoch >= released;
  IF mine.epoch = released THEN
    RAISE 'this is the shard that released bucket %; run the take on the new shard', mine.bucket
      USING HINT = 'To abandon the move, make sure that no other shard has taken the buckets, and call freshet.seize here.';
  ELSIF mine.epoch > released THEN
    RAISE 'this shard released bucket % at epoch %, after epoch %; pass the receipt of the latest release', mine.bucket, mine.epoch, released;
  END IF;

  PERFORM freshet.await_movers();
  -- A repeated call does not compare, since the shard may have had writes.
  IF freshet.checks_rows() AND NOT buckets <@ ARRAY(SELECT bucket FROM freshet.ownership WHERE owned AND epoch > released) THEN
    PERFORM freshet.check_copy(buckets, released, receipt);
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

-- Whatever the default privileges are, every role may use the functions that change nothing, or only by its own rights.
-- Each change of ownership goes through begin_move.
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA freshet TO PUBLIC;
REVOKE ALL ON FUNCTION freshet.begin_move, freshet.flush_log, freshet.compile_buckets, freshet.follow_ownership, freshet.release, freshet.take,
  freshet.admit, freshet.mark_disk, freshet.name_directory, freshet.grant_reads, freshet.publish, freshet.follow_ddl FROM PUBLIC;
DO $$
DECLARE
  mover regrole;
BEGIN
  FOR mover IN SELECT grantee FROM pg_proc, aclexplode(proacl) WHERE oid = 'freshet.begin_move'::regproc LOOP
    EXECUTE format('GRANT EXECUTE ON FUNCTION freshet.flush_log, freshet.compile_buckets TO %s', mover);
  END LOOP;
END
$$;

-- A repeated set-up is nobody's word that this is the primary. An admission is not rolled back, so it comes last.
DO $$
DECLARE
  first boolean := current_setting('freshet.was_dormant')::boolean OR freshet.holds_writes() AND NOT current_setting('freshet.held_before')::boolean;
BEGIN
  IF first OR freshet.holds_writes() AND NOT freshet.unadmitted() THEN
    PERFORM freshet.admit();
  ELSIF NOT freshet.holds_writes() THEN
    PERFORM freshet.set_name_slot(NULL);
  END IF;
  IF first AND freshet.holds_writes() THEN
    RAISE INFO 'after a failover, writes to cached tables will fail until a Freshet node reaches the new primary; see docs/interlock.md'
      USING DETAIL = CASE WHEN (current_setting('freshet.setup')::jsonb->'replicas')::integer = 0
        THEN 'A managed service has no callback to stand in for the nodes. If none runs then, start one, or run SELECT freshet.admit().'
        ELSE 'A callback of the failover manager can stand in for the nodes.' END;
    IF freshet.disk_mark() IS NULL THEN
      RAISE WARNING 'this role cannot leave a mark on the server''s disk, so a restart that raises the timeline, as under Patroni, will also wait for a node'
        USING HINT = 'Where that can happen, set the shard up as a superuser from the start, or use the callback.';
    END IF;
    IF freshet.place_id() = 0 AND freshet.replicas() > 0 AND NOT EXISTS (SELECT FROM freshet.name_slots()) THEN
      RAISE WARNING 'this role could not make the slot that tells this server from its replicas, so after a crash, writes will wait for a node'
        USING HINT = format('See that a slot is free, run ALTER ROLE %I REPLICATION, and run this script again.', current_user);
    END IF;
  END IF;
END
$$;

COMMIT;

BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL jit = off;
SET LOCAL lock_timeout = '10s';
CALL freshet.install(NULL);
COMMIT;

BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL jit = off;
SET LOCAL lock_timeout = '10s';
CALL freshet.install('trips');
COMMIT;

BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL jit = off;
SET LOCAL lock_timeout = '10s';
CALL freshet.finish_setup(4);
COMMIT;
