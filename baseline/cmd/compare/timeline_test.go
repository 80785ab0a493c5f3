package main

import (
	"encoding/xml"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/bench/report"
	"github.com/freshet/freshet/internal/lab/workload"
)

func TestTimelineShowsTheWorstShardOfEachSecond(t *testing.T) {
	run := &report.Result{OriginLimit: 100, Faults: []report.FaultCost{{Fault: workload.Fault{Do: workload.NodeKill}}}, Series: []report.Series{
		{From: -1, Asked: []int64{10, 10}, Late: []int64{5, 0}, Origin: []int64{100, 0}},
		{From: -1, Asked: []int64{10, 0}, Late: []int64{1, 0}, Origin: []int64{10, 50}},
	}}
	var out strings.Builder
	if err := drawTimeline(&out, run); err != nil {
		t.Fatal(err)
	}
	svg := out.String()
	if err := xml.Unmarshal([]byte(svg), new(struct{})); err != nil {
		t.Error(err)
	}
	for what, path := range map[string]string{
		"origin reads at the limit, then at half": "M52 184.0V88.0H378.0V136.0H704.0",
		"half of the reads late, then none":       "M52 314.0V266.0H378.0V314.0H704.0",
		"the fault at the warm-up's end":          "M378.0 34V314",
	} {
		if !strings.Contains(svg, path) {
			t.Errorf("want %s (%s): %s", what, path, svg)
		}
	}
	if drawTimeline(&out, new(report.Result)) == nil {
		t.Error("an empty result was drawn")
	}
}
