-- A set-up that may read no file cannot see the host's name, and a snapshot has its source's port and slot. So it also goes by the
-- addresses at which writers reach the server. Any run may be a copy's, until a writer comes by a known one or a node admits it.

-- The last three, in 21 bits each.
CREATE SEQUENCE IF NOT EXISTS freshet.addresses MINVALUE 0;
-- When the server started that was last found to be in its place.
CREATE SEQUENCE IF NOT EXISTS freshet.in_place_since;
DROP SEQUENCE IF EXISTS freshet.set_up_at;

-- A digest of this session's, or 0 for one that any host may have. It is NULL if it is not needed.
CREATE OR REPLACE FUNCTION freshet.own_address() RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN CASE
    WHEN freshet.goes_by_files(freshet.admission()) THEN NULL
    WHEN (inet_server_addr() <<= ANY ('{127.0.0.0/8, 169.254.0.0/16, ::1, fe80::/10}')) IS NOT FALSE THEN 0
    ELSE ('x' || encode(sha256(inet_send(inet_server_addr())), 'hex'))::bit(19)::bigint << 2 | 2 END;

CREATE OR REPLACE FUNCTION freshet.each_address(known bigint) RETURNS bigint[] LANGUAGE sql IMMUTABLE
  RETURN ARRAY[known & 0x1FFFFF, known >> 21 & 0x1FFFFF, known >> 42];

-- Whether this session's address need not be recorded. It is a trigger's test, with the writer's rights.
CREATE OR REPLACE FUNCTION freshet.knows_address() RETURNS boolean LANGUAGE sql
  RETURN coalesce(freshet.own_address(), 0) = 0 OR has_sequence_privilege('freshet.addresses'::regclass, 'SELECT')
    AND (freshet.own_address() = ANY (freshet.each_address(pg_sequence_last_value('freshet.addresses')))) IS TRUE;

-- The bit of an admission's place, above the port, which says that the server may have moved. Every session then sees it as not admitted.
CREATE OR REPLACE FUNCTION freshet.moved_bit() RETURNS bigint LANGUAGE sql IMMUTABLE RETURN 0x40000::bigint << 20;

CREATE OR REPLACE FUNCTION freshet.may_have_moved(admission bigint) RETURNS boolean LANGUAGE sql IMMUTABLE
  RETURN NOT freshet.goes_by_files(admission) AND admission & freshet.moved_bit() <> 0;

-- An earlier set-up left no time. The one that replaces it does, before it ends.
CREATE OR REPLACE FUNCTION freshet.is_in_place() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(pg_sequence_last_value('freshet.in_place_since') = freshet.booted(), freshet.may_have_moved(pg_sequence_last_value('freshet.admitted')) IS NOT TRUE);
END
$$;

-- Suspends the admission until the server is found to be in its place, and from then on records writers' addresses.
-- If a slow session suspends it too late, the next writer comes here and undoes that.
CREATE OR REPLACE FUNCTION freshet.check_address() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT freshet.holds_writes() OR freshet.own_address() IS NULL THEN
    RETURN;
  ELSIF NOT freshet.is_in_place() THEN
    IF freshet.own_address() = 0 OR NOT freshet.knows_address() THEN
      PERFORM setval('freshet.admitted', admitted | freshet.moved_bit()) FROM pg_sequence_last_value('freshet.admitted') admitted
      WHERE NOT freshet.goes_by_files(admitted) AND NOT freshet.may_have_moved(admitted);
      RETURN;
    END IF;
    PERFORM setval('freshet.in_place_since', freshet.booted());
  END IF;
  PERFORM setval('freshet.admitted', admitted & ~freshet.moved_bit()) FROM pg_sequence_last_value('freshet.admitted') admitted WHERE freshet.may_have_moved(admitted);
  PERFORM setval('freshet.addresses', (coalesce(pg_sequence_last_value('freshet.addresses'), 0) & 0x3FFFFFFFFFF) << 21 | freshet.own_address())
  WHERE NOT freshet.knows_address();
END
$$;

-- An admission holds for this run. The addresses may be those of another host.
CREATE OR REPLACE FUNCTION freshet.admit_address() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM setval('freshet.addresses', 0) WHERE NOT freshet.is_in_place();
  PERFORM setval('freshet.in_place_since', freshet.booted());
END
$$;
