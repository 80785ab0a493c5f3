package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/shell"
)

// certificateWarning is how long before its end a certificate is pointed out.
const certificateWarning = 14 * 24 * time.Hour

const (
	askKeepers = "Run freshet status, which has the remedy from the shard's keepers."
	askDoctor  = "Run freshet doctor, which names the fix."
	endWriter  = "Let that transaction end, or end it. On the primary, pg_stat_activity shows its number as backend_xid, or pg_prepared_xacts as transaction. " +
		"If it is idle, grant pg_read_all_stats to the role that ran the set-up, and run the present set-up."
)

// Finding is something that needs an operator's attention.
type Finding struct {
	// Health is Stale for what refuses reads, Bypassed for what the operator asked for, Fresh for what may be meant, and otherwise Degraded.
	Health Health
	// Subject is a node, a table or some shards.
	Subject, Problem, Remedy string
}

func (f Finding) isFault() bool { return f.Health != Fresh }

func (f Finding) String() string {
	return strings.TrimSuffix(fmt.Sprintf("%s: %s. %s", f.Subject, f.Problem, f.Remedy), ". ")
}

// Verdict sums up a node for the top of its page.
type Verdict struct {
	Health Health
	Text   string
}

// Verdict is the worst that can be said of the node.
func (s Status) Verdict() Verdict {
	refused := s.Total().Refusals
	switch stale := len(slices.DeleteFunc(slices.Clone(s.Shards), func(s ShardStatus) bool { return s.Fresh })); {
	case refused >= s.Total().Reads/100 && refused > 0:
		return Verdict{Stale, fmt.Sprintf("refusing %.0f%% of reads", 100*refused/s.Total().Reads)}
	case !s.Ready && stale == len(s.Shards):
		return Verdict{Stale, "not ready, and no shard has a recent proof"}
	case !s.Ready:
		return Verdict{Degraded, "not ready"}
	case stale > 0:
		return Verdict{Stale, fmt.Sprintf("no recent proof for %d of %d shards", stale, len(s.Shards))}
	case slices.ContainsFunc(s.Findings(), Finding.isFault):
		return Verdict{Degraded, "serving, but needs attention"}
	}
	return Verdict{Fresh, "serving"}
}

// Findings lists all that this node knows to be wrong.
func (s Status) Findings() []Finding {
	return slices.Concat(shardFindings(s.Shards), refusalFindings(s.Total(), s.RefusalRates), s.nodeFindings(), s.bypassFindings())
}

var refusalRemedies = map[string][2]string{
	read.OriginLimit.String():  {"misses exceed the origin limit", "This passes as a cold cache fills. If it lasts, add memory, or raise origin_limit if the shards can take it."},
	read.OriginSlow.String():   {"fills come too late", "Look for locks on the cached tables, overloaded members and a slow network."},
	read.ShardProblem.String(): {"a shard has a problem", "See that shard's findings."},
	read.NoOwner.String():      {"no shard is known to own their keys", "Finish the move that is under way, or run freshet doctor."},
	read.Overload.String():     {"the node is overloaded", "Add nodes or processors, or find the client that sends too much or reads too slowly."},
	read.OtherCause.String():   {"of something else", "The clients' errors say what."},
}

func refusalFindings(total Rates, rates map[string]float64) (findings []Finding) {
	for _, cause := range slices.Sorted(maps.Keys(rates)) {
		if rate, text := rates[cause], refusalRemedies[cause]; rate > 0 {
			f := Finding{Degraded, "reads", fmt.Sprintf("%s a second are refused because %s", formatRate(rate), cmp.Or(text[0], cause)), text[1]}
			if rate >= total.Reads/100 {
				f.Health = Stale
			}
			findings = append(findings, f)
		}
	}
	return findings
}

func (s Status) nodeFindings() (findings []Finding) {
	add := func(problem, remedy string) {
		findings = append(findings, Finding{Degraded, string(s.Node), problem, remedy})
	}
	if s.Moving != "" {
		add("it can admit no new primary and needs an answer from every member: "+s.Moving, "")
	} else if s.Etcd == EtcdUnreachable {
		add("it cannot reach etcd, so it can admit no new primary, needs an answer from every member, and does not see new marks, nodes or shards", "Repair etcd or the way to it, and restart no node meanwhile.")
	}
	if s.Etcd == EtcdFull {
		add("etcd is out of space, so no new primary can be admitted, and nodes, settings and marks cannot change", "Restart no node meanwhile. "+sentence(cluster.SpaceRemedy))
	}
	if s.Unwelcome != "" {
		add("it is not ready: "+s.Unwelcome, "")
	}
	findings = append(findings, s.MemoryFindings()...)
	if s.Mismatched > 0 {
		add(fmt.Sprintf("%d of %d compared entries differed from the store", s.Mismatched, s.Compared), "Its log names them; freshet drop clears a table.")
	}
	if len(s.Differences) > 0 {
		var texts []string
		for _, difference := range s.Differences {
			texts = append(texts, difference.String())
		}
		add(strings.Join(texts, "; "), sentence(cmp.Or(s.Obstacle, DifferenceRemedy)))
	}
	findings = append(findings, s.savedRowsFindings()...)
	if len(s.NeedRestart) > 0 {
		add("it needs a restart for its file's "+strings.Join(s.NeedRestart, ", "), "")
	}
	if !s.CertificateExpires.IsZero() && time.Until(s.CertificateExpires) < certificateWarning {
		add("its certificate is valid only until "+s.CertificateExpires.Format(time.RFC3339), "Renew it, and reload.")
	}
	var silent []placement.NodeID
	for _, node := range s.Nodes {
		if !node.Heard {
			silent = append(silent, node.ID)
		}
	}
	if len(silent) > 0 {
		remedy := "A dead node is removed within seconds. If this lasts, check the peer port, auth.peer and the certificates."
		if s.Etcd == EtcdFull || s.Etcd == EtcdUnreachable {
			remedy = "A dead node cannot be removed until etcd is repaired."
		}
		add("it does not hear "+names(silent), remedy)
	}
	return findings
}

