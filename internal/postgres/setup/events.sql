-- How the event triggers keep the interlock up through migrations.

-- The event trigger's part for a command that makes or alters something. It holds only one that concerns a cached table.
CREATE OR REPLACE FUNCTION freshet.follow_tables(changed oid[], tag text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF tag = 'ALTER TYPE' THEN
    PERFORM freshet.await_admission() WHERE EXISTS (
      WITH RECURSIVE users(class, id) AS (
        SELECT classid, objid FROM pg_event_trigger_ddl_commands()
        UNION
        -- The types and tables that are made of it. A composite type's columns are those of a relation.
        SELECT made.* FROM users, LATERAL (
          SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (class, id) AND classid IN ('pg_type'::regclass, 'pg_class'::regclass)
          UNION ALL
          SELECT 'pg_type'::regclass::oid, reltype FROM pg_class WHERE (tableoid, oid) = (class, id)) made)
      SELECT FROM users JOIN freshet.keys ON class = 'pg_class'::regclass AND relation = id);
  ELSIF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (changed) AND tgname = ANY (freshet.trigger_names()))
      OR EXISTS (SELECT FROM freshet.keys WHERE relation = ANY (changed)) THEN
    PERFORM freshet.await_admission();
    PERFORM freshet.mend(changed, true);
  END IF;
EXCEPTION
  WHEN read_only_sql_transaction OR SQLSTATE 'FR003' THEN
    RAISE;
  WHEN OTHERS THEN
    RAISE WARNING 'Freshet could not bring its triggers up to date: %; run the set-up again', SQLERRM;
END
$$;

-- The table that a command means by a name, under its session's search_path.
CREATE OR REPLACE FUNCTION freshet.meant(written text, path text) RETURNS oid
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH searched(schema, n) AS (
    SELECT pg_my_temp_schema()::regnamespace::text, 0 WHERE pg_my_temp_schema() <> 0
    UNION ALL
    SELECT CASE WHEN entry[1] IN ('"$user"', '$user') THEN quote_ident(coalesce(nullif(current_setting('role'), 'none'), session_user)) ELSE entry[1] END, n
    FROM regexp_matches(path, '"(?:[^"]|"")+"|[^[:space:],"]+', 'g') WITH ORDINALITY AS listed(entry, n))
  SELECT c.oid FROM parse_ident(written) AS name(parts) JOIN pg_class c ON relname = parts[cardinality(parts)]::name
    LEFT JOIN searched ON to_regnamespace(schema) = relnamespace
  WHERE CASE WHEN cardinality(parts) = 1 THEN n IS NOT NULL ELSE relnamespace = to_regnamespace(quote_ident(parts[1])) END
  ORDER BY n LIMIT 1
$$;

