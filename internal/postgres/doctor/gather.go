package doctor

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/probe"
	"github.com/freshet/freshet/internal/postgres/settings"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// member is what could be learned about one member. Each step is taken only if the one before allows.
type member struct {
	config.Member
	target postgres.Target

	server    server
	serverErr error
	// fill is the server behind FillURL, if that differs from URL.
	fill    *server
	fillErr error

	sample        *origin.Sample
	sampleErr     error
	scoutErr      error
	refusesPlugin bool
	// record is the row of freshet.shard, if there is one.
	record *shardRecord
}

// server is the answer to serverSQL.
type server struct {
	// Pooled says that the client was told of another process than the one that answered.
	Pooled bool `json:"-"`
	// ManyHosts says that the URL lists more than one server.
	ManyHosts bool `json:"-"`

	PID      uint32           `json:"pid"`
	Version  postgres.Release `json:"version"`
	Instance string           `json:"instance"`
	Replica  bool             `json:"replica"`

	Role        string `json:"role"`
	Superuser   bool   `json:"superuser"`
	Replication bool   `json:"replication"`

	Settings map[string]string `json:"settings"`
	// Patroni says that the server was started as Patroni starts it, which then owns its settings.
	Patroni bool `json:"patroni"`
	// Hidden lists the set-up's tables that have row security.
	Hidden []string `json:"hidden"`
	// BlindOwner is the role with whose rights tokens look at the replicas, if it cannot see their positions.
	BlindOwner  string       `json:"blind_owner"`
	StrayOwners []strayOwner `json:"stray_owners"`
	// ViaRoot says that the publication hides which partition a change is to.
	ViaRoot bool `json:"via_root"`
	// MayUseReserved says that the role may use reserved_connections.
	MayUseReserved bool `json:"may_use_reserved"`
	// Admitting lists the timelines whose admission lock is held.
	Admitting []wal.Timeline `json:"admitting"`
	// Prepared counts the database's prepared transactions.
	Prepared int `json:"prepared"`
	// FreeSenders and FreeSlots count those that the tier holds as free.
	FreeSenders int `json:"free_senders"`
	FreeSlots   int `json:"free_slots"`
	// SlotFunctionsDenied are those that the role needs for the slot which names its cluster, and may not call.
	SlotFunctionsDenied []string `json:"slot_functions_denied"`
	// Standbys names the physical replication connections, the tier's aside.
	Standbys []string `json:"standbys"`
	// Overrides lists the roles and databases with a synchronous_commit of their own.
	Overrides []override `json:"overrides"`
	Published []table    `json:"published"`
}

type override struct {
	// Owner is ROLE or DATABASE, and a name.
	Owner string `json:"owner"`
	Value string `json:"value"`
}

type table struct {
	Schema   string `json:"schema"`
	Name     string `json:"name"`
	Writable bool   `json:"writable"`
}

type shardRecord struct {
	Format  int  `json:"format"`
	Quorum  bool `json:"quorum"`
	Buckets int  `json:"buckets"`
	// Closed are the buckets that a move has closed to writes.
	Closed keyspace.Buckets `json:"closed"`
	// Unmarked says that a primary's disk lacks the mark of its admission, and MayMark that the set-up's role can write one.
	Unmarked bool `json:"unmarked"`
	MayMark  bool `json:"may_mark"`
	// MarkBehind says that the mark is of an earlier timeline.
	MarkBehind bool `json:"mark_behind"`
	// Overprivileged lists the roles with rights in schema freshet that the set-up would take back.
	Overprivileged []string `json:"overprivileged"`
	// Unmanaged lists the owners of cached tables whose rights the set-up's role lacks, and SetUpRole names that.
	Unmanaged []string      `json:"unmanaged"`
	SetUpRole string        `json:"set_up_role"`
	Tickets   setup.Tickets `json:"-"`
	// ForeignCode says why fills of a table are refused, and ends with the fix.
	ForeignCode string `json:"-"`
}

