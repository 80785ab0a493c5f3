package probe

import (
	"context"
	"strconv"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Redial finds out where a member's URL leads now. It returns the origin.Sample.Booted of the primary
// that answers a new connection, or zero for a replica.
func Redial(ctx context.Context, target postgres.Target) (origin.ServerTime, error) {
	// A WAL sender is to be had even when applications have used up max_connections.
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Redial, Replication: true})
	if err != nil {
		return 0, err
	}
	defer postgres.Close(conn)
	rows, err := postgres.Query(ctx, conn, "SELECT "+sqltext.Booted+" WHERE NOT pg_is_in_recovery()")
	if err != nil || len(rows) == 0 {
		return 0, err
	}
	booted, err := strconv.ParseInt(rows[0][0], 10, 64)
	return origin.ServerTime(booted), err
}

// Follow takes a result of Redial. If that is another primary, the next probe connects anew.
func (p *Prober) Follow(primary origin.ServerTime) {
	if p.session != nil && primary != 0 && primary != p.session.booted {
		p.Close()
	}
}
