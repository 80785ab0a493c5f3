package bench_test

import (
	"context"
	"fmt"
	"log"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/lab/bench"
	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/fleet"
	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/bench/rig"
	"github.com/freshet/freshet/internal/lab/sandbox/bintest"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

// binary is freshet, built so that FRESHET_FLAW can switch off one of a node's rules.
var binary = bintest.Binary{Tags: "freshet_flaws"}

func TestMain(m *testing.M) {
	if text := os.Getenv(partVar); text != "" {
		if err := playPart(text); err != nil {
			log.Fatal(err)
		}
		return
	}
	if slices.Contains(os.Args[1:], applicationArg) {
		if err := bench.RunApplication(context.Background(), bench.ConnectFreshet, ""); err != nil {
			log.Fatal(err)
		}
		return
	}
	defer binary.Remove()
	os.Setenv(fleet.SecretVar, "only for these tests")
	m.Run()
}

const sessionShares = "token_share: 0.5, repeat_share: 0.1, after_write_share: 0.02"

// small is a workload in which few sessions meet often on few rows.
func small(rest string) string {
	return `{name: small, seed: 5, warmup_s: 1, min_shards: 1, min_nodes: 1, cache_mb: 16,
sessions: {count: 4, ` + sessionShares + "}, " + rest + "}"
}

// crowded is small, with large rows that do not fit in the cache.
func crowded(rest string) string {
	const rows = "origin_limit: 4000, data: {active: 60, cold: 0, absent: 0, row_bytes: [{share: 1, min: 20000, max: 20000}]}, "
	return strings.Replace(small(rows+rest), "cache_mb: 16", "cache_mb: 1", 1)
}

const ordinary = `origin_limit: 1000,
data: {active: 200, cold: 2000, absent: 50, row_bytes: [{share: 0.9, min: 50, max: 500}, {share: 0.1, min: 3000, max: 4000}]},
reads: {rate: 1000, zipf: 0.9, cold_share: 0.05, absent_share: 0.05, multi_share: 0.2, multi_size: [2, 8], strict_share: 0.02},
writes: {rate: 100, zipf: 0.7, insert_share: 0.1, delete_share: 0.1, body_share: 0.3}, `

func run(t *testing.T, l bench.Local) *report.Result {
	t.Helper()
	l.Scale, l.Nodes, l.Binary, l.Dir = 1, 2, binary.Path(t), t.TempDir()
	l.Shards = max(1, l.Shards)
	result, err := l.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	failIfSwamped(t, result)
	return result
}

// failIfSwamped keeps a test from passing on a run so late that most reads had no time left. It cannot tell a slow client from a slow machine.
func failIfSwamped(t *testing.T, result *report.Result) {
	if result.Verdict == report.Late && result.Refused > 0.5 {
		t.Errorf("the client or this machine is far too slow:\n%s", result)
	}
}

// failed is the opposite of Pass, but for a run whose only failure is that this machine did not keep time.
func failed(result *report.Result) bool { return result.Verdict == report.Failed }

func TestEachMissingRuleShowsAsItsViolation(t *testing.T) {
	const lag = ordinary + "duration_s: 4, faults: [{at_s: 0, do: stream_delay, shards: [0], delay_s: 4, for_s: 4}]"
	for _, c := range []struct {
		flaw, workload string
		want           check.Promise
	}{
		// Reads in sessions would refresh most stale rows before the bound was reached.
		{"horizon", strings.Replace(small(lag), sessionShares, "token_share: 0", 1), check.BoundedStaleness},
		{"token", small(lag), check.ReadYourWrites},
		{"watch-round", strings.Replace(small(lag+", no_scouts: true, watches: {count: 200}"), sessionShares, "token_share: 0", 1), check.SilentWatch},
		// Evicted rows are filled at moments of their own.
		{"span-start", crowded(`duration_s: 4, reads: {rate: 50, zipf: 0}, writes: {rate: 5, zipf: 0},
			transactions: {groups: 15, zipf: 0, writes: 300, snapshots: 300}`), check.TornSnapshot},
		{"limit", small(strings.Replace(ordinary, "origin_limit: 1000", "origin_limit: 20", 1) + "duration_s: 2"), check.OriginLimit},
		// Each write leaves a large body unchanged, so the stream cannot bring back an evicted row, and the next write races with its refill.
		{"fence", crowded("duration_s: 5, reads: {rate: 1000, zipf: 0}, writes: {rate: 300, zipf: 0, body_share: 0}"), check.ReadYourWrites},
	} {
		t.Run(c.flaw, func(t *testing.T) {
			t.Setenv("FRESHET_FLAW", c.flaw)
			if result := run(t, bench.Local{Workload: c.workload}); !failed(result) || result.Findings.Counts[c.want] == 0 {
				t.Errorf("want a violation of %s:\n%s", c.want, result)
			}
		})
	}
}

// Whole runs take turns, since two cores cannot carry several.
func TestWritesAreFollowedThroughFailoverBulkAndMove(t *testing.T) {
	result := run(t, bench.Local{Shards: 2, Driving: bench.Driving{Blocking: true}, Workload: small(ordinary + `duration_s: 7, faults: [
		{at_s: 0, do: bulk_txn, shard: 1, rows: 2100, hold_s: 0.2},
		{at_s: 0.5, do: primary_crash, shard: 0, promote_after_s: 0.5},
		{at_s: 2, do: range_move, shard: 1, share: 0.3, to_shard: 0},
		{at_s: 3, do: add_column, shards: [0, 1]},
		{at_s: 4, do: node_kill, node: hottest, shard: 0}]`)})
	writes := result.Series[0].Writes
	if failed(result) || result.Findings.Linearized == 0 || writes[len(writes)-1] == 0 {
		t.Errorf("shard 0's writes by second: %v\n%s", writes, result)
	}
}

func TestWatchesKeepTheirPromiseThroughFailoverBulkAndMove(t *testing.T) {
	result := run(t, bench.Local{Shards: 2, Driving: bench.Driving{Apps: 2}, Workload: small(ordinary + `
		watches: {count: 300, lifetime_s: 5}, duration_s: 5, faults: [
		{at_s: 0, do: bulk_txn, shard: 1, rows: 2100},
		{at_s: 0.5, do: primary_crash, shard: 0, promote_after_s: 0.5},
		{at_s: 1, do: node_kill, node: 1},
		{at_s: 2, do: range_move, shard: 1, share: 0.3, to_shard: 0}]`)})
	if result.Violations > 0 || result.Watches.WakeUps.Count == 0 || len(result.Record.Problems) > 0 {
		t.Errorf("got\n%s", result)
	}
}

func TestLookupsAndSnapshotsStayRightThroughFailoverBulkAndMove(t *testing.T) {
	handlers := strings.Replace(ordinary, "multi_share: 0.2", "multi_share: 0.2, chain_share: 0.1", 1)
	result := run(t, bench.Local{Shards: 2, LocalReads: runtime.GOOS == "linux", Driving: bench.Driving{Apps: 2}, Workload: small(handlers + `
		transactions: {groups: 20, zipf: 0.8, writes: 50, snapshots: 200, causal: 50},
		lookups: {key_share: 0.2, where_share: 0.3, order_share: 0.3, limit: 5}, duration_s: 6, faults: [
		{at_s: 0, do: bulk_txn, shard: 1, rows: 2100},
		{at_s: 0.5, do: primary_crash, shard: 0, promote_after_s: 0.5},
		{at_s: 2, do: range_move, shard: 1, share: 0.3, to_shard: 0},
		{at_s: 3, do: add_column, shards: [0, 1]}]`)})
	judged := slices.Collect(maps.Values(result.Findings.Lookups))
	exercised := len(judged) == 3 && slices.Min(judged) > 0 && slices.Max(result.Record.Origin[1].Surcharge) > 0
	snapshots := result.Record.Groups.Of(check.Snapshot)
	exercised = exercised && result.Record.Groups.Writes > 0 && snapshots.Calls > snapshots.Refused
	ran := slices.DeleteFunc(slices.Clone(result.Record.Faults), func(f report.FaultRun) bool { return f.Error != "" })
	complete := len(ran) == 4 && len(result.Record.Problems) == 0
	if result.Violations > 0 || !exercised || !complete {
		t.Errorf("got\n%s", result)
	}
}

func TestSessionsTravelBetweenApplications(t *testing.T) {
	handlers := strings.Replace(ordinary, "multi_share: 0.2", "multi_share: 0.2, chain_share: 0.3", 1)
	lag := small(handlers + "duration_s: 4, faults: [{at_s: 0, do: stream_delay, shards: [0], delay_s: 1, for_s: 4}]")
	result := run(t, bench.Local{Driving: bench.Driving{Apps: 3, Breakdown: true}, Workload: lag})
	if result.Latency["hit"].Count == 0 || result.Latency["miss"].Count == 0 || result.Periods[0].Bare.Count == 0 {
		t.Errorf("the breakdown lacks a part:\n%s", result)
	}
	if store := result.CPU.Store; failed(result) || result.Latency["chain"].Count == 0 || store.Probes == 0 || store.Fills == 0 {
		t.Errorf("got\n%s", result)
	}
}

func TestWritesThatAnAsynchronousFailoverLosesAreNoViolation(t *testing.T) {
	result := run(t, bench.Local{Store: rig.Store{Replicas: 1, Async: true}, Workload: small(ordinary + `duration_s: 9, faults: [
		{at_s: 0, do: replica_loss, shard: 0},
		{at_s: 0.7, do: primary_crash, shard: 0, promote_after_s: 0.3}]`)})
	if f := result.Findings; failed(result) || f.LostRows == 0 || f.ToldLost == 0 {
		t.Errorf("got\n%s", result)
	}
}

func TestApplicationsReadTheirNodesMemoryThroughItsLoss(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("local reads need Linux")
	}
	result := run(t, bench.Local{LocalReads: true, Driving: bench.Driving{Apps: 2},
		Workload: small(ordinary + "duration_s: 4, faults: [{at_s: 1, do: node_kill, node: 0, for_s: 1}]")})
	if failed(result) || result.Local == 0 || result.Local >= 1 {
		t.Errorf("got\n%s", result)
	}
}

