-- Freshet set-up for shard 0. Run it on the shard's primary, as a superuser or the tables' owner.
-- It is one transaction, and safe to repeat.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL jit = off;
SET LOCAL lock_timeout = '10s';
SET LOCAL freshet.setup = '{
  "format": 3,
  "shard": 0,
  "shards": 2,
  "initial_shards": 2,
  "buckets": 4,
  "quorum": false,
  "replicas": 0,
  "members": [
    "s0m0"
  ],
  "role": "freshet",
  "tables": [
    {
      "prefix": "trips",
      "schema": "public",
      "name": "trips",
      "reader": "freshet",
      "method": "modulo",
      "signature": "trips:49b088b56f8961e1"
    }
  ]
}';

-- Stops before anything is changed if the script lacks a right, or would harm a subscriber.
DO $$
DECLARE
  setup   jsonb := current_setting('freshet.setup');
  tier    name  := setup->>'role';
  me      pg_roles;
  missing text;
  wide    name;
BEGIN
  SELECT * INTO me FROM pg_roles WHERE rolname = current_user;
  SELECT string_agg(DISTINCT statement, E';\n') INTO missing FROM (
    SELECT format('GRANT CREATE ON DATABASE %I TO %I', current_database(), current_user)
    WHERE NOT has_database_privilege(current_database(), 'CREATE')
    UNION ALL
    SELECT format('CREATE ROLE %I LOGIN REPLICATION', tier)
    WHERE NOT EXISTS (SELECT FROM pg_roles WHERE rolname = tier) AND NOT (me.rolsuper OR me.rolcreaterole AND me.rolreplication)
    UNION ALL
    -- freshet.token looks at the replicas with this role's rights.
    SELECT format('GRANT pg_read_all_stats TO %I', owner)
    FROM coalesce((SELECT pg_get_userbyid(proowner) FROM pg_proc WHERE proname = 'await_quorum' AND pronamespace = to_regnamespace('freshet')), current_user) AS owner
    WHERE (setup->'quorum')::boolean AND NOT pg_has_role(owner, 'pg_read_all_stats', 'USAGE')
    UNION ALL
    -- Only an owner may publish a table, or replace what an earlier set-up made.
    SELECT format('GRANT %s TO %I', owner::regrole, current_user) FROM (
      SELECT relowner FROM jsonb_to_recordset(setup->'tables') AS t(schema name, name name)
        JOIN pg_namespace n ON nspname = t.schema JOIN pg_class ON relnamespace = n.oid AND relname = t.name
      UNION SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet'
      UNION SELECT pubowner FROM pg_publication WHERE pubname = 'freshet') AS owners(owner)
    WHERE NOT pg_has_role(owner, 'USAGE')
    UNION ALL
    SELECT format('GRANT USAGE ON SCHEMA %I TO %I WITH GRANT OPTION', nspname, current_user)
    FROM jsonb_to_recordset(setup->'tables') AS t(schema name) JOIN pg_namespace n ON nspname = t.schema
    WHERE NOT has_schema_privilege(n.oid, 'USAGE WITH GRANT OPTION') AND NOT (has_schema_privilege(n.oid, 'USAGE')
      AND has_schema_privilege(coalesce((SELECT rolname FROM pg_roles WHERE rolname = tier), 'public'), n.oid, 'USAGE'))
  ) AS needed(statement);
  IF missing IS NOT NULL THEN
    RAISE E'role % cannot run the set-up until an administrator has run:\n%;', quote_ident(current_user), missing
      USING ERRCODE = 'insufficient_privilege',
        HINT = 'A managed service may grant replication in its own way: on RDS, create the role with LOGIN and GRANT rds_replication to it.';
  END IF;

  -- A subscriber stops for good at the first change to a table that it lacks.
  SELECT pubname INTO wide FROM pg_publication p WHERE pubname <> 'freshet' AND (puballtables
    OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid AND pnnspid = to_regnamespace('freshet')));
  IF FOUND AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass('freshet.released') AND attname = 'began')
      AND current_setting('freshet.subscribers_ready', true) IS DISTINCT FROM 'on' THEN
    RAISE 'publication % would carry the tables that this script makes, and a subscriber that lacks them would stop', quote_ident(wide)
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Run the output of freshet setup --subscriber on each PostgreSQL database that subscribes to it. '
          'Then run this script with PGOPTIONS=''-c freshet.subscribers_ready=on''.';
  END IF;
END
$$;

CREATE SCHEMA IF NOT EXISTS freshet;

-- The shard's identity.
CREATE TABLE IF NOT EXISTS freshet.shard (
  id             integer PRIMARY KEY,
  epoch          bigint  NOT NULL,  -- raised by every release and take
  format         integer NOT NULL,
  buckets        integer NOT NULL,
  initial_shards integer NOT NULL,
  quorum         boolean NOT NULL,  -- whether a commit counts only once a replica holds it
  prefixes       text[]  NOT NULL   -- each cached table's name, a colon, and a digest of its routing or a mark of its routing column
) WITH (vacuum_truncate = false);

-- A random number that tells this shard's tokens from another store's. The row is never updated.
CREATE TABLE IF NOT EXISTS freshet.badge (
  shard integer PRIMARY KEY,
  badge integer NOT NULL DEFAULT 4096 + ('x' || left(gen_random_uuid()::text, 7))::bit(28)::integer % 61440
) WITH (vacuum_truncate = false);

-- The buckets that the shard has or once had.
CREATE TABLE IF NOT EXISTS freshet.ownership (
  bucket integer PRIMARY KEY,
  epoch  bigint  NOT NULL,
  owned  boolean NOT NULL
) WITH (vacuum_truncate = false);

-- The cached tables, as the configuration describes them.
CREATE TABLE IF NOT EXISTS freshet.tables (
  prefix   text PRIMARY KEY,  -- begins the table's keys
  schema   name NOT NULL,
  name     name NOT NULL,
  columns  name[],            -- NULL for all
  reader   name NOT NULL,     -- the cache's role
  route_by name,              -- NULL for the key's first column
  method   text NOT NULL,
  function text,
  bounds   text[]
);

-- What each bucket held when the shard last released it. Only a release touches a row here.
CREATE TABLE IF NOT EXISTS freshet.released (
  bucket integer PRIMARY KEY,
  digest bigint
);
-- Where the log ended as that release began. Nodes take a row that is committed later for a misplaced one, and not for a leftover.
DO $$
DECLARE
  patience text := current_setting('lock_timeout');
BEGIN
  IF NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = 'freshet.released'::regclass AND attname = 'began') THEN
    SET LOCAL lock_timeout = '200ms'; -- tokens queue behind this
    ALTER TABLE freshet.released ADD began pg_lsn;
    PERFORM set_config('lock_timeout', patience, true);
  END IF;
EXCEPTION WHEN lock_not_available THEN
  RAISE 'a long transaction, such as a dump, has read freshet.released; run this script again once it has ended' USING ERRCODE = 'lock_not_available';
END
$$;

-- Says that the claims up to an epoch were right in one run of the primary. A restore starts another run, or writes this row anew.
CREATE TABLE IF NOT EXISTS freshet.confirmed (
  shard  integer PRIMARY KEY,
  epoch  bigint NOT NULL,
  booted bigint NOT NULL DEFAULT extract(epoch FROM pg_postmaster_start_time()) * 1000000,
  writer xid    NOT NULL DEFAULT pg_current_xact_id()::xid
) WITH (vacuum_truncate = false);

