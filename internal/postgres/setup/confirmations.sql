-- How far each receiver has confirmed this server's log, and whether commits pass it over, as they do one that is catching up.
-- The nodes' role cannot see that by itself. It is empty unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.confirmations() RETURNS TABLE (pid integer, flushed pg_lsn, passed_over boolean)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT pid, flush_lsn, flush_lsn IS NULL OR state NOT IN ('streaming', 'stopping') FROM pg_stat_get_wal_senders() WHERE state IS NOT NULL
$$;
GRANT EXECUTE ON FUNCTION freshet.confirmations() TO PUBLIC;

-- How often Linux has taken a process off its CPU, or NULL unless the process sleeps with no signal pending. One that is stopped does not sleep.
CREATE OR REPLACE FUNCTION freshet.sleep_count(pid integer) RETURNS text[] LANGUAGE sql
  RETURN regexp_match(pg_read_file('/proc/' || pid::text || '/status', 0, 65536, true),
    $re$\nState:\tS .*\nSigPnd:\t0+\nShdPnd:\t0+\n.*\nvoluntary_ctxt_switches:\t(\d+)\nnonvoluntary_ctxt_switches:\t(\d+)$re$);

-- Whether the checkpointer is seen to have read this session's synchronous_standby_names. It takes Linux, and a superuser's rights.
--  1. The postmaster sleeps, so it has passed the reload on to all its children, and not only to this one.
--  2. The checkpointer sleeps on its latch, which it does only with no reload left to do. Its wait event alone would be the same if it were stopped.
--  3. The files have not changed since this session read them. The checkpointer may have read them later.
CREATE OR REPLACE FUNCTION freshet.checkpointer_has_list() RETURNS boolean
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
  IF family[1] IS DISTINCT FROM pg_backend_pid() OR freshet.sleep_count(family[2]) IS NULL THEN
    RETURN false;
  END IF;
  checkpointer := (SELECT pid FROM pg_stat_get_activity(NULL) WHERE backend_type = 'checkpointer');
  sleeps := freshet.sleep_count(checkpointer);
  on_latch := EXISTS (SELECT FROM pg_stat_get_activity(checkpointer) WHERE wait_event IN ('CheckpointerMain', 'CheckpointWriteDelay'));
  IF (on_latch AND sleeps = freshet.sleep_count(checkpointer)) IS NOT TRUE THEN
    RETURN false;
  END IF;
  RETURN (SELECT source = 'command line' FROM pg_settings WHERE name = 'synchronous_standby_names') OR (
    WITH line AS MATERIALIZED (SELECT * FROM pg_file_settings)
    SELECT (SELECT setting <> '' FROM line WHERE lower(name) = 'synchronous_standby_names' ORDER BY seqno DESC LIMIT 1)
      AND bool_and((pg_stat_file(sourcefile)).modification <= pg_conf_load_time())
    FROM (SELECT DISTINCT sourcefile FROM line) file) IS TRUE;
EXCEPTION WHEN insufficient_privilege OR undefined_file THEN
  RETURN false;
END
$$;

-- Whether synchronous_standby_names is seen to have taken effect, so that a commit waits for a replica.
CREATE OR REPLACE FUNCTION freshet.commit_waits() RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
  RETURN EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'IPC' AND wait_event = 'SyncRep') OR freshet.checkpointer_has_list();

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
