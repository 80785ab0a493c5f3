package probe

import (
	"context"
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// shownSQL lists each writer's lock on its own transaction id, with no relation, and its locks on tables. It takes a query of
// the backends that are not committing. A move of buckets writes to freshet.shard, and concerns every table.
const shownSQL = `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted AND mode IN ('ExclusiveLock', 'RowExclusiveLock'))
SELECT coalesce(relation::text, ''), virtualtransaction, relation = 'freshet.shard'::regclass, coalesce(pid, 0) IN (%s) FROM locks
WHERE locktype = 'transactionid' OR mode = 'RowExclusiveLock' AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
  AND virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE locktype = 'transactionid')`

// showing finds origin.Sample.Shown. A writer keeps its locks until queries see its commit. So once a position has been read, one that
// has no lock on a table, or is seen not to be committing, either shows there or will commit past that position.
type showing struct {
	// held was read before the last look.
	held     wal.LSN
	lookedAt time.Time
	// after has, for each lock of that look, a position that its transaction's commit is past.
	after map[writeLock]wal.LSN
	// whole is how far that look found every commit to show, also those of DDL. It counts only with a catalog that is read later.
	whole wal.LSN
	// shown is immutable, and is about catalog's tables.
	shown   map[string]wal.LSN
	catalog *origin.Catalog
}

type writeLock struct{ relation, holder string }

// ownID is the relation of a writer's lock on its transaction id.
const ownID = ""

func (s *showing) due() bool { return time.Since(s.lookedAt) >= lookInterval }

// look sets the Shown of a sample that has been read on the connection. It looks anew if the probe has looked for DDL.
func (s *showing) look(ctx context.Context, member *connection, question origin.Question, sample *origin.Sample) error {
	if member.looksForDDL(question) && sample.Catalog != nil {
		notCommitting := "-1"
		if member.standbys.seesWriters {
			notCommitting = "SELECT freshet.not_committing()"
		}
		member.task.Leave()
		locks, err := postgres.Query(ctx, member.conn, fmt.Sprintf(shownSQL, notCommitting))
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
	next := showing{held: sample.Held, lookedAt: time.Now(), after: map[writeLock]wal.LSN{}, shown: map[string]wal.LSN{}, catalog: sample.Catalog}
	oldest, all := map[string]wal.LSN{}, sample.Held
	for _, row := range locks {
		lock, moves, notCommitting := writeLock{relation: row[0], holder: row[1]}, row[2] == "t", row[3] == "t"
		lsn, known := s.after[lock]
		if notCommitting {
			lsn = sample.Held
		} else if !known {
			lsn = s.held
		}
		next.after[lock] = lsn
		if other, locked := oldest[lock.relation]; !locked || lsn < other {
			oldest[lock.relation] = lsn
		}
		if moves {
			all = min(all, lsn)
		}
	}
	reach := func(relation string) wal.LSN {
		if lsn, locked := oldest[relation]; locked {
			return lsn
		}
		return sample.Held
	}
	next.whole = reach(ownID)
	if !sample.NoDDL {
		all = 0
	}
	for _, table := range sample.Catalog.Tables {
		shown := all
		for _, r := range table.Relations {
			shown = min(shown, reach(fmt.Sprint(r.OID)))
		}
		if s.catalog == sample.Catalog {
			shown = max(shown, s.shown[table.Name])
		}
		next.shown[table.Name] = max(shown, s.whole)
	}
	*s = next
}
