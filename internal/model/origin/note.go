package origin

import (
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// Note is a database's own record of a run of its primary. A run makes one before its first write to a cached table, or its first recorded token.
// A list of them is oldest first, and ends with the present run, whether or not that has written.
type Note struct {
	Booted ServerTime
	// The run took up the log at or before Began, and wrote to no cached table before it.
	Began wal.LSN
	// Reach is how much of the run's log the database surely has. It is at or past each recorded token that has survived, and short of each that has not.
	Reach wal.LSN
	// Before GuardedFrom no trigger made notes, so a run may have written with none. It is the same in all notes of a list.
	GuardedFrom wal.LSN
	// Made is false for the present run's, if the database does not have it yet.
	Made bool
	// Replaced says that the note has come by a dump or a template, and Upgraded that it is from another cluster.
	Replaced, Upgraded bool
	Contents           Contents
	// Recovery is the present run's own, if it has had one.
	Recovery Recovery
	// Recovered says that the run began with one, or as a replica, or that its statistics no longer tell.
	Recovered bool
	// Interlude is one that came after the note before, and before this run. It may have been of a restored copy.
	Interlude Recovery
	Link      Link   `json:",omitempty"`
	Backup    Backup `json:",omitempty"`
	// Badges, in a list's last note, are those that the server remembers to have held the shard's place.
	Badges []keyspace.Badge `json:",omitempty"`
}

// Link is what the files of the log showed of the time since the note before. The SQL function freshet.find_link has the same numbers.
type Link uint8

// The links.
const (
	LinkUnknown Link = iota
	LinkUnbroken
	// LinkBroken says that pg_resetwal has thrown log away, perhaps after a crash.
	LinkBroken
)

// Adjoins reports whether no pg_resetwal came between the note before and this one. That always goes on to a later segment.
func (n Note) Adjoins(earlier Note, segment wal.LSN) bool {
	return n.Link == LinkUnbroken || !earlier.Replaced && n.Began/segment == max(earlier.Began, earlier.Reach)/segment
}

// Backup names the base backup that made a run's data directory. It is zero if none is known to have, and negative if the note is too old to say.
type Backup int32

// Copies reports whether the run's data directory was made by another base backup than an earlier run's.
func (n Note) Copies(earlier Note) bool {
	return n.Backup > 0 && earlier.Backup >= 0 && n.Backup != earlier.Backup
}

// FollowsReset reports whether a reset of the log came before the note.
func (n Note) FollowsReset() bool { return n.Link == LinkBroken }

// NoteStamp tells a present run's note from its others, and from those of other runs.
type NoteStamp uint64

// StampOfNotes returns that of a list's last note, or zero.
func StampOfNotes(notes []Note) NoteStamp {
	if len(notes) == 0 {
		return 0
	}
	last := &notes[len(notes)-1]
	stamp := NoteStamp(last.Booted) + NoteStamp(last.Recovery) + NoteStamp(last.GuardedFrom)
	if len(notes) > 1 && notes[len(notes)-2].Replaced {
		stamp += NoteStamp(last.Contents)
	}
	return stamp
}

// Recovery names one from a crash, or is zero.
type Recovery uint32

// Contents is a digest of the set-up's tables, which a dump makes anew.
type Contents uint32
