-- Who may do what in schema freshet. The set-up gives exactly these rights, and takes back all others, such as those of default privileges.
--
-- A cache's role and a mover are known by a grant on one column, since neither default privileges nor a GRANT ON ALL TABLES make such a one.

-- The audiences that may call a function. One that runs with its owner's rights has none unless it is named here.
CREATE OR REPLACE FUNCTION freshet.callers(function name, definer boolean) RETURNS text[] LANGUAGE sql IMMUTABLE
  RETURN CASE
    WHEN function IN ('admission', 'await_admission', 'await_disk', 'await_quorum', 'check_write', 'database_id', 'followed_timeline', 'history', 'interlock', 'make_room_for_receipts', 'not_committing', 'note_reach', 'prepare_watch', 'table_restored', 'ticket') THEN '{everyone}'
    WHEN function IN ('admits_itself', 'commit_waits', 'confirmations', 'dates_promotion', 'disk_mark', 'promoted_by', 'receiver_name', 'replay_rests', 'runs', 'ticket_notes') THEN '{nodes}'
    WHEN function IN ('begin_move', 'compile_buckets') THEN '{movers}'
    WHEN function IN ('admit', 'grant_reads', 'mark_disk', 'name_directory', 'publish', 'switch_tickets') OR definer THEN '{}'
    ELSE '{everyone}'::text[]
  END;

-- What a mover may do to a table, or to one column of it.
CREATE OR REPLACE FUNCTION freshet.movers_writes(relation name, attribute name) RETURNS text[] LANGUAGE sql IMMUTABLE
  RETURN CASE
    WHEN attribute IS NULL AND relation IN ('confirmed', 'copies', 'ownership') THEN '{INSERT, UPDATE}'
    WHEN attribute IS NULL AND relation = 'released' OR (relation, attribute) = ('shard', 'epoch') THEN '{UPDATE}'::text[]
  END;

-- The roles that may move buckets. Before format 5 they were granted all functions and tables, which counts unless default privileges explain it.
CREATE OR REPLACE FUNCTION freshet.movers() RETURNS oid[]
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH by_default AS (SELECT defaclobjtype AS kind, (aclexplode(defaclacl)).* FROM pg_default_acl WHERE defaclnamespace IN (0, 'freshet'::regnamespace))
  SELECT freshet.grantees('freshet.shard', 'epoch', 'UPDATE') || array_remove(ARRAY(
    SELECT grantee FROM pg_proc, aclexplode(proacl) WHERE proname = 'begin_move' AND pronamespace = 'freshet'::regnamespace
    INTERSECT
    -- The manual never granted DELETE, so that suggests default privileges that have since been changed.
    SELECT grantee FROM pg_class, aclexplode(relacl) WHERE oid = 'freshet.ownership'::regclass AND grantee <> 0 GROUP BY grantee
    HAVING bool_or(privilege_type = 'UPDATE') AND (NOT bool_or(privilege_type = 'DELETE') OR pg_has_role(grantee, 'pg_read_all_stats', 'USAGE'))
    EXCEPT
    (SELECT grantee FROM by_default WHERE kind = 'f' INTERSECT SELECT grantee FROM by_default WHERE kind = 'r' AND privilege_type = 'UPDATE')), 0::oid)
$$;

