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
END
$$;

-- Looks at a command that has changed some cached tables. A migration fills a table before it gives that the cached name,
-- or sets the old one aside in the same transaction. A restore makes it under that name, and brings Freshet's triggers itself.
CREATE OR REPLACE FUNCTION freshet.follow_restore(tag text, changed oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF tag = 'CREATE TRIGGER' OR current_query() LIKE '% ATTACH PARTITION %'
      AND (current_setting('check_function_bodies'), current_setting('row_security')) = ('off', 'off') THEN -- as every dump sets them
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

-- With no event trigger, a restored table shows by having Freshet's triggers before it is in the publication.
CREATE OR REPLACE FUNCTION freshet.find_restore(relation oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.note_restore() FROM pg_trigger t, pg_publication p
  WHERE NOT freshet.follows_ddl() AND tgrelid = relation AND tgname = 'freshet_insert' AND age(t.xmin) > 0 AND pubname = 'freshet' AND age(p.xmin) > 0;
END
$$;
