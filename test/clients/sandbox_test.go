// Package clients tests stock Redis Cluster clients, tools and the examples against a real
// sandbox. The script ./run installs them first. It is a module of its own, so that they stay out
// of the product's dependencies.
package clients

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	freshet = "../../bin/freshet"
	// patience bounds every wait.
	patience = 60 * time.Second
	// trips is how many rows there are at the start, with ids from 1 and their key as status.
	trips = 200
	// bigID is one that a float64 rounds.
	bigID = 1792000031379712217
)

// sandbox has one shard. With four nodes and two copies, each lacks half of the slots.
type sandbox struct {
	// info is the path of sandbox.json.
	info    string
	addrs   []string
	pids    []int
	members []string
	db      *pgx.Conn
}

func startSandbox(t *testing.T, nodes int, copies string, flags ...string) *sandbox {
	dir, err := os.MkdirTemp("", "freshet-clients")
	if err != nil {
		t.Fatal(err)
	}
	s := &sandbox{info: filepath.Join(dir, "sandbox.json")}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	startFreshet(t, append([]string{"sandbox", "up", "--dir", dir, "--shards", "1", "--nodes", fmt.Sprint(nodes), "--copies", copies}, flags...)...)

	var info struct {
		Nodes []struct {
			Addr string
			PID  int
		}
		Shards []struct{ Members []struct{ DSN string } }
	}
	eventually(t, func() error {
		text, err := os.ReadFile(s.info)
		if err != nil {
			return err
		}
		return json.Unmarshal(text, &info)
	})
	for _, node := range info.Nodes {
		s.addrs, s.pids = append(s.addrs, node.Addr), append(s.pids, node.PID)
	}
	for _, member := range info.Shards[0].Members {
		s.members = append(s.members, member.DSN)
	}
	if s.db, err = pgx.Connect(t.Context(), s.members[0]); err != nil {
		t.Fatal(err)
	}
	s.query(t, "WITH rows AS (INSERT INTO trips (id, status) SELECT id, 'trips:' || id FROM generate_series(1, $1::int) id) SELECT ''", trips)
	// A plain read reflects a write only once the staleness bound has passed.
	time.Sleep(2 * time.Second)
	return s
}

func startFreshet(t *testing.T, args ...string) {
	cmd := exec.Command(freshet, args...)
	cmd.Stderr = t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = cmd.Process.Signal(syscall.SIGTERM)
		_ = cmd.Wait()
	})
}

func (s *sandbox) query(t *testing.T, sql string, args ...any) (result string) {
	t.Helper()
	if err := s.db.QueryRow(t.Context(), sql, args...).Scan(&result); err != nil {
		t.Fatal(err)
	}
	return result
}

// write sets a trip's status, and returns the token for that write.
func (s *sandbox) write(t *testing.T, id int, status string) (token string) {
	s.query(t, "INSERT INTO trips (id, status) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET status = $2 RETURNING ''", id, status)
	return s.query(t, "SELECT freshet.token($1)", key(id))
}

func key(id int) string { return fmt.Sprint("trips:", id) }

// statusOf returns "" for a missing row.
func statusOf(row string) string {
	var trip struct{ Status string }
	if row != "" && json.Unmarshal([]byte(row), &trip) != nil {
		return "not JSON: " + row
	}
	return trip.Status
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", program, err, output)
	}
	return string(output)
}

func eventually(t *testing.T, try func() error) {
	t.Helper()
	for start := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Since(start) > patience {
			t.Fatal(err)
		}
	}
}
