-- A partition that is listed in publication freshet with a row filter hides its writes, and once taken out leaves no trace.
-- So streams also read publication freshet_partitions, which lists each partition. PostgreSQL sends what either one lets
-- through, and a filter in this one must replace a row that the nodes watch.

-- Nodes wait for a partition's old writers unless it was listed by the transaction that attached it. After a savepoint the ids do not
-- show that, so Freshet says it with the filter WHERE (true).
CREATE OR REPLACE FUNCTION freshet.hides_nothing(filter pg_node_tree) RETURNS boolean LANGUAGE sql STABLE
  RETURN CASE WHEN filter::text ^@ '{CONST' THEN pg_get_expr(filter, 0) = 'true' ELSE filter IS NULL END;

-- The partitions that this publication has wrongly, and those of some cached tables that it lacks.
CREATE OR REPLACE FUNCTION freshet.mislisted(among oid[]) RETURNS TABLE (part oid, listed boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  publication oid   := (SELECT oid FROM pg_publication WHERE pubname = 'freshet_partitions' AND pg_has_role(pubowner, 'USAGE'));
  cached      oid[] := freshet.cached_relations();
  root        oid;
BEGIN
  RETURN QUERY SELECT prrelid, true FROM pg_publication_rel WHERE prpubid = publication
    AND (pg_partition_root(prrelid) = ANY (cached) AND freshet.hides_nothing(prqual) AND prattrs IS NULL) IS NOT TRUE;
  FOR root IN SELECT oid FROM pg_class WHERE oid = ANY (cached) AND relkind = 'p' AND (among IS NULL OR oid = ANY (among)) AND publication IS NOT NULL LOOP
    RETURN QUERY SELECT below, has FROM freshet.tree(root) below, LATERAL (SELECT below IN (SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication)) AS found(has)
      WHERE has <> (pg_relation_filenode(below) IS NOT NULL AND pg_partition_root(below) = root AND below NOT IN (SELECT u.part FROM freshet.unfit_parts(root) u));
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.attached_under_savepoint(part oid) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_inherits WHERE inhrelid = part AND CASE WHEN age(xmin) < age(pg_current_xact_id()::xid) THEN freshet.is_own(xmin) END);
END
$$;

