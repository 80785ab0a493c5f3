-- More columns of the relations in facts.sql, which only a look-up has. See indexFact.
, CASE WHEN named IS NOT NULL THEN (SELECT nspname FROM pg_namespace WHERE oid = c.schema) END AS schema_name,
  CASE WHEN named IS NOT NULL THEN ARRAY(
    SELECT jsonb_build_object('oid', indexrelid, 'file', relfilenode, 'unique', indisunique AND indimmediate, 'columns', parts.list, 'predicate', indpred::text,
      'names', (SELECT jsonb_object_agg(attnum, attname) FROM pg_attribute WHERE indpred IS NOT NULL AND attrelid = indrelid AND attnum > 0 AND attname = ANY (named)))
    FROM pg_index,
      LATERAL (SELECT relfilenode FROM pg_class WHERE oid = indexrelid AND relam = 403 OFFSET 0) btree,
      LATERAL (
        SELECT jsonb_agg(jsonb_build_object(
          'name', (SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[n] AND attcollation = indcollation[n] AND indclass[n] < 16384),
          -- The second bit of the option puts NULLs first.
          'sorts', indoption[n] IN (0, 3) AND (SELECT opcdefault FROM pg_opclass WHERE oid = indclass[n]),
          'descending', indoption[n] & 1 = 1) ORDER BY n) AS list
        FROM generate_series(0, indnkeyatts - 1) n) parts
    WHERE indrelid = tree.oid AND indisvalid AND indisready AND indislive AND (parts.list->0->>'name')::name = ANY (named)
    ORDER BY indexrelid::bigint) END AS indexes
