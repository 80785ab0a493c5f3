package probe

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/sqltext"
)

// lookInterval spaces the looks at open transactions, since pg_locks briefly stops all locking.
const lookInterval = 20 * time.Millisecond

const (
	// A virtual transaction id, unlike a process id, survives PREPARE TRANSACTION.
	// One that alters a publication counts as a writer of its tables, since it may have given one a filter that it will take away again.
	writersSQL = `WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
SELECT relation, virtualtransaction FROM locks WHERE (mode = 'RowExclusiveLock' OR mode = 'ShareUpdateExclusiveLock'
    AND virtualtransaction IN (SELECT virtualtransaction FROM locks WHERE classid = 'pg_publication'::regclass))
  AND database = (SELECT oid FROM pg_database WHERE datname = current_database())`
	oldestXIDSQL = "SELECT pg_snapshot_xmin(pg_current_snapshot())"
)

// writers follows the transactions that began before a change of the catalog, on one connection
// and timeline. Publishing a table does not wait for them, and the stream leaves out what they had
// written by then. Nothing says when a table was published, so each counts as new at first sight.
type writers struct {
	// nextXID was read after the catalog was last loaded.
	nextXID uint64
	tables  map[string]*tableWriters
	// straddled names those of the tables whose old writers may not have ended. It is immutable.
	straddled []string
	lookedAt  time.Time
}

type tableWriters struct {
	*origin.Table
	// nextXID is as of the first sight of this Version.Publication.
	nextXID uint64
	// open are the writers that a primary listed at its first look, if it has, and at each since.
	listed, ended bool
	open          []string
}

// loaded must be called after each load of the catalog. It takes effect when the batch runs.
func (w *writers) loaded(batch *postgres.Batch, catalog *origin.Catalog) {
	batch.Add(sqltext.NextXID, func(rows [][]string) (err error) {
		if w.nextXID, err = soleNumber(rows); err == nil {
			w.follow(catalog)
		}
		return err
	})
}

func (w *writers) follow(catalog *origin.Catalog) {
	tables := map[string]*tableWriters{}
	for i := range catalog.Tables {
		table := &catalog.Tables[i]
		t := w.tables[table.Name]
		if t == nil || t.Version.Publication != table.Version.Publication {
			t = &tableWriters{nextXID: w.nextXID}
		}
		t.Table, tables[table.Name] = table, t
	}
	w.tables, w.lookedAt = tables, time.Time{}
	w.list()
}

// look has the next exchange find out which old writers have ended. The positions that it reads afterwards are past
// their commits. Only a primary shows who writes to a table, so a replica waits for all transactions.
func (w *writers) look(member *connection) {
	open := func(name string) bool { return !w.tables[name].ended }
	if !slices.ContainsFunc(w.straddled, open) || time.Since(w.lookedAt) < lookInterval {
		return
	}
	member.task.Leave()
	sql, take := oldestXIDSQL, w.takeOldest
	if member.primary {
		sql, take = writersSQL, w.takeLocks
	}
	member.ahead.Add(sql, func(rows [][]string) error {
		err := take(rows)
		w.lookedAt = time.Now()
		w.list()
		return err
	})
}

func (w *writers) takeOldest(rows [][]string) error {
	oldest, err := soleNumber(rows)
	if err != nil {
		return err
	}
	for _, name := range w.straddled {
		w.tables[name].ended = oldest >= w.tables[name].nextXID
	}
	return nil
}

func (w *writers) takeLocks(locks [][]string) error {
	holders := map[string][]string{}
	for _, lock := range locks {
		holders[lock[0]] = append(holders[lock[0]], lock[1])
	}
	for _, name := range w.straddled {
		w.tables[name].narrow(holders)
	}
	return nil
}

// narrow takes the transactions that may write to each relation now.
func (t *tableWriters) narrow(holders map[string][]string) {
	var open []string
	for _, r := range t.Relations {
		for _, holder := range holders[fmt.Sprint(r.OID)] {
			if !t.listed || slices.Contains(t.open, holder) {
				open = append(open, holder)
			}
		}
	}
	t.listed, t.open, t.ended = true, open, len(open) == 0
}

func (w *writers) list() {
	w.straddled = nil
	for name, t := range w.tables {
		if !t.ended || t.Unlisted {
			w.straddled = append(w.straddled, name)
		}
	}
}

func soleNumber(rows [][]string) (uint64, error) {
	if len(rows) != 1 {
		return 0, errShape
	}
	return strconv.ParseUint(rows[0][0], 10, 64)
}
