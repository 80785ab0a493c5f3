package probe

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
)

// standbysInterval lets every regular probe look at the standbys, and few of the urgent ones.
// A primary whose commits wait for any is asked at every probe, since a newcomer can acknowledge one at once.
const standbysInterval = 50 * time.Millisecond

// newcomerTime is how long the standbys are read in full after one has come or gone. A base backup shows as one only once it has begun.
const newcomerTime = time.Second

// prepareStandbysSQL reads who follows the member, and what the database and its roles
// set synchronous_commit to. A role without pg_read_all_stats sees only the name of another role's connection, so
// how far that has flushed comes from its slot.
const prepareStandbysSQL = `PREPARE freshet_senders AS SELECT ARRAY(SELECT pid FROM pg_stat_get_wal_senders());
PREPARE freshet_standbys AS SELECT
  (WITH sender AS MATERIALIZED (
    SELECT pid, lower(application_name COLLATE "C") AS name, datid IS NOT NULL AS logical FROM pg_stat_get_wal_senders() JOIN pg_stat_get_activity(NULL) USING (pid)
    WHERE NOT starts_with(application_name, 'freshet:'))
  SELECT coalesce(json_agg(json_build_object('PID', pid, 'Name', name, 'Logical', logical, 'Flushed', coalesce(confirmed_flush_lsn, restart_lsn, '0/0') - '0/0',
    'Backup', name IN ('pg_basebackup', 'pg_receivewal', 'barman_receive_wal', 'barman_streaming_backup')
      OR coalesce(starts_with(slot_name, 'pg_basebackup_'), false),
    'Copying', pid IN (SELECT pid FROM pg_stat_get_progress_info('BASEBACKUP'))) ORDER BY pid), '[]')
  FROM sender LEFT JOIN pg_get_replication_slots() ON active_pid = pid),
  ` + callableSQL + `'confirmations'),
  ` + overrideSQL + `,
  ` + callableSQL + `'replay_rests'), ` + callableSQL + `'commit_waits'), ` + callableSQL + `'not_committing'),
  ` + callableSQL + `'receiver_name'), ` + weakRoleSQL + `, ` + ownSettingSQL

// callableSQL, with a name and a parenthesis after it, is whether the role can call a function of the set-up, which a shard may lack.
const callableSQL = `EXISTS (SELECT FROM pg_proc WHERE pronargs = 0 AND pronamespace = to_regnamespace('freshet')
    AND has_schema_privilege(pronamespace, 'USAGE') AND has_function_privilege(oid, 'EXECUTE') AND proname = `

// receiverSQL asks a replica for its receiver, and the name by which that has connected.
const receiverSQL = "SELECT coalesce((pg_stat_get_wal_receiver()).pid, 0), coalesce(freshet.receiver_name(), '')"

// errOverridden ends a session, because only a new one shows the default that applications now get.
var errOverridden = errors.New("the database's synchronous_commit has changed")

// standbys is what a connection last read with freshet_standbys.
type standbys struct {
	// at is when it was asked for. A late reply is no younger.
	at   time.Time
	list []origin.Standby
	// subscribers are the logical connections.
	subscribers []origin.Standby
	// senders is the row of freshet_senders from just before, and changedAt is when the list last gained or lost a standby.
	senders   string
	changedAt time.Time
	// outdated says that the senders may not be those of the list.
	outdated bool
	// steady says that the same senders stand for the same list.
	steady bool
	// copying are those of the list that have been seen to take a base backup.
	copying []origin.Standby
	// override is the synchronous_commit of ALTER DATABASE or ALTER ROLE ALL, if there is one.
	override string
	// weakRole and ownSetting are the answers to weakRoleSQL and ownSettingSQL.
	weakRole, ownSetting bool
	// namesReceiver says that receiverSQL works.
	namesReceiver bool
	// confirms says that confirmationsSQL works, and showsRest that restSQL does.
	confirms, showsRest bool
	// seesCommits says that freshet.commit_waits can be called, and seesWriters that freshet.not_committing can.
	seesCommits, seesWriters bool
}

func (s *standbys) due() bool { return time.Since(s.at) >= standbysInterval }

func (s *standbys) take(asked time.Time, r *reply) error {
	pids, row := r.row(1)[0], r.row(9)
	if r.err != nil {
		return r.err
	}
	if !s.at.IsZero() && row[2] != s.override {
		return errOverridden
	}
	var senders []sender
	err, earlier := json.Unmarshal([]byte(row[0]), &senders), *s
	*s = standbys{at: asked, confirms: row[1] == "t", override: row[2], showsRest: row[3] == "t", seesCommits: row[4] == "t", seesWriters: row[5] == "t"}
	s.namesReceiver, s.weakRole, s.ownSetting = row[6] == "t", row[7] == "t", row[8] == "t"
	for _, c := range senders {
		if c.Logical {
			s.subscribers = append(s.subscribers, c.Standby)
		}
	}
	senders = slices.DeleteFunc(senders, func(c sender) bool { return c.Logical })
	for _, c := range senders {
		// The server stops showing a backup before the client has read it all.
		if c.Copying || slices.ContainsFunc(earlier.copying, c.is) {
			s.copying = append(s.copying, c.Standby)
		}
	}
	for _, c := range senders {
		// A base backup has two connections of one name, which a standby that was there before may have too.
		wasStandby := slices.ContainsFunc(earlier.list, func(e origin.Standby) bool { return c.is(e) && !e.Backup })
		twin := !wasStandby && slices.ContainsFunc(s.copying, func(b origin.Standby) bool { return b.Name == c.Name })
		c.Backup = c.Backup || twin || slices.ContainsFunc(s.copying, c.is)
		s.list = append(s.list, c.Standby)
	}
	s.senders, s.changedAt = pids, earlier.changedAt
	if !slices.EqualFunc(senders, earlier.list, sender.is) {
		s.changedAt = asked
	}
	// A transaction may have listed the sessions before it lists the senders, so it takes two readings.
	s.outdated = pids != earlier.senders
	s.steady = !s.outdated && asked.Sub(s.changedAt) >= newcomerTime
	return err
}

// sender is an element of the list that freshet_standbys gives.
type sender struct {
	origin.Standby
	Copying, Logical bool
}

func (c sender) is(other origin.Standby) bool { return c.PID == other.PID }
