package probe

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// ErrRedialUnderWay says that a redial has failed beside an earlier one, whose outcome is the one that counts.
var ErrRedialUnderWay = errors.New("an earlier connection is still being made")

// Redialer makes the new connections to one member, which may overlap. It prefers a WAL sender, since that is to be had even when
// applications have used up max_connections. But it takes only one: on a slow server they would pile up, and shut out the replicas.
type Redialer struct{ hasSender atomic.Bool }

// Redial finds out where a member's URL leads now. It returns the origin.Sample.Booted of the server
// that answers a new connection, and its role.
func (r *Redialer) Redial(ctx context.Context, target postgres.Target) (booted origin.ServerTime, primary bool, err error) {
	if r.hasSender.CompareAndSwap(false, true) {
		defer r.hasSender.Store(false)
		return identify(ctx, target, postgres.ConnOptions{Purpose: postgres.Redial, Replication: true})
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
