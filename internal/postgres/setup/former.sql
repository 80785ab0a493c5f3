-- Any role can give a table of its own a trigger like Freshet's. The set-up waits for no such table, and none can fail it.

-- The tables that an earlier set-up cached, and that still had triggers when the last one began. Only the set-up can list a table in these places.
DO $$
DECLARE
  known oid[] := ARRAY(SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = 'freshet'
    UNION SELECT c.oid FROM freshet.tables t JOIN pg_namespace n ON nspname = t.schema JOIN pg_class c ON relnamespace = n.oid AND relname = t.name);
BEGIN
  IF to_regproc('freshet.once_cached') IS NOT NULL THEN
    known := known || freshet.once_cached();
  END IF;
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.once_cached() RETURNS oid[] LANGUAGE sql IMMUTABLE RETURN %L::oid[]',
    ARRAY(SELECT DISTINCT tgrelid FROM pg_trigger WHERE tgrelid = ANY (known) AND tgfoid = to_regproc('freshet.interlock') ORDER BY 1));
END
$$;

-- The tables with surplus triggers that are no stranger's. A cached table's owner, who may have detached them, can hold up a set-up anyway.
CREATE OR REPLACE FUNCTION freshet.own_surplus() RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  owners oid[] := ARRAY(SELECT DISTINCT relowner FROM unnest(freshet.once_cached() || freshet.cached_relations() || 'freshet.ownership'::regclass::oid) root,
    freshet.tree(root) part JOIN pg_class ON oid = part);
BEGIN
  RETURN ARRAY(SELECT part FROM freshet.surplus() part JOIN pg_class ON oid = part
    WHERE EXISTS (SELECT FROM unnest(owners) owner WHERE pg_has_role(relowner, owner, 'MEMBER')) ORDER BY 1);
END
$$;

-- Drops a table's triggers, unless that would wait or fail.
CREATE OR REPLACE FUNCTION freshet.unguard_if_free(relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '1ms' AS $$
BEGIN
  IF (SELECT relkind <> 'f' FROM pg_class WHERE oid = relation) THEN
    EXECUTE format('LOCK %s NOWAIT', relation);
  END IF;
  PERFORM freshet.dismiss(ARRAY[relation::oid]);
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING '% is not cached, but keeps triggers that call freshet.interlock: %; SELECT freshet.publish() tries again', relation, SQLERRM;
END
$$;

-- The set-up's removal of the triggers that are no longer wanted.
CREATE OR REPLACE FUNCTION freshet.unguard_surplus() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own oid[] := freshet.own_surplus();
BEGIN
  PERFORM freshet.lock_briefly(own, 'ACCESS EXCLUSIVE') WHERE own <> '{}';
  PERFORM freshet.dismiss(own);
  PERFORM freshet.unguard_if_free(part) FROM freshet.surplus() part;
END
$$;
