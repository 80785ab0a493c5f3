package admin

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/config/tlstest"
	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/node/datadir"
)

const (
	store = `tables: [trips]
shards:
  - members: ["postgres://u:secret-db@a/app", "postgres://u@b/app"]
  - members: ["postgres://u@c/app", {name: "odd name?", url: "postgres://u@d/app"}]
`
	withAuth = "auth: {read: secret-read, fill: secret-fill, admin: secret-admin, peer: secret-peer, metrics: secret-metrics}\n"
	markup   = `<script>document.title = "injected"</script>`
)

// fakeNode is a Backend with one healthy shard and one in trouble.
type fakeNode struct {
	mu      sync.Mutex
	cold    bool
	reports int64
	told    []string
}

func (n *fakeNode) Ready() bool { return !n.cold }

func (n *fakeNode) Report() Report {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reports++
	var traffic meter.Meter
	traffic.SetTables([]string{"trips"})
	traffic.End(traffic.Begin([]byte("trips:1"), read.Bounded, clock.Now()), read.Refused, read.OriginLimit)
	return Report{Entries: n.reports, SavedRows: &datadir.Status{Shards: make([]datadir.ShardStatus, 2)}, Traffic: traffic.Counts(), Shards: []ShardStatus{
		{
			Fresh: true, HorizonAge: 80 * time.Millisecond, Guard: "node0", Counts: Counts{Reads: 100, Hits: 98}, Queries: map[string]uint64{"probe": 30},
			Members: []MemberStatus{{Name: "s0m0", Role: Primary}, {Name: "s0m1", Role: Replica}},
		},
		{HorizonAge: 5 * time.Second, Problems: []string{markup + "\x1b[2J"}, Members: []MemberStatus{{Name: "s1m0", Role: Unreachable}}},
	}}
}

func (n *fakeNode) Explain(string) cache.Explanation {
	return cache.Explanation{Routed: true, Shard: 1, Bucket: 1, Version: "0/10", Reason: "the horizon is 5 s old"}
}

func (n *fakeNode) Notify(shard keyspace.Shard) { _ = n.tell(fmt.Sprintf(`notify %d ""`, shard)) }
func (n *fakeNode) Drop(_ context.Context, tables [][]string) error {
	return n.tell(fmt.Sprint("drop ", tables))
}
func (n *fakeNode) Reload(context.Context, cluster.Publish) Reloaded { return Reloaded{} }

func (n *fakeNode) tell(news string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.told = append(n.told, news)
	return nil
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type fixture struct {
	*Server
	node *fakeNode
	addr string
}

func start(t *testing.T, settings string) fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	cfg, err := config.Parse("f.yaml", []byte(store+settings))
	must(t, err)
	logger := slog.New(slog.DiscardHandler)
	inMemory := *cfg
	inMemory.Etcd = nil
	c, err := cluster.Join(t.Context(), cluster.Options{Config: &inMemory, Logger: logger})
	must(t, err)
	f := fixture{node: new(fakeNode), addr: listener.Addr().String()}
	f.Server = NewServer(Options{Config: config.NewLive(cfg), Backend: f.node, Cluster: c, Logger: logger, Heard: func(placement.NodeID) bool { return true }})
	go func() { _ = f.Serve(listener) }()
	t.Cleanup(f.Close)
	return f
}

// do makes a request such as "GET /metrics", with headers given as names and values.
func (f fixture) do(line, body string, headers ...string) (int, string) {
	method, path, _ := strings.Cut(line, " ")
	request := httptest.NewRequest(method, "http://"+f.addr+path, strings.NewReader(body))
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
		if header[0] == "Host" {
			request.Host = header[1]
		}
	}
	recorder := httptest.NewRecorder()
	f.http.Handler.ServeHTTP(recorder, request)
	return recorder.Code, recorder.Body.String()
}

// right orders what a secret may do over HTTP.
type right uint8

const (
	noRight right = iota
	metricsRight
	readRight
	adminRight
)

func TestEachRouteNeedsItsRightAndShowsNoSecret(t *testing.T) {
	f := start(t, withAuth)
	for _, c := range []struct {
		line, body string
		needs      right
	}{
		{"GET /healthz", "", noRight},
		{"GET /readyz", "", noRight},
		{"GET /", "", metricsRight},
		{"GET /metrics", "", metricsRight},
		{"GET /v1/status", "", metricsRight},
		{"GET /v1/explain?key=trips:1", "", readRight},
		{"GET /debug/pprof/goroutine", "", adminRight},
		{"POST /v1/shards/0/promoted", `{"member": "s0m1"}`, adminRight},
		{"POST /v1/shards/0/moved", "", adminRight},
		{"POST /v1/reload", "", adminRight},
		{"POST /v1/shards/0/members/s0m1", `{"out": true}`, adminRight},
		{"POST /v1/bypass", `{"on": true, "shards": [0]}`, adminRight},
		{"POST /v1/drop", `{"shards": [1]}`, adminRight},
	} {
		for secret, held := range map[string]right{
			"": noRight, "secret-fill": noRight, "secret-peer": noRight, "secret-metrics": metricsRight,
			"secret-read": readRight, "secret-admin": adminRight,
		} {
			code, body := f.do(c.line, c.body, "Authorization", "Bearer "+secret)
			if (code == http.StatusOK) != (held >= c.needs) || strings.Contains(body, "secret-") {
				t.Errorf("%s with %q: %d %.200s", c.line, secret, code, body)
			}
		}
	}
	if want := []string{`notify 0 ""`, `notify 0 ""`, "drop [[] [trips]]"}; !slices.Equal(f.node.told, want) {
		t.Errorf("the node was told %q", f.node.told)
	}
}

