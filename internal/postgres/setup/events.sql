-- What happens after a command. The catalog says whether it concerned a cached table. If so, the table is mended and checked in the
-- command's transaction, and any error in that fails the command. If not, nothing of Freshet's is read or locked.

-- Those of some relations that are cached, are part of a cached table, or were either until now; and their ancestors.
CREATE OR REPLACE FUNCTION freshet.concerned(relations oid[]) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
  cached oid[] := freshet.cached_relations();
BEGIN
  RETURN ARRAY(SELECT DISTINCT unnest(lineage)
    FROM unnest(relations) given, array_prepend(given, ARRAY(SELECT relid::oid FROM pg_partition_ancestors(given))) lineage
    WHERE given IS DISTINCT FROM to_regclass('freshet.ownership') AND (lineage && cached
      OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = given AND tgname = ANY (freshet.trigger_names()) OFFSET 0)
      OR EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname IN ('freshet', 'freshet_partitions')
        AND prrelid IN (SELECT freshet.tree(given, pg_relation_filenode(given) IS NULL)))));
END
$$;

-- The relations that the present command may have made or altered.
CREATE OR REPLACE FUNCTION freshet.commanded(tag text) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  CASE tag
  WHEN 'ALTER TYPE' THEN
    RETURN ARRAY(WITH RECURSIVE users(class, id) AS (
        SELECT classid, objid FROM pg_event_trigger_ddl_commands()
        UNION
        -- The types and tables that are made of it. A composite type's columns are those of a relation.
        SELECT made.* FROM users, LATERAL (
          SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (class, id) AND classid IN ('pg_type'::regclass, 'pg_class'::regclass)
          UNION ALL
          SELECT 'pg_type'::regclass::oid, reltype FROM pg_class WHERE (tableoid, oid) = (class, id)) made)
      SELECT id FROM users WHERE class = 'pg_class'::regclass AND id = ANY (freshet.cached_relations()));
  WHEN 'ALTER SCHEMA' THEN
    RETURN ARRAY(SELECT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON relnamespace = objid
      UNION -- A snapshot may lack one.
      SELECT cached FROM pg_event_trigger_ddl_commands(), unnest(freshet.cached_relations()) cached
      WHERE (pg_identify_object('pg_class'::regclass, cached, 0)).schema = object_identity);
  WHEN 'ALTER EXTENSION' THEN -- SET SCHEMA moves its tables, which a snapshot may not show to be its.
    RETURN ARRAY(SELECT oid FROM pg_class WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND CASE WHEN age(xmin) <= age(pg_current_xact_id()::xid) THEN freshet.is_own(xmin) END);
  WHEN 'CREATE TRIGGER', 'ALTER TRIGGER' THEN
    RETURN ARRAY(SELECT tgrelid FROM pg_event_trigger_ddl_commands() JOIN pg_trigger t ON (t.tableoid, t.oid) = (classid, objid)
      WHERE (tgfoid = 'freshet.interlock'::regproc OR tgname = ANY (freshet.trigger_names()))
        AND coalesce(pg_partition_root(tgrelid)::oid, tgrelid) = ANY (freshet.cached_relations()));
  WHEN 'COMMENT' THEN
    RETURN ARRAY(SELECT conrelid FROM pg_event_trigger_ddl_commands() JOIN pg_constraint c ON (c.tableoid, c.oid) = (classid, objid) WHERE contype = 'p');
  WHEN 'ALTER PUBLICATION' THEN
    RETURN ARRAY(
      -- Citus's alter_table_set_access_method makes a new table, and puts it in the publications of the old.
      SELECT prrelid FROM pg_event_trigger_ddl_commands() JOIN pg_publication_rel r ON r.tableoid = classid AND r.oid = objid
      WHERE prrelid = ANY (freshet.cached_relations()) AND freshet.unpublishable(prrelid) IS NOT NULL
      UNION
      -- A partition that is listed by itself can have a filter, which may hide writes and then go without a trace.
      SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
      WHERE pubname = 'freshet' AND pg_partition_root(prrelid) <> prrelid AND prrelid <> ALL (freshet.cached_relations())
      UNION
      SELECT part FROM freshet.mislisted(NULL));
  ELSE
    -- A command that reaches down to a table's descendants names only that table.
    RETURN ARRAY(WITH RECURSIVE
      named AS (SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass AND schema_name <> 'pg_temp'),
      lineage(relation, ancestor) AS (
        SELECT cached, cached FROM unnest(freshet.cached_relations()) cached WHERE EXISTS (SELECT FROM named)
        UNION
        SELECT relation, inhparent FROM lineage, LATERAL (SELECT inhparent FROM pg_inherits WHERE inhrelid = ancestor OFFSET 0) above)
      SELECT objid FROM named UNION SELECT relation FROM lineage JOIN named ON objid = ancestor);
  END CASE;
