package fill

import (
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// hasCheckSQL says whether the member's set-up has freshet.readable. Older ones do not.
const hasCheckSQL = "EXISTS (SELECT FROM pg_catalog.pg_proc WHERE proname OPERATOR(pg_catalog.=) 'readable' AND pronamespace OPERATOR(pg_catalog.=) pg_catalog.to_regnamespace('freshet'))"

// checkInterval is how often a connection without that function looks for it.
const checkInterval = time.Second

// readableSQL is a condition for a batch's first statement. It fails the batch if the lookups would run code that is not to have this role's rights.
// A prepared statement checks again only once the table or a partition has changed.
func (l *lookup) readableSQL(pooled bool) string {
	var parts []uint32
	if !pooled {
		parts = slices.Concat([]uint32{l.plan.OID}, unpackOIDs(l.plan.Parents), l.leaves)
	}
	return fmt.Sprintf("freshet.readable(%s, %s, %s)", sqltext.Literal(l.plan.Schema), sqltext.Literal(l.plan.Name), relationsSQL(parts))
}

// lookForCheck has the lookups compiled anew once a set-up has brought freshet.readable.
func (c *conn) lookForCheck() error {
	if c.checksCode || time.Since(c.lookedAt) < checkInterval {
		return nil
	}
	found, err := c.ask(func(frontend *pgproto3.Frontend) {
		frontend.SendQuery(&pgproto3.Query{String: signature + begin + "; SELECT " + hasCheckSQL + "; COMMIT"})
	})
	if c.checksCode, c.lookedAt = found == "t", time.Now(); c.checksCode {
		clear(c.lookups)
	}
	return err
}