func TestWebPagesCannotDriveANodeWithoutAuth(t *testing.T) {
	f := start(t, "")
	for _, headers := range [][]string{
		{"Sec-Fetch-Site", "cross-site"},
		{"Sec-Fetch-Site", "same-site"},
		{"Origin", "http://site.example"},
		{"Host", "site.example:7500", "Sec-Fetch-Site", "same-origin"},
	} {
		if code, _ := f.do("POST /v1/shards/0/moved", "", headers...); code != http.StatusForbidden {
			t.Errorf("%q: %d", headers, code)
		}
	}
	for _, host := range []string{"localhost:7500", "[::1]:7500", "127.0.0.1"} {
		if code, _ := f.do("POST /v1/shards/0/moved", "", "Host", host); code != http.StatusOK {
			t.Errorf("%s: %d", host, code)
		}
	}
}

func TestBadRequestsSayWhatIsWrong(t *testing.T) {
	f := start(t, "")
	for _, c := range [][3]string{
		{"POST /v1/shards/2/moved", "", "there is no shard 2"},
		{"POST /v1/shards/65536/moved", "", "not a shard's number"},
		{"POST /v1/shards/0/promoted", `{"member": "x"}`, "its members are"},
		{"POST /v1/shards/0/members/s0m1", "", `{\"out\": true}`},
		{"POST /v1/drop", "", "name a table or a shard"},
		{"POST /v1/drop", `{"tables": ["trip"]}`, "is not cached"},
		{"POST /v1/drop", `{"tables": ["trips"], "shards": [2]}`, "there is no shard 2"},
		{"POST /v1/bypass", `{"tables": ["trips"]}`, `\"on\"`},
		{"POST /v1/bypass", `{"on": true, "table": "trips"}`, "unknown field"},
		{"POST /v1/bypass", strings.Repeat(" ", 1<<20), "at most 64 KiB"},
		{"GET /v1/explain", "", "?key="},
	} {
		if code, body := f.do(c[0], c[1]); code != http.StatusBadRequest || !strings.Contains(body, c[2]) {
			t.Errorf("%s: %d %s", c[0], code, body)
		}
	}
}

func TestColdNodeIsHealthyButNotReady(t *testing.T) {
	f := start(t, "")
	f.node.cold = true
	healthy, _ := f.do("GET /healthz", "")
	ready, _ := f.do("GET /readyz", "")
	if healthy != http.StatusOK || ready != http.StatusServiceUnavailable {
		t.Errorf("got %d and %d", healthy, ready)
	}
}

func TestMetricsAreDescribedAndMatchTheAlertRulesAndTheDashboard(t *testing.T) {
	_, metrics := start(t, "etcd: {endpoints: ['http://unused:2379']}\ntls: "+tlstest.New(t).YAML()).do("GET /metrics", "")
	for _, want := range []string{
		`freshet_shard_hits_total{shard="0"} 98`,
		`freshet_shard_horizon_age_seconds{shard="1"} 5`,
		`freshet_shard_queries_total{purpose="probe",shard="0"} 30`,
		`freshet_table_reads_total{path="refused",table="trips"} 1`,
		`freshet_refusals_total{reason="origin_limit"} 1`,
		`freshet_read_duration_seconds_bucket{path="refused",le="+Inf"} 1`,
		`freshet_member_healthy{member="s1m0",shard="1"} 0`,
	} {
		if !strings.Contains(metrics, want+"\n") {
			t.Errorf("no %s", want)
		}
	}
	names := regexp.MustCompile(`\bfreshet_[a-z_]+`)
	expectIn := func(where, text, from string) {
		for _, name := range names.FindAllString(from, -1) {
			if !slices.Contains(names.FindAllString(text, -1), name) {
				t.Errorf("%s is missing from %s", name, where)
			}
		}
	}
	rules, err := os.ReadFile("../../../deploy/alerts.yaml")
	must(t, err)
	expectIn("the metrics", metrics, string(rules))
	described := regexp.MustCompile(`(?m)^# HELP \S+ \S.*\.$`).FindAllString(metrics, -1)
	expectIn("the descriptions", strings.Join(described, "\n"), regexp.MustCompile(`_seconds_(bucket|sum|count)`).ReplaceAllString(metrics, "_seconds"))
	dashboard, err := os.ReadFile("../../../deploy/grafana.json")
	must(t, err)
	expectIn("the metrics", metrics, string(dashboard))
}

