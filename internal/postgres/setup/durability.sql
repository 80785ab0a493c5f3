-- The connected standbys. A role without pg_read_all_stats sees no position, so to it every physical
-- stream is one, unless its name says otherwise. The list is as old as the transaction's view of the statistics.
CREATE OR REPLACE FUNCTION freshet.standbys() RETURNS TABLE (name text, flushed pg_lsn, hidden boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT lower(r.application_name COLLATE "C"), flush_lsn, r.state IS NULL
  FROM pg_catalog.pg_stat_replication r JOIN pg_catalog.pg_stat_activity a USING (pid)
  WHERE a.datid IS NULL AND (replay_lsn IS NOT NULL OR r.state IS NULL AND NOT starts_with(r.application_name, 'freshet:')
    AND r.application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal', 'barman_streaming_backup'))
$$;

-- How many standbys a move waits for, unless the session says otherwise. Those that are not members
-- count too, since nothing tells them apart, and one would otherwise stand in for a member that is down.
-- Under Patroni they change with no set-up, and each has a slot on the primary, also while it is down.
DO $$
DECLARE
  setup jsonb := current_setting('freshet.setup');
  slots CONSTANT text := $q$(SELECT nullif(count(*), 0)::integer FROM pg_catalog.pg_replication_slots WHERE slot_type = 'physical' AND NOT temporary
    AND slot_name !~ '^freshet_[0-9]+_directory_')$q$;
BEGIN
  PERFORM pg_stat_clear_snapshot();
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.replicas() RETURNS integer LANGUAGE sql RETURN coalesce(%s, %s)',
    CASE WHEN (setup->'patroni')::boolean THEN slots ELSE 'NULL' END,
    greatest((setup->'replicas')::integer, (SELECT count(*) FROM freshet.standbys())));
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.members() RETURNS text[] LANGUAGE sql RETURN %L::text[]',
    ARRAY(SELECT lower(jsonb_array_elements_text(setup->'members') COLLATE "C")));
END
$$;

-- The receivers of this server's log. A logical stream or a backup cannot be promoted, but can acknowledge a commit.
CREATE OR REPLACE FUNCTION freshet.receivers() RETURNS TABLE (flushed pg_lsn, synchronous boolean, promotable boolean)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN QUERY SELECT flush_lsn, sync_state IN ('sync', 'quorum'),
    replay_lsn IS NOT NULL AND NOT EXISTS (SELECT FROM pg_catalog.pg_get_replication_slots() WHERE active_pid = pid AND slot_type = 'logical')
  FROM pg_catalog.pg_stat_get_wal_senders();
END
$$;

-- How many standbys a commit waits for: "ANY 2 (a, b, c)" is two, and a plain list one. The commonest lists are spared the regular expression.
CREATE OR REPLACE FUNCTION freshet.awaited() RETURNS integer LANGUAGE sql STABLE
  RETURN coalesce(CASE WHEN current_setting('synchronous_standby_names') ^@ ANY ('{"ANY 1 (", "FIRST 1 ("}') THEN 1 END,
    substring(lower(current_setting('synchronous_standby_names') COLLATE "C") FROM '^\s*(?:any|first)?\s*([0-9]+)\s*[(]')::integer,
    (current_setting('synchronous_standby_names') <> '')::integer);

-- Whether the shard is declared with acks: quorum, and its settings bear that out, as the nodes check them.
CREATE OR REPLACE FUNCTION freshet.has_quorum() RETURNS boolean LANGUAGE sql STABLE
  RETURN (SELECT quorum FROM freshet.shard) AND freshet.awaited() > 0
    AND (SELECT reset_val IN ('on', 'remote_apply') FROM pg_settings WHERE name = 'synchronous_commit')
    AND freshet.members() @> ARRAY(SELECT coalesce(replace(name[1], '""', '"'), name[2]) FROM regexp_matches(
      regexp_replace(lower(current_setting('synchronous_standby_names') COLLATE "C"), '^\s*(?:any|first)?\s*[0-9]+\s*[(]', ''),
      '"((?:[^"]|"")*)"|([^\s,()"]+)', 'g') AS name);

