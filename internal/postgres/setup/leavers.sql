-- A move ends with the deletion of a released bucket's rows. A row that came in after the release is in no receipt and no copy,
-- so that would delete it for good. On a shard that has closed or released a bucket, rows therefore never come in unread:
-- whatever brings some has them read, or fails. Only a mover may bring rows of a released bucket, and none may of a closed one.

-- Whether the shard has closed or released any bucket. A snapshot from before a move may lack that bucket's row.
CREATE OR REPLACE FUNCTION freshet.has_leavers() RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM freshet.ownership WHERE get_bit(freshet.open_buckets(), bucket) = 0)
    OR EXISTS (SELECT FROM freshet.shard WHERE epoch < (freshet.compiled()->>'epoch')::bigint);
END
$$;

-- The same, for a migration. Until that ends, it holds up the drain of any later close, so the answer stays good.
CREATE OR REPLACE FUNCTION freshet.meets_leavers() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  LOCK freshet.ownership IN ROW SHARE MODE;
  RETURN NOT freshet.dormant() AND freshet.has_leavers();
END
$$;

-- Fails if some parts of a table bring rows that a move could lose. A table that lacks its key is read by the routing column of the last set-up.
CREATE OR REPLACE FUNCTION freshet.refuse_leavers(k freshet.keys, parts regclass[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  routed freshet.keys := k;
BEGIN
  IF parts = '{}' THEN
    RETURN;
  ELSIF NOT freshet.meets_leavers() THEN
    RETURN;
  ELSIF freshet.wants_buckets(k) IS NOT TRUE THEN
    routed := freshet.recorded_key(k.prefix);
  END IF;
  PERFORM freshet.refuse_strays(routed, part, CASE WHEN freshet.is_mover() THEN freshet.open_buckets() | ~freshet.owned_buckets() ELSE freshet.open_buckets() END)
  FROM unnest(parts) part WHERE freshet.bucket_sql(routed, 'value') IS NOT NULL;
EXCEPTION WHEN undefined_column OR undefined_function OR cannot_coerce OR data_exception THEN
  RAISE 'the rows that % gains cannot be checked (%), and this shard has closed or released buckets; keep its routing column as it was', k.relation::regclass, SQLERRM
    USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'If every move has ended and its rows are deleted, SET freshet.mover = on allows it.';
END
$$;

-- Those of some parts that have rows, and until now had neither the test of buckets nor a bar.
CREATE OR REPLACE FUNCTION freshet.unguarded_parts(parts oid[]) RETURNS regclass[]
LANGUAGE sql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT ARRAY(SELECT part::regclass FROM (
    SELECT unnest(parts) EXCEPT SELECT b.part::oid FROM freshet.bars(parts) b
    EXCEPT SELECT tgrelid FROM pg_trigger WHERE tgrelid = ANY (parts) AND tgname = 'freshet_truncate' AND freshet.conditions(tgargs) LIKE '%bucket%'
    OFFSET 0) AS bare(part) WHERE pg_relation_size(part) > 0)
$$;

-- Fails if a table inherits from one that moves. No trigger and no receipt covers its rows, but a DELETE of the parent's takes them too.
CREATE OR REPLACE FUNCTION freshet.refuse_heirs(among oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  link record;
BEGIN
  FOR link IN SELECT inhrelid::regclass AS heir, inhparent::regclass AS parent
    FROM pg_class p JOIN pg_inherits ON inhparent = p.oid JOIN pg_class c ON c.oid = inhrelid
    WHERE p.oid = ANY (freshet.cached_relations()) AND p.relkind = 'r' AND c.relpersistence <> 't' AND (among IS NULL OR ARRAY[p.oid, c.oid] && among)
  LOOP
    CONTINUE WHEN NOT EXISTS (SELECT FROM freshet.keys WHERE relation = link.parent AND prefix = ANY (freshet.confines()));
    IF among IS NULL OR freshet.meets_leavers() THEN
      RAISE '% inherits from %, so a move of buckets would delete rows of it that it has not checked; use partitioning, or ALTER TABLE % NO INHERIT %',
        link.heir, link.parent, link.heir, link.parent USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
  END LOOP;
END
$$;

-- What follows DROP TRIGGER. A table that has lost a part of its test gets a bar, until it has the test again.
CREATE OR REPLACE FUNCTION freshet.bar_untested() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  stripped oid[] := ARRAY(SELECT to_regclass(format('%I.%I', address_names[1], address_names[2])) FROM pg_event_trigger_dropped_objects()
    WHERE original AND NOT is_temporary AND object_type = 'trigger' AND address_names[3] = ANY (array_remove(freshet.trigger_names(), 'freshet_truncate'))
      AND has_schema_privilege(address_names[1], 'USAGE'));
  begun tid;
BEGIN
  IF NOT stripped && freshet.cached_relations() THEN
    RETURN;
  ELSIF freshet.meets_leavers() THEN
    begun := freshet.begin_mending();
    PERFORM freshet.bar(prefix, ARRAY(SELECT freshet.tree(relation))) FROM freshet.tables_to_guard() WHERE relation = ANY (stripped);
    PERFORM freshet.end_mending(begun);
  END IF;
END
$$;

-- Where no event trigger runs, nothing can stop a migration. So this stops the deletion, until freshet.publish has read what came in.
-- A dump voids all of a table's stamps, and brings no rows but those that it had. It looks once for each statement.
CREATE OR REPLACE FUNCTION freshet.require_rows_seen(written text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  occasion text := concat(extract(epoch FROM statement_timestamp()), ' ', written);
  unseen   regclass;
BEGIN
  IF current_setting('freshet.rows_seen', true) = occasion THEN
    RETURN;
  END IF;
  SELECT part INTO unseen FROM freshet.keys k, freshet.tree(relation) part
  WHERE (k.prefix = written OR written NOT IN (SELECT prefix FROM freshet.tables)) AND k.prefix = ANY (freshet.confines()) AND freshet.calls_test(k)
    AND (NOT freshet.has_triggers(part, '%bucket%') OR freshet.is_stamped(relation) AND NOT freshet.is_stamped(part)) AND pg_relation_size(part) > 0;
  IF FOUND THEN
    RAISE '% may have gained rows of a released bucket that are on no other shard, so a mover may not write to that bucket; first run SELECT freshet.publish()', unseen
      USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'If that finds such rows, see that the bucket''s owner has them, and run it again after SET freshet.mover = on.';
  END IF;
  PERFORM set_config('freshet.rows_seen', occasion, true);
END
$$;

-- A table that is renamed into place, or made to inherit from one, has no trigger to call that. So the deletion names this in its WHERE, with tableoid.
CREATE OR REPLACE FUNCTION freshet.may_delete(part oid) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT freshet.has_triggers(part, '%bucket%') THEN
    RAISE '% lacks Freshet''s test of buckets, so it may have rows of a released bucket that are on no other shard; first run SELECT freshet.publish()', part::regclass
      USING ERRCODE = 'object_not_in_prerequisite_state', HINT = 'If that finds such rows, see that the bucket''s owner has them, and run it again after SET freshet.mover = on. '
        'For a table that is not cached, or has interlock: off, check its copy yourself and leave freshet.may_delete out.';
  END IF;
  RETURN true;
END
$$;
