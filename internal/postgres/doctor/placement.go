package doctor

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const (
	// sampledRows are read from each end of a table's key, since wrong bounds misplace only the ends.
	sampledRows = 100
	// soughtRows of those that seem misplaced are looked for on their owners.
	soughtRows = 5
)

// sinceSetUp holds for a row that was written after its shard's first set-up, whose entry in pg_type no later one changes.
// It holds for all once that entry's age has wrapped around.
const sinceSetUp = `(SELECT age(freshet_written) <= age(xmin) OR age(xmin) < 0 FROM pg_type WHERE oid = 'freshet.shard'::regtype)`

// placement compares the routing with where the rows are. It holds the leading member of each shard.
type placement []*member

// check reports tables with a row that the cache would call absent.
func (p placement) check(ctx context.Context, n notes) {
	for _, lead := range p {
		// They last for one shard's tables, so that a large store does not need one to each shard.
		conns := connections{}
		for _, table := range lead.sample.Catalog.Tables {
			if table.Problem != "" {
				continue
			}
			// Rows that a clone came with are looked at last, so that they hide no others.
			severity, cloned := Fault, p.cloned(lead)
			key, owner, err := p.misplaced(ctx, conns, lead, table, cloned)
			if cloned && owner == nil && err == nil {
				severity = Warning
				key, owner, err = p.misplaced(ctx, conns, lead, table, false)
			}
			if err != nil {
				n.warn(fmt.Sprintf("cannot tell whether routing fits the rows of table %s on shard %d: %v", table.Name, lead.target.Shard, err),
					"run freshet doctor again")
			} else if owner != nil {
				n.add(severity, fmt.Sprintf("%q is on shard %d, but routing sends it to shard %d, which has no such row", key, lead.target.Shard, owner.target.Shard),
					fmt.Sprintf("if it is an outdated copy, as on a shard that began as a clone, delete shard %d's copies of other shards' rows, except those that a move is copying; "+
						"otherwise make routing and route_by say where the application puts its rows", lead.target.Shard))
			}
		}
		conns.close()
	}
}

// cloned reports whether a shard was added to the store, and began as a physical copy of another.
func (p placement) cloned(lead *member) bool {
	initial := lead.target.Spec.Routing.InitialShards
	return initial > 0 && int(lead.target.Shard) >= initial && slices.ContainsFunc(p, func(other *member) bool {
		return other != lead && other.sample.History.System == lead.sample.History.System
	})
}

// connections holds one to each member that has been queried.
type connections map[*member]*pgconn.PgConn

func (c connections) query(ctx context.Context, m *member, sql string) ([][]string, error) {
	if c[m] == nil || c[m].IsClosed() {
		// One connection may lie idle while others wait for slow members.
		conn, err := m.target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Doctor, Settings: map[string]string{"idle_session_timeout": "1min"}})
		if err != nil {
			return nil, err
		}
		c[m] = conn
	}
	return postgres.Query(ctx, c[m], sql)
}

func (c connections) close() {
	for _, conn := range c {
		postgres.Close(conn)
	}
}

// misplaced finds a key of a bucket that the shard has never had, and an owner that lacks it. A
// move leaves rows behind, and a small table may be copied to every shard: neither is a fault.
// With onlyNew, it passes over the rows from before the shard's set-up.
func (p placement) misplaced(ctx context.Context, conns connections, lead *member, table origin.Table, onlyNew bool) (key string, owner *member, _ error) {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	rows, err := lead.selectKeys(ctx, conns, table.Name, func(columns []string, source string) string {
		list := strings.Join(columns, ", ")
		end := func(order string) string {
			rest := fmt.Sprintf("FROM %s ORDER BY %s LIMIT %d", source, order, sampledRows)
			if onlyNew {
				return fmt.Sprintf("SELECT %[1]s FROM (SELECT %[1]s, xmin AS freshet_written %[2]s) sampled WHERE %[3]s", list, rest, sinceSetUp)
			}
			return "SELECT " + list + " " + rest
		}
		return end(list) + "; " + end(strings.Join(columns, " DESC, ")+" DESC")
	})
	sought := 0
	for _, row := range rows {
		key, bucket, unreadable := table.Format(row)
		if _, had := lead.sample.Ownership.Claim(bucket); unreadable != nil || had {
			continue
		}
		at := slices.IndexFunc(p, func(m *member) bool {
			claim, _ := m.sample.Ownership.Claim(bucket)
			return claim.Owned
		})
		if sought++; at < 0 || sought > soughtRows {
			continue
		}
		found, err := p[at].selectKeys(ctx, conns, table.Name, func(columns []string, source string) string {
			var values []string
			for _, value := range row {
				values = append(values, sqltext.Literal(value))
			}
			return fmt.Sprintf("SELECT %[2]s FROM %[1]s WHERE (%[2]s) = (%[3]s)", source, strings.Join(columns, ", "), strings.Join(values, ", "))
		})
		if err != nil || len(found) == 0 {
			return key, p[at], err
		}
	}
	return "", nil, err
}

// selectKeys runs a query that is built from a table's key columns, and its name in a FROM clause.
func (m *member) selectKeys(ctx context.Context, conns connections, name string, build func(columns []string, source string) string) ([][]string, error) {
	table := m.sample.Catalog.Table(name)
	if table == nil || table.Problem != "" {
		return nil, fmt.Errorf("shard %d cannot serve it", m.target.Shard)
	}
	var plan fill.Plan
	if err := json.Unmarshal([]byte(table.Plan), &plan); err != nil {
		return nil, err
	}
	var columns []string
	for _, column := range plan.Key {
		columns = append(columns, sqltext.Identifier(column.Name))
	}
	return conns.query(ctx, m, build(columns, plan.Source()))
}