-- Whether this session has found that commits wait for its synchronous_standby_names. The setting does not show that:
--  1. The list is empty, and a fast checkpoint begins.
--  2. The list is set, and every session and sender has it at once.
--  3. Commits go by a flag that only the checkpointer sets, which reads no settings until it has finished.
CREATE OR REPLACE FUNCTION freshet.knows_commits_wait() RETURNS boolean LANGUAGE sql STABLE
  RETURN (current_setting('freshet.commits_wait', true) = pg_conf_load_time()::text) IS TRUE;

-- Looks for evidence that commits from now on wait, and keeps it for the session until the next reload. Nodes go by the same evidence.
CREATE OR REPLACE FUNCTION freshet.learn_commits_wait() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF freshet.knows_commits_wait() THEN
    RETURN true;
  ELSIF freshet.commit_waits() THEN
    PERFORM set_config('freshet.commits_wait', pg_conf_load_time()::text, false);
  END IF;
  RETURN freshet.knows_commits_wait();
END
$$;

-- Waits until the synchronous standbys hold the log up to a position. A commit that returns does not show that: its wait
-- may have been cancelled, turned off by SET LOCAL, or ended by a setting that its session has yet to load.
CREATE OR REPLACE FUNCTION freshet.await_quorum(target pg_lsn) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  deadline timestamptz;
  needed   integer := freshet.awaited();
  holding  integer;
BEGIN
  LOOP
    PERFORM FROM freshet.receivers() WHERE synchronous AND promotable AND flushed >= target;
    GET DIAGNOSTICS holding := ROW_COUNT;
    EXIT WHEN FOUND AND holding >= needed;
    IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
      RAISE 'no token: the role that ran the set-up cannot see whether the replicas hold the log; run GRANT pg_read_all_stats TO %', quote_ident(current_user)
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF clock_timestamp() > deadline THEN
      RETURN false;
    ELSIF deadline IS NULL THEN
      -- There is time for it now. It spares the session's next tokens this wait.
      PERFORM freshet.learn_commits_wait();
      deadline := clock_timestamp() + interval '10 s';
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN true;
END
$$;

-- Where the last record ends. The insert position skips the header of a page or a file that has no record yet.
CREATE OR REPLACE FUNCTION freshet.log_end() RETURNS pg_lsn
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  inserted pg_lsn  := pg_current_wal_insert_lsn();
  place    integer := (pg_walfile_name_offset(inserted)).file_offset;
BEGIN
  RETURN inserted - CASE WHEN place = 40 THEN 40 WHEN place % current_setting('wal_block_size')::integer = 24 THEN 24 ELSE 0 END;
END
$$;

-- Waits until the commits so far are on this server's disk, also those with synchronous_commit off. It takes no transaction id.
CREATE OR REPLACE FUNCTION freshet.await_disk() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  target  pg_lsn      := freshet.log_end();
  began   timestamptz := clock_timestamp();
  page    integer     := current_setting('wal_block_size');
  filled  pg_lsn      := target + (page - (target - '0/0') % page) % page;  -- the end of the target's page
  woken   boolean     := false;
BEGIN
  WHILE pg_current_wal_flush_lsn() < target LOOP
    -- The log's end may be no commit, which nothing flushes on a quiet server.
    IF clock_timestamp() < began + interval '5 ms' THEN
      NULL;
    ELSIF current_setting('server_version_num')::integer >= 170000 THEN
      PERFORM pg_logical_emit_message(false, 'freshet', '', true);
      CONTINUE;
    -- Before that version only the WAL writer can be made to. It flushes every full page, and when idle looks every 25 rounds.
    ELSIF pg_current_wal_insert_lsn() < filled THEN
      PERFORM pg_logical_emit_message(false, 'freshet', repeat(' ', (filled - target)::integer));
    ELSIF NOT woken AND clock_timestamp() > began + current_setting('wal_writer_delay')::interval AND has_function_privilege('pg_log_standby_snapshot()', 'EXECUTE') THEN
      woken := pg_log_standby_snapshot() IS NOT NULL; -- which ends its idleness
    ELSIF clock_timestamp() > began + interval '10 s' + 25 * current_setting('wal_writer_delay')::interval THEN
      RAISE 'the WAL writer has not flushed the log, so a crash could undo the commit; call again when it has'
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
END
$$;

