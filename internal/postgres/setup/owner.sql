-- To plan or run a query on a table runs its owner's code: index conditions, statistics, partition keys, policies and casts.
-- So the set-up's role does that with the owner's rights, wherever it can.

-- Whether a table's owner could gain the set-up's rights from the present role.
CREATE OR REPLACE FUNCTION freshet.outranks_owner(relation oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN has_schema_privilege('freshet', 'CREATE')
    AND NOT EXISTS (SELECT FROM pg_class c JOIN pg_roles r ON r.oid = relowner WHERE c.oid = relation AND (rolsuper OR rolname = current_user));

-- Evaluates a condition as a table's owner. SET ROLE would not do, since code can reset it. The refresh of a materialized view
-- runs as the view's owner, and leaves nothing in the session: no setting, cursor, prepared statement or deferred trigger.
CREATE OR REPLACE FUNCTION freshet.evaluate_as_owner(relation oid, condition text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  owner regrole := (SELECT relowner FROM pg_class WHERE oid = relation);
  fence text    := format('freshet.as_owner_%s', pg_current_xact_id());
  give  text    := format('ALTER MATERIALIZED VIEW %s OWNER TO %s', fence, owner);
BEGIN
  IF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) AND NOT has_schema_privilege(owner, 'freshet', 'CREATE') THEN
    give := format('GRANT CREATE ON SCHEMA freshet TO %1$s; %2$s; REVOKE CREATE ON SCHEMA freshet FROM %1$s', owner, give);
  END IF;
  PERFORM freshet.run_quietly(format('CREATE MATERIALIZED VIEW %s (outcome) USING heap AS SELECT %s WITH NO DATA; %s', fence, condition, give));
  PERFORM freshet.run_quietly('REFRESH MATERIALIZED VIEW ' || fence);
  PERFORM freshet.run_quietly('DROP MATERIALIZED VIEW ' || fence);
END
$$;

-- Carries a value out of the owner's hands, and undoes all that was done there. A volatile function could not run in a parallel plan.
CREATE OR REPLACE FUNCTION freshet.answer(value text) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE SQLSTATE 'FR000' USING MESSAGE = ARRAY[value]::text;
END
$$;

-- Answers a query as soon as an expression with this call is planned. An owner could put that in an index too, so it runs as no other role.
CREATE OR REPLACE FUNCTION freshet.answer_early(relation oid, query text) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_user = freshet.acting_role() OR NOT has_schema_privilege(freshet.acting_role(), 'freshet', 'CREATE') OR has_schema_privilege('freshet', 'CREATE')
      OR NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND pg_get_userbyid(relowner) = current_user) THEN
    RAISE 'only the set-up may use freshet.answer_early' USING ERRCODE = 'insufficient_privilege';
  ELSIF current_setting('freshet.answering', true) = 'on' THEN
    RETURN true; -- The query's own plan has come to the expression.
  END IF;
  PERFORM set_config('freshet.answering', 'on', true);
  RETURN freshet.run(format('SELECT freshet.answer((%s))', query));
END
$$;

-- For a member of the owner that may not SET ROLE to it, and so cannot give it a view. ANALYZE plans the expressions of a table's
-- statistics under the same restrictions, before it samples a row. Its lock holds up VACUUM and migrations, but no writer.
CREATE OR REPLACE FUNCTION freshet.answer_in_analyze(relation regclass, query text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.run_quietly(format('CREATE STATISTICS freshet.as_owner_%s ON (freshet.answer_early(%L, %L)) FROM %s', pg_current_xact_id(), relation::oid, query, relation));
  EXECUTE format('ANALYZE %s', relation);
  RAISE '% cannot be read with its owner''s rights; run GRANT % TO % WITH SET TRUE', relation,
    (SELECT relowner::regrole FROM pg_class WHERE oid = relation), quote_ident(current_user) USING ERRCODE = 'insufficient_privilege';
END
$$;

-- Fails a query whose name for a table has led to another. Given a constant, it does so before the planner comes to that one's indexes.
CREATE OR REPLACE FUNCTION freshet.is_row_of(relation regclass, sample anyelement) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND reltype = pg_typeof(sample)) THEN
    RAISE 'another transaction has renamed %; run this one again', relation USING ERRCODE = 'serialization_failure';
  END IF;
  RETURN true;
