package probe

import (
	"context"
	"errors"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/refusal"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// ErrRedialUnderWay says that a redial has failed without a WAL sender, which another connection had. That shows nothing.
var ErrRedialUnderWay = errors.New("an earlier connection is still being made")

// Redial finds out where a member's URL leads now. It returns the origin.Sample.Booted of the server
// that answers a new connection, and its role.
//
// It prefers a WAL sender, since that is to be had even when applications have used up max_connections.
// If those are used up, an ordinary connection will do.
func Redial(ctx context.Context, target postgres.Target) (booted origin.ServerTime, primary bool, err error) {
	spare := target.SpareSender()
	if spare.TryAcquire(1) {
		defer spare.Release(1)
		booted, primary, err = identify(ctx, target, postgres.ConnOptions{Purpose: postgres.Redial, Replication: true})
		if refusal.Full(err) {
			return identify(ctx, target, postgres.ConnOptions{Purpose: postgres.Redial})
		}
		return booted, primary, err
	}
	booted, primary, err = identify(ctx, target, postgres.ConnOptions{Purpose: postgres.Redial})
	if err != nil {
		err = errors.Join(ErrRedialUnderWay, err)
	}
	return booted, primary, err
}

func identify(ctx context.Context, target postgres.Target, options postgres.ConnOptions) (booted origin.ServerTime, primary bool, err error) {
	conn, err := target.Connect(ctx, options)
	if err != nil {
		return 0, false, err
	}
	defer postgres.Close(conn)
	rows, err := postgres.Query(ctx, conn, "SELECT "+sqltext.Booted+", pg_is_in_recovery()")
	if err != nil {
		return 0, false, err
	}
	r := reply{rows: rows}
	row := r.row(2)
	booted = origin.ServerTime(r.number(row[0]))
	return booted, row[1] == "f", r.err
}

// Follow takes a result of Redial. If that is another server, the next probe connects anew.
func (p *Prober) Follow(booted origin.ServerTime) {
	if p.session != nil && booted != 0 && booted != p.session.booted {
		p.Close()
	}
}
