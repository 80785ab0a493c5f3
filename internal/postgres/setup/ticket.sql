-- A ticket is a token that is taken inside the write's own transaction, so it needs no second commit. It names that transaction
-- and a mark, which is a position in the log. Package ticket has its text, and the rule by which a node judges it.
--
-- Two things hold of every ticket:
--  1. The log up to the mark has a record with the transaction's id, or a later one. A database that has so much never gives the id out again.
--  2. Before the transaction can commit, the run's note says that the log reaches the mark. A database that says so has that much.

-- The freshet.run_key() of the last note that has the fields of tickets.
CREATE SEQUENCE IF NOT EXISTS freshet.ticketed;

-- Whether this run has given a ticket, and none of the refusals of freshet.prepare_tickets can apply.
CREATE OR REPLACE FUNCTION freshet.tickets_ready(shard jsonb) RETURNS boolean LANGUAGE sql
  RETURN pg_sequence_last_value('freshet.ticketed') = freshet.run_key()
    AND (NOT freshet.holds_writes() OR pg_sequence_last_value('freshet.admitted') = freshet.admission())
    AND current_setting('synchronous_commit') <> ALL (freshet.too_weak(shard))
    AND (NOT (shard->'quorum')::boolean OR current_setting('synchronous_standby_names') <> '');

-- Whether the query is one of our clients', which call a commit acknowledged if it ends with no warning.
CREATE OR REPLACE FUNCTION freshet.commit_is_watched() RETURNS boolean LANGUAGE sql STABLE RETURN current_query() ^@ 'SAVEPOINT freshet_commit;';

-- Whether they would be right. They must be sent warnings, and under a quorum the commit must wait.
CREATE OR REPLACE FUNCTION freshet.silence_is_proof(shard jsonb) RETURNS boolean LANGUAGE sql STABLE
  RETURN current_setting('client_min_messages') <> 'error' AND (NOT (shard->'quorum')::boolean OR freshet.knows_commits_wait());

-- Tries to make that so, and returns whether it is.
CREATE OR REPLACE FUNCTION freshet.prepare_watch() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('client_min_messages') = 'error' THEN
    SET LOCAL client_min_messages = warning;
  END IF;
  RETURN NOT (freshet.compiled()->'quorum')::boolean OR freshet.learn_commits_wait();
END
$$;

-- A deferred trigger runs after the ticket, and can undo what that has checked. So the Go client has COMMIT run this, in a held cursor, after all triggers.
CREATE OR REPLACE FUNCTION freshet.watch_commit() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('client_min_messages') = 'error' OR current_setting('synchronous_commit') <> 'on' THEN
    SET LOCAL client_min_messages = warning;
    IF current_setting('synchronous_commit') = ANY (freshet.too_weak(freshet.compiled())) THEN
      RAISE WARNING 'it ran with synchronous_commit = %; set that to on', current_setting('synchronous_commit') USING ERRCODE = 'FR0W0';
    END IF;
  END IF;
END
$$;

-- Moves the note's done on.
CREATE OR REPLACE FUNCTION freshet.tend_note() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval(freshet.note_field(freshet.notes_made(), 'done'), pg_snapshot_xmin(pg_current_snapshot())::text::bigint);
END
$$;

-- Fails if this transaction's commit would not count as acknowledged. Otherwise it makes the run's note, with the fields of tickets.
CREATE OR REPLACE FUNCTION freshet.prepare_tickets() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT freshet.gives_tickets() THEN
    RAISE 'no ticket: tickets are switched off on this shard; call freshet.token after the commit' USING ERRCODE = 'object_not_in_prerequisite_state',
      HINT = 'Once no client is of release 0.5, the operator can run SELECT freshet.switch_tickets(true) on every shard.';
  ELSIF current_setting('synchronous_commit') = ANY (freshet.too_weak(freshet.compiled())) THEN
    RAISE 'no ticket: with synchronous_commit = %, a commit is less durable than this shard is declared to be; set it to on', current_setting('synchronous_commit')
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF (freshet.compiled()->'quorum')::boolean AND current_setting('synchronous_standby_names') = '' THEN
    RAISE 'no ticket: this shard is declared with acks: quorum, but synchronous_standby_names is empty'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
  PERFORM freshet.await_admission();
  PERFORM freshet.note_run() WHERE pg_sequence_last_value('freshet.noted') IS DISTINCT FROM freshet.run_key();
  -- These stores replace what an earlier run left in the place. So nothing is cleared, and a late writer cannot clear another's.
  PERFORM freshet.tend_note(), freshet.store_position('spare');
  PERFORM setval(freshet.note_field(freshet.notes_made(), 'ticketer'), freshet.booted()), setval('freshet.ticketed', freshet.run_key());
