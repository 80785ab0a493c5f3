-- A value as a key spells it, or NULL if the text is no value of that kind. For a constant kind, the planner keeps only its line.
CREATE OR REPLACE FUNCTION freshet.spell(kind text, value text) RETURNS text
LANGUAGE sql STABLE PARALLEL SAFE
  RETURN CASE
    WHEN kind IN ('text', 'enum') THEN value
    WHEN kind = 'integer' AND pg_input_is_valid(value, 'bigint') THEN value::bigint::text
    WHEN kind = 'uuid' AND pg_input_is_valid(value, 'uuid') THEN value::uuid::text
    WHEN kind = 'bytea' AND value ~ '^([0-9A-Fa-f]{2})*$' THEN lower(value)
    WHEN kind = 'date' AND pg_input_is_valid(value, 'date') THEN to_json(value::date) #>> '{}'
    WHEN kind = 'timestamp' AND pg_input_is_valid(value, 'timestamp') THEN to_json(value::timestamp) #>> '{}'
    WHEN kind = 'timestamptz' AND pg_input_is_valid(value, 'timestamptz')
      THEN regexp_replace(to_json(value::timestamptz AT TIME ZONE 'UTC') #>> '{}', '(?<=[0-9])(?=( BC)?$)', 'Z')
  END;

-- An expression for a value of a table's routing column, in the type that stands for its kind.
-- An enum is not cast, since its owner can give it a cast to text.
CREATE OR REPLACE FUNCTION freshet.typed_sql(k freshet.keys, value text) RETURNS text LANGUAGE sql IMMUTABLE
  RETURN CASE k.kinds[k.route] WHEN 'text' THEN '(' || value || '::text COLLATE "C")'
    WHEN 'enum' THEN '(CASE WHEN ' || value || ' IS NOT NULL THEN concat(' || value || ') END COLLATE "C")'
    ELSE value || '::' || replace(k.kinds[k.route], 'integer', 'bigint') END;

-- An expression for the bucket of such a value, or NULL if the routing does not apply to its kind. It gives what the nodes
-- compute, and uses no text whose form depends on the session. PARTITION BY HASH adds one constant to a value's own hash, and an array of one element adds 31.
CREATE OR REPLACE FUNCTION freshet.bucket_sql(k freshet.keys, value text) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  buckets integer := (SELECT buckets FROM freshet.shard);
  kind    text    := k.kinds[k.route];
  typed   text    := freshet.typed_sql(k, value);
  bytes   text    := CASE WHEN kind = 'bytea' THEN typed WHEN kind IN ('integer', 'text', 'uuid', 'enum') THEN format('convert_to(%s::text, ''UTF8'')', typed) END;
  bounds  text    := replace(kind, 'integer', 'bigint') || '[]';
  hash    text;
BEGIN
  IF k.method = 'whole' THEN
    RETURN NULL;
  ELSIF buckets = 1 THEN
    RETURN CASE WHEN kind IS NOT NULL THEN '0::integer' END;
  ELSIF k.method = 'modulo' AND kind = 'integer' THEN
    RETURN format(CASE k.function WHEN 'abs' THEN 'abs(%s %% %s)::integer' ELSE '((%s %% %s + %2$s) %% %2$s)::integer' END, typed, buckets);
  ELSIF k.method = 'range' AND kind IN ('text', 'uuid', 'bytea') THEN
    RETURN format('width_bucket(%s COLLATE "C", %L::text[])', CASE kind WHEN 'bytea' THEN format('encode(%s, ''hex'')', typed) ELSE value || '::text' END, k.bounds);
  ELSIF k.method = 'range' AND kind <> 'enum' THEN
    -- pg_input_is_valid would keep its first call's type, were that a variable.
    RETURN CASE WHEN k.bounds[1] ~ CASE kind WHEN 'integer' THEN '^-?[0-9]+$' ELSE '^[0-9]{4,}-[0-9]{2}-[0-9]{2}' END AND CASE kind
        WHEN 'integer' THEN pg_input_is_valid(k.bounds::text, 'bigint[]') WHEN 'date' THEN pg_input_is_valid(k.bounds::text, 'date[]')
        WHEN 'timestamp' THEN pg_input_is_valid(k.bounds::text, 'timestamp[]') WHEN 'timestamptz' THEN pg_input_is_valid(k.bounds::text, 'timestamptz[]') END
      THEN format('width_bucket(%s, %L::%s)', typed, k.bounds, bounds) END;
  ELSIF k.method <> 'hash' THEN
    RETURN NULL;
  ELSIF k.function IN ('crc32', 'fnv1a', 'murmur3') THEN
    hash := CASE WHEN k.function = 'crc32' AND to_regproc('pg_catalog.crc32') IS NOT NULL THEN 'pg_catalog.' ELSE 'freshet.' END || k.function || '(' || bytes || ')';
    RETURN '(' || hash || ' % ' || buckets::text || ')::integer';
  END IF;
  hash := CASE WHEN k.function <> 'postgres' THEN format('freshet.%I(', k.function) || bytes || ')'
    WHEN kind <> 'enum' THEN 'hash_array_extended(ARRAY[' || typed || '], 0x7A5B22367996DCFD)::numeric - 31 + 0x49A0F4DD15E5A8E3' END;
  RETURN '((' || hash || ' + 0x10000000000000000) % 0x10000000000000000 % ' || buckets::text || ')::integer';
END
$$;

-- SET freshet.check_rows = off skips the scans with which the set-up and a move check where rows are.
CREATE OR REPLACE FUNCTION freshet.checks_rows() RETURNS boolean LANGUAGE sql STABLE
  RETURN coalesce(nullif(current_setting('freshet.check_rows', true), '')::boolean, true);

CREATE OR REPLACE FUNCTION freshet.has_rows(relation oid) RETURNS boolean LANGUAGE sql
  RETURN EXISTS (SELECT FROM freshet.ask_owners(relation, 'SELECT ''a row'' FROM t LIMIT 1') answer WHERE answer IS NOT NULL);

-- Fails if a table's rows are in no bucket, since a check of buckets would pass over them.
CREATE OR REPLACE FUNCTION freshet.require_buckets(k freshet.keys) RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF freshet.bucket_sql(k, 'value') IS NOT NULL THEN
    RETURN;
  ELSIF freshet.has_rows(k.relation) THEN
    RAISE 'routing by % does not fit the key of %, so its rows are in no bucket; give the table a routing of its own, or stop caching it, and run the set-up', k.method, k.relation::regclass
      USING HINT = 'While nodes run, reload them without the table first.';
  END IF;
END
$$;
