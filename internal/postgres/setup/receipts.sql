-- The receipts that this shard has given and taken, by which nodes trace a bucket's rows from one owner to the next: see origin.Handover.
--
-- Each bucket that has moved has up to 16 places for them, in the rows of freshet.released below -131072. A place holds a receipt that
-- was given as it is, and one that was taken with its bits inverted. A table of their own would stop subscribers.
-- These functions have bodies in quotes, since a dependency on that table would fail the restore of an older dump.

CREATE OR REPLACE FUNCTION freshet.receipt_place(bucket integer, slot integer) RETURNS integer LANGUAGE sql IMMUTABLE
  RETURN -131073 - slot * 65536 - bucket;

-- All places. Epoch is that of the shard's claim, and checks is the rest of the receipt.
-- The epoch is NULL in a free place, which is empty or holds a value that no claim so far can have had.
CREATE OR REPLACE FUNCTION freshet.receipts() RETURNS TABLE (bucket integer, slot integer, taken boolean, epoch bigint, checks bigint, stored bigint)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT o.bucket, place / 65536, digest >= 0, CASE WHEN claimed BETWEEN 2 AND o.epoch THEN claimed END, plain & 0x3FFFFFFFFFF, digest
  FROM freshet.released r, LATERAL (SELECT -131073 - r.bucket, greatest(digest, ~digest)) AS decoded(place, plain),
    LATERAL (SELECT (plain >> 42) + (digest >= 0)::integer) AS its(claimed), freshet.ownership o
  WHERE r.bucket BETWEEN freshet.receipt_place(65535, 15) AND freshet.receipt_place(0, 0) AND o.bucket = place % 65536
$$;

-- The claims that came by a move and have no receipt, since an earlier format kept none, or a job has altered it. A seizure needs none.
CREATE OR REPLACE FUNCTION freshet.claims_without_receipts() RETURNS TABLE (bucket integer, epoch bigint, owned boolean)
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT bucket, epoch, owned FROM freshet.ownership LEFT JOIN freshet.released USING (bucket) WHERE epoch > 1 AND (owned AND digest = epoch) IS NOT TRUE
  EXCEPT SELECT bucket, epoch, taken FROM freshet.receipts()
$$;

-- What nodes read. Such a claim counts as having a blank receipt, which has only an epoch, and matches no other.
CREATE OR REPLACE FUNCTION freshet.handovers() RETURNS TABLE (epoch bigint, receipt bigint, taken boolean, buckets integer[])
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT epoch, checks, taken, array_agg(bucket ORDER BY bucket) FROM (
    SELECT epoch, checks, taken, bucket FROM freshet.receipts() WHERE epoch IS NOT NULL
    UNION ALL SELECT epoch, 0, owned, bucket FROM freshet.claims_without_receipts()) kept GROUP BY 1, 2, 3
$$;

-- Gives each bucket that has moved a free place, unless it has all 16. A mover may only update them.
-- A mover's grants do not name this function. So it goes by the lock of freshet.begin_move, which only one who may update the table can hold.
CREATE OR REPLACE FUNCTION freshet.make_room_for_receipts() RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF NOT EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND relation = 'freshet.released'::regclass AND mode = 'ShareUpdateExclusiveLock') THEN
    RAISE 'permission denied for function make_room_for_receipts' USING ERRCODE = 'insufficient_privilege';
  END IF;
  INSERT INTO freshet.released
  SELECT freshet.receipt_place(bucket, bit_count((present & ~(present + 1))::bit(16))::integer) FROM ( -- the first that it lacks
    SELECT bucket, coalesce(bit_or(1 << slot), 0) AS present FROM freshet.ownership o LEFT JOIN freshet.receipts() r USING (bucket)
    WHERE o.epoch > 1 OR NOT owned GROUP BY bucket HAVING count(slot) = count(r.epoch) AND count(slot) < 16) crowded
  ON CONFLICT DO NOTHING;
END
$$;

-- Keeps one value for each of some buckets, in place of its oldest receipt if need be. Returns whether any of them lacked its value.
CREATE OR REPLACE FUNCTION freshet.keep_receipts(buckets integer[], kept bigint[]) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off SET enable_nestloop = off AS $$
BEGIN
  IF buckets IS NOT NULL THEN
    SELECT array_agg(bucket), array_agg(stored) INTO buckets, kept
    FROM (SELECT * FROM unnest(buckets, kept) EXCEPT SELECT bucket, stored FROM freshet.receipts()) AS lacking(bucket, stored);
  END IF;
  IF buckets IS NULL THEN
    RETURN false;
  END IF;
  LOCK freshet.released IN SHARE UPDATE EXCLUSIVE MODE;
  PERFORM freshet.make_room_for_receipts();
  UPDATE freshet.released SET digest = value FROM (
    SELECT DISTINCT ON (r.bucket) freshet.receipt_place(r.bucket, slot), value
    FROM freshet.receipts() r JOIN unnest(buckets, kept) AS lacking(bucket, value) USING (bucket) ORDER BY r.bucket, epoch NULLS FIRST) AS chosen(place, value)
  WHERE bucket = place;
  RETURN true;
