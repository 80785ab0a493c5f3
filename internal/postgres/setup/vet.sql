-- No reader can keep a table's owner from committing between its check and its plan. So the event triggers see that code which
-- the check would refuse is never committed for a cached table: not in steps, not by two transactions at once, and not under an old snapshot.

-- Whether this transaction wrote a row that it sees, given its xmin. That of a frozen row can be any number.
CREATE OR REPLACE FUNCTION freshet.is_own(writer xid) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  later bigint := age(pg_current_xact_id()::xid)::bigint - age(writer);
BEGIN
  RETURN CASE WHEN later >= 0 THEN pg_xact_status((pg_current_xact_id()::text::bigint + later)::text::xid8) = 'in progress' ELSE false END;
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN false;
END
$$;

-- Whether any transaction has committed since this one's snapshot.
CREATE OR REPLACE FUNCTION freshet.misses_commits() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  later bigint := pg_snapshot_xmax(pg_current_snapshot())::text;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_snapshot_xip(pg_current_snapshot()) running WHERE pg_xact_status(running) = 'committed') THEN
    WHILE pg_xact_status(later::text::xid8) <> 'committed' LOOP
      later := later + 1;
    END LOOP;
  END IF;
  RETURN true;
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN false; -- That number has yet to be given out.
END
$$;

DROP FUNCTION IF EXISTS freshet.vet_newcomers(regclass), freshet.await_readers, freshet.given_code,
  freshet.may_be_concurrent(), freshet.expect_index(), freshet.vet_unbuilt_index(), freshet.vet_creation(text);

