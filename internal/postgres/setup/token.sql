-- The end of a whole record that is flushed, and is past all commits so far. A flush position at a page's end will not do for
-- a token: it may lie within a record, which a crash then discards with no write lost.
CREATE OR REPLACE FUNCTION freshet.flushed() RETURNS pg_lsn
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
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

-- A digest of the servers' system identifier, the database's oid and its last restore: see token.Database. It tells this database from one that it
-- replaced or was upgraded from, and from itself before a dump was restored. A role that may not read the identifier names only the restore.
CREATE OR REPLACE FUNCTION freshet.database_id() RETURNS numeric
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF NOT has_function_privilege('pg_control_system'::regproc::oid, 'EXECUTE') THEN
    RETURN 100000 + nullif(freshet.restore_mark(), 0);
  END IF;
  RETURN (SELECT 100000 + ((system_identifier + 11400714819323198485 * d.oid::bigint) % 18446744073709551616 + freshet.restore_mark()) % 79999
    FROM pg_control_system(), pg_database d WHERE datname = current_database());
END
$$;

-- What this server's tokens begin with, given freshet.compiled(). While a session is on a primary, only a restore changes it, and that calls freshet.discard_plans. So the planner works it out once.
-- The server's start names its run, which tells this log from another with the same timeline. An open part is on timeline 0.
CREATE OR REPLACE FUNCTION freshet.token_head(shard jsonb, open boolean) RETURNS text
LANGUAGE plpgsql IMMUTABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  epoch    bigint := shard->'epoch';
  timeline bigint := freshet.wal_timeline();
  run      bigint := 2147483648 + (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint % 1073741824 * 2;
BEGIN
  IF NOT EXISTS (SELECT FROM freshet.shard) THEN
    RAISE 'freshet.shard is empty; run the SQL of freshet setup' USING ERRCODE = 'no_data_found';
  END IF;
  RETURN format('f1.%s.%s.', shard->'id', CASE WHEN open THEN concat(epoch * 100000, '.', run)
    WHEN timeline >= 100000 THEN concat(epoch, '.', timeline)
    ELSE concat(coalesce(CASE WHEN epoch < 1000000000 THEN freshet.database_id() END, 0) * 100000000000000 + epoch * 100000 + timeline, '.', run + 1) END);
END
$$;

-- The badge, in the top 16 bits of a position.
CREATE OR REPLACE FUNCTION freshet.token_badge(shard jsonb) RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN coalesce(CASE WHEN freshet.wal_timeline() < 100000 THEN (shard->>'badge')::bigint << 48 END, 0);

-- The values of synchronous_commit under which a commit is less durable than a shard is declared to be.
CREATE OR REPLACE FUNCTION freshet.too_weak(shard jsonb) RETURNS text[] LANGUAGE sql IMMUTABLE
  RETURN CASE WHEN (shard->'quorum')::boolean THEN '{off, local, remote_write}'::text[] ELSE '{off}' END;

CREATE OR REPLACE FUNCTION freshet.refuse_weak_commit() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF current_setting('synchronous_commit') = ANY (freshet.too_weak(freshet.compiled())) THEN
    RAISE 'no token: with synchronous_commit = %, a commit is less durable than this shard is declared to be; set it to on', current_setting('synchronous_commit')
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;
END
$$;

-- Makes a transaction that began earlier follow the moves and set-ups since, and is always true. A backend takes in invalidations
-- only with a lock that is new to its transaction. This takes one that no application holds, and gives it back.
CREATE OR REPLACE FUNCTION freshet.renew_plans() RETURNS boolean LANGUAGE sql
  RETURN pg_relation_is_updatable('pg_ts_template', false) >= 0;

-- Whether this transaction began with the binding of the present statement, and so has no BEGIN. One that began with its parsing cannot be told from one that has.
CREATE OR REPLACE FUNCTION freshet.began_transaction() RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN EXISTS (SELECT FROM pg_cursor() WHERE creation_time = transaction_timestamp() AND statement = current_query());
END
$$;

-- Names the client's present query. A simple query's statements all have the same.
CREATE OR REPLACE FUNCTION freshet.query_stamp() RETURNS text LANGUAGE sql STABLE RETURN encode(timestamptz_send(statement_timestamp()), 'hex');

-- What freshet.try_ticket has said in this query, if anything: "ticket", or the synchronous_commit of a transaction that got none.
CREATE OR REPLACE FUNCTION freshet.tried() RETURNS text LANGUAGE sql STABLE
  RETURN CASE WHEN current_setting('freshet.tried', true) ^@ freshet.query_stamp() THEN substr(current_setting('freshet.tried'), 17) END;

-- Call this after COMMIT. Reads that carry the result see the commit, for the given keys or, with none, for the whole shard.
--
-- Every commit pays for this. The usual call reads no table, and reaches few expressions, since each transaction prepares those anew.
-- Each use of freshet.compiled() must stand here itself: a plan is renewed only for the functions that its own text names.
CREATE OR REPLACE FUNCTION freshet.token(VARIADIC keys text[] DEFAULT '{}') RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  -- Release 0.5's Go client has seen for itself how its commit ran and ended. It says so in its query.
  observed   boolean := current_query() ^@ 'SELECT freshet.token(VARIADIC $1::pg_catalog.text[]) /* commit observed */';
  tried      text    := freshet.tried();
  -- So much of the log must be durable. A commit that logs nothing waits for no replica, although it may be a retry that has found its write done.
  target     pg_lsn;
  flushed    pg_lsn;
  unfinished boolean;  -- the transaction may yet commit a write
  -- The call began its transaction, which so commits before the client has the token. Only then can it record the position.
  -- In any other, the record would not be durable, and its transaction id could keep a keeper from opening a stream.
  recording  boolean := observed;
  recorded   boolean;
  whole      text;
  opened     text;
  token      text;
  key        text;
  widened    boolean;
BEGIN
  IF tried = 'ticket' THEN
    RETURN NULL;
  ELSIF pg_is_in_recovery() THEN
    RAISE 'freshet.token was called on a replica; call it on the connection that committed'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE 'freshet.token was called in a transaction that has written; call it after an explicit COMMIT'
      USING ERRCODE = 'active_sql_transaction';
  ELSIF observed THEN
    -- The client has noted its commit's synchronous_commit, and where the log ended just before. A commit that is too weak is not waited for.
    target := CASE WHEN NOT current_setting('freshet.commit', true) ^@ ANY (freshet.too_weak(freshet.compiled()))
      THEN nullif(split_part(current_setting('freshet.commit'), ' ', 2), '')::pg_lsn END;
  ELSE
    -- Only a simple query that began the transaction is sure to end it.
    unfinished := statement_timestamp() <> transaction_timestamp() AND freshet.renew_plans();
    recording := NOT unfinished OR freshet.began_transaction();
    IF tried IS NOT NULL THEN
      PERFORM set_config('synchronous_commit', tried, true); -- The query is one of our clients', and ends with this call.
    ELSIF freshet.called_plainly() THEN
      NULL; -- A driver without autocommit goes on from such a call to its next write, in the same transaction.
    ELSIF freshet.called_alone() IS NOT TRUE THEN
      PERFORM freshet.forbid_writes(), freshet.renew_plans();
      recording := NOT unfinished AND freshet.called_last();
      unfinished := false;
    END IF;
    target := CASE WHEN current_setting('synchronous_commit') <> ALL (freshet.too_weak(freshet.compiled())) THEN pg_current_wal_insert_lsn() END;
  END IF;
  IF (freshet.compiled()->'quorum')::boolean AND current_setting('synchronous_standby_names') = '' THEN
    RAISE 'no token: this shard is declared with acks: quorum, but synchronous_standby_names is empty'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;

  flushed := pg_current_wal_flush_lsn();
  IF flushed < target OR (flushed - '0/0')::bigint % 8192 = 0 THEN
    flushed := freshet.flushed();
    -- One byte short of a page's end stands for a whole record that ends there. Nodes take the end itself for a record that may be torn.
    flushed := flushed - ((flushed - '0/0') % 8192 = 0)::integer;
    target := CASE WHEN target IS NOT NULL THEN flushed END;
  END IF;
  recording := recording AND target IS NOT NULL AND freshet.may_note_reach();
  -- An earlier Go client may hand the token on before the record's commit.
  recorded := recording AND (NOT observed OR current_query() COLLATE "C" LIKE '%/* ends its transaction */%');
  -- An observed commit is itself past the target, and may not have waited. The record's commit waits for the rest: see token.Part.Confirmed.
  IF (freshet.compiled()->'quorum')::boolean AND target IS NOT NULL
      AND NOT freshet.await_quorum((CASE WHEN observed AND recorded AND freshet.knows_commits_wait() THEN target ELSE flushed END)) THEN
    RAISE 'no token: this shard is declared with acks: quorum, but too few synchronous replicas hold its log, so a failover could undo the commit'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;

  IF recording THEN
    IF observed OR tried IS NOT NULL THEN
      PERFORM freshet.note_reach(true);
    ELSE
      PERFORM freshet.note_reach_at_commit();
    END IF;
    -- One byte past a record's end says so: see token.Part.Recorded.
    IF recorded THEN
      flushed := flushed + (flushed - '0/0')::bigint % 2 + 1;
    END IF;
  END IF;

  whole := freshet.token_head(freshet.compiled(), false)
    || to_hex((flushed - '0/0')::bigint | CASE WHEN flushed < '10000/0' THEN freshet.token_badge(freshet.compiled()) ELSE 0 END);
  FOREACH key IN ARRAY coalesce(keys, '{}') LOOP
    IF freshet.check_key(key) AND widened IS NULL AND octet_length(key) <= 96 AND (octet_length(token) > 512) IS NOT TRUE THEN
      token := concat_ws(',', token, whole || '.' || translate(encode(convert_to(key, 'UTF8'), 'base64'), E'+/=\n', '-_'));
    ELSE
      -- A token for a misspelled key would protect no read. Covering the whole shard is always right.
      widened := true;
    END IF;
  END LOOP;
  token := CASE WHEN widened IS NULL AND octet_length(token) <= 512 THEN token ELSE whole END;

  IF target IS NULL THEN
    -- Only now, so that the client also hears of a write to the wrong shard.
    PERFORM freshet.refuse_weak_commit();
  ELSIF unfinished THEN
    -- An open part covers all that is committed before it is first read with. Its position never comes,
    -- and differs from call to call, since nodes note when they first saw a part.
    opened := freshet.token_head(freshet.compiled(), true) || to_hex((1::bigint << 47) | (extract(epoch FROM clock_timestamp()) * 1000000)::bigint % (1::bigint << 47)
      | CASE WHEN flushed < '10000/0' THEN freshet.token_badge(freshet.compiled()) ELSE 0 END);
    token := token || ',' || CASE WHEN length(token) <= 250 THEN replace(token, whole, opened) ELSE opened END;
  END IF;
  RETURN token;
END
$$;
