package sandbox

import (
	"fmt"
	"regexp"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgproxy"
	"github.com/freshet/freshet/internal/lab/workload"
)

const (
	// Table is the table that every sandbox caches.
	Table       = "trips"
	createTable = "CREATE TABLE " + Table + " (id bigint PRIMARY KEY, status text, body text, rev bigint)"

	// A stop lies on its trip's shard, which its primary key does not decide. It is written only together with its trip.
	createStops = `CREATE TABLE stops (id bigint PRIMARY KEY, trip bigint NOT NULL, rider int NOT NULL,
			status text NOT NULL, due bigint NOT NULL, place text NOT NULL, step bigint NOT NULL);
		CREATE UNIQUE INDEX stops_identity ON stops (trip, rider, id);
		ALTER TABLE stops REPLICA IDENTITY USING INDEX stops_identity;
		CREATE UNIQUE INDEX ON stops (trip) WHERE status = 'next';
		CREATE INDEX ON stops (trip, rider) WHERE status IN ('planned', 'next');
		CREATE INDEX ON stops (trip, due, id)`
	lookups = `
  - {name: next_stop, relation: stops, route_by: trip, key: [trip], where: {status: next}}
  - {name: open_stops, relation: stops, route_by: trip, by: [trip, rider], where: {status: [planned, next]}, max_rows: %d}
  - {name: last_stops, relation: stops, route_by: trip, by: [trip], order: [due desc], limit: %d}`
	mostOpenStops = 8
)

// Schema says what the store holds and the nodes cache. The zero value is Table alone.
type Schema struct {
	// Lookups, if set, adds the table stops and three look-ups of it.
	Lookups *workload.Lookups
}

// SchemaOf returns the schema that a workload needs.
func SchemaOf(w *workload.Workload) Schema { return Schema{w.Lookups} }

// TableSettings are routing and tables of a node's file.
func (o Options) TableSettings() string {
	if o.Application != nil {
		return o.Application.settings
	}
	return usualRouting(o.Shards) + "\n" + o.Schema.YAML()
}

func usualRouting(shards int) string {
	return fmt.Sprintf("routing: {by: modulo, buckets: %d}", shards*BucketsPerShard)
}

// SQL makes the tables.
func (s Schema) SQL() string {
	if s.Lookups == nil {
		return createTable
	}
	return createTable + "; " + createStops
}

// YAML is the setting tables of a node's file.
func (s Schema) YAML() string {
	if s.Lookups == nil {
		return "tables: [{name: " + Table + "}]"
	}
	return "tables:\n  - " + Table + fmt.Sprintf(lookups, mostOpenStops, s.Lookups.Limit)
}

// Tables is that setting as a node reads it.
func (s Schema) Tables() []config.Table {
	file, err := config.Parse("the sandbox", []byte(s.YAML()+"\nshards: [{url: 'postgres://freshet@127.0.0.1/postgres'}]"))
	if err != nil {
		panic(err) // The text is ours, and a workload's limit has been checked.
	}
	return file.Spec.Tables
}

// NewAudit returns a record of origin reads. It weighs each list as the manual says, whatever the nodes think of it.
func (s Schema) NewAudit() *pgproxy.Audit {
	if s.Lookups == nil {
		return pgproxy.NewAudit(Table)
	}
	weight := func(rows int) int { return (rows + 3) / 4 }
	audit := pgproxy.NewAudit(Table, "stops")
	audit.Lists = []pgproxy.List{
		{Statement: regexp.MustCompile(`(?i)\bdue"?\s+DESC\b`), Weight: weight(s.Lookups.Limit)},
		{Statement: regexp.MustCompile(`\brider"?\s*=`), Weight: weight(mostOpenStops)},
	}
	return audit
}

// routedTable is a table, with the column that holds a trip's id.
type routedTable struct{ name, trip string }

func (s Schema) routedTables() []routedTable {
	if s.Lookups == nil {
		return []routedTable{{Table, "id"}}
	}
	return []routedTable{{Table, "id"}, {"stops", "trip"}}
}

// rowsOfTrips ends a statement whose parameter lists some trips.
func (t routedTable) rowsOfTrips() string {
	return " FROM " + t.name + " t WHERE " + t.trip + " = ANY ($1)"
}
