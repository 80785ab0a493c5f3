-- Stops before anything is changed if the script lacks a right, or would harm a subscriber.
DO $$
DECLARE
  setup   jsonb := current_setting('freshet.setup');
  tier    name  := setup->>'role';
  me      pg_roles;
  missing text;
  wide    name;
BEGIN
  SELECT * INTO me FROM pg_roles WHERE rolname = current_user;
  SELECT string_agg(DISTINCT statement, E';\n') INTO missing FROM (
    SELECT format('GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user)
    WHERE NOT has_database_privilege(current_database(), 'CREATE')
    UNION ALL
    SELECT format('CREATE ROLE %I LOGIN REPLICATION', tier)
    WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = tier) AND NOT (me.rolsuper OR me.rolcreaterole AND me.rolreplication)
    UNION ALL
    -- freshet.token looks at the replicas with this role's rights.
    SELECT format('GRANT pg_read_all_stats TO %I', owner)
    FROM coalesce((SELECT pg_get_userbyid(proowner) FROM pg_proc WHERE proname = 'await_quorum' AND pronamespace = to_regnamespace('freshet')), current_user) AS owner
    WHERE (setup->'quorum')::boolean AND NOT pg_has_role(owner, 'pg_read_all_stats', 'USAGE')
    UNION ALL
    -- Only an owner may publish a table, or replace what an earlier set-up made.
    SELECT format('GRANT %s TO %I', owner::regrole, current_user) FROM (
      SELECT relowner FROM jsonb_to_recordset(setup->'tables') AS t(schema name, name name)
        JOIN pg_namespace n ON nspname = t.schema JOIN pg_class ON relnamespace = n.oid AND relname = t.name
      UNION SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet'
      UNION SELECT pubowner FROM pg_publication WHERE pubname = 'freshet') AS owners(owner)
    WHERE NOT pg_has_role(owner, 'USAGE')
    UNION ALL
    SELECT format('GRANT USAGE ON SCHEMA %I TO %I WITH GRANT OPTION', nspname, current_user)
    FROM jsonb_to_recordset(setup->'tables') AS t(schema name) JOIN pg_namespace n ON nspname = t.schema
    WHERE NOT has_schema_privilege(n.oid, 'USAGE WITH GRANT OPTION') AND NOT (has_schema_privilege(n.oid, 'USAGE')
      AND has_schema_privilege(coalesce((SELECT rolname FROM pg_roles WHERE rolname = tier), 'public'), n.oid, 'USAGE'))
  ) AS needed(statement);
  IF missing IS NOT NULL THEN
    RAISE E'role % cannot run the set-up until an administrator has run:\n%;', quote_ident(current_user), missing
      USING ERRCODE = 'insufficient_privilege',
        HINT = 'A managed service may grant replication in its own way: on RDS, create the role with LOGIN and GRANT rds_replication to it.';
  END IF;

  -- A subscriber stops for good at the first change to a table that it lacks.
  SELECT pubname INTO wide FROM pg_publication p WHERE pubname <> 'freshet' AND (puballtables
    OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = to_regnamespace('freshet')));
  IF FOUND AND to_regclass('freshet.confirmed') IS NULL
      AND current_setting('freshet.subscribers_ready', true) IS DISTINCT FROM 'on' THEN
    RAISE 'publication % would carry the tables that this script makes, and a subscriber that lacks them would stop', quote_ident(wide)
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Run the output of freshet setup --subscriber on each PostgreSQL database that subscribes to it. '
          'Then run this script with PGOPTIONS=''-c freshet.subscribers_ready=on''.';
  END IF;
END
$$;

-- An application's event trigger that this role cannot turn off must find its tables under the script's search_path.
DO $$
DECLARE
  fixes text := (SELECT string_agg(DISTINCT format('ALTER FUNCTION %s SET search_path = public, pg_temp', evtfoid::regprocedure), '; ')
    FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
    WHERE evtname NOT IN ('freshet', 'freshet_lift', 'freshet_drop') AND evtenabled <> 'D' AND (array_to_string(proconfig, ' ') LIKE '%search_path=%') IS NOT TRUE);
BEGIN
  IF fixes IS NOT NULL AND current_setting('event_triggers', true) IS DISTINCT FROM 'off' THEN
    CREATE SCHEMA freshet_trial CREATE TABLE trial ();
    CREATE FUNCTION freshet_trial.trial() RETURNS boolean RETURN true;
    DROP SCHEMA freshet_trial CASCADE;
    RAISE SQLSTATE 'FR000'; -- which undoes what the triggers did
  END IF;
EXCEPTION WHEN undefined_table OR undefined_function OR undefined_object THEN
  RAISE 'an event trigger fails under Freshet''s search_path (%); have its owner give it the schemas that it needs, as by: %', SQLERRM, fixes
    USING ERRCODE = 'object_not_in_prerequisite_state';
WHEN OTHERS THEN
  NULL; -- The script's own commands may yet be allowed.
END
$$;
