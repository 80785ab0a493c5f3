-- What a primary can say of its own past, so that package rollout needs no node to know that a token is kept.
--
-- A session's token is about to name this run, which may never write. So the run is noted now, unless it may not be.
CREATE OR REPLACE FUNCTION freshet.history() RETURNS json
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  began    timestamptz := pg_postmaster_start_time();
  restored bigint := freshet.table_restored();
BEGIN
  IF pg_sequence_last_value('freshet.noted') IS DISTINCT FROM freshet.run_key() AND pg_current_xact_id_if_assigned() IS NULL
      AND freshet.may_note_reach() AND freshet.knows_address() THEN
    BEGIN
      PERFORM set_config('synchronous_commit', 'local', true), freshet.note_run();
    EXCEPTION WHEN OTHERS THEN
      NULL; -- A server that can make no note may still be read.
    END;
  END IF;
  IF pg_last_wal_replay_lsn() IS NOT NULL THEN
    began := greatest(began, freshet.promoted_by());
  END IF;
  -- With no event trigger, the restore of a table has no position until the table is published again.
  IF NOT freshet.follows_ddl() AND EXISTS (
      SELECT FROM (SELECT relation FROM freshet.keys JOIN pg_trigger ON tgrelid = relation AND tgname = 'freshet_insert'
        EXCEPT SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = 'freshet' OFFSET 0) unlisted
      WHERE freshet.unpublishable(relation) IS NULL) THEN
    restored := -1;
  ELSIF NOT freshet.follows_ddl() AND EXISTS (
      SELECT FROM pg_description JOIN pg_constraint c ON (objoid, classoid) = (c.oid, c.tableoid) JOIN pg_class t ON t.oid = conrelid, freshet.birthmark_start(relnamespace, relname) start
      WHERE description ^@ start AND description <> concat(start, conrelid) AND pg_has_role(relowner, 'USAGE')
        AND coalesce(pg_partition_root(conrelid), conrelid) IN (SELECT relation FROM freshet.keys)) THEN
    restored := -1;
  END IF;
  RETURN json_build_object('Notes', freshet.runs(), 'Restored', greatest(restored, 0), 'Restoring', restored < 0, 'Mark', freshet.restore_mark(),
    'Unadmitted', freshet.unadmitted(), 'Recovered', pg_last_wal_replay_lsn() IS NOT NULL, 'Age', (extract(epoch FROM clock_timestamp() - began) * 1e9)::bigint);
END
$$;

-- The timeline that a replica is streaming, so it has replayed nothing of a later one. It is null if the set-up's role may not read statistics.
CREATE OR REPLACE FUNCTION freshet.followed_timeline() RETURNS bigint
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT received_tli FROM pg_stat_get_wal_receiver() WHERE status = 'streaming'
$$;
