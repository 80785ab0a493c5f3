-- Puts a table in the publication, or takes it out, as its state under a lock requires. Migrations of two partitions share no other
-- lock, so one could publish their table while the other makes it unfit. This one blocks no writer.
CREATE OR REPLACE FUNCTION freshet.relist(listed regclass) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  problem text;
  wanted  boolean;
  whole   boolean;
BEGIN
  EXECUTE format('LOCK ONLY %s IN SHARE UPDATE EXCLUSIVE MODE', listed);
  problem := freshet.unpublishable(listed);
  wanted := problem IS NULL AND listed IN (SELECT relation FROM freshet.keys);
  whole := (SELECT prqual IS NULL AND prattrs IS NULL FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid WHERE pubname = 'freshet' AND prrelid = listed);
  IF whole IS NOT NULL AND NOT (wanted AND whole) THEN
    EXECUTE format('ALTER PUBLICATION freshet DROP TABLE ONLY %s', listed);
    IF problem IS NOT NULL THEN
      PERFORM freshet.mark_unpublished(listed);
      PERFORM freshet.reads_stop(format('Freshet has stopped caching %s, so that its updates go on working: %s', listed, problem));
    ELSIF pg_partition_root(listed) <> listed THEN
      RAISE WARNING 'publication freshet lists no partition by itself, so % has been taken out', listed;
    END IF;
  END IF;
  IF wanted AND whole IS NOT TRUE THEN
    PERFORM freshet.find_restore(listed) WHERE whole IS NULL;
    PERFORM freshet.grant_reads(k) FROM freshet.keys k WHERE relation = listed;
    EXECUTE format('ALTER PUBLICATION freshet ADD TABLE ONLY %s', listed);
  END IF;
END
$$;

