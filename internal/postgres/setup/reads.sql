-- Lets the cache's role read what it caches of a table.
CREATE OR REPLACE FUNCTION freshet.grant_reads(k freshet.keys) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF to_regrole(quote_ident(k.reader)) IS NULL THEN
    RETURN; -- A dump does not bring the role. A set-up makes it, and comes here again.
  ELSIF NOT has_schema_privilege(k.reader, k.schema, 'USAGE') THEN
    EXECUTE format('GRANT USAGE ON SCHEMA %I TO %I', k.schema, k.reader);
  END IF;
  -- The system columns tell a fill which partition a row is in, and whether a write to it is under way.
  EXECUTE format('GRANT SELECT %s ON %s TO %I', (
    SELECT '(' || string_agg(quote_ident(attname), ', ') || ')' FROM pg_attribute
    WHERE attrelid = k.relation AND k.columns IS NOT NULL AND attname = ANY (k.columns || freshet.selectors(k) || '{tableoid, xmin, xmax}')),
    k.relation::regclass, k.reader);
END
$$;
