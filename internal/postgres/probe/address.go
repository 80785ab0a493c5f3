package probe

import (
	"context"
	"fmt"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/refusal"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Reached is what a new connection found.
type Reached struct {
	// Left is just before the connection was begun.
	Left clock.Instant
	// Booted is the origin.Sample.Booted of the server that answered.
	Booted  origin.ServerTime
	Primary bool
	// direct says that a connection to any other database at the address would have found the same: see direct.go.
	direct bool
	// working has the node's probe sessions that are at work there, if they were asked for.
	working []origin.PID
}

// workingSQL lists the sessions of a name, but for those that have long been waiting for their client. A node
// that still waits for such a session has lost its question or the answer.
const workingSQL = `;SELECT pid FROM pg_stat_get_activity(NULL) WHERE application_name = %s::name
  AND (wait_event IS DISTINCT FROM 'ClientRead' OR state_change > clock_timestamp() - interval '1.5 s')`

// redial finds out where a member's URL leads now.
//
// It prefers a WAL sender, since that is to be had even when applications have used up max_connections.
// If those are used up, or the node's spare one is taken, an ordinary connection will do.
func redial(ctx context.Context, target postgres.Target, listsWorking bool) (Reached, error) {
	spare := target.SpareSender()
	if spare.TryAcquire(1) {
		defer spare.Release(1)
		reached, err := identify(ctx, target, postgres.ConnOptions{Purpose: postgres.Redial, Replication: true}, listsWorking)
		if !refusal.Full(err) {
			return reached, err
		}
	}
	return identify(ctx, target, postgres.ConnOptions{Purpose: postgres.Redial}, listsWorking)
}

func identify(ctx context.Context, target postgres.Target, options postgres.ConnOptions, listsWorking bool) (Reached, error) {
	var offered choices
	options.Observe = offered.observe
	conn, err := target.Connect(ctx, options)
	if err != nil {
		return Reached{}, err
	}
	defer postgres.Close(conn)
	sql := "SELECT " + sqltext.Booted + ", pg_is_in_recovery(), " + clientSQL
	if listsWorking {
		sql += fmt.Sprintf(workingSQL, sqltext.Literal(target.ApplicationName(postgres.Probe)))
	}
	rows, err := postgres.Query(ctx, conn, sql)
	if err != nil {
		return Reached{}, err
	}
	r := reply{rows: rows}
	row := r.row(4)
	reached := Reached{Booted: origin.ServerTime(r.number(row[0])), Primary: row[1] == "f"}
	reached.direct = (offered.single() && isOwnSocket(conn.Conn(), row[2], row[3])) || flaw.On(flaw.AnyRoute)
	for r.err == nil && len(r.rows) > 0 {
		reached.working = append(reached.working, origin.PID(r.number(r.row(1)[0])))
	}
	return reached, r.err
}

// Follow takes the Booted of a redial. If that is another server, the next probe connects anew.
func (p *Prober) Follow(booted origin.ServerTime) {
	if p.session != nil && booted != 0 && booted != p.session.booted {
		p.Close()
	}
}
