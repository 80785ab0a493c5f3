-- Raises a serialization failure if a set-up has run since this transaction's snapshot, which may then have other tables or an old routing.
CREATE OR REPLACE FUNCTION freshet.require_present_routing() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM FROM freshet.tables FOR KEY SHARE SKIP LOCKED;
  RAISE SQLSTATE 'FR000'; -- so that no set-up waits for those locks
EXCEPTION WHEN SQLSTATE 'FR000' THEN
  RETURN;
END
$$;

-- Makes the publication hold the tables that now have the cached tables' names, if it can do so
-- without harm, and no others. Any change to it costs a refill, so what is right is left alone.
-- Where there is no event trigger, a migration calls this with no argument, which also mends the interlock's triggers.
CREATE OR REPLACE FUNCTION freshet.publish(among oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  publication oid := (SELECT oid FROM pg_publication WHERE pubname = 'freshet' AND NOT puballtables);
  wanted      oid[];
  surplus     regclass;
  k           freshet.keys;
BEGIN
  PERFORM freshet.require_present_routing() WHERE freshet.keeps_snapshot();
  IF among IS NULL THEN
    PERFORM freshet.mend(NULL, false);
  END IF;
  PERFORM freshet.compile_key_check(prefix) FROM freshet.keys WHERE among IS NULL OR relation = ANY (among);
  PERFORM freshet.pass_identity_down(relation) FROM freshet.keys
  WHERE freshet.lookups() ? prefix AND (among IS NULL OR relation = ANY (among)) GROUP BY relation;
  IF publication IS NULL THEN
    RETURN;
  END IF;
  wanted := ARRAY(SELECT relation FROM freshet.keys
    WHERE CASE WHEN among IS NULL OR relation = ANY (among) THEN freshet.unpublishable(relation) IS NULL END);
  FOR surplus IN
    SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication AND (among IS NULL OR ARRAY[prrelid, pg_partition_root(prrelid)] && among)
      AND (prrelid <> ALL (wanted) OR prqual IS NOT NULL OR prattrs IS NOT NULL)
  LOOP
    -- Each change calls this function again, through the event trigger.
    CONTINUE WHEN NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = publication AND prrelid = surplus);
    EXECUTE format('ALTER PUBLICATION freshet DROP TABLE ONLY %s', surplus);
    IF freshet.unpublishable(surplus) IS NOT NULL THEN
      RAISE WARNING 'Freshet has stopped caching %, so that its updates go on working: %', surplus, freshet.unpublishable(surplus);
    ELSIF pg_partition_root(surplus) <> surplus THEN
      RAISE WARNING 'publication freshet lists no partition by itself, so % has been taken out', surplus;
    END IF;
  END LOOP;
  PERFORM freshet.warn_of_columns(t) FROM freshet.keys t WHERE relation = ANY (wanted);
  -- A grant belongs to a column, so one that this transaction has given a cached column's name, or put in the key, has none yet.
  PERFORM freshet.grant_reads(t) FROM freshet.keys t
  WHERE relation = ANY (wanted) AND EXISTS (SELECT FROM pg_attribute a
    WHERE attrelid = relation AND t.columns IS NOT NULL AND attname = ANY (t.columns || freshet.selectors(t))
      AND (age(a.xmin) <= 0 OR EXISTS (SELECT FROM pg_constraint c WHERE conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey) AND age(c.xmin) <= 0))
      AND NOT has_column_privilege(reader, attrelid, attnum, 'SELECT'));
  wanted := ARRAY(SELECT unnest(wanted) EXCEPT SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication);
  FOR k IN SELECT * FROM freshet.keys WHERE relation = ANY (wanted) LOOP
    PERFORM freshet.grant_reads(k);
    IF NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = publication AND prrelid = k.relation) THEN
      EXECUTE format('ALTER PUBLICATION freshet ADD TABLE ONLY %s', k.relation::regclass);
    END IF;
  END LOOP;
END
$$;

-- A dump or a migration that adds a table to the publication would fail if the trigger below had just done so. This takes the table
-- out first. It has only the query's text to go by, so that trigger puts back whatever the command does not.
CREATE OR REPLACE FUNCTION freshet.make_way() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  -- A query may have several such commands, so the session counts them.
  counted text[] := string_to_array(current_setting('freshet.altered', true), ' ');
  query   text   := extract(epoch FROM statement_timestamp());
  nth     integer := CASE WHEN counted[1] = query THEN counted[2]::integer + 1 ELSE 1 END;
  added   text;
  callers text;
  named   oid[];
