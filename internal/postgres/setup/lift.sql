-- What happens before a command. PostgreSQL does not say then what it will alter, so these functions go by its text.
-- That is only a hint. If it is wrong, freshet.follow_ddl puts back what was taken away, or PostgreSQL refuses the command.

-- A pattern for one identifier.
CREATE OR REPLACE FUNCTION freshet.a_word() RETURNS text LANGUAGE sql IMMUTABLE
  RETURN $re$(?:(?:"[^"]*")+|(?:[\w$]|[^\x01-\x7F])+)$re$;

-- A pattern that captures a name, perhaps with its schema's and its database's.
CREATE OR REPLACE FUNCTION freshet.a_name() RETURNS text LANGUAGE sql STABLE
  RETURN format($re$((?:%1$s\s*\.\s*)*%1$s)$re$, freshet.a_word());

-- A pattern that captures an altered table's name, and what is done to it.
CREATE OR REPLACE FUNCTION freshet.an_alteration() RETURNS text LANGUAGE sql STABLE
  RETURN format($re$\malter\s+table\s+(?:if\s+exists\s+)?(?:only[\s(]+)?%s([^;]*)$re$, freshet.a_name());

-- A pattern for a comment that is nested at most three deep. A lookahead would be many times slower.
CREATE OR REPLACE FUNCTION freshet.a_comment() RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  block CONSTANT text := $re$/+\*(?:[^*/]|\*+[^*/]|/+[^*/]%s)*\*+/$re$;
BEGIN
  RETURN $re$--[^\n\r]*|$re$ || format(block, '|' || format(block, '|' || format(block, '')));
END
$$;

-- A query without its strings and comments.
CREATE OR REPLACE FUNCTION freshet.without_asides(query text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  skipped text := concat_ws('|', freshet.a_comment(), $re$\m[eE]'(?:[^'\\]|\\.|'')*'|'[^']*'$re$);
BEGIN
  IF strpos(query, '$') > 0 THEN
    SELECT concat_ws('|', skipped, string_agg(format(CASE tag WHEN '' THEN '[$][$](?:[$]?[^$])*[$][$]' ELSE '[$]%1$s[$](?:[^$]|[$](?!%1$s[$]))*[$]%1$s[$]' END, tag), '|')) INTO skipped
    FROM (SELECT btrim(quote[1], '$') FROM regexp_matches(query, '[$](?:[A-Za-z_]\w*)?[$]', 'g') quote WHERE length(quote[1]) <= 65
      GROUP BY 1 ORDER BY count(*) DESC LIMIT 50) AS used(tag);
  END IF;
  RETURN regexp_replace(query, '((?:"[^"]*")+)|' || skipped, ' \1 ', 'g');
END
$$;

CREATE OR REPLACE FUNCTION freshet.statements(query text) RETURNS SETOF text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT statement[1] FROM regexp_matches(freshet.without_asides(query), '(?:"[^"]*"|[^;"])+', 'g') statement;
END
$$;

-- The name of a setting for one command, given an event trigger's PG_CONTEXT. A command that runs inside it has another.
CREATE OR REPLACE FUNCTION freshet.note_name(kind text, context text) RETURNS text LANGUAGE sql STABLE
  RETURN format('freshet.%s_%s', replace(kind, ' ', '_'), octet_length(context) - octet_length(replace(context, E'\n', '')));

-- Only an extension's script may call this function, which then finds no such table.
CREATE OR REPLACE FUNCTION freshet.in_extension_script() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_extension_config_dump(0, '');
EXCEPTION WHEN feature_not_supported OR insufficient_privilege OR undefined_table THEN
  RETURN SQLSTATE = '42P01';
END
$$;

-- A session's currval of this counts its commands where a setting cannot, since no rollback undoes it.
-- Were it unlogged, PostgreSQL 16 could not dump it after a promotion.
CREATE SEQUENCE IF NOT EXISTS freshet.commands MINVALUE 0;

-- Returns how often the session has called it with the same text, since it last did with another.
CREATE OR REPLACE FUNCTION freshet.count_call(identity text) RETURNS integer
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  first bigint := (hashtext(identity COLLATE "C") & 0xFFFFFFFF) << 31;
  next  bigint := first;
BEGIN
  BEGIN
    next := CASE WHEN currval('freshet.commands') >> 31 = first >> 31 THEN currval('freshet.commands') + 1 ELSE first END;
  EXCEPTION WHEN object_not_in_prerequisite_state THEN
    NULL;
  END;
  RETURN setval('freshet.commands', next) - first;
END
$$;

-- The cached partitioned tables that are out of the publication, as during their restore.
CREATE OR REPLACE FUNCTION freshet.unpublished_roots() RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  RETURN ARRAY(SELECT c.oid FROM pg_class c WHERE c.oid = ANY (freshet.cached_relations()) AND relkind = 'p'
    AND NOT EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = 'freshet' AND prrelid = c.oid));
END
$$;

-- The statement that is about to run, or nothing if it cannot need Freshet first. A function's is in the context, and others are in the query.
-- That may have thousands, so it is split once, and the session counts the commands.
CREATE OR REPLACE FUNCTION freshet.next_command(context text) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  nested   boolean := strpos(context, E'\n') > 0;
  source   text    := CASE WHEN nested THEN context ELSE current_query() END;
  tags     text    := CASE WHEN nested THEN '\m' ELSE '^\s*' END || '(?:alter\s+(?:table|publication)|create\s+(?:or\s+replace\s+)?(?:constraint\s+)?trigger)\M';
  identity text    := concat(extract(epoch FROM statement_timestamp()), '/', hashtextextended(source COLLATE "C", 0));
  list     text    := freshet.note_name('text', context);
  counter  text    := freshet.note_name('count', context);
  counted  text[]  := string_to_array(current_setting(counter, true), ' ');
  done     integer := 0;
  total    integer := 1;
  undoes   boolean;
  sought   text;
  commands text;
BEGIN
  IF NOT nested AND freshet.in_extension_script() THEN
    RETURN '';
  ELSIF counted[1] = identity THEN
    done := counted[2];
    total := counted[3];
    undoes := counted[4];
  ELSE
    sought := (SELECT concat('\W(?:freshet(?:_\w+)?|set\s+unlogged|enable|disable', CASE WHEN freshet.unpublished_roots() <> '{}' THEN '|table|trigger' END,
        string_agg('|' || regexp_replace(replace(relname, '"', '""'), '[][\\^$.|?*+(){}]', '\\\&', 'g'), ''), ')(?!\w)')
      FROM pg_class WHERE oid = ANY (freshet.cached_relations()));
    IF nested THEN
      source := regexp_replace(regexp_replace(source, '^[^\n]*\n(?:[^"\n]{0,20}")?', ''), '"?\n[^\n]{0,12}PL/pgSQL.*', '');
    END IF;
    IF source COLLATE "C" ~* sought THEN
      SELECT string_agg(CASE WHEN statement COLLATE "C" ~* sought THEN statement || ';' ELSE '' END, E'\x01' ORDER BY n) FILTER (WHERE statement ~* tags),
        greatest(1, count(*) FILTER (WHERE statement ~* tags)), bool_or(statement ~* '^\s*(?:rollback|abort|reset\s+all)\M')
      INTO commands, total, undoes FROM freshet.statements(source) WITH ORDINALITY AS s(statement, n);
    END IF;
    PERFORM set_config(list, coalesce(commands, ''), false);
  END IF;
  IF undoes AND NOT nested THEN
    done := freshet.count_call(identity);
  END IF;
  PERFORM set_config(counter, concat_ws(' ', identity, done + 1, total, undoes), false);
  RETURN split_part(current_setting(list), E'\x01', done % total + 1);
END
$$;

-- The table or index that a command means by a name, under its session's search_path.
CREATE OR REPLACE FUNCTION freshet.meant(written text, path text) RETURNS oid
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  WITH searched(schema, n) AS (
    SELECT pg_my_temp_schema()::regnamespace::text, 0 WHERE pg_my_temp_schema() <> 0
    UNION ALL
    SELECT CASE WHEN entry[1] IN ('"$user"', '$user') THEN quote_ident(freshet.acting_role()) ELSE entry[1] END, n
    FROM regexp_matches(path, '"(?:[^"]|"")+"|[^[:space:],"]+', 'g') WITH ORDINALITY AS listed(entry, n))
  SELECT c.oid FROM parse_ident(written) AS name(parts) JOIN pg_class c ON relname = parts[cardinality(parts)]::name
    LEFT JOIN searched ON to_regnamespace(schema) = relnamespace
  WHERE CASE WHEN cardinality(parts) = 1 THEN n IS NOT NULL ELSE relnamespace = to_regnamespace(quote_ident(parts[cardinality(parts) - 1])) END
  ORDER BY n LIMIT 1
$$;

-- Whether the event triggers are to look at the present command. They do not while someone takes the schema apart.
CREATE OR REPLACE FUNCTION freshet.is_followed() RETURNS boolean LANGUAGE sql
  RETURN CASE WHEN num_nulls(to_regclass('freshet.keys'), to_regclass('freshet.admitted'), to_regclass('freshet.chores'), to_regclass('freshet.restorable')) = 0 THEN NOT freshet.mending() ELSE false END;

CREATE OR REPLACE FUNCTION freshet.follows_ddl() RETURNS boolean LANGUAGE sql STABLE
  RETURN EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A');

-- Locks a table and its partitions against everyone. Whoever writes straight to a partition locks that first, and its table second,
-- so this waits for a partition only while it holds nothing. One that is in the way again and again has readers, among which it queues as usual.
CREATE OR REPLACE FUNCTION freshet.lock_all_or_none(relation regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  part   regclass;
  misses regclass[] := '{}';
  queues boolean := false;
BEGIN
  LOOP
    part := NULL;
    BEGIN
      EXECUTE format('LOCK ONLY %s', relation);
      FOR part IN SELECT oid FROM freshet.tree(relation) below JOIN pg_class ON oid = below
          WHERE oid <> relation AND relkind <> 'f' AND pg_has_role(relowner, 'USAGE') AND has_schema_privilege(relnamespace, 'USAGE') LOOP
        EXECUTE format('LOCK ONLY %s %s', part, CASE WHEN NOT queues THEN 'NOWAIT' END);
      END LOOP;
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      IF part IS NULL OR queues THEN
        RAISE;
      END IF;
    END;
    misses := misses || part;
    queues := cardinality(array_positions(misses, part)) >= 5;
    BEGIN
      EXECUTE format('LOCK ONLY %s', part);
      RAISE SQLSTATE 'FR000'; -- which lets go of it
    EXCEPTION WHEN SQLSTATE 'FR000' OR undefined_table THEN
      NULL;
    END;
  END LOOP;
END
$$;

-- After a command on any part of an unpublished table, freshet.relist locks that table. freshet.guard does after one on a partition's
-- triggers, and for a new primary key it locks all the partitions. This takes those locks first. Otherwise, as in a parallel restore:
--  1. One command locks a partition.
--  2. Another locks the table, and waits for that partition.
--  3. The first ends, and its event trigger waits for the table.
-- A validation is left out, since it may take hours and is meant to hold up nobody.
CREATE OR REPLACE FUNCTION freshet.lock_ahead(command text, path text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  roots oid[] := CASE WHEN command ~* '\mtrigger\s+"?freshet_' THEN freshet.cached_relations() ELSE freshet.unpublished_roots() END;
  t     record;
BEGIN
  IF roots = '{}' THEN
    RETURN;
  END IF;
  FOR t IN
    WITH named(relation, change) AS (
      SELECT freshet.meant(altered[1], path), altered[2] FROM regexp_match(command, freshet.an_alteration(), 'i') altered WHERE altered[2] !~* '^\s*validate\M'
      UNION ALL
      SELECT freshet.meant(made[1], path), '' FROM regexp_match(command, '\mcreate\s[^;]*\mtrigger\M[^;]*\son\s+' || freshet.a_name(), 'i') made WHERE made IS NOT NULL)
    SELECT above::regclass, above = relation AS itself, change ~* '\madd\M.*\mprimary\s+key\M' AS keyed
    FROM named JOIN pg_class c ON c.oid = relation, pg_partition_ancestors(relation) WITH ORDINALITY AS lineage(above, height)
    WHERE above = ANY (roots) AND pg_has_role(session_user, relowner, 'MEMBER') ORDER BY height DESC
  LOOP
    IF NOT t.itself THEN
      EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', t.above);
    ELSIF t.keyed THEN
      PERFORM freshet.lock_all_or_none(t.above);
    END IF;
  END LOOP;
END
$$;

-- PostgreSQL will not retype or drop a column that a trigger tests, nor make a trigger from a dump if it is there already.
-- This drops the triggers that would be in a command's way, and returns their tables.
CREATE OR REPLACE FUNCTION freshet.lift_for(command text, path text) RETURNS SETOF oid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  t     record;
  begun tid;
BEGIN
  FOR t IN
    WITH named(relation, attribute, trigger) AS (
      SELECT freshet.meant(altered[1], path), coalesce(change[1], change[2]), NULL
      FROM regexp_matches(command, freshet.an_alteration(), 'gi') altered,
        regexp_matches(altered[2], format('\malter\s+(?:column\s+)?(%1$s)\s+(?:set\s+data\s+)?type\M|\mdrop\s+(?:column\s+)?(?:if\s+exists\s+)?(%1$s)', freshet.a_word()), 'gi') change
      UNION
      SELECT freshet.meant(made[2], path), NULL, made[1] FROM regexp_matches(command, '\mCREATE TRIGGER[ "]+(freshet_\w+)"? [A-Z ]+ ON +' || freshet.a_name(), 'g') made)
    SELECT DISTINCT tgname, tgrelid::regclass, trigger IS NOT NULL AS dumped FROM named JOIN pg_class c ON c.oid = relation
      JOIN pg_trigger g ON tgrelid = c.oid AND tgname = ANY (freshet.trigger_names()) AND tgparentid = 0
    WHERE pg_has_role(session_user, relowner, 'MEMBER') AND (tgname = trigger OR EXISTS (
      SELECT FROM pg_depend JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
      WHERE (classid, objid, refclassid) = (g.tableoid, g.oid, c.tableoid) AND attname = (parse_ident(attribute, false))[1]::name))
  LOOP
    PERFORM freshet.lock_all_or_none(t.tgrelid) WHERE t.dumped;
    EXECUTE format('LOCK ONLY %s', t.tgrelid);
    PERFORM freshet.require_present(ARRAY[t.tgrelid::oid]);
    begun := freshet.begin_mending();
    EXECUTE format('DROP TRIGGER IF EXISTS %I ON %s', t.tgname, t.tgrelid);
    PERFORM freshet.end_mending(begun);
    RETURN NEXT t.tgrelid;
  END LOOP;
END
$$;

-- A dump or a migration that adds a table to the publication would fail if freshet.follow_ddl had just done so.
-- This takes such tables out first, and returns them.
CREATE OR REPLACE FUNCTION freshet.unpublish_for(command text, publication name) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  named oid[] := ARRAY(SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = publication AND pg_has_role(session_user, pubowner, 'MEMBER') AND coalesce(pg_partition_root(prrelid)::oid, prrelid) = ANY (freshet.cached_relations()) AND EXISTS (
      SELECT FROM regexp_matches(command, format('\malter\s+publication\s+"?%s"?\s+add\M([^;]*)', publication), 'gi') added, regexp_matches(added[1], freshet.a_word(), 'g') word
      WHERE relname = lower(word[1] COLLATE "C") OR word[1] = '"' || replace(relname, '"', '""') || '"'));
  begun tid;
BEGIN
  IF named <> '{}' THEN
    begun := freshet.begin_mending();
    EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', publication, array_to_string(named::regclass[], ', ONLY '));
    PERFORM freshet.end_mending(begun);
  END IF;
  RETURN named;
END
$$;

-- PostgreSQL makes no table unlogged that a publication lists. This takes such a partition out first, and returns it.
CREATE OR REPLACE FUNCTION freshet.unlist_for(command text, path text) RETURNS SETOF oid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  part  regclass;
  begun tid;
BEGIN
  FOR part IN SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = 'freshet_partitions' AND pg_has_role(session_user, relowner, 'MEMBER')
      AND prrelid = ANY (ARRAY(SELECT freshet.meant(altered[1], path)
        FROM regexp_matches(command, freshet.an_alteration(), 'gi') altered WHERE altered[2] ~* '\mset\s+unlogged\M'))
  LOOP
    EXECUTE format('LOCK ONLY %s', part);
    -- A take has vouched that its rows are in the log, and the old shard may yet delete its own. So this leaves the command to fail.
    CONTINUE WHEN pg_relation_size(part) > 0 AND EXISTS (SELECT FROM freshet.ownership WHERE owned AND epoch > 1);
    begun := freshet.begin_mending();
    PERFORM freshet.set_listed(ARRAY[part::oid], false);
    PERFORM freshet.end_mending(begun);
    RETURN NEXT part;
  END LOOP;
END
$$;

-- A command that disables the triggers voids their stamp. Freshet undoes that at once, so a stamp that held until then spares it the rows.
CREATE OR REPLACE FUNCTION freshet.note_stamps(command text, path text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
BEGIN
  PERFORM set_config('freshet.stamps', coalesce(string_agg(freshet.last_stamp(part), ','), ''), true)
  FROM (SELECT altered[1] FROM regexp_matches(command, freshet.an_alteration(), 'gi') altered WHERE altered[2] ~* '\mtrigger\M' OFFSET 0) AS named(written),
    freshet.tree(freshet.meant(written, path)) part
  WHERE freshet.is_stamped(part);
END
$$;

-- The session can write that note, but whoever can disable a trigger can also write its comment.
CREATE OR REPLACE FUNCTION freshet.noted_stamps() RETURNS SETOF text LANGUAGE sql STABLE
  RETURN string_to_table(current_setting('freshet.stamps', true), ',');

-- A concurrent drop makes its index invalid, commits, and waits. If that is a published table's replica identity, every update fails
-- meanwhile, and the command allows no earlier write that could unpublish the table. So it is refused. It is alone in its query.
CREATE OR REPLACE FUNCTION freshet.keep_identity(path text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$
DECLARE
  part regclass;
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL OR strpos(lower(current_query() COLLATE "C"), 'concurrently') = 0 THEN
    RETURN;
  END IF;
  SELECT indrelid INTO part
  FROM freshet.statements(current_query()) command, substring(command, '(?i)^\s*drop\s+index\s+concurrently\s+(?:if\s+exists\s+)?' || freshet.a_name()) written,
    pg_index JOIN pg_class c ON c.oid = indrelid
  WHERE indexrelid = freshet.meant(written, path) AND indisreplident AND relreplident = 'i'
    AND coalesce(pg_partition_root(indrelid)::oid, indrelid) = ANY (freshet.cached_relations());
  IF FOUND THEN
    RAISE 'this index is the replica identity of %, whose updates would fail during the drop; first give it another, as by ALTER TABLE % REPLICA IDENTITY FULL', part, part
      USING ERRCODE = 'dependent_objects_still_exist';
  END IF;
END
$$;

CREATE OR REPLACE FUNCTION freshet.before_command(tag text, context text, path text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  command text;
BEGIN
  IF NOT freshet.is_followed() THEN
    RETURN;
  END IF;
  PERFORM freshet.note_holders() WHERE tag IN ('ALTER SCHEMA', 'ALTER TABLE');
  PERFORM set_config('freshet.missed_emptying', freshet.misses_emptying()::text, true) WHERE tag = 'ALTER TABLE';
  IF tag = 'ALTER SCHEMA' THEN
    PERFORM freshet.note_schemas();
    RETURN;
  ELSIF tag = 'CREATE INDEX' THEN
    PERFORM freshet.expect_index(context);
    RETURN;
  ELSIF tag <> 'DROP INDEX' THEN
    command := freshet.next_command(context);
    SET LOCAL freshet.stamps = '';
  END IF;
  BEGIN
    IF tag = 'DROP INDEX' THEN
      PERFORM freshet.keep_identity(path);
    ELSIF command <> '' AND freshet.follows_ddl() AND NOT freshet.is_lent() THEN
      PERFORM freshet.lock_ahead(command, path), freshet.note_stamps(command, path);
      PERFORM set_config(freshet.note_name('made way', context),
        CASE tag WHEN 'ALTER PUBLICATION' THEN freshet.unpublish_for(command, 'freshet') || freshet.unpublish_for(command, 'freshet_partitions')
        ELSE ARRAY(SELECT freshet.lift_for(command, path) UNION ALL SELECT freshet.unlist_for(command, path)) END::text, true);
    END IF;
  EXCEPTION WHEN invalid_parameter_value THEN
    NULL; -- What looked like a name is none.
  END;
END
$$;

-- The tables from which something was taken before the present command. The session can write that note, so it counts only for
-- tables that the session could have had mended anyway.
CREATE OR REPLACE FUNCTION freshet.made_way(context text) RETURNS oid[]
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  note  text := freshet.note_name('made way', context);
  noted text := current_setting(note, true);
BEGIN
  IF pg_input_is_valid(noted, 'oid[]') IS NOT TRUE OR freshet.is_lent() THEN
    RETURN '{}';
  END IF;
  PERFORM set_config(note, '', true);
  RETURN ARRAY(SELECT oid FROM pg_class WHERE oid = ANY (noted::oid[]) AND (pg_has_role(session_user, relowner, 'MEMBER')
    OR pg_has_role(session_user, (SELECT pubowner FROM pg_publication WHERE pubname = 'freshet'), 'MEMBER')));
END
$$;

-- It keeps the session's search_path in order to read it, so every name here must have its schema.
CREATE OR REPLACE FUNCTION freshet.lift_triggers() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  context pg_catalog.text;
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF pg_catalog.to_regnamespace('freshet') IS NOT NULL THEN
    PERFORM freshet.before_command(TG_TAG, context, pg_catalog.current_setting('search_path'));
  END IF;
END
$$;
