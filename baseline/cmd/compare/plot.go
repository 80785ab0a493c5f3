package main

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/lab/bench/report"
)

const (
	plotWidth, panelHeight = 720, 230
	// The margins of a panel hold its title, its legend and its axes.
	left, right, top, bottom = 52, 16, 66, 36

	blue, orange = "#0072b2", "#d55e00"
)

func plotCommand() *cobra.Command {
	return &cobra.Command{
		Use: "plot JSON...", Args: cobra.MinimumNArgs(2),
		Short: "Print an SVG of the late or refused reads in each workload with faults, for Freshet and the better baseline",
		RunE: func(cmd *cobra.Command, files []string) error {
			all, err := load(files)
			if err != nil {
				return err
			}
			return plot(cmd.OutOrStdout(), all)
		},
	}
}

func totalLost(o *outcome) (lost float64) {
	for _, f := range o.Faults {
		lost += f.Lost
	}
	return lost
}

// typical returns the median run of the baseline, or the Freshet, that loses least.
func typical(groups []runs, baseline bool) (least *outcome) {
	for _, g := range groups {
		if o := g.sorted(totalLost)[len(g)/2]; isBaseline(o.System) == baseline && (least == nil || totalLost(o) < totalLost(least)) {
			least = o
		}
	}
	return least
}

// latePercent has a value for each second after warm-up, over the shards that a fault affects.
func latePercent(o *outcome) []float64 {
	late, asked := make([]float64, int(seconds(o))), make([]float64, int(seconds(o)))
	for _, s := range o.Series {
		if slices.ContainsFunc(o.Faults, func(f report.FaultCost) bool { return slices.Contains(f.Affected(len(o.Series)), s.Shard) }) {
			for i := range late {
				late[i] += float64(s.Late[i-s.From])
				asked[i] += float64(s.Asked[i-s.From])
			}
		}
	}
	for i := range late {
		late[i] *= 100 / max(1, asked[i])
	}
	return late
}

func plot(out io.Writer, all runs) error {
	var body strings.Builder
	height := 0
	for _, same := range all.byWorkload() {
		ours, theirs := typical(same.bySystem(), false), typical(same.bySystem(), true)
		if len(same[0].Faults) > 0 && ours != nil && theirs != nil {
			fmt.Fprintf(&body, "<g transform='translate(0 %d)'>\n%s</g>\n", height, panel(ours, theirs))
			height += panelHeight
		}
	}
	if height == 0 {
		return errors.New("give runs of Freshet and of a baseline on the same workload with faults")
	}
	return writeSVG(out, height, body.String())
}

func writeSVG(out io.Writer, height int, body string) error {
	_, err := fmt.Fprintf(out, "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12' fill='#333'>\n"+
		"<rect width='100%%' height='100%%' fill='white'/>\n%s</svg>\n", plotWidth, height, body)
	return err
}

func writeText(out io.Writer, x, y float64, attributes, content string) {
	fmt.Fprintf(out, "<text x='%.1f' y='%.1f' %s>%s</text>\n", x, y, attributes, html.EscapeString(content))
}

// roundUp returns the first of 1, 2, 5, 10, 20... that is at least x.
func roundUp(x float64) float64 {
	power := math.Pow(10, math.Floor(math.Log10(max(1, x))))
	steps := []float64{power, 2 * power, 5 * power, 10 * power}
	i, _ := slices.BinarySearchFunc(steps, x, cmp.Compare)
	return steps[i]
}

func panel(ours, theirs *outcome) string {
	var b strings.Builder
	text := func(x, y float64, attributes, content string) { writeText(&b, x, y, attributes, content) }
	peak := roundUp(slices.Max(slices.Concat(latePercent(ours), latePercent(theirs))))
	x := func(second float64) float64 { return left + second/seconds(ours)*(plotWidth-left-right) }
	y := func(percent float64) float64 { return panelHeight - bottom - percent/peak*(panelHeight-top-bottom) }

	text(left, 20, "font-size='14' font-weight='bold'", fmt.Sprintf("%s: reads of the affected shards refused, or later than %v", ours.Name, report.OnTime))
	for _, percent := range []float64{0, peak / 2, peak} {
		fmt.Fprintf(&b, "<path d='M%d %.1fH%d' stroke='#ddd'/>\n", left, y(percent), plotWidth-right)
		text(left-6, y(percent)+4, "text-anchor='end'", fmt.Sprintf("%g%%", percent))
	}
	for second := 0.0; second <= seconds(ours); second += roundUp(seconds(ours) / 8) {
		text(x(second), y(0)+18, "text-anchor='middle'", fmt.Sprintf("%g s", second))
	}
	for _, f := range ours.Faults {
		at := x(float64(f.At))
		fmt.Fprintf(&b, "<path d='M%.1f %dV%.1f' stroke='#888' stroke-dasharray='3'/>\n", at, top-16, y(0))
		text(at+4, top-6, "", f.String())
	}
	for i, o := range []*outcome{theirs, ours} {
		colour := []string{orange, blue}[i]
		fmt.Fprintf(&b, "<path fill='none' stroke='%s' stroke-width='2' d='M%d %.1f", colour, left, y(0))
		for second, percent := range latePercent(o) {
			fmt.Fprintf(&b, "V%.1fH%.1f", y(percent), x(float64(second+1)))
		}
		b.WriteString("'/>\n")
		text(left+float64(1-i)*plotWidth*0.42, 39, "fill='"+colour+"'", fmt.Sprintf("%s: %.3f s lost, %d violations", o.System, totalLost(o), o.Violations))
	}
	return b.String()
}
