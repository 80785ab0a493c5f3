-- The database's own notes of the primary's runs. Each run makes one before its first write to a cached table, so
-- whatever has such a write has the note too. A restore or a twin cannot then pass for a restart, though no node saw it.
-- freshet.token adds how far the run has got. Only that run writes its note, so any copy says how much of the run's log it has.
--
-- They are in a ring of sequences, for the reasons that freshet.admitted is one. Of its 16 places, the next may be half written.
CREATE SEQUENCE IF NOT EXISTS freshet.notes_made;
-- The freshet.run_key() of the last note.
CREATE SEQUENCE IF NOT EXISTS freshet.noted;
-- Where the log ended when the interlock was last turned on. Without it, only the set-up and freshet.token make notes.
CREATE SEQUENCE IF NOT EXISTS freshet.guarded_from;

CREATE OR REPLACE FUNCTION freshet.note_field(note bigint, field text) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN 'freshet.note_' || (note % 16)::text || '_' || field;

-- Three of a note's fields are for tickets:
--  spare     is a second reach, which set-up format 6 had in place of the lanes.
--  done      is a transaction id. All below it had ended when it was stored, so their statuses may be forgotten.
--  ticketer  is the freshet.booted() of the run that stored those two. The ring's places are reused, and a dump brings another log's.
DO $$
DECLARE
  name text;
BEGIN
  FOR name IN SELECT freshet.note_field(note, field) FROM generate_series(0, 15) note, unnest('{booted, began, marks, link, label, reach, spare, done, ticketer}'::text[]) field LOOP
    EXECUTE format('CREATE SEQUENCE IF NOT EXISTS %s MINVALUE 0', name);
  END LOOP;
END
$$;

CREATE OR REPLACE FUNCTION freshet.booted() RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN extract(epoch FROM pg_postmaster_start_time()) * 1000000;

-- A dump that is restored over the database makes the view anew, and later refreshes it for the first time. A copy from a template has another directory.
-- Each takes a new note, and so does the recovery from a backend's crash. Plans hold this value, so no later refresh or rewrite may change it.
CREATE OR REPLACE FUNCTION freshet.run_key() RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN freshet.booted() + coalesce(pg_last_wal_replay_lsn() - '0/0', 0) + hashtext(concat(rtrim(pg_relation_filepath('pg_class'), '0123456789'),
    'freshet.restored'::regclass::oid, pg_relation_filenode('freshet.restored') = 'freshet.restored'::regclass::oid));

-- A trigger's test, with the writer's rights.
CREATE OR REPLACE FUNCTION freshet.is_noted() RETURNS boolean LANGUAGE sql
  RETURN NOT freshet.holds_writes()
    OR has_sequence_privilege('freshet.noted'::regclass, 'SELECT') AND pg_sequence_last_value('freshet.noted') IS NOT DISTINCT FROM freshet.run_key() AND freshet.knows_address();

-- A digest that pg_upgrade keeps, and a dump or a template does not.
CREATE OR REPLACE FUNCTION freshet.contents_id() RETURNS bigint
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT ('freshet.badge'::regclass::oid::bigint + 40503 * oid::bigint + coalesce(freshet.drawn_number(), 0)) % 1048573 FROM pg_database WHERE datname = current_database()
$$;

-- Three digests of 20 bits, and a flag:
--  1. The contents.
--  2. The cluster.
--  3. The last recovery from a crash, or 0 if unknown. That resets all statistics at one instant, and a clean stop keeps them. A user resets each kind in turn.
--  4. Whether this run has itself recovered, or been a replica.
CREATE OR REPLACE FUNCTION freshet.run_marks() RETURNS bigint
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT (freshet.contents_id() << 41) | (freshet.cluster_id() % 1048573 << 21)
    | CASE WHEN at_once THEN freshet.recovery_id(reset) << 1 ELSE 0 END
    | (reset >= pg_postmaster_start_time() OR pg_last_wal_replay_lsn() IS NOT NULL)::integer
  FROM (SELECT reset, count(*) > 1 AND max(kind) > 2 AS at_once -- A user's reset of all kinds can take the first two in one microsecond.
    FROM unnest(freshet.statistics_resets()) WITH ORDINALITY AS kinds(reset, kind) GROUP BY reset ORDER BY reset LIMIT 1) oldest
$$;

-- Whether the rows of some earlier marks are still those of the present ones. Two fresh clusters give one dump the same oids, so across clusters the digest is not enough.
-- Whether the view's row is older than the view, as only after pg_upgrade. Unlike the badge's, pg_repack leaves it alone.
CREATE OR REPLACE FUNCTION freshet.number_predates_view() RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF (SELECT relispopulated FROM pg_class WHERE oid = to_regclass('freshet.restored')) IS NOT TRUE THEN
    RETURN false;
  END IF;
  RETURN EXISTS (SELECT FROM freshet.restored r JOIN pg_type t ON t.typrelid = r.tableoid WHERE (r.xmin::text::bigint - t.xmin::text::bigint) & 0x80000000 <> 0);
