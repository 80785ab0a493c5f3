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
	// loaded is when the session last read the settings, and empty says that it found no list.
	loaded origin.ServerTime
	empty  bool
	// proved says that there has been evidence since.
	proved bool
	// inherited says that all this is from an earlier session.
	inherited bool
	// reread says that the session has taken a reload itself, and so has a later time than the postmaster.
	reread bool
	// lapsed says that evidence has run out since the last sample. Commits may not have waited meanwhile, even if they do again.
	lapsed bool
}

// The flag is set if there has been no reload since the server started. After one, only freshet.commit_waits can tell.
// A server reads its settings just before its start. A much earlier time is a reload's, by a clock that has been set back.
const inForceSQL = "pg_postmaster_start_time() - pg_conf_load_time() BETWEEN '0' AND '5 s'"

// reloadSpread is how long after the postmaster a session may take a reload, and have the two pass for one.
const reloadSpread origin.ServerTime = 5_000_000

func (s *synchrony) wantsEvidence() bool { return !s.proved && !s.empty }

// evidenceSQL must run just before the positions are read, so that they cover every commit that did not wait. It must be part
// of the same query, since a session reloads between two.
func evidenceSQL(seesCommits bool) string {
	if seesCommits {
		return "SELECT " + inForceSQL + " OR freshet.commit_waits();"
	}
	return "SELECT " + inForceSQL + ";"
}

// saw takes each reading of the list.
func (s *synchrony) saw(p positions) {
	// A new session has the postmaster's time, and that reads the settings before any session does.
	same := s.inherited && s.reread && p.loaded < s.loaded && s.loaded-p.loaded <= reloadSpread
	reloaded := p.loaded != s.loaded && !same
	s.reread = !s.inherited && (s.reread || reloaded && s.loaded != 0)
	if reloaded && s.proved {
		s.proved, s.lapsed = false, true
	}
	s.loaded, s.empty, s.inherited = p.loaded, p.syncSetting == "", false
}

// bequest is what a new session on the same run of the server starts with.
func (s synchrony) bequest() synchrony {
	s.inherited = true
	return s
}

// reportLapse makes sure that at least one sample shows each doubt.
func (s *synchrony) reportLapse(sample *origin.Sample) {
	if s.lapsed && len(sample.SyncStandbys) > 0 {
		sample.SyncPending = true
	}
	s.lapsed = false
}
