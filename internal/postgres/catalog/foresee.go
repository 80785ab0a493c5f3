package catalog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// Foresee is Load as it would be once the set-up had run for spec. Any role may call it.
// Only the tables' keys and problems mean anything.
func Foresee(ctx context.Context, conn *pgconn.PgConn, spec config.Spec) ([]origin.Table, error) {
	f, err := request{spec: spec, wary: true, bare: true}.query(ctx, conn)
	if err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	f.assumeSetUp(spec)
	f.proposed = true
	return f.describe(spec).Tables, nil
}

// assumeSetUp changes the facts as the set-up would.
func (f *facts) assumeSetUp(spec config.Spec) {
	f.shard = shardRow{Format: setup.Format, Buckets: spec.Routing.Buckets, Excused: true}
	for _, t := range spec.Tables {
		f.shard.Prefixes = append(f.shard.Prefixes, setup.Signature(spec, t))
	}
	unpublishable := map[int]bool{}
	for i, column := range f.columns {
		f.columns[i].Readable = true
		if column.Virtual && !column.Dropped {
			unpublishable[column.Config] = true
		}
	}
	for i, r := range f.relations {
		key := f.keys[r.OID]
		key.Withheld = unpublishable[r.Config]
		f.relations[i].Reachable, f.published[r.OID], f.keys[r.OID] = true, publishedFact{Complete: true}, key
	}
}