BEGIN
  GET DIAGNOSTICS callers = PG_CONTEXT;
  IF regexp_count(callers, 'freshet\.(publish|make_way)\(') > 1 OR NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A') THEN
    RETURN;
  END IF;
  PERFORM set_config('freshet.altered', query || ' ' || nth, false);
  added := substring(regexp_substr(regexp_replace(current_query(), '--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/', ' ', 'g'), '\malter\s+publication\M[^;]*', 1, nth, 'i')
    FROM '(?i)^alter\s+publication\s*"?freshet\M"?\s*add\M(.*)');
  named := ARRAY(SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = 'freshet' AND prrelid IN (SELECT relation FROM freshet.keys) AND EXISTS (
      SELECT FROM regexp_matches(added, '"((?:[^"]|"")+)"|([\w$]+)', 'g') word WHERE relname = coalesce(replace(word[1], '""', '"'), lower(word[2]))));
  IF named <> '{}' THEN
    EXECUTE 'ALTER PUBLICATION freshet DROP TABLE ONLY ' || array_to_string(named::regclass[], ', ONLY ');
    PERFORM set_config('freshet.made_way', named::text, true);
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Freshet could not make way in its publication: %', SQLERRM;
END
$$;

-- Keeps the publication and the triggers right in the transaction that changes a table.
-- It fails a migration only for the interlock's conditions, an outdated snapshot, or a replica identity that would stop updates.
CREATE OR REPLACE FUNCTION freshet.follow_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  changed oid[];
BEGIN
  IF current_setting('freshet.mending', true) = 'on' AND TG_TAG <> 'ALTER PUBLICATION' THEN
    RETURN;
  -- An application may make and drop a temporary table for each job.
  ELSIF TG_TAG IN ('CREATE TABLE', 'ALTER TABLE') THEN
    IF NOT EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE schema_name IS DISTINCT FROM 'pg_temp') THEN
      RETURN;
    END IF;
  ELSIF TG_TAG = 'DROP TABLE' AND current_setting('freshet.dropped_temporary', true) = 'on' THEN
    RETURN;
  END IF;
  changed := ARRAY(
    SELECT unnest(ARRAY[objid, pg_partition_root(objid)]) FROM pg_event_trigger_ddl_commands()
    WHERE classid = 'pg_class'::regclass AND schema_name NOT IN ('pg_temp', 'freshet')
    UNION
    -- A command that reaches down to a table's descendants names only that table.
    (WITH RECURSIVE lineage(relation, ancestor) AS (
        SELECT relation, relation FROM freshet.keys WHERE TG_TAG IN ('ALTER TABLE', 'ALTER FOREIGN TABLE')
        UNION
        SELECT relation, inhparent FROM lineage JOIN pg_inherits ON inhrelid = ancestor)
      SELECT relation FROM lineage JOIN pg_event_trigger_ddl_commands() ON classid = 'pg_class'::regclass AND objid = ancestor)
    UNION
    SELECT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON relnamespace = objid WHERE classid = 'pg_namespace'::regclass
    UNION
    -- Citus's alter_table_set_access_method makes a new table, and puts it in the publications of the old.
    SELECT prrelid FROM pg_event_trigger_ddl_commands() JOIN pg_publication_rel r ON r.tableoid = classid AND r.oid = objid
    WHERE prrelid IN (SELECT relation FROM freshet.keys) AND freshet.unpublishable(prrelid) IS NOT NULL
    UNION
    -- A partition that is listed by itself can have a filter, which may hide writes and then go without a trace.
    SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    WHERE TG_TAG = 'ALTER PUBLICATION' AND pubname = 'freshet' AND pg_partition_root(prrelid) <> prrelid
      AND prrelid NOT IN (SELECT relation FROM freshet.keys)
    UNION
    -- A drop is not among the commands, and may have been of the partition that kept a table out.
    SELECT c.oid FROM freshet.tables t JOIN pg_class c ON relname = t.name AND relnamespace = to_regnamespace(quote_ident(t.schema))
    WHERE starts_with(TG_TAG, 'DROP') AND relkind = 'p'
      AND c.oid NOT IN (SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = 'freshet')
    UNION
    -- Any other drop, also of a type's attribute, may have taken a key's column with it.
    SELECT relation FROM freshet.keys WHERE starts_with(TG_TAG, 'DROP') AND TG_TAG <> 'DROP TABLE' OR TG_TAG = 'ALTER TYPE'
    UNION
    SELECT unnest(nullif(current_setting('freshet.made_way', true), '')::oid[]));
  PERFORM set_config('freshet.made_way', '', true);
  changed := array_remove(changed, NULL);
  IF TG_TAG <> 'ALTER PUBLICATION' AND NOT starts_with(TG_TAG, 'DROP') THEN
    PERFORM freshet.follow_tables(changed, TG_TAG);
  END IF;
  IF changed <> '{}' THEN
    PERFORM freshet.publish(changed);
    PERFORM freshet.refuse_conflicting_identity() WHERE TG_TAG = 'ALTER TABLE';
  END IF;