-- The cached tables that exist, with their primary keys as they are now, so that a migration
-- needs no new set-up. A domain has the output function of its base type.
DO $$
BEGIN
  -- To replace the view would lock it, and hold up every token until this script ends.
  IF to_regclass('freshet.keys') IS NULL THEN
    CREATE VIEW freshet.keys AS
      SELECT t.*, c.oid AS relation, k.names, k.kinds,
        CASE WHEN t.route_by IS NULL THEN 1 ELSE array_position(k.names, t.route_by) END AS route
      FROM freshet.tables t,
        LATERAL (SELECT oid FROM pg_class WHERE relname = t.name
          AND relnamespace = (SELECT oid FROM pg_namespace WHERE nspname = t.schema) OFFSET 0) c,
        LATERAL (
          SELECT array_agg(attname) AS names, array_agg(CASE (SELECT proname FROM pg_proc WHERE oid = (SELECT typoutput FROM pg_type WHERE oid = atttypid))
            WHEN 'int8out' THEN 'integer' WHEN 'int4out' THEN 'integer' WHEN 'int2out' THEN 'integer'
            WHEN 'textout' THEN 'text' WHEN 'varcharout' THEN 'text' WHEN 'uuid_out' THEN 'uuid' WHEN 'enum_out' THEN 'enum'
            WHEN 'byteaout' THEN 'bytea' WHEN 'date_out' THEN 'date'
            WHEN 'timestamp_out' THEN 'timestamp' WHEN 'timestamptz_out' THEN 'timestamptz' END) AS kinds
          FROM unnest((SELECT conkey FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p')) number,
            LATERAL (SELECT attname, atttypid FROM pg_attribute WHERE attrelid = c.oid AND attnum = number OFFSET 0) a) k;
  END IF;
END
$$;

-- Fills in the shard's records, and makes the cache's role.
DO $$
DECLARE
  setup  jsonb := current_setting('freshet.setup');
  tier   text  := setup->>'role';
  have   freshet.shard;
  want   freshet.shard := ROW(setup->>'shard', 1, setup->>'format', setup->>'buckets',
    setup->>'initial_shards', setup->>'quorum',
    ARRAY(SELECT t->>'signature' FROM jsonb_array_elements(setup->'tables') t));
  mover  regrole;
  hidden regclass;
  signed text[] := want.prefixes;
  marks  text[];
BEGIN
  -- Row security, which some platforms turn on for every table, would hide these from the cache and from writers.
  FOR hidden IN SELECT oid FROM pg_class WHERE relnamespace = 'freshet'::regnamespace AND relrowsecurity LOOP
    EXECUTE format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY', hidden);
  END LOOP;

  -- Readers go on; a second run of this script, or a move, waits.
  LOCK TABLE freshet.shard IN EXCLUSIVE MODE;
  DELETE FROM freshet.tables WHERE true;
  INSERT INTO freshet.tables SELECT * FROM jsonb_populate_recordset(NULL::freshet.tables, setup->'tables');
  -- Rows stay where the routing looks for them while its column keeps its kind, and its name or its number.
  marks := ARRAY(SELECT unnest(ARRAY[format('%s:@%s %s', prefix, kinds[route], attname), format('%s:#%s %s.%s', prefix, kinds[route], relation, attnum)])
    FROM freshet.keys JOIN pg_attribute ON attrelid = relation AND attname = names[route] ORDER BY 1);
  want.prefixes := signed || marks;
  SELECT * INTO have FROM freshet.shard;
  IF NOT FOUND THEN
    INSERT INTO freshet.shard SELECT want.*;
    INSERT INTO freshet.ownership
      SELECT b, want.epoch, moved IS NULL FROM generate_series(0, want.buckets - 1) b
        LEFT JOIN jsonb_array_elements_text(setup->'moved') moved ON moved::integer = b
      WHERE b % want.initial_shards = want.id;
    INSERT INTO freshet.confirmed (shard, epoch) VALUES (want.id, want.epoch) ON CONFLICT DO NOTHING;
    IF FOUND THEN
      UPDATE freshet.confirmed SET writer = xmin WHERE writer <> xmin; -- as in freshet.confirm
    END IF;
  ELSIF have.format > want.format THEN
    RAISE 'this shard has set-up format %, which is newer than this script; use a newer freshet', have.format;
  ELSIF have.id <> want.id THEN
    RAISE 'this database is shard %, not shard %; run the script from freshet setup --shard %', have.id, want.id, have.id;
  ELSIF want.buckets % have.buckets <> 0 OR setup->'tables' @> '[{"method": "range"}]' AND have.buckets NOT IN (1, want.buckets) THEN
    RAISE 'this shard has % buckets, which do not split into %; set routing.buckets to %', have.buckets, want.buckets, have.buckets;
  ELSIF have.initial_shards <> want.initial_shards THEN
    RAISE 'the buckets were first spread over % shards, not %; set routing.initial_shards to %, so that added shards start with none',
      have.initial_shards, want.initial_shards, have.initial_shards;
  ELSIF (have.format, have.quorum, have.prefixes) <> (want.format, want.quorum, want.prefixes) THEN
    UPDATE freshet.shard SET format = want.format, quorum = want.quorum, prefixes = want.prefixes WHERE id = want.id;
  END IF;

  -- With a multiple of the old count, bucket b is part of the old bucket b % count, and stays put.
  -- Its claim keeps its epoch, since a higher one could outrank the shard that has the rows.
  IF have.buckets < want.buckets THEN
    IF NOT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'freshet:%:probe') THEN
      NULL; -- No node runs.
    ELSIF have.buckets > 1 OR (setup->'shards')::integer > 1 THEN
      RAISE 'splitting % buckets into % would make the running nodes refuse this shard; stop them first, or set routing.buckets to %',
        have.buckets, want.buckets, have.buckets
        USING HINT = 'Only a store of one shard and one bucket can be split under running nodes, before any shard is added to its file.';
    ELSIF current_setting('freshet.nodes_ready', true) IS DISTINCT FROM 'on' THEN
      RAISE 'the running nodes would refuse this shard unless they have its new routing'
        USING HINT = 'Run freshet reload with this file. Then run this script with PGOPTIONS=''-c freshet.nodes_ready=on''.';
    END IF;
    INSERT INTO freshet.ownership
      SELECT b, epoch, owned FROM freshet.ownership, generate_series(bucket + have.buckets, want.buckets - 1, have.buckets) b;
    UPDATE freshet.shard SET buckets = want.buckets, epoch = epoch + 1 WHERE id = want.id;
  END IF;
  INSERT INTO freshet.badge (shard) VALUES (want.id) ON CONFLICT DO NOTHING;
  INSERT INTO freshet.released SELECT generate_series(0, want.buckets - 1) ON CONFLICT DO NOTHING;

  -- The rows of these tables have yet to be compared with their routing.
  PERFORM set_config('freshet.newly_routed', ARRAY(
    SELECT split_part(signature, ':', 1) FROM (SELECT unnest(signed) EXCEPT SELECT unnest(have.prefixes)) AS changed(signature)
    UNION
    SELECT split_part(mark, ':', 1) FROM unnest(have.prefixes) mark WHERE mark ~ '^[^:]*:[@#]' GROUP BY 1 HAVING NOT bool_or(mark = ANY (marks)))::text, true);
  -- Format 2 recorded bare names, so those tables are taken to have kept their routing.
  PERFORM set_config('freshet.known_before', coalesce(have.prefixes, '{}')::text, true);

  -- Whoever could move buckets under format 2 still can.
  FOR mover IN
    SELECT grantee FROM pg_class, aclexplode(relacl)
    WHERE oid = 'freshet.ownership'::regclass AND privilege_type = 'UPDATE' AND grantee <> 0 AND have.format < 3
  LOOP
    EXECUTE format('GRANT UPDATE ON freshet.released TO %1$s; GRANT INSERT, UPDATE ON freshet.confirmed TO %1$s', mover);
  END LOOP;

  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = tier) THEN
    EXECUTE format('CREATE ROLE %I LOGIN REPLICATION', tier);
    RAISE WARNING 'created role % without a password; to give it one, run \password % in psql', tier, quote_ident(tier);
  END IF;
  IF NOT has_database_privilege(tier, current_database(), 'CONNECT') THEN
    EXECUTE format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), tier);
  END IF;
END
$$;

-- Every writer reads these through freshet.token, and every filler reads freshet.ownership.
GRANT USAGE ON SCHEMA freshet TO PUBLIC;
GRANT SELECT ON freshet.shard, freshet.badge, freshet.ownership, freshet.tables, freshet.released, freshet.confirmed TO PUBLIC;

-- The hash functions that routing can name. Each returns the bits of an unsigned number.
CREATE OR REPLACE FUNCTION freshet.crc32(data bytea) RETURNS bigint
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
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
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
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
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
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
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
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
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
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
LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE AS $$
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

GRANT SELECT ON freshet.keys TO PUBLIC;

