-- What the tier must answer, by the manual and the store alone.
CREATE SCHEMA oracle;
CREATE ACCESS METHOD other_heap TYPE TABLE HANDLER heap_tableam_handler;

CREATE VIEW oracle.publication AS
  SELECT puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot FROM pg_publication WHERE pubname = 'freshet';
CREATE TABLE oracle.as_set_up AS TABLE oracle.publication;

CREATE FUNCTION oracle.key_of(rel regclass) RETURNS text[] LANGUAGE sql AS $$
  SELECT array_agg(quote_ident(attname) ORDER BY place)
  FROM pg_constraint, unnest(conkey) WITH ORDINALITY k(number, place), pg_attribute
  WHERE conrelid = rel AND contype = 'p' AND attrelid = rel AND attnum = number
$$;

CREATE FUNCTION oracle.spell(value anyelement) RETURNS text LANGUAGE sql AS $$
  SELECT replace(replace(to_json(value) #>> '{}', '+00:00', 'Z'), ':', '%3A')
$$;

-- A table's rows by key, or NULL if no answer can be right.
CREATE FUNCTION oracle.rows_of(prefix text, name text, wanted text[]) RETURNS json LANGUAGE plpgsql SET TimeZone = 'UTC' AS $$
DECLARE
  rel     regclass := to_regclass(name);
  columns text[] := ARRAY(SELECT 't.' || quote_ident(attname) FROM pg_attribute
    WHERE attrelid = rel AND attnum > 0 AND NOT attisdropped AND (wanted IS NULL OR attname = ANY (wanted)) ORDER BY attnum);
  result  json;
BEGIN
  IF oracle.key_of(rel) IS NULL OR cardinality(columns) < cardinality(wanted) THEN
    RETURN NULL;
  END IF;
  EXECUTE format($q$SELECT json_object_agg(concat_ws(':', %L, %s),
      (SELECT replace(row_to_json(cached)::text, '+00:00"', 'Z"') FROM (SELECT %s) cached)) FROM %s t$q$,
    prefix, (SELECT string_agg(format('oracle.spell(%s)', k), ', ') FROM unnest(oracle.key_of(rel)) k), array_to_string(columns, ', '), rel) INTO result;
  RETURN coalesce(result, '{}');
END
$$;

-- Whether the table is in one of the cases that docs/tables.md lists as refused.
CREATE FUNCTION oracle.refusable(name text, wanted text[]) RETURNS boolean LANGUAGE sql AS $$
  SELECT rel IS NULL
    OR EXISTS (TABLE oracle.as_set_up EXCEPT TABLE oracle.publication)
    OR NOT EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
      WHERE pubname = 'freshet' AND prrelid = rel AND prqual IS NULL AND prattrs IS NULL)
    OR EXISTS (SELECT FROM pg_inherits JOIN pg_class c ON c.oid = inhrelid WHERE inhparent = rel AND NOT relispartition)
    OR EXISTS (SELECT FROM pg_attribute
      WHERE attrelid = rel AND attnum > 0 AND NOT attisdropped AND (wanted IS NULL OR attname = ANY (wanted))
        AND (attgenerated <> '' OR NOT has_column_privilege('freshet', rel, attnum, 'SELECT')))
    OR EXISTS (SELECT FROM pg_class c WHERE c.oid IN (SELECT rel UNION SELECT relid FROM pg_partition_tree(rel))
      AND (relpersistence <> 'p' OR relam <> 0 AND relam <> (SELECT oid FROM pg_am WHERE amname = 'heap') OR relrowsecurity OR relreplident IN ('n', 'i')
        OR c.oid = rel AND NOT has_schema_privilege('freshet', relnamespace, 'USAGE')
        OR EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = c.oid AND prqual IS NOT NULL)
        OR (oracle.key_of(c.oid) @> oracle.key_of(rel) AND oracle.key_of(c.oid) <@ oracle.key_of(rel)) IS NOT TRUE))
  FROM to_regclass(name) rel
$$;
