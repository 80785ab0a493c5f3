-- Nodes and movers read a table with their own rights, which a replica cannot change. To plan a read evaluates the expressions
-- of the table's indexes and statistics. So those may use only code whose owner would gain nothing by being the reader.

-- The indexes and statistics that can reach code on which they do not depend. A function that takes any type looks up the casts
-- of the given one as it runs, and satisfies_hash_partition evaluates the key of any table.
CREATE OR REPLACE FUNCTION freshet.late_binders(cast_type oid) RETURNS TABLE (class oid, id oid)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE alike(type) AS (SELECT cast_type UNION SELECT oid FROM alike JOIN pg_type ON typbasetype = type)
  SELECT DISTINCT class, id FROM (
    SELECT 'pg_class'::regclass::oid, indexrelid, concat(indexprs, indpred) FROM pg_index
    UNION ALL SELECT tableoid, oid, stxexprs::text FROM pg_statistic_ext) AS found(class, id, tree),
    regexp_matches(tree, 'funcid ([0-9]+)', 'g') called JOIN pg_proc p ON p.oid = called[1]::oid JOIN pg_language l ON l.oid = prolang
  WHERE proname = 'satisfies_hash_partition' OR lanname NOT IN ('internal', 'c') AND EXISTS (SELECT FROM pg_type WHERE oid = ANY (proargtypes) AND typtype = 'p')
    AND EXISTS (SELECT FROM alike WHERE tree ~* format('type(id)? %s ', type))
$$;

-- Fails if a role's read of a table could run other code. The schema's owner is trusted, since every reader calls its functions anyway.
-- The search starts from the code, and so does not grow with the partitions. The planner passes over an invalid index, such as a refused CREATE INDEX CONCURRENTLY leaves.
CREATE OR REPLACE FUNCTION freshet.refuse_foreign_code(relation regclass, reader name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  trusted   regrole := (SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet');
  reader_id oid     := to_regrole(quote_ident(reader));
  hazard    record;
BEGIN
  -- Behind a pooler, each batch of fills comes here.
  IF pg_partition_root(relation) IS NULL
      AND NOT EXISTS (SELECT FROM pg_index, LATERAL (SELECT FROM pg_depend WHERE (classid, objid) = ('pg_class'::regclass, indexrelid)
        AND refclassid NOT IN ('pg_class'::regclass, 'pg_constraint'::regclass) OFFSET 0) used WHERE indrelid = relation)
      AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = relation)
      AND NOT EXISTS (SELECT FROM pg_cast WHERE oid >= 16384 AND castfunc >= 16384)
      AND NOT EXISTS (SELECT FROM pg_partitioned_table WHERE partexprs IS NOT NULL) THEN
    RETURN;
  END IF;
  WITH RECURSIVE code(class, id, owner) AS (
    SELECT tableoid, oid, proowner FROM pg_proc WHERE oid >= 16384 AND prorettype <> 'trigger'::regtype
    UNION ALL SELECT tableoid, oid, oprowner FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, typowner FROM pg_type WHERE oid >= 16384 AND typtype = 'd'),
  uses(class, id, owner, user_class, user_id) AS (
    SELECT *, class, id FROM code WHERE owner <> trusted AND NOT pg_has_role(owner, trusted, 'MEMBER') AND pg_has_role(owner, reader_id, 'MEMBER') IS NOT TRUE
    UNION
    SELECT class, id, owner, next.* FROM uses, LATERAL (
      SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid, objsubid) = (user_class, user_id, 0) AND user_class <> 'pg_class'::regclass
      UNION ALL
      SELECT 'pg_type'::regclass::oid, contypid FROM pg_constraint WHERE (tableoid, oid) = (user_class, user_id) AND contypid <> 0
      UNION ALL
      SELECT * FROM freshet.late_binders(NULL) WHERE user_class = 'pg_class'::regclass AND EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = user_id)
      UNION ALL
      -- Any role can make a cast to a type of its own, but no read applies that.
      SELECT binder.* FROM pg_cast, freshet.late_binders(castsource) binder WHERE (tableoid, oid) = (user_class, user_id) AND casttarget < 16384
      UNION ALL
      -- A query applies such a cast by itself, to a column that has just been given the type.
      SELECT 'pg_attribute'::regclass::oid, castsource FROM pg_cast WHERE (tableoid, oid) = (user_class, user_id) AND castcontext = 'i' AND castsource >= 16384 AND casttarget < 16384
      UNION ALL
      SELECT CASE WHEN objsubid = 0 THEN user_class ELSE classid END, objid FROM pg_depend
      WHERE user_class = 'pg_attribute'::regclass AND (refclassid, refobjid) = ('pg_type'::regclass, user_id)) next)
  SELECT class, id, owner::regrole, user_class, user_id INTO hazard FROM uses, LATERAL (SELECT CASE user_class
    WHEN 'pg_class'::regclass THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = user_id AND indisvalid), user_id)
    WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = user_id) END OFFSET 0) AS used(part)
  WHERE part = relation OR relation IN (SELECT pg_partition_ancestors(part)) LIMIT 1;
  IF FOUND THEN
    RAISE '%', (SELECT format('%s uses %s %s, with which role %s could run code as whoever reads %s; do without it, or have an administrator check it and run ALTER %s %3$s OWNER TO %7$s',
      pg_describe_object(hazard.user_class, hazard.user_id, 0), type, identity, hazard.owner, relation, upper(type), trusted) FROM pg_identify_object(hazard.class, hazard.id, 0))
      USING ERRCODE = 'insufficient_privilege';
  END IF;