END
$$;

-- What this server's tickets begin with, given freshet.compiled(). The planner works it out once, as it does freshet.token_head.
CREATE OR REPLACE FUNCTION freshet.ticket_head(shard jsonb) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM freshet.shard) THEN
    RAISE 'freshet.shard is empty; run the SQL of freshet setup' USING ERRCODE = 'no_data_found';
  END IF;
  RETURN concat_ws('.', 'f2.p', to_hex((shard->'id')::bigint), to_hex(coalesce((shard->>'badge')::bigint, 0)), to_hex(coalesce(freshet.database_id(), 0)::bigint),
    to_hex((shard->'epoch')::bigint), to_hex(freshet.wal_timeline()), to_hex(freshet.booted() % 1073741824));
END
$$;

-- The part that names a key which has been checked, or NULL if that is too long.
CREATE OR REPLACE FUNCTION freshet.keyed_ticket(whole text, key text) RETURNS text LANGUAGE sql
  RETURN CASE WHEN octet_length(key) <= 96 THEN whole || '.' || translate(encode(convert_to(key, 'UTF8'), 'base64'), E'+/=\n', '-_') END;

-- The parts for some keys. If one is misspelled or they are too long, it returns the whole shard's, which is always right.
CREATE OR REPLACE FUNCTION freshet.keyed_tickets(whole text, keys text[]) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  parts text := '';
  key   text;
BEGIN
  FOREACH key IN ARRAY keys LOOP
    parts := left(parts || ',' || CASE WHEN freshet.check_key(key) THEN freshet.keyed_ticket(whole, key) END, 514);
  END LOOP;
  RETURN CASE WHEN length(parts) < 514 THEN substr(parts, 2) ELSE whole END;
END
$$;

-- Statements that set the variable passes by the quick check of the variable key. The planner writes that check into them, which spares a call.
-- They search the sorted prefixes by halves, since a transaction prepares all of each statement that it reaches.
CREATE OR REPLACE FUNCTION freshet.quick_checks_sql(prefixes text[]) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  half integer := cardinality(prefixes) / 2;
BEGIN
  IF half = 0 THEN
    RETURN coalesce((SELECT format('passes := %s(key, freshet.open_buckets());', freshet.compile_key_check(prefix)) FROM unnest(prefixes) prefix), '');
  END IF;
  RETURN format('IF key COLLATE "C" < %L THEN %s ELSE %s END IF;', prefixes[half + 1] || ':',
    freshet.quick_checks_sql(prefixes[:half]), freshet.quick_checks_sql(prefixes[half + 1:]));
END
$$;

-- Call this in a transaction, and keep the result only if that commits. Reads that carry it see the commit, for the given keys or, with none, for the whole shard.
--
-- Every write pays for this. The usual call reads no table, and reaches few expressions, since each transaction prepares those anew.
-- freshet.tickets_ready locks freshet.ticketed until the transaction ends. That brings in any move or set-up since it began,
-- and makes a later release wait for it. So a bucket that the ticket finds open is not released before the commit.
DO $do$
BEGIN
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.ticket(VARIADIC keys text[] DEFAULT ''{}'') RETURNS text
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS %L', replace($$
DECLARE
  mark   bigint;
  ticket text;
  key    text;
  passes boolean;
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'no ticket: this is a replica; call freshet.ticket in the transaction that writes' USING ERRCODE = 'read_only_sql_transaction';
  ELSIF (freshet.gives_tickets() AND freshet.tickets_ready(freshet.compiled())) IS NOT TRUE THEN
    PERFORM freshet.prepare_tickets();
  END IF;
  IF freshet.commit_is_watched() THEN
    IF NOT freshet.silence_is_proof(freshet.compiled()) AND NOT freshet.prepare_watch() THEN
      RAISE 'no ticket: commits are not yet seen to wait for synchronous_standby_names, so the client will ask for a token' USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
  END IF;
  BEGIN
    -- A sequence's record bears no transaction id in a savepoint that has not written, but a message's always does.
    -- This block is rolled back, so no logical subscriber is sent the message. The stores and the variables stay.
    mark := CASE WHEN pg_logical_emit_message(true, 'freshet', '') IS NOT NULL THEN pg_current_wal_insert_lsn() - '0/0' END;
    -- About one call in a hundred tends the note for the sake of its done.
    IF mark % 8192 < 64 THEN
      PERFORM freshet.tend_note();
    END IF;
    ticket := concat_ws('.', freshet.ticket_head(freshet.compiled()), to_hex(mark), to_hex(pg_current_xact_id()::text::bigint));
    IF cardinality(keys) = 1 THEN
      key := keys[1];
      QUICK_CHECKS
      ticket := coalesce(CASE WHEN passes THEN freshet.keyed_ticket(ticket, key) END, freshet.keyed_tickets(ticket, keys));
    ELSIF cardinality(keys) > 1 THEN
      ticket := freshet.keyed_tickets(ticket, keys);
    END IF;
    mark := freshet.store_reach(); -- This comes last, since its lock is held until the block ends.
    RAISE SQLSTATE 'FR0T0';
  EXCEPTION
    WHEN SQLSTATE 'FR0T0' THEN
      RETURN ticket;
    WHEN SQLSTATE 'FR002' THEN -- The check of keys speaks of a token after its commit.
      RAISE '%', regexp_replace(SQLERRM, '^no token(.*)\. The transaction was committed and must not be retried$', 'no ticket\1')
        USING ERRCODE = 'FR003', HINT = 'Nothing was committed. Retry on the shard that has the key.';
  END;
