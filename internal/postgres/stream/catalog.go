package stream

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

const (
	// refreshTimeout is well under wal_sender_timeout, because the stream waits meanwhile.
	refreshTimeout = time.Second
	// refreshPause is how long after a failed refresh the next ones fail without trying.
	refreshPause = time.Second
	// visibilityPoll spaces the looks at a primary that streams a commit before it shows it.
	visibilityPoll = time.Millisecond
)

type catalogSource interface {
	view() *catalogView
	// refresh brings the view up to a moment at which the given transactions were visible, and
	// reports whether it could.
	refresh(ctx context.Context, xids []origin.XID) bool
}

// memberCatalog reads the catalog of the member being streamed. A streaming connection takes
// no queries, so it opens a second one when it needs to. The member ends that one when it idles.
type memberCatalog struct {
	target   postgres.Target
	current  *catalogView
	conn     *pgconn.PgConn
	query    catalog.Query
	failedAt time.Time
}

func (c *memberCatalog) view() *catalogView { return c.current }

func (c *memberCatalog) load(ctx context.Context, conn *pgconn.PgConn) error {
	schema, err := catalog.Load(ctx, conn, c.target.Spec)
	if err != nil {
		return err
	}
	next, err := c.current.next(c.target.Spec, schema)
	if err == nil {
		c.current = next
	}
	return err
}

func (c *memberCatalog) refresh(ctx context.Context, xids []origin.XID) bool {
	if time.Since(c.failedAt) < refreshPause {
		return false
	}
	c.target.Task.Leave()
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	for {
		reused := c.conn != nil
		if c.check(ctx, xids) == nil {
			return true
		}
		c.close()
		if !reused {
			c.failedAt = time.Now()
			return false
		}
	}
}

func (c *memberCatalog) check(ctx context.Context, xids []origin.XID) error {
	if err := c.connect(ctx); err != nil {
		return err
	}
	for {
		// A replica shows every commit that it has streamed.
		results, err := c.conn.Exec(ctx,
			"SELECT pg_current_snapshot() WHERE NOT pg_is_in_recovery();"+c.query.Execute).ReadAll()
		if err != nil {
			return err
		}
		if len(results) != 2 || len(results[1].Rows) != 1 {
			return errors.New("the member's reply has an unexpected shape")
		}
		if rows := results[0].Rows; len(rows) > 0 {
			snapshot, err := postgres.ParseSnapshot(string(rows[0][0]))
			if err != nil {
				return err
			}
			if slices.ContainsFunc(xids, func(xid origin.XID) bool { return !snapshot.Shows(xid) }) {
				time.Sleep(visibilityPoll)
				continue
			}
		}
		fingerprint, _, err := c.query.Parse(results[1].Rows[0])
		if err != nil || fingerprint == c.current.schema.Catalog().Fingerprint {
			return err
		}
		return c.load(ctx, c.conn)
	}
}

func (c *memberCatalog) connect(ctx context.Context) (err error) {
	if c.conn != nil {
		return nil
	}
	if c.conn, err = c.target.Connect(ctx, postgres.Session{Purpose: postgres.Stream}); err != nil {
		return err
	}
	c.query = catalog.Probe(c.target.Spec)
	_, err = postgres.Query(ctx, c.conn, c.query.Prepare)
	return err
}

func (c *memberCatalog) close() {
	if c.conn != nil {
		postgres.Close(c.conn)
		c.conn = nil
	}
}
