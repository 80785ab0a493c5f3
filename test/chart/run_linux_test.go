package chart

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/node/admin"
)

const (
	trips, users = 200, 4
	// The certificate names 127.0.0.1, which is no pod's address.
	withTLS = `
secrets: {tls: freshet-tls}
config:
  tls: {cert: /secrets/tls/tls.crt, key: /secrets/tls/tls.key, ca: /secrets/tls/ca.crt, server_name: 127.0.0.1}`
	upgrade = `
config:
  origin_limit: 3000
  auth:
    read: [{file: /secrets/auth/read2}, {file: /secrets/auth/read}]
    peer: [{file: /secrets/auth/peer2}, {file: /secrets/auth/peer}]`
)

func TestTheRenderedPodsServeAndRollWithNoFailedRead(t *testing.T) {
	syscall.Umask(0o022) // as a kubelet's, so that the containers' users can read what is made for them
	image := buildImage(t)
	for name, values := range map[string]string{"tier with TLS": withTLS, "local": "{mode: local, savedRows: machine}"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, image, values)
			s.installWithoutEtcd()
			s.connect()
			stop := s.startLoad()
			s.upgrade()
			s.rotateByReload()
			s.refuseWrongPassword()
			stop()
			s.restartContainer()
			s.outlastOutage()
		})
	}
}

// site is a cluster with its store, its etcd and one application.
type site struct {
	*cluster
	values          []string
	primary         *pgshard.Member
	toEtcd, toStore relay.Valve
	certificate     tlstest.Files
	client          *freshet.Client
	rounds          [users]atomic.Int64
}

func newSite(t *testing.T, image, values string) *site {
	s := &site{cluster: newCluster(t, image), certificate: tlstest.New(t)}
	cert, err := os.ReadFile(s.certificate.Cert)
	check(t, err)
	key, err := os.ReadFile(s.certificate.Key)
	check(t, err)
	s.secrets = map[string]files{
		"freshet":     {"read": "r1", "read2": "r2", "peer": "p1", "peer2": "p2", "admin": "a1", "database": "d1"},
		"freshet-tls": {"tls.crt": string(cert), "tls.key": string(key), "ca.crt": string(cert)},
	}
	shard := pgtest.StartWithAutovacuum(t, pgtest.Options{Replicas: 2})
	s.primary = shard.Primary()
	pgtest.Exec(t, s.primary, fmt.Sprintf(`CREATE TABLE trips (id bigint PRIMARY KEY, rev bigint);
		INSERT INTO trips SELECT id, 0 FROM generate_series(0, %d) id`, trips-1))
	pgtest.Exec(t, s.primary, "SET scram_iterations = 16; ALTER ROLE freshet PASSWORD 'd1'") // the default is slow under -race
	var members []string
	for _, m := range shard.Members {
		requirePassword(t, m)
		members = append(members, fmt.Sprintf("{name: %s, url: %q}", m.Name, pgshard.TierURLAt(s.relay(relay.To(m.Addr, &s.toStore)))))
	}
	server, err := etcd.Start(t.Context(), "127.0.0.1", filepath.Join(s.dir, "etcd.log"))
	check(t, err)
	t.Cleanup(func() { check(t, server.Close()) })
	s.values = []string{values, fmt.Sprintf(`config: {zone: "${ZONE}", acks: quorum, etcd: {endpoints: ["http://%s"]}, shards: [{members: [%s]}]}`,
		s.relay(relay.To(server.Addr, &s.toEtcd)), strings.Join(members, ", "))}
	return s
}

func requirePassword(t *testing.T, m *pgshard.Member) {
	path := filepath.Join(m.DataDir, "pg_hba.conf")
	rules, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, append([]byte("host all,replication freshet all scram-sha-256\n"), rules...), 0o600))
	pgtest.Exec(t, m, "SELECT pg_reload_conf()")
}