// serverSQL must work for any role, through a pooler, and on versions too old for the tier.
var serverSQL = `SELECT json_build_object(
  'pid', pg_backend_pid(),
  'version', current_setting('server_version_num')::int,
  'instance', extract(epoch FROM pg_postmaster_start_time()) || ' ' || current_database(),
  'replica', pg_is_in_recovery(),
  'role', quote_ident(rolname), 'superuser', rolsuper, 'replication', rolreplication,
  'settings', (SELECT json_object_agg(name, setting) FROM pg_settings WHERE name IN (
    'wal_level', 'fsync', 'hot_standby_feedback', 'primary_slot_name', 'max_slot_wal_keep_size', 'max_wal_senders',
    'max_replication_slots', 'recovery_min_apply_delay', 'synchronous_commit', 'synchronous_standby_names', 'reserved_connections')),
  'may_use_reserved', coalesce(pg_has_role(to_regrole('pg_use_reserved_connections'), 'USAGE'), false),
  'admitting', (SELECT json_agg(objid::bigint) FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND granted
    AND (classid = ` + strconv.Itoa(probe.AdmissionKey) + ` OR classid::integer < 0)
    AND pid IN (SELECT pid FROM pg_stat_replication UNION SELECT pid FROM pg_stat_activity WHERE usename = session_user)
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())),
  'prepared', (SELECT count(*) FROM pg_prepared_xacts WHERE database = current_database()),
  'patroni', (SELECT count(*) = 2 FROM pg_settings WHERE name IN ('cluster_name', 'wal_log_hints') AND source = 'command line'),
  'hidden', (SELECT json_agg('freshet.' || relname) FROM pg_class WHERE relnamespace = to_regnamespace('freshet') AND relrowsecurity),
  'blind_owner', (SELECT min(proowner::regrole::text) FROM pg_proc WHERE pronamespace = to_regnamespace('freshet')
    AND proname IN ('await_quorum', 'confirmations', 'replay_rests') AND NOT pg_has_role(proowner, 'pg_read_all_stats', 'USAGE')),
  'stray_owners', ` + strayOwnersSQL + `,
  'via_root', EXISTS (SELECT FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
    WHERE pubname = 'freshet' AND pubviaroot AND relkind = 'p'),
  'free_senders', current_setting('max_wal_senders')::int
    - (SELECT count(*) FROM pg_stat_replication WHERE application_name NOT LIKE 'freshet:%'),
  'free_slots', current_setting('max_replication_slots')::int
    - (SELECT count(*) FROM pg_replication_slots WHERE NOT (temporary AND slot_name LIKE 'freshet%') AND slot_name !~ '` + probe.HomeSlotPattern + `'),
  'slot_functions_denied', (SELECT json_agg(proname ORDER BY proname) FROM pg_proc WHERE pronamespace = 'pg_catalog'::regnamespace
    AND proname IN ('pg_create_physical_replication_slot', 'pg_drop_replication_slot') AND NOT has_function_privilege(oid, 'EXECUTE')),
  'standbys', (SELECT json_agg(r.application_name) FROM pg_stat_replication r JOIN pg_stat_activity a USING (pid)
    WHERE a.datid IS NULL AND r.application_name NOT LIKE 'freshet:%'),
  'overrides', (SELECT json_agg(json_build_object('value', lower(split_part(setting, '=', 2)), 'owner', concat_ws(' IN ',
      'ROLE ' || nullif(setrole, 0)::regrole, 'DATABASE ' || quote_ident(datname))))
    FROM pg_db_role_setting LEFT JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
    WHERE setting LIKE 'synchronous_commit=%' AND (setdatabase = 0 OR datname = current_database())),
  'published', (SELECT json_agg(json_build_object('schema', nspname, 'name', relname, 'writable',
      has_table_privilege(c.oid, 'DELETE, TRUNCATE') OR has_any_column_privilege(c.oid, 'INSERT, UPDATE')) ORDER BY nspname, relname)
    FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid
      JOIN pg_namespace n ON n.oid = relnamespace
    WHERE pubname = 'freshet')
) FROM pg_roles WHERE rolname = current_user`

func (m *member) gather(ctx context.Context) {
	m.server, m.serverErr = describe(ctx, m.target, m.URL)
	if m.serverErr != nil {
		return
	}
	if m.FillURL != "" && m.FillURL != m.URL {
		m.fill = new(server)
		*m.fill, m.fillErr = describe(ctx, m.target, m.FillURL)
	}
	if m.server.Pooled || m.server.Version.Check() != nil {
		return
	}

	sample, err := probe.Once(ctx, m.target)
	if err != nil {
		if m.server.Superuser || m.server.Replication {
			m.sampleErr = err // otherwise the role is the finding
		}
		return
	}
	// A managed service may allow replication by other means than the role's attribute.
	m.sample, m.server.Replication = &sample, true
	if m.server.Replica {
		m.scoutErr = tryScout(ctx, m.target)
	}
	if m.server.Settings["wal_level"] == "logical" {
		m.refusesPlugin = refusesPlugin(ctx, m.target)
	}
	// A shard without this record has a problem on every table, which is reported as such.
	m.record, _ = readRecord(ctx, m.target)
}