-- A value as a key spells it, or NULL if the text is no value of that kind. Each transaction prepares
-- the statements that it reaches anew, so here and below, branches are cheaper than one expression.
CREATE OR REPLACE FUNCTION freshet.spell(kind text, value text) RETURNS text
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  IF kind = 'integer' THEN
    RETURN CASE WHEN pg_input_is_valid(value, 'bigint') THEN value::bigint::text END;
  ELSIF kind IN ('text', 'enum') THEN
    RETURN value;
  ELSIF kind = 'uuid' THEN
    RETURN CASE WHEN pg_input_is_valid(value, 'uuid') THEN value::uuid::text END;
  END IF;
  RETURN CASE
    WHEN kind = 'bytea' AND value ~ '^([0-9A-Fa-f]{2})*$' THEN lower(value)
    WHEN kind = 'date' AND pg_input_is_valid(value, 'date') THEN to_json(value::date) #>> '{}'
    WHEN kind = 'timestamp' AND pg_input_is_valid(value, 'timestamp') THEN to_json(value::timestamp) #>> '{}'
    WHEN kind = 'timestamptz' AND pg_input_is_valid(value, 'timestamptz')
      THEN regexp_replace(to_json(value::timestamptz AT TIME ZONE 'UTC') #>> '{}', '(?<=[0-9])(?=( BC)?$)', 'Z')
  END;
END
$$;

-- The hash by which PARTITION BY HASH of one column goes. It adds one constant to the value's own
-- hash, and an array of one element adds 31.
CREATE OR REPLACE FUNCTION freshet.partition_hash(kind text, value text) RETURNS bigint
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  seed CONSTANT bigint := 0x7A5B22367996DCFD;
  h bigint := CASE kind
    WHEN 'integer' THEN hash_array_extended(ARRAY[value::bigint], seed)
    WHEN 'text' THEN hash_array_extended(ARRAY[value COLLATE "C"], seed)
    WHEN 'uuid' THEN hash_array_extended(ARRAY[value::uuid], seed)
    WHEN 'bytea' THEN hash_array_extended(ARRAY[decode(value, 'hex')], seed)
    WHEN 'date' THEN hash_array_extended(ARRAY[value::date], seed)
    WHEN 'timestamp' THEN hash_array_extended(ARRAY[value::timestamp], seed)
    WHEN 'timestamptz' THEN hash_array_extended(ARRAY[value::timestamptz], seed) END;
BEGIN
  RETURN freshet.wrap(h::numeric - 31 + 0x49A0F4DD15E5A8E3);
END
$$;

CREATE OR REPLACE FUNCTION freshet.hash(function text, kind text, value text) RETURNS bigint
LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  data bytea;
BEGIN
  IF function = 'postgres' THEN
    RETURN freshet.partition_hash(kind, value);
  END IF;
  data := CASE WHEN kind = 'bytea' THEN decode(value, 'hex') WHEN kind IN ('integer', 'text', 'uuid', 'enum') THEN convert_to(value, 'UTF8') END;
  RETURN CASE function
    WHEN 'crc32' THEN freshet.crc32(data) WHEN 'fnv1a' THEN freshet.fnv1a(data) WHEN 'fnv1a64' THEN freshet.fnv1a64(data)
    WHEN 'murmur3' THEN freshet.murmur3(data) WHEN 'xxhash64' THEN freshet.xxhash64(data) END;
END
$$;

-- The bucket of a value, as the nodes compute it, or NULL if the routing does not apply to its kind.
-- With constants for all but the value, the planner reduces this to the one branch.
CREATE OR REPLACE FUNCTION freshet.route(method text, function text, buckets integer, bounds text[], kind text, value text) RETURNS integer
LANGUAGE sql STABLE PARALLEL SAFE
  RETURN CASE
    WHEN buckets = 1 THEN 0
    WHEN method = 'modulo' AND kind = 'integer' THEN
      CASE WHEN function = 'abs' THEN abs(value::bigint % buckets) ELSE (value::bigint % buckets + buckets) % buckets END::integer
    WHEN method = 'range' THEN CASE
      WHEN kind IN ('text', 'uuid', 'bytea') THEN width_bucket(value COLLATE "C", bounds)
      WHEN kind = 'integer' AND bounds[1] ~ '^-?[0-9]+$' THEN width_bucket(value::bigint, bounds::bigint[])
      WHEN bounds[1] !~ '^[0-9]{4,}-[0-9]{2}-[0-9]{2}' THEN NULL
      WHEN kind = 'date' THEN width_bucket(value::date, bounds::date[])
      WHEN kind = 'timestamp' THEN width_bucket(value::timestamp, bounds::timestamp[])
      WHEN kind = 'timestamptz' THEN width_bucket(value::timestamptz, bounds::timestamptz[]) END
    WHEN method = 'hash' THEN ((freshet.hash(function, kind, value) + 0x10000000000000000) % 0x10000000000000000 % buckets)::integer
  END;

-- An expression for the bucket of a row of a cached table, whose alias is t.
CREATE OR REPLACE FUNCTION freshet.bucket_sql(k freshet.keys) RETURNS text LANGUAGE sql STABLE
  RETURN format('freshet.route(%L, %L, %s, %L, %L, %s)', k.method, k.function, (SELECT buckets FROM freshet.shard), k.bounds, k.kinds[k.route],
    CASE WHEN k.kinds[k.route] IS NULL THEN 'NULL'
      ELSE format(CASE k.kinds[k.route] WHEN 'bytea' THEN 'encode(t.%I, ''hex'')' ELSE 't.%I::text COLLATE "default"' END, k.names[k.route]) END);

-- SET freshet.check_rows = off skips the scans with which the set-up and a move check where rows are.
CREATE OR REPLACE FUNCTION freshet.checks_rows() RETURNS boolean LANGUAGE sql STABLE
  RETURN coalesce(nullif(current_setting('freshet.check_rows', true), '')::boolean, true);

-- Fails if a table's rows are in no bucket, since a check of buckets would pass over them. One row shows that for all.
CREATE OR REPLACE FUNCTION freshet.require_buckets(k freshet.keys) RETURNS void
LANGUAGE plpgsql STABLE AS $$
DECLARE
  unfit boolean;
BEGIN
  EXECUTE format('SELECT %s IS NULL FROM %s t LIMIT 1', freshet.bucket_sql(k), k.relation::regclass) INTO unfit;
  IF unfit THEN
    RAISE 'routing by % does not fit the key of %, so its rows are in no bucket; give the table a routing of its own, or stop caching it, and run the set-up', k.method, k.relation::regclass
      USING HINT = 'While nodes run, reload them without the table first.';
  END IF;
END
$$;

-- A row that is not where the routing looks for it would be reported as absent.
DO $$
DECLARE
  setup jsonb := current_setting('freshet.setup');
  home  integer[];
  k     freshet.keys;
  stray record;
BEGIN
  FOR k IN SELECT * FROM freshet.keys WHERE names IS NOT NULL LOOP
    IF k.route IS NULL THEN
      RAISE 'route_by names %, which is not in the primary key of %; name one of %', k.route_by, k.relation::regclass, k.names;
    ELSIF k.route_by IS NULL AND cardinality(k.names) > 1 AND (setup->'shards')::integer > 1 THEN
      RAISE 'the primary key of % has several columns; set route_by to the one that selects the shard', k.relation::regclass;
    END IF;
    -- A lone shard serves a table whatever its buckets are, and a key of an unknown kind is never served.
    IF (setup->'shards')::integer > 1 AND k.kinds[k.route] IS NOT NULL AND freshet.checks_rows() THEN
      PERFORM freshet.require_buckets(k);
    END IF;
    -- An added shard, which has had no bucket, may have begun as a copy of another.
    CONTINUE WHEN NOT EXISTS (SELECT FROM freshet.ownership) OR NOT freshet.checks_rows()
      OR k.prefix <> ALL (current_setting('freshet.newly_routed')::text[]);
    -- A move leaves rows behind. But nothing shows that it took along those of a table that was not cached then, or was routed otherwise.
    home := ARRAY(SELECT bucket FROM freshet.ownership WHERE owned OR k.prefix = ANY (current_setting('freshet.known_before')::text[]));
    CONTINUE WHEN cardinality(home) = (setup->'buckets')::integer;
    EXECUTE format('SELECT t.%I::text AS value, %s AS bucket FROM %s t WHERE %2$s NOT IN (SELECT unnest($1)) LIMIT 1',
      k.names[k.route], freshet.bucket_sql(k), k.relation::regclass) INTO stray USING home;
    IF stray.bucket IS NOT NULL THEN
      RAISE '% has a row with % = %, which routing puts in bucket % on another shard; make routing say where the application puts its rows',
        k.relation::regclass, quote_ident(k.names[k.route]), stray.value, stray.bucket
        USING HINT = 'If such rows are only copies, run this script with PGOPTIONS=''-c freshet.check_rows=off''.';
    END IF;
  END LOOP;
END
$$;

-- PostgreSQL rejects UPDATE and DELETE on a published table whose replica identity is missing or
-- cannot be published, and a columnar one rejects INSERT. This says why that could befall a table or one of its
-- partitions, or why its writes would not be in the log, with the fix. Otherwise it returns NULL.
-- It takes no lock. Whether a published table is served is for the nodes to say.
CREATE OR REPLACE FUNCTION freshet.unpublishable(relation oid) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  WITH RECURSIVE tree(oid) AS (
    SELECT relation
    UNION ALL
    SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = tree.oid JOIN pg_class c ON c.oid = inhrelid WHERE relispartition)
  SELECT format(problem, c.oid::regclass, extname)
  FROM tree JOIN pg_class c USING (oid) LEFT JOIN pg_index k ON indrelid = c.oid AND indisprimary
    LEFT JOIN (pg_depend JOIN pg_extension e ON refclassid = e.tableoid AND refobjid = e.oid)
      ON classid = c.tableoid AND objid = c.oid AND objsubid = 0 AND deptype = 'n', LATERAL (SELECT CASE
    WHEN relkind NOT IN ('r', 'p') THEN '%s is not an ordinary or partitioned table; cache the tables behind it instead'
    WHEN relpersistence <> 'p' THEN '%s is unlogged, so its changes are not streamed; run ALTER TABLE %1$s SET LOGGED'
    WHEN relkind = 'r' AND relam <> (SELECT oid FROM pg_am WHERE amname = 'heap')
      THEN '%s is not stored as a heap, so its changes may not be streamed; run ALTER TABLE %1$s SET ACCESS METHOD heap'
    WHEN extname IS NOT NULL
      THEN '%s is managed by extension %s, which keeps its rows where they are not streamed; make it a plain table, or do not cache it'
    WHEN indexrelid IS NULL THEN '%s has no primary key; add one'
    WHEN NOT indimmediate THEN 'the primary key of %s is deferrable; replace it with one that is not'
    WHEN relreplident = 'n' OR relreplident = 'i' AND NOT indisreplident
      THEN 'the replica identity of %s is not its primary key; run ALTER TABLE %1$s REPLICA IDENTITY DEFAULT'
    WHEN relreplident = 'f' AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
      THEN '%s has a virtual generated column and REPLICA IDENTITY FULL; run ALTER TABLE %1$s REPLICA IDENTITY DEFAULT'
  END) AS found(problem)
  WHERE problem IS NOT NULL LIMIT 1
$$;

-- Lets the cache's role read what it caches of a table.
CREATE OR REPLACE FUNCTION freshet.grant_reads(k freshet.keys) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_schema_privilege(k.reader, k.schema, 'USAGE') THEN
    EXECUTE format('GRANT USAGE ON SCHEMA %I TO %I', k.schema, k.reader);
  END IF;
  -- The system columns tell a fill which partition a row is in, and whether a write to it is under way.
  EXECUTE format('GRANT SELECT %s ON %s TO %I', (
    SELECT '(' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute
    WHERE attrelid = k.relation AND k.columns IS NOT NULL AND attname = ANY (k.columns || k.names || '{tableoid, xmin, xmax}')),
    k.relation::regclass, k.reader);
END
$$;

-- Makes the publication hold the tables that now have the cached tables' names, if it can do so
-- without harm, and no others. Any change to it costs a refill, so what is right is left alone.
CREATE OR REPLACE FUNCTION freshet.publish(among oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  publication oid := (SELECT oid FROM pg_publication WHERE pubname = 'freshet' AND NOT puballtables);
  wanted      oid[];
  surplus     regclass;
  k           freshet.keys;
BEGIN
  IF publication IS NULL THEN
    RETURN;
  END IF;
  wanted := ARRAY(SELECT relation FROM freshet.keys
    WHERE CASE WHEN among IS NULL OR relation = ANY (among) THEN freshet.unpublishable(relation) IS NULL END);
  FOR surplus IN
    SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication AND (among IS NULL OR ARRAY[prrelid, pg_partition_root(prrelid)] && among)
      AND (prrelid <> ALL (wanted) OR prqual IS NOT NULL OR prattrs IS NOT NULL)
  LOOP
    -- Each change calls this function again, through the event trigger.
    CONTINUE WHEN NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = publication AND prrelid = surplus);
    EXECUTE format('ALTER PUBLICATION freshet DROP TABLE ONLY %s', surplus);
    IF freshet.unpublishable(surplus) IS NOT NULL THEN
      RAISE WARNING 'Freshet has stopped caching %, so that its updates go on working: %', surplus, freshet.unpublishable(surplus);
    ELSIF pg_partition_root(surplus) <> surplus THEN
      RAISE WARNING 'publication freshet lists no partition by itself, so % has been taken out', surplus;
    END IF;
  END LOOP;
  -- A grant belongs to a column, so one that this transaction has given a cached column's name, or put in the key, has none yet.
  PERFORM freshet.grant_reads(t) FROM freshet.keys t
  WHERE relation = ANY (wanted) AND EXISTS (SELECT FROM pg_attribute a
    WHERE attrelid = relation AND t.columns IS NOT NULL AND attname = ANY (t.columns || t.names)
      AND (age(a.xmin) <= 0 OR EXISTS (SELECT FROM pg_constraint c WHERE conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey) AND age(c.xmin) <= 0))
      AND NOT has_column_privilege(reader, attrelid, attnum, 'SELECT'));
  wanted := ARRAY(SELECT unnest(wanted) EXCEPT SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication);
  FOR k IN SELECT * FROM freshet.keys WHERE relation = ANY (wanted) LOOP
    PERFORM freshet.grant_reads(k);
    IF NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = publication AND prrelid = k.relation) THEN
      EXECUTE format('ALTER PUBLICATION freshet ADD TABLE ONLY %s', k.relation::regclass);
    END IF;
  END LOOP;
