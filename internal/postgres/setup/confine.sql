-- Rows can also enter a table before its triggers do, or come with a partition. These functions look for those.

-- Records whether a table's rows have been read. It locks the record even if that says so already, for freshet.confine to wait on.
CREATE OR REPLACE FUNCTION freshet.mark(prefix text, confined boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  mark text := prefix || ':confined';
BEGIN
  PERFORM FROM freshet.shard FOR UPDATE;
  UPDATE freshet.shard SET prefixes = CASE WHEN confined THEN prefixes || mark ELSE array_remove(prefixes, mark) END
  WHERE (mark = ANY (prefixes)) <> confined;
END
$$;

-- Records the labels of a table's routing enum. Returns whether there was any news in that.
CREATE OR REPLACE FUNCTION freshet.note_labels(k freshet.keys) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF k.kinds[k.route] IS DISTINCT FROM 'enum' OR freshet.label_marks(k) <@ freshet.noted_labels(k.prefix) THEN
    RETURN false;
  END IF;
  UPDATE freshet.shard SET prefixes = ARRAY(SELECT mark FROM unnest(prefixes) mark WHERE NOT starts_with(mark, k.prefix || ':label ')) || freshet.label_marks(k)
  WHERE true;
  RETURN true;
END
$$;

-- Fails if a table, or a part of it, has a row outside some buckets. The cache would report that row as absent.
CREATE OR REPLACE FUNCTION freshet.refuse_strays(k freshet.keys, part regclass, home varbit) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  route   text := concat(CASE WHEN NOT freshet.keeps_snapshot() THEN 't.' END, quote_ident(k.names[k.route]));
  outside text := format('%s IS NOT NULL AND get_bit(%L::varbit, %s) = 0', route, home, freshet.bucket_sql(k, route));
  named   text := format('ARRAY[concat(%s), concat(%s)]::text', route, freshet.bucket_sql(k, route));
  stray   record;
BEGIN
  IF bit_count(home) = length(home) THEN
    RETURN;
  END IF;
  SELECT (answer::text[])[1] AS value, (answer::text[])[2]::integer AS bucket INTO stray FROM (
    SELECT * FROM freshet.ask_owners(part, format('SELECT %s FROM t WHERE %s LIMIT 1', named, outside)) WHERE NOT freshet.keeps_snapshot()
    UNION ALL
    SELECT freshet.find_present_row(leaf, outside, named) FROM freshet.tree(part) leaf WHERE freshet.keeps_snapshot() AND pg_relation_size(leaf) > 0) AS answers(answer)
  WHERE answer IS NOT NULL;
  IF stray.bucket IS NULL THEN
    RETURN;
  ELSIF get_bit(freshet.owned_buckets(), stray.bucket) = 1 THEN
    RAISE '% has a row with % = %, of bucket %, which is closed for a move; try again after the move', part, quote_ident(k.names[k.route]), stray.value, stray.bucket
      USING ERRCODE = 'FR003';
  END IF;
  RAISE '% has a row with % = %, which routing puts in bucket % on another shard; make routing say where the application puts its rows',
    part, quote_ident(k.names[k.route]), stray.value, stray.bucket
    USING ERRCODE = 'FR003', HINT = 'If the table is whole on every shard, give it reference: {from: 0}. '
      'If its bucket is moving, finish the move. Delete the row here only if the bucket''s owner has it: one that came in after the release is on no other shard.';
END
$$;

-- Whether a table, or a part of it, has no row that would be reported as absent. Only a mover gets false rather than an error,
-- since such rows may be a move's. On a shard with no bucket, they all are.
CREATE OR REPLACE FUNCTION freshet.has_no_strays(k freshet.keys, part regclass, home varbit) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT freshet.is_mover() OR bit_count(freshet.owned_buckets()) > 0 THEN
    PERFORM freshet.refuse_strays(k, part, home);
  END IF;
  RETURN true;
EXCEPTION WHEN SQLSTATE 'FR003' THEN
  IF NOT freshet.is_mover() THEN
    RAISE;
  END IF;
  RETURN false;
END
$$;

CREATE OR REPLACE FUNCTION freshet.warn_of_strays(k freshet.keys) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE WARNING '% has rows outside this shard''s open buckets, so reads that find none there will be refused; finish the move, delete those that their owner has, and run CALL freshet.confine()',
    k.relation::regclass;
END
$$;

-- Whether a partition brings only rows that this session could have inserted as a mover.
CREATE OR REPLACE FUNCTION freshet.is_copy(k freshet.keys, part regclass) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN CASE WHEN freshet.is_mover() AND freshet.route_expression(part) = '' THEN freshet.has_no_strays(k, part, ~freshet.owned_buckets()) ELSE false END;
END
$$;

-- Brings the triggers up to date, in a migration's transaction. It reads what has just got them, as for a constraint.
CREATE OR REPLACE FUNCTION freshet.mend(among oid[], at_once boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  -- The migration has locked a whole table's writers out, but not those of a table that only gains a partition.
  most_read CONSTANT bigint := pg_size_bytes('256 MB');
  k         freshet.keys;
  untested  oid[];
  filled    regclass[];
  renamed   boolean;
  added     boolean;
BEGIN
  IF freshet.dormant() THEN
    RETURN;
  END IF;
  -- A command names the table that it renames, and has locked the partition that it detaches.
  PERFORM freshet.dismiss(ARRAY(SELECT part FROM freshet.surplus() part, coalesce(pg_partition_root(part)::oid, part) root
    WHERE root = ANY (among) OR root IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock')));
  IF among IS NULL THEN
    PERFORM freshet.dismiss(freshet.own_surplus());
    PERFORM freshet.unguard_if_free(part) FROM freshet.surplus() part;
  END IF;
  FOR k IN SELECT * FROM freshet.tables_to_guard() g WHERE among IS NULL OR ARRAY[relation, pg_partition_root(relation)] && among LOOP
    untested := freshet.guard(k, false, at_once);
    -- Triggers that are not yet always enabled have no stamp, so their turn comes at the commit.
    CONTINUE WHEN NOT freshet.has_triggers(k.relation, '%bucket%');
    renamed := freshet.relabelled(k);
    added := (SELECT bool_or(freshet.note_labels(c)) FROM freshet.keys c WHERE relation = k.relation);
    -- A new label may have had rows under another name. A rename waits for no writer, who would test a row under the old one.
    IF renamed OR added AND NOT at_once THEN
      PERFORM freshet.lock_tree(k.relation);
      untested := ARRAY(SELECT freshet.tree(k.relation));
    END IF;
    CONTINUE WHEN untested = '{}';
    LOCK freshet.ownership IN ROW SHARE MODE; -- a move waits for this transaction, which may go on to write to a partition that nobody else sees
    filled := ARRAY(SELECT part FROM unnest(untested) part WHERE pg_relation_size(part) > 0);
    CONTINUE WHEN filled = '{}';
    IF freshet.wants_buckets(k) AND (NOT freshet.is_mover() AND freshet.has_leavers() OR freshet.checks_rows() AND NOT freshet.keeps_snapshot()
        AND (k.relation <> ALL (untested) OR (SELECT sum(pg_relation_size(part)) FROM unnest(filled) part) <= most_read)) THEN
      CONTINUE WHEN (SELECT bool_and(CASE WHEN k.relation <> ALL (untested) AND freshet.is_copy(k, part) THEN true
        ELSE freshet.has_no_strays(k, part, freshet.open_buckets()) END) FROM unnest(filled) part);
      PERFORM freshet.refuse_leavers(k, filled), freshet.warn_of_strays(k);
    ELSE
      PERFORM freshet.refuse_leavers(k, filled);
      RAISE WARNING 'Freshet has not read the rows of %, and will refuse reads that find none there; after the commit, run CALL freshet.confine()', k.relation::regclass;
    END IF;
    PERFORM freshet.mark(prefix, false) FROM freshet.keys WHERE relation IN (SELECT freshet.tree(k.relation));
  END LOOP;
END
$$;

-- The set-up's step for one table, or with no name, for what is not a cached table. It is to be committed at once.
CREATE OR REPLACE PROCEDURE freshet.install(prefix text)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  k freshet.keys;
BEGIN
  LOCK freshet.released IN SHARE UPDATE EXCLUSIVE MODE; -- as in freshet.begin_move
  SET LOCAL freshet.mending = on;
  SET LOCAL synchronous_commit = local; -- the locks last as long as a wait for a replica would
  IF prefix IS NULL THEN
    k.relation := 'freshet.ownership'::regclass;
    PERFORM freshet.guard(k, true, false) WHERE freshet.holds_writes();
    PERFORM freshet.unguard_surplus();
  END IF;
  FOR k IN SELECT * FROM freshet.tables_to_guard() g WHERE g.prefix = install.prefix LOOP
    IF freshet.guard(k, true, false) <> '{}' THEN
      PERFORM freshet.mark(c.prefix, false) FROM freshet.keys c WHERE relation IN (SELECT freshet.tree(k.relation));
    END IF;
  END LOOP;
END
$$;

-- It changes with any migration after which a table's rows would have to be read.
CREATE OR REPLACE FUNCTION freshet.tested_state(prefix text) RETURNS text[] LANGUAGE sql STABLE
  RETURN (SELECT ARRAY(SELECT freshet.stamp(part) FROM freshet.tree(relation) part ORDER BY part) || freshet.label_marks(k)
    FROM freshet.keys k WHERE k.prefix = tested_state.prefix);

-- Reads the tables that have the triggers but are not yet confined, and marks them. It blocks no writer.
CREATE OR REPLACE PROCEDURE freshet.confine_to(home varbit)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  unread record;
  k      freshet.keys;
BEGIN
  FOR unread IN SELECT c, freshet.tested_state(prefix) AS state FROM freshet.keys c
      WHERE freshet.wants_buckets(c) AND (prefix || ':confined' <> ALL ((SELECT prefixes FROM freshet.shard)::text[]) OR freshet.relabelled(c))
      ORDER BY freshet.lookups() ? prefix LOOP
    k := unread.c;
    IF NOT EXISTS (SELECT FROM freshet.tables_to_guard() g WHERE k.relation IN (SELECT freshet.tree(g.relation))
        AND freshet.bucket_sql(g, g.names[g.route]) = freshet.bucket_sql(k, k.names[k.route])) THEN
      RAISE WARNING '% has the rows of another cached table, but not its routing, so reads that find no row there will be refused', k.prefix;
      CONTINUE;
    ELSIF freshet.lookups() ? k.prefix AND freshet.confined(k.relation) THEN
      NULL; -- Its rows have been read for another table.
    ELSIF NOT freshet.checks_rows() THEN
      RAISE WARNING 'the rows of % were not read, so reads that find none there will be refused until you run CALL freshet.confine()', k.prefix;
      CONTINUE;
    ELSE
      -- A writer that began under another routing may yet commit.
      PERFORM freshet.await_writers(ARRAY(SELECT freshet.tree(k.relation)), clock_timestamp() + interval '60 s');
      IF NOT freshet.has_no_strays(k, k.relation, home) THEN
        PERFORM freshet.warn_of_strays(k);
        CONTINUE;
      END IF;
    END IF;
    PERFORM freshet.mark(k.prefix, true), freshet.note_labels(k);
    IF freshet.tested_state(k.prefix) IS DISTINCT FROM unread.state THEN
      RAISE '% was migrated while its rows were read; run CALL freshet.confine() again', k.prefix USING ERRCODE = 'serialization_failure';
    END IF;
  END LOOP;
END
$$;

CREATE OR REPLACE PROCEDURE freshet.confine()
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF freshet.keeps_snapshot() THEN
    RAISE 'call freshet.confine after BEGIN ISOLATION LEVEL READ COMMITTED' USING ERRCODE = 'invalid_transaction_state';
  END IF;
  LOCK freshet.released IN SHARE UPDATE EXCLUSIVE MODE; -- as in freshet.begin_move
  CALL freshet.confine_to(freshet.owned_buckets());
END
$$;

-- The set-up's last step. Until then, nodes take a shard of an earlier format for one with no interlock.
CREATE OR REPLACE PROCEDURE freshet.finish_setup(format integer)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  unused regprocedure;
  home   varbit;
BEGIN
  LOCK freshet.released IN SHARE UPDATE EXCLUSIVE MODE; -- as in freshet.begin_move
  -- A mover's set-up keeps what the shard has released.
  SELECT string_agg(((owned OR freshet.is_mover()) AND bucket IS NOT NULL)::integer::text, '' ORDER BY b)::varbit INTO home
  FROM freshet.shard, generate_series(0, buckets - 1) b LEFT JOIN freshet.ownership ON bucket = b;
  CALL freshet.confine_to(home);
  UPDATE freshet.shard s SET format = finish_setup.format WHERE s.format < finish_setup.format;
  SET LOCAL freshet.mending = on;
  FOR unused IN SELECT oid FROM pg_proc p WHERE pronamespace = 'freshet'::regnamespace AND proname ~ '^(passes|spells)_'
      AND NOT EXISTS (SELECT FROM pg_depend JOIN pg_proc used ON refclassid = used.tableoid AND refobjid = used.oid
        WHERE (used.proname, used.pronamespace) = (p.proname, p.pronamespace)) LOOP
    EXECUTE pg_catalog.format('DROP FUNCTION %s', unused);
  END LOOP;
  IF freshet.unadmitted() THEN
    RAISE WARNING 'this server was promoted or restored, and holds writes to cached tables until a Freshet node admits it; '
      'if it is a side copy, or the old primary has stopped for good, run SELECT freshet.admit()';
  END IF;
END
$$;

-- A wrong routing would stop the application's writes, so the rows are read before the triggers are made, as well as after.
DO $$
DECLARE
  setup jsonb := current_setting('freshet.setup');
  k     freshet.keys;
BEGIN
  FOR k IN SELECT * FROM freshet.keys WHERE names IS NOT NULL LOOP
    -- A lone shard serves a table whatever its buckets are, and a key of an unknown kind is never served.
    CONTINUE WHEN (setup->'shards')::integer <= 1 OR k.method = 'whole';
    CONTINUE WHEN k.kinds[k.route] IS NULL OR NOT freshet.checks_rows();
    PERFORM freshet.require_buckets(k);
    CONTINUE WHEN freshet.lookups() ? k.prefix AND k.prefix NOT IN (SELECT prefix FROM freshet.tables_to_guard());
    IF freshet.wants_buckets(k) AND NOT freshet.routing_proved(k.relation) THEN
      PERFORM freshet.refuse_strays(k, k.relation, freshet.owned_buckets()) WHERE NOT freshet.is_mover();
    END IF;
  END LOOP;
  -- Format 4 left no stamps. Its word is taken, except for partitions that could have been detached unseen.
  PERFORM freshet.put_stamp(part) FROM freshet.tables_to_guard() g, freshet.tree(g.relation, freshet.follows_ddl()) part
  WHERE (SELECT format < 5 FROM freshet.shard) AND freshet.has_triggers(part, '%bucket%') AND freshet.last_stamp(part) IS NULL;
  -- The script may stop after this transaction, so the triggers that are there must count buckets as the records now do.
  PERFORM freshet.compile_test(g) FROM freshet.tables_to_guard() g WHERE freshet.wants_buckets(g) AND freshet.calls_test(g);
END
$$;
