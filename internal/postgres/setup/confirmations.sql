-- How far each receiver has confirmed this server's log, and whether commits pass it over, as they do one that is catching up.
-- The nodes' role cannot see that by itself. It is empty unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.confirmations() RETURNS TABLE (pid integer, flushed pg_lsn, passed_over boolean)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT freshet.check_caller('confirmations');
  SELECT pid, flush_lsn, flush_lsn IS NULL OR state NOT IN ('streaming', 'stopping') FROM pg_stat_get_wal_senders() WHERE state IS NOT NULL
$$;

-- The application_name by which this replica follows another server. It is NULL unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.receiver_name() RETURNS text
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT freshet.check_caller('receiver_name');
  SELECT coalesce(substring(conninfo FROM ' application_name=(.*) fallback_application_name='),
    substring(conninfo FROM ' fallback_application_name=(.*?) [a-z_]+=')) FROM pg_stat_get_wal_receiver()
$$;

-- How often Linux has taken a process off its CPU, or NULL unless the process sleeps with no signal pending. One that is stopped does not sleep.
CREATE OR REPLACE FUNCTION freshet.sleep_count(pid integer) RETURNS text[] LANGUAGE sql
  RETURN regexp_match(pg_read_file('/proc/' || pid::text || '/status', 0, 65536, true),
    $re$\nState:\tS .*\nSigPnd:\t0+\nShdPnd:\t0+\n.*\nvoluntary_ctxt_switches:\t(\d+)\nnonvoluntary_ctxt_switches:\t(\d+)$re$);

