-- What keeps a write from committing behind its token.

-- The client's query in lower case, with no comments or strings. Of the quoted names, only plain words are left.
CREATE OR REPLACE FUNCTION freshet.bare_query() RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
BEGIN
  RETURN regexp_replace(lower(freshet.without_asides(current_query()) COLLATE "C"), '"(\w+)"|"[^"]*"', ' \1 ', 'g');
END
$$;

-- A pattern for a SELECT of the token, and the blanks after it.
CREATE OR REPLACE FUNCTION freshet.a_last_call() RETURNS text LANGUAGE sql IMMUTABLE
  RETURN $re$select\s+ (?:\*\s*from\s+)? freshet\s*\.\s*token\s*
    \( (?:[^();] | \( (?:[^();] | \( [^();]* \))* \))* \)
    (?:\s*::\s*text)? (?:\s*(?:as\s+)?\w+)? [\s;]* $re$;

-- Whether the client's whole query is a SELECT of the token, perhaps after a COMMIT. Nothing in it then runs after the call.
-- To strip a long query is slow, so the first test turns away one that begins in any other way.
CREATE OR REPLACE FUNCTION freshet.called_alone() RETURNS boolean LANGUAGE sql STABLE
  RETURN lower(current_query() COLLATE "C") ~ ($re$^(?:[\s;*"]|commit|select|from|$re$ || freshet.a_comment() || ')*freshet')
    AND freshet.bare_query() ~ ($re$(?x) ^[\s;]* (?:commit\s*;[\s;]*)? $re$ || freshet.a_last_call() || '$');

-- The same with no regular expression, for a query whose only closing bracket is at its end. It is false of any other.
CREATE OR REPLACE FUNCTION freshet.called_plainly() RETURNS boolean LANGUAGE sql STABLE
  RETURN lower(current_query() COLLATE "C") ^@ ANY ('{"select freshet.token(", "commit; select freshet.token("}')
    AND rtrim(current_query(), ';') NOT LIKE '%)_%';

CREATE OR REPLACE FUNCTION freshet.a_commit_and_call() RETURNS text LANGUAGE sql IMMUTABLE
  RETURN $re$(?x) (?:^|;)\s* (?:commit|end) (?:\s+(?:work|transaction))? \s*;[\s;]* $re$ || freshet.a_last_call();

-- Whether the client's query ends with a COMMIT and a SELECT of the token. This call may yet be an earlier one.
-- Most need no stripping, since tracers put their comments first or last.
CREATE OR REPLACE FUNCTION freshet.called_last() RETURNS boolean LANGUAGE sql STABLE
  RETURN lower(current_query() COLLATE "C") ~ (freshet.a_commit_and_call() || $re$(?: /\* [^*]* \*/ [\s;]* )* $ $re$)
    OR freshet.bare_query() ~ (freshet.a_commit_and_call() || '$');

-- Raises an error if this transaction has written, or is about to. A statement locks its tables before it runs,
-- but gets a transaction id only with its first row, which for a data-modifying WITH may come last.
CREATE OR REPLACE FUNCTION freshet.refuse_writer() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL OR EXISTS (SELECT FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
      WHERE l.pid = pg_backend_pid() AND l.mode = 'RowExclusiveLock' AND c.relkind IN ('r', 'p', 'f', 'v') AND c.relnamespace <> 'pg_catalog'::regnamespace) THEN
    RAISE 'freshet.token was called in a statement or transaction that writes; call it after an explicit COMMIT, as a query of its own'
      USING ERRCODE = 'active_sql_transaction';
  END IF;
END
$$;

-- Keeps this transaction from committing a write. COMMIT runs the query of a cursor WITH HOLD, after any deferred
-- triggers. To make the transaction read-only would not do: that ends with a savepoint or an EXCEPTION block.
CREATE OR REPLACE FUNCTION freshet.forbid_writes() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM freshet.refuse_writer();
  IF current_setting('freshet.writes_forbidden', true) IS DISTINCT FROM 'on' THEN
    IF EXISTS (SELECT FROM pg_cursors WHERE name = 'freshet_token') THEN
      EXECUTE 'CLOSE freshet_token';
    END IF;
    EXECUTE 'DECLARE freshet_token NO SCROLL CURSOR WITH HOLD FOR SELECT freshet.refuse_writer() '
      'WHERE pg_current_xact_id_if_assigned() IS NOT NULL AND current_setting(''freshet.writes_forbidden'') <> ''checked''';
    SET LOCAL freshet.writes_forbidden = on;
  END IF;
END
$$;
