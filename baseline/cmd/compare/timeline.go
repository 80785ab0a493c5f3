package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/freshet/freshet/internal/lab/bench/report"
)

const (
	// A timeline has a heading, two strips and an axis of time.
	headingHeight, stripHeight, axisHeight = 54, 130, 26
	// stripTitleHeight is the part of a strip above its scale.
	stripTitleHeight = 34
)

func timelineCommand() *cobra.Command {
	return &cobra.Command{
		Use: "timeline JSON", Args: cobra.ExactArgs(1),
		Short: "Print an SVG of one run, also of freshet bench: its origin reads and its late reads, from the cold start through its faults",
		RunE: func(cmd *cobra.Command, files []string) error {
			text, err := os.ReadFile(files[0])
			if err != nil {
				return err
			}
			var run report.Result
			if err := json.Unmarshal(text, &run); err != nil {
				return fmt.Errorf("read %s: %w", files[0], err)
			}
			return drawTimeline(cmd.OutOrStdout(), &run)
		},
	}
}

// A timeline draws the seconds of a run from its warm-up's first.
type timeline struct {
	strings.Builder
	run     *report.Result
	seconds int
}

func drawTimeline(out io.Writer, run *report.Result) error {
	if len(run.Series) == 0 || len(run.Series[0].Asked) == 0 {
		return errors.New("give the JSON of a run")
	}
	t := &timeline{run: run, seconds: len(run.Series[0].Asked)}
	const height = headingHeight + 2*stripHeight + axisHeight
	writeText(t, left, 20, "font-size='14' font-weight='bold'", fmt.Sprintf("%s: %.0f thousand reads a second, %d violations", run.Name, run.ReadsPerSecond/1000, run.Violations))
	t.mark(0, "cold start")
	for _, f := range run.Faults {
		t.mark(float64(f.At)-float64(run.Series[0].From), strings.ReplaceAll(string(f.Do), "_", " "))
	}
	for second := 0.0; second < float64(t.seconds); second += roundUp(float64(t.seconds) / 8) {
		writeText(t, t.x(second), height-8, "text-anchor='middle'", fmt.Sprintf("%g s", second))
	}
	t.strip(headingHeight, fmt.Sprintf("Keys a second read from the busiest shard, whose limit is %d", run.OriginLimit), float64(run.OriginLimit), "", blue,
		func(s report.Series, i int) float64 { return float64(s.Origin[i]) })
	t.strip(headingHeight+stripHeight, fmt.Sprintf("Reads of the worst shard that were refused, or later than %v", report.OnTime), 100, "%", orange,
		func(s report.Series, i int) float64 { return 100 * float64(s.Late[i]) / float64(max(1, s.Asked[i])) })
	return writeSVG(out, height, t.String())
}

func (t *timeline) x(second float64) float64 {
	return left + second/float64(t.seconds)*(plotWidth-left-right)
}

// mark names an event, with a line through both strips.
func (t *timeline) mark(second float64, name string) {
	fmt.Fprintf(t, "<path d='M%.1f %dV%d' stroke='#888' stroke-dasharray='3'/>\n", t.x(second), headingHeight-20, headingHeight+2*stripHeight)
	writeText(t, t.x(second)+4, headingHeight-8, "", name)
}

// strip draws, for each second, the highest value of any shard. A value over the scale's peak sticks out above it.
func (t *timeline) strip(from float64, title string, peak float64, unit, colour string, value func(s report.Series, second int) float64) {
	y := func(v float64) float64 { return from + stripHeight - v/peak*(stripHeight-stripTitleHeight) }
	writeText(t, left+4, from+stripTitleHeight-10, "font-weight='bold' stroke='white' stroke-width='4' paint-order='stroke' fill='"+colour+"'", title)
	for _, v := range []float64{0, peak / 2, peak} {
		fmt.Fprintf(t, "<path d='M%d %.1fH%d' stroke='#ddd'/>\n", left, y(v), plotWidth-right)
		writeText(t, left-6, y(v)+4, "text-anchor='end'", fmt.Sprintf("%g%s", v, unit))
	}
	fmt.Fprintf(t, "<path fill='%s' fill-opacity='0.2' stroke='%[1]s' stroke-width='1.5' d='M%d %.1f", colour, left, y(0))
	for second := range t.seconds {
		highest := 0.0
		for _, s := range t.run.Series {
			highest = max(highest, value(s, second))
		}
		fmt.Fprintf(t, "V%.1fH%.1f", y(highest), t.x(float64(second+1)))
	}
	fmt.Fprintf(t, "V%.1f'/>\n", y(0))
}
