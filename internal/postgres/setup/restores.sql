-- A dump of one table discards its later writes, and leaves the log and the rest of the set-up as they were.
-- Where that last happened is kept in a comment, which unlike a sequence is rolled back with the restore.

-- That position, or NULL. One that has itself come by a dump is of another log.
CREATE OR REPLACE FUNCTION freshet.table_restored() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT found[2]::bigint FROM regexp_match(obj_description('freshet.noted'::regclass, 'pg_class'), '^In database ([0-9]{1,13}) a table was restored at ([0-9]{1,18})$') found
  WHERE freshet.same_contents(found[1]::bigint << 21, freshet.run_marks())
    AND found[2]::bigint <= CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_insert_lsn() END - '0/0'
$$;

-- The position of the last call of freshet.note_restore, on whichever log, or 0. It is in a function's text since
-- plans keep what they work out from it, and a transaction may read a comment as it was before the restore.
DO $$
BEGIN
  IF to_regproc('freshet.last_restore') IS NULL THEN
    CREATE FUNCTION freshet.last_restore() RETURNS bigint LANGUAGE sql STABLE RETURN 0;
  END IF;
END
$$;

-- A number that every restore of a dump changes, and that is 0 until the first: see origin.RestoreMark.
-- A whole database's restore runs none of Freshet's code, but makes the badge's table anew.
CREATE OR REPLACE FUNCTION freshet.restore_mark() RETURNS integer
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT CASE WHEN freshet.last_restore() = 0 AND freshet.drawn_number() = 0 THEN 0
    ELSE 1 + (hashint8extended(freshet.last_restore(), 'freshet.badge'::regclass::oid::bigint) & 0x7FFFFFFF) % 79998 END
$$;

CREATE OR REPLACE FUNCTION freshet.note_restore() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  hushed   text   := freshet.hush();
  restored bigint := freshet.log_end() - '0/0';
BEGIN
  EXECUTE format('COMMENT ON SEQUENCE freshet.noted IS %L', format('In database %s a table was restored at %s', freshet.run_marks() >> 21, restored));
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.last_restore() RETURNS bigint LANGUAGE sql STABLE RETURN %s', restored);
  PERFORM freshet.discard_plans();
  -- The dump may also lack writes that a move brought, so those buckets now count as seized.
  PERFORM freshet.mark_seized(ARRAY(SELECT bucket FROM freshet.ownership WHERE epoch > 1));
  PERFORM freshet.unhush(hushed);
END
$$;

-- Whether the session has the settings with which every dump begins.
CREATE OR REPLACE FUNCTION freshet.runs_a_dump() RETURNS boolean LANGUAGE sql STABLE
  RETURN (current_setting('check_function_bodies'), current_setting('row_security')) = ('off', 'off');

-- What a dump would be restoring: the name of each partition that was dropped, and the oid of what was attached or replaced under a dump's settings.
-- Being unlogged, it is unknown to subscribers. After a crash, the birthmarks remain.
CREATE UNLOGGED TABLE IF NOT EXISTS freshet.restorable (
  name text COLLATE "C" PRIMARY KEY,
  CONSTRAINT only_the_set_up_writes CHECK (has_schema_privilege('freshet', 'CREATE'))
) WITH (vacuum_truncate = false);

-- Whether a mover has filled a partition with only rows of buckets that this shard has never had. Its dump then takes back no write of this shard's,
-- unless it dropped a predecessor, which only the event triggers would have seen.
CREATE OR REPLACE FUNCTION freshet.came_by_move(part regclass) RETURNS boolean
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  k freshet.keys;
BEGIN
  IF NOT freshet.is_mover() OR NOT freshet.follows_ddl() THEN
    RETURN false;
  END IF;
  SELECT * INTO k FROM freshet.tables_to_guard() g WHERE relation = pg_partition_root(part) AND relation <> part AND freshet.wants_buckets(g);
  IF NOT FOUND OR NOT freshet.has_rows(part) THEN
    RETURN false;
  END IF;
  PERFORM freshet.refuse_strays(k, part, (SELECT string_agg((bucket IS NULL)::integer::text, '' ORDER BY b)::varbit
    FROM freshet.shard, generate_series(0, buckets - 1) b LEFT JOIN freshet.ownership ON bucket = b));
  RETURN true;
