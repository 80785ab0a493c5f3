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