// plain undoes what a role or a login trigger may have set.
var plain = settings.Set{"search_path": "pg_catalog, pg_temp", "client_encoding": "UTF8"}

// describe makes no setting that outlasts its transaction, since it may go through a pooler.
func describe(ctx context.Context, target postgres.Target, url string) (server, error) {
	cfg, err := target.ParseURL(url)
	if err != nil {
		return server{}, err
	}
	cfg.RuntimeParams["application_name"] = target.ApplicationName(postgres.Doctor)
	conn, err := postgres.LogIn(ctx, cfg, url, target.Logins)
	if err != nil {
		return server{}, err
	}
	defer postgres.Close(conn)

	s, err := queryJSON[server](ctx, conn, settings.Begin+"; "+plain.SQL(true)+"; "+serverSQL+"; COMMIT")
	if err != nil {
		return server{}, err
	}
	s.Pooled = s.PID != conn.PID()
	s.ManyHosts = slices.ContainsFunc(cfg.Fallbacks, func(other *pgconn.FallbackConfig) bool {
		return other.Host != cfg.Host || other.Port != cfg.Port
	})
	return *s, nil
}

// interlockedRecordSQL avoids freshet.wal_timeline, which the planner would call on a replica too.
const interlockedRecordSQL = `SELECT to_jsonb(s) || jsonb_build_object('closed', freshet.closed(),
  'unmarked', CASE WHEN NOT pg_is_in_recovery() THEN freshet.disk_mark() IS NULL END,
  'mark_behind', CASE WHEN NOT pg_is_in_recovery() THEN freshet.disk_mark() < ('x' || pg_walfile_name(pg_current_wal_lsn()))::bit(32)::bigint END,
  'may_mark', (SELECT rolsuper FROM pg_proc JOIN pg_roles r ON r.oid = proowner WHERE pg_proc.oid = 'freshet.disk_mark'::regproc))
FROM freshet.shard s`

const rightsSQL = `SELECT json_build_object('set_up_role', nspowner::regrole::text,
  'overprivileged', ARRAY(SELECT DISTINCT holder FROM freshet.wrong_rights() WHERE excess),
  'unmanaged', ARRAY(SELECT DISTINCT relowner::regrole::text FROM unnest(freshet.cached_relations()) root, freshet.tree(root) part JOIN pg_class c ON c.oid = part
    WHERE NOT pg_has_role(nspowner, relowner, 'USAGE')))
FROM pg_namespace WHERE nspname = 'freshet'`

func readRecord(ctx context.Context, target postgres.Target) (*shardRecord, error) {
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Doctor})
	if err != nil {
		return nil, err
	}
	defer postgres.Close(conn)
	record, err := queryJSON[shardRecord](ctx, conn, "SELECT to_json(s) FROM freshet.shard s")
	if err != nil || record.Format < catalog.OldestFormat {
		return record, err
	}
	if fuller, err := queryJSON[shardRecord](ctx, conn, interlockedRecordSQL); err == nil {
		record = fuller
	}
	if rights, err := queryJSON[shardRecord](ctx, conn, rightsSQL); err == nil {
		record.Overprivileged, record.Unmanaged, record.SetUpRole = rights.Overprivileged, rights.Unmanaged, rights.SetUpRole
	}
	if record.Format >= setup.TicketsFormat {
		record.Tickets = readTickets(ctx, conn)
	}
	_, err = postgres.Query(ctx, conn, "SELECT freshet.keep_readable(freshet.cached_relations())")
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && strings.Contains(refusal.Where, "freshet.refuse_") {
		record.ForeignCode = refusal.Message
	}
	return record, nil // The tables' problems tell of a damaged set-up.
}

// queryJSON decodes the last row.
func queryJSON[T server | shardRecord](ctx context.Context, conn *pgconn.PgConn, sql string) (*T, error) {
	rows, err := postgres.Query(ctx, conn, sql)
	if err != nil {
		return nil, err
	}
	if len(rows) == 0 {
		return nil, errors.New("expected a row")
	}
	var value T
	if err := json.Unmarshal([]byte(rows[len(rows)-1][0]), &value); err != nil {
		return nil, err
	}
	return &value, nil
}
