-- A set-up that may read no file cannot see the host's name, and a snapshot has its source's port and slot. So it also goes by the
-- addresses at which writers reach the server. A run whose first writer comes by a new one may be a copy's, however the last run ended.

-- The writers' last three, in 21 bits each.
CREATE SEQUENCE IF NOT EXISTS freshet.addresses MINVALUE 0;
-- That of the last set-up, which often comes another way than the writers will.
CREATE SEQUENCE IF NOT EXISTS freshet.set_up_at MINVALUE 0;

-- A digest of this session's, above 2 bits for its kind: none as on a Unix socket, loopback, other IPv4 or other IPv6. It is NULL if it is not needed.
CREATE OR REPLACE FUNCTION freshet.own_address() RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN ('x' || encode(sha256(coalesce(inet_send(inet_server_addr()), '')), 'hex'))::bit(19)::bigint << 2 | CASE
    WHEN freshet.goes_by_files(freshet.admission()) THEN NULL
    WHEN inet_server_addr() IS NULL THEN 0
    WHEN inet_server_addr() << '127.0.0.0/8' OR inet_server_addr() = '::1' THEN 1
    WHEN family(inet_server_addr()) = 4 THEN 2 ELSE 3 END;

-- How much an address says of its host. Every host has the first two kinds.
CREATE OR REPLACE FUNCTION freshet.address_weight(address bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN least(coalesce(address, 0) & 3, 2);

CREATE OR REPLACE FUNCTION freshet.each_address(known bigint) RETURNS bigint[] LANGUAGE sql IMMUTABLE
  RETURN ARRAY[known & 0x1FFFFF, known >> 21 & 0x1FFFFF, known >> 42];

-- A trigger's test, with the writer's rights.
CREATE OR REPLACE FUNCTION freshet.knows_address() RETURNS boolean LANGUAGE sql
  RETURN freshet.own_address() IS NULL OR has_sequence_privilege('freshet.addresses'::regclass, 'SELECT')
    AND (freshet.own_address() = ANY (freshet.each_address(pg_sequence_last_value('freshet.addresses')))) IS TRUE;

-- The bit of an admission's place, above the port, which says that the server may have moved. Every session then sees it as not admitted.
CREATE OR REPLACE FUNCTION freshet.moved_bit() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 0x40000::bigint << 20;

CREATE OR REPLACE FUNCTION freshet.may_have_moved(admission bigint) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN NOT freshet.goes_by_files(admission) AND admission & freshet.moved_bit() <> 0;

-- Records a writer's address, unless a run begins with a new one. That suspends the admission, until a node
-- renews it or a writer comes by one of the weightiest addresses that are known.
CREATE OR REPLACE FUNCTION freshet.check_address() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- A session suspends the admission before it notes the run, so they are read in the other order.
  begun    boolean  := pg_sequence_last_value('freshet.noted') IS NOT DISTINCT FROM freshet.run_key();
  admitted bigint   := pg_sequence_last_value('freshet.admitted');
  own      bigint   := freshet.own_address();
  writers  bigint   := coalesce(pg_sequence_last_value('freshet.addresses'), 0);
  known    bigint[] := freshet.each_address(writers) || coalesce(pg_sequence_last_value('freshet.set_up_at'), 0);
  weight   bigint   := (SELECT max(freshet.address_weight(other)) FROM unnest(known) other);
BEGIN
  IF NOT freshet.holds_writes() OR own IS NULL THEN
    RETURN;
  ELSIF own = ANY (known) AND freshet.address_weight(own) = weight THEN
    PERFORM setval('freshet.admitted', admitted & ~freshet.moved_bit()) WHERE freshet.may_have_moved(admitted);
  ELSIF freshet.may_have_moved(admitted) OR freshet.knows_address() THEN
    RETURN;
  ELSIF NOT begun AND NOT freshet.goes_by_files(admitted) AND (writers <> 0 OR weight >= greatest(freshet.address_weight(own), 1)) THEN
    PERFORM setval('freshet.admitted', admitted | freshet.moved_bit());
    RETURN;
  END IF;
  PERFORM setval('freshet.addresses', (writers & 0x3FFFFFFFFFF) << 21 | own)
  WHERE NOT freshet.knows_address() AND (current_setting('freshet.setup', true) <> '') IS NOT TRUE;
END
$$;

-- An admission that comes before the run's first write holds for whatever address that shows.
CREATE OR REPLACE FUNCTION freshet.admit_address() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval('freshet.addresses', 0), setval('freshet.set_up_at', 0)
  WHERE pg_sequence_last_value('freshet.noted') IS DISTINCT FROM freshet.run_key() OR freshet.may_have_moved(pg_sequence_last_value('freshet.admitted'));
END
$$;