END
$$;

-- Fails unless the present role can safely read what has a cached table's name.
CREATE OR REPLACE FUNCTION freshet.require_readable(relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relkind IN ('r', 'p')) THEN
    RAISE 'the schema of % has changed: it is no longer a table', relation USING ERRCODE = 'wrong_object_type';
  END IF;
  PERFORM freshet.refuse_foreign_code(relation, current_user);
END
$$;

-- A fill's call of that. The planner makes it, and does so again only once one of the given parts has changed.
CREATE OR REPLACE FUNCTION freshet.readable(schema text, name text, parts regclass[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.require_readable(format('%I.%I', schema, name)::regclass);
  RETURN true;
END
$$;

-- Fails a command after which nodes could not read one of some tables.
CREATE OR REPLACE FUNCTION freshet.keep_readable(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.refuse_foreign_code(cached, freshet.cache_role()) FROM unnest(freshet.cached_relations()) cached WHERE cached = ANY (relations);
END
$$;

-- The tables to which the present command may have given an index, statistics or a cast.
CREATE OR REPLACE FUNCTION freshet.given_code() RETURNS oid[]
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT ARRAY(SELECT unnest(CASE classid
    WHEN 'pg_class'::regclass THEN ARRAY(SELECT indrelid FROM pg_index WHERE indexrelid = objid)
    WHEN 'pg_statistic_ext'::regclass THEN ARRAY(SELECT stxrelid FROM pg_statistic_ext WHERE oid = objid)
    WHEN 'pg_cast'::regclass THEN freshet.cached_relations() END) FROM pg_event_trigger_ddl_commands())
$$;

-- Nodes make the check once the set-up has given it to them. So an upgrade stops here rather than end the reads of a table.
DO $$
DECLARE
  cached regclass;
BEGIN
  FOREACH cached IN ARRAY freshet.cached_relations() LOOP
    BEGIN
      PERFORM freshet.keep_readable(ARRAY[cached::oid]);
    EXCEPTION WHEN insufficient_privilege THEN
      IF (SELECT format < 5 FROM freshet.shard) AND NOT current_setting('freshet.was_dormant')::boolean THEN
        RAISE;
      END IF;
      RAISE WARNING 'Freshet will refuse reads of %: %', cached, SQLERRM;
    END;
  END LOOP;
END
$$;
