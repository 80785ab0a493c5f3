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
