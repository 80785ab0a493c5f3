-- A repeated set-up is nobody's word that this is the primary. An admission is not rolled back, so it comes last.
DO $$
DECLARE
  first boolean := current_setting('freshet.was_dormant')::boolean OR freshet.holds_writes() AND NOT current_setting('freshet.held_before')::boolean;
BEGIN
  PERFORM freshet.check_address(), freshet.list_badge(current_setting('freshet.setup')::jsonb->>'role');
  IF first OR freshet.holds_writes() AND NOT freshet.unadmitted() THEN
    PERFORM setval('freshet.guarded_from', (freshet.log_end() - '0/0')::bigint) WHERE first;
    PERFORM freshet.admit(), freshet.note_run();
  ELSIF NOT freshet.holds_writes() THEN
    PERFORM freshet.set_name_slot(NULL), freshet.note_run();
  END IF;
  PERFORM freshet.note_run() WHERE NOT freshet.notes_make_sense();
  PERFORM freshet.show_restore(freshet.cached_relations()) WHERE current_setting('freshet.was_garbled')::boolean;
  IF first AND freshet.holds_writes() THEN
    RAISE INFO 'after a failover, writes to cached tables will fail until a Freshet node reaches the new primary; see docs/interlock.md'
      USING DETAIL = CASE WHEN (current_setting('freshet.setup')::jsonb->'replicas')::integer = 0
        THEN 'A managed service has no callback to stand in for the nodes. If none runs then, start one, or run SELECT freshet.admit().'
        ELSE 'A callback of the failover manager can stand in for the nodes.' END;
    IF freshet.disk_mark() IS NULL THEN
      RAISE WARNING 'this role cannot leave a mark on the server''s disk, so a restart that raises the timeline, as under Patroni, will also wait for a node'
        USING DETAIL = 'So will any restart, if writers come only by a Unix socket or loopback.',
          HINT = 'Where that can happen, set the shard up as a superuser from the start, or use the callback.';
    END IF;
    IF freshet.place_id() = 0 AND freshet.replicas() > 0 AND NOT EXISTS (SELECT FROM freshet.name_slots()) THEN
      RAISE WARNING 'this role could not make the slot that tells this server from its replicas, so after a crash, writes will wait for a node'
        USING HINT = format('See that a slot is free, run ALTER ROLE %I REPLICATION, and run this script again.', current_user);
    END IF;
  END IF;
END
$$;