func TestHostsAndGeneratorsThatNeverTalkMakeOneRun(t *testing.T) {
	checkApart(t, runApart(t, 0))
}

// A pause stands in for a machine that has no processor to spare.
func TestARunWhoseGeneratorIsPausedIsLateAndNoWorse(t *testing.T) {
	result := runApart(t, time.Second)
	if result.Pass || result.Verdict != report.Late {
		t.Errorf("the verdict is %s:\n%s", result.Verdict, result)
	}
	checkApart(t, result)
}

func checkApart(t *testing.T, result *report.Result) {
	t.Helper()
	// Calls count in the second in which they were due, however late they were sent.
	allAsked := result.ReadsPerSecond >= 900 && result.ReadsPerSecond <= 1100
	writes := result.Series[0].Writes
	if failed(result) || result.Findings.HandedOver == 0 || result.OriginPeak == 0 || !allAsked || writes[len(writes)-1] == 0 {
		t.Errorf("writes by second: %v\n%s", writes, result)
	}
	if result.Periods[0].Bare.Count == 0 {
		t.Error("no bare round trip was timed")
	}
	if result.Record.Run.Local && result.Local == 0 {
		t.Error("no generator read its node's memory")
	}
}

// runApart plays three hosts and two generators, of which one is paused for a stall in the middle.
func runApart(t *testing.T, stall time.Duration) *report.Result {
	const portsNeeded = 14
	base := 12000
	for !ports.AreFree("127.0.0.1", base, portsNeeded) {
		base += portsNeeded
	}
	var claims ports.Claims
	defer claims.Release()
	for port := base; port < base+portsNeeded; port++ {
		if _, err := claims.Exact("127.0.0.1", port); err != nil {
			t.Fatal(err)
		}
	}
	// The claims take the UDP ports of 127.0.0.1, and hosts need theirs for pings.
	path := filepath.Join(t.TempDir(), "cluster.yaml")
	text := fmt.Appendf(nil, `{etcd: a, nodes: [a, b], shards: [[a, b, c]], port_base: %d,
		addresses: {a: 127.0.0.2, b: 127.0.0.2, c: 127.0.0.2}}`, base)
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	shared := part{Cluster: path, Binary: binary.Path(t), Workload: small(ordinary + `duration_s: 6, faults: [
		{at_s: 0, do: primary_crash, shard: 0, promote_after_s: 0.5, for_s: 1},
		{at_s: 2, do: node_kill, node: 1, for_s: 1},
		{at_s: 2, do: add_column, shards: [0]},
		{at_s: 3, do: replay_lag, shards: [0], delay_s: 0.2, for_s: 1},
		{at_s: 3, do: stream_delay, shards: [0], delay_s: 3, for_s: 3},
		{at_s: 5, do: decode_stall, shards: [0], for_s: 0.5}]`)}
	shared.Start = time.Now().Add(20 * time.Second)

	parts := slices.Repeat([]part{shared}, 5)
	parts[0].Host, parts[1].Host, parts[2].Host, parts[4].Generator = "a", "b", "c", 1
	parts[4].stall = stall
	records := make([]*report.Record, len(parts))
	group, ctx := errgroup.WithContext(t.Context())
	for i, p := range parts {
		p.Dir = t.TempDir()
		group.Go(func() (err error) {
			records[i], err = p.run(ctx)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	whole, err := report.Merge(records)
	if err != nil {
		t.Fatal(err)
	}
	result, err := report.Judge(whole)
	if err != nil {
		t.Fatal(err)
	}
	failIfSwamped(t, result)
	return result
}
