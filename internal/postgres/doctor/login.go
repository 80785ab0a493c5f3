package doctor

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgconn"
	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

const (
	// invalidAuthorization is the class of SQLSTATE for a wrong role or password, and for the lack of a line in pg_hba.conf.
	invalidAuthorization = "28"
	// insufficientPrivilege is the SQLSTATE for a role without CONNECT or REPLICATION.
	insufficientPrivilege = "42501"
)

// Login is what a shard says to a node's credentials. It is zero if no member answers.
type Login struct {
	Accepted bool
	// Refusal is set if a member refuses them, and none accepts them.
	Refusal error
}

// TryLogins returns a Login for each of some shards.
func TryLogins(ctx context.Context, node string, spec config.Spec, shards []keyspace.Shard, password func(url string) string) []Login {
	logins := make([]Login, len(shards))
	var group errgroup.Group
	group.SetLimit(parallelMembers)
	for i, shard := range shards {
		group.Go(func() error { logins[i] = tryLogin(ctx, node, inService(spec, shard, password)); return nil })
	}
	_ = group.Wait()
	return logins
}

func tryLogin(ctx context.Context, node string, members []postgres.Target) Login {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var accepted atomic.Bool
	var group errgroup.Group
	for _, target := range members {
		target.Node = node
		group.Go(func() error {
			err := logIn(ctx, target)
			if refusesLogin(err) {
				return err
			}
			if err == nil {
				accepted.Store(true)
				cancel()
			}
			return nil
		})
	}
	refusal := group.Wait()
	if accepted.Load() {
		return Login{Accepted: true}
	}
	return Login{Refusal: refusal}
}

// logIn takes one of the member's few WAL senders only if the role seems unfit to stream. A managed service may allow that in its own way.
func logIn(ctx context.Context, target postgres.Target) error {
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Doctor})
	if err != nil {
		return err
	}
	fit, err := postgres.Query(ctx, conn, "SELECT 1 FROM pg_roles WHERE rolname = session_user AND (rolreplication OR rolsuper)")
	if err == nil {
		err = catalog.CheckRole(ctx, conn)
	}
	postgres.Close(conn)
	if err != nil || len(fit) > 0 {
		return err
	}
	sender, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Doctor, Replication: true})
	if err == nil {
		postgres.Close(sender)
	}
	return err
}

func refusesLogin(err error) bool {
	if _, strange := errors.AsType[catalog.StrangeRole](err); strange {
		return true
	}
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (strings.HasPrefix(refusal.Code, invalidAuthorization) || refusal.Code == insufficientPrivilege)
}
