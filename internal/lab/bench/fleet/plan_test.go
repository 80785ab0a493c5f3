package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
)

func load(t *testing.T, text string) (*Cluster, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(path)
}

func plan(t *testing.T, c *Cluster, workloadFile string) (*Plan, error) {
	t.Helper()
	text, err := os.ReadFile(filepath.Join("../../../../workloads", workloadFile))
	if err != nil {
		t.Fatal(err)
	}
	return c.Plan(string(text), 1, time.Now().Add(time.Hour))
}

// fullSize is Tramline's cluster, with a machine for each server.
func fullSize(t *testing.T) *Cluster {
	t.Helper()
	t.Setenv(SecretVar, "only for these tests")
	text := "etcd: coordinator\nnodes:\n"
	for i := range 20 {
		text += fmt.Sprintf("  - cache%d\n", i)
	}
	text += "shards:\n"
	for i := range 64 {
		text += fmt.Sprintf("  - [db%[1]da, db%[1]db, db%[1]dc]\n", i)
	}
	c, err := load(t, text)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestANodeOffLoopbackAcceptsItsConfiguration(t *testing.T) {
	p, err := plan(t, fullSize(t), "tramline-faults.yaml")
	if err != nil {
		t.Fatal(err)
	}
	n := &node{host: &Host{Plan: p}, number: 19}
	for _, setting := range n.secrets() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
		if strings.Contains(n.configuration(), value) {
			t.Errorf("%s is in the file", name)
		}
	}
	got, err := config.Parse("node.yaml", []byte(n.configuration()))
	if err != nil {
		t.Fatal(err)
	}
	if got.Listen != "0.0.0.0:7059" || got.Advertise != "cache19:7059" || len(got.Spec.Shards) != 64 {
		t.Errorf("listens on %s as %s, with %d shards", got.Listen, got.Advertise, len(got.Spec.Shards))
	}
}

func TestAFaultThatHostsCannotRunIsRefusedBeforehand(t *testing.T) {
	for _, file := range []string{"faults/range-move.yaml", "faults/node-kill.yaml", "soak.yaml"} {
		if _, err := plan(t, fullSize(t), file); err == nil || !strings.Contains(err.Error(), "needs a sandbox") {
			t.Errorf("%s: got %v", file, err)
		}
	}
}

func TestEachHostRestartsItsOwnNodes(t *testing.T) {
	p, err := plan(t, fullSize(t), "tramline-real-restart.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]int{"cache7": 1, "db7a": 0} {
		h := &Host{Plan: p, Name: name}
		if h.layOut(); len(h.parts(p.timetable[0])) != want {
			t.Errorf("%s has %d parts in the restart, want %d", name, len(h.parts(p.timetable[0])), want)
		}
	}
}

func TestMistakesInTheClusterAreNamed(t *testing.T) {
	t.Setenv(SecretVar, "short")
	for text, want := range map[string]string{
		"{etcd: a, nodes: [a], shards: [[a, a, a]]}":                      SecretVar,
		"{etcd: a, nodes: [a], shards: [[a, a]]}":                         "shard 0 has 2 hosts",
		"{nodes: [a], shards: [[a, a, a]]}":                               "needs etcd",
		"{etcd: a, nodes: [a], shards: [[a, a, a]], port: 1}":             "field port not found",
		"{etcd: a, nodes: [a], shards: [[a, a, a]], port_base: 65530}":    "port_base",
		"{etcd: a, nodes: [a], shards: [[a, a, a]], clock_error_ms: 500}": "clock_error_ms",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", text, err, want)
		}
	}
}

func TestAZoneIsLostOnlyWhereEveryShardKeepsTwoMembers(t *testing.T) {
	c := fullSize(t)
	if _, err := plan(t, c, "tramline-real.yaml"); err == nil || !strings.Contains(err.Error(), "needs 3 zones") {
		t.Errorf("with one zone: got %v", err)
	}
	c.Etcd = hostList{"a", "b", "c"}
	p, err := plan(t, c, "tramline-real.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for change, want := range map[[2]string]string{
		{"at_s: 20, do: zone_loss", "at_s: 55, do: zone_loss"}: "may still lack a member",
		{"primary_crash, shard: 1", "primary_crash, shard: 3"}: "has failed over before",
	} {
		text := strings.Replace(p.Run.Workload, change[0], change[1], 1)
		if _, err := c.Plan(text, 1, p.Start()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", change[1], err, want)
		}
	}
}
