-- How far each receiver has confirmed this server's log, and whether commits pass it over, as they do one that is catching up.
-- The nodes' role cannot see that by itself. It is empty unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.confirmations() RETURNS TABLE (pid integer, flushed pg_lsn, passed_over boolean)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT pid, flush_lsn, flush_lsn IS NULL OR state NOT IN ('streaming', 'stopping') FROM pg_stat_get_wal_senders() WHERE state IS NOT NULL
$$;
GRANT EXECUTE ON FUNCTION freshet.confirmations() TO PUBLIC;

-- Whether some commit is waiting for a replica, which shows that synchronous_standby_names has taken effect.
CREATE OR REPLACE FUNCTION freshet.commit_waits() RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp
  RETURN EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE wait_event_type = 'IPC' AND wait_event = 'SyncRep');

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