EXCEPTION WHEN SQLSTATE 'FR003' THEN
  RETURN false;
END
$$;

-- What precedes a command that may rename a table.
CREATE OR REPLACE FUNCTION freshet.note_holders() RETURNS text
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT set_config('freshet.holders', jsonb_object_agg(cached::regclass, cached)::text, true) FROM unnest(freshet.cached_relations()) cached
$$;

-- The cached names that this session has taken from their tables, each with its table and transaction. A forgery spares only its own table an alarm.
CREATE OR REPLACE FUNCTION freshet.set_aside() RETURNS jsonb LANGUAGE sql STABLE
  RETURN coalesce(nullif(current_setting('freshet.names_set_aside', true), ''), '{}')::jsonb;

CREATE OR REPLACE FUNCTION freshet.follow_renames() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  cached regclass[] := freshet.cached_relations();
  gone   jsonb      := (SELECT jsonb_object_agg(key, ARRAY[value, pg_current_xact_id()::text])
    FROM jsonb_each_text(nullif(current_setting('freshet.holders', true), '')::jsonb) WHERE pg_table_is_visible(value::oid) IS NOT NULL AND value::oid <> ALL (cached));
BEGIN
  PERFORM set_config('freshet.names_set_aside', ((freshet.set_aside() || coalesce(gone, '{}')) - cached::text[])::text, false);
END
$$;

