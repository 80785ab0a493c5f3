package main

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/workload"
)

// second returns a run of one second and 100,000 reads.
func second(system string, nodes, bench float64, p99 report.Millis) *outcome {
	return &outcome{System: system, Result: report.Result{
		Name: "a<b", Record: &report.Record{}, ReadsPerSecond: 100_000, P99: p99, CPU: report.CPU{Nodes: nodes, Bench: bench},
		Series: []report.Series{{From: -1, Asked: []int64{100, 100}, Late: []int64{100, 30}}},
	}}
}

func TestRatioIsToTheBestBaselineWithinTheLatencyLimit(t *testing.T) {
	var out strings.Builder
	printTable(&out, runs{
		second(null, 0, 1, 0), second("freshet", 0.5, 1.5, 2),
		second("valkey@8ms", 0.5, 1, 9), second("valkey", 1, 3, 4), second("memcached", 2, 3, 4),
	})
	for _, want := range []string{
		"freshet / valkey = 2.00 in reads/s per core, bench included\n",
		"freshet / valkey = 3.00 in reads/s per core of library, servers and stream\n",
		"| Client library, cores | 0.50 | 0.00 | 2.00 | 2.00 |\n",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in %s", want, &out)
		}
	}
}

func TestEveryBlockingClientIsSetAgainstTheBlockingNull(t *testing.T) {
	var out strings.Builder
	printTable(&out, runs{
		second(null, 0, 1, 0), second("null-blocking", 0, 2, 0), second("freshet", 1, 1.5, 2),
		second("freshet-blocking", 1, 2.75, 2), second("valkey-blocking@2ms", 1, 4, 4), second("rueidis", 1, 5, 4),
	})
	for _, want := range []string{
		"| Client library, cores | 0.50 | 0.75 | 2.00 | 3.00 |\n",
		"| Client library and callers' goroutines, cores | 0.50 | 1.75 | 3.00 | 4.00 |\n",
	} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("%q is not in %s", want, &out)
		}
	}
}

func TestPlotShowsTheBaselineThatLosesLeastAfterWarmUp(t *testing.T) {
	var all runs
	for system, lost := range map[string]float64{"freshet": 0.1, "valkey": 2, "memcached": 1} {
		o := second(system, 1, 1, 1)
		o.Faults = []report.FaultCost{{Fault: workload.Fault{Do: workload.NodeKill}, Lost: lost}}
		all = append(all, o)
	}
	var out strings.Builder
	if err := plot(&out, all); err != nil {
		t.Fatal(err)
	}
	svg := out.String()
	if err := xml.Unmarshal([]byte(svg), new(struct{})); err != nil {
		t.Error(err)
	}
	if !strings.Contains(svg, "memcached: 1.000 s lost") || strings.Contains(svg, "valkey") || !strings.Contains(svg, ">50%<") {
		t.Errorf("want memcached alone beside Freshet, on an axis up to 50%%: %s", svg)
	}
}
