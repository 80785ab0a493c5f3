package doctor

import (
	"context"

	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/scout"
)

// tryScout reports why a replica would turn a scout away.
func tryScout(ctx context.Context, target postgres.Target) error {
	conn, err := scout.Connect(ctx, target, postgres.Doctor)
	if err == nil {
		postgres.Close(conn)
	}
	return err
}

func judgeScout(n notes, m *member) {
	if m.server.Replica && !scout.Reads(m.server.Version) {
		n.warn("this release of Freshet cannot read the WAL of this PostgreSQL, so rarely read keys are refused while decoding is over 2 s behind", "upgrade Freshet")
	}
	if m.scoutErr != nil {
		n.warn("refuses physical replication, so rarely read keys are refused while decoding is over 2 s behind: "+m.scoutErr.Error(),
			"add a pg_hba.conf line for database replication and role "+m.server.Role+", if that role may see the writes of every database on this server")
	}
}
