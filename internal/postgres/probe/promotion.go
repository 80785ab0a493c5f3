package probe

import (
	"cmp"
	"context"
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
)

// A prepared transaction that has come out of recovery has no backend's number in its virtual id.
const promotionSQL = `SELECT (extract(epoch FROM freshet.promoted_by()) * 1000000)::bigint, EXISTS (
  SELECT FROM pg_prepared_xacts p WHERE p.database = current_database()
    AND p.transaction IN (SELECT transactionid FROM pg_locks WHERE virtualtransaction ^@ '-1/')),
  freshet.dates_promotion('%s')`

func (s *connection) showsPromotion() bool {
	return s.primary && s.history.Timeline != 1 && s.interlock.shown
}

func (s *connection) asksPromotion() bool {
	return s.showsPromotion() && (s.promotion.By == 0 || s.promotion.Inherits)
}

// readPromotion fills in Sample.Promotion. It asks once for each connection, and again only while a transaction is inherited.
func (s *connection) readPromotion(ctx context.Context, sample *origin.Sample) error {
	if s.showsPromotion() {
		sample.Promotion = s.promotion
	}
	if !s.asksPromotion() {
		return nil
	}
	s.task.Leave()
	rows, err := postgres.Query(ctx, s.conn, fmt.Sprintf(promotionSQL, s.history.Began()))
	r := reply{rows: rows}
	row := r.row(3)
	s.promotion = origin.Promotion{By: origin.ServerTime(r.number(row[0])), Inherits: row[1] == "t", Vague: row[2] == "f"}
	// A transaction that has just ended may have done so past this sample's positions.
	sample.Promotion = origin.Promotion{By: s.promotion.By, Vague: s.promotion.Vague, Inherits: s.promotion.Inherits || sample.Promotion.Inherits}
	return cmp.Or(err, r.err)
}
