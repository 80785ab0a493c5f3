package admin

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/dustin/go-humanize"

	"github.com/freshet/freshet/internal/model/placement"
)

// PrintStatus writes the cluster's nodes, shards and findings for a terminal.
func PrintStatus(w io.Writer, replies []Reply[Status]) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	row := func(cells ...string) { fmt.Fprintln(table, strings.Join(cells, "\t")) }

	var answered []Status
	var findings []Finding
	var total Rates
	refusals := map[string]float64{}
	row("NODE", "STATE", "ADDRESS", "READS/S", "HITS", "P99", "ENTRIES", "MEMORY", "UP", "VERSION")
	for _, reply := range replies {
		name, s := string(reply.Node.ID), reply.Value
		if s == nil {
			row(name, "no answer", reply.Node.Addr, "-", "-", "-", "-", "-", "-", "-")
			findings = append(findings, Finding{Subject: name, Problem: reply.Error})
			continue
		}
		answered, findings = append(answered, *s), append(findings, s.nodeFindings()...)
		total = total.plus(s.Total())
		for cause, rate := range s.RefusalRates {
			refusals[cause] += rate
		}
		row(name, reply.Node.State.String(), reply.Node.Addr, formatRate(s.Total().Reads), s.Total().HitRate(), formatLatency(s.Latency.P99),
			humanize.Comma(s.Entries), formatSize(s.MemoryBytes)+" of "+formatSize(s.MemoryLimit), formatAge(s.Uptime), s.Version)
	}

	row()
	row("SHARD", "STATE", "HORIZON", "LAG", "READS/S", "HITS", "REFUSED/S", "ORIGIN/S", "GUARD", "NAMED", "MEMBERS", "BUCKETS")
	shards := MergeShards(answered)
	for _, s := range shards {
		var members []string
		for _, m := range s.Members {
			members = append(members, m.label())
		}
		row(strconv.Itoa(int(s.Shard)), string(s.Health()), formatAge(s.HorizonAge), humanize.Bytes(s.LagBytes),
			formatRate(s.Rates.Reads), s.Rates.HitRate(), formatRate(s.Rates.Refusals),
			formatRate(s.Rates.Spent)+" of "+humanize.Comma(int64(s.Limit)), cmp.Or(string(s.Guard), "none"), s.Admission.label(), strings.Join(members, " "), s.Buckets.String())
	}
	printSavedRows(row, answered)
	findings = slices.Concat(shardFindings(shards), refusalFindings(total, refusals), gathered(findings))
	if len(answered) > 0 {
		findings = append(findings, answered[0].bypassFindings()...)
		row()
		row(answered[0].DescribeCopies())
	}

	if len(findings) > 0 {
		row()
	}
	for _, finding := range findings {
		row("! " + oneLine(finding.String()))
	}
	return table.Flush()
}

// mostSubjects keeps a problem of every node to one line.
const mostSubjects = 5

// gathered names a problem that several nodes have only once.
func gathered(findings []Finding) (distinct []Finding) {
	having := map[Finding][]string{}
	for _, f := range findings {
		subject := f.Subject
		f.Subject = ""
		having[f] = append(having[f], subject)
		if len(having[f]) == 1 {
			distinct = append(distinct, f)
		}
	}
	for i, f := range distinct {
		subjects := having[f]
		distinct[i].Subject = strings.Join(subjects[:min(len(subjects), mostSubjects)], ", ")
		if more := len(subjects) - mostSubjects; more > 0 {
			distinct[i].Subject += fmt.Sprintf(" and %d more", more)
		}
	}
	return distinct
}

func (m MemberStatus) label() string {
	switch {
	case m.Out:
		return m.Name + "(out)"
	case m.Role == Primary || m.Role == Unreachable:
		return m.Name + "(" + string(m.Role) + ")"
	default:
		return m.Name
	}
}

// PrintExplanation writes where a key lives and what each holder would do with a read.
func PrintExplanation(w io.Writer, e Explanation, holders []Reply[Explanation]) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "key\t%s\n", oneLine(e.Key))
	fmt.Fprintf(table, "slot\t%d, held by %s\n", e.Slot, names(e.Holders))
	if e.Reference {
		fmt.Fprintf(table, "shard\t%d (reference table), kept by %s\n", e.Shard, names(e.Keepers))
	} else if e.Routed {
		fmt.Fprintf(table, "shard\t%d (bucket %d), kept by %s\n", e.Shard, e.Bucket, names(e.Keepers))
	}
	for _, holder := range holders {
		verdict := "no answer: " + holder.Error
		if h := holder.Value; h != nil {
			verdict = "not served from memory: " + h.Reason
			if h.Served {
				verdict = "served from memory: " + h.Reason
			}
			if h.Version != "" {
				verdict += " (version " + h.Version + ")"
			}
		}
		fmt.Fprintf(table, "%s\t%s\n", holder.Node.ID, oneLine(verdict))
	}
	return table.Flush()
}

func names(ids []placement.NodeID) string {
	var texts []string
	for _, id := range ids {
		texts = append(texts, string(id))
	}
	return strings.Join(texts, ", ")
}

// oneLine keeps text from a database, such as an error or a name, from controlling the terminal.
func oneLine(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}
