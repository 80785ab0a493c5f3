-- The triggers that test the interlock's conditions, and what keeps them in place.

-- The tables that have the second condition, and whether all that need it for a move do. A store of one shard goes without.
DO $$
DECLARE
  setup   jsonb   := current_setting('freshet.setup');
  sharded boolean := (setup->'shards')::integer > 1;
  needing text[]  := ARRAY(SELECT t->>'prefix' FROM jsonb_array_elements(setup->'tables') t WHERE (t->'confine')::boolean);
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.confines() RETURNS text[] LANGUAGE sql IMMUTABLE RETURN %L::text[]', CASE WHEN sharded THEN needing ELSE '{}' END);
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.movable() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN %s', (sharded OR needing = '{}')::text);
END
$$;

-- A table and its partitions. Unlike pg_partition_tree, it locks none.
-- Here and below, whole is false for a caller that looks at the partitions itself.
CREATE OR REPLACE FUNCTION freshet.tree(relation oid, whole boolean DEFAULT true) RETURNS SETOF oid
LANGUAGE plpgsql STABLE STRICT ROWS 1 SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN NEXT relation;
  RETURN QUERY SELECT freshet.tree(inhrelid) FROM pg_inherits
    WHERE whole AND inhparent = relation AND (SELECT relispartition FROM pg_class WHERE oid = inhrelid);
END
$$;

CREATE OR REPLACE FUNCTION freshet.trigger_names() RETURNS name[] LANGUAGE sql IMMUTABLE
  RETURN '{freshet_delete, freshet_insert, freshet_truncate, freshet_update}'::name[];

-- A trigger's argument, which lists the conditions that it tests.
CREATE OR REPLACE FUNCTION freshet.conditions(tgargs bytea) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN encode(rtrim(tgargs, decode('00', 'hex')), 'escape');

-- Whether one table or partition has all the triggers, always enabled, with conditions that are like a pattern.
CREATE OR REPLACE FUNCTION freshet.has_triggers(relation oid, pattern text) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT count(*) = 4 FROM pg_trigger WHERE tgrelid = relation AND tgname = ANY (freshet.trigger_names())
    AND tgenabled = 'A' AND freshet.conditions(tgargs) LIKE pattern);
END
$$;

-- Whether a table's writes wait for an admission. Unlike the seal, this overlooks a new partition that only lacks its trigger for TRUNCATE.
CREATE OR REPLACE FUNCTION freshet.guarded(relation oid, whole boolean DEFAULT true) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN freshet.holds_writes() AND NOT freshet.dormant() AND freshet.has_triggers(relation, '%timeline%') AND NOT EXISTS (
    SELECT FROM freshet.tree(relation, whole) part JOIN pg_trigger ON tgrelid = part AND tgname = ANY (freshet.trigger_names()) WHERE tgenabled <> 'A');
END
$$;

-- Identifies the very triggers that hold writes until a timeline is admitted: each table's by its oid, and those
-- of the buckets by 0. A seal is zero if a write could pass them by. The caller looks at the partitions of the shallow tables.
CREATE OR REPLACE FUNCTION freshet.seals(shallow oid[] DEFAULT '{}') RETURNS json
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off SET plan_cache_mode = force_generic_plan AS $$
BEGIN
  IF NOT freshet.holds_writes() OR freshet.dormant() THEN
    RETURN '{}';
  END IF;
  RETURN (WITH held(relation, id) AS (
      SELECT c.oid, c.oid FROM freshet.keys JOIN pg_class c ON c.oid = relation WHERE relkind IN ('r', 'p') UNION SELECT 'freshet.ownership'::regclass, 0::oid)
    SELECT json_object_agg(id, CASE WHEN (SELECT bool_and(freshet.has_triggers(part, '%timeline%')) FROM freshet.tree(relation, relation <> ALL (shallow)) part)
      THEN (SELECT bit_xor(hashtextextended(concat(t.oid, ' ', t.xmin) COLLATE "C", 0)) & 9223372036854775807
        FROM pg_trigger t WHERE tgrelid = relation AND tgname = ANY (freshet.trigger_names()))
      ELSE 0 END) FROM held);
END
$$;

-- All the seals in one, or zero if any is.
CREATE OR REPLACE FUNCTION freshet.seal() RETURNS bigint LANGUAGE sql STABLE
  RETURN (SELECT CASE WHEN bool_and(value <> '0') THEN bit_xor(value::bigint) | 1 ELSE 0 END FROM json_each_text(freshet.seals()));

