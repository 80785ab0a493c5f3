package doctor

import (
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/shell"
)

// judgePrimary checks that a member in service is the primary, and that none which is marked out is.
// It advises a promotion only if nothing shows that a primary runs.
func judgePrimary(n notes, members, marked []*member) {
	lead := leading(members)
	silent := slices.IndexFunc(members, func(m *member) bool { return m.sample == nil })
	led := judgeFork(n, lead, slices.Concat(members, marked)) || slices.ContainsFunc(members, (*member).primary)
	for _, m := range marked {
		if !m.primary() {
			continue
		}
		problem := "member " + m.Name + " is marked out, but runs as a primary"
		switch led = true; {
		case lead != nil && !lead.sample.Primary && m.partedFrom(lead): // judgeFork has said so
		case lead == nil || !lead.sample.Primary:
			var doubt string
			if silent >= 0 {
				doubt = "it may have been deposed by " + members[silent].Name + ", which gives no answer, so first rule that out; "
			}
			n.fault(problem, fmt.Sprintf("promote nothing while it runs; %sif the application writes to it alone, run %s, "+
				"and otherwise stop it and run freshet doctor again", doubt, m.mark("in")))
		case m.sample.History.System == lead.sample.History.System && m.sample.Started != lead.sample.Started:
			n.fault(problem+" beside "+lead.Name, chooseASide+"; the primary that stays must be marked in")
		}
	}
	if led || lead == nil || silent >= 0 {
		return
	}
	fix := "if the primary runs, list it under members and mark it in; " +
		"if it is lost, make sure that it has stopped and cannot start again, and only then promote the replica that has the most WAL"
	if lead.server.Patroni {
		fix = "list the leader that patronictl list shows under members, and mark it in; if there is none, leave the promotion to Patroni"
	} else if !slices.ContainsFunc(members, func(m *member) bool { return m.sample.Receiver == 0 }) {
		fix = "promote nothing, since every replica is connected to a server that sends it WAL; " +
			"list the primary under members and mark it in, or if it is lost, run freshet doctor again after wal_receiver_timeout"
	}
	n.fault("no member is a primary", fix)
}

// judgeFork reports whether the newest timeline has only replicas, while another member has gone on without it.
// The log does not say whether that timeline is a failover's, or a restore drill's that reached the shard's archive.
func judgeFork(n notes, lead *member, all []*member) bool {
	if lead == nil {
		return false
	}
	var other *member
	var marks []string
	for _, m := range all {
		switch {
		case m.sample == nil:
		case m.sample.History.Equal(lead.sample.History) && m.sample.Primary:
			return false
		case m.sample.History.Equal(lead.sample.History) && !m.Out:
			marks = append(marks, m.mark("out"))
		case m.partedFrom(lead) && (m.sample.Primary || other == nil && !m.Out):
			other = m
		}
	}
	if other == nil {
		return false
	}
	if other.Out {
		marks = slices.Insert(marks, 0, other.mark("in"))
	}
	n.fault(fmt.Sprintf("member %s follows timeline %d, whose primary is not seen, and member %s has gone on with timeline %d",
		lead.Name, lead.sample.History.Timeline, other.Name, other.sample.History.Timeline),
		fmt.Sprintf("promote nothing yet; if the application has written on timeline %[1]d, stop %[2]s, have it marked out, and run freshet doctor again; "+
			"only if that timeline is a mistake, as when a restore drill wrote to the shard's archive, run %[3]s, "+
			"and take the timeline's files out of the archive before you rebuild a replica",
			lead.sample.History.Timeline, other.Name, strings.Join(marks, " and ")))
	return true
}

func (m *member) primary() bool { return m.sample != nil && m.sample.Primary }

// partedFrom reports whether a probed member writes, or has replayed, log that a later timeline of another's lacks.
func (m *member) partedFrom(other *member) bool {
	mine, theirs := m.sample.History, other.sample.History
	return mine.System == theirs.System && mine.Timeline < theirs.Timeline && (m.sample.Primary || m.sample.Replayed > mine.Shared(theirs))
}

// mark is the command that marks a member in or out.
func (m *member) mark(way string) string {
	return fmt.Sprintf("freshet member %s %d %s", way, m.target.Shard, shell.Word(m.Name))
}
