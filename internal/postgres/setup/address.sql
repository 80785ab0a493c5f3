-- A set-up that may read no file cannot see the host's name, and a snapshot has its source's port and slot. So it also goes by the
-- addresses at which writers reach the server. A run that began with a recovery, and whose first writer comes by a new one, has moved.

-- The last three, in 21 bits each.
CREATE SEQUENCE IF NOT EXISTS freshet.addresses MINVALUE 0;

-- A digest of this session's, above 2 bits for its kind: loopback, other IPv4 or other IPv6. It is NULL if it tells nothing, or is not needed.
CREATE OR REPLACE FUNCTION freshet.own_address() RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN ('x' || encode(sha256(inet_send(inet_server_addr())), 'hex'))::bit(19)::bigint << 2 | CASE WHEN freshet.goes_by_files(freshet.admission()) THEN NULL
    WHEN inet_server_addr() << '127.0.0.0/8' THEN 1 WHEN family(inet_server_addr()) = 4 THEN 2 WHEN inet_server_addr() <> '::1' THEN 3 END;

CREATE OR REPLACE FUNCTION freshet.each_address(known bigint) RETURNS bigint[] LANGUAGE sql IMMUTABLE
  RETURN ARRAY[known & 0x1FFFFF, known >> 21 & 0x1FFFFF, known >> 42];

-- A trigger's test, with the writer's rights.
CREATE OR REPLACE FUNCTION freshet.knows_address() RETURNS boolean LANGUAGE sql
  RETURN freshet.own_address() IS NULL OR has_sequence_privilege('freshet.addresses'::regclass, 'SELECT')
    AND (freshet.own_address() = ANY (freshet.each_address(pg_sequence_last_value('freshet.addresses')))) IS TRUE;

-- Records this session's address. If a run begins with it, and only others of its kind are known, that takes the place out of the admission.
-- Every session then sees a server that has moved.
CREATE OR REPLACE FUNCTION freshet.check_address() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  known bigint := coalesce(pg_sequence_last_value('freshet.addresses'), 0);
BEGIN
  IF NOT freshet.holds_writes() OR freshet.knows_address() THEN
    RETURN;
  ELSIF pg_sequence_last_value('freshet.noted') IS DISTINCT FROM freshet.run_key() AND NOT freshet.stayed_primary()
      AND EXISTS (SELECT FROM unnest(freshet.each_address(known)) other WHERE other & 3 = freshet.own_address() & 3) THEN
    PERFORM setval('freshet.admitted', pg_sequence_last_value('freshet.admitted') & ~(0xFFFFF::bigint << 20));
    known := 0;
  END IF;
  PERFORM setval('freshet.addresses', (known & 0x3FFFFFFFFFF) << 21 | freshet.own_address());
END
$$;

-- An admission that comes before the run's first writer holds for whatever address that one shows.
CREATE OR REPLACE FUNCTION freshet.admit_address() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval('freshet.addresses', 0) WHERE pg_sequence_last_value('freshet.noted') IS DISTINCT FROM freshet.run_key();
END
$$;