END
$$;

-- pg_upgrade makes the badge's table long after its row, and a restore just before.
CREATE OR REPLACE FUNCTION freshet.same_contents(marks bigint, own bigint) RETURNS boolean
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT marks >> 21 = own >> 21 OR marks >> 41 = own >> 41 AND (freshet.number_predates_view() OR EXISTS (
    SELECT FROM freshet.badge b JOIN pg_type t ON t.typrelid = b.tableoid WHERE (b.xmin::text::bigint - t.xmin::text::bigint) & 0xFFFFFFFF > 1000000))
$$;

-- The notes, of which there are at least so many, and then the one that this run would make, unless that is the last of them.
CREATE OR REPLACE FUNCTION freshet.notes(made bigint) RETURNS TABLE (note bigint, booted bigint, began bigint, marks bigint)
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  own  bigint := freshet.run_marks();
  same boolean;
  -- No write of this run lies before this position unless a note had been made by then. So the notes are counted again after it.
  unwritten pg_lsn := freshet.log_end();
BEGIN
  made := greatest(made, pg_sequence_last_value('freshet.notes_made'));
  FOR note IN SELECT generate_series(greatest(1, made - 14), made) LOOP
    booted := pg_sequence_last_value(freshet.note_field(note, 'booted'));
    began := pg_sequence_last_value(freshet.note_field(note, 'began'));
    marks := pg_sequence_last_value(freshet.note_field(note, 'marks'));
    CONTINUE WHEN num_nulls(booted, began, marks) > 0;
    RETURN NEXT;
  END LOOP;
  same := freshet.same_contents(marks, own);
  IF (same AND booted = freshet.booted() AND began >= coalesce(pg_last_wal_replay_lsn() - '0/0', 0)) IS NOT TRUE THEN
    RETURN QUERY SELECT made + 1, freshet.booted(), (coalesce(CASE WHEN same THEN pg_last_wal_replay_lsn() END, unwritten) - '0/0')::bigint, own;
  END IF;
END
$$;

CREATE OR REPLACE FUNCTION freshet.notes_made() RETURNS bigint LANGUAGE sql RETURN coalesce(pg_sequence_last_value('freshet.notes_made'), 0);

CREATE OR REPLACE FUNCTION freshet.note_places(field text) RETURNS regclass[]
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ARRAY(SELECT freshet.note_field(note, field)::regclass FROM generate_series(0, 15) note);
END
$$;

-- Stores the end of the log in the run's note, where it may be lowered. The place must be no constant of the plan, which may be older than the note.
CREATE OR REPLACE FUNCTION freshet.store_position(field text) RETURNS bigint LANGUAGE sql
  RETURN setval((freshet.note_places(field))[freshet.notes_made() % 16 + 1], (pg_current_wal_insert_lsn() - '0/0')::bigint);

-- Raises the run's reach to the end of the log, and returns that. The run must have its note, and the caller must soon roll a block back.
-- The note's copy counts if no lane was free, or if set-up format 6, which reads no lane, is run over this one.
CREATE OR REPLACE FUNCTION freshet.store_reach() RETURNS bigint LANGUAGE sql
  RETURN greatest(coalesce(freshet.store_in_lane(pg_backend_pid() % 16), freshet.store_in_any_lane()), freshet.store_position('reach'));

-- Writers that come here together write the same place, so none waits for another. A late one must not clear a reach, so each clears the next place's.
CREATE OR REPLACE FUNCTION freshet.note_run() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  made bigint;
  own  record;
BEGIN
  PERFORM freshet.void_notes() WHERE NOT freshet.notes_make_sense();
  made := freshet.notes_made();
  PERFORM freshet.check_address(), freshet.renew_mark();
  FOR own IN SELECT * FROM freshet.notes(made) WHERE note > made LOOP
    PERFORM freshet.hand_lanes_on(own.note - 1);
    PERFORM setval(freshet.note_field(own.note, 'booted'), own.booted), setval(freshet.note_field(own.note, 'began'), own.began),
      setval(freshet.note_field(own.note, 'marks'), own.marks), setval(freshet.note_field(own.note, 'link'), freshet.find_link(made, own.began, own.marks)),
      setval(freshet.note_field(own.note, 'label'), freshet.backup_id()), setval(freshet.note_field(own.note + 1, 'reach'), 0);
    PERFORM setval('freshet.guarded_from', own.began) WHERE pg_sequence_last_value('freshet.guarded_from') > freshet.log_end() - '0/0'; -- It came by a dump.
    PERFORM setval('freshet.notes_made', own.note);
  END LOOP;
  PERFORM setval('freshet.noted', freshet.run_key());
END
$$;

