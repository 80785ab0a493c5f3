-- Freshet's own commands are kept from the application's event triggers. Those would run with the set-up role's rights,
-- and under a search_path in which they may not find their tables. The script's transactions begin in the same way: see hushSQL.

-- Turns the triggers off, if there are any and the present role may. Returns what freshet.unhush takes. An error undoes it too.
-- Before PostgreSQL 17 that spares a trigger which is enabled always. An owner's code that runs meanwhile is rolled back.
CREATE OR REPLACE FUNCTION freshet.hush() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  before text;
BEGIN
  IF NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname NOT IN ('freshet', 'freshet_lift', 'freshet_drop') AND evtenabled <> 'D') THEN
    RETURN NULL;
  ELSIF current_setting('event_triggers', true) IS NOT NULL AND has_parameter_privilege('event_triggers', 'SET') THEN
    before := current_setting('event_triggers');
    PERFORM set_config('event_triggers', 'off', true);
  ELSIF has_parameter_privilege('session_replication_role', 'SET') THEN
    before := current_setting('session_replication_role');
    PERFORM set_config('session_replication_role', 'replica', true);
  END IF;
  RETURN before;
END
$$;

-- Whatever it is given, it can only turn triggers on.
CREATE OR REPLACE FUNCTION freshet.unhush(before text) RETURNS void
LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF before = 'on' THEN
    PERFORM set_config('event_triggers', before, true);
  ELSIF before IN ('origin', 'local') THEN
    PERFORM set_config('session_replication_role', before, true);
  END IF;
END
$$;

CREATE OR REPLACE FUNCTION freshet.run_quietly(command text) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET default_tablespace = '' AS $$
DECLARE
  before text := freshet.hush();
BEGIN
  EXECUTE command;
  PERFORM freshet.unhush(before);
END
$$;
