package pgmodel

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Lookups gives the relation four look-ups by a trip's rider. The zero value gives it none.
//
//	{name: riders_trip, key: [rider, id]}
//	{name: current_trip, key: [rider], where: {status: riding}}
//	{name: live_trips, by: [rider], where: {status: [requested, riding]}, max_rows: MaxRows}
//	{name: last_trips, by: [rider], order: [started desc], limit: Limit}
type Lookups struct {
	MaxRows, Limit int
}

// lookup is one of those tables.
type lookup struct {
	keyspace.Table
	// least is the lowest status that meets its where.
	least status
}

type status uint8

const (
	done status = iota
	requested
	// riding is unique among a rider's trips.
	riding
)

// rider is one of a bucket's riders, so a trip that changes hands stays in its bucket.
type rider uint8

const (
	// nobody is NULL.
	nobody rider = iota
	firstRider
	secondRider
)

// trip has the columns that look-ups go by. It is zero for a row that is absent.
type trip struct {
	rider   rider
	status  status
	started int
}

// Query is what a look-up's key stands for.
type Query struct {
	// Rows are the keys of all rows that it could ever find, and Results all that it has ever found, oldest first.
	Rows    []*Key
	Results []*Result

	table *lookup
	rider rider
}

// Result is what a query finds at one position of some log, or in one snapshot of a primary.
type Result struct {
	// Basis has, for each of the query's Rows, the last version that concerned it.
	Basis []*Version
	// Value is what a read must return: a row, an array or nothing.
	Value   []byte
	TooLong bool

	found []*Version
}

// LastConcern returns the latest of a version and those before it that was written to or from the query's rider.
func (q *Query) LastConcern(v *Version) *Version {
	for v.Previous != nil && v.rider != q.rider && v.Previous.rider != q.rider {
		v = v.Previous
	}
	return v
}

func (q *Query) selects(t trip) bool { return t.rider == q.rider && t.status >= q.table.least }

// run returns the query's result among some versions of its rows, and adds that to Results if it is new.
func (q *Query) run(versionOf func(*Key) *Version) *Result {
	r := new(Result)
	for _, key := range q.Rows {
		v := q.LastConcern(versionOf(key))
		r.Basis = append(r.Basis, v)
		if q.selects(v.trip) {
			r.found = append(r.found, v)
		}
	}
	for _, known := range slices.Backward(q.Results) {
		if slices.Equal(known.Basis, r.Basis) {
			return known
		}
	}
	if q.table.Limited {
		slices.SortFunc(r.found, func(a, b *Version) int { return cmp.Or(b.started-a.started, b.Key.id-a.Key.id) })
		r.found = r.found[:min(q.table.MostRows, len(r.found))]
	}
	var rows [][]byte
	for _, v := range r.found {
		rows = append(rows, v.Row())
	}
	switch joined := bytes.Join(rows, []byte(",")); {
	case q.table.IsList() && len(rows) > q.table.MostRows:
		r.TooLong = true
	case q.table.IsList():
		r.Value = slices.Concat([]byte("["), joined, []byte("]"))
	default:
		r.Value = joined
	}
	q.Results = append(q.Results, r)
	return r
}

func (s *Store) declare(l Lookups) {
	one, two := []keyspace.KeyType{keyspace.Int64}, []keyspace.KeyType{keyspace.Int64, keyspace.Int64}
	s.Tables = []keyspace.Table{{Name: TableName, Key: one}}
	if l == (Lookups{}) {
		return
	}
	s.lookups = []*lookup{
		{keyspace.Table{Name: "riders_trip", Key: two, Entry: keyspace.UniqueRow}, done},
		{keyspace.Table{Name: "current_trip", Key: one, Entry: keyspace.SoleRow}, riding},
		{keyspace.Table{Name: "live_trips", Key: one, Entry: keyspace.List, MostRows: l.MaxRows}, requested},
		{keyspace.Table{Name: "last_trips", Key: one, Entry: keyspace.List, MostRows: l.Limit, Limited: true}, done},
	}
	for _, table := range s.lookups {
		s.Tables = append(s.Tables, table.Table)
	}
}

