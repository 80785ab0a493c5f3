package plan

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// placement is what the user has said of where rows lie. None of it is ever guessed: the set-up would
// take a wrong guess about a table with few rows, and its triggers would then reject the application's writes.
type placement struct {
	store   keyspace.Routing
	columns []string
	// own has what was said of single tables.
	own map[sqltext.Relation]*config.Table
}

func (q Request) placement() (placement, error) {
	p := placement{own: map[sqltext.Relation]*config.Table{}}
	if len(q.URLs) == 1 && len(q.Routing)+len(q.RouteBy)+len(q.Reference) > 0 {
		return p, errors.New("--routing, --route-by and --reference are for several shards; give a URL for each, or leave them out")
	}
	for _, text := range q.Routing {
		var err error
		table, routing, own := strings.Cut(text, "={")
		if own {
			err = config.DecodeRouting("{"+routing, &p.of(table).Routing)
		} else {
			err = config.DecodeRouting(text, &p.store)
		}
		if err != nil {
			return p, fmt.Errorf("--routing %q must be such as '{by: modulo, buckets: 200}' or 'users={by: hash, function: crc32}'", text)
		}
	}
	for _, text := range q.RouteBy {
		table, name, own := strings.Cut(text, "=")
		if own {
			p.of(table).RouteBy = name
		} else {
			p.columns = append(p.columns, text)
		}
	}
	for _, table := range q.Reference {
		p.of(table).Reference = new(config.Reference)
	}
	return p, nil
}

func (p placement) of(table string) *config.Table {
	name := sqltext.ParseRelation(table)
	if p.own[name] == nil {
		p.own[name] = new(config.Table)
	}
	return p.own[name]
}

// check refuses a misspelt name, past which a table would silently take the next column.
func (p placement) check(relations []relation, wanted []sqltext.Relation) error {
	for _, name := range slices.AppendSeq(slices.Clone(wanted), maps.Keys(p.own)) {
		if !slices.ContainsFunc(relations, func(r relation) bool { return r.Relation == name }) {
			return fmt.Errorf("there is no table %s, or it is a partition; write its name as in SQL", name)
		}
	}
	for _, name := range p.columns {
		if !slices.ContainsFunc(relations, func(r relation) bool { return r.has(name) }) {
			return fmt.Errorf("no table has a column %q; correct --route-by, and repeat it for each column", name)
		}
	}
	return nil
}

// place returns the settings that say where a relation's rows lie, and whether they are known.
func (p placement) place(r relation) (t config.Table, known bool) {
	if p.own[r.Relation] != nil {
		t = *p.own[r.Relation]
	}
	if t.Reference != nil {
		return config.Table{Reference: t.Reference}, true
	}
	first := slices.IndexFunc(p.columns, r.has)
	if t.RouteBy == "" && first >= 0 {
		t.RouteBy = p.columns[first]
	}
	if t.RouteBy == "" || p.store.By == "" {
		return config.Table{}, false
	}
	return t, true
}
