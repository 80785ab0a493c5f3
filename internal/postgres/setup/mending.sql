-- What Freshet is doing in a migration's transaction. Any role can change a setting, so that is kept in a table.
-- No row is ever committed, so each transaction sees only its own.
DO $$
BEGIN
  IF to_regclass('freshet.chores') IS NULL THEN
    CREATE UNLOGGED TABLE freshet.chores (
      relation oid,  -- a table that is to be mended at the commit, 0 for the list of partitions, or NULL while Freshet's own commands run
      tries    integer NOT NULL DEFAULT 0,
      CONSTRAINT only_the_set_up_writes CHECK (has_schema_privilege('freshet', 'CREATE'))
    ) WITH (vacuum_truncate = false);
    GRANT SELECT ON freshet.chores TO PUBLIC;
  END IF;
  -- The tables that have the cached tables' names at this moment, whatever the transaction's snapshot.
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.cached_relations() RETURNS oid[] LANGUAGE sql STABLE RETURN array_remove(ARRAY[%s]::oid[], NULL)', (
    SELECT string_agg(DISTINCT format($sql$CASE WHEN has_schema_privilege(to_regnamespace(%L)::oid, 'USAGE') THEN to_regclass(%L) END$sql$,
      quote_ident(schema), format('%I.%I', schema, name)), ', ')
    FROM jsonb_to_recordset(current_setting('freshet.setup')::jsonb->'tables') AS t(schema name, name name)));
END
$$;

-- Whether the present command is Freshet's own, which the event triggers let pass.
-- The row is fetched by its address, since a scan would make serializable migrations conflict.
CREATE OR REPLACE FUNCTION freshet.mending() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
  claim text := current_setting('freshet.mending', true);
BEGIN
  IF pg_input_is_valid(claim, 'tid') THEN
    RETURN EXISTS (SELECT FROM freshet.chores WHERE ctid = claim::tid AND relation IS NULL);
  END IF;
  RETURN (claim = 'on' AND has_schema_privilege(freshet.acting_role(), 'freshet', 'CREATE')) IS TRUE AND NOT freshet.is_lent();
END
$$;

-- Returns what freshet.end_mending takes, which is NULL if a caller had begun already. An error ends it too.
CREATE OR REPLACE FUNCTION freshet.begin_mending() RETURNS tid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  begun tid;
BEGIN
  IF NOT freshet.mending() THEN
    INSERT INTO freshet.chores DEFAULT VALUES RETURNING ctid INTO begun;
    PERFORM set_config('freshet.mending', begun::text, true), set_config('freshet.hushed', coalesce(freshet.hush(), ''), true);
  END IF;
  RETURN begun;
END
$$;

-- Like freshet.mending, it reads no other row of the chores.
CREATE OR REPLACE FUNCTION freshet.drop_chore(chore tid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  DELETE FROM freshet.chores WHERE ctid = chore;
END
$$;

CREATE OR REPLACE FUNCTION freshet.end_mending(begun tid) RETURNS void
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.drop_chore(begun), freshet.unhush(current_setting('freshet.hushed', true));
  SET LOCAL freshet.mending = off;
END
$$;

-- PostgreSQL alters no table whose deferred checks are pending, or that a query is reading. This has one mended again at the commit.
CREATE OR REPLACE FUNCTION freshet.postpone(part oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  SET CONSTRAINTS freshet.do_chore DEFERRED;
  INSERT INTO freshet.chores (relation) SELECT part WHERE NOT EXISTS (SELECT FROM freshet.chores WHERE relation = part);
END
$$;

-- Checks that were queued after the chore are still pending, so it may have to go to the back of the queue.
CREATE OR REPLACE FUNCTION freshet.do_chore() RETURNS trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  tried integer;
BEGIN
  IF TG_RELID <> 'freshet.chores'::regclass THEN
    RETURN NULL;
  ELSIF NEW.relation = 'pg_index'::regclass THEN
    PERFORM freshet.vet_unbuilt_index(NEW.ctid);
    RETURN NULL;
  ELSIF NEW.relation = 0 THEN
    PERFORM freshet.do_listing_chore(NEW.ctid, NEW.tries > 0);
    RETURN NULL;
  END IF;
  DELETE FROM freshet.chores WHERE relation = NEW.relation RETURNING tries INTO tried;
  PERFORM freshet.publish(freshet.concerned(ARRAY[NEW.relation]));
  UPDATE freshet.chores SET tries = tried + 1 WHERE relation = NEW.relation;
  IF FOUND AND tried >= 3 THEN
    RAISE 'Freshet cannot alter % while this transaction uses it; close its cursors before the commit', NEW.relation::regclass USING ERRCODE = 'object_in_use';
  END IF;
  RETURN NULL;
END
$$;
DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'freshet.chores'::regclass AND tgname = 'do_chore') THEN
    CREATE CONSTRAINT TRIGGER do_chore AFTER INSERT ON freshet.chores INITIALLY DEFERRED
      FOR EACH ROW WHEN (NEW.relation IS NOT NULL) EXECUTE FUNCTION freshet.do_chore();
    ALTER TABLE freshet.chores ENABLE ALWAYS TRIGGER do_chore;
  END IF;
END
$$;
