package admin

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/cluster"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// Admission is what a shard's failover depends on.
type Admission struct {
	// Named is the primary on record, and Timeline the one that it led then. This and the next few are from etcd.
	Named    string `json:"named,omitempty"`
	Timeline uint32 `json:"timeline,omitempty"`
	// Ordered says that freshet promoted has named it, and no keeper has heard from it since.
	Ordered bool `json:"ordered,omitempty"`
	// Doubted says that etcd may have been restored, and lost a later record.
	Doubted bool `json:"doubted,omitempty"`
	// Sealed says that the primary has the interlock. Unsealed lists the members that have not been seen with it.
	Sealed   bool     `json:"sealed"`
	Unsealed []string `json:"unsealed,omitempty"`
	// Behind lists those of them that lack it only for tables which are not served meanwhile.
	Behind []string `json:"behind,omitempty"`
	// Rivals may have taken writes on another history.
	Rivals []string `json:"rivals,omitempty"`

	// Problem says what holds up writes, or makes them depend on a node or reads on every member. Only keepers know this and the next.
	Problem string `json:"problem,omitempty"`
	// Unlisted names the standbys that are no members.
	Unlisted []string `json:"unlisted,omitempty"`
	// IdleSlot names a lone primary's replication slot that keeps tokens from emptying. Only keepers know it.
	IdleSlot string `json:"idle_slot,omitempty"`
	// OldSetUp says that the set-up is an earlier release's. Only keepers know it.
	OldSetUp bool `json:"old_set_up,omitempty"`
	// Discovery says why the members are not known to be those that Patroni lists. Only keepers know it.
	Discovery string `json:"discovery,omitempty"`
	// FromPatroni says that the members are learned from Patroni.
	FromPatroni bool `json:"from_patroni,omitempty"`
}

func (a *Admission) takeRecord(is cluster.Standing) {
	name := func(server string) string {
		if i := slices.IndexFunc(is.Spec.Members, func(m config.Member) bool { return m.Server() == server }); i >= 0 {
			return is.Spec.Members[i].Name
		}
		return server
	}
	record := is.Record
	a.FromPatroni = is.Spec.Patroni != nil
	a.Named, a.Ordered, a.Doubted = name(record.Server), record.Ordered, record.Doubted
	a.Sealed = record.Seal != 0 && is.Spec.Interlock.On()
	if !record.Ordered {
		a.Timeline = uint32(record.History.Timeline)
	}
	for _, server := range record.Unsealed {
		a.Unsealed = append(a.Unsealed, name(server))
		if record.OnlyBehind(server) {
			a.Behind = append(a.Behind, name(server))
		}
	}
	for _, server := range record.Rivals {
		a.Rivals = append(a.Rivals, name(server))
	}
}

// merge takes what another node's keeper knows.
func (a *Admission) merge(other Admission) {
	a.Problem, a.Discovery = cmp.Or(a.Problem, other.Problem), cmp.Or(a.Discovery, other.Discovery)
	a.OldSetUp, a.IdleSlot = a.OldSetUp || other.OldSetUp, cmp.Or(a.IdleSlot, other.IdleSlot)
	a.Unlisted = slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.Unlisted, other.Unlisted))))
}

// covers reports whether the record can speak for a silent member.
func (a Admission) covers(member string) bool {
	hasSeal := !slices.Contains(a.Unsealed, member) || slices.Contains(a.Behind, member)
	return a.Sealed && !a.Doubted && member != a.Named && hasSeal && !slices.Contains(a.Rivals, member)
}

// label is for the table of shards.
func (a Admission) label() string {
	switch {
	case a.Named == "":
		return "none"
	case a.Doubted:
		return a.Named + "(doubted)"
	case a.Ordered:
		return a.Named + "(ordered)"
	case !a.Sealed:
		return a.Named + "(unsealed)"
	}
	return a.Named
}

// findings have the given Health if they keep reads from being answered.
func (a Admission) findings(health Health) (findings []Finding) {
	const order = "run freshet promoted for the member that is the primary."
	if len(a.Rivals) > 0 {
		findings = append(findings, Finding{Health: health, Problem: "writes may have been taken apart from the primary on record, by " + strings.Join(a.Rivals, " and "),
			Remedy: "Make it a replica again; or see that it has stopped for good, and " + order})
	}
	if a.Doubted {
		findings = append(findings, Finding{Health: health, Problem: "etcd was restarted or restored while no node ran, so the record of the primary is in doubt",
			Remedy: "That ends once every member answers. If one cannot, " + order})
	}
	if a.Problem != "" && (!a.Doubted || a.FromPatroni) { // a Patroni may be why the doubt lasts
		findings = append(findings, Finding{Health: Degraded, Problem: a.Problem})
	}
	if a.Discovery != "" {
		findings = append(findings, Finding{Health: Fresh, Problem: "the members do not follow Patroni: " + a.Discovery})
	}
	if a.OldSetUp {
		findings = append(findings, Finding{Health: Degraded, Problem: setup.OldProblem, Remedy: "Once every node has this release, run the output of freshet setup on the primary."})
	}
	if a.IdleSlot != "" {
		findings = append(findings, Finding{Health: Fresh, Problem: fmt.Sprintf("no standby uses the replication slot %q, so tokens do not empty", a.IdleSlot),
			Remedy: "Start its standby. If that is gone for good, call pg_drop_replication_slot on the primary."})
	}
	listIt := "Add it to members, unless it is never to be promoted."
	if a.FromPatroni {
		listIt = "It is added once Patroni lists it, and it answers."
	}
	for _, name := range a.Unlisted {
		findings = append(findings, Finding{Health: Fresh, Problem: fmt.Sprintf("the standby %q is not listed, so the cache cannot follow a failover to it", name),
			Remedy: listIt})
	}
	return findings
}

func (a Admission) collect(m series) {
	m.gauge("shard_sealed", flag(a.Sealed && len(a.Unsealed) == 0), "Whether every member has been seen with the interlock.")
	m.gauge("shard_record_doubted", flag(a.Doubted), "Whether etcd may have lost a later record of the primary.")
	m.gauge("shard_rivals", float64(len(a.Rivals)), "Servers that may have taken writes on another history.")
	m.gauge("shard_admission_problem", flag(a.Problem != ""), "Whether writes are held or depend on a node, or reads on every member. Only keepers know.")
	m.gauge("shard_unlisted_standbys", float64(len(a.Unlisted)), "Standbys that are no members. Only keepers know.")
	m.gauge("shard_discovery_problem", flag(a.Discovery != ""), "Whether Patroni is silent, or a change of members that it reports is held up. Only keepers know.")
	if a.Named != "" {
		m.with("member", a.Named).gauge("shard_named", 1, "The primary on record.")
	}
}
