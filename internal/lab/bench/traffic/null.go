package traffic

import (
	"context"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// Null returns a target that answers at once with the newest version that the checker knows. A run
// against it costs what the generator, the writers and the checker cost, plus copying each row.
func (g *Generator) Null() Target {
	return &null{g: g, scratch: sync.Pool{New: func() any { return new([]byte) }}}
}

type null struct {
	g *Generator
	// scratch holds *[]byte for the asynchronous methods, which every pacer calls.
	scratch sync.Pool
}

func (n *null) NewSession() Session { return n }

func (n *null) row(dst []byte, name string) (freshet.Row, error) {
	view, id, err := trips.ParseCacheKey(name)
	if err != nil {
		return nil, err
	}
	v := n.g.Share.Initial(trips.Foreign(id)) // Another generator's writes are unknown.
	if key, ours := n.g.Share.KeyOf(id); ours {
		v, _ = n.g.Checker.Newest(key)
	}
	switch {
	case view != trips.TripRow:
		return stops.AppendAnswer(dst, view, n.g.stops.Result(nil, view, id, v)), nil
	case v.Present():
		return n.g.content.AppendJSON(dst, id, v), nil
	default:
		return nil, nil
	}
}

func (n *null) Get(_ context.Context, name string) (freshet.Row, error) { return n.row(nil, name) }

func (n *null) GetStrict(_ context.Context, name string) (freshet.Row, error) {
	return n.row(nil, name)
}

func (n *null) GetMany(_ context.Context, names []string) []freshet.Result {
	results := make([]freshet.Result, len(names))
	for i, name := range names {
		results[i].Row, results[i].Err = n.row(nil, name)
	}
	return results
}

func (n *null) GetAsync(_ context.Context, name string, done freshet.Callback) {
	scratch := n.scratch.Get().(*[]byte)
	row, err := n.row((*scratch)[:0], name)
	if done(row, err); row != nil {
		*scratch = row
	}
	n.scratch.Put(scratch)
}

func (n *null) GetManyAsync(ctx context.Context, names []string, each freshet.ManyCallback) {
	for i, name := range names {
		n.GetAsync(ctx, name, func(row freshet.Row, err error) { each(i, row, err) })
	}
}

func (*null) Commit(ctx context.Context, tx pgx.Tx, _ ...string) error { return tx.Commit(ctx) }
