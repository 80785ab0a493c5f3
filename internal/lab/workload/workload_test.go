package workload_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/workload"
)

const minimal = `name: minimal
seed: 1
warmup_s: 1
duration_s: 600
min_shards: 1
min_nodes: 1
origin_limit: 100
cache_mb: 10
data: {active: 100, cold: 100, absent: 10, row_bytes: [{share: 1, min: 1, max: 9}]}
reads: {rate: 1000, zipf: 1}
writes: {rate: 10, zipf: 1}
sessions: {count: 10, token_share: 0.5}
`

func parse(t *testing.T, text string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestEveryShippedWorkloadFitsItsSmallestCluster(t *testing.T) {
	files := 0
	err := filepath.WalkDir("../../../workloads", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".yaml" {
			return err
		}
		files++
		w, err := workload.Load(path)
		if err != nil {
			return err
		}
		return w.Fits(w.MinShards, w.MinNodes)
	})
	if err != nil || files == 0 {
		t.Fatalf("after %d files: %v", files, err)
	}
}

func TestDefaultsAreFilledIn(t *testing.T) {
	w := parse(t, minimal+"phases: [{at_s: 1}]\nfaults:")
	if w.TimeoutMS != 1000 || w.Data.Churn != workload.ChurnRandom || w.Writes.BodyShare != 1 || w.Phases[0].ReadsX != 1 || w.Phases[0].WritesX != 1 {
		t.Fatalf("got %+v", w)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for text, want := range map[string]string{
		"":                                 "is empty",
		"# Only a comment.\n":              "is empty",
		"```yaml\n" + minimal:              "line 1 is a Markdown fence",
		minimal + "phases:\n\t- {at_s: 1}": "line 14 is indented with a tab",
		strings.Replace(minimal, "duration_s: 600", "duration_s: 0", 1): "duration_s",
		minimal + "colour: red":                                                           `line 13: a workload has no key "colour"`,
		strings.Replace(minimal, "rate: 1000, ", "", 1):                                   "line 10: reads needs rate",
		strings.Replace(minimal, "0.5", "1.5", 1):                                         "line 12: token_share is 1.5; a share is 0 to 1",
		strings.Replace(minimal, "1000", "-1", 1):                                         "line 10: rate is -1",
		strings.Replace(minimal, "1000", ".nan", 1):                                       "line 10: rate is .nan",
		strings.Replace(minimal, "share: 1,", "share: 0.5,", 1):                           "add up to 0.5",
		strings.Replace(minimal, "1000,", "1000, multi_share: 0.1,", 1):                   "needs multi_size",
		minimal + "faults: [{at_s: 1, do: meteor}]":                                       `do is "meteor"`,
		minimal + "faults: [{at_s: 1, do: primary_crash, shard: 0}]":                      "needs promote_after_s",
		minimal + "faults: [{at_s: 1, do: switchover, shard: 0, for_s: 1}]":               `switchover has no key "for_s"`,
		minimal + "faults: [{at_s: 1, do: node_kill, node: hottest}]":                     "needs shard",
		minimal + "faults: [{at_s: 1.5, do: switchover, shard: 1.9}]":                     "shard is 1.9; it must be a whole number",
		minimal + "faults: [{at_s: 010, do: node_add}]":                                   "at_s is 010; write it without",
		strings.Replace(minimal, "1000,", "1000, multi_size: [2, 2.5],", 1):               "multi_size is 2.5",
		minimal + "faults: [{do: node_add}]":                                              "needs at_s",
		minimal + "faults: [{at_s: 1, do: node_pause, node: 0, for_s: 0}]":                "for_s is 0",
		minimal + "faults: [{at_s: 600, do: node_add}]":                                   "after the end",
		minimal + "faults: [{at_s: 1, do: node_partition, node: 0, for_s: 1, from: [x]}]": `from has "x"`,
		minimal + "expect: [{min_absorbed: , p99_ms: 1}]":                                 "line 13: min_absorbed has an empty value",
		minimal + "expect: [{shards: [0, ~]}]":                                            "line 13: shards has an empty value",
		minimal + "expect: [{p99_ms: '5'}]":                                               `line 13: p99_ms is "5"; it must be a number, with no quotes`,
		minimal + "expect: [{p99_ms: 5ms}]":                                               `line 13: p99_ms is "5ms"; it must be a number`,
		minimal + "expect: [{p99_ms: &n 5, max_refused: *n}]":                             "max_refused is 5; a share is 0 to 1",
		minimal + "faults: [{at_s: '1', do: node_add}]":                                   `line 13: at_s is "1"; it must be a number`,
		minimal + "faults: [{at_s: 1, do: node_kill, node: first}]":                       "give a number from 0, or hottest",
		minimal + "expect: [{from_s: 700}]":                                               "not a window",
		minimal + "random_faults: {mean_gap_s: 1, kinds: [meteor]}":                       "not a fault",
	} {
		if _, err := workload.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func TestAFaultMustFitTheCluster(t *testing.T) {
	w := parse(t, minimal+"faults: [{at_s: 2, do: node_kill, node: 2}, {at_s: 1, do: node_add}, {at_s: 3, do: switchover, shard: 1}]")
	if err := w.Fits(2, 2); err != nil {
		t.Errorf("an added node does not count: %v", err)
	}
	if w.Fits(1, 2) == nil || w.Fits(2, 1) == nil {
		t.Error("a missing shard or node was accepted")
	}
}

func TestPromotionAtOnceIsNotTheSameAsNone(t *testing.T) {
	atOnce, err1 := workload.ParseFault("{do: primary_pause, shard: 0, for_s: 2, promote_after_s: 0}")
	none, err2 := workload.ParseFault("{do: primary_pause, shard: 0, for_s: 2}")
	if err1 != nil || err2 != nil || atOnce.PromoteAfter == nil || none.PromoteAfter != nil {
		t.Fatalf("got %+v (%v) and %+v (%v)", atOnce, err1, none, err2)
	}
}

func TestScalingTouchesOnlyScaledValuesOfACopy(t *testing.T) {
	text := minimal + "phases: [{at_s: 1, hot_reads: 50, reads_x: 2}]\nfaults: [{at_s: 1, do: bulk_txn, shard: 0, rows: 3}]"
	w := parse(t, text)
	s := w.Scaled(0.1)
	if s.Reads.Rate != 100 || s.Data.Active != 10 || s.Phases[0].HotReads != 5 || s.Phases[0].ReadsX != 2 || s.Faults[0].Rows != 1 || s.Duration != 600 {
		t.Errorf("got %+v", s)
	}
	if !reflect.DeepEqual(w, parse(t, text)) {
		t.Error("the original changed")
	}
}

func TestRandomFaultsRepeatAndOverlapButSpareABrokenShard(t *testing.T) {
	w := parse(t, minimal+"random_faults: {mean_gap_s: 1}")
	faults := w.Timetable(4, 4)
	if !reflect.DeepEqual(faults, w.Timetable(4, 4)) {
		t.Fatal("two timetables differ")
	}
	kinds, overlaps, brokenUntil := map[workload.Kind]bool{}, 0, map[int]workload.Seconds{}
	for i, f := range faults {
		kinds[f.Do] = true
		if i > 0 && faults[i-1].At+faults[i-1].For > f.At {
			overlaps++
		}
		if f.At+f.For > w.Duration-w.RandomFaults.Calm {
			t.Errorf("%s runs into the calm end", f)
		}
		if !f.OnTier() && len(f.Shards) == 0 && f.Do != workload.RangeMove {
			if f.At < brokenUntil[f.Shard] {
				t.Errorf("%s at %g s strikes a shard that is still broken", f, f.At)
			}
			brokenUntil[f.Shard] = f.At + f.For
		}
	}
	if len(kinds) < 15 || overlaps == 0 {
		t.Errorf("%d faults of %d kinds, with %d overlaps", len(faults), len(kinds), overlaps)
	}
}

func TestSetReplacesOneKeyAndChecksIt(t *testing.T) {
	text, err := os.ReadFile("../../../workloads/tramline.yaml")
	if err != nil {
		t.Fatal(err)
	}
	changed, err := workload.Set(text, "cache_mb", 1024.5)
	if err != nil {
		t.Fatal(err)
	}
	got, _ := workload.Parse(changed)
	want, _ := workload.Parse(text)
	if want.CacheMB = 1024.5; !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v", got)
	}
	if _, err := workload.Set(text, "cache_mb", -1); err == nil {
		t.Error("a negative size was accepted")
	}
}