END
$$;

-- A dump or a migration that adds a table to the publication would fail if the trigger below had just done so. This takes the table
-- out first. It has only the query's text to go by, so that trigger puts back whatever the command does not.
CREATE OR REPLACE FUNCTION freshet.make_way() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  -- A query may have several such commands, so the session counts them.
  counted text[] := string_to_array(current_setting('freshet.altered', true), ' ');
  query   text   := extract(epoch FROM statement_timestamp());
  nth     integer := CASE WHEN counted[1] = query THEN counted[2]::integer + 1 ELSE 1 END;
  added   text;
  callers text;
  named   oid[];
BEGIN
  GET DIAGNOSTICS callers = PG_CONTEXT;
  IF regexp_count(callers, 'freshet\.(publish|make_way)\(') > 1 OR NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A') THEN
    RETURN;
  END IF;
  PERFORM set_config('freshet.altered', query || ' ' || nth, false);
  added := substring(regexp_substr(regexp_replace(current_query(), '--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/', ' ', 'g'), '\malter\s+publication\M[^;]*', 1, nth, 'i')
    FROM '(?i)^alter\s+publication\s*"?freshet\M"?\s*add\M(.*)');
  named := ARRAY(SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = 'freshet' AND prrelid IN (SELECT relation FROM freshet.keys) AND EXISTS (
      SELECT FROM regexp_matches(added, '"((?:[^"]|"")+)"|([\w$]+)', 'g') word WHERE relname = coalesce(replace(word[1], '""', '"'), lower(word[2]))));
  IF named <> '{}' THEN
    EXECUTE 'ALTER PUBLICATION freshet DROP TABLE ONLY ' || array_to_string(named::regclass[], ', ONLY ');
    PERFORM set_config('freshet.made_way', named::text, true);
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Freshet could not make way in its publication: %', SQLERRM;
END
$$;

-- Keeps the publication right in the transaction that changes a table. It never fails a migration.
CREATE OR REPLACE FUNCTION freshet.follow_ddl() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  changed oid[];
BEGIN
  changed := ARRAY(
    SELECT unnest(ARRAY[objid, pg_partition_root(objid)]) FROM pg_event_trigger_ddl_commands()
    WHERE classid = 'pg_class'::regclass AND schema_name NOT IN ('pg_temp', 'freshet')
    UNION
    -- A command that reaches down to a table's descendants names only that table.
    (WITH RECURSIVE lineage(relation, ancestor) AS (
        SELECT relation, relation FROM freshet.keys WHERE TG_TAG IN ('ALTER TABLE', 'ALTER FOREIGN TABLE')
        UNION
        SELECT relation, inhparent FROM lineage JOIN pg_inherits ON inhrelid = ancestor)
      SELECT relation FROM lineage JOIN pg_event_trigger_ddl_commands() ON classid = 'pg_class'::regclass AND objid = ancestor)
    UNION
    SELECT c.oid FROM pg_event_trigger_ddl_commands() JOIN pg_class c ON relnamespace = objid WHERE classid = 'pg_namespace'::regclass
    UNION
    -- Citus's alter_table_set_access_method makes a new table, and puts it in the publications of the old.
    SELECT prrelid FROM pg_event_trigger_ddl_commands() JOIN pg_publication_rel r ON r.tableoid = classid AND r.oid = objid
    WHERE prrelid IN (SELECT relation FROM freshet.keys) AND freshet.unpublishable(prrelid) IS NOT NULL
    UNION
    -- A partition that is listed by itself can have a filter, which may hide writes and then go without a trace.
    SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid
    WHERE TG_TAG = 'ALTER PUBLICATION' AND pubname = 'freshet' AND pg_partition_root(prrelid) <> prrelid
      AND prrelid NOT IN (SELECT relation FROM freshet.keys)
    UNION
    -- A drop is not among the commands, and may have been of the partition that kept a table out.
    SELECT c.oid FROM freshet.tables t JOIN pg_class c ON relname = t.name AND relnamespace = to_regnamespace(quote_ident(t.schema))
    WHERE starts_with(TG_TAG, 'DROP') AND relkind = 'p'
      AND c.oid NOT IN (SELECT prrelid FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = 'freshet')
    UNION
    -- Any other drop, also of a type's attribute, may have taken a key's column with it.
    SELECT relation FROM freshet.keys WHERE starts_with(TG_TAG, 'DROP') AND TG_TAG <> 'DROP TABLE' OR TG_TAG = 'ALTER TYPE'
    UNION
    SELECT unnest(nullif(current_setting('freshet.made_way', true), '')::oid[]));
  PERFORM set_config('freshet.made_way', '', true);
  IF changed <> '{}' THEN
    PERFORM freshet.publish(array_remove(changed, NULL));
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'Freshet could not bring its publication up to date: %; run freshet doctor', SQLERRM;
END
$$;

DO $$
DECLARE
  -- From 18 on, a table with a generated column in its replica identity needs that published.
  generated boolean := current_setting('server_version_num')::integer >= 180000;
  options   text := 'publish = ''insert, update, delete, truncate'', publish_via_partition_root = false'
    || CASE WHEN generated THEN ', publish_generated_columns = stored' ELSE '' END;
  pub       pg_publication;
  problem   text;
BEGIN
  SELECT freshet.unpublishable(format('%I.%I', schema, name)::regclass) INTO problem FROM freshet.tables ORDER BY 1 NULLS LAST;
  IF problem IS NOT NULL THEN
    RAISE '%', problem;
  END IF;
  SELECT * INTO pub FROM pg_publication WHERE pubname = 'freshet';
  IF NOT FOUND THEN
    EXECUTE format('CREATE PUBLICATION freshet WITH (%s)', options);
  ELSIF pub.puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = pub.oid) THEN
    RAISE 'publication freshet covers whole schemas; run DROP PUBLICATION freshet, then this script again';
  END IF;
  PERFORM freshet.publish();
  PERFORM freshet.grant_reads(k) FROM freshet.keys k;
  IF NOT (pub.pubinsert AND pub.pubupdate AND pub.pubdelete AND pub.pubtruncate AND NOT pub.pubviaroot
      AND (NOT generated OR to_jsonb(pub)->>'pubgencols' = 's')) THEN
    EXECUTE format('ALTER PUBLICATION freshet SET (%s)', options);
  END IF;

  BEGIN
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet' AND 'ALTER FOREIGN TABLE' = ANY (evttags)) THEN
      DROP EVENT TRIGGER IF EXISTS freshet;
      CREATE EVENT TRIGGER freshet ON ddl_command_end WHEN TAG IN ('ALTER TABLE', 'ALTER FOREIGN TABLE', 'CREATE TABLE', 'ALTER SCHEMA', 'ALTER TYPE', 'ALTER PUBLICATION',
        'DROP TABLE', 'DROP SCHEMA', 'DROP OWNED', 'DROP EXTENSION', 'DROP ACCESS METHOD', 'DROP DOMAIN', 'DROP TYPE', 'DROP COLLATION', 'DROP FUNCTION', 'DROP ROUTINE')
        EXECUTE FUNCTION freshet.follow_ddl();
      ALTER EVENT TRIGGER freshet ENABLE ALWAYS; -- also with session_replication_role = replica, as some migrations run
    END IF;
    IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'freshet_make_way') THEN
      CREATE EVENT TRIGGER freshet_make_way ON ddl_command_start WHEN TAG IN ('ALTER PUBLICATION') EXECUTE FUNCTION freshet.make_way();
      ALTER EVENT TRIGGER freshet_make_way ENABLE ALWAYS;
    END IF;
  EXCEPTION WHEN insufficient_privilege THEN
    RAISE WARNING 'this role may not create an event trigger; end each migration of a cached table with SELECT freshet.publish()';
  END;
END
$$;

-- The connected standbys. A role without pg_read_all_stats sees no position, so to it every physical
-- stream is one, unless its name says otherwise. The list is as old as the transaction's view of the statistics.
CREATE OR REPLACE FUNCTION freshet.standbys() RETURNS TABLE (name text, flushed pg_lsn, hidden boolean)
LANGUAGE sql STABLE AS $$
  SELECT lower(r.application_name), flush_lsn, r.state IS NULL
  FROM pg_catalog.pg_stat_replication r JOIN pg_catalog.pg_stat_activity a USING (pid)
  WHERE a.datid IS NULL AND (replay_lsn IS NOT NULL OR r.state IS NULL AND NOT starts_with(r.application_name, 'freshet:')
    AND r.application_name NOT IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal', 'barman_streaming_backup'))
$$;

-- How many standbys a move waits for, unless the session says otherwise. Those that are not members
-- count too, since nothing tells them apart, and one would otherwise stand in for a member that is down.
DO $$
DECLARE
  setup jsonb := current_setting('freshet.setup');
BEGIN
  PERFORM pg_stat_clear_snapshot();
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.replicas() RETURNS integer LANGUAGE sql RETURN %s',
    greatest((setup->'replicas')::integer, (SELECT count(*) FROM freshet.standbys())));
  EXECUTE format('CREATE OR REPLACE FUNCTION freshet.members() RETURNS text[] LANGUAGE sql RETURN %L::text[]',
    ARRAY(SELECT lower(jsonb_array_elements_text(setup->'members'))));