END
$$, 'QUICK_CHECKS', freshet.quick_checks_sql(ARRAY(SELECT prefix FROM freshet.tables ORDER BY prefix || ':' COLLATE "C"))));
END
$do$;

-- For a client of ours that does not know whether it will get a ticket, and otherwise calls freshet.token after the commit.
-- It returns NULL in place of an error. It leaves word for such a call in the same query, which then gives nothing, or judges the commit's own synchronous_commit.
CREATE OR REPLACE FUNCTION freshet.try_ticket(VARIADIC keys text[] DEFAULT '{}') RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  ticket text;
BEGIN
  -- A write to tables that are not cached must not wait for an admission. A refusal would undo what freshet.prepare_watch learns, which may take it several calls.
  IF freshet.gives_tickets() AND freshet.may_note_reach() AND freshet.prepare_watch() THEN
    BEGIN
      ticket := freshet.ticket(VARIADIC keys);
    EXCEPTION WHEN OTHERS THEN
      NULL;
    END;
  END IF;
  PERFORM set_config('freshet.tried', freshet.query_stamp() || CASE WHEN ticket IS NULL THEN current_setting('synchronous_commit') ELSE 'ticket' END, false);
  RETURN ticket;
END
$$;

-- What a primary's notes say of the runs that gave tickets: see ticket.Note.
CREATE OR REPLACE FUNCTION freshet.ticket_notes() RETURNS json
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT freshet.check_caller('ticket_notes');
  WITH notes AS (
    SELECT *, note <= made AS written, lag(marks) OVER (ORDER BY note) AS earlier_marks,
      CASE WHEN note <= made THEN pg_sequence_last_value(freshet.note_field(note, 'link')) ELSE freshet.find_link(made, began, marks) END AS link
    FROM freshet.notes_made() made, freshet.notes(made) WHERE (SELECT CASE WHEN NOT pg_is_in_recovery() THEN freshet.notes_make_sense() END))
  SELECT json_agg(json_build_object('Run', booted % 1073741824,
    'Reach', freshet.reach_of(note),
    'Done', pg_sequence_last_value(freshet.note_field(note, 'done')),
    -- A dump can be restored within a run. The run's next note then vouches for nothing before it.
    'Floor', greatest(freshet.table_restored(), CASE WHEN freshet.same_contents(earlier_marks, own) IS NOT TRUE THEN began END)) ORDER BY note)
  FROM notes, freshet.run_marks() own
  WHERE written AND booted = pg_sequence_last_value(freshet.note_field(note, 'ticketer'))
    -- A dump or a pg_resetwal can leave a note without its run's rows. Link 2 is origin.LinkBroken.
    AND freshet.same_contents(marks, own) AND note >= ALL (SELECT reset.note FROM notes reset WHERE reset.link = 2)
$$;

-- Which of 32,768 transaction ids have committed on a primary: see ticket.Page.
CREATE OR REPLACE FUNCTION freshet.ticket_page(page bigint) RETURNS json
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  -- The statuses are read after this, so those below its xmin are final. To ask for one from its xmax on could fail.
  snapshot pg_snapshot := pg_current_snapshot();
  xmax     bigint      := pg_snapshot_xmax(snapshot)::text;
BEGIN
  IF pg_is_in_recovery() THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT json_build_object('Number', page, 'Run', freshet.booted() % 1073741824, 'Final', pg_snapshot_xmin(snapshot)::text::bigint,
      'Committed', encode(substr(varbit_send(string_agg(
        CASE WHEN id >= xmax THEN '0' WHEN pg_xact_status(id::text::xid8) = 'committed' THEN '1' ELSE '0' END, '' ORDER BY id)::varbit), 5), 'base64'))
    FROM generate_series(page * 32768, page * 32768 + 32767) id);
END
$$;
