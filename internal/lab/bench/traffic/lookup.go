package traffic

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet/internal/lab/bench/stops"
	"github.com/freshet/freshet/internal/lab/bench/trips"
)

// drawView picks what a read asks of a trip. Without look-ups it draws nothing.
func (p *pacer) drawView(trip trips.Key) trips.Key {
	l := p.Workload.Lookups
	if l == nil {
		return trip
	}
	switch draw := p.rng.Float64(); {
	case draw < l.KeyShare:
		return trip.With(trips.NextStop)
	case draw < l.KeyShare+l.WhereShare/2:
		return trip.With(trips.FirstRidersStops)
	case draw < l.KeyShare+l.WhereShare:
		return trip.With(trips.SecondRidersStops)
	case draw < l.Share():
		return trip.With(trips.LastStops)
	default:
		return trip
	}
}

const prepareStops = `;
PREPARE clear_stops(bigint) AS DELETE FROM stops WHERE trip = $1;
PREPARE delete_stops AS ` + stops.DeleteSQL + `;
PREPARE put_stops AS ` + stops.PutSQL

// moveStops returns the statements that take a trip's stops to its next version. They follow the write of
// the trip, which has waited for the lock of any earlier write whose outcome is not certain.
func (g *Generator) moveStops(id trips.ID, old, next trips.Version, certain bool) (sql string) {
	if !certain {
		old, sql = trips.Version{}, fmt.Sprintf("; EXECUTE clear_stops(%d)", id)
	}
	var change stops.Change
	change.Add(g.stops, id, old, next)
	if len(change.Gone) > 0 {
		ids, _ := json.Marshal(change.Gone) // Numbers always encode.
		sql += fmt.Sprintf("; EXECUTE delete_stops(ARRAY%s)", ids)
	}
	if len(change.Put) > 0 {
		sql += fmt.Sprintf("; EXECUTE put_stops('%s')", stops.AppendList(nil, change.Put))
	}
	return sql
}

// moveStops does the same for some of a bulk transaction's trips.
func (b *bulk) moveStops(ctx context.Context, tx pgx.Tx, keys []trips.Key) error {
	if b.g.stops == nil {
		return nil
	}
	var change stops.Change
	for _, key := range keys {
		v, _ := b.g.Checker.Newest(key)
		change.Add(b.g.stops, b.g.Share.ID(key), v, trips.Version{Rev: v.Rev + 1, Body: v.Body})
	}
	batch := new(pgx.Batch)
	batch.Queue(stops.DeleteSQL, change.Gone)
	batch.Queue(stops.PutSQL, string(stops.AppendList(nil, change.Put)))
	return tx.SendBatch(ctx, batch).Close()
}
