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
