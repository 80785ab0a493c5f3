package pgshard

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// sharedSettings are the same on every member. Durability settings keep PostgreSQL's defaults.
var sharedSettings = map[string]string{
	"wal_level":              "logical",
	"hot_standby_feedback":   "on",
	"max_connections":        "400",
	"reserved_connections":   "10",
	"max_wal_senders":        "32",
	"max_replication_slots":  "32",
	"max_slot_wal_keep_size": "4GB",
	"max_wal_size":           "2GB",
	// pg_rewind needs hint bits logged, and the log back to the last checkpoint before the fork.
	"wal_log_hints": "on",
	"wal_keep_size": "256MB",
	// The default of 5 s would be added to every election and reconnection.
	"wal_retrieve_retry_interval": "100ms",
	// These keep everything that a killed server leaves behind inside its data directory.
	"unix_socket_directories":    "",
	"dynamic_shared_memory_type": "mmap",
	"log_line_prefix":            "%m [%p] %a ",
}

const accessRules = `
host all,replication ` + superuser + ` all scram-sha-256
host all,replication all all trust
`

// initialize creates the data directory of a new primary.
func (m *Member) initialize(ctx context.Context) (err error) {
	if template := m.shard.opts.Template; template != nil {
		err = template.copyTo(ctx, m.DataDir)
	} else {
		err = m.initdb(ctx)
	}
	if err != nil {
		return err
	}
	rules := accessRules
	if m.shard.opts.NoScouts {
		rules = "host replication " + TierRole + " all reject" + rules
	}
	return m.writeFile(filepath.Join(m.DataDir, "pg_hba.conf"), rules)
}

func (m *Member) initdb(ctx context.Context) error {
	passwordFile := m.DataDir + ".password"
	if err := m.writeFile(passwordFile, m.shard.opts.Password); err != nil {
		return err
	}
	// Stretching a random password gains nothing, and would slow every connection.
	return m.run(ctx, "initdb", "-D", m.DataDir, "-U", superuser, "--pwfile", passwordFile, "--auth=trust",
		"--encoding=UTF8", "--locale=C", "--no-sync", "--no-instructions", "-c", "scram_iterations=16")
}

// reconfigure changes the member's state, and has a running server reload the settings that
// follow from it. A restart would end the temporary slots of the tier.
func (m *Member) reconfigure(change func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	if !m.process.Alive() {
		return nil
	}
	if err := m.writeSettings(); err != nil {
		return err
	}
	m.process.Signal(syscall.SIGHUP)
	return nil
}

func (m *Member) follow(upstream *Member) error {
	return m.reconfigure(func() { m.standby, m.upstream = true, upstream })
}

// writeSettings writes the files that express the member's state. The caller holds m.mu.
func (m *Member) writeSettings() error {
	settings := maps.Clone(sharedSettings)
	settings["listen_addresses"], settings["port"], _ = net.SplitHostPort(m.Addr)
	settings["cluster_name"] = m.Name
	if s := m.shard; !s.opts.Async && len(s.Members) > 1 {
		var names []string
		for _, member := range s.Members {
			names = append(names, member.Name)
		}
		settings["synchronous_standby_names"] = "ANY 1 (" + strings.Join(names, ", ") + ")"
	}
	settings["primary_conninfo"], settings["recovery_min_apply_delay"] = "", "0"
	if m.upstream != nil {
		settings["primary_conninfo"] = m.DSNAt(m.upstream.via) + "&application_name=" + m.Name
		settings["primary_slot_name"] = m.Name
		settings["recovery_min_apply_delay"] = fmt.Sprint(m.applyDelay.Milliseconds())
	}
	maps.Copy(settings, m.shard.opts.Settings)

	var text strings.Builder
	quote := strings.NewReplacer(`'`, `''`, `\`, `\\`, "\n", `\n`)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		fmt.Fprintf(&text, "%s = '%s'\n", name, quote.Replace(settings[name]))
	}
	if m.standby {
		if err := m.writeFile(filepath.Join(m.DataDir, "standby.signal"), ""); err != nil {
			return err
		}
	}
	return m.writeFile(filepath.Join(m.DataDir, "postgresql.conf"), text.String())
}

// writeFile replaces a file in one step, so that a reload never sees half of it.
func (m *Member) writeFile(path, text string) error {
	draft, err := os.CreateTemp(filepath.Dir(m.DataDir), "draft-")
	if err != nil {
		return err
	}
	defer draft.Close()
	if _, err := draft.WriteString(text); err != nil {
		return err
	}
	if err := m.shard.install.Own(draft.Name()); err != nil {
		return err
	}
	return os.Rename(draft.Name(), path)
}
