-- Nodes and movers read a table with their own rights, which a replica cannot change. To plan a read evaluates the expressions
-- of the table's indexes and statistics. So those may use only code whose owner would gain nothing by being the reader.

-- Whether a role would gain by being a reader. The schema's owner is trusted, since every reader calls its functions anyway.
CREATE OR REPLACE FUNCTION freshet.is_outsider(role oid, reader name) RETURNS boolean LANGUAGE sql STABLE
  RETURN NOT pg_has_role(role, (SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet'), 'MEMBER')
    AND pg_has_role(role, to_regrole(quote_ident(reader)), 'MEMBER') IS NOT TRUE;

-- The role that an owner stands for.
CREATE OR REPLACE FUNCTION freshet.real_owner(owner oid) RETURNS oid LANGUAGE sql STABLE
  RETURN coalesce(nullif(owner, to_regrole('pg_database_owner')::oid), (SELECT datdba FROM pg_database WHERE datname = current_database()));

-- A type, and those beneath it if it is a domain.
CREATE OR REPLACE FUNCTION freshet.base_types(type oid) RETURNS SETOF pg_type
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH RECURSIVE base AS (SELECT * FROM pg_type WHERE oid = type UNION ALL SELECT t.* FROM base JOIN pg_type t ON t.oid = base.typbasetype) TABLE base
$$;

-- Fails if a table's indexes or statistics can reach code on which they do not depend, and which could thus be added at any time.
-- A function that takes any type looks up the casts of the given one as it runs, and satisfies_hash_partition evaluates the key of any table.
CREATE OR REPLACE FUNCTION freshet.refuse_late_binding(relation regclass, reader name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  call   record;
  hazard pg_type;
BEGIN
  FOR call IN
    SELECT class, id, tree, p.oid::regproc AS function FROM (
      SELECT 'pg_class'::regclass::oid, indexrelid, indrelid, concat(indexprs, indpred) FROM pg_index WHERE indrelid = relation
      UNION ALL SELECT 'pg_class'::regclass::oid, indexrelid, indrelid, concat(indexprs, indpred) FROM pg_index WHERE pg_partition_root(relation) IS NOT NULL
      UNION ALL SELECT 'pg_class'::regclass::oid, partrelid, relation, partexprs::text FROM pg_partitioned_table WHERE partexprs IS NOT NULL AND pg_partition_root(partrelid) = pg_partition_root(relation)
      UNION ALL SELECT tableoid, oid, stxrelid, stxexprs::text FROM pg_statistic_ext) AS found(class, id, part, tree),
      regexp_matches(tree, 'funcid ([0-9]+)', 'g') called JOIN pg_proc p ON p.oid = called[1]::oid JOIN pg_language l ON l.oid = prolang
    WHERE tree <> '' AND CASE WHEN proname = 'satisfies_hash_partition'
        OR lanname NOT IN ('internal', 'c') AND EXISTS (SELECT FROM pg_type WHERE oid = ANY (proargtypes) AND typtype = 'p')
      THEN part = relation OR relation IN (SELECT pg_partition_ancestors(part)) END
  LOOP
    IF call.function = 'satisfies_hash_partition'::regproc THEN
      RAISE '% calls %, with which any role could run code as whoever reads %; do without it', pg_describe_object(call.class, call.id, 0), call.function, relation
        USING ERRCODE = 'insufficient_privilege';
    END IF;
    SELECT t.* INTO hazard FROM regexp_matches(call.tree, 'type(?:id)? ([0-9]+)', 'gi') given, freshet.base_types(given[1]::oid) t WHERE freshet.is_outsider(typowner, reader);
    IF FOUND THEN
      RAISE '%', format('%s may give type %s to %s, so with a cast role %s could run code as whoever reads %s; do without it, or have an administrator check the type''s casts and take it over with ALTER TYPE %2$s OWNER TO',
        pg_describe_object(call.class, call.id, 0), hazard.oid::regtype, call.function, hazard.typowner::regrole, relation) USING ERRCODE = 'insufficient_privilege';
    END IF;
  END LOOP;
END
$$;

DROP FUNCTION IF EXISTS freshet.late_binders;

-- Fails if a role's read of a table could run other code. The search starts from the code, and so does not grow with the partitions.
-- An invalid index counts, since no event trigger sees the REINDEX that makes it valid.
CREATE OR REPLACE FUNCTION freshet.refuse_foreign_code(relation regclass, reader name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  trusted regrole := (SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet');
  hazard  record;
BEGIN
  PERFORM freshet.refuse_late_binding(relation, reader);
  -- Behind a pooler, each batch of fills comes here.
  IF pg_partition_root(relation) IS NULL
      AND NOT EXISTS (SELECT FROM pg_index, LATERAL (SELECT FROM pg_depend WHERE (classid, objid) = ('pg_class'::regclass, indexrelid)
        AND refclassid NOT IN ('pg_class'::regclass, 'pg_constraint'::regclass) OFFSET 0) used WHERE indrelid = relation)
      AND NOT EXISTS (SELECT FROM pg_statistic_ext WHERE stxrelid = relation)
      AND NOT EXISTS (SELECT FROM pg_cast WHERE oid >= 16384 AND castfunc >= 16384) THEN
    RETURN;
  END IF;
  WITH RECURSIVE code(class, id, owner) AS (
    SELECT tableoid, oid, proowner FROM pg_proc WHERE oid >= 16384 AND prorettype <> 'trigger'::regtype
    UNION ALL SELECT tableoid, oid, oprowner FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT tableoid, oid, typowner FROM pg_type WHERE oid >= 16384 AND typtype = 'd'),
  uses(class, id, owner, user_class, user_id) AS (
    SELECT *, class, id FROM code WHERE owner = ANY (ARRAY(SELECT o FROM (SELECT DISTINCT owner FROM code OFFSET 0) owners(o) WHERE freshet.is_outsider(o, reader)))
    UNION
    SELECT class, id, owner, next.* FROM uses, LATERAL (
      SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid, objsubid) = (user_class, user_id, 0) AND user_class <> 'pg_class'::regclass
      UNION ALL
      SELECT 'pg_type'::regclass::oid, contypid FROM pg_constraint WHERE (tableoid, oid) = (user_class, user_id) AND contypid <> 0
      UNION ALL
      -- A query applies such a cast by itself. Any role can make one to a type of its own, but no read applies that.
      SELECT 'pg_attribute'::regclass::oid, castsource FROM pg_cast WHERE (tableoid, oid) = (user_class, user_id) AND castcontext = 'i' AND castsource >= 16384 AND casttarget < 16384
      UNION ALL
      SELECT CASE WHEN objsubid = 0 THEN user_class ELSE classid END, objid FROM pg_depend
      WHERE user_class = 'pg_attribute'::regclass AND (refclassid, refobjid) = ('pg_type'::regclass, user_id)) next)
  SELECT class, id, owner::regrole, user_class, user_id INTO hazard FROM uses, LATERAL (SELECT CASE user_class
    WHEN 'pg_class'::regclass THEN coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = user_id), user_id)
    WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = user_id) END OFFSET 0) AS used(part)
  WHERE part = relation OR relation IN (SELECT pg_partition_ancestors(part))
    -- A partition's bounds are made of its ancestors' keys.
    OR user_class = 'pg_class'::regclass AND user_id IN (SELECT pg_partition_ancestors(relation)) LIMIT 1;
  IF FOUND THEN
    RAISE '%', (SELECT format('%s uses %s %s, with which role %s could run code as whoever reads %s; do without it, or have an administrator check it and run ALTER %s %3$s OWNER TO %7$s',
      pg_describe_object(hazard.user_class, hazard.user_id, 0), type, identity, hazard.owner, relation, upper(type), trusted) FROM pg_identify_object(hazard.class, hazard.id, 0))
      USING ERRCODE = 'insufficient_privilege';
  END IF;
END
$$;

-- Fails if a role could add such code after that check, and before the read is planned. CREATE INDEX waits for no reader, so only the
-- event triggers can keep it from that. They go by the nodes' role. Before PostgreSQL 16.4, nothing stops a view that takes the table's name.
CREATE OR REPLACE FUNCTION freshet.refuse_unvetted_owner(relation regclass, reader name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  lacking text := CASE
    WHEN current_setting('restrict_nonsystem_relation_kind', true) IS NULL THEN 'update PostgreSQL to 16.4 or later'
    WHEN (SELECT count(*) < 2 FROM pg_event_trigger WHERE evtname IN ('freshet', 'freshet_lift') AND evtenabled = 'A') THEN 'run the set-up as a role that may create event triggers' END;
  -- Such a reader must not be told to give its role away.
  administers boolean := reader = current_user AND reader <> freshet.cache_role() AND has_schema_privilege('freshet', 'CREATE');
  hazard  record;
BEGIN
  IF lacking IS NULL AND reader = freshet.cache_role() THEN
    RETURN;
  END IF;
  SELECT pg_describe_object(class, id, 0) AS object, role::regrole INTO hazard FROM (
      SELECT DISTINCT ON (owner) * FROM (
        SELECT c.tableoid, c.oid, relowner FROM (SELECT freshet.tree(relation) UNION SELECT pg_partition_ancestors(relation)) AS kin(part) JOIN pg_class c ON c.oid = part
        UNION ALL
        SELECT n.tableoid, n.oid, nspowner FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE c.oid = relation) AS object(class, id, owner)
      ORDER BY owner, class, id OFFSET 0) owned,
    freshet.real_owner(owner) role
  WHERE freshet.is_outsider(role, reader) AND (lacking IS NOT NULL OR NOT freshet.is_outsider(role, freshet.cache_role()));
  IF FOUND THEN
    RAISE '%', format('role %s owns %s, and nothing keeps it from adding code that runs as whoever reads %s; '
      || CASE WHEN administers THEN 'use a transaction that may write' ELSE '%s, or give that to role %s, or trust %1$s with GRANT %6$I TO %1$s' END,
      hazard.role, hazard.object, relation, coalesce(lacking, 'use the set-up''s role in a transaction that may write'),
      (SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'freshet'), reader) USING ERRCODE = 'insufficient_privilege';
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
  PERFORM freshet.refuse_foreign_code(relation, current_user), freshet.refuse_unvetted_owner(relation, current_user);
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

-- Fails if nodes could not read one of some tables.
CREATE OR REPLACE FUNCTION freshet.keep_readable(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.refuse_foreign_code(cached, freshet.cache_role()), freshet.refuse_unvetted_owner(cached, freshet.cache_role())
  FROM unnest(freshet.cached_relations()) cached WHERE cached = ANY (relations);
END
$$;
