// Package check judges a record against the promises. It needs no cluster, and excuses nothing
// because of a fault. It compares only times from one clock.
package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/test/audit/history"
)

// Rule names a promise.
type Rule string

// The rules. README.md explains each.
const (
	ReadYourWrites Rule = "read-your-writes"
	Monotonic      Rule = "monotonic"
	Staleness      Rule = "staleness"
	Freshness      Rule = "freshness"
	Strict         Rule = "strict"
	Linearizable   Rule = "linearizable"
	Unwritten      Rule = "unwritten"
	Columns        Rule = "columns"
	Undurable      Rule = "undurable"
	SilentLoss     Rule = "silent-loss"
	FalseLoss      Rule = "false-loss"
	BadError       Rule = "bad-error"
	TokenForm      Rule = "token-form"
	Recovery       Rule = "recovery"
	OriginLimit    Rule = "origin-limit"
	NoXID          Rule = "no-xid"
	Slots          Rule = "slots"
	Senders        Rule = "senders"
	Connections    Rule = "connections"
	HeldLock       Rule = "held-lock"
	RetainedWAL    Rule = "retained-wal"
	NotSynchronous Rule = "not-synchronous"
	ShutdownDelay  Rule = "shutdown-delay"
	// Evidence fails when the record cannot support a verdict: it is too thin, or the store
	// itself did not behave as declared.
	Evidence Rule = "evidence"
)

// floodReads is how many reads in a second make a flood.
const floodReads = 120_000

// waitingReads is how many reads may wait on a connection.
const waitingReads = 8192

// Violation is one broken promise.
type Violation struct {
	At     history.Time
	Detail string
}

// Report is the verdict on a record.
type Report struct {
	Violations map[Rule][]Violation
	// Facts say how much was checked, and how close each limit came.
	Facts  []string
	faults []history.Fault
}

// Check judges a record.
func Check(h *history.History) *Report {
	r := &Report{Violations: map[Rule][]Violation{}, faults: h.Faults}
	keys := r.order(h)
	r.reads(h, keys)
	r.linearize(h, keys)
	r.finals(h, keys)
	spent := r.origin(h)
	r.harm(h)
	r.coverage(h, spent)
	return r
}

func (r *Report) fail(rule Rule, at history.Time, format string, args ...any) {
	r.Violations[rule] = append(r.Violations[rule], Violation{at, fmt.Sprintf(format, args...)})
}

func (r *Report) note(format string, args ...any) {
	r.Facts = append(r.Facts, fmt.Sprintf(format, args...))
}

// Passed reports whether every promise held.
func (r *Report) Passed() bool { return len(r.Violations) == 0 }

// Print shows the facts, and the first violations of each rule with the faults around them.
func (r *Report) Print(out io.Writer) {
	for _, fact := range r.Facts {
		fmt.Fprintln(out, " ", fact)
	}
	for _, rule := range slices.Sorted(maps.Keys(r.Violations)) {
		found := r.Violations[rule]
		fmt.Fprintf(out, "  VIOLATED: %s, %d times\n", rule, len(found))
		for _, v := range found[:min(3, len(found))] {
			fmt.Fprintf(out, "    at %.3f s: %s\n", v.At.Seconds(), v.Detail)
			for _, f := range r.faults {
				if f.Start <= v.At && v.At <= f.End+3*time.Second {
					fmt.Fprintf(out, "      %.3f to %.3f s: %s\n", f.Start.Seconds(), f.End.Seconds(), f.What)
				}
			}
		}
	}
}

// coverage fails a record in which a tier could have passed by refusing everything.
func (r *Report) coverage(h *history.History, spent int) {
	answered := map[string]int{}
	outcomes := map[history.Outcome]int{}
	for _, read := range h.Reads {
		if read.Mode == history.Stored {
			continue
		}
		if outcomes[read.Outcome]++; read.Outcome != history.Answered {
			continue
		}
		answered[string(read.Mode)]++
		if read.Fresh > 0 {
			answered["dated"]++
		}
		if read.Borrowed {
			answered["borrowed"]++
		} else if read.Session != 0 {
			answered["session"]++
		}
	}
	r.note("reads: %v; answered: %v", outcomes, answered)
	for _, kind := range []string{"single", "multi", "strict", "session", "borrowed", "dated", "final"} {
		if answered[kind] == 0 {
			r.fail(Evidence, 0, "no %s read was answered", kind)
		}
	}
	if h.LocalHits != nil {
		if r.note("hits in each node's memory: %v", h.LocalHits); slices.Max(h.LocalHits) == 0 {
			r.fail(Evidence, 0, "no read was answered from a node's memory")
		}
	}
	signs := map[history.Sign]int{history.ReportedLosses: outcomes[history.Lost], history.SharedGets: h.Shared, history.SpentLimit: spent}
	for _, s := range h.Samples {
		signs[history.Scouts] += min(s.Scouts, 1)
	}
	repeats, depths := map[history.Time]int{}, map[history.Time]int{}
	for _, read := range h.Reads {
		if read.Mode == history.Strict && read.Outcome == history.Answered && read.Repeats > 0 {
			depths[read.Start] += 1 + read.Repeats
		}
		repeats[read.End/time.Second] += read.Repeats
		if strings.Contains(read.Error, "too little CPU time") {
			signs[history.ShedReads]++
		}
		if read.Slow {
			signs[history.SlowRows]++
		}
	}
	for _, n := range depths {
		signs[history.DeepPipelines] += min(n/(waitingReads+1), 1)
	}
	for _, n := range repeats {
		signs[history.Floods] += min(n/floodReads, 1)
	}
	for _, sign := range h.Header.Needs {
		if r.note("%s: %d", sign, signs[sign]); signs[sign] == 0 {
			r.fail(Evidence, 0, "the record has no %s", sign)
		}
	}
	failed := slices.DeleteFunc(slices.Clone(h.Faults), func(f history.Fault) bool { return f.Error == "" })
	r.note("faults: %d ran, and %d could not", len(h.Faults)-len(failed), len(failed))
	for _, f := range failed {
		r.note("  %s: %s", f.What, f.Error)
	}
}
