-- Patroni starts a crashed primary as a standby and promotes it, so a mere restart raises the timeline. That must not wait
-- for a node. So an admission leaves a mark on the server's disk, and the server admits its own later promotions.
--
-- The mark is a file in pg_stat_tmp, which survives a crash, and which base backups leave out and pg_rewind empties.
-- A snapshot of the file system has it too, so it says where and when it was written. All this takes a superuser's rights.

CREATE OR REPLACE FUNCTION freshet.has_file(path text) RETURNS boolean LANGUAGE sql
  RETURN (pg_stat_file(path, true)).size IS NOT NULL;

CREATE OR REPLACE FUNCTION freshet.whereabouts() RETURNS text LANGUAGE sql
  RETURN encode(sha256(convert_to(concat_ws(' ', freshet.cluster_id(),
    pg_read_file('/proc/sys/kernel/hostname', 0, 256, true), current_setting('port'), current_setting('data_directory')), 'UTF8')), 'hex');

-- The machine's boot, the file system and the path. While they stay, this is the very same directory, whatever the host's name and the port.
CREATE OR REPLACE FUNCTION freshet.mount_id() RETURNS text
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
BEGIN
  RETURN (SELECT encode(sha256(pg_read_binary_file('/proc/sys/kernel/random/boot_id')
      || convert_to(concat_ws(' ', freshet.cluster_id(), current_setting('data_directory'), mount), 'UTF8')), 'hex')
    FROM regexp_matches(encode(pg_read_binary_file('/proc/self/mountinfo'), 'escape'), $re$^\d+ \d+ (\S+ \S+) (\S+) .* - (.*)$re$, 'gn') WITH ORDINALITY AS found(mount, n)
    WHERE starts_with(current_setting('data_directory') || '/', rtrim(mount[2], '/') || '/') ORDER BY length(mount[2]) DESC, n DESC LIMIT 1);
EXCEPTION WHEN insufficient_privilege OR undefined_file THEN
  RETURN NULL;
END
$$;

CREATE OR REPLACE FUNCTION freshet.mark_fields() RETURNS text[] LANGUAGE sql
  RETURN string_to_array(rtrim(pg_read_file('pg_stat_tmp/' || freshet.mark_name(), 0, 256, true), E'\r\n'), ' ');

-- Any writer may get here, and must not be sent what is logged of the server's paths.
CREATE OR REPLACE FUNCTION freshet.mark_disk() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET client_min_messages = warning AS $$
BEGIN
  EXECUTE format('COPY (SELECT %L) TO %L',
    concat_ws(' ', freshet.admission_now(), extract(epoch FROM clock_timestamp())::bigint, freshet.whereabouts(), freshet.backup_id(), freshet.mount_id()),
    current_setting('data_directory') || '/pg_stat_tmp/' || freshet.mark_name());
  -- Patroni empties this folder before it recovers from a crash. The empty file shows that it has not since.
  EXECUTE format('COPY (SELECT WHERE false) TO %L', current_setting('data_directory') || '/pg_wal/archive_status/' || freshet.mark_name() || '.done');
EXCEPTION WHEN OTHERS THEN
  RAISE LOG 'freshet: the admission has left no mark on the disk: %', SQLERRM;
END
$$;

-- The timeline on which this very disk was last admitted, or NULL. A copy of the file has a later time of change.
-- Another backup's label shows a copy too, but a missing one may only have been tidied away.
-- The mark is void once the log has brought another server's admission, which can be for the same timeline.
CREATE OR REPLACE FUNCTION freshet.disk_mark() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  path CONSTANT text := 'pg_stat_tmp/' || freshet.mark_name();
  mark text[];
  own  bigint;
  last bigint;
BEGIN
  mark := freshet.mark_fields();
  own  := mark[1];
  last := (SELECT last_value FROM freshet.admitted);
  RETURN CASE WHEN (mark[3] = freshet.whereabouts() OR mark[5] = freshet.mount_id()) AND freshet.backup_id() IN (mark[4]::bigint, 0)
    AND (freshet.server_of(last) = freshet.server_of(own) OR freshet.timeline_of(last) < freshet.timeline_of(own))
    AND abs(extract(epoch FROM (pg_stat_file(path, true)).change) - mark[2]::bigint) <= 3 THEN freshet.timeline_of(own) END;
EXCEPTION WHEN OTHERS THEN
  RETURN NULL;
END
$$;

