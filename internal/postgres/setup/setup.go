// Package setup writes the SQL that prepares a shard for the cache.
//
// The script is one transaction and may be run any number of times. It never resets ownership,
// takes no lock that blocks a write to a cached table, and publishes a table only if the
// application's updates and deletes will still be allowed afterwards.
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
const Format = 3

// Publication is the name of the publication that the script creates.
const Publication = "freshet"

//go:embed *.sql
var files embed.FS

// parts are the script's files, in its order.
var parts = []string{"preflight", "records", "shard", "hash", "route", "publication", "durability", "confirmations", "rest", "token", "move"}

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
	Replicas      int               `json:"replicas"`
	Members       []string          `json:"members"`
	Moved         []keyspace.Bucket `json:"moved,omitempty"`
	Role          string            `json:"role"`
	Tables        []table           `json:"tables"`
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
}

// RelationOf returns the name under which the system catalogs have a cached table.
func RelationOf(t config.Table) sqltext.Relation {
	return sqltext.ParseRelation(cmp.Or(t.Relation, t.Name))
}

// Signature stands for the routing that the set-up checked a table's rows against, and that
// freshet.token and moves go by. A node that routes the table otherwise must not serve it.
func Signature(spec config.Spec, t config.Table) string {
	r := spec.RoutingOf(t)
	return fmt.Sprintf("%s:%016x", t.Name, xxhash.Sum64(fmt.Appendf(nil, "%q %q %q %q %q", RelationOf(t), t.RouteBy, r.By, r.Function, r.Bounds)))
}

// SubscriberSQL returns a script for a database that subscribes to all of a shard's tables. It
// makes empty copies of those that the set-up adds, without which the subscription would stop.
func SubscriberSQL() string {
	return "-- Freshet's tables, for a subscriber of a shard. It is safe to repeat.\n" + part("records")
}

// SQL returns the script for one of spec's shards, to be run on its primary by the tables' owner.
// The tier will connect as role. A first set-up does not claim the buckets that have moved.
func SQL(spec config.Spec, shard keyspace.Shard, role string, moved ...keyspace.Bucket) string {
	p := parameters{
		Format:        Format,
		Shard:         shard,
		Shards:        len(spec.Shards),
		InitialShards: cmp.Or(spec.Routing.InitialShards, len(spec.Shards), 1),
		Buckets:       spec.Routing.Buckets,
		Members:       []string{},
		Moved:         moved,
		Role:          role,
		Tables:        []table{},
	}
	if int(shard) < len(spec.Shards) {
		declared := spec.Shards[shard]
		p.Quorum, p.Replicas = declared.Acks == config.AcksQuorum, max(0, len(declared.Members)-1)
		for _, m := range declared.Members {
			if !m.Out {
				p.Members = append(p.Members, m.Name)
			}
		}
	}
	for _, t := range spec.Tables {
		r := spec.RoutingOf(t)
		p.Tables = append(p.Tables, table{
			Prefix: t.Name, Relation: RelationOf(t), Columns: t.Columns, Reader: role,
			RouteBy: t.RouteBy, Method: r.By, Function: r.Function, Bounds: r.Bounds, Signature: Signature(spec, t),
		})
	}
	encoded, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		panic(err) // parameters holds only strings and numbers.
	}
	script := []string{fmt.Sprintf(`-- Freshet set-up for shard %d. Run it on the shard's primary, as a superuser or the tables' owner.
-- It is one transaction, and safe to repeat.
BEGIN ISOLATION LEVEL READ COMMITTED;
SET LOCAL client_encoding = 'UTF8';
SET LOCAL client_min_messages = warning;
SET LOCAL search_path = pg_catalog, pg_temp;
SET LOCAL jit = off;
SET LOCAL lock_timeout = '10s';
SET LOCAL freshet.setup = %s;
`, shard, sqltext.Literal(string(encoded)))}
	for _, name := range parts {
		script = append(script, part(name))
	}
	return strings.Join(append(script, "COMMIT;\n"), "\n")
}