// installWithoutEtcd starts all pods at once, before etcd answers and before the set-up, which it takes from one of them.
func (s *site) installWithoutEtcd() {
	s.release = render(s.t, s.values...)
	repair := s.toEtcd.Shut()
	for machine := range s.pods {
		s.pods[machine] = s.create(machine)
	}
	for _, p := range s.pods {
		eventually(s.t, p.live)
		check(s.t, complain(p.ready() != nil, "%s is ready before it has joined", p.name))
	}
	pgtest.Exec(s.t, s.primary, s.pods[0].freshet("setup"))
	repair()
	for _, p := range s.pods {
		eventually(s.t, p.ready)
	}
	s.awaitAll("fresh", isServing)
	for _, p := range s.pods {
		s.awaitAll("told the zone of "+p.name, func(status admin.Status) bool {
			return slices.ContainsFunc(status.Nodes, func(n admin.NodeStatus) bool { return string(n.ID) == p.name && string(n.Zone) == p.zone })
		})
	}
}

func isServing(status admin.Status) bool {
	return len(status.Nodes) == machines && status.Shards[0].Fresh && status.Shards[0].Guard != ""
}

// connect starts an application on the first machine, which knows only the Service, and has it read every trip.
func (s *site) connect() {
	// A machine that is short of CPU may make a read slow, which is no refusal.
	options := freshet.Options{Addrs: []string{s.service()}, Password: s.secrets["freshet"]["read"], Zone: s.pods[0].zone, Timeout: 10 * time.Second}
	if s.release.isLocal() {
		options.Local = filepath.Join(s.pods[0].machine, "/run/freshet/node.sock")
	} else {
		options.TLS = s.certificate.Config(s.t)
		options.TLS.ServerName = "127.0.0.1"
	}
	eventually(s.t, func() (err error) {
		s.client, err = freshet.Connect(s.t.Context(), options)
		return err
	})
	s.t.Cleanup(s.client.Close)
	for id := range trips {
		eventually(s.t, func() error {
			_, err := s.client.Get(s.t.Context(), fmt.Sprint("trips:", id))
			return err
		})
	}
}

