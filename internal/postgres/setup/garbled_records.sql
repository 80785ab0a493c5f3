-- Mends values in the shard's records that make no sense, or that its other records contradict. What was there before is unknown,
-- so the script goes on to note a restore. A value that could be true is left to shard.sql, which refuses a script that does not fit it.
DO $$
DECLARE
  setup     jsonb   := current_setting('freshet.setup');
  shard_id  integer := setup->'shard';
  initial   integer := setup->'initial_shards';
  wanted    integer := setup->'buckets';
  top_epoch CONSTANT bigint := 0xFFFFFFFF;
  have      freshet.shard;
  mended    freshet.shard;
  changed   boolean := false;
BEGIN
  SET LOCAL freshet.was_garbled = off;
  SELECT * INTO have FROM freshet.shard;
  IF NOT FOUND OR have.format BETWEEN 1 AND 4 OR to_regproc('freshet.compiled') IS NULL THEN
    RETURN;
  END IF;
  mended := have;
  IF have.format NOT BETWEEN 1 AND 99 THEN
    mended.format := setup->'format';
  END IF;
  IF have.id NOT BETWEEN 0 AND (setup->'shards')::integer - 1
      AND EXISTS (SELECT FROM freshet.badge WHERE shard = shard_id) AND EXISTS (SELECT FROM freshet.confirmed WHERE shard = shard_id) THEN
    mended.id := shard_id;
  END IF;
  -- A divisor could be the count from before a split, unless the compiled buckets deny that.
  IF (SELECT count(*) = wanted AND count(*) = max(bucket) + 1 FROM freshet.released WHERE bucket >= 0)
      AND (have.buckets < 1 OR wanted % greatest(have.buckets, 1) <> 0 OR length(freshet.owned_buckets()) = wanted) THEN
    mended.buckets := wanted;
  END IF;
  IF mended.id <> shard_id OR mended.format > (setup->'format')::integer OR mended.buckets NOT BETWEEN 1 AND 65536 THEN
    RETURN;
  END IF;
  mended.epoch := greatest(1, (SELECT max(epoch) FROM (SELECT have.epoch UNION ALL SELECT epoch FROM freshet.ownership) epochs WHERE epoch <= top_epoch));
  IF have.initial_shards < 1 OR (mended.epoch = 1 AND have.initial_shards > (setup->'shards')::integer
      AND ARRAY(SELECT bucket FROM freshet.ownership ORDER BY 1) = ARRAY(SELECT generate_series(shard_id, mended.buckets - 1, initial))
      AND ARRAY(SELECT bucket FROM freshet.ownership ORDER BY 1) <> ARRAY(SELECT generate_series(shard_id, mended.buckets - 1, greatest(1, have.initial_shards)))) THEN
    mended.initial_shards := initial;
  END IF;

  -- A statement on these tables fires their triggers, even if it finds no row.
  IF mended IS DISTINCT FROM have THEN
    UPDATE freshet.shard SET (id, epoch, format, buckets, initial_shards) = (mended.id, mended.epoch, mended.format, mended.buckets, mended.initial_shards)
    WHERE id = have.id;
    changed := true;
  END IF;
  IF EXISTS (SELECT FROM freshet.badge WHERE shard <> shard_id OR badge NOT BETWEEN 4096 AND 65535) THEN
    DELETE FROM freshet.badge WHERE shard <> shard_id OR badge NOT BETWEEN 4096 AND 65535;
    changed := true;
  END IF;
  IF EXISTS (SELECT FROM freshet.ownership WHERE bucket NOT BETWEEN 0 AND mended.buckets - 1 OR epoch NOT BETWEEN 1 AND top_epoch) THEN
    DELETE FROM freshet.ownership WHERE bucket NOT BETWEEN 0 AND mended.buckets - 1;
    UPDATE freshet.ownership SET epoch = 1 WHERE epoch NOT BETWEEN 1 AND top_epoch; -- which outranks no other shard's claim
    changed := true;
  END IF;
  -- Until its first move or split, a shard has the buckets that it began with.
  IF have.epoch = 1 AND mended.epoch = 1 AND shard_id < mended.initial_shards
      AND EXISTS (SELECT generate_series(shard_id, mended.buckets - 1, mended.initial_shards) EXCEPT SELECT bucket FROM freshet.ownership) THEN
    INSERT INTO freshet.ownership SELECT b, 1, NOT coalesce(setup->'moved' @> to_jsonb(b), false)
    FROM generate_series(shard_id, mended.buckets - 1, mended.initial_shards) b ON CONFLICT DO NOTHING;
    changed := true;
  END IF;
  DELETE FROM freshet.released WHERE bucket >= mended.buckets OR (bucket BETWEEN -65536 AND -1 AND digest NOT BETWEEN 0 AND top_epoch);
  changed := changed OR FOUND OR (SELECT count(*) < mended.buckets FROM freshet.released WHERE bucket >= 0);
  DELETE FROM freshet.confirmed WHERE shard <> shard_id;
  IF changed THEN
    SET LOCAL freshet.was_garbled = on;
    RAISE WARNING 'Freshet''s tables had values that make no sense; they are mended, and earlier tokens get LOST';
  END IF;
END
$$;