END
$$;

-- The receivers of this server's log. A logical stream or a backup cannot be promoted, but can acknowledge a commit.
CREATE OR REPLACE FUNCTION freshet.receivers() RETURNS TABLE (flushed pg_lsn, synchronous boolean, promotable boolean)
LANGUAGE sql STABLE AS $$
  SELECT flush_lsn, sync_state IN ('sync', 'quorum'),
    replay_lsn IS NOT NULL AND NOT EXISTS (SELECT FROM pg_catalog.pg_get_replication_slots() WHERE active_pid = pid AND slot_type = 'logical')
  FROM pg_catalog.pg_stat_get_wal_senders()
$$;

-- How many standbys a commit waits for: "ANY 2 (a, b, c)" is two, and a plain list one.
CREATE OR REPLACE FUNCTION freshet.awaited() RETURNS integer LANGUAGE sql STABLE
  RETURN coalesce(substring(lower(current_setting('synchronous_standby_names')) FROM '^\s*(?:any|first)?\s*([0-9]+)\s*[(]')::integer,
    (current_setting('synchronous_standby_names') <> '')::integer);

-- Whether the shard is declared with acks: quorum, and its settings bear that out, as the nodes check them.
CREATE OR REPLACE FUNCTION freshet.has_quorum() RETURNS boolean LANGUAGE sql STABLE
  RETURN (SELECT quorum FROM freshet.shard) AND freshet.awaited() > 0
    AND (SELECT reset_val IN ('on', 'remote_apply') FROM pg_settings WHERE name = 'synchronous_commit')
    AND freshet.members() @> ARRAY(SELECT coalesce(replace(name[1], '""', '"'), name[2]) FROM regexp_matches(
      regexp_replace(lower(current_setting('synchronous_standby_names')), '^\s*(?:any|first)?\s*[0-9]+\s*[(]', ''),
      '"((?:[^"]|"")*)"|([^\s,()"]+)', 'g') AS name);

-- Waits until the synchronous standbys hold the log up to a position. A commit that returns does not show that: its wait
-- may have been cancelled, turned off by SET LOCAL, or ended by a setting that its session has yet to load.
CREATE OR REPLACE FUNCTION freshet.await_quorum(target pg_lsn) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  deadline timestamptz := clock_timestamp() + interval '10 s';
  needed   integer     := greatest(freshet.awaited(), 1);
BEGIN
  WHILE (SELECT count(*) FROM freshet.receivers() WHERE synchronous AND promotable AND flushed >= target) < needed LOOP
    IF NOT pg_has_role('pg_read_all_stats', 'USAGE') THEN
      RAISE 'no token: the role that ran the set-up cannot see whether the replicas hold the log; run GRANT pg_read_all_stats TO %', quote_ident(current_user)
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF clock_timestamp() > deadline THEN
      RETURN false;
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
  RETURN true;
END
$$;

-- Waits until the commits so far are on this server's disk, also those with synchronous_commit off. It takes no transaction id.
CREATE OR REPLACE FUNCTION freshet.await_disk() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  target  pg_lsn      := pg_current_wal_insert_lsn();
  began   timestamptz := clock_timestamp();
  page    integer     := current_setting('wal_block_size');
  place   integer;
  filled  pg_lsn;  -- the end of the target's page
BEGIN
  IF pg_current_wal_flush_lsn() >= target THEN
    RETURN;
  END IF;
  -- The insert position skips the header of a page or a file that has no record yet.
  place := (pg_walfile_name_offset(target)).file_offset;
  target := target - CASE WHEN place = 40 THEN 40 WHEN place % page = 24 THEN 24 ELSE 0 END;
  filled := target + (page - (target - '0/0') % page) % page;
  WHILE pg_current_wal_flush_lsn() < target LOOP
    -- The log's end may be no commit, which nothing flushes on a quiet server.
    IF clock_timestamp() < began + interval '5 ms' THEN
      NULL;
    ELSIF current_setting('server_version_num')::integer >= 170000 THEN
      PERFORM pg_logical_emit_message(false, 'freshet', '', true);
      CONTINUE;
    -- Before that version only the WAL writer can be made to. It flushes every full page, and when idle looks every 25 rounds.
    ELSIF pg_current_wal_insert_lsn() < filled THEN
      PERFORM pg_logical_emit_message(false, 'freshet', repeat(' ', (filled - target)::integer));
    ELSIF clock_timestamp() > began + interval '10 s' + 25 * current_setting('wal_writer_delay')::interval THEN
      RAISE 'no token: the WAL writer has not flushed the log, so a crash could undo the commit; call again when it has'
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
    PERFORM pg_sleep(0.001);
  END LOOP;
END
$$;

-- Flushes the whole log in the middle of a writing transaction, and returns where it ended. To create an unlogged
-- sequence writes its first page out, and so the log before it. No function does that before PostgreSQL 17.
-- The sequence is rolled back, since a promotion can leave one unreadable, and an event trigger may forbid a drop. Callers hold the lock of begin_move.
DROP SEQUENCE IF EXISTS freshet.flusher;
CREATE OR REPLACE FUNCTION freshet.flush_log() RETURNS pg_lsn
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  inserted pg_lsn := pg_current_wal_insert_lsn();
BEGIN
  CREATE UNLOGGED SEQUENCE freshet.flusher;
  RAISE SQLSTATE 'FR000';
EXCEPTION WHEN SQLSTATE 'FR000' THEN
  RETURN inserted;
END
$$;

-- The replicas that may be promoted, if the session names them. The shard does not know who is marked out.
CREATE OR REPLACE FUNCTION freshet.in_service() RETURNS text[] LANGUAGE sql STABLE
  RETURN ARRAY(SELECT DISTINCT lower(btrim(name))
    FROM string_to_table(current_setting('freshet.in_service', true), ',') name WHERE btrim(name) <> '');

-- Whether a release may count on its commit's wait for a quorum. A copy never may: if a member that is marked
-- out answers and a failover follows, an undone release only stops reads, but an undone copy loses rows.
CREATE OR REPLACE FUNCTION freshet.quorum_keeps_release() RETURNS boolean LANGUAGE sql STABLE
  RETURN freshet.in_service() = '{}' AND freshet.has_quorum()
    AND (SELECT count(*) FROM freshet.receivers() WHERE synchronous AND promotable) >= freshet.awaited();

-- Waits until no promotion could lose what has been committed so far, durably or not. Returns whether one could
-- still lose this transaction once it commits. A quorum is not enough, since a member that is marked out may be part of it.
CREATE OR REPLACE FUNCTION freshet.await_replicas() RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
  target   pg_lsn      := freshet.flush_log();
  deadline timestamptz := clock_timestamp() + interval '10 s';
  named    text[]      := freshet.in_service();
  expected integer     := coalesce(nullif(cardinality(named), 0), nullif(current_setting('freshet.replicas', true), '')::integer, freshet.replicas());
  remedy   CONSTANT text := 'SET freshet.in_service to the application_name of every replica that may be promoted, with commas between.';
  holding  integer;
  needed   integer;
  mixed    boolean;
  blind    boolean;
  lacking  text;
BEGIN
  IF 'walreceiver' = ANY (named) THEN
    RAISE 'any standby may be called walreceiver; give each its own application_name in primary_conninfo'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF named = '{}' AND expected <> 0 AND expected < freshet.replicas() THEN
    RAISE 'freshet.replicas does not say which % of the % replicas count, so one that is marked out could answer for another', expected, freshet.replicas()
      USING ERRCODE = 'object_not_in_prerequisite_state', HINT = remedy;
  END IF;
  LOOP
    PERFORM pg_stat_clear_snapshot();
    SELECT count(*) FILTER (WHERE promotable AND flushed >= target), greatest(count(*) FILTER (WHERE promotable AND named = '{}'), expected),
      count(*) FILTER (WHERE synchronous <> promotable) > 0 INTO holding, needed, mixed FROM freshet.receivers();
    -- Under a quorum the members are known by name, so no other standby can stand in for one.
    IF named = '{}' AND expected <> 0 AND freshet.has_quorum() THEN
      holding := least(holding, needed - (cardinality(freshet.members()) - 1)
        + (SELECT count(DISTINCT name) FROM freshet.standbys() WHERE flushed >= target AND name = ANY (freshet.members())));
    END IF;
    blind := EXISTS (SELECT FROM freshet.standbys() WHERE hidden);
    lacking := (SELECT min(n) FROM unnest(named) n WHERE n NOT IN (SELECT name FROM freshet.standbys() WHERE flushed >= target));
    IF holding >= needed AND NOT blind AND lacking IS NULL THEN
      -- The commit needs no help if it waits for them all, and nothing else can answer for one.
      RETURN needed > 0 AND (freshet.awaited() < needed OR mixed OR named <> '{}');
    ELSIF clock_timestamp() <= deadline THEN
      PERFORM pg_sleep(0.005);
    ELSIF blind THEN
      RAISE 'this role cannot see whether the standbys hold this shard''s log; call again after GRANT pg_read_all_stats TO %', quote_ident(current_user)
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSIF lacking IS NOT NULL THEN
      RAISE 'no standby with the application_name % holds this shard''s log, so a failover could undo the move; call again when it does', lacking
        USING ERRCODE = 'object_not_in_prerequisite_state';
    ELSE
      RAISE 'only % of % replicas hold this shard''s log, so a failover could undo the move; call again when they all do', holding, needed
        USING ERRCODE = 'object_not_in_prerequisite_state',
          HINT = 'If one is marked out or will not be promoted, ' || remedy || ' If none may be, SET freshet.replicas = 0.';
    END IF;
  END LOOP;
