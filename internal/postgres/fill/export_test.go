package fill

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

// Signature starts each statement of a batch.
const Signature = signature

// TransactionSettings is the statement with which a pooled batch makes its settings.
var TransactionSettings = transactionSettings

// SettleAfter is how many batches make a connection settle.
const SettleAfter = settleAfter

// InOneTransaction fills leases as the lookups of one batch would, but lets the caller act between them. The connection has served absent before.
func InOneTransaction(ctx context.Context, task postgres.Task, absent origin.Lease, use func(fill func(origin.Lease) origin.Fill)) error {
	c, err := connectUsed(ctx, task, absent)
	if err != nil {
		return err
	}
	defer c.close()
	c.exec(begin + "; SET idle_in_transaction_session_timeout = 0")
	// A batch runs its settled statement only once, after its last lookup.
	l := c.lookups[absent.Plan]
	remembered := l.memory
	l.memory = nil
	use(func(lease origin.Lease) origin.Fill {
		defer func() { l.memory = remembered }()
		return c.fill(lease)
	})
	return nil
}

func (c *conn) fill(lease origin.Lease) (result origin.Fill) {
	_ = c.run([]job{{lease: lease, expires: clock.Never, done: func(fill origin.Fill) { result = fill }}}) // the result tells
	c.task.Leave()
	return result
}

// connectUsed returns a connection that has learned all it can from a key with no row.
func connectUsed(ctx context.Context, task postgres.Task, absent origin.Lease) (*conn, error) {
	c, err := connect(ctx, task, absent.Member, Options{})
	if err != nil {
		return nil, err
	}
	for range SettleAfter + 1 {
		c.fill(absent)
	}
	if c.lookups[absent.Plan].memory.settled == "" {
		c.close()
		return nil, errors.New("the connection has not settled")
	}
	return c, nil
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

// WaitingForLocks fills a lease as if any wait for a lock were within its limit. The connection has served absent before, and then calls between.
func WaitingForLocks(ctx context.Context, task postgres.Task, absent origin.Lease, between func() origin.Lease, result *origin.Fill) error {
	c, err := connectUsed(ctx, task, absent)
	if err != nil {
		return err
	}
	defer c.close()
	c.exec("SET lock_timeout = 0; SET statement_timeout = 0; SET idle_session_timeout = 0")
	c.task.Leave()
	*result = c.fill(between())
	return nil
}

// CallInVain wakes a member's idle workers, as does a lease that another worker takes first.
func (f *Filler) CallInVain(url string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	m := f.members[url]
	for _, w := range m.sleeping {
		w.task.Wake()
	}
	m.sleeping = nil
}

// InBatches fills each list of leases together, on one new connection.
func InBatches(ctx context.Context, task postgres.Task, batches ...[]origin.Lease) ([]origin.Fill, error) {
	c, err := connect(ctx, task, batches[0][0].Member, Options{})
	if err != nil {
		return nil, err
	}
	defer c.close()
	var all []origin.Fill
	for _, leases := range batches {
		fills, jobs := make([]origin.Fill, len(leases)), make([]job, len(leases))
		for i, lease := range leases {
			jobs[i] = job{lease: lease, expires: clock.Never, done: func(fill origin.Fill) { fills[i] = fill }}
		}
		err = errors.Join(err, c.run(jobs))
		all = append(all, fills...)
	}
	return all, err
}