END
$$;

CREATE OR REPLACE FUNCTION freshet.follow_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  context text;
  changed oid[];
BEGIN
  IF to_regnamespace('freshet') IS NULL THEN
    RETURN;
  ELSIF NOT freshet.is_followed() THEN
    RETURN;
  ELSIF TG_TAG IN ('CREATE CAST', 'CREATE INDEX', 'CREATE STATISTICS') THEN
    GET DIAGNOSTICS context = PG_CONTEXT;
    PERFORM freshet.vet_creation(TG_TAG, context);
    RETURN;
  END IF;
  PERFORM freshet.vet(freshet.cached_below()) WHERE TG_TAG = 'ALTER TABLE';
  PERFORM freshet.follow_restore(TG_TAG);
  GET DIAGNOSTICS context = PG_CONTEXT;
  changed := freshet.made_way(context) || freshet.commanded(TG_TAG);
  IF changed <> '{}' THEN -- An application may make and drop a temporary table for each job.
    PERFORM freshet.vet_leavers(changed) WHERE TG_TAG ~ 'TABLE|CREATE SCHEMA';
    PERFORM freshet.refuse_heirs(changed);
    changed := freshet.concerned(changed);
  END IF;
  IF changed <> '{}' AND TG_TAG = 'COMMENT' THEN -- It changes nothing else, and must lock no partition's table.
    PERFORM freshet.await_admission(), freshet.renew_birthmarks(changed);
  ELSIF changed <> '{}' THEN
    PERFORM freshet.await_admission() WHERE TG_TAG <> 'ALTER PUBLICATION';
    PERFORM freshet.vet_schema(changed) WHERE TG_TAG = 'ALTER SCHEMA';
    PERFORM freshet.publish(changed);
    PERFORM freshet.vet(changed);
    PERFORM freshet.refuse_conflicting_identity() WHERE TG_TAG = 'ALTER TABLE';
  END IF;
END
$$;

-- A tool that syncs a schema drops whatever it does not know. A restore, a set-up and the removal of the whole schema may do so.
CREATE OR REPLACE FUNCTION freshet.keep_own_relations() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  dropped text;
BEGIN
  SELECT object_identity INTO dropped FROM pg_event_trigger_dropped_objects()
  WHERE original AND schema_name = 'freshet' AND object_type IN ('table', 'table column', 'table constraint', 'sequence', 'view', 'materialized view', 'function', 'procedure')
    AND NOT address_names[2] ^@ 'as_owner_'; -- see freshet.evaluate_as_owner
  IF FOUND AND NOT freshet.runs_a_dump() AND NOT freshet.mending() THEN
    RAISE '% is Freshet''s, and its reads and tokens need it; make the tool that drops it ignore schema freshet, '
      'or to remove Freshet run CALL freshet.drop_triggers() and then DROP SCHEMA freshet CASCADE', dropped
      USING ERRCODE = 'dependent_objects_still_exist',
        HINT = 'To drop something that is not the set-up''s, first move it out with ALTER ... SET SCHEMA.';
  END IF;
END
$$;

-- Any drop may take a cached table's column, index or partition with it. PostgreSQL does not say whose those were, but it has locked the table.
-- DROP SCHEMA freshet CASCADE has taken this function away by the time that it would be called.
CREATE OR REPLACE FUNCTION freshet.follow_drop() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  cached  oid[];
  changed oid[];
  part    text;
