package origin

import (
	"slices"

	"github.com/freshet/freshet/internal/model/wal"
)

// SyncRule says which of the standbys in synchronous_standby_names a commit waits for.
type SyncRule struct {
	// Count is how many. Zero stands for one.
	Count int
	// InOrder says that they are the first that are connected, rather than any.
	InOrder bool
}

// Needs returns how many standbys must hold a commit.
func (r SyncRule) Needs() int { return max(1, r.Count) }

// CommitDefault says whether commits wait for a replica's disk, in sessions that do not set synchronous_commit themselves.
type CommitDefault uint8

const (
	// CommitsWait is on or remote_apply, for every role that can log in.
	CommitsWait CommitDefault = iota
	// CommitsWeak is a weaker default of the server's or the database's.
	CommitsWeak
	// CommitsWeakForRole is a weaker setting of a role that can log in to the database.
	CommitsWeakForRole
	// CommitsHidden says that the probe's session has a setting of its own, which hides the server's.
	CommitsHidden
)

// Problem tells the operator why a quorum is not believed. It is empty for CommitsWait.
func (c CommitDefault) Problem() string {
	const effect = ", so it is treated as under acks: primary"
	return map[CommitDefault]string{
		CommitsWeak: "synchronous_commit is neither on nor remote_apply" + effect,
		CommitsWeakForRole: "a role that can log in to its database has a synchronous_commit that is neither on nor remote_apply" + effect +
			"; freshet doctor names the role",
		CommitsHidden: "Freshet's own sessions set synchronous_commit, which hides the server's default" + effect +
			"; run ALTER ROLE ... RESET synchronous_commit for its role, and take the setting out of its URL",
	}[c]
}

// PID is the process id of a server's backend.
type PID int32

// Standby is a replication connection to a member, other than the tier's own.
type Standby struct {
	PID PID
	// Name is its application_name, in lower case.
	Name string
	// Flushed is how far it has confirmed the log. It is zero unless it uses a slot, or the set-up's function tells.
	Flushed wal.LSN
	// PassedOver says that commits are known not to wait for it yet, since it is catching up.
	PassedOver bool
	// Backup says that it is a backup tool or an archiver, going by its name or by a base backup that it was seen to take.
	Backup bool
}

// WaitsForStandbys reports whether, as a primary, the member by default acknowledges only what a standby has on disk.
func (s *Sample) WaitsForStandbys() bool { return len(s.SyncStandbys) > 0 && s.Commits == CommitsWait }

// Lists reports whether the member's synchronous_standby_names lets a connection acknowledge commits.
func (s *Sample) Lists(standby Standby) bool {
	return slices.Contains(s.SyncStandbys, standby.Name) || slices.Contains(s.SyncStandbys, "*")
}

// Acknowledgers returns the connections that it Lists.
func (s *Sample) Acknowledgers() []Standby {
	return slices.DeleteFunc(slices.Concat(s.Standbys, s.Subscribers), func(standby Standby) bool { return !s.Lists(standby) })
}

// CanAcknowledge reports whether the member is a primary that has all the standbys which its commits wait for.
func (s *Sample) CanAcknowledge() bool {
	return s.Primary && (!s.WaitsForStandbys() || len(s.Acknowledgers()) >= s.SyncRule.Needs())
}
