package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

const parallelShards = 32

// store is the shards, as the user's own role reaches them.
type store struct {
	login *config.Node
	conns []*pgconn.PgConn
}

// newStore reads the URLs and the routing as a node would, which also takes the passwords out.
func newStore(urls []string, routing keyspace.Routing) (*store, error) {
	login, err := config.Parse("", []byte(storeText(urls, routing)+"tables: [none]\n"))
	return &store{login, make([]*pgconn.PgConn, len(urls))}, withoutLine(err)
}

// withoutLine leaves out where a mistake is in a file that the user has not seen.
func withoutLine(err error) error {
	mistake, found := errors.AsType[*config.Mistake](err)
	if found {
		return fmt.Errorf("%s: %s", mistake.Setting, mistake.Cause)
	}
	return err
}

func (s *store) each(do func(keyspace.Shard) error) error {
	var shards errgroup.Group
	shards.SetLimit(parallelShards)
	for shard := range keyspace.Shard(len(s.conns)) {
		shards.Go(func() error {
			if err := do(shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return shards.Wait()
}

// session keeps the queries to index lookups, whatever the catalogs' statistics say. It may be idle while other shards are asked.
var session = postgres.ConnOptions{Purpose: postgres.Doctor, Settings: map[string]string{
	"jit": "off", "enable_seqscan": "off", "statement_timeout": "1min", "idle_session_timeout": "10min",
}}

// survey connects, and returns the relations that any shard has, each as the first such shard has it. Those of schema public come first.
func (s *store) survey(ctx context.Context) ([]relation, error) {
	var mu sync.Mutex
	all, from := map[sqltext.Relation]relation{}, map[sqltext.Relation]keyspace.Shard{}
	err := s.each(func(shard keyspace.Shard) error {
		conn, err := postgres.Target{Spec: s.login.Spec, Shard: shard, Node: "plan", Logins: s.login.Logins}.Connect(ctx, session)
		if err != nil {
			return err
		}
		s.conns[shard] = conn
		relations, err := survey(ctx, conn)
		mu.Lock()
		defer mu.Unlock()
		for _, r := range relations {
			other, seen := from[r.Relation]
			if !seen || shard < other {
				all[r.Relation], from[r.Relation] = r, shard
			}
		}
		return err
	})
	schema := func(r relation) string {
		if r.Schema == "public" {
			return ""
		}
		return r.Schema
	}
	return slices.SortedFunc(maps.Values(all), func(a, b relation) int {
		return cmp.Or(cmp.Compare(schema(a), schema(b)), cmp.Compare(a.Name, b.Name))
	}), err
}

func (s *store) close() {
	for _, conn := range s.conns {
		if conn != nil {
			postgres.Close(conn)
		}
	}
}
