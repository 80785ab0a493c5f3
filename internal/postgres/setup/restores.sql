-- A dump of one table discards its later writes, and leaves the log and the rest of the set-up as they were.
-- Where that last happened is kept in a comment, which unlike a sequence is rolled back with the restore.

-- That position, or NULL. One that has itself come by a dump is of another log.
CREATE OR REPLACE FUNCTION freshet.table_restored() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT found[2]::bigint FROM regexp_match(obj_description('freshet.noted'::regclass, 'pg_class'), '^In database ([0-9]{1,13}) a table was restored at ([0-9]{1,18})$') found
  WHERE freshet.same_contents(found[1]::bigint << 21, freshet.run_marks())
    AND found[2]::bigint <= CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END - '0/0'
$$;

CREATE OR REPLACE FUNCTION freshet.note_restore() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('COMMENT ON SEQUENCE freshet.noted IS %L', format('In database %s a table was restored at %s', freshet.run_marks() >> 21, freshet.log_end() - '0/0'));
  -- The dump may also lack writes that a move brought, so those buckets now count as seized.
  PERFORM freshet.mark_seized(ARRAY(SELECT bucket FROM freshet.ownership WHERE epoch > 1));
END
$$;

-- Whether the session has the settings with which every dump begins.
CREATE OR REPLACE FUNCTION freshet.runs_a_dump() RETURNS boolean LANGUAGE sql STABLE
  RETURN (current_setting('check_function_bodies'), current_setting('row_security')) = ('off', 'off');

-- Looks at a command that has changed some cached tables. A migration fills a table before it gives that the cached name,
-- or sets the old one aside in the same transaction. A restore makes it under that name.
CREATE OR REPLACE FUNCTION freshet.follow_restore(tag text, changed oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF tag = 'CREATE TRIGGER' AND freshet.runs_a_dump() THEN
    PERFORM freshet.note_restore();
  ELSIF tag ^@ 'ALTER' THEN
    PERFORM set_config('freshet.set_aside', 'on', true) FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    WHERE pubname = 'freshet' AND prrelid = ANY (changed) AND prrelid <> ALL (freshet.cached_relations());
  ELSIF current_setting('freshet.set_aside', true) IS DISTINCT FROM 'on' AND EXISTS (
      SELECT FROM pg_event_trigger_ddl_commands() JOIN freshet.keys k ON (classid, objid) = ('pg_class'::regclass, k.relation), freshet.shard, unnest(prefixes) mark
      WHERE NOT command_tag ^@ 'ALTER' AND mark ^@ (k.prefix || ':@')) THEN -- The set-up found a table of that name.
    PERFORM freshet.note_restore();
  END IF;
END
$$;

-- With no event trigger, a restored table shows by having Freshet's triggers before it is in the publication, even if its dump has no birthmark.
CREATE OR REPLACE FUNCTION freshet.find_restore(relation oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.note_restore() FROM pg_trigger t, pg_publication p
  WHERE NOT freshet.follows_ddl() AND tgrelid = relation AND tgname = 'freshet_insert' AND age(t.xmin) > 0 AND pubname = 'freshet' AND age(p.xmin) > 0;
END
$$;

-- A restore may run no event trigger. So the comment of each primary key is a birthmark: this text, and then its table's oid. A dump carries
-- that to a table with another oid. pg_upgrade keeps both, and CREATE TABLE ... LIKE copies neither. The text no longer fits
-- if schema freshet was restored too, which nodes see for themselves, or if a migration has edited the dump to give a copy another name.
-- The name's hash is for an edit that also reaches this text.
CREATE OR REPLACE FUNCTION freshet.birthmark_start(schema oid, part name) RETURNS text LANGUAGE sql STABLE
  RETURN format('Freshet %s knows %s.%s as %s ', to_regclass('freshet.shard')::oid, (SELECT nspname FROM pg_namespace WHERE oid = schema), part, to_hex(hashname(part)));

-- Notes a restore that the birthmarks of a table or its partitions show, and renews or removes them. It leaves a user's comment alone.
CREATE OR REPLACE FUNCTION freshet.put_birthmarks(relation oid, wanted boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT part::regclass, owner, conname, own, mark ^@ start AND mark <> own AS restored FROM freshet.tree(relation) part,
      LATERAL (SELECT relowner::regrole, relnamespace, freshet.birthmark_start(relnamespace, relname) FROM pg_class WHERE oid = part OFFSET 0) AS class(owner, schema, start),
      LATERAL (SELECT conname, CASE WHEN wanted THEN concat(start, part) END, (SELECT description FROM pg_description WHERE (objoid, classoid) = (c.oid, c.tableoid))
        FROM pg_constraint c WHERE conrelid = part AND contype = 'p' OFFSET 0) AS key(conname, own, mark)
    WHERE CASE WHEN mark IS DISTINCT FROM own THEN (mark LIKE 'Freshet % knows % as %') IS NOT FALSE AND pg_has_role(owner, 'USAGE') AND has_schema_privilege(schema, 'USAGE') END
  LOOP
    IF t.restored THEN
      PERFORM freshet.note_restore();
      EXECUTE format('GRANT SELECT ON %s TO %s', t.part, t.owner); -- Nodes notice that at once, and it takes no lock.
    END IF;
    EXECUTE format('COMMENT ON CONSTRAINT %I ON %s IS %L', t.conname, t.part, t.own);
  END LOOP;
END
$$;