-- Whether a table's row triggers test its routing column, as opposed to one that used to be that.
CREATE OR REPLACE FUNCTION freshet.tests_route(k freshet.keys) RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_trigger t
    JOIN pg_depend ON classid = 'pg_trigger'::regclass AND objid = t.oid AND refclassid = 'pg_class'::regclass AND refobjid = tgrelid
    JOIN pg_attribute ON attrelid = tgrelid AND attnum = refobjsubid
    WHERE tgrelid = k.relation AND tgname = 'freshet_insert' AND attname = k.names[k.route]);

-- The labels that a table's routing enum had when Freshet last looked.
CREATE OR REPLACE FUNCTION freshet.noted_labels(prefix text) RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT mark FROM freshet.shard, unnest(prefixes) mark WHERE starts_with(mark, prefix || ':label '));

-- Whether one of those has been renamed, which moves its rows to another bucket with no write.
CREATE OR REPLACE FUNCTION freshet.relabelled(k freshet.keys) RETURNS boolean LANGUAGE sql STABLE
  RETURN CASE WHEN k.kinds[k.route] = 'enum' THEN NOT freshet.noted_labels(k.prefix) <@ freshet.label_marks(k) ELSE false END;

-- Whether a table has the test of buckets, and its rows have passed it at some time.
-- A look-up is routed as the relation's other tables are, so one that is new, or lacks a column, takes nothing from them.
CREATE OR REPLACE FUNCTION freshet.routing_proved(relation oid, whole boolean DEFAULT true) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN NOT freshet.dormant()
    AND coalesce((SELECT bool_or(checked) AND bool_and(checked OR freshet.lookups() ? k.prefix)
      FROM freshet.keys k, freshet.shard s, LATERAL (SELECT k.prefix || ':confined' = ANY (s.prefixes) AND freshet.tests_route(k) AND NOT freshet.relabelled(k) OFFSET 0) AS own(checked)
      WHERE k.relation = routing_proved.relation AND k.prefix = ANY (freshet.confines())), false)
    AND (SELECT bool_and(freshet.has_triggers(part, '%bucket%')) FROM freshet.tree(relation, whole) part);
END
$$;

-- Whether the shard takes a table's rows only in its own buckets, and had no others when that began.
CREATE OR REPLACE FUNCTION freshet.confined(relation oid, whole boolean DEFAULT true) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN freshet.routing_proved(relation, whole) AND (SELECT bool_and(freshet.is_stamped(part)) FROM freshet.tree(relation, whole) part);
END
$$;

-- Whether a table is to have the second condition. With another routing column than at the set-up, the
-- routing may not be the application's, and would stop its writes. Nodes do not serve such a table.
CREATE OR REPLACE FUNCTION freshet.wants_buckets(k freshet.keys) RETURNS boolean LANGUAGE sql STABLE
  RETURN k.prefix = ANY (freshet.confines()) AND freshet.bucket_sql(k, 'value') IS NOT NULL
    AND freshet.route_marks(k) && (SELECT prefixes FROM freshet.shard);

CREATE OR REPLACE FUNCTION freshet.test_name(prefix text) RETURNS name LANGUAGE sql STABLE
  RETURN 'passes_' || CASE WHEN octet_length(prefix) <= 50 THEN prefix ELSE left(encode(sha256(convert_to(prefix, 'UTF8')), 'hex'), 51) END;

-- Whether a table's row triggers give its routing column to its own test.
CREATE OR REPLACE FUNCTION freshet.calls_test(k freshet.keys) RETURNS boolean LANGUAGE sql STABLE
  RETURN freshet.tests_route(k) AND EXISTS (SELECT FROM pg_trigger t
    JOIN pg_depend ON classid = 'pg_trigger'::regclass AND objid = t.oid AND refclassid = 'pg_proc'::regclass JOIN pg_proc p ON p.oid = refobjid
    WHERE tgrelid = k.relation AND tgname = 'freshet_insert' AND proname = freshet.test_name(k.prefix));

-- The cached tables that get triggers of their own. One that is cached under several names, or is part of another, has just one set.
-- That stays with the name that it was made for, since new triggers would need all the rows read again.
CREATE OR REPLACE FUNCTION freshet.tables_to_guard() RETURNS SETOF freshet.keys
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT DISTINCT ON (relation) k.* FROM freshet.keys k
  WHERE (freshet.holds_writes() OR prefix = ANY (freshet.confines())) AND (SELECT relkind IN ('r', 'p') FROM pg_class WHERE oid = relation)
    AND NOT EXISTS (SELECT FROM pg_partition_ancestors(k.relation) a JOIN freshet.keys above ON above.relation = a.relid
      WHERE a.relid <> k.relation AND (freshet.holds_writes() OR above.prefix = ANY (freshet.confines())))
  ORDER BY relation, prefix = ANY (freshet.confines()) DESC, freshet.wants_buckets(k) IS TRUE DESC, freshet.calls_test(k) DESC, prefix
