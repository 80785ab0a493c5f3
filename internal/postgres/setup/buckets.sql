-- The interlock's second condition: an application writes only to the buckets that its shard has open, and
-- a mover only to those that the shard does not own. A closed bucket is still owned, and read.

CREATE OR REPLACE FUNCTION freshet.is_mover() RETURNS boolean LANGUAGE sql STABLE
  RETURN coalesce(nullif(current_setting('freshet.mover', true), '')::boolean, false);

CREATE OR REPLACE FUNCTION freshet.closed() RETURNS integer[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  closed varbit := freshet.owned_buckets() & ~freshet.open_buckets();
BEGIN
  RETURN ARRAY(SELECT b FROM generate_series(0, length(closed) - 1) b WHERE get_bit(closed, b) = 1);
END
$$;

-- Tells the nodes that some of this shard's buckets may lack writes which their former owners acknowledged.
CREATE OR REPLACE FUNCTION freshet.mark_seized(buckets integer[]) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  UPDATE freshet.released r SET digest = epoch FROM freshet.ownership o, unnest(ARRAY[o.bucket, ~o.bucket]) place
  WHERE o.bucket IN (SELECT unnest(buckets)) AND owned AND r.bucket = place AND digest IS DISTINCT FROM epoch
$$;

-- Writes the buckets into two functions, with a bit for each. A transaction may read a table as it was
-- before a close, but reads the catalog as it is now. To replace a function locks no table.
-- What tokens say of the shard shares a function with the open buckets, so no session sees a take's bucket without its epoch.
CREATE OR REPLACE FUNCTION freshet.compile_buckets(closed integer[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  owned  text;
  open   text;
  hushed text;
BEGIN
  PERFORM freshet.check_caller('compile_buckets');
  SELECT string_agg((o.owned IS TRUE)::integer::text, '' ORDER BY b), string_agg((o.owned IS TRUE AND c IS NULL)::integer::text, '' ORDER BY b) INTO owned, open
  FROM freshet.shard, generate_series(0, buckets - 1) b
    LEFT JOIN freshet.ownership o ON o.bucket = b LEFT JOIN (SELECT DISTINCT unnest(closed)) AS shut(c) ON c = b;
  IF owned IS NOT NULL THEN
    hushed := freshet.hush();
    EXECUTE format('CREATE OR REPLACE FUNCTION freshet.compiled() RETURNS jsonb LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN %L::jsonb', (
      SELECT jsonb_build_object('id', id, 'epoch', epoch, 'quorum', quorum, 'badge', b.badge, 'open', open) FROM freshet.shard LEFT JOIN freshet.badge b ON b.shard = id));
    EXECUTE format('CREATE OR REPLACE FUNCTION freshet.owned_buckets() RETURNS varbit LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN %L::varbit', owned);
    -- Its text stays the same. To replace it renews the plans that hold its value.
    CREATE OR REPLACE FUNCTION freshet.open_buckets() RETURNS varbit LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN (freshet.compiled()->>'open')::varbit;
    PERFORM freshet.unhush(hushed);
  END IF;
END
$$;

CREATE OR REPLACE FUNCTION freshet.follow_ownership() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.compile_buckets(freshet.closed()) WHERE TG_TABLE_SCHEMA = 'freshet';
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
  PERFORM setval('freshet.admitted', 1, false) WHERE TG_TABLE_SCHEMA = 'freshet' AND pg_sequence_last_value('freshet.admitted') IS NOT NULL AND freshet.in_subscription();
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

-- Takes the lock by which a take waits for a mover's transaction. Those who have waited for it see the take.
-- Any role can call itself a mover, so one that writes to no cached table goes without, and holds up no move.
CREATE OR REPLACE FUNCTION freshet.hold_takes() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM unnest(freshet.cached_relations()) cached WHERE has_table_privilege(freshet.acting_role(), cached, 'INSERT, UPDATE, DELETE, TRUNCATE')) THEN
    -- It may write by a view, a function, or a grant on a column or a partition. PostgreSQL keeps no such lock for a write that it refuses.
    PERFORM FROM pg_locks WHERE pid = pg_backend_pid() AND mode IN ('RowExclusiveLock', 'AccessExclusiveLock')
      AND relation IN (SELECT freshet.tree(cached) FROM unnest(freshet.cached_relations()) cached);
    IF NOT FOUND THEN
      RETURN;
    END IF;
  END IF;
  LOCK freshet.ownership IN ROW SHARE MODE;
  PERFORM set_config('freshet.holds_takes', pg_current_xact_id_if_assigned()::text, true); -- a rollback undoes both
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
    IF (current_setting('freshet.holds_takes', true) = pg_current_xact_id_if_assigned()::text) IS NOT TRUE THEN
      PERFORM freshet.hold_takes();
    END IF;
    IF EXISTS (SELECT FROM freshet.ownership o WHERE o.bucket = ANY (buckets) AND NOT owned) THEN
      PERFORM freshet.require_rows_seen(prefix);
    END IF;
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
    RAISE 'this role may not use schema freshet, so the buckets of its writes to % cannot be tested; run the set-up again, or on a side copy GRANT USAGE ON SCHEMA freshet TO PUBLIC', TG_TABLE_NAME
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
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.owns_row(prefix text, value anyelement) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS %L',
    concat('BEGIN ', (
      SELECT string_agg(format('IF prefix = %L THEN RETURN %s; END IF; ', prefix,
        coalesce('get_bit(freshet.owned_buckets(), ' || freshet.bucket_sql(k, 'value') || ') = 1 OR pg_sequence_last_value(''freshet.admitted'') IS NULL', 'true')), '' ORDER BY prefix)
      FROM freshet.keys k), 'RAISE ''% is not the name of a cached table'', prefix; END'));
END
$$;

-- The transactions, prepared ones too, that may be adding rows to some tables or changing them. A migration that does so locks freshet.ownership.
CREATE OR REPLACE FUNCTION freshet.writers(relations oid[]) RETURNS TABLE (transaction text, pid integer) LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT DISTINCT virtualtransaction, pid FROM pg_catalog.pg_locks
  WHERE database = (SELECT oid FROM pg_catalog.pg_database WHERE datname = current_database()) AND pid IS DISTINCT FROM pg_backend_pid() AND granted
    AND (mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation IN (SELECT unnest(relations))
      OR mode = 'RowShareLock' AND relation = 'freshet.ownership'::regclass)
$$;

-- Waits for the present writers of some tables to end, and blocks nobody. One that locks a table later reads the catalog anew.
CREATE OR REPLACE FUNCTION freshet.await_writers(relations oid[], deadline timestamptz) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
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
