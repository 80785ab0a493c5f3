-- The publication, and the right to read the cached tables.
DO $$
DECLARE
  setup     jsonb := current_setting('freshet.setup');
  tier      text  := setup->>'role';
  published regclass[] := '{}';
  pub       pg_publication;
  t         record;
  part      record;
  rel       regclass;
  readable  text;
BEGIN
  FOR t IN SELECT * FROM jsonb_to_recordset(setup->'tables') AS t(schema text, name text, columns text[], unrouted boolean) LOOP
    rel := format('%I.%I', t.schema, t.name);

    -- PostgreSQL rejects UPDATE and DELETE on a published table whose replica identity is
    -- missing or unpublished, so such a table must never be added.
    FOR part IN
      SELECT c.oid::regclass AS name, c.relkind, c.relpersistence, c.relreplident,
             k.conkey, k.condeferrable, k.conindid
      FROM pg_class c LEFT JOIN pg_constraint k ON k.conrelid = c.oid AND k.contype = 'p'
      WHERE c.oid IN (SELECT rel UNION SELECT relid FROM pg_partition_tree(rel))
    LOOP
      IF part.relkind NOT IN ('r', 'p') THEN
        RAISE '% is not an ordinary or partitioned table; cache the tables behind it instead', part.name;
      ELSIF part.relpersistence <> 'p' THEN
        RAISE '% is unlogged, so its changes are not streamed; run ALTER TABLE % SET LOGGED', part.name, part.name;
      ELSIF part.conkey IS NULL THEN
        RAISE '% has no primary key; add one', part.name;
      ELSIF t.unrouted AND cardinality(part.conkey) > 1 THEN
        RAISE 'the primary key of % has several columns; set route_by to the one that selects the shard', part.name;
      ELSIF part.condeferrable THEN
        RAISE 'the primary key of % is deferrable; replace it with one that is not', part.name;
      ELSIF part.relreplident = 'n' OR part.relreplident = 'i'
          AND NOT (SELECT indisreplident FROM pg_index WHERE indexrelid = part.conindid) THEN
        RAISE 'the replica identity of % is not its primary key; run ALTER TABLE % REPLICA IDENTITY DEFAULT', part.name, part.name;
      ELSIF EXISTS (SELECT FROM pg_attribute WHERE attrelid = part.name AND attgenerated <> '' AND attnum = ANY (part.conkey)) THEN
        RAISE 'the primary key of % has a generated column, which the stream does not carry', part.name;
      ELSIF part.relreplident = 'f'
          AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = part.name AND attgenerated <> '' AND NOT attisdropped) THEN
        RAISE '% has a generated column and REPLICA IDENTITY FULL; run ALTER TABLE % REPLICA IDENTITY DEFAULT', part.name, part.name;
      END IF;
    END LOOP;
    published := published || rel;

    IF NOT has_schema_privilege(tier, t.schema, 'USAGE') THEN
      EXECUTE format('GRANT USAGE ON SCHEMA %I TO %I', t.schema, tier);
    END IF;
    IF t.columns IS NULL THEN
      EXECUTE format('GRANT SELECT ON %s TO %I', rel, tier);
    ELSE
      SELECT string_agg(quote_ident(name), ', ') INTO readable FROM (
        SELECT unnest(t.columns)
        UNION
        SELECT attname::text FROM pg_attribute JOIN pg_constraint ON conrelid = attrelid AND attnum = ANY (conkey)
        WHERE attrelid = rel AND contype = 'p') AS columns(name);
      -- The two system columns tell a fill from the primary whether a write to the row is under way.
      EXECUTE format('GRANT SELECT (%s, xmin, xmax) ON %s TO %I', readable, rel, tier);
    END IF;
  END LOOP;

  -- Any change to the publication empties the cache, so what is already right is left alone.
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'freshet') THEN
    CREATE PUBLICATION freshet WITH (publish_via_partition_root = true);
  END IF;
  SELECT * INTO pub FROM pg_publication WHERE pubname = 'freshet';
  IF pub.puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = pub.oid) THEN
    RAISE 'publication freshet covers whole schemas; run DROP PUBLICATION freshet, then this script again';
  END IF;
  FOR rel IN
    SELECT prrelid FROM pg_publication_rel
    WHERE prpubid = pub.oid AND (prrelid <> ALL (published::oid[]) OR prqual IS NOT NULL OR prattrs IS NOT NULL)
  LOOP
    EXECUTE format('ALTER PUBLICATION freshet DROP TABLE ONLY %s', rel);
  END LOOP;
  IF NOT (pub.pubinsert AND pub.pubupdate AND pub.pubdelete AND pub.pubtruncate AND pub.pubviaroot) THEN
    ALTER PUBLICATION freshet SET (publish = 'insert, update, delete, truncate', publish_via_partition_root = true);
  END IF;
  FOREACH rel IN ARRAY published LOOP
    IF NOT EXISTS (SELECT FROM pg_publication_rel WHERE prpubid = pub.oid AND prrelid = rel) THEN
      EXECUTE format('ALTER PUBLICATION freshet ADD TABLE ONLY %s', rel);
    END IF;
  END LOOP;
END
$$;
