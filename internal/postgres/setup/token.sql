-- Whether a write to a table that has committed in a bucket is on the bucket's owner, or will be in what a release reads.
-- Only the triggers can tell that of a closed bucket: they refuse the writes that the release does not wait for.
DROP FUNCTION IF EXISTS freshet.owns(integer);
CREATE OR REPLACE FUNCTION freshet.keeps(k freshet.keys, bucket integer) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
  IF get_bit(freshet.open_buckets(), bucket) = 1 THEN
    RETURN true;
  END IF;
  RETURN get_bit(freshet.owned_buckets(), bucket) = 1 AND freshet.confined(k.relation);
END
$$;

-- Whether the client's whole query is a SELECT of the token, perhaps after a COMMIT. Nothing in it then runs after the call.
CREATE OR REPLACE FUNCTION freshet.called_alone() RETURNS boolean LANGUAGE sql STABLE
  RETURN regexp_replace(lower(current_query()), $re$"(\w+)"|"[^"]*"|'[^']*'|--[^\n\r]*|/\*(?:[^*]|\*+[^*/])*\*+/$re$, ' \1 ', 'g')
    ~ $re$(?x) ^\s* (?:commit\s*;\s*)? select\s+ (?:\*\s*from\s+)? freshet\s*\.\s*token\s*
      \( (?:[^();] | \( (?:[^();] | \( [^();]* \))* \))* \)
      (?:\s*::\s*text)? (?:\s*(?:as\s+)?\w+)? [\s;]*$ $re$;

-- Raises an error if this transaction has written, or is about to. A statement locks its tables before it runs,
-- but gets a transaction id only with its first row, which for a data-modifying WITH may come last.
CREATE OR REPLACE FUNCTION freshet.refuse_writer() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NOT NULL OR EXISTS (SELECT FROM pg_locks l JOIN pg_class c ON c.oid = l.relation
      WHERE l.pid = pg_backend_pid() AND l.mode = 'RowExclusiveLock' AND c.relkind IN ('r', 'p', 'f', 'v') AND c.relnamespace <> 'pg_catalog'::regnamespace) THEN
    RAISE 'freshet.token was called in a statement or transaction that writes; call it after an explicit COMMIT, as a query of its own'
      USING ERRCODE = 'active_sql_transaction';
  END IF;
END
$$;

-- Keeps this transaction from committing a write. COMMIT runs the query of a cursor WITH HOLD, after any deferred
-- triggers. To make the transaction read-only would not do: that ends with a savepoint or an EXCEPTION block.
CREATE OR REPLACE FUNCTION freshet.forbid_writes() RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
  PERFORM freshet.refuse_writer();
  IF current_setting('freshet.writes_forbidden', true) IS DISTINCT FROM 'on' THEN
    IF EXISTS (SELECT FROM pg_cursors WHERE name = 'freshet_token') THEN
      EXECUTE 'CLOSE freshet_token';
    END IF;
    EXECUTE 'DECLARE freshet_token NO SCROLL CURSOR WITH HOLD FOR SELECT freshet.refuse_writer() WHERE pg_current_xact_id_if_assigned() IS NOT NULL';
    SET LOCAL freshet.writes_forbidden = on;
  END IF;
END
$$;

-- The end of a whole record that is flushed, and is past all commits so far. A flush position at a page's end will not do for
-- a token: it may lie within a record, which a crash then discards with no write lost.
CREATE OR REPLACE FUNCTION freshet.flushed() RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  ended pg_lsn := pg_current_wal_flush_lsn();
BEGIN
  IF ended < pg_current_wal_insert_lsn() THEN
    ended := freshet.log_end();
    PERFORM freshet.await_disk();
  END IF;
  RETURN ended;
END
$$;

-- Waits until the commits so far are durable, or with a position, those before it. A commit that logs nothing waits for no replica,
-- although it may be a retry that has found its write done. After any other, this has nothing to wait for. It returns a flush position past them.
CREATE OR REPLACE FUNCTION freshet.await_durable(target pg_lsn, quorum boolean) RETURNS pg_lsn
LANGUAGE plpgsql AS $$
DECLARE
  flushed pg_lsn := pg_current_wal_flush_lsn();