-- A restore makes a table under the name of one that was cached. A migration fills its table before it gives that the name, or keeps the old one.
CREATE OR REPLACE FUNCTION freshet.follow_creation(made regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  aside jsonb;
BEGIN
  IF made = ANY (freshet.cached_relations()) THEN
    aside := freshet.set_aside()->made::text;
    PERFORM set_config('freshet.names_set_aside', (freshet.set_aside() - made::text)::text, false);
    IF pg_table_is_visible((aside->>0)::oid) IS NOT NULL AND (aside->>1 = pg_current_xact_id()::text OR NOT freshet.runs_a_dump()) THEN
      INSERT INTO freshet.restorable SELECT made::oid WHERE freshet.runs_a_dump() ON CONFLICT DO NOTHING;
    ELSIF EXISTS (SELECT FROM freshet.shard) THEN -- A set-up has run, so there was a table of that name.
      PERFORM freshet.await_admission(), freshet.note_restore();
    END IF;
  -- A dump attaches a partition only after it has made it, if at all.
  ELSIF freshet.runs_a_dump() AND EXISTS (SELECT FROM pg_class new, pg_class cached WHERE new.oid = made AND NOT new.relispartition
      AND cached.oid = ANY (freshet.cached_relations()) AND pg_has_role(new.relowner, cached.relowner, 'MEMBER')) THEN
    PERFORM freshet.restore_name(made::text, NULL);
  END IF;
END
$$;

CREATE OR REPLACE FUNCTION freshet.restore_name(given text, loaded regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
BEGIN
  DELETE FROM freshet.restorable WHERE name = given;
  IF FOUND THEN
    PERFORM freshet.await_admission(), freshet.note_restore() WHERE freshet.came_by_move(loaded) IS NOT TRUE;
  END IF;
END
$$;

DROP FUNCTION IF EXISTS freshet.follow_restore(text, oid[]), freshet.restore_partition, freshet.restore_name(regclass), freshet.restore_name(text);

-- Looks for a restore in the present command. What has a predecessor that was not seen to go shows by the trigger that its dump brings.
CREATE OR REPLACE FUNCTION freshet.follow_restore(tag text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF tag ^@ 'ALTER' THEN
    PERFORM freshet.follow_renames();
    PERFORM freshet.watch_emptying(current_setting('freshet.missed_emptying', true) IS DISTINCT FROM 'false')
    WHERE tag = 'ALTER TABLE' AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE (classid, objid) = ('pg_class'::regclass, to_regclass('freshet.badge')));
  ELSE
    PERFORM freshet.follow_creation(objid) FROM pg_event_trigger_ddl_commands()
    WHERE classid = 'pg_class'::regclass AND object_type IN ('table', 'foreign table') AND command_tag ~ '^(CREATE|SELECT INTO)' AND schema_name <> 'pg_temp';
  END IF;
  IF NOT freshet.runs_a_dump() THEN
    RETURN;
  ELSIF tag = 'CREATE TRIGGER' THEN
    PERFORM freshet.restore_name(tgrelid::text, tgrelid) FROM pg_event_trigger_ddl_commands() JOIN pg_trigger t ON (t.tableoid, t.oid) = (classid, objid)
    WHERE tgname = 'freshet_truncate' AND coalesce(pg_partition_root(tgrelid)::oid, tgrelid) = ANY (freshet.cached_relations());
  ELSIF tag = 'ALTER TABLE' AND EXISTS (SELECT FROM pg_event_trigger_ddl_commands() WHERE pg_partition_root(objid) = ANY (freshet.cached_relations())) THEN
    INSERT INTO freshet.restorable SELECT inhrelid FROM pg_event_trigger_ddl_commands() JOIN pg_inherits i ON inhparent = objid
    WHERE CASE WHEN age(i.xmin) <= 0 THEN freshet.is_own(i.xmin) END ON CONFLICT DO NOTHING;
  END IF;
END
$$;

-- The comment of a trigger whose table Freshet has itself taken out of the publication. A dump carries it to a table with another oid.
CREATE OR REPLACE FUNCTION freshet.unpublished_mark(relation oid) RETURNS text LANGUAGE sql STABLE
  RETURN format('Freshet has published table %s', relation);

CREATE OR REPLACE FUNCTION freshet.mark_unpublished(relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT freshet.follows_ddl() AND EXISTS (SELECT FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid WHERE c.oid = relation AND tgname = 'freshet_delete' AND pg_has_role(relowner, 'USAGE')) THEN
    EXECUTE format('COMMENT ON TRIGGER freshet_delete ON %s IS %L', relation, freshet.unpublished_mark(relation));
  END IF;
END
$$;

-- With no event trigger, a restored table shows by having Freshet's triggers before it is in the publication, even if its dump has no birthmark.
CREATE OR REPLACE FUNCTION freshet.find_restore(relation oid) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.note_restore() FROM pg_trigger t, pg_publication p
  WHERE NOT freshet.follows_ddl() AND tgrelid = relation AND tgname = 'freshet_insert' AND age(t.xmin) > 0 AND pubname = 'freshet' AND age(p.xmin) > 0
    AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = relation AND obj_description(oid, 'pg_trigger') = freshet.unpublished_mark(relation));
END
$$;

-- A restore may run no event trigger. So the comment of each primary key is a birthmark: this text, and then its table's oid. A dump carries
-- that to a table with another oid. pg_upgrade keeps both, and CREATE TABLE ... LIKE copies neither. The text no longer fits
-- if schema freshet was restored too, which nodes see for themselves, or if a migration has edited the dump to give a copy another name.
-- The name's hash is for an edit that also reaches this text.
CREATE OR REPLACE FUNCTION freshet.birthmark_start(schema oid, part name) RETURNS text LANGUAGE sql STABLE
  RETURN format('Freshet %s knows %s.%s as %s ', to_regclass('freshet.shard')::oid, (SELECT nspname FROM pg_namespace WHERE oid = schema), part, to_hex(hashname(part)));

-- Has the nodes look at a table again at once. GRANT takes no lock, and would fail beside another change of that row. This one blocks no writer.
CREATE OR REPLACE FUNCTION freshet.show_change(part regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', part);
  PERFORM freshet.run_quietly(format('GRANT SELECT ON %s TO %s', part, (SELECT relowner::regrole FROM pg_class WHERE oid = part)));
END
$$;

-- Notes a restore of some cached tables, which nodes would not look for if their catalog stayed the same.
CREATE OR REPLACE FUNCTION freshet.show_restore(restored oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.show_change(oid) FROM pg_class WHERE oid = ANY (restored) AND relkind IN ('r', 'p') AND pg_has_role(relowner, 'USAGE');
  PERFORM freshet.note_restore();
END
$$;

-- Notes a restore that the birthmarks of a table or its partitions show, and renews or removes them. It leaves a user's comment alone.
CREATE OR REPLACE FUNCTION freshet.put_birthmarks(relation oid, wanted boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  t record;
BEGIN
  FOR t IN SELECT part::regclass, conname, own, mark ^@ start AND mark <> own AS restored FROM freshet.tree(relation) part,
      LATERAL (SELECT relowner::regrole, relnamespace, freshet.birthmark_start(relnamespace, relname) FROM pg_class WHERE oid = part OFFSET 0) AS class(owner, schema, start),
      LATERAL (SELECT conname, CASE WHEN wanted THEN concat(start, part) END, (SELECT description FROM pg_description WHERE (objoid, classoid) = (c.oid, c.tableoid))
        FROM pg_constraint c WHERE conrelid = part AND contype = 'p' OFFSET 0) AS key(conname, own, mark)
    WHERE CASE WHEN mark IS DISTINCT FROM own THEN (mark LIKE 'Freshet % knows % as %') IS NOT FALSE AND pg_has_role(owner, 'USAGE') AND has_schema_privilege(schema, 'USAGE') END
  LOOP
    IF t.restored THEN
      PERFORM freshet.show_change(t.part), freshet.note_restore() WHERE NOT freshet.came_by_move(t.part);
    END IF;
    EXECUTE format('COMMENT ON CONSTRAINT %I ON %s IS %L', t.conname, t.part, t.own);
  END LOOP;
END
$$;

-- A dump of everything but this schema drops the event triggers first, makes them last, and publishes its tables itself. It may have no comments.
-- So a comment in this schema, the roll, has the oids of the publication, the event trigger and the cached tables. It begins with its own xmin,
-- and so is void once it has itself come by a dump or pg_upgrade.
CREATE OR REPLACE FUNCTION freshet.roll(OUT writer text, OUT words text[])
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT xmin::text, string_to_array(description, ' ') FROM pg_description WHERE (objoid, classoid) = (to_regclass('freshet.commands'), 'pg_class'::regclass)
$$;

CREATE OR REPLACE FUNCTION freshet.call_roll() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  FOR pass IN 1..2 LOOP -- Under a savepoint, only the first shows the id.
    EXECUTE format('COMMENT ON SEQUENCE freshet.commands IS %L', concat_ws(' ', coalesce((freshet.roll()).writer, '0'),
      coalesce((SELECT oid FROM pg_publication WHERE pubname = 'freshet'), 0), coalesce((SELECT oid FROM pg_event_trigger WHERE evtname = 'freshet'), 0),
      array_to_string(freshet.cached_relations(), ' ')));
  END LOOP;
END
$$;

-- Notes a restore if a cached table is new since the roll, and so is the publication or the event trigger. Nodes refuse such a table.
CREATE OR REPLACE FUNCTION freshet.check_roll() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  roll     record;
  restored regclass[];
BEGIN
  SELECT * INTO roll FROM freshet.roll();
  IF (roll.words[1] = roll.writer AND (roll.words[2] <> (SELECT oid::text FROM pg_publication WHERE pubname = 'freshet')
      OR nullif(roll.words[3], '0') <> (SELECT oid::text FROM pg_event_trigger WHERE evtname = 'freshet'))) IS NOT TRUE THEN
    RETURN;
  END IF;
  restored := ARRAY(SELECT cached FROM unnest(freshet.cached_relations()) cached WHERE cached::text <> ALL (roll.words[4:]));
  PERFORM freshet.show_restore(restored) WHERE restored <> '{}';
  PERFORM freshet.call_roll();
END
$$;

-- The set-up may go on to make either anew, and calls the roll afterwards.
DO $$
BEGIN
  PERFORM freshet.check_roll() FROM freshet.shard WHERE format >= 5;
  COMMENT ON SEQUENCE freshet.commands IS NULL;
END
$$;
