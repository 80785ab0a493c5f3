package pgxtx

import (
	"context"
	"reflect"
	"time"

	"github.com/jackc/pgx/v5"
)

// grace is how long a statement outlasts its context.
const grace = time.Second

// OutlastContext has the connection's next statement sent even if its context has ended. It is for the commit with
// which pgx.BeginFunc follows the real one: were that not sent, BeginFunc would call the transaction safe to retry.
//
// Only a tracer can replace a statement's context, and pgx takes none after connecting. So this sets its field.
func OutlastContext(conn *pgx.Conn) {
	field := reflect.ValueOf(conn).Elem().FieldByName("queryTracer")
	if !field.IsValid() || field.Type() != reflect.TypeFor[pgx.QueryTracer]() {
		return
	}
	slot := (*pgx.QueryTracer)(field.Addr().UnsafePointer())
	*slot = &outlasting{slot: slot, own: *slot}
}

// outlasting stands in for a connection's own tracer during one statement.
type outlasting struct {
	slot *pgx.QueryTracer
	own  pgx.QueryTracer
	stop func() bool
}

func (o *outlasting) TraceQueryStart(ctx context.Context, conn *pgx.Conn, data pgx.TraceQueryStartData) context.Context {
	if o.own != nil {
		ctx = o.own.TraceQueryStart(ctx, conn, data)
	}
	later, cancel := context.WithCancel(context.WithoutCancel(ctx))
	o.stop = context.AfterFunc(ctx, func() { time.AfterFunc(grace, cancel) })
	return later
}

func (o *outlasting) TraceQueryEnd(ctx context.Context, conn *pgx.Conn, data pgx.TraceQueryEndData) {
	o.stop()
	if *o.slot = o.own; o.own != nil {
		o.own.TraceQueryEnd(ctx, conn, data)
	}
}
