// Package doctor checks a store against the configuration that describes it.
//
// It changes no data, and works as the tier's own role, through the tier's own probe, so what it can see a
// node can see. Every finding names its fix. The functions that judge do no I/O.
package doctor

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

const (
	memberTimeout   = 10 * time.Second
	parallelMembers = 32
)

// Severity says how much a finding matters.
type Severity string

const (
	// Fault is something that keeps reads from being served, or breaks a promise.
	Fault Severity = "fault"
	// Warning is something that costs availability or safety margin.
	Warning Severity = "warning"
)

// Finding is one thing wrong.
type Finding struct {
	Severity Severity `json:"severity"`
	// Where is a member, a shard, or "store".
	Where   string `json:"where"`
	Problem string `json:"problem"`
	Fix     string `json:"fix"`
}

// Report is the outcome of an examination.
type Report struct {
	Shards   int       `json:"shards"`
	Members  int       `json:"members"`
	Findings []Finding `json:"findings"`
}

// Examine checks every member that is not marked out, and that no other is a primary.
// Remembered is what the nodes have seen of the buckets, by bucket.
func Examine(ctx context.Context, spec config.Spec, logins config.Logins, remembered ...origin.Owner) Report {
	report := Report{Shards: len(spec.Shards), Findings: []Finding{}}
	shards, marked := make([][]*member, len(spec.Shards)), make([][]*member, len(spec.Shards))
	var group errgroup.Group
	group.SetLimit(parallelMembers)
	for s := range shards {
		for _, target := range listed(spec, keyspace.Shard(s), logins) {
			m := &member{Member: target.Config(), target: target}
			if m.Out {
				marked[s] = append(marked[s], m)
			} else {
				shards[s] = append(shards[s], m)
				report.Members++
			}
			group.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, memberTimeout)
				defer cancel()
				m.gather(ctx)
				return nil
			})
		}
	}
	_ = group.Wait() // each member keeps its own errors

	for s, members := range shards {
		for _, m := range members {
			judgeMember(report.at(m.target.String()), m, sharing(shards, m.server))
		}
		shard := report.at(fmt.Sprintf("shard %d", s))
		judgePrimary(shard, members, marked[s])
		judgeShard(shard, spec, keyspace.Shard(s), members, marked[s])
	}
	store, leads := report.at("store"), leadsOf(shards)
	judgeTransport(store, spec)
	judgeKeys(store, leads)
	buckets := spec.Routing.Buckets
	if len(shards) == 1 && len(leads) == 1 && leads[0].record.Buckets == 1 {
		buckets = 1 // the others come with the split
	}
	judgeOwnership(store, buckets, leads, len(leads) == len(shards), remembered)
	return report
}

// DoubtFile makes every fix depend on a file that differs from the cluster's settings. By an outdated
// one, a set-up would unpublish a cached table, and a seize would take the buckets of a shard that it lacks.
func (r *Report) DoubtFile() {
	for i := range r.Findings {
		r.Findings[i].Fix = "this file differs from the cluster's settings, so bring it up to date and run freshet doctor again; " +
			"only if it is to replace them, " + r.Findings[i].Fix
	}
}

// Count returns how many findings have the given severity.
func (r *Report) Count(severity Severity) int {
	return len(slices.DeleteFunc(slices.Clone(r.Findings), func(f Finding) bool { return f.Severity != severity }))
}

// Print writes the report for a person, faults first.
func (r *Report) Print(w io.Writer) error {
	var text strings.Builder
	for _, severity := range []Severity{Fault, Warning} {
		for _, f := range r.Findings {
			if f.Severity == severity {
				fmt.Fprintf(&text, "%s: %s: %s\n    fix: %s\n", f.Severity, f.Where, f.Problem, f.Fix)
			}
		}
	}
	fmt.Fprintf(&text, "Checked %s of %s: %s, %s.\n", plural(r.Members, "member"), plural(r.Shards, "shard"),
		plural(r.Count(Fault), "fault"), plural(r.Count(Warning), "warning"))
	_, err := io.WriteString(w, text.String())
	return err
}

func plural(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// notes adds findings about one place to a report.
type notes struct {
	report *Report
	where  string
}

func (r *Report) at(where string) notes { return notes{r, where} }

func (n notes) fault(problem, fix string) { n.add(Fault, problem, fix) }
func (n notes) warn(problem, fix string)  { n.add(Warning, problem, fix) }

func (n notes) add(severity Severity, problem, fix string) {
	// Connection errors come with a line for each address tried.
	problem = strings.Join(strings.Fields(problem), " ")
	n.report.Findings = append(n.report.Findings, Finding{severity, n.where, problem, fix})
}
