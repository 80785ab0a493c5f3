package config

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

// Acks is the durability that the operator declares for a shard's acknowledged writes.
type Acks string

const (
	// AcksPrimary assumes nothing beyond the primary's own disk.
	AcksPrimary Acks = "primary"
	// AcksQuorum declares that no write is acknowledged until two members hold it, and that no
	// promotion loses one. Proofs then need all members but one, so hits go on while any one is down,
	// the primary too. It is off by default because no server can show how a failover will choose, and
	// a false declaration gives stale reads. Turn it on wherever it is true. See journal/quorum.md.
	AcksQuorum Acks = "quorum"
)

// Interlock says whether a server refuses the writes that the cache is not watching. The zero value is on.
type Interlock string

// InterlockOff is for a database in which no write may depend on the cache. It is not the default because a dead
// replica then stops its shard's reads, and a table's absences are refused. See journal/confined-rows.md.
const InterlockOff Interlock = "off"

// On reports whether the set-up installs the condition, and nodes require it.
func (i Interlock) On() bool { return i != InterlockOff }

// Spec describes the store. All nodes of a cluster share it, so it holds no secret, and all
// defaults are filled in.
type Spec struct {
	Routing keyspace.Routing `json:"routing"`
	Tables  []Table          `json:"tables"`
	// Shards is indexed by shard number.
	Shards []Shard `json:"shards"`
	// Copies is zero if the file leaves it to the cluster, whose default depends on the release that founded it.
	Copies placement.Copies `json:"copies,omitempty"`
}

// Table is a table to cache.
type Table struct {
	// Name is the prefix of the table's keys.
	Name string `yaml:"name" json:"name"`
	// Relation is the table's name as written in SQL, optionally qualified or quoted.
	Relation string `yaml:"relation" json:"relation"`
	// Columns limits the cached columns, which saves memory, keeps the rest from readers, and lets
	// others be added with no refill. It is off (empty) since a column that is left out is silently
	// missing from rows. Set it for a table with large, private or generated columns. See journal/columns.md.
	Columns []string `yaml:"columns" json:"columns,omitempty"`
	// Key makes the table a look-up of one row by unique columns, and By one of a list of rows. See journal/look-ups.md.
	Key []string `yaml:"key" json:"key,omitempty"`
	By  []string `yaml:"by" json:"by,omitempty"`
	// Where leaves rows out of a look-up.
	Where Where `yaml:"where" json:"where,omitempty"`
	// Order sorts a list. The primary key breaks ties.
	Order []SortKey `yaml:"order" json:"order,omitempty"`
	// A list has one of these two. It is cut off after Limit rows, and is an error with more than MaxRows.
	Limit   int `yaml:"limit" json:"limit,omitempty"`
	MaxRows int `yaml:"max_rows" json:"max_rows,omitempty"`
	// RouteBy is the key column that selects the bucket. Empty means the primary key's first.
	RouteBy string `yaml:"route_by" json:"route_by,omitempty"`
	// Routing, if set, takes the place of the store's for this table.
	Routing TableRouting `yaml:"routing" json:"routing,omitzero"`
	// Interlock, if off, lets any shard take any of the table's rows. Its absences are then refused.
	Interlock Interlock `yaml:"interlock" json:"interlock,omitempty"`
	// Reference, if set, says that the table is whole on every shard.
	Reference *Reference `yaml:"reference" json:"reference,omitempty"`
}

// followsStore reports whether the store's routing places the table's rows.
func (t Table) followsStore() bool { return t.Routing.By == "" && t.Reference == nil }

// Reference names the shard from which a table that is whole on every shard is read.
type Reference struct {
	From keyspace.Shard `yaml:"from" json:"from"`
}

// String keeps the pointer out of digests.
func (r *Reference) String() string {
	if r == nil {
		return ""
	}
	return fmt.Sprint("from shard ", r.From)
}

// TableRouting is the part of keyspace.Routing in which tables may differ. They all share the buckets.
type TableRouting struct {
	By       keyspace.Method `yaml:"by" json:"by"`
	Function string          `yaml:"function" json:"function,omitempty"`
	Bounds   []string        `yaml:"bounds" json:"bounds,omitempty"`
}

