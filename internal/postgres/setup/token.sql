-- Call this after COMMIT. Reads that carry the result see the commit, for the given keys or,
-- with none, for the whole shard.
CREATE OR REPLACE FUNCTION freshet.token(VARIADIC keys text[] DEFAULT '{}') RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
  shard      freshet.shard;
  durability text := current_setting('synchronous_commit');
  flushed    pg_lsn;
  timeline   bigint;
  booted     bigint := extract(epoch FROM pg_postmaster_start_time()) * 1000000;
  whole      text;
  token      text;
  key        text;
BEGIN
  IF pg_is_in_recovery() THEN
    RAISE 'freshet.token was called on a replica; call it on the connection that committed'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF pg_current_xact_id_if_assigned() IS NOT NULL THEN
    RAISE 'freshet.token was called in a transaction that has written; call it after an explicit COMMIT'
      USING ERRCODE = 'active_sql_transaction';
  END IF;
  SELECT * INTO STRICT shard FROM freshet.shard;
  IF durability = 'off' OR shard.quorum AND durability IN ('local', 'remote_write') THEN
    RAISE 'no token: with synchronous_commit = %, a commit is less durable than this shard is declared to be; set it to on', durability
      USING ERRCODE = 'object_not_in_prerequisite_state';
  ELSIF shard.quorum AND current_setting('synchronous_standby_names') = '' THEN
    RAISE 'no token: this shard is declared with acks: quorum, but synchronous_standby_names is empty'
      USING ERRCODE = 'object_not_in_prerequisite_state';
  END IF;

  -- The first eight digits of a WAL file's name are its timeline.
  flushed := pg_current_wal_flush_lsn();
  timeline := ('x' || left(pg_walfile_name(flushed), 8))::bit(32)::bigint;
  -- The server's start names its run, which tells this log from another with the same timeline.
  whole := concat_ws('.', 'f1', shard.id,
    CASE WHEN timeline < 100000 THEN concat(shard.epoch * 100000 + timeline, '.', 2147483649 + booted % 1073741824 * 2)
      ELSE concat(shard.epoch, '.', timeline) END,
    to_hex((flushed - '0/0')::bigint));

  FOREACH key IN ARRAY coalesce(keys, '{}') LOOP
    -- A token for a misspelled key would protect no read. Covering the whole shard is always
    -- right, so that is the answer to an unknown table, and to what looks like a padded number
    -- or a UUID in another form.
    IF key IS NULL OR octet_length(key) > 96 OR strpos(key, ':') = 0
        OR split_part(key, ':', 1) <> ALL (shard.prefixes)
        OR key ~ ':([ +{]|-0|(0[0-9]+|[0-9A-Fa-f]{32})(:|$))| $'
        OR key <> lower(key) AND key ~ ':[-0-9A-Fa-f]{36}(:|$)' THEN
      RETURN whole;
    END IF;
    token := concat_ws(',', token,
      whole || '.' || translate(encode(convert_to(key, 'UTF8'), 'base64'), E'+/=\n', '-_'));
    IF length(token) > 512 THEN
      RETURN whole;
    END IF;
  END LOOP;
  RETURN coalesce(token, whole);
END
$$;
GRANT EXECUTE ON FUNCTION freshet.token TO PUBLIC;
