-- A migration can take the test of buckets from a table: it renames it, detaches it, or changes its key. Writes to a bucket that
-- is leaving would then be acknowledged, and never reach its new owner. So on a shard that has closed or released any, the table
-- gets a bar in the test's place: a trigger that refuses only such writes. It depends on no column, and so is in no migration's way.

-- A table's routing as the set-up recorded it, with a key that has only the routing column.
CREATE OR REPLACE FUNCTION freshet.recorded_key(prefix text) RETURNS freshet.keys
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  k       freshet.keys;
  by_name text[] := (SELECT max(regexp_match(mark, '^[^:]*:@([a-z]+) (.*)')) FROM freshet.shard, unnest(prefixes) mark WHERE starts_with(mark, prefix || ':'));
BEGIN
  SELECT method, function, bounds, by_name[1:1], by_name[2:2], 1 INTO k.method, k.function, k.bounds, k.kinds, k.names, k.route
  FROM freshet.tables t WHERE t.prefix = recorded_key.prefix;
  RETURN k;
END
$$;

-- What a bar goes by: a bucket as an expression of "value", and the routing column as the set-up recorded it in freshet.route_marks.
CREATE OR REPLACE FUNCTION freshet.bar_terms(prefix text, OUT bucket_sql text, OUT route name, OUT relation oid, OUT number smallint)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  k         freshet.keys := freshet.recorded_key(prefix);
  by_number text[] := (SELECT max(regexp_match(mark, '^[^:]*:#[a-z]+ ([0-9]+)[.]([0-9]+)')) FROM freshet.shard, unnest(prefixes) mark WHERE starts_with(mark, prefix || ':'));
BEGIN
  SELECT freshet.bucket_sql(k, 'value'), k.names[1], by_number[1], by_number[2] INTO bucket_sql, route, relation, number;
END
$$;

-- Whether a table's writes could be to a bucket that the shard has closed or released.
CREATE OR REPLACE FUNCTION freshet.needs_bar(prefix text) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (prefix = ANY (freshet.confines())) IS TRUE AND freshet.has_leavers();
END
$$;

-- The bar's function, which has its writer's rights. A latch's arguments are only its cached table's name and oid, and it looks up the rest.
CREATE OR REPLACE FUNCTION freshet.refuse_moved() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bucket_sql text     := TG_ARGV[0];
  buckets    integer  := CASE WHEN TG_NARGS > 2 THEN TG_ARGV[1] END;
  route      name     := TG_ARGV[2];
  barred     oid      := TG_ARGV[3];
  number     smallint := TG_ARGV[4];
  written    integer[];
  moved      integer;
BEGIN
  IF NOT has_schema_privilege('freshet', 'USAGE') THEN
    RETURN NULL; -- This is a side copy.
  ELSIF freshet.is_mover() OR length(freshet.open_buckets()) <> buckets THEN
    RETURN NULL; -- Buckets are split only between moves.
  ELSIF TG_NARGS <= 2 AND pg_partition_root(TG_RELID)::oid = ANY (freshet.cached_relations()) THEN
    RETURN NULL; -- The latch has come by a dump, and the table's own triggers are there.
  ELSIF TG_NARGS <= 2 THEN
    SELECT terms.* INTO bucket_sql, route, barred, number FROM freshet.bar_terms(TG_ARGV[0]) terms WHERE freshet.needs_bar(TG_ARGV[0]);
    IF bucket_sql IS NULL OR route IS NULL THEN
      RETURN NULL;
    END IF;
  END IF;
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = TG_RELID AND attname = route) THEN
    route := coalesce((SELECT attname FROM pg_attribute WHERE attrelid = barred AND attnum = number), route);
  END IF;
  BEGIN
    EXECUTE format('SELECT ARRAY(SELECT %s FROM (VALUES (($1).%2$I), (($2).%2$I)) AS written(value))', bucket_sql, route) INTO written USING OLD, NEW;
  EXCEPTION WHEN undefined_column OR cannot_coerce OR data_exception THEN
    RETURN NULL; -- The row is in no bucket.
  END;
  SELECT bucket INTO moved FROM freshet.ownership WHERE bucket = ANY (written) AND get_bit(freshet.open_buckets(), bucket) = 0;
  IF FOUND AND NOT freshet.dormant() THEN
    RAISE 'this shard takes no write to % in bucket %, which it has closed or released for a move', TG_RELID::regclass, moved
      USING ERRCODE = 'FR003', HINT = format('Retry on the bucket''s owner. If the table''s rows no longer belong to buckets, drop its trigger %I. '
        'To restore a dump from before the move, run it again with PGOPTIONS=''-c freshet.mover=on'', and then delete the moved rows.', TG_NAME);
  END IF;
  RETURN NULL;
END
$$;

-- The comment of freshet_truncate, which is the one trigger that a detached partition keeps.
CREATE OR REPLACE FUNCTION freshet.name_tag(prefix text) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN 'Freshet caches this as ' || prefix;

