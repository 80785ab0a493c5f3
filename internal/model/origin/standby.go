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

// PID is the process id of a server's backend.
type PID int32

// Standby is a physical replication connection to a member, other than the tier's own.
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
func (s *Sample) WaitsForStandbys() bool { return len(s.SyncStandbys) > 0 && !s.WeakCommits }

// CanAcknowledge reports whether the member is a primary that has all the standbys which its commits wait for.
func (s *Sample) CanAcknowledge() bool {
	missing := s.SyncRule.Needs()
	for _, standby := range s.Standbys {
		if slices.Contains(s.SyncStandbys, standby.Name) || slices.Contains(s.SyncStandbys, "*") {
			missing--
		}
	}
	return s.Primary && (!s.WaitsForStandbys() || missing <= 0)
}
