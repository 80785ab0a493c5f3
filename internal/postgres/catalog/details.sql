-- The facts themselves, and details that cannot change unless a fact does.
SELECT kind, hash, body FROM facts
{{more}}
UNION ALL
SELECT 'epoch', 0, to_json(coalesce(max(epoch), 0)) FROM facts
UNION ALL
SELECT 'keys', 0, to_json(f) FROM (
  SELECT oid, ARRAY(SELECT json_build_object('name', k.attname, 'primary', attnum = ANY (r.key),
      'identity', r.identity = 'f' OR attnum = ANY (CASE r.identity WHEN 'd' THEN r.key ELSE r.identity_key END),
      'parts', r.kind = 'p' AND EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = r.oid AND attnum = ANY (partattrs)),
      'at', (SELECT count(*) FROM pg_attribute WHERE attrelid = r.oid AND attnum BETWEEN 1 AND k.attnum - 1
        AND NOT attisdropped AND attgenerated::text IN ('', (SELECT to_jsonb(p)->>'pubgencols' FROM pg_publication p WHERE pubname = 'freshet'))))
    FROM pg_attribute k WHERE attrelid = r.oid AND (attnum = ANY (r.key) OR attname = ANY ({{keyed}})) ORDER BY attname) AS columns,
    -- A long value is given as null, for unknown, since every node holds every shard's catalog.
    (SELECT json_object_agg(attname, CASE WHEN pg_column_compression(attmissingval) IS NOT NULL OR {{unprintable}} THEN NULL
        WHEN octet_length(attmissingval::text) <= 4096 THEN attmissingval::text END)
      FROM pg_attribute WHERE attrelid = r.oid AND atthasmissing) AS missing,
    current_setting('server_version_num')::integer >= 180000 AND EXISTS (SELECT FROM pg_attribute, pg_publication p
      WHERE attrelid = r.oid AND NOT attisdropped AND pubname = 'freshet' AND attgenerated::text NOT IN ('', to_jsonb(p)->>'pubgencols')) AS withheld
  FROM relations r) f
UNION ALL
SELECT 'types', 0, to_json(f) FROM (
  SELECT oid, typname AS name, typtype AS kind, typbasetype AS base, typrelid AS relation, ascii(typdelim::text) AS delimiter,
    CASE WHEN typoutput = 'array_out'::regproc THEN typelem END AS element,
    (SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid) AND t.oid >= 16384) AS bound,
    ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = t.oid ORDER BY enumsortorder) AS labels,
    ARRAY(SELECT json_build_object('name', attname, 'type', atttypid) FROM pg_attribute
      WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped ORDER BY attnum) AS fields
  FROM pg_type t WHERE oid < 16384 AND typrelid = 0 OR oid IN (SELECT oid FROM used)) f;
-- Values above are printed as in a row. The currency is the session's own.
SELECT WHERE set_config('lc_monetary', current_setting('freshet.currency'), true) IS NULL;
SELECT 'database', 0, json_build_object(
  'encoding', current_setting('server_encoding'),
  'currency', current_setting('lc_monetary'),
  'money_digits', scale(0::money::numeric),
  'other_currency', (SELECT min(setting) FROM ({{currencies}}) f WHERE setting <> 'lc_monetary=' || current_setting('lc_monetary')),
  'equal', ARRAY(SELECT oid::bigint FROM pg_operator WHERE oprname = '=' AND oid < 16384),
  'unequal', ARRAY(SELECT oid::bigint FROM pg_operator WHERE oprname = '<>' AND oid < 16384),
  'bytewise_collations', ARRAY(SELECT c.oid FROM pg_collation c, pg_database WHERE datname = current_database()
    AND CASE coalesce(nullif(collprovider, 'd'), datlocprovider) WHEN 'b' THEN true WHEN 'c' THEN coalesce(collcollate, datcollate) IN ('C', 'POSIX') END),
  'loose_collations', ARRAY(SELECT oid FROM pg_collation WHERE NOT collisdeterministic))
