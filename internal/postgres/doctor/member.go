package doctor

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

// What the tier may hold on one member while a shard changes keepers and four nodes keep it.
const (
	neededSenders = placement.MostKeepers * postgres.SendersPerKeeper
	neededSlots   = 7 // a stream each, two to force records, and the one that names the cluster
	// One keeper needs a probe and a stream, and a slot for the stream.
	fewestSenders, fewestSlots = 2, 1
)

// sharing counts the shards that have a member on one server.
func sharing(shards [][]*member, s server) (count int) {
	for _, members := range shards {
		if slices.ContainsFunc(members, func(m *member) bool { return m.server.started() == s.started() }) {
			count++
		}
	}
	return count
}

// started tells a server from others, whichever of its databases is asked.
func (s server) started() string {
	at, _, _ := strings.Cut(s.Instance, " ")
	return at
}

func judgeMember(n notes, m *member, shards int) {
	s := m.server
	release, unfit := errors.AsType[postgres.UnfitRelease](s.Version.Check())
	switch {
	case m.serverErr != nil:
		n.fault(m.serverErr.Error(), connectionFix(m.serverErr, "url"))
		return
	case unfit:
		n.fault(release.Problem(), release.Fix())
		return
	case s.Pooled:
		n.fault("url goes through a connection pooler, which hides the session that streams, probes and holds the budget lock",
			"point url at the server itself, and put the pooler's address in fill_url")
	case s.ManyHosts:
		n.fault("url lists several hosts, so it does not name one server", "list each server as a member of its own")
	}
	judgeRole(n, s)
	judgeSettings(n, s, shards)
	judgeScout(n, m)
	judgePlugin(n, m)

	switch {
	case m.fillErr != nil:
		n.fault("fill_url: "+m.fillErr.Error(), connectionFix(m.fillErr, "fill_url"))
	case m.fill != nil && (m.fill.Instance != s.Instance || m.fill.ManyHosts):
		n.fault("fill_url reaches another server or database than url",
			"point fill_url at this member alone, not at a load balancer, or remove it")
	}
	if role, strange := errors.AsType[catalog.StrangeRole](m.sampleErr); strange {
		n.fault(role.Problem(), role.Fix())
	} else if m.sampleErr != nil {
		n.fault("cannot be probed: "+m.sampleErr.Error(), connectionFix(m.sampleErr, "url"))
	}
}

func connectionFix(err error, setting string) string {
	switch postgres.SQLState(err) {
	case "":
		return "check the host, port and sslmode in " + setting + ", and that the server is running; " +
			"a failover to it would wait until the nodes reach it; if it is gone for good, remove it from members, or run freshet member out SHARD MEMBER"
	case "28P01": // invalid_password, which is also all that the server says of a role that does not exist
		return `run the output of freshet setup if the role is missing, set its password with \password in psql, and give that in database.password`
	case "28000": // invalid_authorization_specification
		return "run the output of freshet setup, which creates the role, and allow the role in pg_hba.conf"
	case "3D000": // invalid_catalog_name
		return "correct the database name in " + setting
	case "42501": // insufficient_privilege
		return "if that is one of PostgreSQL's own catalogs or functions, which every role may use by default, GRANT SELECT ON the catalog or " +
			"GRANT EXECUTE ON FUNCTION to the role, as a superuser in this database on the primary; otherwise run the output of freshet setup there"
	case "53300": // too_many_connections
		return "raise max_connections, max_wal_senders or the role's connection limit, whichever the message names"
	case "57P03": // cannot_connect_now
		return "wait for the server to finish starting, and set hot_standby = on if it is a replica"
	}
	return "see the server's log for the cause, and correct " + setting + " or the server"
}

