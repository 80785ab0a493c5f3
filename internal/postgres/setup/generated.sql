-- From PostgreSQL 18 on, no row can be updated whose replica identity has a generated column that a publication leaves out.
-- An older server cannot say that it is to be published, so neither does its dump. A restore ends by refreshing each materialized view, and this one then says it.
CREATE OR REPLACE FUNCTION freshet.publish_generated() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.run_quietly(format('ALTER PUBLICATION %I SET (publish_generated_columns = stored)', pubname)) FROM pg_publication p
  WHERE pubname IN ('freshet', 'freshet_partitions') AND to_jsonb(p)->>'pubgencols' <> 's' AND pg_has_role(pubowner, 'USAGE');
  RETURN true;
END
$$;

DO $$
BEGIN
  IF to_regclass('freshet.republished') IS NULL THEN
    CREATE MATERIALIZED VIEW freshet.republished AS SELECT freshet.publish_generated() AS done WITH NO DATA;
    CREATE UNIQUE INDEX ON freshet.republished (done); -- for a job that refreshes every view CONCURRENTLY
  END IF;
  -- A dump refreshes only a view that has rows.
  IF NOT (SELECT relispopulated FROM pg_class WHERE oid = 'freshet.republished'::regclass) THEN
    REFRESH MATERIALIZED VIEW freshet.republished;
  END IF;
END
$$;
