package probe

import "github.com/freshet/freshet/internal/model/origin"

// synchrony finds origin.Sample.SyncPending. A session's synchronous_standby_names does not tell whether commits wait:
//
//  1. The list is emptied, and a fast checkpoint begins.
//  2. The list is set, and every session has it at once.
//  3. Commits go by a flag that only the checkpointer sets, which reads no settings until it has finished.
//
// Steps 1 and 2 can fall between two probes, and then look like any other reload. So each reload needs new evidence that the flag is set.
type synchrony struct {
	// loaded is when the session last read the settings. It names that reading, and orders nothing, since a clock can be set back.
	loaded origin.ServerTime
	// empty says that the session found no list.
	empty bool
	// proved says that there has been evidence since. That holds for a later session which starts with the same reading.
	proved bool
	// lapsed says that evidence has run out since the last sample. Commits may not have waited meanwhile, even if they do again.
	lapsed bool
}

// unreloadedSQL is the evidence that freshet.commit_waits of set-up format 5 leaves to its caller: a server that has had
// no reload read its settings just before its start.
const unreloadedSQL = `to_regproc('freshet.first_xid_after_reload') IS NULL
  AND pg_postmaster_start_time() - pg_conf_load_time() BETWEEN '0' AND '5 s'`

func (s *synchrony) wantsEvidence() bool { return !s.proved && !s.empty }

// evidenceSQL must run just before the positions are read, so that they cover every commit that did not wait. It must be part
// of the same query, since a session reloads between two.
func evidenceSQL(seesCommits bool) string {
	if seesCommits {
		return "SELECT (" + unreloadedSQL + ") OR freshet.commit_waits();"
	}
	return "SELECT false;"
}

// saw takes each reading of the list.
func (s *synchrony) saw(p positions) {
	if p.loaded != s.loaded && s.proved {
		s.proved, s.lapsed = false, true
	}
	s.loaded, s.empty = p.loaded, p.syncSetting == ""
}

// reportLapse makes sure that at least one sample shows each doubt.
func (s *synchrony) reportLapse(sample *origin.Sample) {
	if s.lapsed && len(sample.SyncStandbys) > 0 {
		sample.SyncPending = true
	}
	s.lapsed = false
}