-- The replicas that may be promoted, if the session names them. The shard does not know who is marked out.
CREATE OR REPLACE FUNCTION freshet.in_service() RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT DISTINCT lower(btrim(name) COLLATE "C")
    FROM string_to_table(current_setting('freshet.in_service', true), ',') name WHERE btrim(name) <> '');

DROP SEQUENCE IF EXISTS freshet.flusher CASCADE;
DROP FUNCTION IF EXISTS freshet.flush_log, freshet.quorum_keeps_release CASCADE;

-- Waits until no promotion could lose what has been committed so far, durably or not. A quorum is not enough, since a member that is marked out may be part of it.
-- Returns whether there is a replica, whose promotion could then lose this transaction. No setting rules that out:
-- while the commit waits, a subscriber may answer in a standby's place, or the list of standbys be emptied.
CREATE OR REPLACE FUNCTION freshet.await_replicas() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  target   pg_lsn      := freshet.log_end();
  deadline timestamptz := clock_timestamp() + interval '10 s';
  named    text[]      := freshet.in_service();
  expected integer     := coalesce(nullif(cardinality(named), 0), nullif(current_setting('freshet.replicas', true), '')::integer, freshet.replicas());
  remedy   CONSTANT text := 'SET freshet.in_service to the application_name of every replica that may be promoted, with commas between.';
  holding  integer;
  needed   integer;
  blind    boolean;
  lacking  text;
BEGIN
  IF 'walreceiver' = ANY (named) THEN
    RAISE 'any standby may be called walreceiver; give each its own application_name in primary_conninfo'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF named = '{}' AND expected <> 0 AND expected < freshet.replicas() THEN
    RAISE 'freshet.replicas does not say which % of the % replicas count, so one that is marked out could answer for another', expected, freshet.replicas()
      USING ERRCODE = 'object_not_in_prerequisite_state', HINT = remedy;
  END IF;
  LOOP
    PERFORM pg_stat_clear_snapshot();
    SELECT count(*) FILTER (WHERE promotable AND flushed >= target), greatest(count(*) FILTER (WHERE promotable AND named = '{}'), expected)
      INTO holding, needed FROM freshet.receivers();
    -- Under a quorum the members are known by name, so no other standby can stand in for one.
    IF named = '{}' AND expected <> 0 AND freshet.has_quorum() THEN
      holding := least(holding, needed - (cardinality(freshet.members()) - 1)
        + (SELECT count(DISTINCT name) FROM freshet.standbys() WHERE flushed >= target AND name = ANY (freshet.members())));
    END IF;
    blind := EXISTS (SELECT FROM freshet.standbys() WHERE hidden);
    lacking := (SELECT min(n) FROM unnest(named) n WHERE n NOT IN (SELECT name FROM freshet.standbys() WHERE flushed >= target));
    IF holding >= needed AND NOT blind AND lacking IS NULL THEN
      RETURN needed > 0;
    ELSIF pg_current_wal_flush_lsn() < target THEN
      PERFORM freshet.await_disk(); -- Only flushed log is sent.
      deadline := clock_timestamp() + interval '10 s';
    ELSIF clock_timestamp() <= deadline THEN
      PERFORM pg_sleep(0.005);
    ELSIF blind THEN
      RAISE 'this role cannot see whether the standbys hold this shard''s log; call again after GRANT pg_read_all_stats TO %', quote_ident(current_user)
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF lacking IS NOT NULL THEN
      RAISE 'no standby with the application_name % holds this shard''s log, so a failover could undo the move; call again when it does', lacking
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSE
      RAISE 'only % of % replicas hold this shard''s log, so a failover could undo the move; call again when they all do', holding, needed
        USING ERRCODE = 'object_not_in_prerequisite_state',
          HINT = 'If one is marked out or will not be promoted, ' || remedy || ' If none may be, SET freshet.replicas = 0.';
    END IF;
  END LOOP;
END
$$;
