package admin

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/edge/meter"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/postgres"
)

func TestANodeThatRefusesReadsIsNotCalledServing(t *testing.T) {
	s := Status{Ready: true, Report: Report{Shards: []ShardStatus{{Fresh: true, Rates: Rates{Reads: 300, Hits: 300}}}}}
	if got := s.Verdict(); got != (Verdict{Fresh, "serving"}) {
		t.Errorf("got %v", got)
	}
	for cause := range read.Causes {
		// No shard has seen these.
		s.RefusalRates = map[string]float64{cause.String(): 700}
		if got, findings := s.Verdict(), s.Findings(); got != (Verdict{Stale, "refusing 70% of reads"}) || len(findings) != 1 || findings[0].Remedy == "" {
			t.Errorf("for %s: %v, and %v", cause, got, findings)
		}
	}
}

func TestADeadMemberIsNamedOnceWithTheCommandThatEndsTheWait(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, errors.Join(err, listener.Close()))
	member, err := pgconn.ParseConfig("postgres://freshet@" + listener.Addr().String() + "/app?sslmode=prefer")
	must(t, err)
	_, refused := postgres.Dial(t.Context(), member)
	shard := ShardStatus{
		Shard: 3, Problems: []string{fmt.Sprint("no proof of freshness: member pg 2: ", refused)},
		Members: []MemberStatus{{Name: "pg 2", Role: Unreachable, Problem: refused.Error()}, {Name: "pg 3", Role: Replica}},
	}
	got := fmt.Sprint(shardFindings([]ShardStatus{shard}))
	if strings.Count(got, "connection refused") != 1 || !strings.Contains(got, "freshet member out 3 'pg 2'") {
		t.Errorf("got %s", got)
	}
}

func TestShardsWithOneProblemShareAFinding(t *testing.T) {
	got := shardFindings([]ShardStatus{{Shard: 0, Problems: []string{"p"}}, {Shard: 1, Fresh: true}, {Shard: 2, Problems: []string{"p"}}})
	if len(got) != 1 || got[0].Subject != "shards 0, 2" {
		t.Errorf("got %v", got)
	}
}

func TestLatencyIsOfRecentAnswersAlone(t *testing.T) {
	counts := func(hits, waited, refused meter.Histogram) meter.Counts {
		return meter.Counts{Latencies: map[string]meter.Histogram{"hit": hits, "waited": waited, "refused": refused}}
	}
	within := func(bucket int, reads uint64) (h meter.Histogram) {
		h.Buckets[bucket] = reads
		return h
	}
	then := counts(within(0, 1000), within(7, 1000), within(13, 0))
	now := counts(within(0, 1098), within(7, 1002), within(13, 500))
	if got := latency(now, then); got != (Latency{50 * time.Microsecond, 10 * time.Millisecond}) || latency(then, then) != (Latency{}) {
		t.Errorf("got %+v", got)
	}
}

func TestStatusDoesNotSendTheOperatorToStatus(t *testing.T) {
	got := ShardStatus{Members: []MemberStatus{{Name: "pg0", Role: Primary}}}.Findings()
	if len(got) != 1 || !strings.Contains(got[0].Remedy, "freshet doctor") {
		t.Errorf("got %v", got)
	}
}

func TestAFullEtcdIsNamedAndThePeerPortIsNotBlamed(t *testing.T) {
	s := Status{Etcd: EtcdFull, Nodes: []NodeStatus{{}}}
	if got := fmt.Sprint(s.nodeFindings()); !strings.Contains(got, "etcdctl alarm disarm") || strings.Contains(got, "within seconds") {
		t.Errorf("got %s", got)
	}
}

func TestStatusDoesNotAdviseToMarkTheLastMemberOut(t *testing.T) {
	for _, others := range [][]MemberStatus{nil, {{Name: "pg1", Role: Replica, Out: true}}} {
		got := ShardStatus{Members: append(others, MemberStatus{Name: "pg0", Role: Unreachable})}.Findings()
		if len(got) != 1 || strings.Contains(got[0].Remedy, "member out") || !strings.Contains(got[0].Remedy, "freshet doctor") {
			t.Errorf("got %v", got)
		}
	}
}

func TestStatusDoesNotSendTheOperatorToDoctorForAnUnconfinedTable(t *testing.T) {
	const problem = "shard 1 may take rows of trips that belong on other shards, so none is known to be absent; run the output of freshet setup --shard 1 on its primary"
	got := ShardStatus{Fresh: true, Problems: []string{problem}}.Findings()
	if len(got) != 1 || got[0].Problem != problem || got[0].Remedy != "" {
		t.Errorf("got %+v", got)
	}
}
