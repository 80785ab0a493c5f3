package trial

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/freshet/freshet/test/audit/history"
	"github.com/freshet/freshet/test/audit/record"
)

// EtcdRestores returns the trials that restore etcd. The sandbox's cannot be, so they run program in its place.
func EtcdRestores(seed uint64, program string) []Trial {
	usual, wide := record.DefaultLoad, record.DefaultLoad
	usual.Seed, wide.Seed, wide.Keys, wide.HotKeys = seed, seed+1, 4000, 1500
	mark := func(how string, shard int) []Step {
		return []Step{
			Step(fmt.Sprintf("freshet member %s %d s%[2]dm1", how, shard)), Step(fmt.Sprintf("freshet member %s %d s%[2]dm2", how, shard)),
		}
	}
	// A node that still takes the replicas to be out believes the old primary until the notice.
	zombie := func(shard int) []Step {
		return []Step{Step(fmt.Sprintf("{do: primary_zombie, shard: %d, for_s: 7, notify_after_s: 7}", shard))}
	}
	snapshot, back := []Step{snapshotEtcd}, []Step{restoreEtcd}
	return []Trial{
		{
			Name: "etcd-forgets-marks", Etcd: program, Flags: []string{"--async"}, Header: history.Header{OriginLimit: 1000}, Load: usual,
			Lanes: [][]Step{slices.Concat(snapshot, mark("out", 0), back, mark("in", 0), zombie(0))},
		},
		{
			Name: "etcd-revives-marks", Etcd: program, Flags: []string{"--async"}, Header: history.Header{OriginLimit: 1000}, Load: usual,
			Lanes: [][]Step{slices.Concat(mark("out", 1), snapshot, mark("in", 1), back, mark("in", 1), zombie(1))},
		},
		{
			Name: "etcd-quorum", Etcd: program, Flags: []string{"--cache-mb", "4"}, Load: wide,
			Header: needing(history.Header{Quorum: true, OriginLimit: 200}, history.SpentLimit),
			Lanes: [][]Step{{
				snapshotEtcd, nodeFaults[1], restoreEtcd, rollCall, "freshet member out 0 s0m1", "freshet member in 0 s0m1",
				"{do: primary_crash, shard: 0, promote_after_s: $SHORT, for_s: $LONG}", restoreEtcd, nodeFaults[0], failovers[3],
			}},
		},
	}
}

// etcd is a server of one member.
type etcd struct {
	program, data, clients, peers string
	cmd                           *exec.Cmd
}

// replaceEtcd starts the nodes again on the trial's own etcd. It listens beside the nodes.
func (r *run) replaceEtcd(ctx context.Context) error {
	url := func(port int) string { return fmt.Sprint("http://127.0.0.2:", port) }
	r.etcd = &etcd{program: r.Etcd, data: filepath.Join(r.dir, "etcd"), clients: url(r.portBase + nodes), peers: url(r.portBase + nodes + 100)}
	return errors.Join(r.etcd.start(ctx), r.restartWith(ctx, func(file []byte) []byte {
		return regexp.MustCompile(`endpoints: \[.*\]`).ReplaceAll(file, fmt.Appendf(nil, "endpoints: [%q]", r.etcd.clients))
	}))
}

func (e *etcd) start(ctx context.Context) error {
	log, err := os.OpenFile(e.data+"-own.log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	e.cmd = exec.Command(e.program, "--data-dir", e.data,
		"--listen-client-urls", e.clients, "--advertise-client-urls", e.clients, "--listen-peer-urls", e.peers)
	e.cmd.Stderr = log
	if err := e.cmd.Start(); err != nil {
		return err
	}
	client := http.Client{Timeout: time.Second}
	for end := time.Now().Add(20 * time.Second); ctx.Err() == nil && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if reply, err := client.Get(e.clients + "/health"); err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK {
			return nil
		}
	}
	return errors.New("etcd did not start")
}

// kill does nothing if there is no server.
func (e *etcd) kill() {
	if e != nil && e.cmd.Process != nil && e.cmd.Process.Kill() == nil {
		_ = e.cmd.Wait() // It was killed.
	}
}

// snapshot copies the disk, with the nodes' leases on it.
func (e *etcd) snapshot() error {
	return errors.Join(e.cmd.Process.Signal(syscall.SIGSTOP), os.CopyFS(e.data+".snapshot", os.DirFS(e.data)), e.cmd.Process.Signal(syscall.SIGCONT))
}

// restoreEtcd first makes many changes, so that the restored server is long in reaching the revision
// that the nodes have seen.
func (r *run) restoreEtcd(ctx context.Context) (err error) {
	for range 30 {
		err = errors.Join(err, r.freshet(ctx, "bypass", "on", "--shard", "1"), r.freshet(ctx, "bypass", "off", "--shard", "1"))
	}
	e := r.etcd
	e.kill()
	return errors.Join(err, os.RemoveAll(e.data), os.CopyFS(e.data, os.DirFS(e.data+".snapshot")), e.start(ctx))
}

// rollCall fails if a node has exited, which the record would show only as refusals.
func (r *run) rollCall() (err error) {
	for node := range nodes {
		file, failure := os.ReadFile(filepath.Join(r.dir, fmt.Sprintf("node%d.yaml", node)))
		if addr := regexp.MustCompile(`(?m)^http: (.*)`).FindSubmatch(file); addr != nil {
			var conn net.Conn
			if conn, failure = net.Dial("tcp", string(addr[1])); failure == nil {
				failure = conn.Close()
			}
		}
		if failure != nil {
			err = errors.Join(err, fmt.Errorf("node %d is not running: %w", node, failure))
		}
	}
	return err
}
