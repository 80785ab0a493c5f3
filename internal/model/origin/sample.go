package origin

import (
	"errors"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wal"
)

// ServerTime is a reading of a member's own wall clock, in microseconds since 1970.
type ServerTime int64

// ErrChanging says that a member changed its role, timeline or set-up under a probe.
// The next probe is likely to work, and may use the same connection.
var ErrChanging = errors.New("the member changed during the probe")

// Sample is a member's answer to a probe. The positions are read first, then the snapshot,
// catalog and ownership, then After, and last the role and the history.
type Sample struct {
	History wal.History
	// Primary is the member's role, which was the same before and after the positions were read.
	Primary bool
	// Started tells one run of the server from the next, and two servers apart.
	Started ServerTime
	// Booted is when the postmaster started. Unlike Started it outlasts the crash of a backend,
	// which loses no flushed log, and every connection sees the same value.
	Booted ServerTime
	// Database is the one that had the URL's name when Replayed had been read. History.System covers it.
	Database wal.Database
	// Resumed is where a primary began to write after it booted, or a later position.
	Resumed wal.LSN
	// Recovered is where a primary's replay of the log ended, or zero if it began after a clean stop.
	// It is wal.Reset if the log was thrown away unreplayed.
	Recovered wal.LSN
	Clock     ServerTime
	// Notes are a primary's, if its set-up keeps them. They are immutable.
	Notes []Note
	// FirstXID is the first that the cluster gave out, if pg_upgrade has lately made it. That freezes template0 there.
	FirstXID XID
	// Connection tells apart a prober's connections to a primary.
	Connection ConnectionID

	// Held is how much log the member has: the flush LSN of a primary, and the higher of the
	// receive and replay LSNs of a replica. All of it belongs to History.
	Held wal.LSN
	// Inserted is how far a primary has laid out its log, flushed or not.
	Inserted wal.LSN
	// Segment is the size of a file of the log.
	Segment wal.LSN
	// Replayed is the replay LSN of a replica, and Held on a primary.
	Replayed wal.LSN
	// After is an upper bound for what Catalog and Ownership saw, as Fill.Upper is for a row. On a primary it may not be flushed.
	After wal.LSN

	// SyncStandbys lists the names in synchronous_standby_names, in lower case, "*" included.
	SyncStandbys []string
	SyncRule     SyncRule
	// SyncPending says that the list is not empty, but commits past Held are not yet known to wait for it. The server starts
	// to make them only when its checkpointer has read the setting.
	SyncPending bool
	// Standbys are those that follow the member, and Subscribers its logical connections, which can acknowledge commits too.
	// They may be 50 ms old, except on a primary with SyncStandbys.
	Standbys, Subscribers []Standby
	// IdleSlot is the lowest position of a physical slot that no connection uses, or zero. It is unset unless asked for.
	IdleSlot wal.LSN
	// IdleSlotName is that slot's name.
	IdleSlotName string
	// Receiver is the process by which it followed another once Held had been read, or zero.
	Receiver PID
	// ReceiverName is that connection's application_name. It is empty unless the set-up's function tells.
	ReceiverName string
	// Backlog says that a replica has asked for no log since it started, so it may have more on disk than Held.
	Backlog bool
	// Commits is the synchronous_commit that writers' sessions begin with.
	Commits CommitDefault
	// Snapshot is what a primary showed. It is unset on a replica.
	Snapshot Snapshot
	// FlushedAfter is a primary's flush LSN once it had shown that.
	FlushedAfter wal.LSN
	// Tickets is immutable. It is nil on a replica, and if the set-up has none.
	Tickets *Tickets
	// Page answers Question.Page. It was read before the positions.
	Page *StatusPage
	// UnwrittenSince, unless it is zero, is a position past which a primary's log has no commit of a write, as far as Held,
	// but for those of Dispute. That is immutable, or nil.
	UnwrittenSince wal.LSN
	Dispute        *Dispute
	// Written says that the log has been read for that, and has one.
	Written bool
	// NoDDL says that the probe looked, and no transaction was altering a cached table once Held had been read.
	NoDDL bool
	// Shown has, for each table, a position up to which a primary shows every commit that changed it. It is immutable, and unset unless asked for.
	Shown map[string]wal.LSN
	// OldestWriter is a primary's oldest open write transaction, and zero if there is none.
	OldestWriter XID
	// UnusedXID is the first id that a primary had not given out once Replayed had been read.
	UnusedXID XID
	// Locked are the budget locks that this probe's connection holds, and LockedAnew those of
	// them that it did not at its previous probe.
	Locked, LockedAnew Locks

	// Interlock was read after Held.
	Interlock Interlock
	// Seals are the parts of its Seal.
	Seals     Seals
	Promotion Promotion

	Catalog   *Catalog
	Ownership *Ownership
	// NextXID had not been given out when the member already showed Catalog. A transaction with
	// this id or a later one wrote nothing under an earlier catalog.
	NextXID XID
	// Straddled names the tables that may still have an open writer from before they were
	// published as they are now. The stream lacks some changes of such a writer.
	Straddled []string
	// Unsettled names the tables that DDL, which waits for no writer, was changing once Replayed had been read. A primary
	// may have logged its commit, and decode later writes under it, while Catalog is still that from before.
	Unsettled []string
	// Overheld says that this node's stream makes the member keep too much log.
	Overheld bool
	// Restart is that of one of the tier's slots on the member, or zero.
	Restart Restart
}