END
$$;

-- Returns a view of a table's rows, for a caller that will undo it. Unlike the table's name, it cannot be taken by a rename of the schema.
-- Its one column is the whole row, since a view needs a right to each of its columns' types. The planner takes that apart again.
CREATE OR REPLACE FUNCTION freshet.view_of(relation regclass, source text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  name text := format('freshet.all_rows_%s', pg_current_xact_id());
BEGIN
  PERFORM freshet.run_quietly(format('CREATE VIEW %s AS SELECT CASE WHEN true THEN r.* END AS whole FROM %s r', name, source));
  IF NOT EXISTS (SELECT FROM pg_rewrite r JOIN pg_depend ON (classid, objid) = (r.tableoid, r.oid)
      WHERE ev_class = name::regclass AND (refclassid, refobjid) = ('pg_class'::regclass, relation)) THEN
    RAISE 'another transaction has renamed %; run this one again', source USING ERRCODE = 'serialization_failure';
  END IF;
  RETURN name;
END
$$;

-- It is only ever locked: see freshet.vet_code. To lock the table there would deadlock two builds of indexes.
DO $$
BEGIN
  IF to_regclass('freshet.direct_reads') IS NULL THEN
    CREATE VIEW freshet.direct_reads AS SELECT NULL::integer AS unused WHERE false;
  END IF;
END
$$;

DROP FUNCTION IF EXISTS freshet.ask_owner(oid, text) CASCADE;

-- Returns the one value of a query, which must be text. It calls the table's rows t. It may keep no lock, and changes nothing.
CREATE OR REPLACE FUNCTION freshet.ask_owner(relation regclass, query text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off SET constraint_exclusion = off SET array_nulls = on AS $$
DECLARE
  over   CONSTANT text := 'WITH t AS (SELECT (whole).* FROM %s) %s';
  class  pg_class := (SELECT c FROM pg_class c WHERE oid = relation);
  source text     := concat(CASE class.relkind WHEN 'r' THEN 'ONLY ' END, relation);
  -- Whether the schema's owner could gain by putting another table in this one's place.
  exposed boolean := (SELECT freshet.is_outsider(freshet.real_owner(nspowner), current_user) FROM pg_namespace WHERE oid = class.relnamespace);
  value  text;
  closed regprocedure;
BEGIN
  -- A mover or a read-only transaction can neither take the owner's rights nor make a view, so it reads as a node does.
  IF NOT has_schema_privilege('freshet', 'CREATE') OR current_setting('transaction_read_only')::boolean
      OR NOT freshet.outranks_owner(relation) AND (class.relkind NOT IN ('r', 'p') OR NOT exposed) THEN
    LOCK freshet.direct_reads IN ACCESS SHARE MODE;
    PERFORM freshet.require_readable(relation);
    EXECUTE format('WITH t AS (SELECT * FROM %s r WHERE freshet.is_row_of(%L, CASE WHEN false THEN r.* END)) %s', source, relation::oid, query) INTO value;
    RETURN value;
  END IF;
  source := freshet.view_of(relation, source);
  IF NOT freshet.outranks_owner(relation) THEN
    PERFORM freshet.refuse_foreign_code(relation, current_user);
    EXECUTE format('SELECT freshet.answer((%s))', format(over, source, query));
  END IF;
  -- A first set-up has not yet overruled the default privileges.
  FOR closed IN SELECT oid FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace AND (provolatile = 'i' OR proname IN ('acting_role', 'answer', 'run'))
      AND NOT prosecdef AND NOT has_function_privilege('public', oid, 'EXECUTE') LOOP
    PERFORM freshet.run_quietly(format('GRANT EXECUTE ON FUNCTION %s TO PUBLIC', closed));
  END LOOP;
  -- Policies go by a view's owner, and code still runs as its reader.
  PERFORM freshet.run_quietly(format('GRANT SELECT ON %1$s TO %2$s; ALTER VIEW %1$s SET (security_invoker = %3$L)',
    source, class.relowner::regrole, NOT class.relforcerowsecurity OR row_security_active(relation)));
  IF pg_has_role(class.relowner, 'SET') THEN
    PERFORM freshet.evaluate_as_owner(relation, format('freshet.answer((%s))', format(over, source, query)));
  ELSE
    PERFORM freshet.answer_in_analyze(relation, format(over, source, query));
  END IF;
EXCEPTION WHEN SQLSTATE 'FR000' THEN
  IF SQLSTATE <> 'FR000' THEN -- that code also stands for its whole class
    RAISE;
  END IF;
  RETURN (SQLERRM::text[])[1];
END
$$;

-- Asks that of all a table's rows, which the query calls t. If its partitions have different owners, each gives an answer of its own.
CREATE OR REPLACE FUNCTION freshet.ask_owners(relation oid, query text) RETURNS SETOF text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  apart boolean := has_schema_privilege('freshet', 'CREATE') AND (SELECT count(DISTINCT relowner) > 1 FROM freshet.tree(relation) part JOIN pg_class ON oid = part);
BEGIN
  RETURN QUERY SELECT freshet.ask_owner(oid, query) FROM freshet.tree(relation, apart) below JOIN pg_class ON oid = below WHERE relkind = 'r' OR NOT apart;
END
$$;

CREATE OR REPLACE FUNCTION freshet.run(command text) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE command;
  RETURN true;
END
$$;

CREATE OR REPLACE FUNCTION freshet.alter_as_owner(relation regclass, change text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command text := format('ALTER TABLE ONLY %s %s', relation, change);
  barred  record;
BEGIN
  IF NOT freshet.outranks_owner(relation) OR change = 'REPLICA IDENTITY FULL' THEN -- which looks at no index
    EXECUTE command;
    RETURN;
  END IF;
  SELECT relnamespace::regnamespace, relowner::regrole INTO barred FROM pg_class WHERE oid = relation AND NOT has_schema_privilege(relowner, relnamespace, 'USAGE');
  IF barred IS NOT NULL THEN
    EXECUTE format('GRANT USAGE ON SCHEMA %s TO %s', barred.relnamespace, barred.relowner);
  END IF;
  PERFORM freshet.evaluate_as_owner(relation, format('freshet.run(%L)', command));
  -- The owner's code runs only for an index with a condition, which passes if that folds to true. No event trigger has seen what it did.
  IF EXISTS (SELECT FROM pg_index WHERE indrelid = relation AND indisreplident AND indpred IS NOT NULL) THEN
    RAISE 'another transaction has renamed an index of %; run this one again', relation USING ERRCODE = 'serialization_failure';
  END IF;
  IF barred IS NOT NULL THEN
    EXECUTE format('REVOKE USAGE ON SCHEMA %s FROM %s', barred.relnamespace, barred.relowner);
  END IF;
END
$$;

-- Returns an expression's text for some row of one table that meets a condition, or NULL. Above read committed, a query would miss
-- what others have committed since its snapshot. The test of a new constraint does not, so this adds one and undoes that.
CREATE OR REPLACE FUNCTION freshet.find_present_row(relation regclass, condition text, value text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET array_nulls = on AS $$
BEGIN
  PERFORM freshet.refuse_foreign_code(relation, current_user) WHERE NOT freshet.outranks_owner(relation);
  PERFORM freshet.begin_mending();
  PERFORM freshet.alter_as_owner(relation, format(
    'ADD CHECK (freshet.is_row_of(%L, CASE WHEN false THEN %s.* END) AND CASE WHEN %s THEN freshet.answer(%s) ELSE true END) NO INHERIT', relation::oid, relation, condition, value));
  PERFORM freshet.answer(NULL);
EXCEPTION WHEN object_in_use THEN
  RAISE 'Freshet cannot read the present rows of % while this transaction uses it; run it again after BEGIN ISOLATION LEVEL READ COMMITTED', relation
    USING ERRCODE = 'invalid_transaction_state';
WHEN SQLSTATE 'FR000' THEN
  IF SQLSTATE <> 'FR000' THEN -- as in freshet.ask_owner
    RAISE;
  END IF;
  RETURN (SQLERRM::text[])[1];
END
$$;
