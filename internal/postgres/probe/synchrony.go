package probe

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
)

// synchrony finds origin.Sample.SyncPending. A session's synchronous_standby_names does not tell whether commits wait:
//
//  1. The list is empty, and a fast checkpoint begins.
//  2. The list is set, and every session has it at once.
//  3. Commits go by a flag that only the checkpointer sets, which reads no settings until it has finished.
//
// No query shows the flag. It is set if there has been no reload since the server started, if a checkpoint has begun
// since the last reload, or if a commit is waiting. It then stays set for as long as the list is not empty.
type synchrony struct {
	// inForce is the last time at which the flag was known to be set. It is zero once the list has been seen empty.
	inForce origin.ServerTime
	// proved says that this connection has had evidence, and empty that its last list was.
	proved, empty bool
}

// inForceSQL takes a time at which the flag was set, if the list was, and one more condition.
const inForceSQL = `SELECT current_setting('synchronous_standby_names') <> '' AND (pg_conf_load_time() <= pg_postmaster_start_time()
  OR extract(epoch FROM pg_conf_load_time()) * 1000000 <= %d
  OR (SELECT checkpoint_time > pg_conf_load_time() AND checkpoint_time <= clock_timestamp() FROM pg_control_checkpoint())%s);`

func (s *synchrony) wantsEvidence() bool { return !s.proved && !s.empty }

// statement must run before the positions are read, so that they cover every commit that did not wait.
func (s *synchrony) statement(seesCommits bool) string {
	if seesCommits {
		return fmt.Sprintf(inForceSQL, s.inForce, " OR freshet.commit_waits()")
	}
	return fmt.Sprintf(inForceSQL, s.inForce, "")
}

// saw takes each reading of the list.
func (s *synchrony) saw(p positions) {
	if s.empty = p.syncSetting == ""; s.empty {
		s.proved, s.inForce = false, 0
	} else if s.proved {
		s.inForce = p.clock
	}
}
