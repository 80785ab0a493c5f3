CREATE SCHEMA IF NOT EXISTS freshet;

-- The shard's identity.
CREATE TABLE IF NOT EXISTS freshet.shard (
  id             integer PRIMARY KEY,
  epoch          bigint  NOT NULL,  -- raised by every release and take
  format         integer NOT NULL,
  buckets        integer NOT NULL,
  initial_shards integer NOT NULL,
  quorum         boolean NOT NULL,  -- whether a commit counts only once a replica holds it
  prefixes       text[]  NOT NULL   -- each cached table's name, a colon, and a digest of its routing or a mark of its routing column, or "confined"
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
  method   text NOT NULL,     -- "whole" for a table that every shard has, whose one bound is the shard that it is read from
  function text,
  bounds   text[]
);

-- What each bucket held when the shard last released it. While the shard owns a bucket that it has seized, the digest is that claim's epoch.
-- For one that it has taken, that is the lower half, and the upper is from the release's digest.
-- The row of ~bucket has the epoch of its last seizure here, and the row 65,536 below that has its last take. Those outlast later moves. The rows below them are in receipts.sql.
-- A new column or table would stop subscribers.
CREATE TABLE IF NOT EXISTS freshet.released (
  bucket integer PRIMARY KEY,
  digest bigint
);

-- Says that the claims up to an epoch were right in one run of the primary. A restore starts another run, or writes this row anew.
CREATE TABLE IF NOT EXISTS freshet.confirmed (
  shard  integer PRIMARY KEY,
  epoch  bigint NOT NULL,
  booted bigint NOT NULL DEFAULT extract(epoch FROM pg_postmaster_start_time()) * 1000000,
  writer xid    NOT NULL DEFAULT pg_current_xact_id()::xid
) WITH (vacuum_truncate = false);
