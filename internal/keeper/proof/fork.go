package proof

import (
	"fmt"
	"strings"
)

// A replica can be on the newest timeline although no member is its primary. That may be an unlisted server, but also a restore drill
// that wrote to the shard's archive. Nothing in the log tells these apart, so the advice names both, and promotes nothing.

// ForkProblem explains that the newest timeline has only replicas, while another member has gone on without it. It is empty otherwise.
func (l *Ledger) ForkProblem() string {
	var followers []string
	other := -1
	for i, member := range l.shard.Members {
		switch m := &l.members[i]; {
		case l.Usurps(i), l.Reverted(i):
			return ""
		case !l.heeded(i) || m.Sent == 0 || m.History.System != l.history.System:
		case m.History.Equal(l.history) && m.Primary:
			return ""
		case m.History.Equal(l.history):
			followers = append(followers, member.Name)
		case m.Sent > l.historyAt && (m.Primary || other < 0 && m.Replayed > l.history.Shared(m.History)):
			other = i
		}
	}
	if other < 0 || len(followers) == 0 {
		return ""
	}
	return fmt.Sprintf("member %[1]s follows timeline %[2]d, whose primary is not seen, and member %[3]s has gone on with timeline %[4]d; promote nothing yet; "+
		"if the application's writes are on %[3]s, as when timeline %[2]d came out of the archive from a restore drill, run freshet member out for %[5]s; "+
		"otherwise stop %[3]s and mark it out, and see that the primary of timeline %[2]d is in members and answers"+MayHoldWrites,
		followers[0], l.history.Timeline, l.shard.Members[other].Name, l.members[other].History.Timeline, strings.Join(followers, " and "))
}
