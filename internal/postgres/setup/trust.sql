-- The script calls functions, and writes to tables, that it finds in schema freshet. Their owner can make those run any code,
-- and a role that may create schemas can be there first. So this stops unless each owner has this role's rights anyway.
-- If they are trusted, it gives the schema's owner what a lesser role has, since the functions run with their owners' rights.
DO $$
DECLARE
  trust        CONSTANT text := 'if you would trust the role with your rights, run this script with PGOPTIONS=''-c freshet.owners_trusted=on''';
  trusted      boolean := current_setting('freshet.owners_trusted', true) IS NOT DISTINCT FROM 'on';
  schema_owner regrole := (SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet');
  found_object record;
BEGIN
  FOR found_object IN SELECT pg_describe_object(class, id, 0) AS name, owner::regrole, kind, (pg_identify_object(class, id, 0)).identity FROM (
      SELECT tableoid, oid, nspowner, NULL FROM pg_namespace WHERE nspname = 'freshet'
      UNION ALL SELECT tableoid, oid, relowner, CASE WHEN relkind IN ('r', 'v', 'm', 'S') THEN 'TABLE' END FROM pg_class WHERE relnamespace = to_regnamespace('freshet')
      UNION ALL SELECT tableoid, oid, proowner, 'ROUTINE' FROM pg_proc WHERE pronamespace = to_regnamespace('freshet')
      UNION ALL SELECT tableoid, oid, typowner, NULL FROM pg_type WHERE typnamespace = to_regnamespace('freshet')) AS object(class, id, owner, kind)
    WHERE NOT pg_has_role(owner, current_user, 'MEMBER') ORDER BY owner <> schema_owner
  LOOP
    IF NOT trusted THEN
      RAISE '% belongs to role %, which could use it to run code as %', found_object.name, found_object.owner, quote_ident(current_user)
        USING ERRCODE = 'object_not_in_prerequisite_state', HINT = CASE WHEN found_object.owner = schema_owner
          THEN format('If that role ran the set-up, log in as it to run this script. If it was given the schema later, run ALTER SCHEMA freshet OWNER TO '
            'the role that did. If it made the schema itself, drop that. Or, %s.', trust)
          ELSE format('If that role made the object, drop it. If it was given one of Freshet''s, and %s, which gives all of them back to %s.', trust, schema_owner) END;
    ELSIF found_object.kind IS NOT NULL AND NOT pg_has_role(found_object.owner, schema_owner, 'USAGE') THEN
      EXECUTE format('ALTER %s %s OWNER TO %s', found_object.kind, found_object.identity, schema_owner);
    END IF;
  END LOOP;
END
$$;