-- Sees that nothing was added unseen to what this transaction has attached to a cached table, or given its name. Otherwise:
--  1. Another transaction makes an index on a partition of a table that is not cached.
--  2. This one renames that table, finds no such index, and commits.
--  3. The other commits.
CREATE OR REPLACE FUNCTION freshet.vet_newcomers(cached regclass, whole boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  newcomer regclass;
BEGIN
  FOR newcomer IN
    WITH top(relation) AS (
      SELECT c.oid FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = cached AND (whole OR freshet.is_own(t.xmin))
      UNION ALL
      SELECT inhrelid FROM pg_inherits
      WHERE CASE WHEN age(xmin) <= age(pg_current_xact_id()::xid) THEN freshet.is_own(xmin) AND cached IN (SELECT pg_partition_ancestors(inhrelid)) END)
    SELECT c.oid FROM top, freshet.tree(relation) part, LATERAL (SELECT * FROM pg_class WHERE oid = part OFFSET 0) c
    WHERE relkind IN ('r', 'p', 'm', 'f') AND freshet.is_outsider(relowner, freshet.cache_role())
      -- Nobody else has seen a table that this transaction made.
      AND NOT EXISTS (SELECT FROM pg_depend d WHERE (classid, objid, deptype) = ('pg_type'::regclass, reltype, 'i') AND freshet.is_own(d.xmin))
  LOOP
    IF (SELECT relkind IN ('r', 'p') FROM pg_class WHERE oid = newcomer) THEN
      EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE', newcomer);
    ELSE -- LOCK takes only tables. This changes nothing, and takes the same lock.
      PERFORM freshet.run_quietly(format('COMMENT ON %s %s IS %L', (pg_identify_object('pg_class'::regclass, newcomer, 0)).type, newcomer, obj_description(newcomer, 'pg_class')));
    END IF;
    IF freshet.keeps_snapshot() AND freshet.misses_commits() THEN
      RAISE 'this transaction may not see all the indexes of %, which nodes are to read; run it again after BEGIN ISOLATION LEVEL READ COMMITTED', newcomer
        USING ERRCODE = 'invalid_transaction_state';
    END IF;
  END LOOP;
END
$$;

-- Whether a cast exists that this transaction's snapshot lacks.
CREATE OR REPLACE FUNCTION freshet.has_unseen_cast(source regtype, target regtype) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (pg_get_object_address('cast', ARRAY[source::text], ARRAY[target::text])).objid NOT IN (SELECT oid FROM pg_cast);
EXCEPTION WHEN undefined_object THEN
  RETURN false;
END
$$;

-- Fails if a table uses code that is newer than this transaction's snapshot, or one of some types has such a cast.
CREATE OR REPLACE FUNCTION freshet.require_present_code(cached regclass, types oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  parts oid[] := ARRAY(SELECT cached::oid UNION SELECT relid FROM pg_partition_tree(cached) UNION SELECT pg_partition_ancestors(cached));
BEGIN
  IF EXISTS (SELECT unnest(parts) EXCEPT SELECT oid FROM pg_class WHERE oid = ANY (parts))
    OR EXISTS (SELECT FROM (
        SELECT 'pg_class'::regclass::oid, unnest(parts)
        UNION ALL SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = ANY (parts)
        UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = ANY (parts)) AS users(classid, objid) JOIN pg_depend USING (classid, objid)
      WHERE CASE refclassid
        WHEN 'pg_proc'::regclass THEN NOT EXISTS (SELECT FROM pg_proc WHERE oid = refobjid)
        WHEN 'pg_operator'::regclass THEN NOT EXISTS (SELECT FROM pg_operator WHERE oid = refobjid)
        WHEN 'pg_type'::regclass THEN NOT EXISTS (SELECT FROM pg_type WHERE oid = refobjid) END)
    OR EXISTS (SELECT FROM unnest(types) source, pg_type target WHERE target.oid < 16384 AND typtype = 'b' AND freshet.has_unseen_cast(source, target.oid)) THEN
    RAISE '% uses something that is newer than this transaction''s snapshot, so Freshet cannot check it; run the transaction again', cached
      USING ERRCODE = 'serialization_failure';
  END IF;
END
$$;

-- Fails if a cached table, or a part of it, has code that nodes would not run. Movers and administrators do not run that of the nodes' role either,
-- but could be between their check and their plan. So unless they had to trust every owner, this waits until their transactions have ended.
CREATE OR REPLACE FUNCTION freshet.vet_code(cached regclass, part regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  PERFORM freshet.refuse_foreign_code(part, NULL);
EXCEPTION WHEN insufficient_privilege THEN
  PERFORM freshet.refuse_foreign_code(part, freshet.cache_role());
  IF EXISTS (SELECT FROM freshet.tree(cached) below JOIN pg_class ON oid = below WHERE freshet.is_outsider(freshet.real_owner(relowner), freshet.cache_role())) THEN
    LOCK freshet.direct_reads;
  END IF;
END
$$;

-- Fails a command that has changed some tables, unless nodes can read them and this transaction sees all the code that they use.
CREATE OR REPLACE FUNCTION freshet.vet(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  cached regclass;
  types  oid[];
BEGIN
  FOR cached IN SELECT c FROM unnest(freshet.cached_relations()) c WHERE c = ANY (relations) LOOP
    PERFORM freshet.vet_newcomers(cached, false);
    types := ARRAY(SELECT DISTINCT t.oid FROM pg_attribute, freshet.base_types(atttypid) t
      WHERE attrelid = cached AND atttypid >= 16384 AND freshet.is_outsider(typowner, freshet.cache_role()));
    IF types <> '{}' THEN
      LOCK freshet.tables IN ROW SHARE MODE; -- see freshet.vet_cast
    END IF;
    IF freshet.keeps_snapshot() THEN
      PERFORM freshet.require_present_code(cached, types);
    END IF;
    PERFORM freshet.vet_code(cached, cached);
    PERFORM freshet.vet_code(cached, inhrelid) FROM pg_inherits -- see freshet.vet_leavers
    WHERE CASE WHEN inhdetachpending THEN inhrelid IN (SELECT freshet.tree(cached)) END;
  END LOOP;
END
$$;

-- PostgreSQL counts a partition that is being detached concurrently as nobody's, but a read that began earlier has yet to plan it.
-- So this fails a command that has changed such a partition of a cached table, or a part of it.
CREATE OR REPLACE FUNCTION freshet.vet_leavers(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  cached oid[] := freshet.cached_relations();
  top    regclass;
  class  record;
BEGIN
  FOR top IN SELECT DISTINCT root FROM unnest(relations) given, pg_partition_root(given) root WHERE root::oid <> ALL (cached) LOOP
    SELECT xmax, relispartition INTO class FROM pg_class WHERE oid = top;
    IF freshet.keeps_snapshot() AND (NOT FOUND OR class.xmax <> '0' AND freshet.superseded(class.xmax)) THEN
      IF EXISTS (SELECT FROM unnest(cached) c WHERE pg_partition_root(c) IS NOT NULL) THEN
        RAISE '% has been altered since this transaction''s snapshot, so Freshet cannot check it; run the transaction again', top USING ERRCODE = 'serialization_failure';
      END IF;
    ELSIF class.relispartition AND top::oid IN (SELECT freshet.tree(c) FROM unnest(cached) c) THEN
      RAISE '% is being detached from a cached table; try again when that has ended, or end it with ALTER TABLE ... DETACH PARTITION % FINALIZE', top, top
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
  END LOOP;
END
$$;

-- The cached tables that are partitions of one that the present command has altered, whatever the snapshot.
CREATE OR REPLACE FUNCTION freshet.cached_below() RETURNS oid[]
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT ARRAY(SELECT cached FROM unnest(freshet.cached_relations()) cached, pg_partition_ancestors(cached) above
    WHERE above <> cached AND above IN (SELECT objid FROM pg_event_trigger_ddl_commands()))
$$;

-- What precedes ALTER SCHEMA, whose tag does not tell a rename from a new owner. None of the session's code runs between the two triggers.
CREATE OR REPLACE FUNCTION freshet.note_schemas() RETURNS text
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT set_config('freshet.schemas', jsonb_object_agg(oid, oid::regnamespace)::text, true) FROM pg_namespace
$$;

-- What follows it. A move has locked its tables, but names them again to read them. The rename of a schema takes no lock, and could put
-- a view in a table's place meanwhile, or a table whose key has a type with casts.
CREATE OR REPLACE FUNCTION freshet.vet_schema(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.run(format('LOCK ONLY %s', c.oid::regclass))
  FROM pg_event_trigger_ddl_commands() JOIN pg_namespace n ON n.oid = objid JOIN pg_class c ON relnamespace = n.oid
  WHERE c.oid = ANY (relations) AND relkind IN ('r', 'p') AND freshet.is_outsider(nspowner, freshet.cache_role())
    AND n.oid::regnamespace::text IS DISTINCT FROM nullif(current_setting('freshet.schemas', true), '')::jsonb->>n.oid::text;
  PERFORM freshet.vet_newcomers(c.oid, true) FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON relnamespace = objid WHERE c.oid = ANY (freshet.cached_relations());
END
$$;

-- An implicit cast from an outsider's type, and a migration that gives a column that type, must not pass each other.
CREATE OR REPLACE FUNCTION freshet.vet_cast() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  source pg_type;
BEGIN
  SELECT t.* INTO source FROM pg_event_trigger_ddl_commands() JOIN pg_cast c ON c.oid = objid LEFT JOIN pg_type t ON t.oid = castsource
  WHERE castcontext = 'i' AND castfunc <> 0 AND casttarget < 16384;
  IF NOT FOUND THEN
    RETURN;
  ELSIF source.oid IS NULL OR freshet.is_outsider(source.typowner, freshet.cache_role()) THEN
    LOCK freshet.tables IN EXCLUSIVE MODE;
    IF freshet.keeps_snapshot() AND freshet.misses_commits() THEN
      RAISE 'this transaction may not see all the cached columns to which this cast applies; run it again after BEGIN ISOLATION LEVEL READ COMMITTED'
        USING ERRCODE = 'invalid_transaction_state';
    END IF;
  END IF;
  PERFORM freshet.vet(freshet.cached_relations());
END
$$;

-- CREATE INDEX CONCURRENTLY commits its index long before the command ends, and a REINDEX can make it valid even if the command fails.
-- So it leaves a chore, which runs at that first commit. No function can run it, so the trigger's context has one line.
CREATE OR REPLACE FUNCTION freshet.may_be_concurrent(context text) RETURNS boolean LANGUAGE sql
  RETURN strpos(context, chr(10)) = 0 AND (strpos(lower(current_query() COLLATE "C"), 'concurrently') = 0) IS NOT TRUE;

CREATE OR REPLACE FUNCTION freshet.expect_index(context text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  chore tid;
BEGIN
  IF freshet.may_be_concurrent(context) AND freshet.follows_ddl() THEN
    SET CONSTRAINTS freshet.do_chore DEFERRED;
    INSERT INTO freshet.chores (relation) VALUES ('pg_index'::regclass) RETURNING ctid INTO chore;
    PERFORM set_config('freshet.index_chore', chore::text, true);
  END IF;
END
$$;

-- Says whether that chore was still due. A scan would make serializable transactions conflict.
CREATE OR REPLACE FUNCTION freshet.drop_index_chore(chore tid) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  DELETE FROM freshet.chores WHERE ctid = chore AND relation = 'pg_index'::regclass;
  RETURN FOUND;
END
$$;

-- Does it. The index's own code can have this run too soon, with SET CONSTRAINTS.
CREATE OR REPLACE FUNCTION freshet.vet_unbuilt_index(chore tid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  indexed oid[];
BEGIN
  IF NOT freshet.drop_index_chore(chore) THEN
    RETURN;
  END IF;
  indexed := ARRAY(SELECT indrelid FROM pg_index WHERE NOT indisready AND xmin = pg_current_xact_id()::xid);
  IF indexed = '{}' THEN
    RAISE 'constraints may not be made immediate during CREATE INDEX' USING ERRCODE = 'invalid_transaction_state';
  END IF;
  PERFORM freshet.vet_leavers(indexed), freshet.vet(freshet.concerned(indexed));
END
$$;

-- What follows CREATE CAST, CREATE INDEX and CREATE STATISTICS.
CREATE OR REPLACE FUNCTION freshet.vet_creation(tag text, context text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  changed oid[];
BEGIN
  IF tag = 'CREATE CAST' THEN
    PERFORM freshet.vet_cast();
    RETURN;
  ELSIF tag = 'CREATE INDEX' AND freshet.may_be_concurrent(context) THEN
    PERFORM freshet.drop_index_chore(nullif(current_setting('freshet.index_chore', true), '')::tid);
  END IF;
  changed := ARRAY(SELECT CASE classid
    WHEN 'pg_class'::regclass THEN (SELECT indrelid FROM pg_index WHERE indexrelid = objid)
    WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE oid = objid) END FROM pg_event_trigger_ddl_commands());
  PERFORM freshet.vet_leavers(changed), freshet.vet(freshet.concerned(changed));
END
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