-- The statements that would put the rights in order. An owner's own are left alone.
CREATE OR REPLACE FUNCTION freshet.wrong_rights(nodes oid[] DEFAULT freshet.cache_roles(), movers oid[] DEFAULT freshet.movers())
RETURNS TABLE (excess boolean, holder text, statement text)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH object(name, attribute, owner, acl, use, users, writes) AS (
    SELECT 'SCHEMA freshet', '', nspowner, nspacl, 'USAGE', '{everyone}'::text[], NULL::text[] FROM pg_namespace WHERE nspname = 'freshet'
    UNION ALL
    SELECT CASE relkind WHEN 'S' THEN 'SEQUENCE ' ELSE 'TABLE ' END || oid::regclass::text, '', relowner, relacl, 'SELECT', '{everyone}', freshet.movers_writes(relname, NULL)
    FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relkind IN ('r', 'v', 'm', 'S')
    UNION ALL
    SELECT 'TABLE ' || oid::regclass::text, format(' (%I)', attname), relowner, attacl,
      'SELECT', CASE WHEN (relname, attname) = ('tables', 'reader') THEN '{nodes}'::text[] END, freshet.movers_writes(relname, attname)
    FROM pg_class JOIN pg_attribute ON attrelid = oid AND NOT attisdropped WHERE relnamespace = 'freshet'::regnamespace
    UNION ALL
    SELECT 'ROUTINE ' || oid::regprocedure::text, '', proowner, coalesce(proacl, acldefault('f', proowner)), 'EXECUTE', freshet.callers(proname, prosecdef), NULL
    FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace),
  audience(title, grantee) AS (
    SELECT 'everyone', 0::oid UNION SELECT 'nodes', unnest(nodes) UNION SELECT 'movers', unnest(movers)),
  wanted AS (
    SELECT name, attribute, use AS privilege_type, grantee FROM object JOIN audience ON title = ANY (users) WHERE grantee <> owner
    UNION
    SELECT name, attribute, unnest(writes), grantee FROM object JOIN audience ON title = 'movers' WHERE grantee <> owner),
  -- What others have passed on goes with their grant option.
  held AS (
    SELECT name, attribute, privilege_type, grantee, is_grantable FROM object, aclexplode(acl) WHERE grantee <> owner AND grantor = owner),
  wrong AS (
    SELECT true AS excess, * FROM (TABLE held EXCEPT SELECT *, false FROM wanted) surplus
    WHERE (name, attribute, privilege_type, 0::oid) NOT IN (TABLE wanted)
    UNION ALL
    SELECT false, * FROM (SELECT *, false FROM wanted EXCEPT TABLE held) lacking)
  SELECT excess, holder, format(CASE WHEN excess THEN 'REVOKE %s%s ON %s FROM %s CASCADE' ELSE 'GRANT %s%s ON %s TO %s' END, privilege_type, attribute, name, holder)
  FROM wrong, coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') holder
$$;

-- The event triggers grant and publish what freshet.tables names. So no grant on that table, nor pg_write_all_data, may be enough to change it.
CREATE OR REPLACE FUNCTION freshet.require_owner() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT pg_has_role((SELECT relowner FROM pg_class WHERE oid = TG_RELID), 'USAGE') THEN
    RAISE 'only the set-up may change freshet.%', TG_TABLE_NAME USING ERRCODE = 'insufficient_privilege';
  END IF;
  RETURN NULL;
END
$$;
CREATE OR REPLACE TRIGGER require_owner BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON freshet.tables EXECUTE FUNCTION freshet.require_owner();
ALTER TABLE freshet.tables ENABLE ALWAYS TRIGGER require_owner;

DO $$
DECLARE
  owner   regrole := (SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet');
  nodes   oid[]   := freshet.cache_roles();
  movers  oid[]   := freshet.movers();
  losers  text    := (SELECT string_agg(DISTINCT holder, ', ') FROM freshet.wrong_rights() WHERE excess AND holder <> 'PUBLIC');
  command text;
BEGIN
  -- What the schema's owner can replace must not be called with more rights than its own, whoever runs a later set-up.
  FOR command IN
    SELECT format('ALTER ROUTINE %s OWNER TO %s', oid::regprocedure, owner) FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace AND NOT pg_has_role(owner, proowner, 'USAGE')
    UNION ALL
    SELECT format('ALTER TABLE %s OWNER TO %s', oid::regclass, owner) FROM pg_class
    WHERE relnamespace = 'freshet'::regnamespace AND relkind IN ('r', 'v', 'm', 'S') AND NOT pg_has_role(owner, relowner, 'USAGE')
    UNION ALL
    -- These are left from an earlier format.
    SELECT format('ALTER FUNCTION %s SET search_path = pg_catalog, pg_temp', oid::regprocedure) FROM pg_proc
    WHERE pronamespace = 'freshet'::regnamespace AND prokind = 'f' AND prorettype <> 'event_trigger'::regtype AND prosqlbody IS NULL
      AND ('search_path=pg_catalog, pg_temp' = ANY (proconfig)) IS NOT TRUE
  LOOP
    EXECUTE command;
  END LOOP;
  FOR command IN SELECT statement FROM freshet.wrong_rights(nodes, movers) WHERE excess LOOP
    EXECUTE command;
  END LOOP;
  -- Only now, since a table's REVOKE also takes its columns' grants.
  FOR command IN SELECT statement FROM freshet.wrong_rights(nodes, movers) LOOP
    EXECUTE command;
  END LOOP;
  IF losers IS NOT NULL AND NOT current_setting('freshet.was_dormant')::boolean THEN
    RAISE WARNING 'took back rights in schema freshet from %; docs/security.md says what each role keeps', losers;
  END IF;
END
$$;