// Question is what a probe is to do besides taking a Sample.
type Question struct {
	// Locks are the budget locks to hold on the member.
	Locks Locks
	// Admit is the history whose primary may take writes. The probe's session holds the admission lock for as long as it
	// is asked to, and shows a primary of just that history.
	Admit wal.History
	// LeaveHomeSlot has the keeper's HomeSlot made, in place of any that the member's last answer showed.
	LeaveHomeSlot bool
	// History is the shard's. A primary that it has left behind may answer with Sample.UnwrittenSince.
	History wal.History
	// DDL has a primary's probe find out Sample.NoDDL, which costs the server more.
	DDL bool
	// Shown does the same for Sample.Shown.
	Shown bool
	// Progress has it find out Sample.IdleSlot, and bring the Flushed of its Standbys up to date.
	Progress bool
	// Page, if set, is for a primary with tickets to read.
	Page *PagePermit
	// Unhurried says that nothing waits for the answer. To spare an idle member, the probe may then risk a second round trip.
	Unhurried bool
}

// Shares is how many parts a shard's origin limit has. Each has its own budget lock.
const Shares = 2

// Locks is a set of budget locks, by share.
type Locks [Shares]bool

// Without returns those of the locks that are not among the others.
func (l Locks) Without(others Locks) Locks {
	for i := range l {
		l[i] = l[i] && !others[i]
	}
	return l
}

// Snapshot is pg_current_snapshot(), with all ids but the first cut to 32 bits.
type Snapshot struct {
	// Oldest is the first id that had not finished.
	Oldest FullXID
	// Next is past every id that had.
	Next    XID
	Running []XID
}

// Shows reports whether a recently committed transaction was visible.
func (s Snapshot) Shows(xid XID) bool { return xid.Before(s.Next) && !slices.Contains(s.Running, xid) }

// Full returns one of the snapshot's ids with its epoch.
func (s Snapshot) Full(xid XID) FullXID { return s.Oldest + FullXID(xid-XID(s.Oldest)) }

// Fingerprint changes with any DDL that touches a cached table, harmless or not, even if it is undone.
// It is the same on all members of a shard at one position, and covers the tables' configuration.
type Fingerprint uint64

// Catalog describes the cached tables on one shard.
type Catalog struct {
	Fingerprint Fingerprint
	// Tables has one element for each configured table.
	Tables []Table
	// OldSetUp says that the shard's set-up is the last release's, and should be run again.
	OldSetUp bool
}

// Table finds a table by its name. The catalog may be nil.
func (c *Catalog) Table(name string) *Table {
	for i := 0; c != nil && i < len(c.Tables); i++ {
		if c.Tables[i].Name == name {
			return &c.Tables[i]
		}
	}
	return nil
}

// FingerprintOf is like Fingerprint for one table: DDL on another's relations leaves it alone. It is zero for a table that is not cached.
func (c *Catalog) FingerprintOf(name string) Fingerprint {
	if t := c.Table(name); t != nil {
		return c.Fingerprint ^ t.Others
	}
	return 0
}

