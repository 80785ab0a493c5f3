-- How freshet.token checks a key. Each table has a function with its key's columns and its routing written into it,
-- since to look those up would cost more than the write.

-- Fails unless a write that has committed in a bucket that is not open will be in what a release reads.
-- Only the triggers can tell that of a closed bucket: they refuse the writes that the release does not wait for.
CREATE OR REPLACE FUNCTION freshet.require_kept(key text, bucket integer) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF EXISTS (SELECT FROM freshet.keys WHERE prefix = split_part(key, ':', 1)
      AND NOT (get_bit(freshet.owned_buckets(), bucket) = 1 AND freshet.confined(relation))) THEN
    RAISE 'no token: % is in bucket %, which shard % does not own. The transaction was committed and must not be retried', key, bucket, freshet.compiled()->'id'
      USING ERRCODE = 'FR002', HINT = 'If it wrote that key here, the cache and the bucket''s owner may never see the write. '
        'Check the application''s routing, and whether the bucket has moved.';
  END IF;
END
$$;

DROP FUNCTION IF EXISTS freshet.key_check_sql(freshet.keys);

-- The statements of one table's function. They return whether the key is spelled as nodes spell it.
-- With quick it gives one expression, for a key that is no constant. That is true only of such a key whose bucket is among those of the parameter open.
CREATE OR REPLACE FUNCTION freshet.key_check_sql(k freshet.keys, quick boolean) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  shard   freshet.shard := (SELECT s FROM freshet.shard s);
  kind    text   := k.kinds[k.route];
  bucket  text;
  parts   text[] := ARRAY[format('substr(key, %s)', length(k.prefix) + 2)];
  misfit  text   := format('key = %L', k.prefix);  -- whether the key has too few parts, or too many
  spelled text[];
BEGIN
  IF quick AND (kind IS NULL OR k.method = 'whole') THEN
    RETURN 'false';
  ELSIF k.method = 'whole' AND k.bounds[1] <> shard.id::text THEN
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
  spelled := spelled || ARRAY(SELECT CASE WHEN i = k.route AND NOT quick THEN 'routed' ELSE format('freshet.spell(%L, %s)', k.kinds[i], parts[i]) END || ' = ' || parts[i]
    FROM generate_subscripts(parts, 1) i);
  bucket := coalesce(freshet.bucket_sql(k, format(CASE kind WHEN 'bytea' THEN 'decode(%s, ''hex'')' ELSE '%s' END, CASE WHEN quick THEN parts[k.route] ELSE 'routed' END)), 'NULL::integer');
  IF quick THEN
    RETURN format('CASE WHEN key ^@ %L AND NOT %s AND %s THEN get_bit(open, %s) = 1 END', k.prefix || ':', misfit, array_to_string(spelled, ' AND '), bucket);
  END IF;
  RETURN format($sql$
  routed := CASE WHEN NOT %s THEN freshet.spell(%L, %s) END;
  IF get_bit(freshet.open_buckets(), %s) = 0 THEN
    PERFORM freshet.require_kept(key, %4$s);
  END IF;
  RETURN %s;
$sql$, misfit, kind, parts[k.route], bucket, array_to_string(spelled, ' AND '));
END
$$;

-- Makes a table's function and its quick form if its key has changed, and returns their name. The table need not exist.
CREATE OR REPLACE FUNCTION freshet.compile_key_check(prefix text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  called name := overlay(freshet.test_name(prefix) PLACING 'spells' FROM 1);
  body   text := format('DECLARE routed text; BEGIN %s END',
    coalesce((SELECT freshet.key_check_sql(k, false) FROM freshet.keys k WHERE k.prefix = compile_key_check.prefix), 'RETURN false;'));
BEGIN
  IF NOT EXISTS (SELECT FROM pg_proc WHERE proname = called AND pronamespace = 'freshet'::regnamespace AND prosrc = body)
      OR to_regprocedure(format('freshet.%I(text, varbit)', called)) IS NULL THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION freshet.%1$I(key text) RETURNS boolean LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS %2$L;
      GRANT EXECUTE ON FUNCTION freshet.%1$I(text) TO PUBLIC;
      CREATE OR REPLACE FUNCTION freshet.%1$I(key text, open varbit) RETURNS boolean LANGUAGE sql STABLE RETURN %3$s;
      GRANT EXECUTE ON FUNCTION freshet.%1$I(text, varbit) TO PUBLIC', called, body,
      coalesce((SELECT freshet.key_check_sql(k, true) FROM freshet.keys k WHERE k.prefix = compile_key_check.prefix), 'false'));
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