END
$$;

CREATE OR REPLACE FUNCTION freshet.keep_receipt(buckets integer[], receipt bigint, took boolean) RETURNS boolean
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  SELECT freshet.keep_receipts(buckets, array_fill(CASE WHEN took THEN ~receipt ELSE receipt END, ARRAY[cardinality(buckets)]))
$$;

-- Those of some buckets that this shard does not own, or has not taken with a receipt.
CREATE OR REPLACE FUNCTION freshet.not_taken_by(buckets integer[], receipt bigint) RETURNS integer[]
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
  SELECT ARRAY(SELECT unnest(buckets) EXCEPT (
    SELECT bucket FROM freshet.ownership WHERE owned INTERSECT SELECT bucket FROM freshet.receipts() WHERE stored = ~receipt AND epoch IS NOT NULL))
$$;

-- What a place holds for a claim's receipt.
CREATE OR REPLACE FUNCTION freshet.stored_receipt(epoch bigint, taken boolean, checks bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN CASE WHEN taken THEN ((epoch - 1) << 42) | checks ELSE ~((epoch << 42) | checks) END;

-- Stores the blank receipts, so that they outlast their claims. It comes before each change of a claim.
CREATE OR REPLACE FUNCTION freshet.keep_blank_receipts() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  PERFORM freshet.keep_receipts(array_agg(bucket), array_agg(freshet.stored_receipt(epoch, owned, 0))) FROM freshet.claims_without_receipts();
END
$$;

-- Gives the parts of each bucket that is being split its receipts.
CREATE OR REPLACE FUNCTION freshet.split_receipts(had integer, wanted integer) RETURNS void
LANGUAGE sql SET search_path = pg_catalog, pg_temp AS $$
  INSERT INTO freshet.released SELECT freshet.receipt_place(part, slot), stored FROM freshet.receipts(), generate_series(bucket + had, wanted - 1, had) part
$$;

-- Mends receipts that make no sense, as garbled_records.sql does for the other records.
DO $$
DECLARE
  garbled boolean := (EXISTS (SELECT FROM freshet.shard WHERE format >= 6) AND EXISTS (SELECT FROM freshet.claims_without_receipts()))
    OR EXISTS (SELECT FROM freshet.receipts() GROUP BY bucket HAVING count(*) <= max(slot));
BEGIN
  DELETE FROM freshet.released WHERE bucket IN (
    SELECT bucket FROM freshet.released WHERE bucket <= freshet.receipt_place(0, 0)
    EXCEPT SELECT freshet.receipt_place(bucket, slot) FROM freshet.receipts() WHERE epoch IS NOT NULL OR stored IS NULL);
  IF garbled OR FOUND THEN
    INSERT INTO freshet.released SELECT freshet.receipt_place(bucket, generate_series(0, max(slot))) FROM freshet.receipts() GROUP BY bucket ON CONFLICT DO NOTHING;
    SET LOCAL freshet.was_garbled = on;
    RAISE WARNING 'some receipts of moves were missing or made no sense; they are mended, and earlier tokens get LOST';
  END IF;
END
$$;

-- An earlier format kept only the digests of a bucket's rows, at its last release and its last take. Equal rows prove as much as
-- equal receipts, so the digests become receipts, before a move or a split overwrites them. The blank ones show that some may be missing.
DO $$
DECLARE
  buckets integer[];
  blanks  bigint[];
BEGIN
  SELECT array_agg(bucket), array_agg(freshet.stored_receipt(epoch, owned, 0)) INTO buckets, blanks FROM freshet.claims_without_receipts();
  PERFORM freshet.keep_receipts(array_agg(o.bucket), array_agg(freshet.stored_receipt(digest & 0xFFFFFFFF, true, (digest >> 32) & 0xFFFFFFFF | 1)))
  FROM freshet.ownership o JOIN freshet.released last_take ON last_take.bucket = (~o.bucket) - 65536
  WHERE o.bucket IN (SELECT unnest(buckets)) AND digest & 0xFFFFFFFF BETWEEN 2 AND epoch;
  PERFORM freshet.keep_receipts(array_agg(bucket), array_agg(freshet.stored_receipt(epoch, owned, (digest >> 32) & 0xFFFFFFFF | 1)))
  FROM freshet.ownership JOIN freshet.released USING (bucket)
  WHERE bucket IN (SELECT unnest(buckets)) AND (digest & 0xFFFFFFFF = epoch OR (NOT owned AND digest IS NOT NULL));
  PERFORM freshet.keep_receipts(buckets, blanks);
END
$$;
