package probe

import (
	"context"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// A move of buckets writes to freshet.shard, and concerns every table.
const shownSQL = `SELECT relation, virtualtransaction, relation = 'freshet.shard'::regclass FROM (` + writersSQL + `) writers`

// showing finds origin.Sample.Shown. A writer keeps its lock on a table until queries see its commit. So one that
// has no lock, after a position has been read, either shows or will commit past that position.
type showing struct {
	// held was read before the last look.
	held     wal.LSN
	lookedAt time.Time
	// after has, for each lock of that look, a position that its transaction's commit is past.
	after map[writeLock]wal.LSN
	// shown is immutable, and is about catalog's tables.
	shown   map[string]wal.LSN
	catalog *origin.Catalog
}

type writeLock struct{ relation, holder string }

func (s *showing) due() bool { return time.Since(s.lookedAt) >= lookInterval }

// look sets the Shown of a sample that has been read on the connection.
func (s *showing) look(ctx context.Context, member *connection, sample *origin.Sample) error {
	if sample.NoDDL {
		member.task.Leave()
		locks, err := postgres.Query(ctx, member.conn, shownSQL)
		if err != nil {
			return fmt.Errorf("list the open writers: %w", err)
		}
		s.take(locks, sample)
	}
	if s.catalog == sample.Catalog {
		sample.Shown = s.shown
	}
	return nil
}

func (s *showing) take(locks [][]string, sample *origin.Sample) {
	after, relations, all := map[writeLock]wal.LSN{}, map[string][]wal.LSN{}, sample.Held
	for _, row := range locks {
		lock := writeLock{relation: row[0], holder: row[1]}
		lsn, known := s.after[lock]
		if !known {
			lsn = s.held
		}
		if after[lock], relations[lock.relation] = lsn, append(relations[lock.relation], lsn); row[2] == "t" {
			all = min(all, lsn)
		}
	}
	*s = showing{held: sample.Held, lookedAt: time.Now(), after: after, shown: map[string]wal.LSN{}, catalog: sample.Catalog}
	for _, table := range sample.Catalog.Tables {
		shown := all
		for _, r := range table.Relations {
			for _, lsn := range relations[fmt.Sprint(r.OID)] {
				shown = min(shown, lsn)
			}
		}
		s.shown[table.Name] = shown
	}
}
