-- To plan or run a query on a table runs its owner's code: index conditions, statistics, partition keys, policies and casts.
-- So the set-up's role never does that with its own rights.

-- Whether a table's owner could gain the set-up's rights from the present role.
CREATE OR REPLACE FUNCTION freshet.outranks_owner(relation oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN has_schema_privilege('freshet', 'CREATE')
    AND NOT EXISTS (SELECT FROM pg_class c JOIN pg_roles r ON r.oid = relowner WHERE c.oid = relation AND (rolsuper OR rolname = current_user));

-- Evaluates a condition as a table's owner. SET ROLE would not do, since code can reset it. The refresh of a materialized view
-- runs as the view's owner, and leaves nothing in the session: no setting, cursor, prepared statement or deferred trigger.
CREATE OR REPLACE FUNCTION freshet.evaluate_as_owner(relation oid, condition text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET default_tablespace = '' AS $$
DECLARE
  owner regrole := (SELECT relowner FROM pg_class WHERE oid = relation);
  fence text    := format('freshet.as_owner_%s', pg_current_xact_id());
  give  text    := format('ALTER MATERIALIZED VIEW %s OWNER TO %s', fence, owner);
  -- Where it may, this keeps the view from the application's event triggers, which could log it or forbid its drop.
  quiet text    := CASE WHEN has_parameter_privilege('session_replication_role', 'SET')
    THEN 'SET LOCAL session_replication_role = replica; %s; SET LOCAL session_replication_role = ' || quote_literal(current_setting('session_replication_role')) ELSE '%s' END;
BEGIN
  IF current_setting('transaction_read_only')::boolean THEN
    RAISE 'a read-only transaction cannot read % with its owner''s rights; call this in one that may write, or log in as a mover or as %', relation::regclass, owner
      USING ERRCODE = 'read_only_sql_transaction';
  ELSIF NOT (SELECT rolsuper FROM pg_roles WHERE rolname = current_user) AND NOT has_schema_privilege(owner, 'freshet', 'CREATE') THEN
    give := format('GRANT CREATE ON SCHEMA freshet TO %1$s; %2$s; REVOKE CREATE ON SCHEMA freshet FROM %1$s', owner, give);
  END IF;
  EXECUTE format(quiet, format('CREATE MATERIALIZED VIEW %s (outcome) USING heap AS SELECT %s WITH NO DATA; %s', fence, condition, give));
  EXECUTE 'REFRESH MATERIALIZED VIEW ' || fence;
  EXECUTE format(quiet, 'DROP MATERIALIZED VIEW ' || fence);
END
$$;

-- Carries a value out of the owner's hands, and undoes all that was done there. A volatile function could not run in a parallel plan.
CREATE OR REPLACE FUNCTION freshet.answer(value text) RETURNS boolean
LANGUAGE plpgsql STABLE PARALLEL RESTRICTED SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE SQLSTATE 'FR000' USING MESSAGE = ARRAY[value]::text;
END
$$;

-- Returns the one value of a query that reads a table, which must be text. It may keep no lock, and changes nothing.
CREATE OR REPLACE FUNCTION freshet.ask_owner(relation oid, query text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
  value  text;
  closed regprocedure;
BEGIN
  IF NOT freshet.outranks_owner(relation) THEN
    EXECUTE query INTO value;
    RETURN value;
  END IF;
  -- A first set-up has not yet overruled the default privileges.
  FOR closed IN SELECT oid FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace AND (provolatile = 'i' OR proname = 'answer')
      AND NOT prosecdef AND NOT has_function_privilege('public', oid, 'EXECUTE') LOOP
    EXECUTE format('GRANT EXECUTE ON FUNCTION %s TO PUBLIC', closed);
  END LOOP;
  PERFORM freshet.evaluate_as_owner(relation, format('freshet.answer((%s))', query));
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
  part  regclass;
  scope text;
BEGIN
  FOR part, scope IN SELECT oid, CASE relkind WHEN 'r' THEN 'ONLY' END FROM freshet.tree(relation, apart) below JOIN pg_class ON oid = below
      WHERE relkind = 'r' OR NOT apart LOOP
    RETURN NEXT freshet.ask_owner(part, format('WITH t AS (TABLE %s %s) %s', scope, part, query));
  END LOOP;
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
  IF NOT freshet.outranks_owner(relation) THEN
    EXECUTE command;
    RETURN;
  END IF;
  SELECT relnamespace::regnamespace, relowner::regrole INTO barred FROM pg_class WHERE oid = relation AND NOT has_schema_privilege(relowner, relnamespace, 'USAGE');
  IF barred IS NOT NULL THEN
    EXECUTE format('GRANT USAGE ON SCHEMA %s TO %s', barred.relnamespace, barred.relowner);
  END IF;
  PERFORM freshet.evaluate_as_owner(relation, format('freshet.run(%L)', command));
  IF barred IS NOT NULL THEN
    EXECUTE format('REVOKE USAGE ON SCHEMA %s FROM %s', barred.relnamespace, barred.relowner);
  END IF;
END
$$;