END
$$;

-- How far each receiver has confirmed this server's log, and whether commits pass it over, as they do one that is catching up.
-- The nodes' role cannot see that by itself. It is empty unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.confirmations() RETURNS TABLE (pid integer, flushed pg_lsn, passed_over boolean)
LANGUAGE sql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT pid, flush_lsn, flush_lsn IS NULL OR state NOT IN ('streaming', 'stopping') FROM pg_stat_get_wal_senders() WHERE state IS NOT NULL
$$;
GRANT EXECUTE ON FUNCTION freshet.confirmations() TO PUBLIC;

-- Whether a replica's replay is seen to wait between two records. All that the replica has shown then lies within its replay position.
-- The nodes' role cannot see that by itself. It is false unless its owner has pg_read_all_stats.
CREATE OR REPLACE FUNCTION freshet.replay_rests() RETURNS boolean
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
  SELECT EXISTS (SELECT FROM pg_stat_get_activity(NULL) WHERE backend_type = 'startup'
    AND wait_event IN ('RecoveryRetrieveRetryInterval', 'RecoveryWalStream', 'RestoreCommand', 'RecoveryPause', 'RecoveryApplyDelay'))
$$;
GRANT EXECUTE ON FUNCTION freshet.replay_rests() TO PUBLIC;

-- Whether this shard owns a bucket, and no release of it is under way. A release first touches the
-- bucket's row in freshet.released, which shows at once in that row's xmax, and then reads the
-- bucket's rows. So a write that committed before this returned true is in what the release read.
-- On a subscriber, a row has the xmax of the lock that its own writer took.
CREATE OR REPLACE FUNCTION freshet.owns(bucket integer) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM freshet.ownership o JOIN freshet.released r USING (bucket), pg_snapshot_xmax(pg_current_snapshot()) unseen
    WHERE o.bucket = owns.bucket AND o.owned AND CASE WHEN r.xmax IN ('0', r.xmin) THEN true
      ELSE coalesce(pg_xact_status((unseen::text::bigint + age(unseen::xid) - age(r.xmax))::text::xid8), 'aborted') = 'aborted' END);
END
$$;

-- Whether the client's whole query is a SELECT of the token, perhaps after a COMMIT. Nothing in it then runs after the call.
CREATE OR REPLACE FUNCTION freshet.called_alone() RETURNS boolean LANGUAGE sql STABLE
  RETURN regexp_replace(lower(current_query()), $re$"(\w+)"|"[^"]*"|'[^']*'|--[^\n\r]*|/\*(?:[^*]|\*+[^*/])*\*+/$re$, ' \1 ', 'g')
    ~ $re$(?x) ^\s* (?:commit\s*;\s*)? select\s+ (?:\*\s*from\s+)? freshet\s*\.\s*token\s*
      \( (?:[^();] | \( (?:[^();] | \( [^();]* \))* \))* \)
      (?:\s*::\s*text)? (?:\s*(?:as\s+)?\w+)? [\s;]*$ $re$;

-- Raises an error if this transaction has written, or is about to. A statement locks its tables before it runs,
-- but gets a transaction id only with its first row, which for a data-modifying WITH may come last.
CREATE OR REPLACE FUNCTION freshet.refuse_writer() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL OR EXISTS (SELECT FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
      WHERE l.pid = pg_backend_pid() AND l.mode = 'RowExclusiveLock' AND c.relkind IN ('r', 'p', 'f', 'v') AND c.relnamespace <> 'pg_catalog'::regnamespace) THEN
    RAISE 'freshet.token was called in a statement or transaction that writes; call it after an explicit COMMIT, as a query of its own'
      USING ERRCODE = 'active_sql_transaction';
  END IF;
END
$$;

-- Keeps this transaction from committing a write. COMMIT runs the query of a cursor WITH HOLD, after any deferred
-- triggers. To make the transaction read-only would not do: that ends with a savepoint or an EXCEPTION block.
CREATE OR REPLACE FUNCTION freshet.forbid_writes() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM freshet.refuse_writer();
  IF current_setting('freshet.writes_forbidden', true) IS DISTINCT FROM 'on' THEN
    IF EXISTS (SELECT FROM pg_cursors WHERE name = 'freshet_token') THEN
      EXECUTE 'CLOSE freshet_token';
    END IF;
    EXECUTE 'DECLARE freshet_token NO SCROLL CURSOR WITH HOLD FOR SELECT freshet.refuse_writer() WHERE pg_current_xact_id_if_assigned() IS NOT NULL';
    SET LOCAL freshet.writes_forbidden = on;
  END IF;
END
$$;

-- How far the log is flushed. Half a record can be flushed up to a page's end, and a crash then loses no write, so nodes cannot
-- always call such a position lost. This moves past one, by a message that it flushes. PostgreSQL 16 has no function for that.
CREATE OR REPLACE FUNCTION freshet.flushed() RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  flushed pg_lsn := pg_current_wal_flush_lsn();
BEGIN
  WHILE (flushed - '0/0') % 8192 = 0 LOOP
    EXIT WHEN has_function_privilege(to_regprocedure('pg_catalog.pg_logical_emit_message(boolean, text, text, boolean)')::oid, 'EXECUTE') IS NOT TRUE;
    flushed := pg_logical_emit_message(false, 'freshet', '', true);
  END LOOP;
  RETURN flushed;
END
$$;

-- Waits until the commits so far are durable, or with a position, those before it. A commit that logs nothing waits for no replica,
-- although it may be a retry that has found its write done. After any other, this has nothing to wait for. It returns a flush position past them.
CREATE OR REPLACE FUNCTION freshet.await_durable(target pg_lsn, quorum boolean) RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  flushed pg_lsn := pg_current_wal_flush_lsn();
BEGIN
  IF (flushed >= target) IS NOT TRUE THEN
    PERFORM freshet.await_disk();
    flushed := freshet.flushed();
    target := flushed;
  ELSIF (flushed - '0/0') % 8192 = 0 THEN
    flushed := freshet.flushed();
  END IF;
  IF quorum THEN
    IF NOT freshet.await_quorum(target) THEN
      RAISE 'no token: this shard is declared with acks: quorum, but too few synchronous replicas hold its log, so a failover could undo the commit'
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
  END IF;
  RETURN flushed;
END
$$;