-- PostgreSQL will not retype or drop a column that a trigger tests, nor make a trigger from a dump if it is there already. This drops
-- the triggers that would be in a command's way. It has only the query's text to go by, so freshet.follow_ddl puts back what is missing.
CREATE OR REPLACE FUNCTION freshet.lift(tag text, path text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  word    CONSTANT text := '("(?:[^"]|"")+"|[\w$]+)';
  a_table CONSTANT text := '((?:(?:"(?:[^"]|"")+"|[\w$]+)\s*\.\s*)?(?:"(?:[^"]|"")+"|[\w$]+))';
  lifted  oid[] := '{}';
  t       record;
BEGIN
  IF current_setting('freshet.mending', true) = 'on' OR current_query() !~* '\m(type|drop|freshet_\w+)\M'
      OR NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A') THEN
    RETURN;
  END IF;
  FOR t IN
    WITH named(relation, attribute, trigger) AS (
      SELECT command[1], coalesce(change[1], change[2]), NULL
      FROM regexp_matches(current_query(), '\malter\s+table\s+(?:if\s+exists\s+)?(?:only\s+)?' || a_table || '([^;]*)', 'gi') command,
        regexp_matches(command[2], '\malter\s+(?:column\s+)?' || word || '\s*(?:set\s+data\s+)?\mtype\M|\mdrop\s+(?:column\s+)?(?:if\s+exists\s+)?' || word, 'gi') change
      WHERE tag = 'ALTER TABLE'
      UNION
      SELECT command[2], NULL, command[1] FROM regexp_matches(current_query(), '\mCREATE TRIGGER "?(freshet_\w+)"? [A-Z ]+ ON ' || a_table, 'g') command
      WHERE tag = 'CREATE TRIGGER')
    SELECT DISTINCT tgname, tgrelid::regclass FROM named JOIN pg_class c ON c.oid = freshet.meant(relation, path)
      JOIN pg_trigger g ON tgrelid = c.oid AND tgname = ANY (freshet.trigger_names()) AND tgparentid = 0
    WHERE pg_has_role(session_user, relowner, 'MEMBER') AND (tgname = trigger OR EXISTS (
      SELECT FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
      WHERE (classid, objid, refclassid) = (g.tableoid, g.oid, c.tableoid) AND attname = (parse_ident(attribute, false))[1]::name))
  LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', t.tgname, t.tgrelid);
    lifted := lifted || t.tgrelid::oid;
  END LOOP;
  PERFORM set_config('freshet.made_way', lifted::text, true);
EXCEPTION WHEN invalid_parameter_value THEN
  NULL; -- What looked like a name is none.
END
$$;

-- A concurrent drop makes its index invalid, commits, and waits. If that is a published table's replica identity, every update fails
-- meanwhile, and the command allows no earlier write that could unpublish the table. So it is refused.
CREATE OR REPLACE FUNCTION freshet.keep_identity(tag text, path text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  word    CONSTANT text := '(?:"(?:[^"]|"")+"|\m[\w$]+)';
  command text := regexp_replace(current_query(), '((?:"[^"]*")+)|--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/', '\1 ', 'g');
  -- The command is alone in its query, and the name may begin with the database's.
  named   text := substring(command FROM format('(?i)\mdrop\s+index\s+concurrently\s*(?:if\s+exists\s*)?((?:%s\s*\.\s*)*%1$s)', word));
  written text := substring(named FROM format('((?:%s\s*\.\s*)?%1$s)$', word));
  part    regclass;
BEGIN
  IF tag <> 'DROP INDEX' OR written IS NULL THEN
    RETURN;
  END IF;
  SELECT indrelid INTO part FROM pg_index JOIN pg_class c ON c.oid = indrelid
  WHERE indexrelid = freshet.meant(written, path) AND indisreplident AND relreplident = 'i'
    AND coalesce(pg_partition_root(indrelid)::oid, indrelid) IN (SELECT relation FROM freshet.keys);
  IF FOUND THEN
    RAISE 'this index is the replica identity of %, whose updates would fail during the drop; first give it another, as by ALTER TABLE % REPLICA IDENTITY FULL', part, part
      USING ERRCODE = 'dependent_objects_still_exist';
  END IF;
EXCEPTION WHEN invalid_parameter_value THEN
  NULL; -- What looked like a name is none.
END
$$;

-- It keeps the session's search_path in order to read it, so every name here must have its schema.
CREATE OR REPLACE FUNCTION freshet.lift_triggers() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
BEGIN
  PERFORM freshet.keep_identity(TG_TAG, pg_catalog.current_setting('search_path'));
  PERFORM freshet.lift(TG_TAG, pg_catalog.current_setting('search_path'));
END
$$;

-- Holds the drop of a cached table, or of a partition, a column or a trigger of one.
-- DROP SCHEMA freshet CASCADE has taken this function away by the time that it would be called.
CREATE OR REPLACE FUNCTION freshet.follow_drop() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  -- For freshet.follow_ddl, which comes next and cannot see what was dropped.
  PERFORM set_config('freshet.dropped_temporary', CASE WHEN bool_and(is_temporary) THEN 'on' ELSE 'off' END, true)
  FROM pg_event_trigger_dropped_objects() WHERE object_type = 'table';
  IF current_setting('freshet.mending', true) = 'on' OR to_regclass('freshet.admitted') IS NULL THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary AND CASE object_type
      WHEN 'trigger' THEN address_names[3] = ANY (freshet.trigger_names())
      WHEN 'table column' THEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = objid AND tgname = 'freshet_truncate') END) THEN
    PERFORM freshet.await_admission();
  END IF;
END
$$;
