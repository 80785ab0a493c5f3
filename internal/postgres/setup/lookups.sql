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
-- A table that is between two primary keys is let be.
CREATE OR REPLACE FUNCTION freshet.refuse_conflicting_identity() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  part    regclass;
  problem text;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname NOT IN ('freshet', 'freshet_partitions')) THEN
    RETURN;
  END IF;
  FOR part IN SELECT DISTINCT c.oid FROM pg_event_trigger_ddl_commands(), freshet.tree(objid) below JOIN pg_class c ON c.oid = below
    WHERE classid = c.tableoid AND relkind = 'r' AND coalesce(pg_partition_root(c.oid)::oid, c.oid) = ANY (freshet.cached_relations())
      AND EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)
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
  part     regclass;
  identity text;
BEGIN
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
    BEGIN
      PERFORM freshet.alter_as_owner(part, 'REPLICA IDENTITY ' || identity); -- the name may be an expression's index by now
      IF freshet.identity_conflict(part) IS NOT NULL THEN
        EXECUTE format('ALTER TABLE ONLY %s REPLICA IDENTITY DEFAULT', part);
      END IF;
    EXCEPTION WHEN object_in_use THEN
      PERFORM freshet.postpone(part);
    END;
  END LOOP;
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
    PERFORM freshet.reads_stop(format('Freshet will refuse reads of %s: %s has no column %s; correct the look-up', k.prefix, k.relation::regclass, lacking));
    RETURN;
  END IF;
  SELECT min(part::regclass::text) INTO lacking FROM freshet.tree(k.relation, is_list) part JOIN pg_class c ON c.oid = part
  WHERE (relkind = 'r' OR NOT is_list) AND NOT EXISTS (SELECT FROM pg_index, freshet.index_columns(indexrelid) has
    WHERE indrelid = part AND indisvalid AND lookup->'columns' ? has[1]::text
      AND (is_list AND has @> k.names OR indisunique AND indimmediate AND lookup->'columns' @> to_jsonb(has)));
  IF lacking IS NOT NULL THEN
    PERFORM freshet.reads_stop(format('Freshet will refuse reads of %s: %s has no %sindex for it; freshet doctor prints the statement that makes one',
      k.prefix, lacking, CASE WHEN is_list THEN '' ELSE 'unique ' END));
  END IF;
  -- Partitions come first, so that their parent's index finds theirs, and builds none under its lock.
  SELECT string_agg(freshet.widen_identity_sql(part, needed), E'\n' ORDER BY n DESC) INTO lacking
  FROM freshet.tree(k.relation) WITH ORDINALITY AS tree(part, n) WHERE NOT freshet.logs_old(part, k.names);
  IF lacking IS NOT NULL THEN
    PERFORM freshet.reads_stop(format(E'Freshet will refuse reads of %s: the replica identity of %s lacks its key; run this, in which ALTER TABLE briefly locks the table:\n%s',
      k.prefix, k.relation::regclass, lacking));
  END IF;
END
$$;
