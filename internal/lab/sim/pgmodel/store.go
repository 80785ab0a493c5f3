// Package pgmodel is a model of sharded PostgreSQL, as awkward as the real servers were measured
// to be: a commit is streamed before it shows, a restarted primary shows what no replica has,
// a new timeline reuses LSNs and transaction ids, and catalog changes leave the stream silent.
//
// It shares no logic with the tier. It keeps the truth that the checker judges answers by: every
// Version of every key, and whether a promotion has discarded it.
package pgmodel

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/ticket"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// TableName is the one relation, and its table by primary key.
const TableName = "trips"

// Observer is told what the checker needs to know about the store.
type Observer interface {
	// Acknowledged is called when a primary reports a commit as a success.
	Acknowledged(record *Record)
	// OriginRead is called for each key that a member reads for the tier, and several times for a long list.
	OriginRead(shard *Shard)
	// WroteBeside is called when a server that no keeper may admit acknowledges a write.
	WroteBeside(m *Member)
	// Harmed is called when the tier has weakened the store.
	Harmed(shard *Shard, how string)
}

// Store is all the shards.
type Store struct {
	Shards  []*Shard
	Keys    []*Key
	Routing keyspace.Routing
	// Tables has TableName, and then the look-ups.
	Tables []keyspace.Table
	// Confirming has the operator follow each take with freshet.confirm.
	Confirming bool
	// LargeRows gives later versions a body that is stored out of line. BodyChanges is the share of writes that set it.
	LargeRows   bool
	BodyChanges float64

	loop     *virtual.Loop
	observer Observer
	byName   map[string]*Key
	versions []*Version
	// owners is where the application writes each bucket: nil while the bucket moves.
	owners []*Shard
	// runs counts starts of servers.
	runs        int
	lastSeal    origin.Seal
	lastReceipt origin.Receipt

	lookups []*lookup
	// queries has the look-ups' keys.
	queries map[keyspace.Bucket][]*Key
}

// Key is a primary key, which may or may not have a row, or else a look-up's key.
type Key struct {
	Name   string
	Bucket keyspace.Bucket
	// Versions has all there have been, oldest first, on whatever timeline.
	Versions []*Version
	// Query is set for a look-up's key, which has no Versions.
	Query *Query

	id int
}

// Version is one value of a key.
type Version struct {
	Key *Key
	// Number is unique in the store, and rises with time.
	Number int
	Absent bool
	// Previous is the version that this one overwrote.
	Previous *Version
	Record   *Record
	// body is the Number of the version that set the row's large value, or zero if it has none.
	body int

	trip
}

// Row spells out the version's number, in rows of differing sizes.
func (v *Version) Row() []byte {
	if v.Absent {
		return nil
	} else if v.body != 0 {
		return largeRow(v.Number, v.body)
	}
	const padding = "                                        "
	row := strconv.AppendInt(make([]byte, 0, 48), int64(v.Number), 10)
	return append(row, padding[:v.Number*7%len(padding)]...)
}

// Follows reports whether v is earlier itself, or overwrote it in one or more steps.
func (v *Version) Follows(earlier *Version) bool {
	for v != nil && v.Number > earlier.Number {
		v = v.Previous
	}
	return v == earlier
}

// Record is one record of a log. Members that hold it share the pointer.
type Record struct {
	origin.Commit
	Shard    *Shard
	Versions []*Version
	// Lost says that the record is not part of the shard's history: a promotion or a restore left it out,
	// or a deposed primary wrote it.
	Lost bool
	// SeemedSafe says that it was lost although every member that could be promoted may once
	// have had it.
	SeemedSafe bool
	// Replicated says that a replica which the primary may wait for has received it at some time, and Copied that any has.
	Replicated, Copied bool
	Acknowledged       bool
	// Shown is when the primary that wrote a commit let queries see it, acknowledged or not, or zero.
	Shown virtual.Time

	kind recordKind
	// interrupts is where it begins, if a server wrote it as it stopped, recovered or was promoted. Otherwise it is zero.
	interrupts wal.LSN
	// nextXID and open are as of the record's end, and ends is the open transaction that it commits.
	nextXID origin.FullXID
	open    []*Transaction
	ends    *Transaction
	// The stream lacks the changes of an unpublished commit, and has wrong rows for a mislabelled one.
	unpublished, mislabelled bool
	// unstreamed says that it lacks the commit itself too.
	unstreamed bool
	// beside is the catalog that the stream decodes it under, if it is of a table that a waiting commit's DDL leaves alone.
	beside *origin.Catalog
	// moved says that it changes the ownership of a bucket.
	moved   bool
	flushed virtual.Time
	// Regained is when the undoing of a failover last brought it back, on a shard with the interlock. Until then it
	// counted as lost and reads went on, so it is owed as if it had been acknowledged then.
	Regained virtual.Time
	history  *wal.History
	after    contents
	undoneBy *undoing
	notes    []origin.Note
	// guardedFrom is as in origin.Note.
	guardedFrom wal.LSN
	// tickets is as of the record's end. commits is the transaction with a ticket that it commits, and bears one whose id it has. Either may be zero.
	tickets        *ticketLog
	commits, bears ticket.ID
	// Run is the one that wrote it.
	Run token.Incarnation
}

// Servable reports whether the tier may show what the record wrote. Under a quorum that takes a replica which the primary
// waits for, and otherwise any replica if it waits at all and the tier knows of one.
func (r *Record) Servable() bool {
	s := r.Shard
	quorate := s.Kind == Quorum && !s.lapsed.covers(r)
	return !s.Kind.Synchronous() || s.ListedAlone.covers(r) || r.Replicated || r.Copied && !quorate
}