-- Adds or drops partitions, but for those that another transaction has seen to since this one's snapshot.
CREATE OR REPLACE FUNCTION freshet.set_listed(parts oid[], wanted boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  names text := (SELECT string_agg(concat(part::regclass, CASE WHEN wanted AND freshet.attached_under_savepoint(part) THEN ' WHERE (true)' END), ', ONLY ' ORDER BY part)
    FROM unnest(parts) part WHERE CASE WHEN pg_table_is_visible(part) IS NOT NULL THEN (freshet.listing(part, 'freshet_partitions') IS NULL) = wanted END);
BEGIN
  IF names IS NOT NULL THEN
    EXECUTE format('ALTER PUBLICATION freshet_partitions %s TABLE ONLY %s', CASE WHEN wanted THEN 'ADD' ELSE 'DROP' END, names);
  END IF;
END
$$;

-- Takes the lock that a partition's listing needs. It is false if the partition has been dropped or renamed meanwhile, or is busy and this may not wait.
CREATE OR REPLACE FUNCTION freshet.hold_partition(part oid, patient boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  name text := nullif(part::regclass::text, part::text);
BEGIN
  IF name IS NULL THEN
    RETURN false;
  END IF;
  EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE %s', name, CASE WHEN NOT patient THEN 'NOWAIT' END);
  RETURN to_regclass(name) = part;
EXCEPTION WHEN undefined_table OR invalid_schema_name OR lock_not_available THEN
  IF patient AND SQLSTATE = '55P03' THEN
    RAISE;
  END IF;
  RETURN false;
END
$$;

-- Leaves a function that has the nodes read a partition's table from the database until it is listed, where they would refuse it.
CREATE OR REPLACE FUNCTION freshet.excuse_unlisted(part oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF to_regproc(format('freshet.unlisted_%s', part)) IS NULL THEN
    EXECUTE format('CREATE FUNCTION freshet.unlisted_%1$s() RETURNS boolean RETURN true; GRANT EXECUTE ON FUNCTION freshet.unlisted_%1$s TO PUBLIC', part);
  END IF;
END
$$;

DROP FUNCTION IF EXISTS freshet.list_partitions(oid[], boolean);

-- To alter a publication locks it until the commit, which would have migrations of different tables wait for each other.
-- So a command that is not a migration's last takes out only the partitions whose updates would otherwise fail.
CREATE OR REPLACE FUNCTION freshet.list_partitions(among oid[], last boolean, patient boolean DEFAULT true) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  surplus oid[];
  missing oid[];
  excused oid[] := ARRAY(SELECT substr(proname, 10)::oid FROM pg_proc WHERE last AND proname ~ '^unlisted_[0-9]+$' AND pronamespace = 'freshet'::regnamespace);
  held    oid[];
  passed  oid[];
BEGIN
  -- A filtered partition is added in the second round, and the third drops any that became unfit during a wait for its lock.
  FOR round IN 1..3 LOOP
    passed := '{}';
    SELECT array_agg(DISTINCT part) FILTER (WHERE listed), array_agg(part ORDER BY part) FILTER (WHERE NOT listed) INTO surplus, missing FROM freshet.mislisted(among);
    EXIT WHEN surplus IS NULL AND missing IS NULL;
    IF NOT last THEN
      PERFORM freshet.set_listed(ARRAY(SELECT part FROM (SELECT unnest(surplus) INTERSECT SELECT u.part
        FROM (SELECT DISTINCT coalesce(pg_partition_root(s)::oid, s) FROM unnest(surplus) s) AS roots(root), freshet.unfit_parts(root) u OFFSET 0) AS unfit(part)
        WHERE freshet.hold_partition(part, patient)), false);
      PERFORM freshet.postpone_listing();
      EXIT;
    END IF;
    PERFORM freshet.set_listed(ARRAY(SELECT part FROM unnest(surplus) part WHERE freshet.hold_partition(part, patient)), false);
    held := ARRAY(SELECT part FROM unnest(missing) part WHERE freshet.hold_partition(part, patient));
    passed := ARRAY(SELECT unnest(missing) EXCEPT SELECT unnest(held));
    PERFORM freshet.set_listed(held, true);
    PERFORM freshet.require_present(held);
  END LOOP;
  PERFORM freshet.excuse_unlisted(part) FROM unnest(passed) part;
  PERFORM freshet.run(format('DROP FUNCTION IF EXISTS freshet.unlisted_%s', part)) FROM unnest(excused) part WHERE part <> ALL (passed);
END
$$;

CREATE OR REPLACE FUNCTION freshet.postpone_listing() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('freshet.listing_due', true) IS DISTINCT FROM 'on' THEN
    SET LOCAL freshet.listing_due = on;
    SET CONSTRAINTS freshet.do_chore DEFERRED;
    INSERT INTO freshet.chores (relation) VALUES (0);
  END IF;
END
$$;

-- Takes the publication's lock, unless another transaction has it.
CREATE OR REPLACE FUNCTION freshet.try_to_lock_listing() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '100ms' AS $$
BEGIN
  COMMENT ON PUBLICATION freshet_partitions IS NULL;
  RETURN true;
EXCEPTION WHEN lock_not_available OR deadlock_detected OR undefined_object THEN
  RETURN false;
END
$$;

-- Commits list their partitions in turn. Of two at once, neither would see the other's, and one could not lock the publication.
-- This polls, so that it makes no deadlock, and gives up on a transaction that stays open after its turn, such as a prepared one.
CREATE OR REPLACE FUNCTION freshet.await_turn_to_list() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  deadline CONSTANT timestamptz := clock_timestamp() + interval '10 s';
BEGIN
  LOOP
    BEGIN
      LOCK freshet.chores IN SHARE UPDATE EXCLUSIVE MODE NOWAIT;
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      EXIT WHEN clock_timestamp() > deadline OR EXISTS (
        SELECT FROM pg_locks WHERE relation = 'freshet.chores'::regclass AND mode = 'ShareUpdateExclusiveLock' AND pid IS NULL);
    END;
    PERFORM pg_sleep(0.01);
  END LOOP;
END
$$;

-- SET CONSTRAINTS IMMEDIATE runs the chore long before the commit, and the migration would keep the publication's lock from then on.
-- So the first chore only adds a second. At a commit, that goes to the back of the queue. Otherwise it runs at once, and starts over.
CREATE OR REPLACE FUNCTION freshet.do_listing_chore(chore tid, second boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT second THEN
    PERFORM freshet.drop_chore(chore);
    SET LOCAL freshet.listing_due = adding;
    INSERT INTO freshet.chores (relation, tries) VALUES (0, 1);
    SET LOCAL freshet.listing_due = on;
  ELSIF current_setting('freshet.listing_due') = 'adding' THEN
    PERFORM freshet.drop_chore(chore), freshet.postpone_listing();
  ELSE
    PERFORM freshet.finish_listing(chore);
  END IF;
END
$$;

-- A commit has its tables locked, so it may not wait for a long migration that has the publication's lock, or a partition's.
-- It leaves such partitions to that one's commit.
CREATE OR REPLACE FUNCTION freshet.finish_listing(chore tid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  begun tid := freshet.begin_mending();
BEGIN
  SET LOCAL freshet.listing_due = off;
  PERFORM freshet.drop_chore(chore), freshet.await_turn_to_list();
  IF freshet.try_to_lock_listing() THEN
    PERFORM freshet.list_partitions(NULL, true, false);
  ELSE
    PERFORM freshet.excuse_unlisted(part) FROM freshet.mislisted(NULL) WHERE NOT listed;
  END IF;
  PERFORM freshet.end_mending(begun);
END
$$;
