-- freshet.keys has the cached tables that exist, with their keys as they are now, so that a migration needs no new set-up.
-- A key's names are NULL while one of its columns is missing. A domain has the output function of its base type.
--
-- To replace the view locks it, which holds up tokens and probes until the commit. So one from before look-ups is replaced
-- only when there is a look-up, in a transaction of its own.
DO $$
DECLARE
  owner oid := (SELECT relowner FROM pg_class WHERE relname = 'keys' AND relnamespace = to_regnamespace('freshet'));
  alone boolean := coalesce(current_setting('freshet.setup', true), '') = '';
BEGIN
  IF NOT alone AND owner IS NOT NULL OR alone AND pg_has_role(owner, 'USAGE') IS NOT TRUE THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND refobjid = to_regproc('freshet.lookups')) THEN
    RETURN;
  ELSIF alone THEN
    SET LOCAL synchronous_commit = local; -- the lock lasts as long as a wait for a replica would
    SET LOCAL lock_timeout = '100ms';
  END IF;
  CREATE OR REPLACE FUNCTION freshet.lookups() RETURNS jsonb LANGUAGE sql IMMUTABLE RETURN '{}'::jsonb;
  GRANT EXECUTE ON FUNCTION freshet.lookups TO PUBLIC;
  FOR attempt IN 1..120 LOOP
    BEGIN
      CREATE OR REPLACE VIEW freshet.keys AS
        SELECT t.*, c.oid AS relation, k.names, k.kinds, CASE WHEN t.route_by IS NOT NULL THEN array_position(k.names, t.route_by)
          WHEN freshet.lookups() ? t.prefix THEN array_position(k.numbers, c.primary_key[1]) ELSE 1 END AS route
        FROM freshet.tables t,
          LATERAL (SELECT oid, (SELECT conkey FROM pg_constraint WHERE conrelid = pg_class.oid AND contype = 'p') AS primary_key
            FROM pg_class WHERE relname = t.name AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = t.schema) OFFSET 0) c
          LEFT JOIN LATERAL (
            SELECT array_agg(number) AS numbers, array_agg(attname) AS names,
              array_agg(CASE (SELECT proname FROM pg_proc WHERE oid = (SELECT typoutput FROM pg_type WHERE oid = atttypid))
                WHEN 'int8out' THEN 'integer' WHEN 'int4out' THEN 'integer' WHEN 'int2out' THEN 'integer'
                WHEN 'textout' THEN 'text' WHEN 'varcharout' THEN 'text' WHEN 'uuid_out' THEN 'uuid' WHEN 'enum_out' THEN 'enum'
                WHEN 'byteaout' THEN 'bytea' WHEN 'date_out' THEN 'date'
                WHEN 'timestamp_out' THEN 'timestamp' WHEN 'timestamptz_out' THEN 'timestamptz' END) AS kinds
            FROM unnest(CASE WHEN c.primary_key IS NULL OR NOT freshet.lookups() ? t.prefix THEN c.primary_key ELSE ARRAY(
                SELECT (SELECT attnum FROM pg_attribute WHERE attrelid = c.oid AND attname = listed::name AND attnum > 0)
                FROM jsonb_array_elements_text(freshet.lookups()->t.prefix->'key') listed) END) number,
              LATERAL (SELECT attname, atttypid FROM pg_attribute WHERE attrelid = c.oid AND attnum = number OFFSET 0) a
            HAVING count(*) >= coalesce(jsonb_array_length(freshet.lookups()->t.prefix->'key'), 0)) k ON true;
      RETURN;
    EXCEPTION WHEN lock_not_available THEN
      PERFORM pg_sleep(0.4);
    END;
  END LOOP;
  RAISE 'for a minute, freshet.keys was never free of transactions that last over 0.1 s; run this script again at a quieter time'
    USING ERRCODE = 'lock_not_available';
END
$$;
