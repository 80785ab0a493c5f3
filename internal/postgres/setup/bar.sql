-- A migration can take the test of buckets from a table: it renames it, detaches it, or changes its key. Writes to a bucket that
-- is leaving would then be acknowledged, and never reach its new owner. So on a shard that has closed or released any, the table
-- gets a bar in the test's place: a trigger that refuses only such writes. It depends on no column, and so is in no migration's way.

-- The bar's function, which has its writer's rights.
CREATE OR REPLACE FUNCTION freshet.refuse_moved() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  bucket_sql text     := TG_ARGV[0];
  buckets    integer  := TG_ARGV[1];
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
  SELECT tgrelid, tgname FROM unnest(parts) given JOIN pg_trigger ON tgrelid = given WHERE tgfoid = 'freshet.refuse_moved'::regproc AND tgparentid = 0
$$;

CREATE OR REPLACE FUNCTION freshet.barred() RETURNS SETOF oid
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT c.oid FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid WHERE tgfoid = 'freshet.refuse_moved'::regproc
    AND relpersistence <> 't' AND relkind <> 'v' AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
$$;

-- Bars a cached table's parts, or what were those, by the routing column that the set-up recorded in freshet.route_marks.
-- Each bar has a name of its own, since PostgreSQL copies a table's to whatever is attached to it.
CREATE OR REPLACE FUNCTION freshet.bar(prefix text, parts oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  k         freshet.keys;
  by_name   text[];
  by_number text[];
  part      regclass;
  route     record;
BEGIN
  IF (prefix = ANY (freshet.confines())) IS NOT TRUE OR NOT EXISTS (SELECT FROM freshet.ownership WHERE get_bit(freshet.open_buckets(), bucket) = 0) THEN
    RETURN;
  END IF;
  SELECT max(regexp_match(mark, '^[^:]*:@([a-z]+) (.*)')), max(regexp_match(mark, '^[^:]*:#[a-z]+ ([0-9]+)[.]([0-9]+)')) INTO by_name, by_number
  FROM freshet.shard, unnest(prefixes) mark WHERE starts_with(mark, prefix || ':');
  SELECT method, function, bounds, by_name[1:1], 1 INTO k.method, k.function, k.bounds, k.kinds, k.route FROM freshet.tables t WHERE t.prefix = bar.prefix;
  FOR part IN SELECT oid FROM pg_class WHERE oid = ANY (parts) AND relkind IN ('r', 'p') AND freshet.bucket_sql(k, 'value') IS NOT NULL
      EXCEPT SELECT b.part::oid FROM freshet.bars(parts) b ORDER BY 1 LOOP
    PERFORM freshet.lock_tree(part);
    -- CREATE TRIGGER would evaluate it with this role's rights. No cached table has one.
    CONTINUE WHEN EXISTS (SELECT FROM freshet.tree(part) below JOIN pg_partitioned_table ON partrelid = below WHERE partexprs IS NOT NULL);
    SELECT attname, attnum INTO route FROM pg_attribute
    WHERE attrelid = part AND NOT attisdropped
      AND attname IN (by_name[2], (SELECT attname FROM pg_attribute WHERE attrelid = by_number[1]::oid AND attnum = by_number[2]::smallint))
    ORDER BY attname <> by_name[2];
    EXECUTE format('CREATE OR REPLACE TRIGGER freshet_moved_%s AFTER INSERT OR UPDATE OR DELETE ON %s FOR EACH ROW EXECUTE FUNCTION freshet.refuse_moved(%L, %L, %L, %1$L, %6$L)',
      part::oid, part, freshet.bucket_sql(k, 'value'), length(freshet.open_buckets()), coalesce(route.attname, by_name[2]), coalesce(route.attnum, 0));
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

-- Takes the triggers from tables that are no longer cached.
CREATE OR REPLACE FUNCTION freshet.dismiss(parts oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.bar(prefix, array_agg(part::oid)) FROM freshet.name_tags(parts) JOIN freshet.tables ON tag = freshet.name_tag(prefix) GROUP BY prefix;
  PERFORM freshet.unguard(parts);
END
$$;