$$;

-- Makes the function that tests both conditions for a table's row, given its routing column before and after a write. Returns its name.
-- The planner turns the admission and the buckets into constants. It looks at the writer's rights as freshet.passes does.
-- A look-up's routing column may be NULL. Such a row is in no entry and no bucket, so any shard may have it.
CREATE OR REPLACE FUNCTION freshet.compile_test(k freshet.keys) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  test name := freshet.test_name(k.prefix);
  body text := format($body$
BEGIN
  IF NOT has_schema_privilege('freshet', 'USAGE') THEN
    RETURN false;
  ELSIF %s get_bit(freshet.open_buckets(), %s) = 1 AND %s = %s AND NOT freshet.is_mover() THEN
    RETURN true;
  ELSIF $1 IS NULL AND $2 IS NULL THEN
    RETURN freshet.passes();
  END IF;
  $1 := coalesce($1, $2);
  $2 := coalesce($2, $1);
  RETURN freshet.check_write(%L, %2$s, %6$s);
END
$body$, CASE WHEN freshet.holds_writes()
      THEN $sql$has_sequence_privilege('freshet.admitted'::regclass, 'SELECT') AND pg_sequence_last_value('freshet.admitted') = freshet.admission() AND freshet.is_noted() AND$sql$ END,
    freshet.bucket_sql(k, '$1'), freshet.typed_sql(k, '$1'), freshet.typed_sql(k, '$2'), k.prefix, freshet.bucket_sql(k, '$2'));
