package proof

import (
	"fmt"
	"strings"
)

// A replica can be on the newest timeline although no member is its primary. That may be an unlisted server, but also a restore drill
// that wrote to the shard's archive. Nothing in the log tells these apart, so the advice names both, and promotes nothing.

// UnseenPrimaryProblem explains that a replica has left the record's history for that of a server which no member is. It is empty otherwise.
func (l *Leadership) UnseenPrimaryProblem() string {
	awaits := func(i int) bool {
		return l.Unadmitted(i) && l.members[i].leads(l.history) && l.members[i].silentSince == 0
	}
	if !l.history.Descends(l.record.History) || l.Primary() >= 0 || l.count(awaits) > 0 {
		return ""
	}
	for i, member := range l.shard.Members {
		if m := &l.members[i]; l.IsReplica(i) && m.History.Equal(l.history) && m.Receiver != 0 && m.silentSince == 0 {
			return fmt.Sprintf("member %s follows a primary of timeline %d that is not listed, is marked out or does not answer, and so is not admitted; "+
				"promote nothing; list that server and reload, mark it in, or make it reachable", member.Name, l.history.Timeline)
		}
	}
	return ""
}

// ForkProblem explains that the newest timeline has only replicas, while another member has gone on without it. It is empty otherwise.
func (c *Continuity) ForkProblem() string {
	var followers []string
	other := -1
	for i, member := range c.shard.Members {
		switch m := &c.members[i]; {
		case c.leadership.Usurps(i), c.Reverted(i):
			return ""
		case !c.leadership.heeded(i) || m.Sent == 0 || m.History.System != c.leadership.history.System:
		case m.History.Equal(c.leadership.history) && m.Primary:
			return ""
		case m.History.Equal(c.leadership.history):
			followers = append(followers, member.Name)
		case m.Sent > c.leadership.historyAt && (m.Primary || other < 0 && m.Replayed > c.leadership.history.Shared(m.History)):
			other = i
		}
	}
	if other < 0 || len(followers) == 0 {
		return ""
	}
	return fmt.Sprintf("member %[1]s follows timeline %[2]d, whose primary is not seen, and member %[3]s has gone on with timeline %[4]d; promote nothing yet; "+
		"if the application's writes are on %[3]s, as when timeline %[2]d came out of the archive from a restore drill, run freshet member out for %[5]s; "+
		"otherwise stop %[3]s and mark it out, and see that the primary of timeline %[2]d is in members and answers"+MayHoldWrites,
		followers[0], c.leadership.history.Timeline, c.shard.Members[other].Name, c.members[other].History.Timeline, strings.Join(followers, " and "))
}
