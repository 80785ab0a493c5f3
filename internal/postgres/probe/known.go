package probe

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
)

const notSetUp = "the shard is not set up; run the output of freshet setup on its primary"

// errCurrency ends a session, since only a new one takes the new setting.
var errCurrency = errors.New("a role's or the database's lc_monetary changed during the probe")

// marks are the little that each probe reads of the catalog and the buckets: enough to tell that they changed. After a
// failover or a restore the same epoch may stand for other buckets, so a new timeline or connection counts as a change too.
type marks struct {
	session     *connection
	timeline    wal.Timeline
	primary     bool
	setUp       bool
	fingerprint origin.Fingerprint
	epoch       keyspace.Epoch
	// currency is the session's lc_monetary, which follows the server's own.
	currency string
}

// follow reports whether nothing but DDL and moves of buckets lies between earlier marks and these.
func (m marks) follow(earlier marks) bool {
	if m.epoch != 0 && earlier.epoch != 0 {
		m.fingerprint, m.epoch = earlier.fingerprint, earlier.epoch
	}
	return m == earlier
}

// known is the catalog and ownership last loaded.
type known struct {
	// marks are those of the probe before the load. If a probe after it saw the same, the load
	// read what both probes would have.
	marks     marks
	catalog   *origin.Catalog
	ownership *origin.Ownership
	notes     []origin.Note
	tickets   *origin.Tickets
	writers   writers
	// once says that nothing is kept beyond one sample.
	once bool
}

// load takes two round trips, besides those of a new catalog.
func (k *known) load(ctx context.Context, target postgres.Target, seen marks) (err error) {
	s, tables := seen.session, k.catalog
	var batch postgres.Batch
	if tables == nil || !seen.setUp || !k.marks.setUp || k.marks.fingerprint != seen.fingerprint || k.marks.epoch == 0 || k.marks.currency != seen.currency {
		if tables, err = s.watch.load(ctx, seen, target.Spec); err != nil {
			return err
		}
		batch.Add("SELECT "+catalog.Currencies, func(now [][]string) error {
			if len(now) != 1 || now[0][0] != s.currencies {
				return errCurrency
			}
			return nil
		})
	}
	batch.Add(catalog.HasInterlockSQL, func(rows [][]string) error {
		s.findInterlock(rows[0][0] == "t")
		return nil
	})
	s.relations = 0
	for _, table := range tables.Tables {
		s.relations += len(table.Relations)
	}
	if s != k.marks.session || seen.timeline != k.marks.timeline {
		k.writers = writers{}
	}
	k.writers.loaded(&batch, tables)
	if seen.setUp {
		seen.fingerprint = tables.Fingerprint
	}
	ownership := &origin.Ownership{Shard: target.Shard}
	if seen.setUp && seen.epoch != 0 { // zero means that freshet.shard has lost its row
		ownership = catalog.AskOwnership(&batch)
	} else {
		tables = k.unserved(tables)
	}
	if k.notes, k.tickets = nil, nil; seen.primary && seen.setUp {
		askNotes(&batch, &k.notes)
		s.askTickets(&batch, ownership, &k.tickets)
	}
	if err := batch.Run(ctx, s.conn); err != nil {
		return fmt.Errorf("read the set-up's records: %w", catalog.WithSetUpHint(err))
	}

	k.marks = seen
	if !reflect.DeepEqual(tables, k.catalog) {
		k.catalog = tables
	}
	if !reflect.DeepEqual(ownership, k.ownership) {
		k.ownership = ownership
	}
	return nil
}

// unserved gives every table a problem, for a catalog whose fingerprint is not being watched.
// Nothing would show that a table's own problem has ended, so only a single sample tells of that.
func (k *known) unserved(loaded *origin.Catalog) *origin.Catalog {
	tables := slices.Clone(loaded.Tables)
	for i := range tables {
		tables[i].Plan = ""
		if !k.once || tables[i].Problem == "" {
			tables[i].Problem = notSetUp
		}
	}
	return &origin.Catalog{Tables: tables}
}
