package probe

import (
	"cmp"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/origin"
)

// waitingValues are the spellings of synchronous_commit under which a commit waits for a replica's disk.
const waitingValues = "on,true,yes,1,remote_apply"

// commitSettingsSQL has each synchronous_commit that is stored for this database or for a role in it.
const commitSettingsSQL = `(SELECT setrole, setdatabase, lower(split_part(setting, '=', 2)) AS value FROM pg_db_role_setting, unnest(setconfig) setting
    WHERE starts_with(setting, 'synchronous_commit=') AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))) stored`

// overrideSQL is the one that all roles get in place of the server's, or nothing.
const overrideSQL = `coalesce((SELECT value FROM ` + commitSettingsSQL + ` WHERE setrole = 0 ORDER BY setdatabase DESC LIMIT 1), '')`

// ownSettingSQL is whether the session's own role has one.
const ownSettingSQL = `EXISTS (SELECT FROM ` + commitSettingsSQL + ` WHERE pg_get_userbyid(setrole) = session_user)`

// weakRoleSQL is whether another role can log in to this database with a weak one. Its grants do not tell what it can write, as through a view or a function.
const weakRoleSQL = `EXISTS (SELECT FROM (SELECT DISTINCT ON (setrole) setrole, value FROM ` + commitSettingsSQL + ` ORDER BY setrole, setdatabase DESC) own
    JOIN pg_roles login ON login.oid = setrole AND rolcanlogin AND rolname <> session_user
    WHERE value <> ALL ('{` + waitingValues + `}') AND has_database_privilege(login.oid, current_database(), 'CONNECT'))`

// commitSource is where a session has its synchronous_commit from. That is settled at the login.
type commitSource string

const (
	fromServer   commitSource = "server"
	fromDatabase commitSource = "database"
	fromRole     commitSource = "role"
)

const commitSourceSQL = `(SELECT CASE WHEN source IN ('default', 'environment variable', 'configuration file', 'command line') THEN '` + string(fromServer) + `'
    WHEN source IN ('global', 'database') THEN '` + string(fromDatabase) + `'
    WHEN source IN ('user', 'database user') THEN '` + string(fromRole) + `' ELSE source END FROM pg_settings WHERE name = 'synchronous_commit')`

// withdrawn reports whether a new session would no longer have the setting from this source.
func (c commitSource) withdrawn(now *standbys) bool {
	return c == fromDatabase && now.override == "" || c == fromRole && !now.ownSetting
}

// commitDefault returns how writers commit, given the session's own synchronous_commit.
func (s *connection) commitDefault(own string) origin.CommitDefault {
	switch {
	case s.standbys.override == "" && s.commitSource != fromServer:
		return origin.CommitsHidden
	case !slices.Contains(strings.Split(waitingValues, ","), cmp.Or(s.standbys.override, own)):
		return origin.CommitsWeak
	case s.standbys.weakRole:
		return origin.CommitsWeakForRole
	}
	return origin.CommitsWait
}
