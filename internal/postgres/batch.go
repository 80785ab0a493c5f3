package postgres

import (
	"cmp"
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// Batch sends several queries in one round trip. The server runs them in order, and each is a transaction of its own,
// so they see just what they would if each waited for the answer before. The zero value is empty.
//
// All queries are written before any answer is read, so a long one must not follow one with a long answer.
type Batch struct{ queries []batched }

type batched struct {
	sql  string
	take func(rows [][]string) error
}

// Add queues a query. Take, unless it is nil, gets the rows as Query gives them, and may add queries for the next round trip.
func (b *Batch) Add(sql string, take func(rows [][]string) error) {
	b.queries = append(b.queries, batched{sql, take})
}

// Empty reports whether no query is queued.
func (b *Batch) Empty() bool { return len(b.queries) == 0 }

// Run makes round trips until the batch is empty. It returns the first error at once, since the queries behind that one might
// each wait for the same lock. The connection outlasts an error only if no such query was sent.
func (b *Batch) Run(ctx context.Context, conn *pgconn.PgConn) error {
	receive := func() (pgproto3.BackendMessage, error) { return conn.ReceiveMessage(ctx) }
	for !b.Empty() {
		// After a slow write, pgconn may still be reading on a goroutine of its own.
		if err := conn.SyncConn(ctx); err != nil {
			return err
		}
		sent := b.Send(conn.Frontend())
		if err := conn.Frontend().Flush(); err != nil {
			return fmt.Errorf("write: %w", err)
		}
		if err := sent.Receive(receive); err != nil {
			if len(sent.pending) > 0 {
				Close(conn)
			}
			return err
		}
	}
	return nil
}

// Sent are queries whose answers are due.
type Sent struct{ pending []batched }

// Send empties the batch into a frontend, which the caller must flush. That lets the queries share a round trip with others.
func (b *Batch) Send(frontend *pgproto3.Frontend) Sent {
	sent := Sent{b.queries}
	b.queries = nil
	for _, query := range sent.pending {
		frontend.SendQuery(&pgproto3.Query{String: query.sql})
	}
	return sent
}

// Receive reads the answers, up to the first error.
func (s *Sent) Receive(receive func() (pgproto3.BackendMessage, error)) error {
	for len(s.pending) > 0 {
		if err := s.receiveNext(receive); err != nil {
			return err
		}
	}
	return nil
}

func (s *Sent) receiveNext(receive func() (pgproto3.BackendMessage, error)) (failure error) {
	var rows [][]string
	for {
		message, err := receive()
		if err != nil {
			return cmp.Or(failure, fmt.Errorf("read: %w", err))
		}
		switch message := message.(type) {
		case *pgproto3.DataRow:
			rows = append(rows, Text(message.Values))
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			take := s.pending[0].take
			s.pending = s.pending[1:]
			if failure != nil || take == nil {
				return failure
			}
			return take(rows)
		}
	}
}