EXCEPTION
  WHEN read_only_sql_transaction OR serialization_failure OR invalid_column_reference OR SQLSTATE 'FR003' THEN
    RAISE;
  WHEN OTHERS THEN
    RAISE WARNING 'Freshet could not bring its publication up to date: %; run freshet doctor', SQLERRM;
END
$$;

DO $$
DECLARE
  -- From 18 on, a table with a generated column in its replica identity needs that published.
  generated boolean := current_setting('server_version_num')::integer >= 180000;
  options   text := 'publish = ''insert, update, delete, truncate''' || CASE WHEN generated THEN ', publish_generated_columns = stored' ELSE '' END;
  pub       pg_publication;
  via_root  boolean;
BEGIN
  SELECT * INTO pub FROM pg_publication WHERE pubname = 'freshet';
  IF NOT FOUND THEN
    EXECUTE format('CREATE PUBLICATION freshet WITH (%s)', options);
    SELECT * INTO pub FROM pg_publication WHERE pubname = 'freshet';
  ELSIF pub.puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = pub.oid) THEN
    RAISE 'publication freshet covers whole schemas; run DROP PUBLICATION freshet, then this script again';
  END IF;
  PERFORM freshet.publish();
  PERFORM freshet.grant_reads(k) FROM freshet.keys k;

  BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND 'DROP INDEX' = ANY (evttags)) THEN
      DROP EVENT TRIGGER IF EXISTS freshet;
      CREATE EVENT TRIGGER freshet ON ddl_command_end WHEN TAG IN ('ALTER TABLE', 'ALTER FOREIGN TABLE', 'CREATE TABLE', 'ALTER SCHEMA', 'ALTER TYPE', 'ALTER PUBLICATION',
        'CREATE TRIGGER', 'DROP TABLE', 'DROP INDEX', 'DROP SCHEMA', 'DROP OWNED', 'DROP EXTENSION', 'DROP ACCESS METHOD', 'DROP DOMAIN', 'DROP TYPE', 'DROP COLLATION', 'DROP FUNCTION', 'DROP ROUTINE')
        EXECUTE FUNCTION freshet.follow_ddl();
      ALTER EVENT TRIGGER freshet ENABLE ALWAYS; -- also with session_replication_role = replica, as some migrations run
    END IF;
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet_lift' AND 'DROP INDEX' = ANY (evttags)) THEN
      DROP EVENT TRIGGER IF EXISTS freshet_lift;
      CREATE EVENT TRIGGER freshet_lift ON ddl_command_start WHEN TAG IN ('ALTER TABLE', 'CREATE TRIGGER', 'DROP INDEX') EXECUTE FUNCTION freshet.lift_triggers();
      ALTER EVENT TRIGGER freshet_lift ENABLE ALWAYS;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet_drop') THEN
      CREATE EVENT TRIGGER freshet_drop ON sql_drop EXECUTE FUNCTION freshet.follow_drop();
      ALTER EVENT TRIGGER freshet_drop ENABLE ALWAYS;
    END IF;
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet_make_way') THEN
      CREATE EVENT TRIGGER freshet_make_way ON ddl_command_start WHEN TAG IN ('ALTER PUBLICATION') EXECUTE FUNCTION freshet.make_way();
      ALTER EVENT TRIGGER freshet_make_way ENABLE ALWAYS;
    END IF;
  EXCEPTION WHEN insufficient_privilege THEN
    RAISE WARNING 'this role may not create an event trigger; end each migration of a cached table with SELECT freshet.publish()';
  END;

  -- Only the event trigger keeps row filters off partitions, where one can hide writes and then go without a trace.
  -- PostgreSQL ignores those if it publishes a partition's changes as the parent's, but each then costs a fill.
  via_root := NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A');
  IF NOT (pub.pubinsert AND pub.pubupdate AND pub.pubdelete AND pub.pubtruncate AND pub.pubviaroot = via_root
      AND (NOT generated OR to_jsonb(pub)->>'pubgencols' = 's')) THEN
    EXECUTE format('ALTER PUBLICATION freshet SET (%s, publish_via_partition_root = %s)', options, via_root::text);
  END IF;
END
$$;
