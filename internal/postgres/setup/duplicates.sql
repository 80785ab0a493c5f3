-- A dump of an earlier format cannot drop the records on which newer functions depend. If its restore goes on regardless, it
-- takes their primary keys away, and adds its rows to theirs. This keeps just the dump's rows, and puts the keys back.
DO $$
DECLARE
  records regclass;
  key     name;
BEGIN
  FOR records, key IN SELECT * FROM (VALUES ('freshet.shard'::regclass, 'id'), ('freshet.tables', 'prefix')) AS kept(relation, key)
      WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = relation AND contype = 'p') LOOP
    EXECUTE format('ALTER TABLE %1$s REPLICA IDENTITY FULL;
      DELETE FROM %1$s WHERE xmin <> (SELECT xmin FROM %1$s ORDER BY age(xmin) < 0, age(xmin) LIMIT 1);
      ALTER TABLE %1$s REPLICA IDENTITY DEFAULT, ADD PRIMARY KEY (%2$I)', records, key);
  END LOOP;
END
$$;
