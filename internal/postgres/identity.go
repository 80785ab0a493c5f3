package postgres

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// Identity is one database on one run of a server. A URL only names one: its address can move to
// another server and its name to another database, and connections that are open follow neither.
type Identity struct {
	Booted   origin.ServerTime
	Database wal.Database
}

// IdentityOf returns what a probe reached.
func IdentityOf(sample origin.Sample) Identity { return Identity{sample.Booted, sample.Database} }

// ErrRenamed says that a connection's database no longer has the name in its URL. A replica
// replays a rename without ending any session.
var ErrRenamed = errors.New("the database has been renamed")

// check keeps what was probed in one place from validating a stream from another.
func (id Identity) check(ctx context.Context, conn *pgconn.PgConn) error {
	if id == (Identity{}) {
		return nil
	}
	rows, err := Query(ctx, conn, fmt.Sprintf("SELECT true WHERE %s = %d AND %s = %d", sqltext.Booted, id.Booted, sqltext.Database, id.Database))
	if err == nil && len(rows) == 0 {
		return errors.New("this is not the server that was probed, or not its database; it has just restarted or been replaced, or url leads to a load balancer")
	}
	return err
}

// maxNameBytes is where a server cuts the name that a login asks for.
const maxNameBytes = 63

// AskDatabase has a batch read the oid of the connection's database, and its name as that connection prints it.
// The batch fails with ErrRenamed unless that is still the name in the member's URL.
func (t Target) AskDatabase(batch *Batch, database *wal.Database, name *string) error {
	cfg, err := t.ParseURL(t.Config().URL)
	if err != nil {
		return err
	}
	// A login's name is compared byte for byte, in no encoding.
	asked := cmp.Or(cfg.Database, cfg.User)
	sql := fmt.Sprintf("SELECT %s, name FROM current_database() name WHERE encode(convert_to(name, getdatabaseencoding()), 'hex') = '%s'",
		sqltext.Database, hex.EncodeToString([]byte(asked[:min(len(asked), maxNameBytes)])))
	batch.Add(sql, func(rows [][]string) error {
		if len(rows) == 0 {
			return fmt.Errorf("%w, or url leads to a proxy that gives it another name", ErrRenamed)
		}
		oid, err := strconv.ParseUint(rows[0][0], 10, 32)
		*database, *name = wal.Database(oid), rows[0][1]
		return err
	})
	return nil
}
