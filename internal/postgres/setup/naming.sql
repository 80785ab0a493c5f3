-- A role that may read no file has two marks that neither the log nor a base backup carries to a replica:
--  1. A physical slot that reserves no log, and gives the data directory a name. It lasts through a crash, but takes REPLICATION, and Patroni drops it.
--  2. A page of an unlogged table. It takes no right, and lasts through a clean restart, but any recovery removes it.
--
-- A server that starts with neither waits for a node.

-- Only its size counts, which is not rolled back, and shows under every snapshot. No publication has an unlogged table.
-- An unlogged sequence would not do: PostgreSQL 16.14 and 17.10 corrupt one at a promotion.
CREATE UNLOGGED TABLE IF NOT EXISTS freshet.unrecovered (since timestamptz) WITH (vacuum_truncate = false);
DELETE FROM freshet.unrecovered WHERE true; -- It keeps no row, which a dump would carry to a copy.

-- Whether this data directory has been admitted, and has since neither crashed nor been a replica's.
CREATE OR REPLACE FUNCTION freshet.stayed_primary() RETURNS boolean LANGUAGE sql RETURN pg_relation_size('freshet.unrecovered') > 0;

-- A server may have several shards, each with an admission of its own.
CREATE OR REPLACE FUNCTION freshet.mark_name() RETURNS text LANGUAGE sql STABLE
  RETURN 'freshet_' || (SELECT oid FROM pg_database WHERE datname = current_database())::text;

CREATE OR REPLACE FUNCTION freshet.name_slots() RETURNS TABLE (slot name, directory bigint)
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT slot_name, split_part(slot_name, '_', -1)::bigint FROM pg_replication_slots
  WHERE slot_type = 'physical' AND slot_name ~ ('^' || freshet.mark_name() || '_directory_[0-9]{1,7}$')
$$;

-- This data directory's name, or the one that an admission would give it. All sessions agree on that.
CREATE OR REPLACE FUNCTION freshet.directory_name() RETURNS bigint LANGUAGE sql
  RETURN coalesce((SELECT min(directory) FROM freshet.name_slots()), ('x' || encode(sha256(timestamptz_send(pg_postmaster_start_time())), 'hex'))::bit(23)::bigint);

-- Leaves the slot that has a name, or for NULL none. DROP DATABASE leaves its slot behind, so a nightly restore would use them all up.
CREATE OR REPLACE FUNCTION freshet.set_name_slot(wanted bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM pg_drop_replication_slot(slot) FROM freshet.name_slots() WHERE directory IS DISTINCT FROM wanted;
  PERFORM pg_drop_replication_slot(slot_name) FROM pg_replication_slots
  WHERE slot_type = 'physical' AND slot_name ~ '^freshet_[0-9]+_directory_[0-9]+$' AND split_part(slot_name, '_', 2) NOT IN (SELECT oid::text FROM pg_database)
    AND NOT freshet.keeps_snapshot(); -- An old one would lack a new database.
  IF wanted IS NOT NULL AND NOT EXISTS (SELECT FROM freshet.name_slots()) THEN
    PERFORM pg_create_physical_replication_slot(freshet.mark_name() || '_directory_' || wanted);
  END IF;
EXCEPTION WHEN OTHERS THEN
  RAISE LOG 'freshet: the slot that names this data directory was not changed: %', SQLERRM;
END
$$;

-- 1 if the last admission left a slot. A copy inherits this, though a base backup leaves the slot out.
CREATE SEQUENCE IF NOT EXISTS freshet.named_by_slot MINVALUE 0;

CREATE OR REPLACE FUNCTION freshet.lacks_name_slot() RETURNS boolean LANGUAGE sql
  RETURN coalesce(pg_sequence_last_value('freshet.named_by_slot'), 0) > 0 AND NOT EXISTS (SELECT FROM freshet.name_slots());

-- Leaves both marks.
CREATE OR REPLACE FUNCTION freshet.name_directory() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  made tid;
BEGIN
  IF NOT freshet.stayed_primary() THEN
    INSERT INTO freshet.unrecovered VALUES (now()) RETURNING ctid INTO made;
    DELETE FROM freshet.unrecovered WHERE ctid = made;
  END IF;
  PERFORM freshet.set_name_slot(CASE WHEN freshet.holds_writes() AND freshet.place_id() = 0 THEN freshet.directory_name() END);
  PERFORM setval('freshet.named_by_slot', (EXISTS (SELECT FROM freshet.name_slots()))::integer);
END
$$;
