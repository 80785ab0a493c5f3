package probe

import (
	"encoding/json"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
)

// A pulse passes the evidence that commits wait from one prober of a primary to another. Without a superuser's set-up,
// a new session would otherwise need the next checkpoint, and each new keeper would go without the quorum for minutes.
//
// A prober that has the evidence holds a notice whose value it keeps raising. Three such beats vouch for a new session's settings:
//
//  1. The postmaster signals every session to reload, and only then starts the new one, which sees some beat.
//  2. The next beat may be from a query that had begun already.
//  3. The second is from a later query, which so has taken the reload, and shows that to its prober.
//  4. The third is posted only if that prober still has evidence, or has it again.
type pulse struct {
	// posted is the last beat of this session, if it has had one.
	posted []notice
	beats  int32
	// first is the session's first reading of the settings. After a reload of its own, the other may have yet to be signalled.
	first origin.ServerTime
	// heard has the first beat that this session saw of each other.
	heard map[origin.PID]int32
	// at is when it last beat or listened, and step is what the probe under way does.
	at   time.Time
	step pulseStep
}

type pulseStep int

const (
	resting pulseStep = iota
	beating
	listening
)

const (
	pulseKey      = 1179800402
	vouchingBeats = 3
	beatInterval  = 150 * time.Millisecond
	// listenInterval is longer, since listening reads all the server's locks.
	listenInterval = 300 * time.Millisecond
)

// listenSQL gives the last beat of each prober. The date leaves out a session that reloaded before its first query.
var listenSQL = `SELECT coalesce(json_object_agg(pid, beat), '{}') FROM (SELECT pid, max(objid::bigint) AS beat ` + fromNotices + ` AND ` + hasKey(pulseKey) + `
  AND pg_conf_load_time() < (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid())) GROUP BY pid) beats;`

// pulseSQL returns the statement that is due, if any. It must precede the positions, in their query. A glance may not listen.
func (s *connection) pulseSQL(mayListen bool) string {
	p, now := &s.pulse, time.Now()
	p.step = resting
	if !s.awaitsStandbys() {
		return ""
	}
	mayInherit := mayListen && s.synchrony.wantsEvidence() && s.synchrony.loaded == p.first
	switch {
	case s.synchrony.proved && now.Sub(p.at) >= beatInterval:
		old := p.posted
		p.beats++
		p.posted, p.at, p.step = []notice{newNotice(pulseKey, p.beats)}, now, beating
		return replaceSQL(old, p.posted)
	case mayInherit && now.Sub(p.at) >= listenInterval:
		p.at, p.step = now, listening
		return listenSQL
	}
	return ""
}

// take reads the row of pulseSQL, and reports whether another prober has vouched for the session's first reading.
func (p *pulse) take(r *reply) (vouched bool) {
	if p.step == resting {
		return false
	}
	row := r.row(1)
	if p.step == beating {
		return false
	}
	var beats map[origin.PID]int32
	if err := json.Unmarshal([]byte(row[0]), &beats); err != nil {
		r.err = errShape
		return false
	}
	for pid, beat := range beats {
		if first, known := p.heard[pid]; known {
			vouched = vouched || beat-first >= vouchingBeats
			beats[pid] = first
		}
	}
	p.heard = beats
	return vouched
}
