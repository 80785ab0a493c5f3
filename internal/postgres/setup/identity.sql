-- What an admission stands for. The timeline alone would not do:
--  1. Replica B is cut off from the keepers, which go on proving A by the record.
--  2. B is started without its standby.signal, and so is a primary on A's timeline.
--
-- No restart, power cut or chown changes the label or the place. If the set-up's role may not read them they are 0, and naming.sql stands in.

-- A primary's timeline, which the name of any WAL file begins with. It cannot change during a session.
CREATE OR REPLACE FUNCTION freshet.wal_timeline() RETURNS bigint LANGUAGE sql IMMUTABLE
  RETURN ('x' || pg_walfile_name('0/1'))::bit(32)::bigint;

-- A dump and pg_upgrade carry the admission to a cluster whose timelines start again, where the old number must admit none.
-- This stands for the cluster, and for this function's oid, which they do not keep.
CREATE OR REPLACE FUNCTION freshet.cluster_id() RETURNS bigint
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  system bigint := 0;
BEGIN
  IF has_function_privilege('pg_control_system'::regproc::oid, 'EXECUTE') THEN
    system := (pg_control_system()).system_identifier;
  END IF;
  RETURN (system # (system >> 32) # 'freshet.cluster_id'::regproc::oid::bigint) & 0x7FFFFF;
END
$$;

-- The base backup or pg_rewind that made this data directory, whose label PostgreSQL keeps there, or 0.
CREATE OR REPLACE FUNCTION freshet.backup_id() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN coalesce(('x' || encode(sha256(pg_read_binary_file('backup_label.old', true)), 'hex'))::bit(23)::bigint | 1, 0);
EXCEPTION WHEN insufficient_privilege THEN
  RETURN 0;
END
$$;

-- The host's name and the port. Only they tell a snapshot of a disk from its source.
CREATE OR REPLACE FUNCTION freshet.place_id() RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RETURN ('x' || encode(sha256(coalesce(pg_read_binary_file('/proc/sys/kernel/hostname', 0, 256, true), '')
    || int4send(current_setting('port')::integer)), 'hex'))::bit(20)::bigint;
EXCEPTION WHEN insufficient_privilege THEN
  RETURN 0;
END
$$;

-- What freshet.admitted holds once this server is admitted: 23 bits for the data directory, 20 for the place, and 20 for the timeline.
-- The place's top bit says that files could be read. Without them, the place is only the port.
CREATE OR REPLACE FUNCTION freshet.admission() RETURNS bigint
LANGUAGE plpgsql IMMUTABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  place     bigint := freshet.place_id();
  directory bigint := freshet.backup_id();
BEGIN
  IF place = 0 THEN
    directory := directory # freshet.directory_name();
    place := current_setting('port');
  ELSE
    place := place | 0x80000;
  END IF;
  RETURN ((freshet.cluster_id() # directory) << 40) # (place << 20) # freshet.wal_timeline();
END
$$;

-- The same, worked out anew. A session's plans keep the old value when the host is renamed, the label deleted or a right revoked.
CREATE OR REPLACE FUNCTION freshet.admission_now() RETURNS bigint
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  admission bigint;
BEGIN
  EXECUTE 'SELECT freshet.admission()' INTO admission;
  RETURN admission;
END
$$;

CREATE OR REPLACE FUNCTION freshet.server_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN admission >> 20;
CREATE OR REPLACE FUNCTION freshet.place_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN (admission >> 20) & 0xFFFFF;
CREATE OR REPLACE FUNCTION freshet.goes_by_files(admission bigint) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN freshet.place_of(admission) >= 0x80000;
CREATE OR REPLACE FUNCTION freshet.directory_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN admission >> 40;
CREATE OR REPLACE FUNCTION freshet.timeline_of(admission bigint) RETURNS bigint LANGUAGE sql IMMUTABLE RETURN admission & 0xFFFFF;
