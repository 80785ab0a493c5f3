-- A role with TRIGGER or REFERENCES on one of the records, as from default privileges, can have its code run by whoever writes to them.
-- This removes such triggers and foreign keys before the script's first write, and keeps new ones off until it has taken those rights back.
-- The script makes its own triggers again if they were replaced.
DO $$
DECLARE
  records regclass[] := ARRAY(SELECT oid FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relkind = 'r' ORDER BY oid);
  sealed  regclass[] := '{freshet.released, freshet.shard}';
  altered regclass[] := '{freshet.tables, freshet.badge, freshet.ownership}';
  command text;
BEGIN
  -- Readers go on; a second run of this script, or a move, waits. The script's triggers would take the second lock.
  BEGIN
    EXECUTE format('LOCK %s IN EXCLUSIVE MODE; LOCK %s IN SHARE ROW EXCLUSIVE MODE', array_to_string(sealed, ', '), array_to_string(altered, ', '));
  EXCEPTION WHEN lock_not_available THEN
    RAISE 'another transaction has locked Freshet''s tables (%); run this script again when it has ended, or end it with pg_terminate_backend', coalesce((
      SELECT string_agg(DISTINCT coalesce('process ' || pid || ' of role ' || quote_ident(usename), 'a prepared one'), ', ') FROM pg_locks LEFT JOIN pg_stat_activity USING (pid)
      WHERE (relation = ANY (sealed) OR relation = ANY (altered) AND mode <> 'RowShareLock') AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
        AND granted AND mode NOT IN ('AccessShareLock', 'SIReadLock') AND pid IS DISTINCT FROM pg_backend_pid()), 'it has just ended')
      USING ERRCODE = 'lock_not_available';
  END;
  EXECUTE format('LOCK %s IN ROW EXCLUSIVE MODE', array_to_string(records, ', '));
  FOR command IN
    SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname) FROM pg_constraint WHERE confrelid = ANY (records) AND conparentid = 0
    UNION ALL
    SELECT format('DROP TRIGGER %I ON %s', tgname, tgrelid::regclass) FROM pg_trigger t
    WHERE tgrelid = ANY (records) AND NOT tgisinternal AND (
      EXISTS (SELECT FROM pg_depend, pg_identify_object(refclassid, refobjid, 0) used WHERE (classid, objid) = (t.tableoid, t.oid) AND used.schema <> 'freshet')
      -- Some of PostgreSQL's functions, and of Freshet's, run a query that they are given.
      OR EXISTS (SELECT FROM regexp_matches(tgqual::text, 'funcid ([0-9]+)', 'g') called JOIN pg_proc p ON p.oid = called[1]::oid
        WHERE provolatile <> 'i' AND proname NOT IN ('current_setting', 'passes')))
  LOOP
    RAISE WARNING 'Freshet''s tables may have only its own triggers, so the set-up runs: %', command;
    EXECUTE command;
  END LOOP;
END
$$;
