package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/lab/bench/report"
)

// p99Limit is the latency, in milliseconds, within which throughput counts.
const p99Limit = 5

func tableCommand() *cobra.Command {
	return &cobra.Command{
		Use: "table JSON...", Short: "Print the tables of earlier runs", Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error { return printTables(cmd.OutOrStdout(), files) },
	}
}

// runs are outcomes that have something in common.
type runs []*outcome

func load(files []string) (all runs, err error) {
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		o := new(outcome)
		if err := json.Unmarshal(text, o); err != nil || o.System == "" || o.Record == nil {
			return nil, fmt.Errorf("read %s: %w", file, cmp.Or(err, errors.New("compare did not write it")))
		}
		all = append(all, o)
	}
	return all, nil
}

// by groups the runs, in order of first appearance.
func (r runs) by(key func(*outcome) string) (groups []runs) {
	for _, o := range r {
		if i := slices.IndexFunc(groups, func(g runs) bool { return key(g[0]) == key(o) }); i >= 0 {
			groups[i] = append(groups[i], o)
		} else {
			groups = append(groups, runs{o})
		}
	}
	return groups
}

func (r runs) byWorkload() []runs {
	return r.by(func(o *outcome) string { return fmt.Sprint(o.Record.Run.Scale, o.Record.Run.Workload) })
}

func (r runs) bySystem() []runs { return r.by(func(o *outcome) string { return o.System }) }

type figure func(*outcome) float64

func (r runs) sorted(f figure) runs {
	return slices.SortedFunc(slices.Values(r), func(a, b *outcome) int { return cmp.Compare(f(a), f(b)) })
}

func (r runs) median(f figure) float64 {
	sorted := r.sorted(f)
	return (f(sorted[(len(r)-1)/2]) + f(sorted[len(r)/2])) / 2
}

// spread returns the median, and the range where the runs differ.
func (r runs) spread(format string, f figure) string {
	sorted := r.sorted(f)
	least, most := fmt.Sprintf(format, f(sorted[0])), fmt.Sprintf(format, f(sorted[len(r)-1]))
	if least == most {
		return least
	}
	return fmt.Sprintf(format+" (%s to %s)", r.median(f), least, most)
}

func seconds(o *outcome) float64    { return float64(len(o.Series[0].Asked) + o.Series[0].From) }
func nodeCores(o *outcome) float64  { return o.CPU.Nodes / seconds(o) }
func benchCores(o *outcome) float64 { return o.CPU.Bench / seconds(o) }
func p50(o *outcome) float64        { return millis(o.P50) }
func p99(o *outcome) float64        { return millis(o.P99) }

// millis is infinite where a percentile falls among the reads that got no answer.
func millis(m report.Millis) float64 {
	if m >= report.Infinite {
		return math.Inf(1)
	}
	return float64(m)
}

// fellBehind reports whether the generator or the store failed to produce the load, which voids a run.
func fellBehind(o *outcome) bool {
	return slices.ContainsFunc(o.Failures, func(failure string) bool { return strings.Contains(failure, "could not keep up") })
}

func storeCores(o *outcome) float64 {
	return (o.CPU.Store.Probes + o.CPU.Store.Decoding + o.CPU.Store.Fills) / seconds(o)
}

func writerCores(o *outcome) float64 { return o.CPU.Store.Writers / seconds(o) }

// perCore is thousands of reads a second for each core of the parts.
func perCore(parts ...figure) figure {
	return func(o *outcome) float64 {
		cores := 0.0
		for _, part := range parts {
			cores += part(o)
		}
		return o.ReadsPerSecond * (1 - o.Refused) / cores / 1000
	}
}

type column struct {
	title, format string
	figure        figure
}

func printTables(out io.Writer, files []string) error {
	all, err := load(files)
	for _, same := range all.byWorkload() {
		printTable(out, same)
	}
	return err
}

func loopMicros(o *outcome) float64 { return o.LoopMicros }

// nullCores returns what the bench alone took, by the name of each null that ran.
func nullCores(groups []runs) map[string]float64 {
	cores := map[string]float64{}
	for _, g := range groups {
		if isNull(g[0].System) {
			cores[g[0].System] = g.median(benchCores)
		}
	}
	return cores
}