// Table is one cached table.
type Table struct {
	keyspace.Table
	Version TableVersion
	// Definition is that of the settings which the table was described under.
	Definition keyspace.Definition
	// Others is the part of the catalog's fingerprint that only other tables account for.
	Others Fingerprint
	// Plan tells a filler how to read the table. Only package fill looks inside.
	Plan string
	// Problem, if set, is why the table cannot be served, with the fix. Key may then be empty.
	Problem string
	// Withheld says that the Problem is a member's and not the table's, so a read is worth retrying.
	Withheld bool
	// Confined says that the shard takes the table's rows only in its own buckets, and had no others when that began.
	Confined bool
	// Unlisted says that a row filter could hide a partition's writes from the stream, and leave no trace. The table stays Straddled meanwhile.
	Unlisted bool `codec:"ignorable"`
	// Relations are the table itself and its partitions at every depth.
	Relations []Relation
	// Types are the oids of the user-defined types that its key and cached columns are made of.
	Types []uint32
	// Source is the configured relation's name.
	Source string
}

// Followed reports whether the table's changes must be read. One with a Problem keeps its Plan if
// another session may serve it under the same fingerprint.
func (t *Table) Followed() bool { return t.Problem == "" || t.Plan != "" }

// Relation is a table or partition as the stream sends it.
type Relation struct {
	OID uint32
	// KeyAt gives the place of each key column among the columns that are sent.
	KeyAt []int
	// PrimaryKeyAt does the same for a look-up's primary key. Both keys are in the replica identity.
	PrimaryKeyAt []int
}

// Ownership is a shard's own record of the buckets that it has or once had.
type Ownership struct {
	// Shard is the number that the set-up SQL gave the shard.
	Shard keyspace.Shard
	// Epoch is no lower than that of any claim. Every release or take raises it.
	Epoch  keyspace.Epoch
	Claims []Claim
	// Badge and Heritage are zero under the second format of the set-up.
	Badge    keyspace.Badge
	Heritage Heritage
	// Native says that the badge was drawn in this very database system, and has not come through pg_upgrade.
	Native bool
	// TableRestored is where a cached table was last made anew, as from a dump, or zero. What was written before may be gone.
	TableRestored wal.LSN
	RestoreMark   RestoreMark `codec:"ignorable"`
	// RenewsMark says that every token has the new mark once a restore's note has committed. Before set-up format 7, tickets may not.
	RenewsMark bool `codec:"ignorable"`
	// KeepsReceipts is false under set-up format 5, which has no Handovers.
	KeepsReceipts bool       `codec:"ignorable"`
	Handovers     []Handover `codec:"ignorable"`
	// Confirmed is zero if the shard has no such record.
	Confirmed Confirmation
}

// RestoreMark is a number that every restore of a dump changes. It is zero until the first, and under set-up format 5.
type RestoreMark uint32

// Heritage identifies the very row that holds a shard's badge. It outlives pg_upgrade, and not a dump or a new set-up.
type Heritage uint64

// SameTable reports whether two are of one table, by its oid in the upper half. A dump makes that anew, and pg_repack only the row.
func (h Heritage) SameTable(other Heritage) bool { return h>>32 == other>>32 }

// Claim says that a shard took or released a bucket at an epoch.
type Claim struct {
	Bucket keyspace.Bucket
	Epoch  keyspace.Epoch
	Owned  bool
	// Seized says that it took the bucket with no release, so the rows may lack writes that another shard had acknowledged.
	Seized bool
	// Rows stands for what the bucket held at this take or release. It is zero if that is not known.
	Rows RowsDigest
	// LastSeized is the epoch at which the shard last seized it, or zero. It outlasts later moves.
	LastSeized keyspace.Epoch
	// LastTaken and LastRows are the epoch and rows of the last take that the shard has since released, or zero.
	LastTaken keyspace.Epoch
	LastRows  RowsDigest
}

// RowsDigest is a short checksum of a bucket's cached rows.
type RowsDigest uint32

// EndsAt reports whether the member's log ends at a position where another log would hardly end by chance.
func (s *Sample) EndsAt(lsn wal.LSN) bool { return s.Held == lsn && lsn%wal.SmallestSegment != 0 }

// Explains reports whether a replica can have got to a position by following this primary. The
// record that switches segments takes it to the segment's end, which the primary may still be flushing.
func (s *Sample) Explains(replayed wal.LSN) bool {
	return replayed <= s.Held || replayed%wal.SmallestSegment == 0 && replayed <= s.Inserted
}