// System is the database system that wrote the record.
func (r *Record) System() wal.SystemID { return r.history.System }

// Position is where the record ends.
func (r *Record) Position() wal.Position {
	return wal.Position{Timeline: r.history.Timeline, LSN: r.End}
}

// Superseded returns when a write was first acknowledged on a history without this record.
func (r *Record) Superseded() (virtual.Time, bool) {
	if u := r.undoneBy; u != nil {
		return max(u.firstAck, u.noticed), u.firstAck != 0
	}
	for _, ack := range r.Shard.firstAcks {
		if !ack.history.Contains(r.Position()) && ack.history.Timeline > r.history.Timeline {
			return ack.at, true
		}
	}
	return 0, false
}

// recordKind is zero for a record of another database, or the start of a timeline.
type recordKind uint8

const (
	// runningXacts is what a new slot waits for.
	runningXacts recordKind = iota + 1
	rowCommit
	// tableCommit locks the whole table.
	tableCommit
)

// contents is a shard's database at one position. It is immutable.
type contents struct {
	rows      []*Version
	catalog   *origin.Catalog
	ownership *origin.Ownership
	interlock interlock
	// closed lists the buckets that take no more writes, though they may still be owned.
	closed []keyspace.Bucket
}

func (c contents) row(key *Key) *Version {
	return c.rows[slices.IndexFunc(c.rows, func(v *Version) bool { return v.Key == key })]
}

func (c contents) with(versions []*Version) contents {
	c.rows = slices.Clone(c.rows)
	for _, v := range versions {
		if i := slices.IndexFunc(c.rows, func(old *Version) bool { return old.Key == v.Key }); i >= 0 {
			c.rows[i] = v
		} else {
			c.rows = append(c.rows, v)
		}
	}
	return c
}

// opens reports whether the trigger lets an application write to a bucket.
func (c contents) opens(bucket keyspace.Bucket) bool {
	claim := c.claim(bucket)
	if flaw.On(flaw.Confine) {
		return claim.Epoch != 0
	}
	return claim.Owned && !slices.Contains(c.closed, bucket)
}

func (c contents) claim(bucket keyspace.Bucket) origin.Claim {
	for _, claim := range c.ownership.Claims {
		if claim.Bucket == bucket {
			return claim
		}
	}
	return origin.Claim{}
}

// New builds a store with a shard of each kind given, and the keys 0 to keys-1, most with a row.
func New(loop *virtual.Loop, observer Observer, kinds []Kind, buckets, keys int, lookups Lookups) *Store {
	s := &Store{
		Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: buckets},
		loop:    loop, observer: observer, byName: map[string]*Key{},
	}
	s.declare(lookups)
	for number, kind := range kinds {
		s.Shards = append(s.Shards, newShard(s, keyspace.Shard(number), kind))
	}
	for bucket := range buckets {
		shard := s.Shards[bucket%len(kinds)]
		s.owners = append(s.owners, shard)
		ownership := shard.Primary.log[0].after.ownership
		ownership.Claims = append(ownership.Claims, origin.Claim{Bucket: keyspace.Bucket(bucket), Epoch: 1, Owned: true})
	}
	for id := range keys {
		key := s.newKey(id)
		s.Keys, s.byName[key.Name] = append(s.Keys, key), key
		first := s.Owner(key).Primary.log[0]
		first.after.rows = append(first.after.rows, s.newVersion(key, nil, first, id%7 == 6))
	}
	s.addQueries()
	return s
}

// Owner is the shard that takes writes for a key, or nil while its bucket moves.
func (s *Store) Owner(key *Key) *Shard { return s.owners[key.Bucket] }

// VersionOf finds the version that a row spells out, or nil.
func (s *Store) VersionOf(row []byte) *Version {
	digits, _, _ := bytes.Cut(bytes.TrimPrefix(row, []byte(largeRowStart)), []byte(","))
	number, err := strconv.Atoi(string(bytes.TrimSpace(digits)))
	if err != nil || number < 0 || number >= len(s.versions) || !bytes.Equal(s.versions[number].Row(), row) {
		return nil
	}
	return s.versions[number]
}

func (s *Store) newKey(id int) *Key {
	return &Key{Name: TableName + ":" + strconv.Itoa(id), Bucket: keyspace.Bucket(id % s.Routing.Buckets), id: id}
}

func (s *Store) newVersion(key *Key, previous *Version, record *Record, absent bool) *Version {
	v := &Version{Key: key, Number: len(s.versions), Absent: absent, Previous: previous, Record: record}
	if s.LargeRows && !absent {
		s.setBody(v)
	}
	s.versions, key.Versions, record.Versions = append(s.versions, v), append(key.Versions, v), append(record.Versions, v)
	return v
}

func (s *Store) newCatalog(version origin.TableVersion) *origin.Catalog {
	catalog := &origin.Catalog{Fingerprint: origin.Fingerprint(s.loop.Uint64())}
	for _, table := range s.Tables {
		table.Routing = s.Routing
		catalog.Tables = append(catalog.Tables, origin.Table{Table: table, Plan: "plan", Confined: true, Version: version})
	}
	return catalog
}

func (s *Store) newMark() origin.Mark { return origin.Mark(s.loop.Uint64()) }

func (s *Store) everyTable(why string) (changes []origin.TableChange) {
	for _, table := range s.Tables {
		changes = append(changes, origin.TableChange{Table: table.Name, Why: why})
	}
	return changes
}

func change(v *Version) origin.Change {
	c := origin.Change{Key: v.Key.Name, Slot: keyspace.SlotOf([]byte(v.Key.Name)), Bucket: v.Key.Bucket, Row: v.Row()}
	if v.Absent {
		c.Op = origin.Delete
	}
	return c
}