-- Whether the checkpointer is seen to have finished this session's last reload. It takes Linux, and a superuser's rights.
--  1. The postmaster sleeps, so it has passed the reload on to all its children, and not only to this one.
--  2. The checkpointer sleeps on its latch, which it does only with no reload left to do. Its wait event alone would be the same if it were stopped.
CREATE OR REPLACE FUNCTION freshet.checkpointer_rests(with_postmaster boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  family       integer[];  -- this process and the postmaster
  checkpointer integer;
  sleeps       text[];
  on_latch     boolean;
BEGIN
  -- At those levels the postmaster logs each signal, and so can sleep between two.
  IF NOT has_function_privilege('pg_read_file(text, bigint, bigint, boolean)', 'EXECUTE') OR current_setting('log_min_messages') ~ 'debug[3-5]' THEN
    RETURN false;
  END IF;
  family := regexp_match(pg_read_file('/proc/self/status', 0, 65536, true), $re$\nPid:\t(\d+)\nPPid:\t(\d+)$re$);
  IF family[1] IS DISTINCT FROM pg_backend_pid() OR (with_postmaster AND freshet.sleep_count(family[2]) IS NULL) THEN
    RETURN false;
  END IF;
  checkpointer := (SELECT pid FROM pg_stat_get_activity(NULL) WHERE backend_type = 'checkpointer');
  sleeps := freshet.sleep_count(checkpointer);
  on_latch := EXISTS (SELECT FROM pg_stat_get_activity(checkpointer) WHERE wait_event IN ('CheckpointerMain', 'CheckpointWriteDelay'));
  RETURN (on_latch AND sleeps = freshet.sleep_count(checkpointer)) IS TRUE;
EXCEPTION WHEN insufficient_privilege OR undefined_file THEN
  RETURN false;
END
$$;

-- The little-endian integer at an offset.
CREATE OR REPLACE FUNCTION freshet.integer_at(bytes bytea, start integer) RETURNS integer LANGUAGE sql IMMUTABLE
  RETURN get_byte(bytes, start) | (get_byte(bytes, start + 1) << 8) | (get_byte(bytes, start + 2) << 16) | (get_byte(bytes, start + 3) << 24);

-- The flag that commits go by, or NULL if it cannot be read. No query shows it, so this reads WalSndCtl->sync_standbys_status
-- in the session's own view of shared memory. It takes Linux, a superuser's rights, and a major version whose layout is known.
-- The pids of the postmaster and the senders must be where that layout has them. A wrong address gives an error, not a crash.
-- With debug_print_plan, which any role may set, the plans would show a caller the addresses and the bytes.
CREATE OR REPLACE FUNCTION freshet.wait_flag() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
DECLARE
  major        CONSTANT integer := current_setting('server_version_num')::integer / 10000;
  creator_at   CONSTANT integer := 4;  -- in PGShmemHeader
  status_at    CONSTANT integer := 72; -- in WalSndCtlData, as is the next
  senders_at   CONSTANT integer := CASE WHEN major = 16 THEN 104 WHEN major IN (17, 18) THEN 112 END;
  without_list CONSTANT integer := 1;  -- SYNC_STANDBY_INIT
  with_list    CONSTANT integer := 3;  -- and SYNC_STANDBY_DEFINED
  postmaster   integer;
  segment      bigint;
  control      bytea;
  pids         integer[];
BEGIN
  IF senders_at IS NULL OR version() !~ '64-bit' THEN
    RETURN NULL;
  END IF;
  postmaster := substring(pg_read_file('/proc/self/status') FROM $re$\nPPid:\t(\d+)$re$);
  segment := '0x' || substring(encode(pg_read_binary_file('/proc/self/maps'), 'escape') FROM $re$(?n)^(\w+)-\w+ rw-s .* /(?:dev/zero|anon_hugepage)$re$);
  IF freshet.integer_at(pg_read_binary_file('/proc/self/mem', segment, creator_at + 4), creator_at) IS DISTINCT FROM postmaster THEN
    RETURN NULL;
  END IF;
  control := (SELECT pg_read_binary_file('/proc/self/mem', segment + off, size) FROM pg_shmem_allocations WHERE name = 'Wal Sender Ctl');
  pids := ARRAY(SELECT freshet.integer_at(control, start)
    FROM generate_series(senders_at, length(control) - 1, (length(control) - senders_at) / current_setting('max_wal_senders')::integer) start);
  IF (pids @> (SELECT array_agg(pid) FROM pg_stat_get_wal_senders())) IS NOT TRUE THEN
    RETURN NULL;
  END IF;
  RETURN CASE get_byte(control, status_at) WHEN with_list THEN true WHEN without_list THEN false END;
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END
$$;

-- A count that rises each time the checkpointer reports its work.
CREATE OR REPLACE FUNCTION freshet.checkpointer_work() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET stats_fetch_consistency = none AS $$
BEGIN
  IF current_setting('server_version_num')::integer >= 170000 THEN
    RETURN (SELECT num_timed + num_requested + buffers_written FROM pg_stat_checkpointer);
  END IF;
  RETURN (SELECT checkpoints_timed + checkpoints_req + buffers_checkpoint FROM pg_stat_bgwriter);
END
$$;

-- Watches the checkpointer, from one call to the next, for two steps after this session's last reload. It looks for a reload just before
-- each report, so it has taken this one once it has reported twice, or has reported and has begun a checkpoint past where the log then ended.
-- The result is NULL until then, and afterwards the first transaction id that was given out later.
CREATE OR REPLACE FUNCTION freshet.first_xid_after_reload() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  reload  numeric := extract(epoch FROM pg_conf_load_time()); -- only a name: a clock can be set back
  seen    jsonb   := nullif(current_setting('freshet.since_reload', true), '');
  work    bigint;
  steps   integer;
BEGIN
  IF (seen->'reload')::numeric IS DISTINCT FROM reload THEN
    seen := jsonb_build_object('reload', reload, 'reports', 0,
      'position', CASE WHEN NOT pg_is_in_recovery() THEN pg_current_wal_insert_lsn() END);
  ELSIF seen ? 'xid' THEN
    RETURN seen->'xid';
  END IF;
  work := freshet.checkpointer_work();
  steps := (seen->'reports')::integer + (work > (seen->'work')::bigint IS TRUE)::integer;
  seen := seen || jsonb_build_object('work', work, 'reports', steps);
  IF has_function_privilege('pg_control_checkpoint()', 'EXECUTE') THEN
    steps := steps + (SELECT count(*) FROM pg_control_checkpoint() WHERE redo_lsn > (seen->>'position')::pg_lsn);
  END IF;
  -- The next id is as old as this transaction's first look at it, so only a later call reads it.
  IF seen ? 'taken' THEN
    seen := seen || jsonb_build_object('xid', (SELECT x::text::bigint + age(x::xid) FROM pg_snapshot_xmax(pg_current_snapshot()) x));
  ELSIF steps >= 2 THEN
    seen := seen || '{"taken": true}';
  END IF;
  PERFORM set_config('freshet.since_reload', seen::text, false);
  RETURN seen->'xid';
END
$$;

-- Whether synchronous_standby_names is seen to have taken effect, so that commits wait for a replica until the next reload.
-- The checkpointer must have finished the last one, and have found a list. Neither shows the other:
--  1. Sessions reload, and have a list. The checkpointer is slow, and commits still wait by the list before.
--  2. ALTER SYSTEM empties the list, with no reload. The checkpointer reads that, and commits stop waiting.
--  3. ALTER SYSTEM puts the list back, and a checkpoint runs.
CREATE OR REPLACE FUNCTION freshet.commit_waits() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- A server reads its settings just before its start. So does a reload seem to, if the clock has been set back to those seconds.
  unreloaded boolean := pg_postmaster_start_time() - pg_conf_load_time() BETWEEN '0' AND '5 s';
  later      bigint;
BEGIN
  IF NOT freshet.may_call('commit_waits') THEN
    RETURN false; -- A token comes here too, and goes without.
  ELSIF unreloaded AND freshet.wait_flag() IS NULL THEN
    RETURN true; -- This server shows nothing better until its first checkpoint.
  END IF;
  later := freshet.first_xid_after_reload();
  IF later IS NULL AND NOT freshet.checkpointer_rests(NOT unreloaded) THEN
    RETURN false;
  END IF;
  -- An earlier commit may have been let go, and have yet to wake.
  RETURN coalesce(freshet.wait_flag(), EXISTS (SELECT FROM pg_stat_get_activity(NULL)
    WHERE wait_event_type = 'IPC' AND wait_event = 'SyncRep' AND age(backend_xid) <= age(later::text::xid8::xid)));
END
$$;

-- The backends that are seen not to be between logging a commit in this database and showing it. Zero stands for all prepared transactions.
-- No commit waits there for its client's input, a lock or a table's page. A backend that waits for nothing may have stalled anywhere.
-- Unless its owner has pg_read_all_stats, it sees the waits only of that role's sessions.
CREATE OR REPLACE FUNCTION freshet.not_committing() RETURNS SETOF integer
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  WITH backend AS (
    SELECT pid, datid IS DISTINCT FROM (SELECT oid FROM pg_database WHERE datname = current_database()) OR pid = pg_backend_pid() OR wait_event = 'ClientRead' AS apart,
      wait_event_type = 'Lock' OR wait_event ~ '^(PgSleep$|VacuumDelay$|AioIoCompletion$|DataFile|Buf[Ff]ile)' AS working,
      -- It is not running COMMIT PREPARED, which drops files before it lets go. A subscription's worker does that with no query, and a long query is cut short.
      backend_type IN ('client backend', 'walsender', 'autovacuum worker', 'parallel worker') AND state <> 'disabled' AND query !~* '\mprepared\M'
        AND octet_length(query) < pg_size_bytes(current_setting('track_activity_query_size')) - 4 AS plain
    FROM pg_stat_get_activity(NULL))
  SELECT pid FROM backend WHERE apart OR working
  UNION ALL
  SELECT 0 WHERE NOT EXISTS (SELECT FROM backend WHERE (apart OR plain) IS NOT TRUE)
$$;
