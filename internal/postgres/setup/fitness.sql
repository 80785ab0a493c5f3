-- Names all the tables that cannot be served. The set-up stops for one that it would harm, or whose rows it cannot place.

-- Tells a migration that it has stopped a table's reads. That harms no write, so it fails only a migration that has asked for that.
CREATE OR REPLACE FUNCTION freshet.reads_stop(why text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF coalesce(nullif(current_setting('freshet.keep_reads', true), '')::boolean, false) THEN
    RAISE 'freshet.keep_reads is on, so this change is undone' USING ERRCODE = 'object_not_in_prerequisite_state', DETAIL = 'Otherwise: ' || why;
  END IF;
  RAISE WARNING '%', why;
END
$$;

-- The statements that give a table or partition a replica identity that serves all of a cached table's look-ups.
CREATE OR REPLACE FUNCTION freshet.mend_identity_sql(root oid, part oid) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  needed name[] := freshet.needed_identity(root, ARRAY(SELECT unnest(names) FROM freshet.keys WHERE relation = root));
BEGIN
  RETURN CASE WHEN needed <@ freshet.needed_identity(root, '{}') THEN format('ALTER TABLE %s REPLICA IDENTITY DEFAULT', part::regclass)
    ELSE freshet.widen_identity_sql(part, needed) END;
END
$$;

-- PostgreSQL rejects UPDATE and DELETE on a published table whose replica identity is missing or
-- cannot be published, and a columnar one rejects INSERT. This says why that could befall a table or its
-- partitions, or why their writes would not be in the log, with the fix.
-- It takes no lock. Whether a published table is served is for the nodes to say.
CREATE OR REPLACE FUNCTION freshet.unfit_parts(relation oid) RETURNS TABLE (part oid, why text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH RECURSIVE tree(oid) AS (
    SELECT relation
    UNION ALL
    SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid WHERE relispartition)
  SELECT c.oid, format(problem, c.oid::regclass, extname, CASE WHEN relreplident <> 'd' THEN freshet.mend_identity_sql(relation, c.oid) END)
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
      THEN 'the replica identity of %s lacks its primary key; run %3$s'
    WHEN relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
      THEN '%s has a virtual generated column and REPLICA IDENTITY FULL; make any look-up''s key NOT NULL, and run %3$s'
  END) AS found(problem)
  WHERE problem IS NOT NULL
$$;

-- The first such reason, or NULL.
CREATE OR REPLACE FUNCTION freshet.unpublishable(relation oid) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT why FROM freshet.unfit_parts(relation) LIMIT 1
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

-- Warns of a column for which nodes will refuse a table.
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
    UNION ALL
    SELECT format('it has no column %I; correct `columns`', listed) FROM unnest(k.columns) listed
    WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = k.relation AND attname = listed)
  LOOP
    PERFORM freshet.reads_stop(format('Freshet will refuse reads of %s: %s', k.prefix, problem));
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
