-- The script calls functions, and writes to tables, that it finds in schema freshet. Their owner can make those run any code,
-- and a role that may create schemas can be there first. So this stops unless each owner has this role's rights anyway.
DO $$
DECLARE
  found_object record;
BEGIN
  SELECT pg_describe_object(class, id, 0) AS name, owner::regrole INTO found_object FROM (
    SELECT tableoid, oid, nspowner FROM pg_namespace WHERE nspname = 'freshet'
    UNION ALL SELECT tableoid, oid, relowner FROM pg_class WHERE relnamespace = to_regnamespace('freshet')
    UNION ALL SELECT tableoid, oid, proowner FROM pg_proc WHERE pronamespace = to_regnamespace('freshet')
    UNION ALL SELECT tableoid, oid, typowner FROM pg_type WHERE typnamespace = to_regnamespace('freshet')) AS object(class, id, owner)
  WHERE NOT pg_has_role(owner, current_user, 'MEMBER') LIMIT 1;
  IF FOUND AND current_setting('freshet.owners_trusted', true) IS DISTINCT FROM 'on' THEN
    RAISE '% belongs to role %, which could use it to run code as %', found_object.name, found_object.owner, quote_ident(current_user)
      USING ERRCODE = 'object_not_in_prerequisite_state',
        HINT = 'If that role ran the set-up, log in as it to run this script. Otherwise drop the object. '
          'Or, if you would trust the role with your rights, run this script with PGOPTIONS=''-c freshet.owners_trusted=on''.';
  END IF;
END
$$;
