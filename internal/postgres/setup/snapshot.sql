-- Above read committed, a query shows the catalog as it was, while a command alters it as it is. Freshet cannot mend what it does
-- not see, so these functions raise a serialization failure where the two differ.

-- Fails if a set-up has run since this transaction's snapshot, which may then have other tables or an old routing.
CREATE OR REPLACE FUNCTION freshet.require_present_routing() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  PERFORM FROM freshet.tables FOR KEY SHARE SKIP LOCKED;
  RAISE SQLSTATE 'FR000'; -- so that no set-up waits for those locks
EXCEPTION WHEN SQLSTATE 'FR000' THEN
  RETURN;
END
$$;

-- Whether a row that this transaction sees has been replaced or deleted, given its xmax.
CREATE OR REPLACE FUNCTION freshet.superseded(changer xid) RETURNS boolean LANGUAGE sql
  RETURN (SELECT CASE WHEN age(changer) <= age(pg_snapshot_xmin(s)::xid)
      THEN pg_xact_status((pg_snapshot_xmax(s)::text::bigint + age(pg_snapshot_xmax(s)::xid) - age(changer))::text::xid8) = 'committed' ELSE false END
    FROM pg_current_snapshot() s);

-- The oid of a table's row in a publication at this moment, or NULL.
CREATE OR REPLACE FUNCTION freshet.listing(relation oid, publication text) RETURNS oid
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN (pg_get_object_address('publication relation', (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names, ARRAY[publication])).objid;
EXCEPTION WHEN undefined_object THEN
  RETURN NULL;
END
$$;

-- Fails if another transaction has changed some tables, or their partitions, since this one's snapshot.
CREATE OR REPLACE FUNCTION freshet.require_present(relations oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
  changed regclass;
BEGIN
  IF NOT freshet.keeps_snapshot() OR freshet.dormant() THEN
    RETURN;
  END IF;
  PERFORM freshet.require_present_routing();
  SELECT given INTO changed FROM unnest(relations) given
  WHERE EXISTS (SELECT relid::oid FROM pg_partition_tree(given) EXCEPT SELECT freshet.tree(given))
    OR CASE WHEN given = ANY (freshet.cached_relations()) THEN given NOT IN (SELECT relation FROM freshet.keys) OR freshet.listing(given, 'freshet') IS DISTINCT FROM (
      SELECT max(r.oid) FROM pg_publication p JOIN pg_publication_rel r ON prpubid = p.oid WHERE pubname = 'freshet' AND prrelid = given) END
    OR EXISTS (SELECT FROM freshet.tree(given) part, LATERAL (
        SELECT xmax FROM pg_class WHERE oid = part
        UNION ALL SELECT xmax FROM pg_attribute WHERE attrelid = part
        UNION ALL SELECT xmax FROM pg_inherits WHERE inhrelid = part
        UNION ALL SELECT xmax FROM pg_trigger WHERE tgrelid = part AND tgname = ANY (freshet.trigger_names())
        UNION ALL SELECT unnest(ARRAY[i.xmax, c.xmax]) FROM pg_index i JOIN pg_class c ON c.oid = indexrelid WHERE indrelid = part AND indisunique) AS seen(changer)
      WHERE changer <> '0' AND freshet.superseded(changer));
  IF FOUND THEN
    RAISE '% has been altered since this transaction''s snapshot, so Freshet cannot check it; run the transaction again', changed
      USING ERRCODE = 'serialization_failure';
  END IF;
END
$$;
