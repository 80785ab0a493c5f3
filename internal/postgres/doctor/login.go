package doctor

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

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
	noSuchDatabase        = "3D000"

	// stragglerWait is how long the other members have once one has accepted.
	stragglerWait = time.Second
)

// Login is what a shard says to a node's credentials. Just one of its fields is set.
type Login struct {
	// Accepted says that a member accepts them, and none refuses them.
	Accepted bool
	// Refusal is that of any member, and Silence says why none could be asked.
	Refusal, Silence error
}

// TryLogins returns a Login for each of some shards.
func TryLogins(ctx context.Context, node string, spec config.Spec, shards []keyspace.Shard, logins config.Logins) []Login {
	outcomes := make([]Login, len(shards))
	var group errgroup.Group
	group.SetLimit(parallelMembers)
	for i, shard := range shards {
		group.Go(func() error { outcomes[i] = tryLogin(ctx, node, inService(spec, shard, logins)); return nil })
	}
	_ = group.Wait()
	return outcomes
}

func tryLogin(ctx context.Context, node string, members []postgres.Target) Login {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make([]error, len(members))
	var tries sync.WaitGroup
	for i, target := range members {
		target.Node = node
		tries.Go(func() {
			if outcomes[i] = logIn(ctx, target); outcomes[i] == nil {
				outcomes[i] = logInForFills(ctx, target)
			}
			if outcomes[i] == nil {
				time.AfterFunc(stragglerWait, cancel)
			}
		})
	}
	tries.Wait()
	if i := slices.IndexFunc(outcomes, refusesLogin); i >= 0 {
		return Login{Refusal: outcomes[i]}
	} else if slices.Contains(outcomes, nil) {
		return Login{Accepted: true}
	}
	return Login{Silence: errors.Join(outcomes...)}
}

func logInForFills(ctx context.Context, target postgres.Target) error {
	member := target.Config()
	if member.FillURL == "" || member.FillURL == member.URL {
		return nil
	}
	_, err := describe(ctx, target, member.FillURL)
	return err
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
	if errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, new(x509.UnknownAuthorityError)) {
		return true
	}
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return ok && (strings.HasPrefix(refusal.Code, invalidAuthorization) || refusal.Code == insufficientPrivilege || refusal.Code == noSuchDatabase)
}
