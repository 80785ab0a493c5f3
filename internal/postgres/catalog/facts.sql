-- Everything in the catalogs that decides what a cached row is, or whether its changes are
-- streamed or held. Each row's xmin is included, so that a change which was undone still shows.
-- OFFSET 0 keeps each lookup a nested loop over an index.
-- One more column, even a null, would give a row another hash than the last release's keepers do. So what only a newer set-up makes is the hash's seed.
WITH RECURSIVE
  tree(config, wanted, named, oid, link) AS (
    SELECT w.config, w.wanted, w.named, c.oid, NULL::text
    FROM ({{tables}}) w(config, schema, name, wanted, named),
      LATERAL (SELECT oid FROM pg_class WHERE relname = w.name AND relnamespace = to_regnamespace(w.schema) OFFSET 0) c
    UNION ALL
    SELECT tree.config, NULL, tree.named, i.inhrelid, i.xmin::text
    FROM tree, LATERAL (SELECT inhrelid, xmin FROM pg_inherits WHERE inhparent = tree.oid AND NOT inhdetachpending OFFSET 0) i
    {{partitions}}),
  relations AS MATERIALIZED (
    SELECT tree.*, c.*, k.*, i.*, k.key <@ i.identity_key AS key_is_identity {{indexes}}
    FROM tree, LATERAL (
      SELECT relname AS name, relkind AS kind, relpersistence AS persistence, relfilenode AS file,
        relreplident AS identity, relrowsecurity AS row_security, relispartition AS partition,
        relam AS method, relnamespace AS schema, xmin AS changed,
        link IS NOT NULL OR has_schema_privilege(relnamespace, 'USAGE') AS reachable,
        -- Citus marks so each table whose rows it has moved into shards. The cast keeps the lookup to the index by table.
        (SELECT min((SELECT extname FROM pg_extension WHERE oid = refobjid)) FROM pg_depend
          WHERE classid = 'pg_class'::regclass AND objid = tree.oid AND objsubid = 0
            AND refclassid::bigint = 'pg_extension'::regclass::bigint AND deptype = 'n') AS manager
      FROM pg_class WHERE oid = tree.oid OFFSET 0) c
    LEFT JOIN LATERAL (
      SELECT oid AS key_oid, conkey AS key, condeferrable AS deferrable, conindid AS index,
        (SELECT relfilenode FROM pg_class WHERE oid = conindid) AS index_file
      FROM pg_constraint WHERE conrelid = tree.oid AND contype = 'p' OFFSET 0) k ON true
    LEFT JOIN LATERAL (
      SELECT (indkey::smallint[])[:indnkeyatts - 1] AS identity_key, xmin AS identity_changed
      FROM pg_index WHERE c.identity = 'i' AND indrelid = tree.oid AND indisreplident AND indisvalid OFFSET 0) i ON true),
  columns AS MATERIALIZED (
    SELECT r.config, a.*
    FROM relations r, LATERAL (
      SELECT attnum AS number, attname AS name, atttypid AS type, attcollation AS collation, xmin AS changed,
        attisdropped AS dropped, attgenerated <> '' AS generated, attgenerated = 'v' AS virtual,
        r.wanted IS NULL OR attname = ANY (r.wanted || r.named) OR attnum = ANY (r.key) AS needed,
        CASE WHEN attnotnull AND attname = ANY (r.named) THEN attnum <> ALL (ARRAY(
          SELECT conkey[1] FROM pg_constraint WHERE conrelid = r.oid AND contype = 'n' AND NOT convalidated)) END AS not_null,
        has_column_privilege(attrelid, attnum, 'SELECT') AS readable
      FROM pg_attribute WHERE attrelid = r.oid AND (attnum > 0 OR attname = 'tableoid') OFFSET 0) a
    WHERE r.link IS NULL),
  -- The user-defined types that the columns are made of. Built-in types never change.
  used(oid) AS (
    SELECT type FROM columns WHERE needed AND type >= 16384
    UNION
    SELECT d.refobjid
    FROM used, LATERAL (
      SELECT refobjid FROM pg_depend
      WHERE classid = ANY ('{pg_type,pg_class}'::regclass[]::oid[]) AND refclassid = 'pg_type'::regclass
        AND objid = (SELECT CASE WHEN typrelid = 0 THEN oid ELSE typrelid END FROM pg_type WHERE oid = used.oid)
      OFFSET 0) d),
  facts(kind, hash, body, epoch) AS (
    SELECT 'relations', hash_record_extended(r, coalesce(l.listing::text::bigint, 0) # -(b.restored IS TRUE)::integer), to_json(f), NULL::bigint FROM relations r
    LEFT JOIN LATERAL (
      SELECT coalesce(listed.xmin, excuse.xmin) AS listing, listed.xmin IS NULL AND excuse.xmin IS NOT NULL AS unlisted, listed.vouched
      FROM (SELECT) one
      LEFT JOIN ( -- See freshet.hides_nothing.
        SELECT xmin, prqual IS NOT NULL AS vouched FROM pg_publication_rel WHERE prrelid = r.oid AND prattrs IS NULL
          AND prpubid = (SELECT oid FROM pg_publication WHERE pubname = 'freshet_partitions')
          AND CASE WHEN prqual::text ^@ '{CONST' THEN pg_get_expr(prqual, 0) = 'true' ELSE prqual IS NULL END OFFSET 0) listed ON true
      LEFT JOIN LATERAL (
        SELECT xmin FROM pg_proc WHERE listed.xmin IS NULL AND proname = concat('unlisted_', r.oid)::name AND pronamespace = to_regnamespace('freshet') LIMIT 1) excuse ON true
      WHERE r.partition OFFSET 0) l ON true
    LEFT JOIN LATERAL ( -- See freshet.birthmark_start.
      SELECT CASE WHEN split_part(description, ' ', -1) <> r.oid::text THEN description ^@ format('Freshet %s knows %s.%s as %s ',
        (SELECT oid FROM pg_class WHERE relname = 'shard' AND relnamespace = to_regnamespace('freshet')), (SELECT nspname FROM pg_namespace WHERE oid = r.schema), r.name, to_hex(hashname(r.name))) END AS restored
      FROM pg_description WHERE objoid = r.key_oid AND classoid = 'pg_constraint'::regclass OFFSET 0) born ON true,
    LATERAL (SELECT born.restored OR r.link IS NULL AND r.oid::text <> ALL (( -- See freshet.check_roll.
      SELECT words[4:] FROM pg_description, string_to_array(description, ' ') words
      WHERE objoid = (SELECT oid FROM pg_class WHERE relname = 'commands' AND relnamespace = to_regnamespace('freshet')) AND classoid = 'pg_class'::regclass
        AND words[1] = pg_description.xmin::text AND (words[2] <> (SELECT oid::text FROM pg_publication WHERE pubname = 'freshet')
          OR nullif(words[3], '0') <> (SELECT oid::text FROM pg_event_trigger WHERE evtname = 'freshet')))::text[])
      OR r.link IS NULL AND EXISTS ( -- See freshet.misses_emptying.
        SELECT FROM pg_trigger WHERE tgrelid = (SELECT oid FROM pg_class WHERE relname = 'badge' AND relnamespace = to_regnamespace('freshet'))
          AND tgname = 'note_emptying' AND tgenabled <> 'A') AS restored) b,
    LATERAL (SELECT r.*, l.*, b.*) f
    UNION ALL
    SELECT 'columns', hash_record_extended(f, 0), to_json(f), NULL FROM columns f
    UNION ALL
    SELECT 'triggers', hash_record_extended(f, 0), to_json(f), NULL FROM (
      SELECT config, r.oid, bit_xor(hash_record_extended(t, 0)) AS triggers
      FROM relations r, LATERAL (SELECT oid, xmin FROM pg_trigger WHERE tgrelid = r.oid AND starts_with(tgname, 'freshet_') OFFSET 0) t
      GROUP BY config, r.oid) f
    UNION ALL
    SELECT 'used', hash_record_extended(f, 0), to_json(f), NULL FROM (
      SELECT oid,
        ARRAY(SELECT oid || '.' || xmin FROM pg_enum WHERE enumtypid = used.oid ORDER BY enumsortorder) AS labels,
        ARRAY(SELECT xmin FROM pg_attribute WHERE attnum > 0
          AND attrelid = (SELECT typrelid FROM pg_type WHERE oid = used.oid) ORDER BY attnum) AS fields
      FROM used) f
    UNION ALL
    SELECT 'published', hash_record_extended(own, coalesce(partitions::text::bigint, 0)), to_json(f), NULL FROM (
      SELECT p.xmin AS changed, pubinsert AND pubupdate AND pubdelete AND pubtruncate AS complete,
        pubviaroot AS via_root, r.*,
        CASE WHEN filterable THEN (SELECT xmin FROM pg_event_trigger WHERE evtname = 'freshet' AND evtenabled = 'A') END AS event_trigger
      FROM pg_publication p, LATERAL (
        SELECT oid, prrelid AS relation, prqual IS NOT NULL OR prattrs IS NOT NULL AS filtered,
          NOT pubviaroot AND (SELECT relkind = 'p' FROM pg_class WHERE oid = prrelid) AS filterable
        FROM pg_publication_rel WHERE prpubid = p.oid OFFSET 0) r
      WHERE pubname = 'freshet') own, LATERAL (
      SELECT own.*, CASE WHEN filterable
        THEN (SELECT xmin FROM pg_publication WHERE pubname = 'freshet_partitions' AND pubinsert AND pubupdate AND pubdelete AND NOT pubviaroot) END AS partitions OFFSET 0) f
    UNION ALL
    SELECT 'currency', hash_record_extended(f, 0), to_json(f), NULL FROM ({{currencies}}) f
    {{shard}})
