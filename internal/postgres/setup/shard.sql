-- Rows stay where the routing looks for them while its column keeps its kind, and its name or its number.
CREATE OR REPLACE FUNCTION freshet.route_marks(k freshet.keys) RETURNS text[] LANGUAGE sql STABLE
  RETURN (SELECT ARRAY[format('%s:@%s %s', k.prefix, k.kinds[k.route], attname), format('%s:#%s %s.%s', k.prefix, k.kinds[k.route], k.relation, attnum)]
    FROM pg_attribute WHERE attrelid = k.relation AND attname = k.names[k.route]);

-- A row that is routed by an enum stays where it is looked for while its label keeps its text.
CREATE OR REPLACE FUNCTION freshet.label_marks(k freshet.keys) RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(WITH RECURSIVE types(id) AS (
      SELECT atttypid FROM pg_attribute WHERE attrelid = k.relation AND attname = k.names[k.route]
      UNION ALL SELECT typbasetype FROM types JOIN pg_type ON oid = id)
    SELECT format('%s:label %s %s', k.prefix, oid, enumlabel) FROM types JOIN pg_enum ON enumtypid = id ORDER BY oid);

-- Fills in the shard's records, and makes the cache's role.
DO $$
DECLARE
  setup  jsonb := current_setting('freshet.setup');
  tier   text  := setup->>'role';
  have   freshet.shard;
  want   freshet.shard := ROW(setup->>'shard', 1, setup->>'format', setup->>'buckets',
    setup->>'initial_shards', setup->>'quorum',
    ARRAY(SELECT t->>'signature' FROM jsonb_array_elements(setup->'tables') t));
  hidden regclass;
  signed text[] := want.prefixes;
  marks  text[];
  kept   text[];
  has_closed boolean := false;
BEGIN
  -- Row security, which some platforms turn on for every table, would hide these from the cache and from writers.
  FOR hidden IN SELECT oid FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relrowsecurity LOOP
    EXECUTE format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY', hidden);
  END LOOP;

  SET LOCAL freshet.was_confined = '[]';
  IF NOT current_setting('freshet.was_dormant')::boolean AND to_regproc('freshet.confines') IS NOT NULL THEN
    PERFORM set_config('freshet.was_confined', coalesce(json_agg(k)::text, '[]'), true) FROM freshet.keys k WHERE k.prefix = ANY (freshet.confines());
  END IF;
  DELETE FROM freshet.tables WHERE true;
  INSERT INTO freshet.tables SELECT * FROM jsonb_populate_recordset(NULL::freshet.tables, setup->'tables');
  marks := ARRAY(SELECT unnest(freshet.route_marks(k) || freshet.label_marks(k)) FROM freshet.keys k ORDER BY 1);
  SELECT * INTO have FROM freshet.shard;
  IF NOT current_setting('freshet.was_dormant')::boolean AND to_regproc('freshet.closed') IS NOT NULL THEN
    has_closed := freshet.closed() <> '{}';
  END IF;
  -- A table is confined only for as long as it keeps its routing and the condition.
  kept := ARRAY(SELECT mark FROM unnest(have.prefixes) WITH ORDINALITY AS old(mark, n)
    JOIN jsonb_array_elements(setup->'tables') t ON mark = t->>'prefix' || ':confined' JOIN freshet.keys k ON k.prefix = t->>'prefix'
    WHERE (t->'confine')::boolean AND (setup->'shards')::integer > 1 AND t->>'signature' = ANY (have.prefixes) AND freshet.route_marks(k) && have.prefixes
      AND freshet.label_marks(k) <@ have.prefixes AND NOT current_setting('freshet.was_dormant')::boolean ORDER BY n);
  want.prefixes := signed || marks || kept;
  -- Only the last step raises the format past 3, since nodes take that to mean that the tables have their triggers.
  want.format := CASE WHEN have.format < want.format THEN greatest(have.format, 3) ELSE want.format END;
  IF have.id IS NULL THEN
    -- A schema-only dump has this function, but not the tables' rows.
    IF to_regproc('freshet.compiled') IS NOT NULL THEN
      IF (freshet.compiled()->>'id')::integer = want.id AND (freshet.compiled()->>'epoch')::bigint > want.epoch THEN
        RAISE 'this database has the schema of a shard whose buckets have changed, but not its list of them; '
          'load the output of pg_dump --data-only -t freshet.shard -t freshet.ownership -t freshet.released from that shard, and run this script again'
          USING HINT = 'If this is to be a shard of a new store, run DROP SCHEMA freshet CASCADE instead.';
      END IF;
    END IF;
    INSERT INTO freshet.shard SELECT want.*;
    INSERT INTO freshet.ownership
      SELECT b, want.epoch, moved IS NULL FROM generate_series(0, want.buckets - 1) b
        LEFT JOIN jsonb_array_elements_text(setup->'moved') moved ON moved::integer = b
      WHERE b % want.initial_shards = want.id ON CONFLICT DO NOTHING;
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
  ELSIF (setup->'shards')::integer = 1 AND (has_closed OR (SELECT count(*) FROM freshet.ownership WHERE owned) < have.buckets) THEN
    RAISE 'the file has only one shard, but this one lacks or has closed some buckets, and would take writes to them; use the file that has all shards'
      USING HINT = 'To go back to one shard, first move every bucket here, or abandon its move.';
  ELSIF (have.format, have.quorum, have.prefixes) <> (want.format, want.quorum, want.prefixes) THEN
    UPDATE freshet.shard SET format = want.format, quorum = want.quorum, prefixes = want.prefixes WHERE id = want.id;
  END IF;

  -- With a multiple of the old count, bucket b is part of the old bucket b % count, and stays put.
  -- Its claim keeps its epoch, since a higher one could outrank the shard that has the rows.
  IF have.buckets < want.buckets THEN
    IF NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'freshet:%:probe' AND freshet.is_cache_role(usesysid)) THEN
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
    PERFORM freshet.split_receipts(have.buckets, want.buckets);
    UPDATE freshet.shard SET buckets = want.buckets, epoch = epoch + 1 WHERE id = want.id;
  END IF;
  INSERT INTO freshet.badge (shard) VALUES (want.id) ON CONFLICT DO NOTHING;
  INSERT INTO freshet.released SELECT generate_series(0, want.buckets - 1) ON CONFLICT DO NOTHING;
  INSERT INTO freshet.released SELECT ~r.bucket, CASE WHEN owned AND r.digest = epoch THEN epoch ELSE unsplit.digest END
    FROM freshet.released r LEFT JOIN freshet.ownership USING (bucket) LEFT JOIN freshet.released unsplit ON unsplit.bucket = ~(r.bucket % have.buckets)
    WHERE r.bucket >= 0 ON CONFLICT DO NOTHING;
  INSERT INTO freshet.released SELECT (~b) - 65536 FROM generate_series(0, want.buckets - 1) b ON CONFLICT DO NOTHING;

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

-- The tables' owners need this for the scans that come before grants.sql.
GRANT USAGE ON SCHEMA freshet TO PUBLIC;
