-- Whether a replica's replay is seen to wait between two records. All that the replica has shown then lies within its replay position.
-- The nodes' role cannot see that by itself. It is false unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.replay_rests() RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT freshet.check_caller('replay_rests');
  SELECT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup'
    AND wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream', 'RestoreCommand', 'RecoveryPause', 'RecoveryApplyDelay'))
$$;
