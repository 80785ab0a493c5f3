// Package catalog reads what a shard's system catalogs say about the cached tables.
//
// Many schema changes alter rows, or stop them being streamed, without any event in the stream.
// Every one of them changes the fingerprint, which is the same on all members at one position
// and is taken whenever a cheap sign says that it may have changed. The tables' versions then tell which entries must go.
// A catalog and its fingerprint come from one snapshot, and a table whose shape is not on the
// short list in table.go has a Problem instead of a plan.
//
// Nothing here takes a lock on a cached table, and all of it uses the simple query protocol,
// which is the only one on a replication connection.
package catalog

import (
	_ "embed" // for the queries
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

//go:embed facts.sql
var factsSQL string

//go:embed indexes.sql
var indexesSQL string

// plannerSettings keep the probe to index lookups, whatever the statistics say. It has no
// parameters, so it is planned once.
const plannerSettings = `SET jit = off; SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_memoize = off;
SET max_parallel_workers_per_gather = 0;
`

// Query takes a fingerprint.
type Query struct {
	// Prepare is run once on a connection, whose planner settings it changes.
	Prepare string
	// Check fails, for NotSetUp, if Execute would for want of the set-up or of a right. It plans and reads far less.
	Check string
	// Execute is one statement that returns one row, for Parse.
	Execute string

	spec          config.Spec
	configuration uint64
}

// ExecuteRoots returns one value, which covers what the fingerprint does but for partitions. It follows Query.Prepare.
const ExecuteRoots = "EXECUTE freshet_roots"

// Probe returns the query for spec's tables.
func Probe(spec config.Spec) Query {
	fingerprint := factsQuery(spec, shardFact(spec), "") + "SELECT coalesce(bit_xor(hash), 0), coalesce(max(epoch), 0)"
	roots := factsQuery(spec, shardFact(spec), "WHERE false") + "SELECT coalesce(bit_xor(hash), 0) FROM facts"
	return Query{
		Prepare:       plannerSettings + "PREPARE freshet_roots AS\n" + roots + ";PREPARE freshet_fingerprint AS\n" + fingerprint + " FROM facts",
		Check:         "SELECT NULL::text, NULL::bigint, NULL::json, NULL::bigint " + shardFact(spec),
		Execute:       "EXECUTE freshet_fingerprint",
		spec:          spec,
		configuration: hashConfiguration(spec),
	}
}

// Parse reads the row that Execute returned: the fingerprint, and the shard's ownership epoch.
func (q Query) Parse(values []string) (origin.Fingerprint, keyspace.Epoch, error) {
	if len(values) != 2 {
		return 0, 0, fmt.Errorf("read the fingerprint: got %d columns, want 2", len(values))
	}
	hash, hashErr := strconv.ParseInt(values[0], 10, 64)
	epoch, epochErr := strconv.ParseUint(values[1], 10, 64)
	if err := errors.Join(hashErr, epochErr); err != nil {
		return 0, 0, fmt.Errorf("read the fingerprint: %w", err)
	}
	return origin.Fingerprint(uint64(hash) ^ q.configuration), keyspace.Epoch(epoch), nil
}

// NotSetUp reports whether a query failed because the set-up SQL has not been run, or what it
// made has been removed. Load works all the same, and says so in each table's Problem.
func NotSetUp(err error) bool {
	const undefinedTable, undefinedColumn, undefinedFunction, undefinedSchema, noPrivilege = "42P01", "42703", "42883", "3F000", "42501"
	return slices.Contains([]string{undefinedTable, undefinedColumn, undefinedFunction, undefinedSchema, noPrivilege}, postgres.SQLState(err))
}

// factsQuery returns the WITH clause that defines facts. Shard is shardFact or empty, and partitions may be a WHERE clause that leaves some out.
func factsQuery(spec config.Spec, shard, partitions string) string {
	tables := []string{}
	for i, table := range spec.Tables {
		relation := setup.RelationOf(table)
		tables = append(tables, fmt.Sprintf("(%d, %s, %s::name, %s, %s)",
			i, sqltext.Literal(sqltext.Identifier(relation.Schema)), sqltext.Literal(relation.Name), names(table.Columns), names(table.LookupColumns())))
	}
	if len(tables) == 0 {
		tables = append(tables, "(0, NULL::text, NULL::name, NULL::name[], NULL::name[])") // VALUES cannot be empty.
	}
	var indexes string
	if slices.ContainsFunc(spec.Tables, config.Table.IsLookup) {
		indexes = indexesSQL
	}
	return factsOf("VALUES "+strings.Join(tables, ", "), shard, partitions, indexes)
}

// names returns an array of columns' names in SQL, which is NULL for none.
func names(columns []string) string {
	if len(columns) == 0 {
		return "NULL::name[]"
	}
	literals := make([]string, len(columns))
	for i, column := range columns {
		literals[i] = sqltext.Literal(column)
	}
	return "ARRAY[" + strings.Join(literals, ", ") + "]::name[]"
}

func factsOf(tables, shard, partitions, indexes string) string {
	return strings.NewReplacer("{{tables}}", tables, "{{shard}}", shard, "{{partitions}}", partitions, "{{indexes}}", indexes).Replace(withCurrencies(factsSQL))
}

// PublishedSQL returns one value, which changes with any DDL that touches a published table, cached
// or not. It changes the connection's planner settings.
var PublishedSQL = plannerSettings + factsOf(`SELECT c.oid, relnamespace::regnamespace::text, relname, NULL::name[], NULL::name[]
      FROM pg_publication p JOIN pg_publication_rel ON prpubid = p.oid JOIN pg_class c ON c.oid = prrelid WHERE pubname = 'freshet'`, "", "", "") +
	"SELECT coalesce(bit_xor(hash), 0) FROM facts"

// hashConfiguration covers the parts of spec that go into a catalog.
func hashConfiguration(spec config.Spec) uint64 {
	r := spec.Routing
	tables, _ := json.Marshal(spec.Tables) // they always encode
	return xxhash.Sum64(fmt.Appendf(nil, "%s %q %d %q %q %t", tables, r.By, r.Buckets, r.Function, r.Bounds, unsharded(spec)))
}

func unsharded(spec config.Spec) bool { return len(spec.Shards) <= 1 }