BEGIN
  IF (flushed >= target) IS NOT TRUE THEN
    flushed := freshet.flushed();
    target := flushed;
  ELSIF (flushed - '0/0') % 8192 = 0 THEN
    flushed := freshet.flushed();
  END IF;
  IF quorum THEN
    -- The commit itself is past the position, and may not have waited.
    IF NOT freshet.await_quorum(CASE WHEN freshet.knows_commits_wait() THEN target ELSE flushed END) THEN
      RAISE 'no token: this shard is declared with acks: quorum, but too few synchronous replicas hold its log, so a failover could undo the commit'
        USING ERRCODE = 'object_not_in_prerequisite_state';
    END IF;
  END IF;
  RETURN flushed;
END
$$;

-- A digest of the servers' system identifier and the database's oid. It tells this database from one that it replaced, or was upgraded from.
CREATE OR REPLACE FUNCTION freshet.database_id() RETURNS numeric
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_function_privilege('pg_control_system'::regproc::oid, 'EXECUTE') THEN
    RETURN NULL;
  END IF;
  RETURN (SELECT 100000 + (system_identifier + 11400714819323198485 * d.oid::bigint) % 18446744073709551616 % 79999
    FROM pg_control_system(), pg_database d WHERE datname = current_database());
END
$$;

-- Call this after COMMIT. Reads that carry the result see the commit, for the given keys or,
-- with none, for the whole shard.
CREATE OR REPLACE FUNCTION freshet.token(VARIADIC keys text[] DEFAULT '{}') RETURNS text
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
  shard      freshet.shard;
  durability text := current_setting('synchronous_commit');
  -- The Go client has seen for itself how its commit ran and ended. It says so in its query.
  observed   boolean := coalesce(starts_with(current_query(), 'SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */'), false);
  -- It has noted that commit's synchronous_commit, and where the log ended just before.
  noted      text[]  := string_to_array(current_setting('freshet.commit', true), ' ');
  -- Whether the transaction may yet commit a write. Only a simple query that began it is sure to end it.
  unfinished boolean := NOT observed AND statement_timestamp() <> transaction_timestamp();
  flushed    pg_lsn;
  timeline   bigint;
  badge      bigint;
  database   numeric;
  booted     bigint := extract(epoch FROM pg_postmaster_start_time()) * 1000000;
  whole      text;
  opened     text;
  token      text;
  key        text;
  k          freshet.keys;
  parts      text[];
  spelled    text;
  home       integer;
  -- A token for a misspelled key would protect no read. Covering the whole shard is always right.
  widened    boolean := false;
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'freshet.token was called on a replica; call it on the connection that committed'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE 'freshet.token was called in a transaction that has written; call it after an explicit COMMIT'
      USING ERRCODE = 'active_sql_transaction';
  ELSIF (observed OR freshet.called_alone()) IS NOT TRUE THEN
    -- After a call of its own, a driver without autocommit goes on to its next write in the same transaction.
    PERFORM freshet.forbid_writes();
    unfinished := false;
  END IF;
  SELECT * INTO STRICT shard FROM freshet.shard;
  IF durability = 'off' OR shard.quorum AND durability IN ('local', 'remote_write') THEN
    RAISE 'no token: with synchronous_commit = %, a commit is less durable than this shard is declared to be; set it to on', durability
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF shard.quorum AND current_setting('synchronous_standby_names') = '' THEN
    RAISE 'no token: this shard is declared with acks: quorum, but synchronous_standby_names is empty'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;

  IF NOT observed THEN
    flushed := freshet.await_durable(NULL, shard.quorum);
  ELSIF noted[2] IS NOT NULL AND noted[1] <> 'off' AND (noted[1] IN ('on', 'remote_apply') OR NOT shard.quorum) THEN
    -- The client refuses a weaker commit itself.
    BEGIN
      flushed := freshet.await_durable(noted[2]::pg_lsn, shard.quorum);
    EXCEPTION WHEN query_canceled THEN
      RAISE 'no token: the wait for the log before the commit to become durable was cancelled' USING ERRCODE = 'object_not_in_prerequisite_state';
    END;
  ELSE
    flushed := freshet.await_durable('0/0', false);
  END IF;
  -- One byte short of a page's end stands for a whole record that ends there. Nodes take the end itself for a record that may be torn.
  IF (flushed - '0/0') % 8192 = 0 THEN
    flushed := flushed - 1;
  END IF;

  -- The first eight digits of a WAL file's name are its timeline.
  timeline := ('x' || left(pg_walfile_name(flushed), 8))::bit(32)::bigint;
  IF timeline < 100000 AND flushed < '10000/0' THEN
    SELECT b.badge INTO badge FROM freshet.badge b JOIN freshet.shard s ON s.id = b.shard;
  END IF;
  IF shard.epoch < 1000000000 THEN
    database := freshet.database_id();
  END IF;
  -- The server's start names its run, which tells this log from another with the same timeline.
  whole := concat_ws('.', 'f1', shard.id,
    CASE WHEN timeline < 100000 THEN concat(coalesce(database * 100000000000000, 0) + shard.epoch * 100000 + timeline, '.', 2147483649 + booted % 1073741824 * 2)
      ELSE concat(shard.epoch, '.', timeline) END,
    to_hex((flushed - '0/0')::bigint | coalesce(badge << 48, 0)));

  FOREACH key IN ARRAY coalesce(keys, '{}') LOOP
    <<checking>>
    BEGIN
      -- The commonest key takes a short cut, which saves a third of the call's time: a number, under modulo routing, in a bucket
      -- that is open. Should the table's key be no number, nodes take this one for the whole shard.
      IF key ~ '^[^:]+:(0|[1-9][0-9]{0,17})$' THEN
        home := split_part(key, ':', 2)::bigint % shard.buckets;
        PERFORM FROM freshet.tables t
          WHERE t.prefix = split_part(key, ':', 1) AND t.method = 'modulo' AND t.route_by IS NULL AND get_bit(freshet.open_buckets(), home) = 1;
        EXIT checking WHEN FOUND;
      END IF;

      IF k.prefix IS DISTINCT FROM split_part(key, ':', 1) THEN
        SELECT * INTO k FROM freshet.keys WHERE prefix = split_part(key, ':', 1);
      END IF;
      IF k.method = 'whole' AND k.bounds[1] <> shard.id::text THEN
        RAISE 'no token: % is read from shard %, not from shard %. The transaction was committed and must not be retried', k.prefix, k.bounds[1], shard.id
          USING ERRCODE = 'FR002', HINT = 'Take the token from the write to that shard.';
      ELSIF k.route IS NULL OR k.kinds IS NULL THEN
        widened := true;
        CONTINUE;
      END IF;
      parts := ARRAY[substr(key, length(k.prefix) + 2)];
      IF cardinality(k.kinds) > 1 THEN
        widened := widened OR parts[1] ~ '%(?!25|3A)';
        parts := string_to_array(parts[1], ':');
        FOR i IN 1 .. cardinality(parts) LOOP
          parts[i] := replace(replace(parts[i], '%3A', ':'), '%25', '%');
        END LOOP;
      END IF;
      IF (strpos(key, ':') > 0 AND cardinality(parts) = cardinality(k.kinds)) IS NOT TRUE THEN
        widened := true;
        -- What comes before a surplus colon is still in its place.
        CONTINUE WHEN (k.route = 1 AND k.kinds[1] IN ('integer', 'uuid')) IS NOT TRUE;
      END IF;
      FOR i IN 1 .. cardinality(k.kinds) LOOP
        spelled := freshet.spell(k.kinds[i], parts[i]);
        widened := widened OR (spelled = parts[i]) IS NOT TRUE;
        parts[i] := spelled;
      END LOOP;

      home := freshet.route(k.method, k.function, shard.buckets, k.bounds, k.kinds[k.route], parts[k.route]);
      IF home IS NOT NULL AND NOT freshet.keeps(k, home) THEN
        RAISE 'no token: % is in bucket %, which shard % does not own. The transaction was committed and must not be retried', key, home, shard.id
          USING ERRCODE = 'FR002', HINT = 'If it wrote that key here, the cache and the bucket''s owner may never see the write. '
            'Check the application''s routing, and whether the bucket has moved.';
      END IF;
    END checking;

    IF NOT widened THEN
      token := concat_ws(',', token, whole || '.' || translate(encode(convert_to(key, 'UTF8'), 'base64'), E'+/=\n', '-_'));
      widened := octet_length(key) > 96 OR length(token) > 512;
    END IF;
  END LOOP;
  token := CASE WHEN widened OR token IS NULL THEN whole ELSE token END;
  IF unfinished THEN
    -- An open part, on timeline 0, covers all that is committed before it is first read with. Its position never comes,
    -- and differs from call to call, since nodes note when they first saw a part.
    opened := concat_ws('.', 'f1', shard.id, shard.epoch * 100000, 2147483648 + booted % 1073741824 * 2,
      to_hex((1::bigint << 47) | (extract(epoch FROM clock_timestamp()) * 1000000)::bigint % (1::bigint << 47) | coalesce(badge << 48, 0)));
    token := token || ',' || CASE WHEN length(token) <= 250 THEN replace(token, whole, opened) ELSE opened END;
  END IF;
  RETURN token;
END
$$;
