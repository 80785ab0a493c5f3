CREATE TABLE trips (id bigint PRIMARY KEY, status text);
CREATE TYPE stamp AS (name text, seal bytea);
CREATE TABLE samples (
  id bigint PRIMARY KEY, counts bigint[], fare numeric, ratio float8, at timestamptz, note text, photo bytea, photos bytea[], stamp stamp, extra jsonb
);
CREATE TABLE stops (trip bigint, number int, PRIMARY KEY (trip, number));
CREATE TABLE uncached (id serial PRIMARY KEY, code int UNIQUE DEFERRABLE INITIALLY DEFERRED);

CREATE FUNCTION put(bigint, text) RETURNS void LANGUAGE sql
  AS 'INSERT INTO trips VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET status = $2';
CREATE FUNCTION renew(bigint) RETURNS boolean LANGUAGE sql AS 'SELECT put($1, ''new''); SELECT true';
CREATE OPERATOR !! (RIGHTARG = bigint, FUNCTION = renew);
CREATE PROCEDURE put_and_fail(bigint, text) LANGUAGE plpgsql AS $$ BEGIN PERFORM put($1, $2); COMMIT; RAISE 'too late'; END $$;