func sentence(text string) string { return strings.ToUpper(text[:1]) + text[1:] + "." }

func (s Status) bypassFindings() (findings []Finding) {
	const problem = "it is bypassed, so its reads go to the origin"
	for _, name := range s.Bypass.Tables {
		findings = append(findings, Finding{Bypassed, "table " + name, problem, "End that with: freshet bypass off --table " + shell.Word(name)})
	}
	for _, shard := range s.Bypass.Shards {
		findings = append(findings, Finding{Bypassed, fmt.Sprint("shard ", shard), problem, fmt.Sprint("End that with: freshet bypass off --shard ", shard)})
	}
	return findings
}

// shardFindings names a problem that several shards have only once.
func shardFindings(shards []ShardStatus) (findings []Finding) {
	having := map[Finding][]keyspace.Shard{}
	for _, shard := range shards {
		for _, f := range shard.Findings() {
			having[f] = append(having[f], shard.Shard)
			if len(having[f]) == 1 {
				findings = append(findings, f)
			}
		}
	}
	for i, f := range findings {
		findings[i].Subject = "shard " + strings.Trim(fmt.Sprint(having[f]), "[]")
		if len(having[f]) > 1 {
			findings[i].Subject = "shards " + strings.ReplaceAll(strings.Trim(fmt.Sprint(having[f]), "[]"), " ", ", ")
		}
	}
	return findings
}

// Findings lists the shard's problems and those of its members that are not out. They have no Subject.
func (s ShardStatus) Findings() (findings []Finding) {
	health, problems := Degraded, slices.Clone(s.Problems)
	if !s.Fresh {
		health = Stale
	}
	findings = s.Admission.findings(health)
	// A keeper's reason for having no proof repeats the record's.
	problems = slices.DeleteFunc(problems, func(p string) bool { return len(s.Admission.Rivals) > 0 && strings.HasSuffix(p, proof.ApartProblem) })
	for _, m := range s.Members {
		if m.Out && m.Problem == "" || m.healthy() {
			continue
		}
		// A keeper's reason for having no proof repeats that of the member.
		problems = slices.DeleteFunc(problems, func(p string) bool { return m.Problem != "" && strings.Contains(p, m.Problem) })
		f := Finding{Health: health, Problem: "member " + m.Name + ": " + cmp.Or(m.Problem, "it does not answer")}
		switch {
		case m.Role != Unreachable || m.Out: // its problem has the remedy
		case s.Fresh:
			f.Remedy = "Reads go on, but one more failure may stop them, and no node could admit this member at a failover. Repair it."
		case s.Admission.covers(m.Name):
			f.Remedy = "Repair it. Reads need no answer from it while the named primary and etcd answer."
		case s.Admission.Sealed && s.Admission.Named == m.Name:
			f.Problem = "no proof of freshness without " + f.Problem
			f.Remedy = "Repair it, as freshet doctor says, or promote a replica."
		default:
			f.Problem = "no proof of freshness without " + f.Problem
			f.Remedy = "Repair it; freshet doctor says how."
			// A shard's last member in service cannot be marked out.
			if slices.ContainsFunc(s.Members, func(other MemberStatus) bool { return other.Name != m.Name && !other.Out }) {
				f.Remedy += fmt.Sprintf(" If it is not the primary any more and will not be promoted, run: freshet member out %d %s", s.Shard, shell.Word(m.Name))
			}
		}
		findings = append(findings, f)
	}
	for _, problem := range problems {
		f := Finding{Health: health, Problem: problem, Remedy: askDoctor}
		if strings.Contains(problem, "until write transaction") {
			f.Remedy = endWriter
		} else if strings.Contains(problem, "the server that had this name") {
			f.Remedy = "" // The problem has it, and freshet doctor looks only at listed servers.
		} else if strings.Contains(problem, "is known to be absent; ") {
			f.Remedy = "" // The problem has it.
		} else if !s.Fresh && !s.probed() {
			f.Remedy = askKeepers
		}
		if !slices.Contains(findings, f) {
			findings = append(findings, f)
		}
	}
	if !s.Fresh && !slices.ContainsFunc(findings, func(f Finding) bool { return f.Health == Stale }) {
		f := Finding{Health: Stale, Problem: "no recent proof of freshness", Remedy: askKeepers}
		if s.probed() {
			f.Remedy = askDoctor
		}
		findings = append(findings, f)
	}
	return findings
}