-- Makes the publication hold the tables that now have the cached tables' names, if it can do so
-- without harm, and no others. Any change to it costs a refill, so what is right is left alone.
CREATE OR REPLACE FUNCTION freshet.mend_publication(among oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  publication oid := (SELECT oid FROM pg_publication WHERE pubname = 'freshet' AND NOT puballtables);
  wanted      oid[] := ARRAY(SELECT relation FROM freshet.keys WHERE CASE WHEN among IS NULL OR relation = ANY (among) THEN freshet.unpublishable(relation) IS NULL END);
  doubtful    oid[];
BEGIN
  IF publication IS NULL THEN
    RETURN;
  END IF;
  doubtful := ARRAY(SELECT unnest(wanted)
    UNION SELECT relation FROM freshet.keys JOIN pg_class c ON c.oid = relation WHERE relkind = 'p' AND (among IS NULL OR relation = ANY (among))
    UNION SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication AND (among IS NULL OR ARRAY[prrelid, pg_partition_root(prrelid)] && among)
    EXCEPT SELECT prrelid FROM pg_publication_rel WHERE prpubid = publication AND prrelid = ANY (wanted) AND prqual IS NULL AND prattrs IS NULL ORDER BY 1);
  PERFORM freshet.relist(relation) FROM unnest(doubtful) relation;
  PERFORM freshet.warn_of_columns(t) FROM freshet.keys t WHERE relation = ANY (wanted);
  -- A grant belongs to a column, so one that this transaction has given a cached column's name, or put in the key, has none yet.
  PERFORM freshet.grant_reads(t) FROM freshet.keys t
  WHERE relation = ANY (wanted) AND EXISTS (SELECT FROM pg_attribute a
    WHERE attrelid = relation AND t.columns IS NOT NULL AND attname = ANY (t.columns || freshet.selectors(t))
      AND (age(a.xmin) <= 0 OR EXISTS (SELECT FROM pg_constraint c WHERE conrelid = attrelid AND contype = 'p' AND attnum = ANY (conkey) AND age(c.xmin) <= 0))
      AND NOT has_column_privilege(reader, attrelid, attnum, 'SELECT'));
END
$$;

CREATE OR REPLACE FUNCTION freshet.renew_birthmarks(among oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  begun tid := freshet.begin_mending();
BEGIN
  PERFORM freshet.put_birthmarks(cached, true) FROM unnest(freshet.cached_relations()) cached WHERE (among IS NULL OR cached = ANY (among)) AND EXISTS (SELECT FROM freshet.shard);
  PERFORM freshet.check_roll() FROM freshet.shard;
  PERFORM freshet.end_mending(begun);
END
$$;

-- Brings the triggers and the publication up to date with some tables, or fails.
-- Where there is no event trigger, a migration calls this with no argument.
CREATE OR REPLACE FUNCTION freshet.publish(among oid[] DEFAULT NULL) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  begun tid := freshet.begin_mending();
BEGIN
  PERFORM freshet.require_present(coalesce(among, freshet.cached_relations()));
  PERFORM freshet.refuse_heirs(freshet.cached_relations()) WHERE among IS NULL AND begun IS NOT NULL;
  PERFORM freshet.mend(among, among IS NOT NULL) WHERE begun IS NOT NULL; -- the set-up does that a table at a time
  PERFORM freshet.compile_key_check(prefix) FROM freshet.keys WHERE among IS NULL OR relation = ANY (among);
  PERFORM freshet.pass_identity_down(relation) FROM freshet.keys
  WHERE freshet.lookups() ? prefix AND (among IS NULL OR relation = ANY (among)) GROUP BY relation;
  PERFORM freshet.mend_publication(among);
  PERFORM freshet.list_partitions(among, among IS NULL);
  PERFORM freshet.renew_birthmarks(among);
  PERFORM freshet.watch_emptying(true) WHERE among IS NULL;
  -- Each step may have waited for another migration.
  PERFORM freshet.require_present(coalesce(among, freshet.cached_relations()));
  PERFORM freshet.end_mending(begun);
END
$$;

DO $$
DECLARE
  -- From 18 on, a table with a generated column in its replica identity needs that published.
  generated boolean := current_setting('server_version_num')::integer >= 180000;
  options   text := 'publish = ''insert, update, delete, truncate''' || CASE WHEN generated THEN ', publish_generated_columns = stored' ELSE '' END;
  owner     regrole := (SELECT nspowner FROM pg_namespace WHERE nspname = 'freshet');
  pub       pg_publication;
  -- Only the event trigger lists each new partition as it comes. PostgreSQL also ignores a partition's filter if it
  -- publishes the changes as the parent's, but each then costs a fill.
  via_root  boolean := NOT freshet.follows_ddl();
BEGIN
  IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'freshet') THEN
    EXECUTE format('CREATE PUBLICATION freshet WITH (%s)', options);
  END IF;
  IF NOT via_root AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'freshet_partitions') THEN
    EXECUTE format('CREATE PUBLICATION freshet_partitions WITH (%s)', options);
  END IF;
  IF NOT via_root AND (SELECT pubowner <> owner FROM pg_publication WHERE pubname = 'freshet_partitions') THEN
    EXECUTE format('ALTER PUBLICATION freshet_partitions OWNER TO %s', owner);
  END IF;
  SELECT * INTO pub FROM pg_publication p
  WHERE pubname IN ('freshet', 'freshet_partitions') AND (puballtables OR EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid));
  IF FOUND THEN
    RAISE 'publication % covers whole schemas; run DROP PUBLICATION %, then this script again', pub.pubname, pub.pubname;
  END IF;
  PERFORM freshet.publish();
  PERFORM freshet.call_roll();
  PERFORM freshet.grant_reads(k) FROM freshet.keys k;
  FOR pub IN SELECT * FROM pg_publication WHERE pubname IN ('freshet', 'freshet_partitions') AND pg_has_role(pubowner, 'USAGE') LOOP
    IF via_root AND pub.pubname <> 'freshet' THEN
      DROP PUBLICATION freshet_partitions;
    ELSIF NOT (pub.pubinsert AND pub.pubupdate AND pub.pubdelete AND pub.pubtruncate AND pub.pubviaroot = via_root
        AND (NOT generated OR to_jsonb(pub)->>'pubgencols' = 's')) THEN
      EXECUTE format('ALTER PUBLICATION %I SET (%s, publish_via_partition_root = %s)', pub.pubname, options, via_root::text);
    END IF;
  END LOOP;
END
$$;
