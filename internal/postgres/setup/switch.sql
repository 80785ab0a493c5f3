-- Tickets halve what a write with a token costs the primary (journal/tickets.md). But release 0.5's clients reject one, also one that
-- another service passes on. So an upgraded shard gives none until its operator switches them on, once no such client is left.
-- The switch is a function, which a dump keeps and a subscriber need not know. A plan that names it is renewed when it changes.

-- For the operator. It takes the rights of the set-up's role.
CREATE OR REPLACE FUNCTION freshet.switch_tickets(given boolean) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF given IS NULL THEN
    RAISE 'pass true to switch tickets on, or false to switch them off' USING ERRCODE = 'null_value_not_allowed';
  END IF;
  PERFORM freshet.run_quietly(format('CREATE OR REPLACE FUNCTION freshet.gives_tickets() RETURNS boolean LANGUAGE sql IMMUTABLE RETURN %s', given::text));
END
$$;

-- Only a database that shows no earlier set-up begins with tickets. A schema-only dump has its functions, and a subscriber its rows.
-- An added shard does not guess: with tickets it could break a 0.5 client, and without them every write that asks for one.
DO $$
DECLARE
  setup jsonb   := current_setting('freshet.setup');
  given boolean := setup->'tickets';
BEGIN
  IF to_regproc('freshet.gives_tickets') IS NOT NULL THEN
    RETURN;
  ELSIF EXISTS (SELECT FROM pg_proc WHERE pronamespace = 'freshet'::regnamespace AND proname = 'token') OR EXISTS (SELECT FROM freshet.shard) THEN
    given := false;
  ELSIF setup ? 'tickets_unheard' THEN
    given := nullif(current_setting('freshet.tickets', true), '');
  END IF;
  IF given IS NULL THEN
    RAISE 'freshet setup could not ask the other shards whether they give tickets, and this one must do as they do; run it where the nodes'' secrets are at hand and those shards answer'
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'Or run SELECT freshet.gives_tickets() on another shard, and then this script with PGOPTIONS=''-c freshet.tickets=on'', or off.';
  END IF;
  PERFORM freshet.switch_tickets(given);
END
$$;