// startLoad has each user write a trip and read it back in every way, until stop. Any error fails the test.
func (s *site) startLoad() (stop func()) {
	var stopped atomic.Bool
	var running sync.WaitGroup
	for id := range users {
		conn, session := pgtest.Connect(s.t, s.primary.DSN), s.client.NewSession()
		running.Go(func() {
			for rev := 1; !stopped.Load(); rev++ {
				if err := s.writeAndRead(conn, session, id, rev); err != nil {
					s.t.Errorf("trip %d at rev %d: %v", id, rev, err)
					return
				}
				s.rounds[id].Add(1)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	stop = func() { stopped.Store(true); running.Wait() }
	s.t.Cleanup(stop)
	s.flows()
	return stop
}

func (s *site) writeAndRead(conn *pgx.Conn, session *freshet.Session, id, rev int) error {
	ctx, key := context.Background(), fmt.Sprint("trips:", id)
	tx, err := conn.Begin(ctx)
	if err != nil {
		return err
	}
	if _, err := tx.Exec(ctx, "UPDATE trips SET rev = $2 WHERE id = $1", id, rev); err != nil {
		return err
	}
	if err := session.Commit(ctx, tx, key); err != nil {
		return err
	}
	for _, read := range []struct {
		kind  string
		get   func(context.Context, string) (freshet.Row, error)
		least int
	}{{"bounded", s.client.Get, 0}, {"session", session.Get, rev}, {"strict", s.client.GetStrict, rev}} {
		trip, err := freshet.Decode[struct{ Rev int }](read.get(ctx, key))
		if err != nil || trip == nil || trip.Rev < read.least {
			return fmt.Errorf("a %s read gave %+v: %w", read.kind, trip, err)
		}
	}
	return nil
}

// flows waits until every user has been answered again, and from the machine's own node if there is one.
func (s *site) flows() {
	s.t.Helper()
	local := s.client.Stats().Local
	for id := range s.rounds {
		goal := s.rounds[id].Load() + 10
		eventually(s.t, func() error { return complain(s.rounds[id].Load() >= goal, "the user of trip %d is stuck", id) })
	}
	eventually(s.t, func() error {
		stats := s.client.Stats()
		return complain(!s.release.isLocal() || stats.Local > local, "no read is local: %v", stats.LocalProblem)
	})
}

// upgrade changes a setting of the store and adds two secrets. Every node gets a new name and address.
func (s *site) upgrade() {
	s.roll(render(s.t, append(s.values, upgrade)...), func(p *pod) {
		status, err := s.status(p)
		check(s.t, err)
		// Nobody reads most of the trips any more, so they can only have come from other nodes.
		check(s.t, complain(status.Entries > trips/2, "%s is ready with only %d entries", p.name, status.Entries))
	})
	s.awaitAll("at the new origin limit", func(status admin.Status) bool { return status.Shards[0].Limit == 3000 })
	s.flows()
	stats := s.client.Stats()
	s.t.Logf("%d reads, %d of them local", stats.Reads, stats.Local)
}

func (s *site) rotateByReload() {
	s.secrets["freshet"]["admin"] = "a2"
	for _, p := range s.pods {
		s.mount(p)
		// The command `freshet reload` would show the new secret, which the node does not know yet.
		p.Signal(syscall.SIGHUP)
	}
	s.awaitAll("open to the new admin secret", isServing)
	s.secrets["freshet"]["read2"] = "r3"
	for _, p := range s.pods {
		s.mount(p)
		out := p.freshet("reload")
		check(s.t, complain(strings.Contains(out, "took auth.read"), "the reload of %s said: %s", p.name, out))
	}
	s.flows()
}

// refuseWrongPassword starts a pod on a further machine. If it turned ready, a roll would replace the others.
func (s *site) refuseWrongPassword() {
	s.secrets["freshet"]["database"] = "wrong"
	p := s.create(machines)
	s.secrets["freshet"]["database"] = "d1"
	eventually(s.t, func() error {
		status, err := s.status(p)
		return complain(strings.Contains(status.Unwelcome, "database.password"), "%s does not name the fix: %q, %v", p.name, status.Unwelcome, err)
	})
	s.flows()
	check(s.t, complain(p.ready() != nil, "%s is ready with a wrong password", p.name))
	check(s.t, complain(p.Stop(syscall.SIGTERM, time.Minute), "%s did not stop", p.name))
}

// restartContainer sees that a node finds its rows in its volume.
func (s *site) restartContainer() {
	p := s.pods[0]
	eventually(s.t, func() error {
		p.terminate()
		p.start()
		eventually(s.t, p.ready)
		status, err := s.status(p)
		check(s.t, err)
		loaded, _ := status.SavedRows.Total()
		return complain(loaded.Rows > trips/2, "%s has loaded %+v", p.name, status.SavedRows)
	})
}

// outlastOutage sees that Kubernetes would neither restart the nodes nor take them out of the Service.
func (s *site) outlastOutage() {
	defer s.toEtcd.Shut()()
	defer s.toStore.Shut()()
	eventually(s.t, s.create(machines).live)
	s.awaitAll("aware of the outage", func(status admin.Status) bool { return status.Etcd != admin.EtcdConnected && !status.Shards[0].Fresh })
	for _, p := range s.pods {
		check(s.t, p.live())
		eventually(s.t, p.ready)
	}
}

func (s *site) status(p *pod) (status admin.Status, err error) {
	scheme := strings.ToLower(string(p.spec.Containers[0].LivenessProbe.HTTPGet.Scheme))
	reply, err := prober.Get(fmt.Sprintf("%s://admin:%s@%s/v1/status", scheme, s.secrets["freshet"]["admin"], p.addr(intstr.FromString("admin"))))
	if err != nil {
		return status, err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return status, fmt.Errorf("the status of %s: %s", p.name, reply.Status)
	}
	err = json.NewDecoder(reply.Body).Decode(&status)
	return status, err
}

func (s *site) awaitAll(what string, holds func(admin.Status) bool) {
	s.t.Helper()
	for _, p := range s.pods {
		eventually(s.t, func() error {
			status, err := s.status(p)
			if err != nil {
				return err
			}
			return complain(len(status.Shards) == 1 && holds(status), "%s is not %s: %+v", p.name, what, status)
		})
	}
}