func TestEveryAlertSaysWhatToDo(t *testing.T) {
	text, err := os.ReadFile("../../../deploy/alerts.yaml")
	must(t, err)
	type rule struct {
		Alert       string
		Annotations struct{ Summary, Description string }
	}
	var file struct{ Groups [1]struct{ Rules []rule } }
	must(t, yaml.Unmarshal(text, &file))
	if len(file.Groups[0].Rules) == 0 {
		t.Error("there are no rules")
	}
	for _, r := range file.Groups[0].Rules {
		if r.Annotations.Summary == "" || r.Annotations.Description == "" {
			t.Errorf("%s lacks a summary or a description", r.Alert)
		}
	}
}

func TestRatesCoverTheLastFewSeconds(t *testing.T) {
	var m sampler
	epoch := time.Now()
	at := func(seconds int, reads uint64) sample {
		return sample{epoch.Add(time.Duration(seconds) * time.Second), Report{Shards: []ShardStatus{{Counts: Counts{Reads: reads, Hits: reads / 2}}}}}
	}
	m.add(at(0, 0))
	m.add(at(2, 5000))
	m.add(at(4, 5200))
	now := at(5, 5300)
	if m.rate(now.at, &now.Report); now.Shards[0].Rates.Reads != 100 || now.Shards[0].Rates.HitRate() != "50.0%" {
		t.Errorf("got %+v", now.Shards[0].Rates)
	}
}

func TestMergedShardShowsTheWorstServingNodeAndTheGuardsMembers(t *testing.T) {
	node := func(id placement.NodeID, ready bool, s ShardStatus) Status {
		s.Guard, s.Rates.Reads = "b", 10
		return Status{Node: id, Ready: ready, Report: Report{Shards: []ShardStatus{s}}}
	}
	got := MergeShards([]Status{
		node("a", true, ShardStatus{HorizonAge: 3 * time.Second, Problems: []string{"p"}, Members: []MemberStatus{{Role: Unreachable}}}),
		node("b", true, ShardStatus{Fresh: true, Problems: []string{"p"}, Members: []MemberStatus{{Role: Primary}}}),
		node("c", false, ShardStatus{HorizonAge: time.Hour}),
	})[0]
	if got.Health() != Stale || got.HorizonAge != 3*time.Second || got.Rates.Reads != 20 || len(got.Findings()) != 1 || got.Findings()[0].Problem != "p" {
		t.Errorf("got %+v", got)
	}
}

func TestClientOperatesANodeOverTLS(t *testing.T) {
	f := start(t, withAuth+"tls: "+tlstest.New(t).YAML())
	client := Client{Addrs: []string{f.addr}, Secrets: config.Secrets{"too new", "secret-admin"}, TLS: f.options.Config.Load().TLS}
	must(t, client.MarkOut(t.Context(), 1, "odd name?", true))
	must(t, client.SetBypass(t.Context(), cluster.Bypass{Tables: []string{"trips"}}, true))

	var out strings.Builder
	statuses, err := client.Status(t.Context())
	must(t, err)
	must(t, PrintStatus(&out, statuses))
	explanation, holders, err := client.Explain(t.Context(), "trips:a&b")
	must(t, err)
	must(t, PrintExplanation(&out, explanation, holders))
	for _, want := range []string{
		"s0m0(primary)", "odd name?(out)", "stale", "table trips: it is bypassed", "shard 1: no proof of freshness without member s1m0: it does not answer",
		"trips:a&b", "1 (bucket 1), kept by node0", "not served from memory: the horizon is 5 s old (version 0/10)",
	} {
		if !strings.Contains(out.String(), want) || strings.Contains(out.String(), "\x1b") {
			t.Errorf("want %q and no escape code in:\n%s", want, out.String())
		}
	}

	client.Secrets = config.Secrets{"wrong"}
	if _, err := client.Status(t.Context()); err == nil || !strings.Contains(err.Error(), "FRESHET_SECRET") {
		t.Errorf("got %v", err)
	}
}

func TestClientMovesOnFromAFailingNode(t *testing.T) {
	failing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		refuse(w, http.StatusServiceUnavailable, "etcd does not answer")
	}))
	defer failing.Close()
	f := start(t, "")
	must(t, Client{Addrs: []string{failing.Listener.Addr().String(), f.addr}}.Promoted(t.Context(), 1, "s1m0"))
	if want := f.options.Cluster.View().Spec.Shards[1].Members[0].Server(); f.options.Cluster.View().Records[1].Server != want {
		t.Errorf("the records are %+v", f.options.Cluster.View().Records)
	}
}

func TestARemovedMembersProblemIsNotPutOnTheNext(t *testing.T) {
	t.Parallel()
	first, last := MemberStatus{Name: "a", Role: Primary}, MemberStatus{Name: "c", Role: Replica}
	reported := []MemberStatus{first, {Name: "b", Role: Unreachable, Problem: "promoted"}, last}
	got := listed([]config.Member{{Name: "a"}, {Name: "c"}, {Name: "d"}}, reported)
	if want := []MemberStatus{first, last, {Name: "d"}}; !slices.Equal(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
