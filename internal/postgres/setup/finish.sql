-- Whatever the default privileges are, every role may use the functions that change nothing, or only by its own rights.
-- Each change of ownership goes through begin_move.
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA freshet TO PUBLIC;
REVOKE ALL ON FUNCTION freshet.begin_move, freshet.flush_log, freshet.compile_buckets, freshet.follow_ownership, freshet.release, freshet.take,
  freshet.admit, freshet.grant_reads, freshet.publish, freshet.follow_ddl FROM PUBLIC;
DO $$
DECLARE
  mover regrole;
BEGIN
  FOR mover IN SELECT grantee FROM pg_proc, aclexplode(proacl) WHERE oid = 'freshet.begin_move'::regproc LOOP
    EXECUTE format('GRANT EXECUTE ON FUNCTION freshet.flush_log, freshet.compile_buckets TO %s', mover);
  END LOOP;

  -- A repeated set-up is nobody's word that this is the primary. An admission is not rolled back, so it comes last.
  IF current_setting('freshet.was_dormant')::boolean OR freshet.holds_writes() AND NOT current_setting('freshet.held_before')::boolean THEN
    PERFORM freshet.admit();
  END IF;
END
$$;
