-- A row for each relation of the application. It judges nothing, and calls no function that would lock one.
SELECT json_build_object('schema', nspname, 'name', relname,
  'columns', (SELECT json_object_agg(attnum, json_build_object('name', attname, 'type', atttypid::bigint,
      'labels', (SELECT json_object_agg(oid, enumlabel) FROM pg_enum WHERE enumtypid = atttypid)))
    FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped),
  'indexes', (SELECT json_agg(json_build_object('name', i.relname, 'primary', indisprimary, 'unique', indisunique, 'btree', i.relam = 403,
      'columns', (indkey::smallint[])[:indnkeyatts - 1], 'predicate', indpred::text) ORDER BY NOT indisunique, indpred IS NOT NULL, i.relname)
    FROM pg_index, LATERAL (SELECT relname, relam FROM pg_class WHERE oid = indexrelid OFFSET 0) i WHERE indrelid = c.oid))
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
WHERE relkind IN ('r', 'p', 'v', 'm', 'f') AND NOT relispartition
  AND nspname NOT IN ('information_schema', 'freshet') AND NOT starts_with(nspname, 'pg_')
  AND c.oid NOT IN (SELECT objid FROM pg_depend WHERE classid = 'pg_class'::regclass AND deptype = 'e')
