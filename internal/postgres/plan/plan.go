// Package plan says how a store that is not set up could be served, and writes a first file for its nodes.
//
// It reads only system catalogs and settings, which any role may, and locks no table. It proposes reads from the
// indexes, and leaves it to packages catalog, doctor and config to judge them, the servers and the file.
package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/doctor"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Request has the arguments and flags of freshet doctor --plan.
type Request struct {
	// URLs has one for each shard, in order.
	URLs                                []string
	Tables, Routing, RouteBy, Reference []string
}

// Plan is the answer.
type Plan struct {
	Tables []*Table `json:"tables"`
	doctor.Report
	// File is empty if nothing can be served.
	File string `json:"file"`
}

// Table is one relation of the application.
type Table struct {
	sqltext.Relation
	// Unplaced says that there are several shards, and nobody has said which has a row. Its ways are then judged as on a single one.
	Unplaced bool `json:"unplaced,omitempty"`
	// Ways starts with that by primary key.
	Ways []*Way `json:"ways"`
}

// Way is one way to read a table.
type Way struct {
	How string `json:"how"`
	// Entry is its line under tables, if one can be written.
	Entry string `json:"entry,omitempty"`
	// Lacks, if set, is why it could not be served, with the fix.
	Lacks string `json:"lacks,omitempty"`

	table config.Table
}

// batchSize is how many relations are judged at once. The catalog's work grows with the square of that.
const batchSize = 32

// Make reads the shards and returns their plan.
func Make(ctx context.Context, q Request) (*Plan, error) {
	where, err := q.placement()
	if err != nil {
		return nil, err
	}
	s, err := newStore(q.URLs, where.store)
	if err != nil {
		return nil, err
	}
	defer s.close()
	relations, err := s.survey(ctx)
	if err != nil {
		return nil, err
	}
	var wanted []sqltext.Relation
	for _, name := range q.Tables {
		wanted = append(wanted, sqltext.ParseRelation(name))
	}
	if err := where.check(relations, wanted); err != nil {
		return nil, err
	}

	p := &Plan{Tables: []*Table{}, Report: doctor.Foresee(ctx, s.login.Spec, s.login.Logins)}
	for _, r := range relations {
		if len(wanted) == 0 || slices.Contains(wanted, r.Relation) {
			base, known := where.place(r)
			p.Tables = append(p.Tables, &Table{Relation: r.Relation, Unplaced: !known && len(q.URLs) > 1, Ways: propose(r, base)})
		}
	}
	nameWays(p.Tables)
	for batch := range slices.Chunk(p.Tables, batchSize) {
		for unplaced, ways := range byPlacement(batch) {
			if err := s.judge(ctx, ways, unplaced); err != nil {
				return nil, err
			}
		}
	}
	if p.served() == 0 {
		return p, nil
	}
	p.File = p.file(s.login.Spec, where.store)
	if _, err := config.Parse("", []byte(p.File)); err != nil {
		return nil, fmt.Errorf("a node would refuse the file: %w", withoutLine(err))
	}
	if len(p.File) > config.MaxFileBytes {
		return nil, errors.New("the file would be too large for a node; choose tables with --table")
	}
	return p, nil
}

// byPlacement parts the ways of the tables whose routing is not known, under true, from the others.
func byPlacement(tables []*Table) map[bool][]*Way {
	groups := map[bool][]*Way{}
	for _, t := range tables {
		for _, w := range t.Ways {
			if w.Entry != "" {
				groups[t.Unplaced] = append(groups[t.Unplaced], w)
			}
		}
	}
	return groups
}

// judge asks each shard's catalog what some ways lack.
func (s *store) judge(ctx context.Context, ways []*Way, unplaced bool) error {
	spec := config.Spec{Routing: s.login.Spec.Routing, Shards: s.login.Spec.Shards}
	if unplaced {
		spec.Routing, spec.Shards = keyspace.Routing{By: keyspace.Modulo, Buckets: 1}, spec.Shards[:1]
	}
	for _, w := range ways {
		err := spec.RoutingOf(w.table).Check()
		if err != nil && w.table.Reference == nil {
			return fmt.Errorf("--routing of %s: %w", w.table.Name, err)
		}
		spec.Tables = append(spec.Tables, w.table)
	}
	found := make([][]origin.Table, len(s.conns))
	err := s.each(func(shard keyspace.Shard) (err error) {
		found[shard], err = catalog.Foresee(ctx, s.conns[shard], spec)
		return err
	})
	for i := 0; i < len(ways) && err == nil; i++ {
		ways[i].Lacks = lack(found, i)
	}
	return err
}

// lack returns the first problem of the table at an index, with its shard unless all have it.
func lack(shards [][]origin.Table, index int) string {
	first := shards[0][index]
	var problem, difference string
	for number, tables := range slices.Backward(shards) {
		t := tables[index]
		if t.Problem != "" {
			problem = fmt.Sprintf("on shard %d, %s", number, t.Problem)
		} else if !slices.Equal(t.Key, first.Key) || t.RouteColumn != first.RouteColumn {
			difference = fmt.Sprintf("its key differs between shards 0 and %d; give it the same columns and types on every shard", number)
		}
	}
	if !slices.ContainsFunc(shards, func(tables []origin.Table) bool { return tables[index].Problem != first.Problem }) {
		problem = first.Problem
	}
	return cmp.Or(problem, difference)
}

func (t *Table) serves(w *Way) bool { return w.Lacks == "" && !t.Unplaced }

// served counts the tables that can be read in some way.
func (p *Plan) served() (count int) {
	for _, t := range p.Tables {
		if slices.ContainsFunc(t.Ways, t.serves) {
			count++
		}
	}
	return count
}
