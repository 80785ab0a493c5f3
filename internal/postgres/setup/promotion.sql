-- A time by which this primary had begun its timeline, as early as can be shown. Keepers tell by it a failover from a server that
-- was split off long ago. The history file takes a superuser. The WAL writer starts when recovery ends, and takes pg_read_all_stats.
-- Files and checkpoints are dated to the second.
CREATE OR REPLACE FUNCTION freshet.promoted_by() RETURNS timestamptz
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  written timestamptz;
BEGIN
  PERFORM freshet.check_caller('promoted_by');
  IF has_function_privilege('pg_stat_file(text, boolean)', 'EXECUTE') THEN
    written := (pg_stat_file(format('pg_wal/%s.history', upper(lpad(to_hex(freshet.wal_timeline()), 8, '0'))), true)).modification;
  END IF;
  RETURN least(clock_timestamp(), written + interval '1 s',
    (SELECT min(backend_start) FROM pg_stat_get_activity(NULL) WHERE backend_type = 'walwriter'),
    (SELECT checkpoint_time + interval '1 s' FROM pg_control_checkpoint() WHERE timeline_id = freshet.wal_timeline()));
END
$$;

-- Whether that time is the promotion's own, given where the timeline began. The WAL writer's is only if the server's last recovery ended there.
-- A date in the future shows that the clock has been set back, by any amount.
CREATE OR REPLACE FUNCTION freshet.dates_promotion(fork pg_lsn) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.check_caller('dates_promotion');
  IF has_function_privilege('pg_stat_file(text, boolean)', 'EXECUTE') THEN
    RETURN ((pg_stat_file(format('pg_wal/%s.history', upper(lpad(to_hex(freshet.wal_timeline()), 8, '0'))), true)).modification
      > clock_timestamp() + interval '1 s') IS NOT TRUE;
  END IF;
  RETURN pg_has_role('pg_read_all_stats', 'USAGE') AND (pg_last_wal_replay_lsn() <= fork) IS TRUE
    AND NOT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'walwriter' AND backend_start > clock_timestamp());
END
$$;
