-- The shard's identity, and its own record of the buckets that it has or once had.
CREATE SCHEMA IF NOT EXISTS freshet;

CREATE TABLE IF NOT EXISTS freshet.shard (
  id             integer PRIMARY KEY,
  epoch          bigint  NOT NULL,  -- raised by every release and take
  format         integer NOT NULL,
  buckets        integer NOT NULL,
  initial_shards integer NOT NULL,
  quorum         boolean NOT NULL,  -- whether a commit counts only once a replica holds it
  prefixes       text[]  NOT NULL   -- the names of the cached tables, as they begin a key
) WITH (vacuum_truncate = false);

CREATE TABLE IF NOT EXISTS freshet.ownership (
  bucket integer PRIMARY KEY,
  epoch  bigint  NOT NULL,
  owned  boolean NOT NULL
) WITH (vacuum_truncate = false);

DO $$
DECLARE
  setup jsonb := current_setting('freshet.setup');
  tier  text  := setup->>'role';
  have  freshet.shard;
  want  freshet.shard := ROW(setup->>'shard', 1, setup->>'format', setup->>'buckets',
    setup->>'initial_shards', setup->>'quorum',
    ARRAY(SELECT t->>'prefix' FROM jsonb_array_elements(setup->'tables') t));
BEGIN
  -- Readers go on; a second run of this script, or a move, waits.
  LOCK TABLE freshet.shard IN EXCLUSIVE MODE;
  SELECT * INTO have FROM freshet.shard;
  IF NOT FOUND THEN
    INSERT INTO freshet.shard SELECT want.*;
    INSERT INTO freshet.ownership
      SELECT b, want.epoch, true FROM generate_series(0, want.buckets - 1) b
      WHERE b % want.initial_shards = want.id;
  ELSIF have.format > want.format THEN
    RAISE 'this shard has set-up format %, which is newer than this script; use a newer freshet', have.format;
  ELSIF have.id <> want.id THEN
    RAISE 'this database is shard %, not shard %; run the script from freshet setup --shard %', have.id, want.id, have.id;
  ELSIF want.buckets % have.buckets <> 0 OR setup->>'by' = 'range' AND have.buckets NOT IN (1, want.buckets) THEN
    RAISE 'this shard has % buckets, which do not split into %; set routing.buckets to %', have.buckets, want.buckets, have.buckets;
  ELSIF have.initial_shards <> want.initial_shards THEN
    RAISE 'the buckets were first spread over % shards, not %; set routing.initial_shards to %, so that added shards start with none',
      have.initial_shards, want.initial_shards, have.initial_shards;
  ELSIF (have.format, have.quorum, have.prefixes) <> (want.format, want.quorum, want.prefixes) THEN
    UPDATE freshet.shard SET format = want.format, quorum = want.quorum, prefixes = want.prefixes WHERE id = want.id;
  END IF;

  -- With a multiple of the old count, bucket b is part of the old bucket b % count, and stays put.
  IF have.buckets < want.buckets THEN
    IF EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'freshet:%:probe') THEN
      RAISE 'splitting % buckets into % would make the running nodes refuse this shard; stop them first, or set routing.buckets to %',
        have.buckets, want.buckets, have.buckets;
    END IF;
    INSERT INTO freshet.ownership
      SELECT b, epoch, owned FROM freshet.ownership, generate_series(bucket + have.buckets, want.buckets - 1, have.buckets) b;
    UPDATE freshet.ownership SET epoch = have.epoch + 1 WHERE owned;
    UPDATE freshet.shard SET buckets = want.buckets, epoch = epoch + 1 WHERE id = want.id;
  END IF;

  IF NOT EXISTS (SELECT FROM pg_roles WHERE rolname = tier) THEN
    EXECUTE format('CREATE ROLE %I LOGIN REPLICATION', tier);
    RAISE WARNING 'created role % without a password; to give it one, run \password % in psql', tier, quote_ident(tier);
  END IF;
  IF NOT has_database_privilege(tier, current_database(), 'CONNECT') THEN
    EXECUTE format('GRANT CONNECT ON DATABASE %I TO %I', current_database(), tier);
  END IF;
END
$$;

-- Every writer reads freshet.shard through freshet.token, and every filler reads freshet.ownership.
GRANT USAGE ON SCHEMA freshet TO PUBLIC;
GRANT SELECT ON freshet.shard, freshet.ownership TO PUBLIC;