func printTable(out io.Writer, all runs) {
	first, groups := all[0], all.bySystem()
	fmt.Fprintf(out, "\n%s at scale %g: %.0f reads/s for %g s; medians, with ranges\n\n", first.Name, first.Record.Run.Scale, first.ReadsPerSecond, seconds(first))
	columns := []column{
		{"Violations", "%.0f", func(o *outcome) float64 { return float64(o.Violations) }},
		{"Absorbed, %", "%.2f", func(o *outcome) float64 { return 100 * o.Absorbed }},
		{"Read from a node's memory, %", "%.2f", func(o *outcome) float64 { return 100 * o.Local }},
		{"Refused, %", "%.2f", func(o *outcome) float64 { return 100 * o.Refused }},
		{"p50, ms", "%.2f", p50},
		{"p99, ms", "%.2f", p99},
		{"Servers and stream, cores", "%.2f", nodeCores},
		{"Client and bench, cores", "%.2f", benchCores},
		{"PostgreSQL's probes, cores", "%.2f", func(o *outcome) float64 { return o.CPU.Store.Probes / seconds(o) }},
		{"PostgreSQL's decoding, cores", "%.2f", func(o *outcome) float64 { return o.CPU.Store.Decoding / seconds(o) }},
		{"PostgreSQL's fills, cores", "%.2f", func(o *outcome) float64 { return o.CPU.Store.Fills / seconds(o) }},
		{"PostgreSQL's writers, cores", "%.2f", writerCores},
	}
	if chain := report.Chain.String(); first.Latency[chain].Count > 0 {
		columns = append(columns, column{"A handler's p50, ms", "%.2f", func(o *outcome) float64 { return millis(o.Latency[chain].P50) }},
			column{"A handler's p99, ms", "%.2f", func(o *outcome) float64 { return millis(o.Latency[chain].P99) }})
	}
	for i, f := range first.Faults {
		columns = append(columns, column{fmt.Sprintf("lost_s, %s at %g s", f.Do, f.At), "%.3f", func(o *outcome) float64 { return o.Faults[i].Lost }})
	}
	var rates []column
	if i := slices.IndexFunc(groups, func(g runs) bool { return g[0].System == null }); i >= 0 {
		alone := groups[i]
		own, plain := nullCores(groups), alone.median(writerCores)
		withGoroutines := func(o *outcome) float64 { return max(0, benchCores(o)-own[null]) }
		library := func(o *outcome) float64 { return max(0, benchCores(o)-cmp.Or(own[nullFor(o.System)], own[null])) }
		tokens := func(o *outcome) float64 { return max(0, writerCores(o)-plain) }
		if alone.median(loopMicros) > 0 {
			defer fmt.Fprintf(out, "1,000 goroutines that only park, are woken in batches and check a new row took %s µs a read.\n", alone.spread("%.2f", loopMicros))
		}
		for _, g := range slices.Backward(groups) {
			if isNull(g[0].System) {
				defer fmt.Fprintf(out, "The bench alone (%s) took %s cores. The client library's share is what the process took beyond that.\n", g[0].System, g.spread("%.2f", benchCores))
			}
		}
		columns = append(columns, column{"Client library, cores", "%.2f", library})
		rates = append(rates, column{"k reads/s per core of library, servers and stream", "%.1f", perCore(library, nodeCores)},
			column{"k reads/s per core, with probes, decoding and fills", "%.1f", perCore(library, nodeCores, storeCores)},
			column{"k reads/s per core, with triggers and tokens too", "%.1f", perCore(library, nodeCores, storeCores, tokens)})
		if len(own) > 1 {
			columns = append(columns, column{"Client library and callers' goroutines, cores", "%.2f", withGoroutines})
			rates = append(rates, column{"k reads/s per core of library, servers, stream and callers' goroutines", "%.1f", perCore(withGoroutines, nodeCores)})
		}
		groups = slices.DeleteFunc(groups, func(g runs) bool { return isNull(g[0].System) })
	}
	if len(first.Faults) == 0 {
		rates = append(rates, column{"k reads/s per core, bench included", "%.1f", perCore(benchCores, nodeCores)})
	}
	columns = append(columns, rates...)
	if slices.ContainsFunc(all, func(o *outcome) bool { return o.LoopMicros > 0 }) {
		columns = append(columns, column{"Client µs a read, 1,000 goroutines", "%.2f", loopMicros},
			column{"Million reads/s, 1,000 goroutines", "%.2f", func(o *outcome) float64 { return o.LoopPerSecond / 1e6 }})
	}

	row := func(title string, cell func(runs) string) {
		for _, g := range groups {
			title += " | " + cell(g)
		}
		fmt.Fprintf(out, "| %s |\n", title)
	}
	row("", func(g runs) string { return g[0].System })
	row("---", func(runs) string { return "---" })
	row("Runs", func(g runs) string { return fmt.Sprint(len(g)) })
	row("Runs in which the machine fell behind", func(g runs) string {
		return fmt.Sprint(len(g) - len(slices.DeleteFunc(slices.Clone(g), fellBehind)))
	})
	for _, c := range columns {
		row(c.title, func(g runs) string { return g.spread(c.format, c.figure) })
	}
	fmt.Fprintln(out)
	for _, c := range rates {
		printRatio(out, groups, c)
	}
}

// best returns the baseline, or the Freshet, with the highest figure. One that keeps the latency
// limit beats any that does not.
func best(groups []runs, baseline bool, f figure) runs {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g runs) bool { return isBaseline(g[0].System) != baseline })
	if slices.ContainsFunc(groups, runs.inTime) {
		groups = slices.DeleteFunc(groups, func(g runs) bool { return !g.inTime() })
	}
	if len(groups) == 0 {
		return nil
	}
	return slices.MaxFunc(groups, func(a, b runs) int { return cmp.Compare(a.median(f), b.median(f)) })
}

func (r runs) inTime() bool { return r.median(p99) <= p99Limit }

func printRatio(out io.Writer, groups []runs, c column) {
	ours, theirs := best(groups, false, c.figure), best(groups, true, c.figure)
	if ours == nil || theirs == nil {
		return
	}
	fmt.Fprintf(out, "%s / %s = %.2f in %s\n", ours[0].System, theirs[0].System, ours.median(c.figure)/theirs.median(c.figure), strings.TrimPrefix(c.title, "k "))
	for _, g := range []runs{ours, theirs} {
		if !g.inTime() {
			fmt.Fprintf(out, "  but the p99 of %s is over %d ms\n", g[0].System, p99Limit)
		}
	}
}
