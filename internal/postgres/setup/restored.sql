-- Two restores of a dump can take the same oids in clusters of one identity, as on servers from one image. But a restore refreshes
-- each materialized view, so the first refresh of freshet.restored draws a random number. It is 0 in a database that came by no dump.
--
-- A job may refresh that view, empty it or keep it locked. So the number is kept in a function's text, and the view is only the occasion to draw it.

-- Has every session plan all its statements again, which PostgreSQL does after any change of a schema's row. This grant gives nothing new.
-- Plans hold the values of immutable functions, and some of those name the last restore. No list of them is needed.
CREATE OR REPLACE FUNCTION freshet.discard_plans() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = error AS $$
BEGIN
  PERFORM freshet.run_quietly(format('GRANT USAGE ON SCHEMA freshet TO %s', (SELECT nspowner::regrole FROM pg_namespace WHERE nspname = 'freshet')));
END
$$;

-- Makes freshet.drawn_number give a number. A dump carries that text, so it gives NULL while the view is another, or has never been refreshed.
CREATE OR REPLACE FUNCTION freshet.keep_number(number bigint) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.run_quietly(format('CREATE OR REPLACE FUNCTION freshet.drawn_number() RETURNS bigint LANGUAGE sql STABLE
    RETURN CASE WHEN to_regclass(''freshet.restored'')::oid = %1$L::oid AND pg_relation_filenode(%1$L::oid) <> %1$L::oid THEN %2$L::bigint END',
    to_regclass('freshet.restored')::oid, number));
END
$$;

-- An earlier set-up's view has the number only in its row.
DO $$
BEGIN
  IF (SELECT relispopulated FROM pg_class WHERE oid = to_regclass('freshet.restored')) THEN
    PERFORM freshet.keep_number(number) FROM freshet.restored;
  ELSIF to_regproc('freshet.drawn_number') IS NULL THEN
    PERFORM freshet.keep_number(NULL);
  END IF;
END
$$;

-- The view's query.
CREATE OR REPLACE FUNCTION freshet.restore_number() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  number bigint := freshet.drawn_number();
BEGIN
  IF number IS NULL THEN
    number := CASE
      WHEN current_setting('freshet.setup', true) <> '' THEN 0
      WHEN pg_relation_filenode('freshet.restored') = 'freshet.restored'::regclass::oid THEN ('x' || left(gen_random_uuid()::text, 7))::bit(28)::bigint
      ELSE 1048573 END; -- The restore left out its refresh, and freshet.run_key has missed the draw. To freshet.contents_id this is the same as none.
    PERFORM freshet.keep_number(number), freshet.discard_plans();
  END IF;
  RETURN number;
END
$$;

DO $$
BEGIN
  IF to_regclass('freshet.restored') IS NULL THEN
    CREATE MATERIALIZED VIEW freshet.restored AS SELECT freshet.restore_number() AS number WITH NO DATA;
    CREATE UNIQUE INDEX ON freshet.restored (number); -- for a job that refreshes every view CONCURRENTLY
  END IF;
  IF NOT (SELECT relispopulated FROM pg_class WHERE oid = 'freshet.restored'::regclass) THEN
    REFRESH MATERIALIZED VIEW freshet.restored;
  END IF;
END
$$;