// RoutingOf returns how one of the tables' keys select their buckets.
func (s Spec) RoutingOf(t Table) keyspace.Routing {
	r := s.Routing
	if t.Reference != nil {
		return keyspace.Routing{By: keyspace.Whole, From: t.Reference.From, Buckets: r.Buckets, InitialShards: r.InitialShards}
	}
	if own := t.Routing; own.By != "" {
		r.By, r.Function, r.Bounds = own.By, own.Function, own.Bounds
	}
	return r
}

// Shard is a primary and its replicas, in any order.
type Shard struct {
	Acks Acks `yaml:"acks" json:"acks"`
	// Interlock, if off, lets a promoted server take writes before it is admitted. Every member must then answer or be marked out.
	Interlock Interlock `yaml:"interlock" json:"interlock,omitempty"`
	// OriginLimit is the most keys that the members together may be asked for in a second.
	OriginLimit int      `yaml:"origin_limit" json:"origin_limit"`
	Members     []Member `yaml:"members" json:"members"`
	// Patroni, if set, is where the members come from.
	Patroni *Patroni `yaml:"-" json:"patroni,omitempty"`
}

// InService reports whether a member of that name is listed, and not marked out.
func (s Shard) InService(name string) bool {
	return slices.ContainsFunc(s.Members, func(m Member) bool { return !m.Out && m.Named(name) })
}

// AllOut reports whether no member is in service, which cannot be true of a shard that has a primary.
func (s Shard) AllOut() bool {
	return !slices.ContainsFunc(s.Members, func(m Member) bool { return !m.Out })
}

// SameMembers reports whether two descriptions of a shard list the same URLs, in the same order.
func (s Shard) SameMembers(other Shard) bool {
	return slices.EqualFunc(s.Members, other.Members, func(a, b Member) bool { return a.URL == b.URL })
}

// Trims reports whether the shard differs from an earlier one only in lacking some members, and not the one at a server.
func (s Shard) Trims(earlier Shard, kept string) bool {
	fewer := len(s.Members) < len(earlier.Members)
	earlier.Members = slices.DeleteFunc(slices.Clone(earlier.Members), func(m Member) bool { return m.Server() != kept && !slices.Contains(s.Members, m) })
	return fewer && reflect.DeepEqual(s, earlier)
}

// byMajority reports whether a proof can do without some member that might be promoted.
func (s Shard) byMajority() bool { return s.Acks == AcksQuorum }

// Votes reports whether the advisory lock on a member counts towards the right to spend the origin limit.
func (s Shard) Votes(member int) bool { return !s.Members[member].Out }

// Locks is how many of those locks a keeper needs. It is all of them where a proof needs all those members to answer anyway,
// and otherwise a majority. Either way two keepers cannot both have enough, even while they disagree about which members are out.
func (s Shard) Locks() int {
	votes := s.votes()
	if s.byMajority() {
		return votes/2 + 1
	}
	return max(1, votes)
}

// NeedsAllLocks reports whether that is every one of them.
func (s Shard) NeedsAllLocks() bool { return s.Locks() >= s.votes() }

func (s Shard) votes() (n int) {
	for i := range s.Members {
		if s.Votes(i) {
			n++
		}
	}
	return n
}

// Member is one PostgreSQL server.
type Member struct {
	// Name is how synchronous_standby_names refers to the server.
	Name string `yaml:"name" json:"name"`
	// URL reaches the server directly.
	URL string `yaml:"url" json:"url"`
	// FillURL sends fills through a pooler in front of this server, which bounds their connections. It
	// defaults to URL, since a pooled fill takes three to five times as long. Set it if
	// the server is short of connections. See journal/fill-url.md.
	FillURL string `yaml:"fill_url" json:"fill_url"`
	// Zone is where the server runs, as nodes name it. A wrong one costs only time, when a zone is lost.
	Zone placement.Zone `yaml:"zone" json:"zone,omitempty"`
	// Out is the operator's word that the server is not the primary and will not become it.
	Out bool `yaml:"out" json:"out,omitempty"`
}

// Named reports whether a name is the member's. PostgreSQL compares standbys' names without regard to case.
func (m Member) Named(name string) bool { return strings.EqualFold(m.Name, name) }
