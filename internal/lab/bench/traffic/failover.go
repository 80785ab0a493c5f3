package traffic

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/check"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

const (
	// atRisk is how much of a primary's last writing is looked for on its successor. The loss of an older write is a violation.
	atRisk = 10 * time.Second
	// routeLag is how long after a promotion the router may still name the old primary.
	routeLag = time.Second
)

var errReplaced = errors.New("the primary has been replaced")

// term is what a Lossy generator has lately sent to one shard's primary. Any other generator has none.
type term struct {
	mu  sync.Mutex
	dsn string
	// routed is when a write was last sent there.
	routed time.Duration
	writes []sentWrite
}

type sentWrite struct {
	key       trips.Key
	old, next trips.Version
	at        time.Duration
}

// routeLossy is the Router of a Lossy generator. Before a new primary gets any write, it is asked which earlier ones it has.
func (g *Generator) routeLossy(ctx context.Context, id trips.ID) (Route, error) {
	asked := g.Now()
	route, err := g.Router(ctx, id)
	if err != nil {
		return route, err
	}
	r := &g.terms[int(id)%len(g.terms)]
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case route.DSN == r.dsn:
	case len(r.writes) == 0:
	case asked < r.routed:
		err = errReplaced // or else this route is the newer one, which the next write will show
	default:
		err = g.survey(ctx, r, route.DSN)
	}
	if err != nil {
		route.Done()
		return Route{}, err
	}
	r.dsn, r.routed = route.DSN, g.Now()
	return route, nil
}

// committing tells the checker of a write, unless the survey of its server's successor has missed it, or has found the version lost that it builds on:
//
//  1. A row's new body is acknowledged, and lost in a failover.
//  2. A write of its status alone is planned, and only then routed, which makes the survey.
//  3. It would leave the new rev with the old body, which the checker knows as no write's.
func (g *Generator) committing(tx pgx.Tx, key trips.Key, old, next trips.Version, buildsOnOld bool) error {
	now := g.Now()
	if g.Lossy {
		r := &g.terms[int(g.Share.ID(key))%len(g.terms)]
		r.mu.Lock()
		defer r.mu.Unlock()
		_, oldIsThere := g.Checker.Newest(key)
		if buildsOnOld && !oldIsThere || tx.Conn().Config().ConnString() != r.dsn {
			return errReplaced
		}
		for len(r.writes) > 0 && r.writes[0].at+atRisk < now {
			r.writes = r.writes[1:]
		}
		r.writes = append(r.writes, sentWrite{key, old, next, now})
	}
	g.Checker.Committing(key, next, now)
	return nil
}

// survey tells the checker which of a term's writes its successor lacks.
func (g *Generator) survey(ctx context.Context, r *term, successor string) error {
	versions := map[trips.Key][]trips.Version{}
	var ids []int64
	for _, w := range r.writes {
		if versions[w.key] == nil {
			versions[w.key], ids = []trips.Version{w.old}, append(ids, int64(g.Share.ID(w.key)))
		}
		versions[w.key] = append(versions[w.key], w.next)
	}
	stored, err := g.store.revs(ctx, successor, ids)
	if err != nil {
		return err
	}
	var lost []check.Loss
	for key, sent := range versions {
		rev, present := stored[g.Share.ID(key)]
		// Newest first, so that an absence excuses the least.
		slices.Reverse(sent)
		kept := slices.IndexFunc(sent, func(v trips.Version) bool { return v.Present() == present && (!present || v.Rev == rev) })
		if kept > 0 {
			lost = append(lost, check.Loss{Key: key, Kept: sent[kept], Through: sent[0].Rev})
		}
	}
	g.Checker.FailedOver(check.Failover{Shard: g.Share.Shard(r.writes[0].key), After: r.routed - routeLag, Before: g.Now()}, lost)
	return nil
}

// revs returns the revs of those rows that a server has.
func (s *store) revs(ctx context.Context, dsn string, ids []int64) (map[trips.ID]trips.Rev, error) {
	pool, err := s.pool(dsn)
	if err != nil {
		return nil, err
	}
	stored := map[trips.ID]trips.Rev{}
	var id, rev int64
	rows, _ := pool.Query(ctx, "SELECT id, rev FROM trips WHERE id = ANY($1)", ids) // ForEachRow returns its error.
	_, err = pgx.ForEachRow(rows, []any{&id, &rev}, func() error {
		stored[trips.ID(id)] = trips.Rev(rev)
		return nil
	})
	return stored, err
}
