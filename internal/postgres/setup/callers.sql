-- A dump that is restored without its privileges lets every role call every function. So one that has its owner's rights, and is
-- not for everyone, also looks at its caller. Those behind an admission need not: they tell no more than freshet.await_admission does.

-- The role that the session has outside any SECURITY DEFINER function.
CREATE OR REPLACE FUNCTION freshet.acting_role() RETURNS name LANGUAGE sql STABLE
  RETURN coalesce(nullif(current_setting('role'), 'none')::name, session_user);

-- Whether the session is lent to a table's owner, as by ANALYZE, autovacuum or a subscription. Its role then says nothing of whose code runs.
-- PostgreSQL shows that only by what it forbids.
CREATE OR REPLACE FUNCTION freshet.is_lent() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  EXECUTE 'CLOSE freshet_lent';
  RETURN false;
EXCEPTION WHEN invalid_cursor_name OR insufficient_privilege THEN
  RETURN SQLSTATE = '42501';
END
$$;

CREATE OR REPLACE FUNCTION freshet.may_call(function name) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF freshet.grantees('freshet.tables', 'reader', 'SELECT') <> '{}' THEN
    RETURN true; -- The set-up's grants are in place, and PostgreSQL has gone by them.
  ELSIF freshet.is_lent() THEN
    RETURN false;
  ELSIF pg_has_role(freshet.acting_role(), current_user, 'MEMBER') THEN
    RETURN true;
  END IF;
  RETURN EXISTS (
    SELECT FROM unnest(CASE freshet.callers(function, true) WHEN '{nodes}' THEN freshet.cache_roles() WHEN '{movers}' THEN freshet.movers() END) allowed
    WHERE pg_has_role(freshet.acting_role(), allowed, 'MEMBER'));
END
$$;

CREATE OR REPLACE FUNCTION freshet.check_caller(function name) RETURNS void
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT freshet.may_call(function) THEN
    RAISE 'permission denied for function %', function USING ERRCODE = 'insufficient_privilege';
  END IF;
END
$$;