-- Call this after COMMIT. Reads that carry the result see the commit, for the given keys or,
-- with none, for the whole shard.
CREATE OR REPLACE FUNCTION freshet.token(VARIADIC keys text[] DEFAULT '{}') RETURNS text
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  shard      freshet.shard;
  durability text := current_setting('synchronous_commit');
  -- The Go client has seen for itself how its commit ran and ended. It says so in its query.
  observed   boolean := coalesce(starts_with(current_query(), 'SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */'), false);
  -- It has noted that commit's synchronous_commit, and where the log ended just before.
  noted      text[]  := string_to_array(current_setting('freshet.commit', true), ' ');
  -- Whether the transaction may yet commit a write. Only a simple query that began it is sure to end it.
  unfinished boolean := NOT observed AND statement_timestamp() <> transaction_timestamp();
  flushed    pg_lsn;
  timeline   bigint;
  badge      bigint;
  database   numeric;
  booted     bigint := extract(epoch FROM pg_postmaster_start_time()) * 1000000;
  whole      text;
  opened     text;
  token      text;
  key        text;
  k          freshet.keys;
  parts      text[];
  spelled    text;
  home       integer;
  -- A token for a misspelled key would protect no read. Covering the whole shard is always right.
  widened    boolean := false;
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'freshet.token was called on a replica; call it on the connection that committed'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE 'freshet.token was called in a transaction that has written; call it after an explicit COMMIT'
      USING ERRCODE = 'active_sql_transaction';
  ELSIF (observed OR freshet.called_alone()) IS NOT TRUE THEN
    -- After a call of its own, a driver without autocommit goes on to its next write in the same transaction.
    PERFORM freshet.forbid_writes();
    unfinished := false;
  END IF;
  SELECT * INTO STRICT shard FROM freshet.shard;
  IF durability = 'off' OR shard.quorum AND durability IN ('local', 'remote_write') THEN
    RAISE 'no token: with synchronous_commit = %, a commit is less durable than this shard is declared to be; set it to on', durability
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF shard.quorum AND current_setting('synchronous_standby_names') = '' THEN
    RAISE 'no token: this shard is declared with acks: quorum, but synchronous_standby_names is empty'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;

  IF NOT observed THEN
    flushed := freshet.await_durable(NULL, shard.quorum);
  ELSIF noted[2] IS NOT NULL AND noted[1] <> 'off' AND (noted[1] IN ('on', 'remote_apply') OR NOT shard.quorum) THEN
    -- The client refuses a weaker commit itself.
    BEGIN
      flushed := freshet.await_durable(noted[2]::pg_lsn, shard.quorum);
    EXCEPTION WHEN query_canceled THEN
      RAISE 'no token: the wait for the log before the commit to become durable was cancelled' USING ERRCODE = 'object_not_in_prerequisite_state';
    END;
  ELSE
    flushed := freshet.flushed();
  END IF;

  -- The first eight digits of a WAL file's name are its timeline.
  timeline := ('x' || left(pg_walfile_name(flushed), 8))::bit(32)::bigint;
  IF timeline < 100000 AND flushed < '10000/0' THEN
    SELECT b.badge INTO badge FROM freshet.badge b JOIN freshet.shard s ON s.id = b.shard;
  END IF;
  -- A digest of the servers' system identifier and the database's oid tells this database from one that it replaced, or was upgraded from.
  IF shard.epoch < 1000000000 AND has_function_privilege('pg_catalog.pg_control_system()'::regprocedure::oid, 'EXECUTE') THEN
    SELECT 100000 + (system_identifier + 11400714819323198485 * d.oid::bigint) % 18446744073709551616 % 79999 INTO database
      FROM pg_catalog.pg_control_system(), pg_catalog.pg_database d WHERE datname = current_database();
  END IF;
  -- The server's start names its run, which tells this log from another with the same timeline.
  whole := concat_ws('.', 'f1', shard.id,
    CASE WHEN timeline < 100000 THEN concat(coalesce(database * 100000000000000, 0) + shard.epoch * 100000 + timeline, '.', 2147483649 + booted % 1073741824 * 2)
      ELSE concat(shard.epoch, '.', timeline) END,
    to_hex((flushed - '0/0')::bigint | coalesce(badge << 48, 0)));

  FOREACH key IN ARRAY coalesce(keys, '{}') LOOP
    <<checking>>
    BEGIN
      -- The commonest key takes a short cut, which saves a third of the call's time: a number, under modulo routing, in a bucket
      -- that is owned and not being released. Should the table's key be no number, nodes take this one for the whole shard.
      IF key ~ '^[^:]+:(0|[1-9][0-9]{0,17})$' THEN
        home := split_part(key, ':', 2)::bigint % shard.buckets;
        PERFORM FROM freshet.tables t, freshet.ownership o JOIN freshet.released r USING (bucket)
          WHERE t.prefix = split_part(key, ':', 1) AND t.method = 'modulo' AND t.route_by IS NULL AND o.bucket = home AND o.owned AND r.xmax = '0';
        EXIT checking WHEN FOUND;
      END IF;

      IF k.prefix IS DISTINCT FROM split_part(key, ':', 1) THEN
        SELECT * INTO k FROM freshet.keys WHERE prefix = split_part(key, ':', 1);
      END IF;
      IF k.route IS NULL OR k.kinds IS NULL THEN
        widened := true;
        CONTINUE;
      END IF;
      parts := ARRAY[substr(key, length(k.prefix) + 2)];
      IF cardinality(k.kinds) > 1 THEN
        widened := widened OR parts[1] ~ '%(?!25|3A)';
        parts := string_to_array(parts[1], ':');
        FOR i IN 1 .. cardinality(parts) LOOP
          parts[i] := replace(replace(parts[i], '%3A', ':'), '%25', '%');
        END LOOP;
      END IF;
      IF (strpos(key, ':') > 0 AND cardinality(parts) = cardinality(k.kinds)) IS NOT TRUE THEN
        widened := true;
        -- What comes before a surplus colon is still in its place.
        CONTINUE WHEN (k.route = 1 AND k.kinds[1] IN ('integer', 'uuid')) IS NOT TRUE;
      END IF;
      FOR i IN 1 .. cardinality(k.kinds) LOOP
        spelled := freshet.spell(k.kinds[i], parts[i]);
        widened := widened OR (spelled = parts[i]) IS NOT TRUE;
        parts[i] := spelled;
      END LOOP;

      home := freshet.route(k.method, k.function, shard.buckets, k.bounds, k.kinds[k.route], parts[k.route]);
      IF home IS NOT NULL AND NOT freshet.owns(home) THEN
        RAISE 'no token: % is in bucket %, which shard % does not own. The transaction was committed and must not be retried', key, home, shard.id
          USING ERRCODE = 'FR002', HINT = 'If it wrote that key here, the cache and the bucket''s owner may never see the write. '
            'Check the application''s routing, and whether the bucket has moved.';
      END IF;
    END checking;

    IF NOT widened THEN
      token := concat_ws(',', token, whole || '.' || translate(encode(convert_to(key, 'UTF8'), 'base64'), E'+/=\n', '-_'));
      widened := octet_length(key) > 96 OR length(token) > 512;
    END IF;
  END LOOP;
  token := CASE WHEN widened OR token IS NULL THEN whole ELSE token END;
  IF unfinished THEN
    -- An open part, on timeline 0, covers all that is committed before it is first read with. Its position never comes,
    -- and differs from call to call, since nodes note when they first saw a part.
    opened := concat_ws('.', 'f1', shard.id, shard.epoch * 100000, 2147483648 + booted % 1073741824 * 2,
      to_hex((1::bigint << 47) | (extract(epoch FROM clock_timestamp()) * 1000000)::bigint % (1::bigint << 47) | coalesce(badge << 48, 0)));
    token := token || ',' || CASE WHEN length(token) <= 250 THEN replace(token, whole, opened) ELSE opened END;
  END IF;
  RETURN token;
END
$$;

-- Names a stretch of the primary's life in which it cannot have lost a commit. PostgreSQL's own timeline
-- (the first eight digits of a WAL file's name) can outlast a restore, and be given out twice. The
-- server's start tells of those, and the statistics, which a crash discards, of a backend's crash.
-- A mover that copies "what has changed since" must start again when this changes on either shard.
CREATE OR REPLACE FUNCTION freshet.timeline() RETURNS bigint LANGUAGE sql
  RETURN 1073741824 + ('x' || encode(sha256(convert_to(concat_ws(' ',
    left(pg_walfile_name(pg_current_wal_flush_lsn()), 8), extract(epoch FROM pg_postmaster_start_time()),
    extract(epoch FROM pg_stat_get_bgwriter_stat_reset_time())), 'UTF8')), 'hex'))::bit(30)::bigint;

-- Starts a change of ownership: checks the buckets, and makes other changes wait.
CREATE OR REPLACE FUNCTION freshet.begin_move(moved integer[]) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  shard freshet.shard;
BEGIN
  SELECT * INTO STRICT shard FROM freshet.shard FOR UPDATE;
  IF (cardinality(moved) > 0 AND 0 <= ALL (moved) AND shard.buckets > ALL (moved)) IS NOT TRUE THEN
    RAISE 'name one or more buckets from 0 to %', shard.buckets - 1;
  END IF;
  -- A release that a failover undid would leave a bucket with two owners.
  IF current_setting('synchronous_commit') <> 'remote_apply' THEN
    SET LOCAL synchronous_commit = on;
  END IF;
  RETURN shard.epoch;
END
$$;

-- What the cached tables hold in some buckets. It reads each table once, in full. Equal rows give
-- equal digests, whatever the order of a shard's columns and the session's settings.
CREATE OR REPLACE FUNCTION freshet.contents(buckets integer[])
RETURNS TABLE (prefix text, bucket integer, rows bigint, digest bigint) LANGUAGE plpgsql STABLE
SET search_path = pg_catalog, pg_temp SET row_security = off SET TimeZone = 'UTC' SET DateStyle = 'ISO, MDY'
SET IntervalStyle = iso_8601 SET extra_float_digits = 1 SET bytea_output = hex SET lc_monetary = 'C' AS $$
DECLARE
  k freshet.keys;
BEGIN
  FOR k IN SELECT * FROM freshet.keys c WHERE c.names IS NOT NULL ORDER BY c.prefix LOOP
    PERFORM freshet.require_buckets(k);
    RETURN QUERY EXECUTE format(
      'SELECT %1$L::text, %2$s, count(*), bit_xor(hashtextextended(ROW(%1$L, %3$s)::text COLLATE "C", 0)) FROM %4$s t WHERE %2$s = ANY (%5$L) GROUP BY 2 ORDER BY 2',
      k.prefix, freshet.bucket_sql(k), (SELECT string_agg('t.' || quote_ident(attname), ', ' ORDER BY attname) FROM pg_attribute
        WHERE attrelid = k.relation AND attnum > 0 AND NOT attisdropped AND (k.columns IS NULL OR attname = ANY (k.columns || k.names))),
      k.relation::regclass, buckets);
  END LOOP;
END
$$;

-- Whether this transaction reads the tables as they were at its first query.
CREATE OR REPLACE FUNCTION freshet.keeps_snapshot() RETURNS boolean LANGUAGE sql STABLE
  RETURN current_setting('transaction_isolation') IN ('repeatable read', 'serializable');

-- A receipt is the proof of a release, in one number. From the top, it has the release's epoch, 10 bits
-- that depend on the epoch and the buckets, and 32 that also depend on the buckets' rows. All are inverted:
-- the take of set-up format 2 would use a positive number as an epoch.
CREATE OR REPLACE FUNCTION freshet.receipt(buckets integer[], epoch bigint, digest bigint) RETURNS bigint
LANGUAGE sql IMMUTABLE
  RETURN (SELECT ~((epoch << 42) | ((hashtextextended(named, 0) & 0x3FF) << 32) | (hashtextextended(named, digest) & 0xFFFFFFFF))
    FROM (SELECT concat(epoch, ARRAY(SELECT DISTINCT unnest(buckets) ORDER BY 1)) COLLATE "C") AS release(named));

-- Gives buckets up, once writes to them have stopped. Returns the receipt to pass to freshet.take.
-- Nobody may take them while a failover could undo that. So where a commit does not wait for all
-- replicas this returns NULL, and a second call, after the commit, waits for them.
CREATE OR REPLACE FUNCTION freshet.release(buckets integer[]) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  raised   bigint := freshet.begin_move(buckets) + 1;
  fresh    boolean := EXISTS (SELECT FROM freshet.ownership WHERE bucket = ANY (buckets) AND owned);
  at_risk  boolean;
  -- Whether this transaction's snapshot is from before the release, and so may lack writes that got tokens.
  blind    boolean;
  stranger integer;
  latest   bigint := (SELECT max(epoch) FROM freshet.ownership WHERE bucket = ANY (buckets));
BEGIN
  SELECT b INTO stranger FROM unnest(buckets) b WHERE b NOT IN (SELECT bucket FROM freshet.ownership);
  IF FOUND THEN
    RAISE 'this shard has never owned bucket %', stranger;
  END IF;
  -- A bucket of an earlier release has another owner by now, and what is left of it here is stale.
  SELECT bucket INTO stranger FROM freshet.ownership WHERE bucket = ANY (buckets) AND NOT owned AND (fresh OR epoch < latest);
  IF FOUND THEN
    RAISE 'bucket % was released before the others; leave it out', stranger;
  END IF;

  IF fresh THEN
    SET LOCAL freshet.moving = on;
    UPDATE freshet.ownership SET owned = false, epoch = raised WHERE bucket = ANY (buckets);
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
    UPDATE freshet.released SET began = pg_current_wal_insert_lsn() WHERE bucket = ANY (buckets);
    latest := raised;
  END IF;
  blind := current_setting('freshet.moving', true) = 'on' AND freshet.checks_rows() AND freshet.keeps_snapshot();
  -- A repeated call changes nothing, unless the release was blind or under format 2, and left no digest.
  IF blind THEN
    UPDATE freshet.released SET digest = NULL WHERE bucket = ANY (buckets) AND fresh;
  ELSIF fresh OR EXISTS (SELECT FROM freshet.released WHERE bucket = ANY (buckets) AND digest IS NULL) THEN
    -- From here on freshet.token refuses these buckets' keys. Rows that go unread get a digest that no copy has.
    UPDATE freshet.released SET digest = CASE WHEN freshet.checks_rows() THEN 0 ELSE hashint4extended(bucket, 0) END
      WHERE bucket = ANY (buckets);
    IF freshet.checks_rows() THEN
      UPDATE freshet.released r SET digest = c.digest
        FROM (SELECT bucket, bit_xor(digest) FROM freshet.contents(buckets) GROUP BY 1) AS c(bucket, digest) WHERE r.bucket = c.bucket;
    END IF;
  END IF;
  at_risk := freshet.await_replicas();
  at_risk := at_risk AND NOT freshet.quorum_keeps_release();
  IF fresh THEN
    RAISE LOG 'freshet: % released buckets % at epoch %', session_user, buckets, raised;
  END IF;
  IF blind OR at_risk AND current_setting('freshet.moving', true) = 'on' THEN
    RAISE NOTICE 'released; commit, then call freshet.release again for the receipt';
    RETURN NULL;
  END IF;
  SET LOCAL freshet.counts_on_commit = on;
  RETURN freshet.receipt(buckets, latest, (SELECT bit_xor(digest) FROM freshet.released WHERE bucket = ANY (buckets)));
END
$$;

-- A receipt that is given before its release commits counts on that commit's wait for the replicas, as does a take of uncommitted rows.
-- The transaction may have stayed open since, so this looks at them again at its end.
CREATE OR REPLACE FUNCTION freshet.end_move() RETURNS trigger
LANGUAGE plpgsql AS $$
DECLARE
  at_risk boolean;
BEGIN
  IF current_setting('freshet.counts_on_commit', true) = 'on' THEN
    at_risk := freshet.await_replicas();
    IF at_risk AND (current_setting('freshet.copying', true) = 'on' OR NOT freshet.quorum_keeps_release())
        OR current_setting('synchronous_commit') NOT IN ('on', 'remote_apply') THEN
      RAISE 'this commit would no longer wait for the replicas, so the transaction is undone; discard what it returned, and repeat it'
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
  END IF;
  RETURN NULL;
END
$$;
DO $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = 'freshet.shard'::regclass AND tgname = 'end_move') THEN
    CREATE CONSTRAINT TRIGGER end_move AFTER UPDATE ON freshet.shard INITIALLY DEFERRED
      FOR EACH ROW WHEN (current_setting('freshet.moving', true) = 'on') EXECUTE FUNCTION freshet.end_move();
  END IF;
