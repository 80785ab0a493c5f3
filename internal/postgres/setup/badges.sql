-- A database that takes this one's place may come from a dump with no schema freshet. Its nodes must not take this one's tokens for another
-- store's, and may have no etcd to remember them. So a line in the comment of their role, which outlasts any database, lists the last 15 badges.
CREATE OR REPLACE FUNCTION freshet.badges_heading(shard integer) RETURNS text LANGUAGE sql STABLE
  RETURN format('Freshet''s badges of shard %s in database %s:', shard, to_hex(hashname(current_database())));

CREATE OR REPLACE FUNCTION freshet.listed_badges() RETURNS integer[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ARRAY(SELECT number FROM freshet.badge b, pg_shdescription,
      regexp_match(description, '^' || freshet.badges_heading(b.shard) || ' ([0-9]{1,5}(?: [0-9]{1,5})*)$', 'n') line,
      unnest(string_to_array(line[1], ' ')::integer[]) number
    WHERE classoid = 'pg_authid'::regclass AND objoid IN (SELECT oid FROM pg_roles JOIN freshet.tables ON rolname = reader) AND number < 65536);
END
$$;

CREATE OR REPLACE FUNCTION freshet.list_badge(tier name) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  listed integer[] := freshet.listed_badges();
  own    freshet.badge;
BEGIN
  SELECT * INTO own FROM freshet.badge;
  IF own.badge <> ALL (listed) THEN
    EXECUTE format('COMMENT ON ROLE %I IS %L', tier, array_to_string(
      ARRAY(SELECT line FROM pg_roles, string_to_table(shobj_description(oid, 'pg_authid'), E'\n') line
        WHERE rolname = tier AND NOT line ^@ freshet.badges_heading(own.shard))
      || concat(freshet.badges_heading(own.shard), ' ', array_to_string(own.badge || listed[:14], ' ')), E'\n'));
  END IF;
EXCEPTION WHEN insufficient_privilege OR lock_not_available OR deadlock_detected THEN
  RAISE LOG 'freshet: role % does not list this shard''s badge: %', tier, SQLERRM;
END
$$;

-- A dump of only data is loaded into tables that have been emptied, and which keep their oids.
CREATE OR REPLACE FUNCTION freshet.note_emptying() RETURNS trigger
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.show_restore(freshet.cached_relations()) WHERE NOT EXISTS (SELECT FROM freshet.badge);
  RETURN NULL;
END
$$;

-- Whether that trigger has been turned off, as pg_restore --disable-triggers does. Nodes then refuse the tables.
CREATE OR REPLACE FUNCTION freshet.misses_emptying() RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_trigger WHERE tgrelid = to_regclass('freshet.badge') AND tgname = 'note_emptying' AND tgenabled <> 'A');

-- Turns it on again. Unless it was on until the present command, a restore may have passed unseen.
CREATE OR REPLACE FUNCTION freshet.watch_emptying(unseen boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  begun tid;
BEGIN
  IF freshet.misses_emptying() THEN
    begun := freshet.begin_mending();
    ALTER TABLE freshet.badge ENABLE ALWAYS TRIGGER note_emptying;
    PERFORM freshet.show_restore(freshet.cached_relations()) WHERE unseen;
    PERFORM freshet.end_mending(begun);
  END IF;
END
$$;

-- One that is off is left for the script's call of freshet.publish.
DO $$
BEGIN
  IF NOT freshet.misses_emptying() THEN
    CREATE OR REPLACE TRIGGER note_emptying AFTER DELETE OR TRUNCATE ON freshet.badge EXECUTE FUNCTION freshet.note_emptying();
    ALTER TABLE freshet.badge ENABLE ALWAYS TRIGGER note_emptying;
  END IF;
END
$$;
