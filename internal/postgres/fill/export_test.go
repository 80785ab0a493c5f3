package fill

import (
	"context"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

// InOneTransaction fills leases as the lookups of one batch would, but lets the caller act between them.
func InOneTransaction(ctx context.Context, task postgres.Task, member string, use func(fill func(origin.Lease) origin.Fill)) error {
	c, err := connect(ctx, task, member, Options{})
	if err != nil {
		return err
	}
	defer c.close()
	c.exec(begin + "; SET idle_in_transaction_session_timeout = 0")
	use(func(lease origin.Lease) (result origin.Fill) {
		c.run([]job{{lease: lease, expires: clock.Never, done: func(fill origin.Fill) { result = fill }}})
		task.Leave()
		return result
	})
	return nil
}

// Query passes each row of a result to a function, as a batch does.
func Query(ctx context.Context, task postgres.Task, member, sql string, take func()) error {
	c, err := connect(ctx, task, member, Options{})
	if err != nil {
		return err
	}
	defer c.close()
	return c.roundTrip(func(f *pgproto3.Frontend) { f.SendQuery(&pgproto3.Query{String: sql}) }, func(message pgproto3.BackendMessage) {
		if _, ok := message.(*pgproto3.DataRow); ok {
			take()
		}
	})
}

// WaitingForLocks fills a lease as if any wait for a lock were within its limit.
func WaitingForLocks(ctx context.Context, task postgres.Task, lease origin.Lease, result *origin.Fill) error {
	c, err := connect(ctx, task, lease.Member, Options{})
	if err != nil {
		return err
	}
	defer c.close()
	c.exec("SET lock_timeout = 0; SET statement_timeout = 0")
	c.run([]job{{lease: lease, expires: clock.Never, done: func(fill origin.Fill) { *result = fill }}})
	return nil
}
