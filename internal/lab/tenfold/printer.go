//go:build linux

package main

import (
	"fmt"
	"io"
)

// printer writes a line for each stage, and then what the stages' differences say.
type printer struct {
	to io.Writer
	// first has the first result of each kind of stage.
	first map[string]*result
}

const lineFormat = "%-8s %6v %6v %8v %9v %6v %9v %9v %7v %7v %9v %9v %8v %8v %8v %7v %5v %5v %5v %7v %7v %6v\n"

func newPrinter(to io.Writer) *printer {
	fmt.Fprintf(to, lineFormat, "stage", "cores", "spun", "horizon", "changes/s", "bare", "fills/s", "reads/s", "hit-p50", "hit-p99", "clear-p90", "clear-p99", "wait-p50", "late-p99",
		"absorbed", "refused", "wrong", "drops", "GC/s", "heap-MB", "RSS-MB", "hollow")
	return &printer{to: to, first: map[string]*result{}}
}

func (p *printer) add(s stage, r result) {
	if p.first[s.name] == nil {
		p.first[s.name] = &r
	}
	fixed := func(digits int, value float64) string { return fmt.Sprintf("%.*f", digits, value) }
	absorbed := "-"
	if r.answered > 0 {
		absorbed = fixed(2, 100*float64(r.answered-min(r.waited, r.counts[fillsUsed]))/float64(r.answered+r.refused)) + "%"
	}
	fmt.Fprintf(p.to, lineFormat, s.name, fixed(2, r.cores), fixed(2, r.rate(spun)/1e9), fmt.Sprint(r.oldest.Milliseconds(), "ms"),
		fixed(0, r.rate(changesTaken)), fixed(0, r.rate(keysTaken)), fixed(0, r.rate(resultsTaken)), fixed(0, float64(r.answered)/r.seconds),
		r.hits.ValueAtQuantile(50), r.hits.ValueAtQuantile(99), r.clearHits.ValueAtQuantile(90), r.clearHits.ValueAtQuantile(99),
		r.waits.ValueAtQuantile(50), r.late.ValueAtQuantile(99),
		absorbed, r.refused, r.wrong, r.counts[drops], fixed(1, r.rate(collections)), r.counts[heapBytes]>>20, r.residentBytes>>20, fixed(1, r.hollowCores))
}

func (p *printer) end() {
	fmt.Fprintln(p.to, "Latencies are in µs, and include how late the clients sent. The clear ones are of hits whose client was not held up.")
	fmt.Fprintln(p.to, "Spun cores stand for talking to PostgreSQL, and bare changes came without their rows.")
	p.difference("a change", "idle", "changes", func(r *result) float64 { return r.rate(changesTaken) })
	p.difference("a fill received", "changes", "misses", func(r *result) float64 { return r.rate(resultsTaken) })
	p.difference("a read", "misses", "reads", func(r *result) float64 { return float64(r.answered) / r.seconds })
	if r := p.first["misses"]; r != nil {
		fmt.Fprintf(p.to, "The whole node's keepers read the origin %.0f times a second.\n", r.rate(fillsMade))
	}
}

// difference prints all that one stage costs beyond another, for each of the things that it adds.
func (p *printer) difference(thing, without, with string, rate func(*result) float64) {
	before, after := p.first[without], p.first[with]
	if before == nil || after == nil || rate(after) <= rate(before) {
		return
	}
	unspun := func(r *result) float64 { return r.cores - r.rate(spun)/1e9 }
	fmt.Fprintf(p.to, "%.2f µs for %s\n", 1e6*(unspun(after)-unspun(before))/(rate(after)-rate(before)), thing)
}
