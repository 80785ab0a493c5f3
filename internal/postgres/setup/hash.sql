-- The hash functions that routing can name. Each returns the bits of an unsigned number.
CREATE OR REPLACE FUNCTION freshet.crc32(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  nibbles CONSTANT bigint[] := '[0:15]={0x00000000, 0x1DB71064, 0x3B6E20C8, 0x26D930AC, 0x76DC4190, 0x6B6B51F4, 0x4DB26158, 0x5005713C,
    0xEDB88320, 0xF00F9344, 0xD6D6A3E8, 0xCB61B38C, 0x9B64C2B0, 0x86D3D2D4, 0xA00AE278, 0xBDBDF21C}';
  h bigint := 0xFFFFFFFF;
BEGIN
  FOR i IN 0 .. length(data) - 1 LOOP
    h := (h >> 4) # nibbles[(h # get_byte(data, i)) & 15];
    h := (h >> 4) # nibbles[(h # (get_byte(data, i) >> 4)) & 15];
  END LOOP;
  RETURN h # 0xFFFFFFFF;
END
$$;

CREATE OR REPLACE FUNCTION freshet.fnv1a(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  h bigint := 0x811C9DC5;
BEGIN
  FOR i IN 0 .. length(data) - 1 LOOP
    h := ((h # get_byte(data, i)) * 0x01000193) & 0xFFFFFFFF;
  END LOOP;
  RETURN h;
END
$$;

-- A bigint's product may not overflow, so this works in halves. The prime is 2^40 + 0x1B3.
CREATE OR REPLACE FUNCTION freshet.fnv1a64(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  high bigint := 0xCBF29CE4;
  low  bigint := 0x84222325;
BEGIN
  FOR i IN 0 .. length(data) - 1 LOOP
    low  := low # get_byte(data, i);
    high := (high * 0x1B3 + (low << 8) + ((low * 0x1B3) >> 32)) & 0xFFFFFFFF;
    low  := (low * 0x1B3) & 0xFFFFFFFF;
  END LOOP;
  RETURN (high << 32) | low;
END
$$;

-- Up to eight bytes, as a little-endian number.
CREATE OR REPLACE FUNCTION freshet.word(data bytea, start integer, bytes integer) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  word bigint := 0;
BEGIN
  FOR i IN REVERSE least(start + bytes, length(data)) - 1 .. start LOOP
    word := (word << 8) | get_byte(data, i);
  END LOOP;
  RETURN word;
END
$$;

-- Factors above 2^31 are written less 2^32, which keeps the product's low half and fits a bigint.
CREATE OR REPLACE FUNCTION freshet.murmur3(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  h bigint := 0;
  k bigint;
BEGIN
  FOR i IN 0 .. length(data) - 1 BY 4 LOOP
    k := (freshet.word(data, i, 4) * (0xCC9E2D51 - 0x100000000)) & 0xFFFFFFFF;
    h := h # (((((k << 15) | (k >> 17)) & 0xFFFFFFFF) * 0x1B873593) & 0xFFFFFFFF);
    IF i + 4 <= length(data) THEN
      h := (((h << 13) | (h >> 19)) * 5 + 0xE6546B64) & 0xFFFFFFFF;
    END IF;
  END LOOP;
  h := h # length(data);
  h := ((h # (h >> 16)) * (0x85EBCA6B - 0x100000000)) & 0xFFFFFFFF;
  h := ((h # (h >> 13)) * (0xC2B2AE35 - 0x100000000)) & 0xFFFFFFFF;
  RETURN h # (h >> 16);
END
$$;

-- The low 64 bits of a number, and a rotation of them.
CREATE OR REPLACE FUNCTION freshet.wrap(n numeric) RETURNS bigint LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN (n % 0x10000000000000000 + 0x18000000000000000) % 0x10000000000000000 - 0x8000000000000000;
CREATE OR REPLACE FUNCTION freshet.rotate(n bigint, bits integer) RETURNS bigint LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN (n << bits) | ((n >> (64 - bits)) & ((1::bigint << bits) - 1));

CREATE OR REPLACE FUNCTION freshet.xxhash64(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  p1 CONSTANT numeric := 0x9E3779B185EBCA87;
  p2 CONSTANT numeric := 0xC2B2AE3D27D4EB4F;
  p3 CONSTANT numeric := 0x165667B19E3779F9;
  p4 CONSTANT numeric := 0x85EBCA77C2B2AE63;
  p5 CONSTANT numeric := 0x27D4EB2F165667C5;
  lanes bigint[];
  pos   integer := 0;
  h     bigint  := p5;
  k     bigint;
BEGIN
  IF length(data) >= 32 THEN
    lanes := ARRAY[freshet.wrap(p1 + p2), freshet.wrap(p2), 0, freshet.wrap(-p1)];
    WHILE pos + 32 <= length(data) LOOP
      FOR lane IN 1 .. 4 LOOP
        k := freshet.wrap(lanes[lane] + freshet.word(data, pos, 8) * p2);
        lanes[lane] := freshet.wrap(freshet.rotate(k, 31) * p1);
        pos := pos + 8;
      END LOOP;
    END LOOP;
    h := freshet.wrap(freshet.rotate(lanes[1], 1)::numeric + freshet.rotate(lanes[2], 7)
      + freshet.rotate(lanes[3], 12) + freshet.rotate(lanes[4], 18));
    FOREACH k IN ARRAY lanes LOOP
      k := freshet.wrap(k * p2);
      h := freshet.wrap((h # freshet.wrap(freshet.rotate(k, 31) * p1)) * p1 + p4);
    END LOOP;
  END IF;
  h := freshet.wrap(h::numeric + length(data));
  WHILE pos + 8 <= length(data) LOOP
    k := freshet.wrap(freshet.word(data, pos, 8) * p2);
    h := h # freshet.wrap(freshet.rotate(k, 31) * p1);
    h := freshet.wrap(freshet.rotate(h, 27) * p1 + p4);
    pos := pos + 8;
  END LOOP;
  IF pos + 4 <= length(data) THEN
    h := h # freshet.wrap(freshet.word(data, pos, 4) * p1);
    h := freshet.wrap(freshet.rotate(h, 23) * p2 + p3);
    pos := pos + 4;
  END IF;
  FOR i IN pos .. length(data) - 1 LOOP
    h := h # freshet.wrap(get_byte(data, i) * p5);
    h := freshet.wrap(freshet.rotate(h, 11) * p1);
  END LOOP;
  h := freshet.wrap((h # ((h >> 33) & 0x7FFFFFFF)) * p2);
  h := freshet.wrap((h # ((h >> 29) & 0x7FFFFFFFF)) * p3);
  RETURN h # ((h >> 32) & 0xFFFFFFFF);
END
$$;