CREATE OR REPLACE FUNCTION freshet.name_tags(parts oid[]) RETURNS TABLE (part regclass, tag text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT tgrelid, (SELECT description FROM pg_description WHERE (objoid, classoid) = (t.oid, t.tableoid))
  FROM unnest(parts) given JOIN pg_trigger t ON tgrelid = given AND tgname = 'freshet_truncate'
$$;

CREATE OR REPLACE FUNCTION freshet.put_name_tags(prefix text, parts oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  untagged regclass;
BEGIN
  FOR untagged IN SELECT part FROM freshet.name_tags(parts) WHERE tag IS DISTINCT FROM freshet.name_tag(prefix) LOOP
    EXECUTE format('COMMENT ON TRIGGER freshet_truncate ON %s IS %L', untagged, freshet.name_tag(prefix));
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.bars(parts oid[]) RETURNS TABLE (part regclass, bar name)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT tgrelid, tgname FROM unnest(parts) given JOIN pg_trigger ON tgrelid = given WHERE tgfoid = 'freshet.refuse_moved'::regproc AND tgparentid = 0 AND tgnargs > 2
$$;

CREATE OR REPLACE FUNCTION freshet.barred() RETURNS SETOF oid
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT c.oid FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid WHERE tgfoid = 'freshet.refuse_moved'::regproc
    AND relpersistence <> 't' AND relkind <> 'v' AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
$$;

-- Bars a cached table's parts, or what were those.
-- Each bar has a name of its own, since PostgreSQL copies a table's to whatever is attached to it.
CREATE OR REPLACE FUNCTION freshet.bar(prefix text, parts oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  terms record;
  part  regclass;
  route record;
BEGIN
  IF NOT freshet.needs_bar(prefix) THEN
    RETURN;
  END IF;
  terms := freshet.bar_terms(prefix);
  FOR part IN SELECT oid FROM pg_class WHERE oid = ANY (parts) AND relkind IN ('r', 'p') AND terms.bucket_sql IS NOT NULL
      EXCEPT SELECT b.part::oid FROM freshet.bars(parts) b ORDER BY 1 LOOP
    PERFORM freshet.lock_tree(part);
    -- CREATE TRIGGER would evaluate it with this role's rights. No cached table has one.
    CONTINUE WHEN EXISTS (SELECT FROM freshet.tree(part) below JOIN pg_partitioned_table ON partrelid = below WHERE partexprs IS NOT NULL);
    SELECT attname, attnum INTO route FROM pg_attribute
    WHERE attrelid = part AND NOT attisdropped
      AND attname IN (terms.route, (SELECT attname FROM pg_attribute WHERE attrelid = terms.relation AND attnum = terms.number))
    ORDER BY attname <> terms.route;
    EXECUTE format('CREATE OR REPLACE TRIGGER freshet_moved_%s AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION freshet.refuse_moved(%L, %L, %L, %1$L, %6$L)',
      part::oid, part, terms.bucket_sql, length(freshet.open_buckets()), coalesce(route.attname, terms.route), coalesce(route.attnum, 0));
    BEGIN
      EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER freshet_moved_%s', part, part::oid);
    EXCEPTION WHEN object_in_use THEN
      RAISE 'Freshet cannot alter % while this transaction uses it; first close its cursors, and run SET CONSTRAINTS ALL IMMEDIATE', part USING ERRCODE = 'object_in_use';
    END;
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.unbar(parts oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  b record;
BEGIN
  FOR b IN SELECT * FROM freshet.bars(parts) LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', b.bar, b.part);
  END LOOP;
END
$$;

-- With no event trigger, nothing runs when a partition is detached. So each has a latch beforehand: a bar that sleeps while it is part of its table.
CREATE OR REPLACE FUNCTION freshet.is_latch(t pg_trigger) RETURNS boolean LANGUAGE sql STABLE
  RETURN t.tgfoid = 'freshet.refuse_moved'::regproc AND t.tgnargs <= 2 AND t.tgparentid = 0;

-- The partitions among some parts whose latch is missing, stale or not always enabled, with the name that it has or is to have.
CREATE OR REPLACE FUNCTION freshet.unlatched(prefix text, parts oid[]) RETURNS TABLE (part regclass, latch name)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN QUERY SELECT given::regclass, coalesce(tgname, concat('freshet_latch_', given)) FROM unnest(parts) given
    LEFT JOIN LATERAL (SELECT tgname, tgenabled = 'A' AND tgargs = convert_to(prefix, getdatabaseencoding()) || decode('00', 'hex')
        || convert_to(pg_partition_root(given)::oid::text, 'UTF8') || decode('00', 'hex') AS sound
      FROM pg_trigger t WHERE tgrelid = given AND freshet.is_latch(t) ORDER BY 2 DESC LIMIT 1) own ON true
  WHERE NOT freshet.follows_ddl() AND sound IS NOT TRUE AND (SELECT relispartition AND relkind <> 'f' FROM pg_class WHERE oid = given);
END
$$;

-- PostgreSQL works out the condition once for each statement, from the catalog as it is then. The table is given as a number,
-- since a detached partition must not depend on it. So after a dump the latch is awake, which costs only time, until this renews it.
CREATE OR REPLACE FUNCTION freshet.latch(prefix text, parts oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT * FROM freshet.unlatched(prefix, parts) LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER %I AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW
      WHEN (pg_partition_root(%2$L::regclass)::oid IS DISTINCT FROM %4$L::oid) EXECUTE FUNCTION freshet.refuse_moved(%3$L, %4$L)', t.latch, t.part, prefix, pg_partition_root(t.part)::oid);
    BEGIN
      EXECUTE format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', t.part, t.latch);
    EXCEPTION WHEN object_in_use THEN
      PERFORM freshet.postpone(t.part);
    END;
  END LOOP;
END
$$;

-- Takes the triggers from tables that are no longer cached.
CREATE OR REPLACE FUNCTION freshet.dismiss(parts oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.bar(prefix, array_agg(part::oid)) FROM freshet.name_tags(parts) JOIN freshet.tables ON tag = freshet.name_tag(prefix) GROUP BY prefix;
  PERFORM freshet.unguard(parts);
END
$$;