BEGIN
  IF NOT EXISTS (SELECT FROM pg_proc WHERE proname = test AND pronamespace = 'freshet'::regnamespace AND prosrc = body) THEN
    EXECUTE format('CREATE OR REPLACE FUNCTION freshet.%1$I(anyelement, anyelement) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS %2$L;
      GRANT EXECUTE ON FUNCTION freshet.%1$I TO PUBLIC', test, body);
  END IF;
  RETURN format('freshet.%I', test);
END
$$;

-- Locks tables against writers, but makes none wait for more than a tenth of a second at a time.
CREATE OR REPLACE FUNCTION freshet.lock_briefly(relations oid[], mode text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '10s' AS $$
DECLARE
  deadline timestamptz := clock_timestamp() + interval '60 s';
  tables   regclass[]  := ARRAY(SELECT r FROM unnest(relations) WITH ORDINALITY AS given(r, n) JOIN pg_class c ON c.oid = r WHERE relkind <> 'f' ORDER BY n);
  relation regclass;
  attempt  timestamptz;
BEGIN
  -- This blocks no writer. Autovacuum gives way to it, but only after a longer wait than the one below.
  FOREACH relation IN ARRAY tables LOOP
    EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', relation);
  END LOOP;
  LOOP
    PERFORM freshet.await_writers(relations, deadline);
    attempt := clock_timestamp() + interval '100 ms';
    BEGIN
      FOREACH relation IN ARRAY tables LOOP
        PERFORM set_config('lock_timeout', greatest(1, extract(epoch FROM attempt - clock_timestamp()) * 1000)::integer::text, true);
        EXECUTE format('LOCK ONLY %s IN %s MODE', relation, mode);
      END LOOP;
      RETURN;
    EXCEPTION WHEN lock_not_available OR deadlock_detected THEN
      IF clock_timestamp() > deadline THEN
        RAISE 'for a minute, % was never free of transactions that last over 0.1 s; run this script again at a quieter time', relation
          USING ERRCODE = 'lock_not_available';
      END IF;
    END;
    PERFORM pg_sleep(0.2 + random() * 0.3);
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.unguard(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT tgname, tgrelid::regclass FROM pg_trigger g
      WHERE tgrelid = ANY (relations) AND (tgfoid = 'freshet.interlock'::regproc AND tgparentid = 0 OR freshet.is_latch(g)) LOOP
    EXECUTE format('DROP TRIGGER %I ON %s', t.tgname, t.tgrelid);
  END LOOP;
END
$$;

-- The tables that have Freshet's triggers. Any role can make such a trigger, so this leaves out tables that the set-up cannot have cached.
CREATE OR REPLACE FUNCTION freshet.triggered() RETURNS SETOF oid
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT oid FROM pg_class WHERE oid IN (SELECT tgrelid FROM pg_trigger WHERE tgfoid = 'freshet.interlock'::regproc)
    AND relpersistence <> 't' AND relkind <> 'v' AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE')
$$;

-- The first step of a removal. DROP SCHEMA would lock all the tables and freshet.admitted at once, and so deadlock with their writers.
CREATE OR REPLACE PROCEDURE freshet.drop_triggers()
LANGUAGE plpgsql AS $$
DECLARE
  root   pg_catalog.oid;
  hushed pg_catalog.text;
BEGIN
  SET LOCAL search_path = pg_catalog, pg_temp; -- a procedure with a SET clause may not commit
  FOR root IN SELECT DISTINCT coalesce(pg_partition_root(part)::oid, part) FROM (SELECT freshet.triggered() UNION SELECT freshet.barred()) AS found(part) LOOP
    SET LOCAL freshet.mending = on;
    PERFORM freshet.hush();
    SET LOCAL synchronous_commit = local; -- as in freshet.install
    PERFORM freshet.lock_briefly(ARRAY(SELECT freshet.tree(root)), 'ACCESS EXCLUSIVE');
    PERFORM freshet.unguard(parts), freshet.unbar(parts) FROM (SELECT ARRAY(SELECT freshet.tree(root))) AS tree(parts);
    COMMIT;
    SET LOCAL search_path = pg_catalog, pg_temp;
  END LOOP;
  SET LOCAL freshet.mending = on;
  hushed := freshet.hush();
  PERFORM freshet.put_birthmarks(unnest(freshet.cached_relations()), false);
  PERFORM freshet.set_name_slot(NULL);
  SET LOCAL client_min_messages = warning;
  DROP PUBLICATION IF EXISTS freshet_partitions;
  PERFORM freshet.unhush(hushed);
END
$$;

-- The tables that have triggers and are no longer to.
CREATE OR REPLACE FUNCTION freshet.surplus() RETURNS SETOF oid
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT freshet.triggered()
  EXCEPT SELECT freshet.tree(relation) FROM freshet.tables_to_guard() k WHERE freshet.holds_writes() OR k.names IS NULL OR freshet.wants_buckets(k)
  EXCEPT SELECT 'freshet.ownership'::regclass WHERE freshet.holds_writes() ORDER BY 1
$$;

-- The oid of the expression that generates the column which a table's triggers test, or nothing. A new one changes rows with no write.
CREATE OR REPLACE FUNCTION freshet.route_expression(part oid) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  trigger oid;
  tested  smallint;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = part AND attnum > 0 AND attgenerated <> '') THEN
    RETURN '';
  END IF;
  trigger := (SELECT oid FROM pg_trigger WHERE tgrelid = part AND tgname = 'freshet_insert');
  -- With more conditions, the planner may read all of pg_depend for each partition.
  tested := (SELECT max(refobjsubid) FROM pg_depend WHERE classid = 'pg_trigger'::regclass AND objid = trigger);
  RETURN concat((SELECT oid FROM pg_attrdef WHERE adrelid = part AND adnum = tested
    AND (SELECT attgenerated <> '' FROM pg_attribute WHERE attrelid = part AND attnum = tested)));
END
$$;

-- Stands for the triggers of a table or partition as they are now. It is the comment of freshet_insert once Freshet has read the rows, or
-- marked them as unread. So a gap in the tests shows later: a detached partition loses that trigger, and to disable one changes its row.
-- After a slash comes the freshet.route_expression, if there is one.
CREATE OR REPLACE FUNCTION freshet.stamp(part oid) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT 'Freshet''s stamp ' || to_hex(bit_xor(hashtextextended(concat(oid, ' ', xmin) COLLATE "C", 0))) || rtrim('/' || freshet.route_expression(part), '/')
    FROM pg_trigger WHERE tgrelid = part AND tgname = ANY (freshet.trigger_names()) AND tgenabled = 'A' HAVING count(*) = 4);
END
$$;

CREATE OR REPLACE FUNCTION freshet.last_stamp(part oid) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (SELECT description FROM pg_trigger t JOIN pg_description ON (objoid, classoid) = (t.oid, t.tableoid) WHERE tgrelid = part AND tgname = 'freshet_insert');
END
$$;

-- Whether the triggers have tested every row since the stamp. A dump and pg_upgrade make them anew, and so leave no proof of that.
CREATE OR REPLACE FUNCTION freshet.is_stamped(part oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN (freshet.last_stamp(part) = freshet.stamp(part)) IS TRUE;

-- Whether a table's routing column has had another expression since its stamp.
CREATE OR REPLACE FUNCTION freshet.regenerated(part oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN (split_part(freshet.last_stamp(part), '/', 2) <> freshet.route_expression(part)) IS TRUE;

CREATE OR REPLACE FUNCTION freshet.put_stamp(part regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF freshet.last_stamp(part) IS DISTINCT FROM freshet.stamp(part) THEN
    PERFORM freshet.run_quietly(format('COMMENT ON TRIGGER freshet_insert ON %s IS %L', part, freshet.stamp(part)));
  END IF;
END
$$;

-- Locks a table and its partitions against writers and migrations. A name can pass to another table during the wait.
CREATE OR REPLACE FUNCTION freshet.lock_tree(relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  name text := relation::text;
BEGIN
  EXECUTE format('LOCK %s IN SHARE ROW EXCLUSIVE MODE', name);
  IF to_regclass(name) IS DISTINCT FROM relation THEN
    RAISE '% was replaced while Freshet waited for it; try again', name USING ERRCODE = 'serialization_failure';
  END IF;
  PERFORM freshet.require_present(ARRAY[relation::oid]);
END
$$;

-- Gives a table and its partitions the triggers, and leaves alone what is right, since the seal goes by that.
-- Returns those that rows could have entered untested. With at_once, it follows a command, and leaves any stamp that was void before
-- that as it is, unless the command has touched the triggers.
--
-- PostgreSQL copies row triggers to partitions, and fires them in a subscription's worker. They run after
-- the write, to see the row that other triggers left. Each partition needs its own for TRUNCATE.
-- A plan from when pg_trigger was small must not scan it for each partition.
CREATE OR REPLACE FUNCTION freshet.guard(k freshet.keys, briefly boolean, at_once boolean) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET enable_seqscan = off AS $$
DECLARE
  buckets    boolean := freshet.wants_buckets(k) IS TRUE;
  conditions text    := concat_ws(', ', CASE WHEN freshet.holds_writes() THEN 'timeline' END, CASE WHEN buckets THEN 'bucket' END);
  parts      oid[]   := ARRAY(SELECT freshet.tree(k.relation));
  present    text[]  := ARRAY(SELECT freshet.conditions(tgargs) FROM pg_trigger
    WHERE tgrelid = k.relation AND tgname = ANY (freshet.trigger_names()) AND tgname <> 'freshet_truncate');
  test       text    := CASE WHEN buckets THEN freshet.compile_test(k) END;
  anew       boolean;
  lacking    oid[];
  untested   oid[];
  unstamped  oid[];
  generated  boolean;
  t          record;
BEGIN
  -- Between the drop of one primary key and the making of the next, the triggers stay as they are.
  IF k.names IS NULL AND cardinality(present) = 3 THEN
    conditions := present[1];
  END IF;
  IF conditions NOT LIKE '%bucket%' AND k.prefix = ANY (freshet.confines()) THEN
    PERFORM freshet.refuse_leavers(k, freshet.unguarded_parts(parts));
    PERFORM freshet.bar(k.prefix, parts);
  ELSIF EXISTS (SELECT FROM freshet.bars(parts)) THEN
    PERFORM freshet.lock_briefly(parts, 'ACCESS EXCLUSIVE') WHERE briefly;
    PERFORM freshet.unbar(parts);
  END IF;
  IF conditions = '' THEN
    RETURN parts;
  END IF;
  anew := present <> ARRAY[conditions, conditions, conditions] OR buckets AND (NOT freshet.calls_test(k) OR freshet.regenerated(k.relation));
  unstamped := ARRAY(SELECT part FROM freshet.tree(k.relation) part WHERE conditions LIKE '%bucket%' AND NOT (at_once OR anew) AND NOT freshet.is_stamped(part));
  IF briefly AND (anew OR unstamped <> '{}' OR EXISTS (SELECT FROM unnest(parts) part WHERE NOT freshet.has_triggers(part, conditions))
      OR buckets AND EXISTS (SELECT FROM freshet.unlatched(k.prefix, parts))) THEN
    PERFORM freshet.lock_briefly(parts, 'SHARE ROW EXCLUSIVE');
  END IF;
  IF anew OR k.relation = ANY (unstamped) THEN
    PERFORM freshet.lock_tree(k.relation);
    parts := ARRAY(SELECT freshet.tree(k.relation));
  END IF;
  -- CREATE TRIGGER would evaluate it with this role's rights.
  IF EXISTS (SELECT FROM pg_partitioned_table WHERE partexprs IS NOT NULL AND partrelid = ANY (parts)) THEN
    RAISE '% has a partition key with an expression, so it can have no primary key; partition it by columns, or stop caching it first', k.relation::regclass
      USING ERRCODE = 'invalid_table_definition';
  END IF;
  -- Under one snapshot, since a partition that has just left lacks them too.
  lacking := ARRAY(SELECT part FROM freshet.tree(k.relation) part WHERE anew OR NOT freshet.has_triggers(part, conditions));
  untested := ARRAY(SELECT part FROM unnest(lacking) part WHERE anew OR 4 > (SELECT count(*) FROM pg_trigger
    WHERE tgrelid = part AND tgname = ANY (freshet.trigger_names()) AND (tgenabled = 'A' OR at_once AND age(xmin) <= 0)));
  IF at_once AND conditions LIKE '%bucket%' THEN
    unstamped := ARRAY(SELECT part FROM unnest(lacking) part WHERE (freshet.last_stamp(part) IN (SELECT freshet.noted_stamps())) IS NOT TRUE);
  END IF;
  -- Nodes look at a stamp again only when a trigger changes.
  untested := ARRAY(SELECT unnest(untested) UNION SELECT unnest(unstamped) INTERSECT SELECT unnest(parts));
  lacking := lacking || untested;

  FOR t IN SELECT * FROM (VALUES ('insert', 'NEW', 'NEW'), ('update', 'OLD', 'NEW'), ('delete', 'OLD', 'OLD')) AS v(event, before, after) WHERE anew LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER freshet_%1$s AFTER %1$s ON %2$s FOR EACH ROW WHEN (NOT %3$s) EXECUTE FUNCTION freshet.interlock(%4$L)',
      t.event, k.relation::regclass,
      CASE WHEN buckets THEN format('%s(%s.%4$I, %3$s.%4$I)', test, t.before, t.after, k.names[k.route]) ELSE 'freshet.passes()' END, conditions);
  END LOOP;
  -- A replica may have stopped while a partition went without, so the seal must change, although the table's own triggers were right.
  IF EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (untested) AND tgname = 'freshet_insert' AND (age(xmin) > 0 OR NOT at_once)) THEN
    lacking := lacking || k.relation;
    anew := true;
  END IF;
  FOR t IN SELECT DISTINCT part::regclass FROM unnest(lacking) part WHERE anew OR NOT EXISTS (SELECT FROM pg_trigger
      WHERE tgrelid = part AND tgname = 'freshet_truncate' AND freshet.conditions(tgargs) = conditions) LOOP
    EXECUTE format('CREATE OR REPLACE TRIGGER freshet_truncate BEFORE TRUNCATE ON %s EXECUTE FUNCTION freshet.interlock(%L)', t.part, conditions);
  END LOOP;
  FOR t IN SELECT tgrelid::regclass, string_agg('ENABLE ALWAYS TRIGGER ' || tgname, ', ') AS commands, bool_and(tgenabled = 'O') AS firing FROM pg_trigger
      WHERE tgrelid = ANY (lacking) AND tgname = ANY (freshet.trigger_names()) AND tgenabled <> 'A' GROUP BY 1 LOOP
    BEGIN
      EXECUTE format('ALTER TABLE ONLY %s %s', t.tgrelid, t.commands);
    EXCEPTION WHEN object_in_use THEN
      IF NOT t.firing THEN
        RAISE;
      END IF;
      PERFORM freshet.postpone(t.tgrelid);
    END;
  END LOOP;

  IF conditions LIKE '%bucket%' THEN
    PERFORM freshet.latch(k.prefix, parts);
    generated := freshet.route_expression(k.relation) <> '';
    untested := ARRAY(SELECT unnest(untested) UNION SELECT tgrelid FROM unnest(parts) part JOIN pg_trigger g ON tgrelid = part AND tgname = 'freshet_insert'
      WHERE CASE WHEN age(g.xmin) <= 0 THEN freshet.last_stamp(part) IS NULL END OR generated AND freshet.regenerated(part));
    PERFORM freshet.put_name_tags(k.prefix, parts);
    PERFORM freshet.put_stamp(part) FROM (SELECT unnest(untested) UNION SELECT unnest(lacking)) AS changed(part);
  END IF;
  RETURN untested;
END
$$;
