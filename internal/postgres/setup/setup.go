// Package setup writes the SQL that prepares a shard for the cache.
//
// The script may be run any number of times. It never resets ownership, holds up a write to a cached table
// for no more than a moment, and publishes a table only if the application's updates and deletes will still be allowed afterwards.
//
// Its first transaction makes every check, record and function. Each table then gets the interlock's
// triggers in a short transaction of its own, and the last one reads the tables' rows.
//
// It lends its role's rights to no other. Every function fixes its own search_path, and grants.sql has all the rights in the schema.
// It drops no function of an earlier format that a write or a token which is under way may yet reach.
package setup

import (
	"cmp"
	"embed"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Format is the version of what the script creates, recorded in freshet.shard.
const Format = 7

// TicketsFormat is the first that has tickets.
const TicketsFormat = 6

// OldProblem says what is wrong with a shard that has an earlier format.
const OldProblem = "its set-up is from an earlier release, and lacks this one's fixes"

// The publications that the script creates. The first lists the cached tables. The second lists their partitions,
// unless the first publishes those as their parents.
const (
	Publication           = "freshet"
	PartitionsPublication = "freshet_partitions"
)

//go:embed *.sql
var files embed.FS

// parts are the files of the script's first transaction, in its order.
var parts = []string{
	"preflight", "trust", "records", "quiet", "intruders", "duplicates", "callers", "switch", "former", "naming", "identity", "address", "admission", "badges", "resets", "restored", "lanes", "runs", "garbled_notes", "disk", "view", "lookups", "garbled_records", "receipts", "shard", "hash", "owner", "route", "buckets",
	"mending", "snapshot", "bar", "triggers", "leavers", "fitness", "code", "lift", "confine", "restores", "events", "vet",
	"keys", "reads", "partitions", "publication", "generated", "durability", "confirmations", "rest", "promotion", "history", "guard", "token", "move", "ticket", "grants", "finish",
}

func part(name string) string {
	text, err := files.ReadFile(name + ".sql")
	if err != nil {
		panic(err) // The files are part of the program.
	}
	return string(text)
}

// parameters is everything that varies. The script reads it from one setting, which keeps
// names from the configuration out of its dollar-quoted bodies.
type parameters struct {
	Format        int               `json:"format"`
	Shard         keyspace.Shard    `json:"shard"`
	Shards        int               `json:"shards"`
	InitialShards int               `json:"initial_shards"`
	Buckets       int               `json:"buckets"`
	Quorum        bool              `json:"quorum"`
	Interlock     bool              `json:"interlock"`
	Replicas      int               `json:"replicas"`
	Patroni       bool              `json:"patroni"`
	Members       []string          `json:"members"`
	Moved         []keyspace.Bucket `json:"moved,omitempty"`
	Tickets       bool              `json:"tickets"`
	Unheard       bool              `json:"tickets_unheard,omitempty"`
	Role          string            `json:"role"`
	Tables        []table           `json:"tables"`
	Lookups       map[string]lookup `json:"lookups"`
}

// lookup is an element of freshet.lookups().
type lookup struct {
	Key     []string `json:"key"`
	Columns []string `json:"columns"`
	List    bool     `json:"list"`
}

// table is a row of freshet.tables, and its element of freshet.shard's prefixes.
type table struct {
	Prefix string `json:"prefix"`
	sqltext.Relation
	Columns   []string        `json:"columns,omitempty"`
	Reader    string          `json:"reader"`
	RouteBy   string          `json:"route_by,omitempty"`
	Method    keyspace.Method `json:"method"`
	Function  string          `json:"function,omitempty"`
	Bounds    []string        `json:"bounds,omitempty"`
	Signature string          `json:"signature"`
	// Confine says that the table gets the interlock's second condition, if the store has several shards.
	Confine bool `json:"confine"`
}

// RelationOf returns the name under which the system catalogs have a cached table.
func RelationOf(t config.Table) sqltext.Relation {
	return sqltext.ParseRelation(cmp.Or(t.Relation, t.Name))
}

// Signature stands for the routing that the set-up checked a table's rows against, and that
// freshet.token and moves go by. A node that routes the table otherwise must not serve it.
func Signature(spec config.Spec, t config.Table) string {
	r := routingOf(spec, t)
	signed := fmt.Appendf(nil, "%q %q %q %q %q", RelationOf(t), t.RouteBy, r.By, r.Function, r.Bounds)
	if t.IsLookup() {
		signed = fmt.Appendf(signed, " %q", t.KeyColumns())
	}
	return fmt.Sprintf("%s:%016x", t.Name, xxhash.Sum64(signed))
}

// routingOf gives a reference table, in place of bounds, the shard that it is read from.
func routingOf(spec config.Spec, t config.Table) keyspace.Routing {
	if t.Reference != nil {
		return keyspace.Routing{By: keyspace.Whole, Bounds: []string{fmt.Sprintf("%d", t.Reference.From)}}
	}
	return spec.RoutingOf(t)
}

// SubscriberSQL returns a script for a database that subscribes to all of a shard's tables. It
// makes empty copies of those that the set-up adds, without which the subscription would stop.
func SubscriberSQL() string {
	return "-- Freshet's tables, for a subscriber of a shard. It is safe to repeat.\n" + transaction(part("records")+
		"\n-- A shard that once had set-up format 3 still has this column.\nALTER TABLE freshet.released ADD IF NOT EXISTS began pg_lsn;")
}

// Tickets is how a store's switch for tickets stands.
type Tickets int

// The states of the switch.
const (
	TicketsUnknown Tickets = iota
	TicketsOff
	TicketsOn
	// TicketsUnheard says that some shard did not answer, and no other has a switch.
	TicketsUnheard
)

// Peers is what a store's other shards say. Only a shard's first set-up goes by it.
type Peers struct {
	// Moved are the buckets that the shard does not claim.
	Moved   []keyspace.Bucket
	Tickets Tickets
}

// givesTickets reports whether a first set-up switches tickets on. Where no other shard has a switch, only one that the store begins with does.
func (p Peers) givesTickets(added bool) bool {
	return p.Tickets == TicketsOn || (p.Tickets != TicketsOff && !added)
}

// SQL returns the script for one of spec's shards, to be run on its primary by the tables' owner. The tier will connect as role.
func SQL(spec config.Spec, shard keyspace.Shard, role string) string {
	return SQLAmong(Peers{}, spec, shard, role)
}

// SQLAmong is SQL for a shard whose peers have been asked.
func SQLAmong(peers Peers, spec config.Spec, shard keyspace.Shard, role string) string {
	p := parameters{
		Format:        Format,
		Shard:         shard,
		Shards:        len(spec.Shards),
		InitialShards: cmp.Or(spec.Routing.InitialShards, len(spec.Shards), 1),
		Buckets:       spec.Routing.Buckets,
		Interlock:     true,
		Members:       []string{},
		Moved:         peers.Moved,
		Role:          role,
		Tables:        []table{},
		Lookups:       map[string]lookup{},
	}
	added := int(shard) >= p.InitialShards
	p.Tickets, p.Unheard = peers.givesTickets(added), added && peers.Tickets == TicketsUnheard
	if int(shard) < len(spec.Shards) {
		declared := spec.Stated().Shards[shard]
		p.Quorum, p.Replicas = declared.Acks == config.AcksQuorum, max(0, len(declared.Members)-1)
		p.Interlock, p.Patroni = declared.Interlock.On(), declared.Patroni != nil
		if p.Patroni {
			p.Replicas = 1 // It may get one at any time, with no set-up.
		}
		for _, m := range declared.Members {
			if !m.Out {
				p.Members = append(p.Members, m.Name)
			}
		}
	}
	for _, t := range spec.Tables {
		r := routingOf(spec, t)
		p.Tables = append(p.Tables, table{
			Prefix: t.Name, Relation: RelationOf(t), Columns: t.Columns, Reader: role,
			RouteBy: t.RouteBy, Method: r.By, Function: r.Function, Bounds: r.Bounds, Signature: Signature(spec, t),
			Confine: t.Interlock.On() && t.Reference == nil,
		})
		if t.IsLookup() {
			p.Lookups[t.Name] = lookup{Key: t.KeyColumns(), Columns: t.LookupColumns(), List: t.Entry() == keyspace.List}
		}
	}
	encoded, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		panic(err) // parameters holds only strings and numbers.
	}
	first := []string{fmt.Sprintf("SET LOCAL freshet.mending = on;\nSET LOCAL freshet.setup = %s;\n", sqltext.Literal(string(encoded)))}
	for _, name := range parts {
		first = append(first, part(name))
	}
	script := []string{
		fmt.Sprintf("-- Freshet set-up for shard %d. Run it on the shard's primary, as a superuser or the tables' owner. It is safe to repeat.", shard),
	}
	if len(p.Lookups) > 0 {
		script = append(script, transaction(part("view")))
	}
	script = append(script, transaction(strings.Join(first, "\n")), transaction("CALL freshet.install(NULL);"))
	for _, t := range spec.Tables {
		script = append(script, transaction(fmt.Sprintf("CALL freshet.install(%s);", sqltext.Literal(t.Name))))
	}
	return strings.Join(append(script, transaction(fmt.Sprintf("CALL freshet.finish_setup(%d);", Format))), "\n")
}

// hushSQL does what freshet.hush does, which a first set-up has yet to make.
const hushSQL = `DO $$ BEGIN
  PERFORM set_config(name, quiet, true) FROM (VALUES ('event_triggers', 'off'), ('session_replication_role', 'replica')) AS way(name, quiet)
  WHERE current_setting(name, true) IS NOT NULL AND has_parameter_privilege(name, 'SET')
    AND EXISTS (SELECT FROM pg_event_trigger WHERE evtname NOT IN ('freshet', 'freshet_lift', 'freshet_drop') AND evtenabled <> 'D') LIMIT 1;
END $$;
`

// transaction wraps statements in one that does not depend on the session's settings.
func transaction(statements string) string {
	return `BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL jit = off;
SET LOCAL lock_timeout = '10s';
` + hushSQL + statements + "\nCOMMIT;\n"
}