END
$$;

-- Claims buckets at an epoch, unless this shard has owned them since after_epoch. Returns the epoch of its claims.
CREATE OR REPLACE FUNCTION freshet.claim(buckets integer[], after_epoch bigint, claimed bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  raised bigint := greatest(freshet.begin_move(buckets) + 1, claimed);
BEGIN
  INSERT INTO freshet.ownership AS o SELECT DISTINCT b, claimed, true FROM unnest(buckets) b
    ON CONFLICT (bucket) DO UPDATE SET epoch = claimed, owned = true WHERE NOT o.owned OR o.epoch <= after_epoch;
  IF FOUND THEN
    UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
    RAISE LOG 'freshet: % took buckets % at epoch %', session_user, buckets, claimed;
  END IF;
  RETURN (SELECT max(epoch) FROM freshet.ownership WHERE bucket = ANY (buckets));
END
$$;

-- Takes buckets with no proof that their owner has let go, or that their rows are here. If it has not,
-- the nodes serve neither. An epoch must be given if another shard has released them since this one did.
CREATE OR REPLACE FUNCTION freshet.seize(buckets integer[], after_epoch bigint DEFAULT 0) RETURNS bigint
LANGUAGE plpgsql STRICT AS $$
BEGIN
  IF after_epoch NOT BETWEEN 0 AND 1 << 20 THEN
    RAISE '% is not an epoch; a receipt is for freshet.take', after_epoch;
  END IF;
  RETURN freshet.claim(buckets, after_epoch, greatest(freshet.begin_move(buckets), after_epoch) + 1);
END
$$;

-- Gives the operator's word that no other shard has this one's buckets. Until its primary restarts, nodes that
-- remember no owner then serve them without having heard from every other shard.
CREATE OR REPLACE FUNCTION freshet.confirm() RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
  raised bigint := freshet.begin_move('{0}') + 1;
BEGIN
  UPDATE freshet.shard SET epoch = raised WHERE epoch < raised;
  INSERT INTO freshet.confirmed (shard, epoch) SELECT id, epoch FROM freshet.shard
    ON CONFLICT (shard) DO UPDATE SET epoch = excluded.epoch, booted = DEFAULT, writer = DEFAULT;
  UPDATE freshet.confirmed SET writer = xmin WHERE writer <> xmin; -- under a savepoint, the row has that one's id
END
$$;

-- Takes buckets over, if they have been released and their rows are here. Returns the new epoch.
-- The receipt's parameter has the name that it had in format 2, since a function keeps its grants only with that.
CREATE OR REPLACE FUNCTION freshet.take(buckets integer[], released_epoch bigint) RETURNS bigint
LANGUAGE plpgsql AS $$
DECLARE
  receipt  ALIAS FOR released_epoch;
  released bigint := (~receipt) >> 42;
  wrote    boolean := pg_current_xact_id_if_assigned() IS NOT NULL;
  mine     freshet.ownership;
  here     record;
BEGIN
  PERFORM freshet.begin_move(buckets);
  IF (released > 0 AND receipt >> 32 = freshet.receipt(buckets, released, 0) >> 32) IS NOT TRUE THEN
    RAISE 'pass the receipt that freshet.release returned on the old shard for exactly these buckets; if that was NULL, call it there again';
  END IF;
  SELECT * INTO mine FROM freshet.ownership WHERE bucket = ANY (buckets) AND NOT owned AND epoch >= released;
  IF mine.epoch = released THEN
    RAISE 'this is the shard that released bucket %; run the take on the new shard', mine.bucket
      USING HINT = 'To abandon the move, make sure that no other shard has taken the buckets, and call freshet.seize here.';
  ELSIF mine.epoch > released THEN
    RAISE 'this shard released bucket % at epoch %, after epoch %; pass the receipt of the latest release', mine.bucket, mine.epoch, released;
  END IF;

  -- A repeated call does not compare, since the shard may have had writes.
  IF freshet.checks_rows() AND NOT buckets <@ ARRAY(SELECT bucket FROM freshet.ownership WHERE owned AND epoch > released) THEN
    IF freshet.keeps_snapshot() THEN
      RAISE 'this transaction may not see the copy as it is now; call freshet.take after BEGIN ISOLATION LEVEL READ COMMITTED'
        USING ERRCODE = 'invalid_transaction_state';
    END IF;
    SELECT coalesce(sum(rows), 0) AS rows, coalesce(bit_xor(digest), 0) AS digest INTO here FROM freshet.contents(buckets);
    IF receipt <> freshet.receipt(buckets, released, here.digest) THEN
      -- A failover or a restore can undo a take, and leave no trace of it here. The old shard's rows may then be outdated or deleted.
      RAISE 'the rows of these buckets are not those that the old shard released. %', CASE WHEN here.rows = 0 THEN 'This shard has none: copy them, and call again'
        ELSE format('This shard has %s. If it took them before, still has that whole copy, and has been written to since, '
          'a new copy would lose those writes: run SELECT freshet.seize(%L, %s) here instead. Otherwise copy them again, and call again', here.rows, buckets, released) END
        USING ERRCODE = 'FR001', HINT = format('SELECT * FROM freshet.contents(%L) on both shards shows which differ. If none does, '
          'the old shard was written to after the release: call freshet.seize there, and start the move again.', buckets);
    END IF;
  END IF;
  -- A take that a failover undoes can be repeated, as long as the rows are still here.
  IF freshet.await_replicas() AND wrote THEN
    RAISE 'a failover could lose what this transaction has written; commit the copy, and call freshet.take in a transaction of its own'
      USING ERRCODE = 'active_sql_transaction';
  ELSIF wrote THEN
    SET LOCAL freshet.moving = on;
    SET LOCAL freshet.copying = on;
    SET LOCAL freshet.counts_on_commit = on;
  END IF;
  -- The claim follows just this release. So a later one, of which this shard cannot know, outranks it.
  RETURN freshet.claim(buckets, released, released + 1);
END
$$;

DROP FUNCTION IF EXISTS freshet.copied_on();

-- Whatever the default privileges are, every role may use the functions that change nothing. Each
-- change of ownership goes through begin_move.
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA freshet TO PUBLIC;
REVOKE ALL ON FUNCTION freshet.begin_move, freshet.flush_log, freshet.release, freshet.take, freshet.grant_reads, freshet.publish, freshet.follow_ddl FROM PUBLIC;
DO $$
DECLARE
  mover regrole;
BEGIN
  FOR mover IN SELECT grantee FROM pg_proc, aclexplode(proacl) WHERE oid = 'freshet.begin_move'::regproc LOOP
    EXECUTE format('GRANT EXECUTE ON FUNCTION freshet.flush_log TO %s', mover);
  END LOOP;
END
$$;

COMMIT;