BEGIN
  IF TG_TAG IN ('DROP TABLE', 'DROP SEQUENCE', 'DROP VIEW', 'DROP MATERIALIZED VIEW', 'DROP FUNCTION', 'DROP PROCEDURE', 'DROP ROUTINE', 'ALTER TABLE')
      AND EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE schema_name = 'freshet') THEN
    PERFORM freshet.keep_own_relations();
  END IF;
  IF to_regnamespace('freshet') IS NULL OR NOT EXISTS (SELECT FROM pg_event_trigger_dropped_objects()
      WHERE NOT is_temporary AND object_type IN ('table', 'foreign table', 'table column', 'index', 'trigger')) THEN
    RETURN;
  ELSIF NOT freshet.is_followed() THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE NOT is_temporary AND CASE object_type
      WHEN 'trigger' THEN address_names[3] = ANY (freshet.trigger_names())
      WHEN 'table column' THEN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = objid AND tgname = 'freshet_truncate') END) THEN
    PERFORM freshet.await_admission();
  END IF;
  PERFORM freshet.bar_untested() WHERE TG_TAG = 'DROP TRIGGER';
  -- freshet.follow_ddl sees to the first. The others remove Freshet's triggers on purpose, and nodes then refuse the table.
  IF TG_TAG IN ('ALTER TABLE', 'DROP TRIGGER') OR EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE schema_name = 'freshet') THEN
    RETURN;
  END IF;
  FOR part IN SELECT format('%I.%I', VARIADIC address_names) FROM pg_event_trigger_dropped_objects()
      WHERE object_type = 'publication relation' AND address_args = '{freshet_partitions}' LOOP
    INSERT INTO freshet.restorable VALUES (part) ON CONFLICT DO NOTHING;
  END LOOP;
  cached := freshet.cached_relations();
  changed := ARRAY(SELECT DISTINCT root FROM pg_locks, coalesce(pg_partition_root(relation)::oid, relation) root
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND mode IN ('ShareUpdateExclusiveLock', 'AccessExclusiveLock') AND root = ANY (cached));
  PERFORM freshet.publish(changed) WHERE changed <> '{}';
END
$$;

DO $$
DECLARE
  wanted record;
BEGIN
  -- ALTER INDEX can rename a table, and ALTER VIEW a table's column.
  FOR wanted IN SELECT * FROM (VALUES
      ('freshet', 'ddl_command_end', 'follow_ddl', '{ALTER TABLE, ALTER FOREIGN TABLE, ALTER INDEX, ALTER VIEW, ALTER MATERIALIZED VIEW, ALTER SCHEMA, ALTER TYPE,
        ALTER EXTENSION, ALTER PUBLICATION, ALTER TRIGGER, CREATE TABLE, CREATE TABLE AS, SELECT INTO, CREATE FOREIGN TABLE, CREATE SCHEMA, CREATE TRIGGER,
        COMMENT, CREATE CAST, CREATE INDEX, CREATE STATISTICS}'::text[]),
      ('freshet_lift', 'ddl_command_start', 'lift_triggers', '{ALTER TABLE, ALTER PUBLICATION, ALTER SCHEMA, CREATE INDEX, CREATE TRIGGER, DROP INDEX}'),
      ('freshet_drop', 'sql_drop', 'follow_drop', NULL)) AS v(name, event, function, tags)
    WHERE NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = name AND evttags IS NOT DISTINCT FROM tags)
  LOOP
    EXECUTE format('DROP EVENT TRIGGER IF EXISTS %1$I; CREATE EVENT TRIGGER %1$I ON %2$s %3$s EXECUTE FUNCTION freshet.%4$I()', wanted.name, wanted.event,
      (SELECT 'WHEN TAG IN (' || string_agg(quote_literal(tag), ', ') || ')' FROM unnest(wanted.tags) tag), wanted.function);
    EXECUTE format('ALTER EVENT TRIGGER %I ENABLE ALWAYS', wanted.name); -- also with session_replication_role = replica, as some migrations run
  END LOOP;
  -- Earlier formats had these.
  DROP FUNCTION IF EXISTS freshet.make_way, freshet.follow_tables, freshet.lift, freshet.drop_surplus_triggers, freshet.keep_identity(text, text) CASCADE;
EXCEPTION WHEN insufficient_privilege THEN
  RAISE WARNING 'this role may not create an event trigger; end each migration of a cached table with SELECT freshet.publish()';
END
$$;
