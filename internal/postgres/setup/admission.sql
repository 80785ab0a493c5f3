-- The interlock's first condition: a server acknowledges a write to a cached table only once it has been admitted. identity.sql says what that stands for.

-- The last admission. A copy inherits it, and a promotion always takes a higher timeline. It is a sequence
-- because setval waits for no transaction, is not rolled back, and shows under every snapshot.
CREATE SEQUENCE IF NOT EXISTS freshet.admitted;
-- The cluster of that admission.
CREATE SEQUENCE IF NOT EXISTS freshet.admitted_in MINVALUE 0;
-- When this run's first writer was held, in milliseconds, above 20 bits that stand for the run and its timeline.
CREATE SEQUENCE IF NOT EXISTS freshet.held_since;

-- The operator's word that no Freshet node serves this shard from another primary.
CREATE OR REPLACE FUNCTION freshet.admit() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.name_directory(), freshet.admit_address();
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
    -- Nodes go on logging in as the last set-up's role until they are reloaded.
    IF to_regrole(quote_ident(freshet.cache_role())) IS NOT NULL THEN
      EXECUTE format('GRANT SELECT (reader) ON freshet.tables TO %I', freshet.cache_role());
    END IF;
  END IF;
  PERFORM set_config('freshet.was_dormant', freshet.dormant()::text, true), set_config('freshet.held_before', held::text, true);
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.holds_writes() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN %s', setup->'interlock');
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.cache_role() RETURNS name LANGUAGE sql IMMUTABLE RETURN %L::name', setup->>'role');
END
$$;

-- The roles with a right on one column in particular.
CREATE OR REPLACE FUNCTION freshet.grantees(relation regclass, attribute name, privilege text) RETURNS oid[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT grantee FROM pg_attribute, aclexplode(attacl) WHERE attrelid = relation AND attname = attribute AND privilege_type = privilege AND grantee <> 0);

-- The roles that a set-up has named for the nodes.
CREATE OR REPLACE FUNCTION freshet.cache_roles() RETURNS oid[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT oid FROM pg_roles WHERE rolname = freshet.cache_role()) || freshet.grantees('freshet.tables', 'reader', 'SELECT');

CREATE OR REPLACE FUNCTION freshet.is_cache_role(login oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM unnest(freshet.cache_roles()) named WHERE pg_has_role(login, named, 'MEMBER'));

-- Whether this is a primary that holds writes.
CREATE OR REPLACE FUNCTION freshet.unadmitted() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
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
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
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
-- If another session keeps it from the usual lock, its WAL sender holds one whose first key is negative, and cannot be guessed.
-- A superuser is a member of every role, so its plain session does not count: that may be lent to an owner's code.
CREATE OR REPLACE FUNCTION freshet.keeper_admits() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_stat_clear_snapshot();
  RETURN EXISTS (SELECT FROM pg_locks l, pg_stat_get_activity(l.pid) a, pg_database d
    WHERE l.locktype = 'advisory' AND l.granted AND l.mode = 'ShareLock' AND (l.objid::bigint, l.objsubid) = (freshet.wal_timeline(), 2)
      AND CASE WHEN l.pid IN (SELECT pid FROM pg_stat_get_wal_senders()) THEN l.classid = 1179800394 OR l.classid::integer < 0
        ELSE l.classid = 1179800394 AND a.usesysid = ANY (freshet.cache_roles()) END
      AND d.datname = current_database() AND l.database = d.oid AND freshet.is_cache_role(a.usesysid));
END
$$;

-- Returns once this timeline is admitted, and records that, so that no later write needs a keeper. All writers share one
-- deadline. With one each, those that queue for a row would wait in turn, and use up the connections that a keeper needs.
CREATE OR REPLACE FUNCTION freshet.await_admission() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  patience CONSTANT interval := '2 s';
  occasion bigint;
  stamp    bigint;
  deadline timestamptz;
  -- A look for a keeper takes over 1 ms, so 80 writers that each looked every 20 ms would starve the probe which admits them.
  -- The first held writer looks so often. The others seldom do, and meanwhile watch only for its record of the admission.
  naps     integer := 20;
BEGIN
  -- The set-up itself is never held, since it is one way to turn this off.
  IF NOT freshet.holds_writes() OR (current_setting('freshet.setup', true) <> '') IS TRUE AND pg_has_role(session_user, current_user, 'MEMBER') AND NOT freshet.is_lent() THEN
    RETURN;
  END IF;
  PERFORM freshet.check_address();
  PERFORM freshet.note_run() WHERE pg_sequence_last_value('freshet.noted') IS DISTINCT FROM freshet.run_key();
  WHILE pg_sequence_last_value('freshet.admitted') <> freshet.admission() LOOP
    PERFORM freshet.check_address();
    EXIT WHEN pg_sequence_last_value('freshet.admitted') = freshet.admission_now() OR freshet.dormant();
    IF freshet.admits_itself() OR freshet.keeper_admits() THEN
      PERFORM freshet.admit(), freshet.check_address();
      RETURN;
    ELSIF deadline IS NULL THEN
      occasion := (freshet.admission() # freshet.booted()) % 1048573;
      stamp := pg_sequence_last_value('freshet.held_since');
      IF (stamp & 0xFFFFF) IS DISTINCT FROM occasion THEN
        stamp := setval('freshet.held_since', ((extract(epoch FROM clock_timestamp()) * 1000)::bigint << 20) | occasion);
        naps := 1;
      END IF;
      deadline := least(to_timestamp((stamp >> 20) / 1000.0), clock_timestamp()) + patience;
    ELSIF clock_timestamp() < deadline THEN
      FOR nap IN 1..naps LOOP
        PERFORM pg_sleep(0.02);
        EXIT WHEN pg_sequence_last_value('freshet.admitted') = freshet.admission() OR clock_timestamp() >= deadline;
      END LOOP;
    ELSE
      -- Many drivers leave the hint out.
      RAISE 'this server was promoted or restored, or has restarted as a copy would, and no Freshet node has admitted it, so it takes no write to a cached table; '
        'see freshet status, or on a side copy run SELECT freshet.admit()'
        USING ERRCODE = 'read_only_sql_transaction',
          HINT = 'If it is the shard''s new primary, freshet status says why no node has. SELECT freshet.admit() ends this at once, but is safe only '
            'on a side copy that no application of the cache writes to, or once the old primary has stopped for good. Otherwise the cache may serve stale rows. '
            'If a side copy is held after each restart, ALTER SEQUENCE freshet.admitted RESTART turns its interlock off for good.';
    END IF;
  END LOOP;
END
$$;

-- The test of a row trigger that has only this condition. It runs with the writer's rights, which a dump may have
-- left out. False leaves the row to freshet.interlock, which PostgreSQL calls whatever those are.
CREATE OR REPLACE FUNCTION freshet.passes() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_schema_privilege('freshet', 'USAGE') THEN
    RETURN false;
  ELSIF NOT has_sequence_privilege('freshet.admitted'::regclass, 'SELECT') OR pg_sequence_last_value('freshet.admitted') <> freshet.admission() OR NOT freshet.is_noted() THEN
    PERFORM freshet.await_admission();
  END IF;
  RETURN true;
END
$$;