-- Brings the mark up to date after the machine's restart.
CREATE OR REPLACE FUNCTION freshet.renew_mark() RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  IF freshet.holds_writes() AND freshet.disk_mark() = freshet.wal_timeline() AND pg_sequence_last_value('freshet.admitted') = freshet.admission_now() THEN
    PERFORM freshet.mark_disk() WHERE (freshet.mark_fields())[5] IS DISTINCT FROM freshet.mount_id();
  END IF;
END
$$;

-- Whether this server began a timeline itself, from the one before. Any of these shows that:
--  1. The history file has no archive status, which PostgreSQL gives to each one that it receives or restores, and none has been deleted.
--  2. The log of the timeline before ends in a partial file, as a promotion leaves it where the log is archived.
--  3. It is the present timeline, and its history file was written since the server's start. File times are in whole seconds,
--     so within the second of the start, the server must also have replayed nothing of that timeline.
CREATE OR REPLACE FUNCTION freshet.began_here(timeline bigint) RETURNS boolean
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  history text   := upper(lpad(to_hex(timeline), 8, '0')) || '.history';
  status  text   := 'pg_wal/archive_status/';
  fork    text[] := regexp_match(pg_read_file('pg_wal/' || history, true), $re$(\d+)\t(\S+)\t[^\n]*\s*\Z$re$);
  written timestamptz := (pg_stat_file('pg_wal/' || history, true)).modification;
BEGIN
  RETURN fork[1]::bigint = timeline - 1 AND (
    freshet.has_file(status || freshet.mark_name() || '.done')
      AND NOT freshet.has_file(status || history || '.ready') AND NOT freshet.has_file(status || history || '.done')
    OR freshet.has_file(format('pg_wal/%s%s.partial', upper(lpad(to_hex(timeline - 1), 8, '0')), substr(pg_walfile_name(fork[2]::pg_lsn), 9)))
    OR timeline = freshet.wal_timeline() AND (written > pg_postmaster_start_time()
      OR written = date_trunc('second', pg_postmaster_start_time()) AND pg_last_wal_replay_lsn() <= fork[2]::pg_lsn));
END
$$;

-- Whether this primary needs nobody's word, since it has never been promoted or restored, or has only been restarted since its admission.
-- The mark alone does not show that:
--  1. A is admitted on timeline 1, and hands over to B, which it follows on timeline 2. Nothing is written there.
--  2. A is promoted while B runs, and still has the mark of the last recorded admission.
CREATE OR REPLACE FUNCTION freshet.admits_itself() RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  last   bigint  := pg_sequence_last_value('freshet.admitted');
  own    bigint  := freshet.admission_now();
  native boolean := pg_sequence_last_value('freshet.admitted_in') IS NOT DISTINCT FROM freshet.cluster_id();
  stayed boolean := native AND freshet.timeline_of(last) = freshet.wal_timeline();
  blind  boolean := NOT (freshet.goes_by_files(last) AND freshet.goes_by_files(own));
  moved  boolean := freshet.goes_by_files(last) = freshet.goes_by_files(own) AND freshet.place_of(last) <> freshet.place_of(own);
  marked bigint  := freshet.disk_mark();
BEGIN
  IF NOT native AND freshet.wal_timeline() = 1 AND freshet.backup_id() = 0 THEN
    -- It is a new cluster, from a dump or pg_upgrade. Anywhere but in the primary's place it may be in a replica's, for which the record speaks.
    RETURN freshet.replicas() = 0 OR freshet.place_of(last) = freshet.place_of(own);
  ELSIF stayed AND blind AND NOT moved AND freshet.replicas() = 0 AND NOT freshet.lacks_name_slot() THEN
    RETURN true; -- The shard has no other member, and nothing tells this from a crash.
  ELSIF stayed AND blind AND NOT moved AND freshet.stayed_primary() THEN
    RETURN true; -- It had a clean restart, or the set-up's role has lost or gained the right to read files.
  ELSIF marked < freshet.wal_timeline() AND pg_last_wal_receive_lsn() IS NOT NULL THEN
    RETURN false;
  END IF;
  RETURN coalesce(marked <= freshet.wal_timeline(), false)
    AND NOT EXISTS (SELECT FROM generate_series(marked + 1, freshet.wal_timeline()) timeline WHERE freshet.began_here(timeline) IS NOT TRUE);
EXCEPTION WHEN OTHERS THEN
  RETURN false;
END
$$;