// addQueries mixes the look-ups' keys in among those of the rows.
func (s *Store) addQueries() {
	if s.lookups == nil {
		return
	}
	s.queries = map[keyspace.Bucket][]*Key{}
	rows := slices.Clone(s.Keys)
	for number, shard := range s.owners {
		bucket, first := keyspace.Bucket(number), shard.Primary.log[0]
		inBucket := slices.DeleteFunc(slices.Clone(rows), func(key *Key) bool { return key.Bucket != bucket })
		for _, key := range inBucket {
			if v := first.after.row(key); !v.Absent {
				v.trip = s.anyTrip()
			}
		}
		for _, table := range s.lookups {
			for _, rider := range []rider{firstRider, secondRider} {
				name := table.Name + ":" + strconv.Itoa(int(rider)*s.Routing.Buckets+number)
				q := &Query{Rows: inBucket, table: table, rider: rider}
				if table.Entry == keyspace.UniqueRow {
					name, q.Rows = name+":"+strconv.Itoa(inBucket[0].id), inBucket[:1]
				}
				q.run(first.after.row)
				key := &Key{Name: name, Bucket: bucket, Query: q}
				s.Keys, s.byName[name], s.queries[bucket] = append(s.Keys, key), key, append(s.queries[bucket], key)
			}
		}
	}
	s.loop.Shuffle(len(s.Keys), func(i, j int) { s.Keys[i], s.Keys[j] = s.Keys[j], s.Keys[i] })
}

// anyTrip draws one that is not riding. Its time is often that of another.
func (s *Store) anyTrip() trip {
	return trip{
		rider:  virtual.Pick(s.loop, nobody, firstRider, firstRider, firstRider, firstRider, secondRider, secondRider),
		status: virtual.Pick(s.loop, done, requested), started: s.loop.IntN(8),
	}
}

// setTrip gives a record's newest version its columns. An update changes only some.
func (m *Member) setTrip(v *Version) {
	s := m.shard.store
	if s.lookups == nil || v.Absent {
		return
	}
	v.trip = s.anyTrip()
	if old := v.Previous; !old.Absent {
		v.rider = virtual.Pick(s.loop, v.rider, old.rider)
		v.started = virtual.Pick(s.loop, v.started, old.started)
	}
	if s.loop.Chance(0.4) && !m.hasRival(v) {
		v.status = riding
	}
}

// hasRival reports whether the unique index would keep a new version from riding. That also waits for a rival's end to show.
func (m *Member) hasRival(v *Version) bool {
	rides := func(other *Version) bool {
		return other.Key != v.Key && other.rider == v.rider && other.status == riding
	}
	rode := func(other *Version) bool { return rides(other.Previous) }
	return slices.ContainsFunc(m.tip().after.with(v.Record.Versions).bucket(v.Key.Bucket), rides) ||
		slices.ContainsFunc(m.waiting, func(c *commit) bool { return slices.ContainsFunc(c.record.Versions, rode) })
}

// rowsFor replaces each look-up's key by those of a few rows, which may be in its entry or enter it.
func (s *Store) rowsFor(keys []*Key) (rows []*Key) {
	if s.lookups == nil {
		return keys
	}
	add := func(row *Key) {
		if !slices.Contains(rows, row) {
			rows = append(rows, row)
		}
	}
	for _, key := range keys {
		if key.Query == nil {
			add(key)
			continue
		}
		for range virtual.Pick(s.loop, 1, 1, 2, 4) {
			add(virtual.Pick(s.loop, key.Query.Rows...))
		}
	}
	return rows
}

// noteResults runs the queries that a record concerns, as of its end.
func (s *Store) noteResults(r *Record) {
	for _, v := range r.Versions {
		for _, key := range s.queries[v.Key.Bucket] {
			if key.Query.LastConcern(v) == v {
				key.Query.run(r.after.row)
			}
		}
	}
}

// Attach adds a partition, which brings rows for some absent keys with no event in the stream. It is otherwise like Write.
func (m *Member) Attach(done func(Receipt)) bool {
	if !m.passes() || m.blocked(nil) {
		return false
	}
	s, r, before := m.shard.store, &Record{kind: tableCommit}, m.tip().after
	for _, old := range before.rows {
		if old.Absent && before.opens(old.Key.Bucket) {
			m.setTrip(s.newVersion(old.Key, old, r, false))
		}
	}
	version := before.catalog.Tables[0].Version
	version.Index = s.newMark()
	r.after = before.with(r.Versions)
	r.after.catalog = s.newCatalog(version)
	s.noteResults(r)
	m.commit(r, done)
	return true
}
