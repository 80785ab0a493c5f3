-- A set-up that may read no file cannot see the host's name, and a snapshot has its source's port and slot. So it also goes by the
-- address at which each run's first writer reached the server. A server can have one of each kind, so only those of a kind are compared.

-- 20 bits each for a loopback address, another of IPv4, and another of IPv6. Zero is unknown.
CREATE SEQUENCE IF NOT EXISTS freshet.addresses MINVALUE 0;

-- Where the address of this session's kind is in that. It is NULL over a Unix socket.
CREATE OR REPLACE FUNCTION freshet.address_shift() RETURNS integer LANGUAGE sql STABLE
  RETURN CASE WHEN inet_server_addr() << '127.0.0.0/8' THEN 0 WHEN family(inet_server_addr()) = 4 THEN 20 WHEN inet_server_addr() <> '::1' THEN 40 END;

CREATE OR REPLACE FUNCTION freshet.own_address() RETURNS bigint LANGUAGE sql STABLE
  RETURN (('x' || encode(sha256(inet_send(inet_server_addr())), 'hex'))::bit(20)::bigint | 1) << freshet.address_shift();

-- Takes the place out of the admission, if this run has begun at another address. Every session then sees a server that has moved.
CREATE OR REPLACE FUNCTION freshet.check_address() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  known bigint := coalesce(pg_sequence_last_value('freshet.addresses'), 0);
  last  bigint := known & (0xFFFFF::bigint << freshet.address_shift());
BEGIN
  IF freshet.is_noted() OR freshet.place_id() <> 0 THEN
    RETURN;
  ELSIF last = 0 THEN
    PERFORM setval('freshet.addresses', known | freshet.own_address());
  ELSIF last <> freshet.own_address() THEN
    PERFORM setval('freshet.admitted', pg_sequence_last_value('freshet.admitted') & ~(0xFFFFF::bigint << 20));
  END IF;
END
$$;
