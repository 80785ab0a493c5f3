package doctor

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/shell"
)

// judgePrimary checks that a member in service is the primary, and that none which is marked out is.
// It advises a promotion only if nothing shows that a primary runs.
func judgePrimary(n notes, members, marked []*member) {
	lead, led := leading(members), false
	for _, m := range marked {
		if m.sample == nil || !m.sample.Primary {
			continue
		}
		problem := "member " + m.Name + " is marked out, but runs as a primary"
		switch led = true; {
		case lead == nil || !lead.sample.Primary:
			n.fault(problem, fmt.Sprintf("promote nothing while it runs; if the application writes to it, run freshet member in %d %s, "+
				"and otherwise stop it and run freshet doctor again", m.target.Shard, shell.Word(m.Name)))
		case m.sample.History.System == lead.sample.History.System && m.sample.Started != lead.sample.Started:
			n.fault(problem+" beside "+lead.Name, chooseASide+"; the primary that stays must be marked in")
		}
	}
	if led || lead == nil || lead.sample.Primary || slices.ContainsFunc(members, func(m *member) bool { return m.sample == nil }) {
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
