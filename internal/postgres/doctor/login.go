package doctor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres"
)

// invalidAuthorization is the class of SQLSTATE for a wrong role or password, and for the lack of a line in pg_hba.conf.
const invalidAuthorization = "28"

// CheckLogin fails if a member refuses the login and none accepts it. A store that does not answer passes.
func CheckLogin(ctx context.Context, spec config.Spec, password func(url string) string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var accepted atomic.Bool
	var group errgroup.Group
	group.SetLimit(parallelMembers)
	for shard := range keyspace.Shard(len(spec.Shards)) {
		for _, target := range inService(spec, shard, password) {
			group.Go(func() error {
				conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Doctor})
				if refusesLogin(err) {
					return fmt.Errorf("no member accepts this node's login: %w; see that the set-up has run, and check database.password and pg_hba.conf", err)
				}
				if err == nil {
					accepted.Store(true)
					cancel()
					postgres.Close(conn)
				}
				return nil
			})
		}
	}
	refusal := group.Wait()
	if accepted.Load() {
		return nil
	}
	return refusal
}

func refusesLogin(err error) bool {
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && strings.HasPrefix(refusal.Code, invalidAuthorization)
}
