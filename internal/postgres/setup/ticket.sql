-- A ticket is a token that is taken inside the write's own transaction, so it needs no second commit. It names that transaction
-- and a mark, which is a position in the log. Package ticket has its text, and the rule by which a node judges it.
--
-- Two things hold of every ticket:
--  1. The log up to the mark has a record with the transaction's id, or a later one. A database that has so much never gives the id out again.
--  2. Before the transaction can commit, the run's note says that the log reaches the mark. A database that says so has that much.

-- The freshet.run_key() of the last note that has the fields of tickets.
CREATE SEQUENCE IF NOT EXISTS freshet.ticketed;

CREATE OR REPLACE FUNCTION freshet.note_places(field text) RETURNS regclass[]
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ARRAY(SELECT freshet.note_field(note, field)::regclass FROM generate_series(0, 15) note);
END
$$;

-- The place in the ring of this run's note, from 1. It must be no constant of a plan, which may be older than the note.
CREATE OR REPLACE FUNCTION freshet.note_place() RETURNS bigint LANGUAGE sql RETURN freshet.notes_made() % 16 + 1;

CREATE OR REPLACE FUNCTION freshet.store_position(field text, place bigint) RETURNS bigint LANGUAGE sql
  RETURN setval((freshet.note_places(field))[place], (pg_current_wal_insert_lsn() - '0/0')::bigint);

-- Stores the end of the log as the run's reach and then as its spare. It returns the lower of the two.
CREATE OR REPLACE FUNCTION freshet.store_reach(place bigint) RETURNS bigint LANGUAGE sql
  RETURN least(freshet.store_position('reach', place), freshet.store_position('spare', place));

-- A sequence's record bears no transaction id in a savepoint that has not written, but a message's always does.
-- The caller rolls its savepoint back, so no logical subscriber is sent the message. The stores stay.
CREATE OR REPLACE FUNCTION freshet.make_mark(place bigint) RETURNS bigint LANGUAGE sql
  RETURN CASE WHEN pg_logical_emit_message(true, 'freshet', '') IS NOT NULL THEN freshet.store_reach(place) END;

-- A sequence's record takes 104 bytes or more. If the log has grown by less than three, the last two stores replaced no higher position.
CREATE OR REPLACE FUNCTION freshet.stored_alone(reach bigint) RETURNS boolean LANGUAGE sql
  RETURN (pg_current_wal_insert_lsn() - '0/0')::bigint - reach < 312;

-- Whether this run has given a ticket, and none of the refusals of freshet.prepare_tickets can apply.
CREATE OR REPLACE FUNCTION freshet.tickets_ready(shard jsonb) RETURNS boolean LANGUAGE sql
  RETURN pg_sequence_last_value('freshet.ticketed') = freshet.run_key()
    AND (NOT freshet.holds_writes() OR pg_sequence_last_value('freshet.admitted') = freshet.admission())
    AND current_setting('synchronous_commit') <> ALL (freshet.too_weak(shard))
    AND (NOT (shard->'quorum')::boolean OR current_setting('synchronous_standby_names') <> '');

-- Whether a commit with no warning will show that it is durable. The client must be sent warnings, and under a quorum the commit must wait.
CREATE OR REPLACE FUNCTION freshet.commit_is_watchable(shard jsonb) RETURNS boolean LANGUAGE sql
  RETURN current_setting('client_min_messages') <> 'error' AND (NOT (shard->'quorum')::boolean OR freshet.knows_commits_wait());

CREATE OR REPLACE FUNCTION freshet.require_watchable() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.learn_commits_wait() WHERE (freshet.compiled()->'quorum')::boolean;
  IF NOT freshet.commit_is_watchable(freshet.compiled()) THEN
    RAISE 'no ticket: the client could not tell whether this commit waits for a replica, and will ask for a token after it' USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END
$$;

-- Repairs a reach that the caller may have lowered, and moves the note's done on. It is always true.
CREATE OR REPLACE FUNCTION freshet.tend_note() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  FOR attempt IN 1..16 LOOP
    EXIT WHEN freshet.stored_alone(freshet.store_reach(freshet.note_place()));
  END LOOP;
  PERFORM setval(freshet.note_field(freshet.notes_made(), 'done'), pg_snapshot_xmin(pg_current_snapshot())::text::bigint);
  RETURN true;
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
  PERFORM freshet.tend_note();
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

-- The last field of a part that names a key, or NULL if no part can. It fails for another shard's key.
CREATE OR REPLACE FUNCTION freshet.key_field(key text) RETURNS text LANGUAGE sql
  RETURN CASE WHEN freshet.check_key(key) AND octet_length(key) <= 96 THEN translate(encode(convert_to(key, 'UTF8'), 'base64'), E'+/=\n', '-_') END;