func judgeRole(n notes, s server) {
	switch {
	case s.Superuser:
		n.warn("role "+s.Role+" is a superuser, so nothing but the tier's own code keeps it from writing",
			"connect as the role that freshet setup creates")
		return
	case !s.Replication:
		n.fault("role "+s.Role+" may not open replication connections",
			"on the primary: ALTER ROLE "+s.Role+" REPLICATION; or on RDS, GRANT rds_replication TO "+s.Role)
	}
	if denied := strings.Join(s.SlotFunctionsDenied, ", "); denied != "" && !s.Replica {
		n.warn("role "+s.Role+" may not call "+denied+", so nodes cannot leave the slot that names their cluster, and a failover may need freshet promoted",
			"in this database on the primary: GRANT EXECUTE ON FUNCTION "+denied+" TO "+s.Role)
	}
	for _, t := range s.Published {
		if t.Writable && !s.Replica {
			n.warn(fmt.Sprintf("role %s may write to %s", s.Role, t.relation()),
				fmt.Sprintf("connect as a role of the cache's own, which does not own the table; "+
					"or if nothing else writes as this one, REVOKE INSERT, UPDATE, DELETE, TRUNCATE ON %s FROM %s", t.relation(), s.Role))
		}
	}
}

func judgeSettings(n notes, s server, shards int) {
	if level := s.Settings["wal_level"]; level != "logical" {
		n.fault("wal_level is "+level+", so changes cannot be streamed", s.setAndRestart("wal_level", "logical"))
	}
	if s.Settings["fsync"] != "on" {
		n.warn("fsync is off, so a power loss can undo writes that the cache has served", s.set("fsync", "on"))
	}
	judgeRoom(n, s, "max_wal_senders", s.FreeSenders, shards*fewestSenders, shards*neededSenders)
	judgeRoom(n, s, "max_replication_slots", s.FreeSlots, shards*fewestSlots, shards*neededSlots)
	if s.Settings["max_slot_wal_keep_size"] == "-1" {
		n.warn("max_slot_wal_keep_size is unlimited, so the server has no limit of its own on the WAL that a slot holds",
			s.set("max_slot_wal_keep_size", "'10GB'")+", or to what the disk can spare; "+
				"a slot that is further behind is lost, and its replica or subscriber with it, so first look at pg_replication_slots")
	}
	if !s.Replica {
		return
	}
	if s.Settings["hot_standby_feedback"] != "on" {
		n.warn("hot_standby_feedback is off, so a vacuum on the primary can end this replica's stream and cancel fills",
			s.set("hot_standby_feedback", "on"))
	}
	if slot, shown := s.Settings["primary_slot_name"]; shown && slot == "" {
		n.warn("this replica follows its primary without a slot, so its stream can end whenever it reconnects",
			s.remedy("create a physical slot on the primary, and name it in this replica's primary_slot_name", "patronictl edit-config --set postgresql.use_slots=true"))
	}
	if delay := s.Settings["recovery_min_apply_delay"]; delay != "0" {
		n.warn("this replica applies commits "+delay+" ms late, which holds up its stream and its fills",
			"remove recovery_min_apply_delay from its settings, or mark the member out if it is never promoted")
	}
}

func judgeRoom(n notes, s server, setting string, free, fewest, needed int) {
	if free >= needed {
		return
	}
	severity := Warning
	if free < fewest {
		severity = Fault
	}
	limit, _ := strconv.Atoi(s.Settings[setting]) // the server has checked it
	n.add(severity, fmt.Sprintf("%s leaves room for %d, and the tier uses up to %d", setting, free, needed),
		s.setAndRestart(setting, strconv.Itoa(limit+needed-free))+"; do so first on each replica that has less, since it would stop replaying")
}

// remedy chooses how to change a setting. Patroni would override ALTER SYSTEM, or be thwarted by it.
func (s server) remedy(plain, patroni string) string {
	if s.Patroni {
		return patroni
	}
	return plain
}

func (s server) set(setting, value string) string {
	return s.remedy(alterSystem(setting, value)+" and SELECT pg_reload_conf()", editConfig(setting, value))
}

func (s server) setAndRestart(setting, value string) string {
	return s.remedy(alterSystem(setting, value)+" and restart PostgreSQL", editConfig(setting, value)+" and patronictl restart")
}

func alterSystem(setting, value string) string { return "ALTER SYSTEM SET " + setting + " = " + value }
func editConfig(setting, value string) string {
	return "patronictl edit-config --pg " + setting + "=" + value
}
