-- The receipts that this shard has given and taken, by which nodes trace a bucket's rows from one owner to the next: see origin.Handover.
--
-- Each bucket that has moved has up to 16 places for them, in the rows of freshet.released below -131072. A place holds a receipt that
-- was given as it is, and one that was taken with its bits inverted. A table of their own would stop subscribers.
-- These functions have bodies in quotes, since a dependency on that table would fail the restore of an older dump.

CREATE OR REPLACE FUNCTION freshet.receipt_place(bucket integer, slot integer) RETURNS integer LANGUAGE sql IMMUTABLE
  RETURN -131073 - slot * 65536 - bucket;

-- All places. Epoch is that of the shard's claim, and checks is the rest of the receipt. They are NULL in an empty place.
CREATE OR REPLACE FUNCTION freshet.receipts() RETURNS TABLE (bucket integer, slot integer, taken boolean, epoch bigint, checks bigint, stored bigint)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
  SELECT place % 65536, place / 65536, digest >= 0, (plain >> 42) + (digest >= 0)::integer, plain & 0x3FFFFFFFFFF, digest
  FROM freshet.released r, LATERAL (SELECT -131073 - r.bucket, greatest(digest, ~digest)) AS decoded(place, plain) WHERE r.bucket <= -131073
$$;

-- Gives each bucket that has moved an empty place, unless it has all 16. A mover may only update them.
CREATE OR REPLACE FUNCTION freshet.make_room_for_receipts() RETURNS void
LANGUAGE sql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  INSERT INTO freshet.released SELECT freshet.receipt_place(bucket, count(slot)::integer)
  FROM freshet.ownership o LEFT JOIN freshet.receipts() USING (bucket) WHERE o.epoch > 1 OR NOT owned
  GROUP BY bucket HAVING count(slot) = count(stored) AND count(slot) < 16 ON CONFLICT DO NOTHING
$$;

-- Keeps a receipt for some buckets, in place of their oldest if need be. Returns whether any of them lacked it.
CREATE OR REPLACE FUNCTION freshet.keep_receipt(buckets integer[], receipt bigint, took boolean) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  kept    bigint := CASE WHEN took THEN ~receipt ELSE receipt END;
  lacking integer[] := ARRAY(SELECT unnest(buckets) EXCEPT SELECT bucket FROM freshet.receipts() WHERE stored = kept);
BEGIN
  IF lacking = '{}' THEN
    RETURN false;
  END IF;
  PERFORM freshet.make_room_for_receipts();
  UPDATE freshet.released SET digest = kept WHERE bucket = ANY (ARRAY(
    SELECT DISTINCT ON (r.bucket) freshet.receipt_place(r.bucket, slot) FROM freshet.receipts() r WHERE r.bucket IN (SELECT unnest(lacking)) ORDER BY r.bucket, epoch NULLS FIRST));
  RETURN true;
END
$$;

-- Gives the parts of each bucket that is being split its receipts.
CREATE OR REPLACE FUNCTION freshet.split_receipts(had integer, wanted integer) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO freshet.released SELECT freshet.receipt_place(part, slot), stored FROM freshet.receipts(), generate_series(bucket + had, wanted - 1, had) part
$$;

-- An earlier format kept no receipts, and overwrote a claim with the next. Each claim that it left gets a blank one, which has only an epoch.
DO $$
BEGIN
  PERFORM freshet.keep_receipt(array_agg(bucket), ~((epoch - owned::integer) << 42), owned)
  FROM freshet.ownership LEFT JOIN freshet.released USING (bucket) LEFT JOIN freshet.receipts() kept USING (bucket, epoch)
  WHERE epoch > 1 AND kept.stored IS NULL AND (owned AND digest = epoch) IS NOT TRUE GROUP BY epoch, owned; -- A seizure has none.
END
$$;