-- Whether this transaction may call the next function. On a server that awaits its admission, keepers would take the commit for a write.
CREATE OR REPLACE FUNCTION freshet.may_note_reach() RETURNS boolean LANGUAGE sql
  RETURN NOT current_setting('transaction_read_only')::boolean AND (NOT freshet.holds_writes()
    OR has_sequence_privilege('freshet.admitted'::regclass, 'SELECT') AND pg_sequence_last_value('freshet.admitted') IS NOT DISTINCT FROM freshet.admission());

-- Records that the run's log reaches past all that it has flushed. The commit makes that as durable as the shard is declared to be.
--
-- A commit whose wait for a replica is cancelled only warns. Unless the caller watches for that, the wait is here, where it fails.
-- PostgreSQL 16 cannot flush on demand, and so has only the commit.
CREATE OR REPLACE FUNCTION freshet.note_reach(watched boolean) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  quorum boolean := freshet.compiled()->'quorum';
  waits  boolean := quorum AND NOT watched AND current_setting('server_version_num')::integer >= 170000;
BEGIN
  -- The cursor of freshet.forbid_writes may run after this, and would take the record for a write.
  IF current_setting('freshet.writes_forbidden', true) = 'on' THEN
    PERFORM freshet.refuse_writer() WHERE pg_current_xact_id_if_assigned() IS NOT NULL;
    SET LOCAL freshet.writes_forbidden = checked;
  END IF;
  IF (waits OR NOT quorum) AND pg_current_xact_id_if_assigned() IS NULL THEN
    PERFORM set_config('synchronous_commit', 'local', true);
  END IF;
  IF pg_sequence_last_value('freshet.noted') IS DISTINCT FROM freshet.run_key() THEN
    PERFORM freshet.note_run();
  END IF;
  BEGIN
    PERFORM freshet.store_reach();
    RAISE SQLSTATE 'FR0T0';
  EXCEPTION WHEN SQLSTATE 'FR0T0' THEN
    NULL;
  END;
  IF waits THEN
    IF NOT freshet.await_quorum(pg_logical_emit_message(false, 'freshet', '', true)) THEN
      RAISE 'no token: this shard is declared with acks: quorum, but too few synchronous replicas hold its log' USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
  END IF;
END
$$;

-- The same, for a transaction that may have more statements. Those must not find it to have written. COMMIT runs the query of a cursor WITH HOLD.
CREATE OR REPLACE FUNCTION freshet.note_reach_at_commit() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF EXISTS (SELECT FROM pg_cursor() WHERE name = 'freshet_reach') THEN
    EXECUTE 'CLOSE freshet_reach';
  END IF;
  EXECUTE 'DECLARE freshet_reach NO SCROLL CURSOR WITH HOLD FOR SELECT freshet.note_reach(false) WHERE NOT current_setting(''transaction_read_only'')::boolean';
END
$$;

-- A primary's notes as nodes take them: see origin.Note.
CREATE OR REPLACE FUNCTION freshet.noted_runs() RETURNS json
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT json_agg(json_build_object('Booted', booted, 'Began', began, 'Made', note <= made,
    'Reach', CASE WHEN note <= made THEN freshet.reach_of(note) END,
    'GuardedFrom', CASE WHEN freshet.holds_writes() THEN pg_sequence_last_value('freshet.guarded_from') ELSE 9223372036854775807 END,
    'Link', CASE WHEN note <= made THEN pg_sequence_last_value(freshet.note_field(note, 'link')) ELSE freshet.find_link(made, began, marks) END,
    'Backup', CASE WHEN note <= made THEN coalesce(pg_sequence_last_value(freshet.note_field(note, 'label')), -1) ELSE freshet.backup_id() END,
    'Badges', CASE WHEN last THEN freshet.listed_badges() END,
    'Contents', marks >> 41, 'Replaced', NOT freshet.same_contents(marks, own), 'Upgraded', marks >> 21 <> own >> 21,
    'Recovery', CASE WHEN booted = freshet.booted() AND own & 1 = 1 THEN own >> 1 & 0xFFFFF END, 'Recovered', marks & 1 = 1 OR marks >> 1 & 0xFFFFF = 0,
    'Interlude', CASE WHEN marks & 1 = 0 AND marks >> 21 = before >> 21 AND marks >> 1 <> before >> 1 THEN marks >> 1 & 0xFFFFF END) ORDER BY note)
  FROM (SELECT *, lag(marks) OVER (ORDER BY note) AS before, note = max(note) OVER () AS last
    FROM freshet.notes_made() made, freshet.notes(made)) notes, freshet.run_marks() own
  WHERE (SELECT NOT pg_is_in_recovery())
$$;

CREATE OR REPLACE FUNCTION freshet.runs() RETURNS json
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.check_caller('runs');
  RETURN CASE WHEN pg_is_in_recovery() THEN NULL WHEN freshet.notes_make_sense() THEN freshet.noted_runs() ELSE freshet.voided_runs() END;
END
$$;