-- The parts for some keys. If one is misspelled or they are too long, it returns the whole shard's, which is always right.
CREATE OR REPLACE FUNCTION freshet.keyed_tickets(whole text, keys text[]) RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  parts text := '';
  key   text;
BEGIN
  FOREACH key IN ARRAY keys LOOP
    parts := left(parts || ',' || whole || '.' || freshet.key_field(key), 514);
  END LOOP;
  RETURN CASE WHEN length(parts) < 514 THEN substr(parts, 2) ELSE whole END;
END
$$;

-- The ticket for a mark that has just been made. About one call in a hundred tends the note for the sake of its done.
CREATE OR REPLACE FUNCTION freshet.finish_ticket(shard jsonb, mark bigint, last_field text) RETURNS text LANGUAGE sql
  RETURN CASE WHEN (freshet.stored_alone(mark) AND mark % 8192 >= 64) OR freshet.tend_note()
    THEN concat_ws('.', freshet.ticket_head(shard), to_hex(mark), ltrim(encode(xid8send(pg_current_xact_id()), 'hex'), '0'), last_field) END;

-- Two functions give tickets, and have the same steps. One could call the other, but a call costs a twentieth of a write.
--
-- The usual call reads no table, and reaches few expressions, since each transaction prepares those anew.
-- freshet.tickets_ready locks freshet.ticketed until the transaction ends. That brings in any move or set-up since it began,
-- and makes a later release wait for it. So a bucket that the ticket finds open is not released before the commit.
DO $do$
DECLARE
  template CONSTANT text := $template$
    CREATE OR REPLACE FUNCTION freshet.%s(VARIADIC keys text[] DEFAULT '{}') RETURNS text
    LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
    DECLARE
      place  bigint;
      mark   bigint;
      field  text;
      ticket text;
    BEGIN
      IF pg_is_in_recovery() THEN
        RAISE 'no ticket: this is a replica; call freshet.ticket in the transaction that writes' USING ERRCODE = 'read_only_sql_transaction';
      ELSIF (freshet.gives_tickets() AND freshet.tickets_ready(freshet.compiled()) AND %s) IS NOT TRUE THEN
        PERFORM freshet.prepare_tickets()%s;
      END IF;
      BEGIN
        place := freshet.note_place();
        mark := freshet.make_mark(place);
        field := CASE WHEN cardinality(keys) = 1 THEN freshet.key_field(keys[array_lower(keys, 1)]) END;
        ticket := freshet.finish_ticket(freshet.compiled(), mark, field);
        IF cardinality(keys) > 1 THEN
          ticket := freshet.keyed_tickets(ticket, keys);
        END IF;
        %s
      END;
    END
    $$ $template$;
BEGIN
  -- Call this in a transaction, and keep the result only if that commits. Reads that carry it see the commit, for the given keys or, with none, for the whole shard.
  EXECUTE format(template, 'ticket', 'true', '', $end$RAISE SQLSTATE 'FR0T0';
      EXCEPTION
        WHEN SQLSTATE 'FR0T0' THEN
          RETURN ticket;
        WHEN SQLSTATE 'FR002' THEN -- The check of keys speaks of a token after its commit.
          RAISE '%', regexp_replace(SQLERRM, '^no token(.*)\. The transaction was committed and must not be retried$', 'no ticket\1')
            USING ERRCODE = 'FR003', HINT = 'Nothing was committed. Retry on the shard that has the key.';$end$);
  -- Our clients call this just before COMMIT, in a savepoint that they roll back. It gives a ticket only if they can tell how the commit ends.
  EXECUTE format(template, 'watched_ticket', 'freshet.commit_is_watchable(freshet.compiled())', ', freshet.require_watchable()', 'RETURN ticket;');
END
$do$;

-- The same for a client that does not know whether it will get one, and so ends its query with COMMIT and freshet.token.
-- It returns NULL in place of an error. It leaves word for freshet.token, which then gives nothing, or judges the commit's own synchronous_commit.
CREATE OR REPLACE FUNCTION freshet.try_ticket(VARIADIC keys text[] DEFAULT '{}') RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  ticket text;
BEGIN
  IF freshet.gives_tickets() THEN
    BEGIN
      ticket := freshet.watched_ticket(VARIADIC keys);
      RAISE SQLSTATE 'FR0T0';
    EXCEPTION WHEN OTHERS THEN
      NULL;
    END;
  END IF;
  PERFORM set_config('freshet.tried', concat(freshet.query_stamp(), CASE WHEN ticket IS NULL THEN current_setting('synchronous_commit') ELSE 'ticket' END), false);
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
