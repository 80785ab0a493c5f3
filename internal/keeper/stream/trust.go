package stream

import (
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// trust decides, for each streamed commit, whether nodes may store its rows or only drop its keys.
//
// PostgreSQL decodes a change under the catalog of the moment it was written, and probes see the catalog
// only now and then. So a streamed value may use an enum label or a column name that is gone by its commit:
//
//  1. T1 writes status = 'new'.
//  2. T2 renames the label to 'fresh', and commits.
//  3. T1 commits. The stream says 'new', and a SELECT says 'fresh'.
//
// There are too many such cases to list. So a row is stored only if its transaction is plain: it began, and
// was decoded, under the catalog that nodes have now. Any other change only invalidates its key. Where
// even keys may be missing from the stream, nodes are told that the whole table changed.
type trust struct {
	// catalog is that of the last facts, and tables has an element for each of its tables.
	catalog *origin.Catalog
	tables  []doubt
	// Transactions before nextXID may have written under an earlier catalog.
	nextXID origin.XID
	// renew says that a fork may have taken back the catalog, and the ids that were given out under it.
	renew bool
	// The commits in the log up to stale were judged under an earlier catalog, so they now go out as keys only.
	stale wal.LSN
	// The log up to scouted is a scout's, which sees every write, published or not.
	scouted wal.LSN
	// straddled is the highest of the tables', and doubtful that of any doubt.
	straddled, doubtful wal.LSN
	// segmented is the end of the last commit that came in segments.
	segmented wal.LSN
}

// doubt says up to where the log may lack some of a table's changed keys.
type doubt struct {
	// A transaction that wrote to the table before it was published, and committed after, straddles the
	// publication, and the stream lacks those writes. straddled is a position past all such commits. It is
	// Never while one of them may still be open.
	straddled wal.LSN
	// misread is past the commits that were decoded under another version of the table.
	misread wal.LSN
	// Transactions before nextXID may have been open when the table last changed, or gained a partition. If one of those
	// comes in segments and rolls back a savepoint, PostgreSQL can forget that change, and leave out the later writes
	// to the table. The stream need not show the rollback, so each such commit counts as misread.
	nextXID origin.XID
}

// xidSpan is how far nextXID may fall behind. Ids wrap around, so at twice that it would seem to lie ahead.
const xidSpan = 1 << 30

// adopt takes the catalog of new facts, as a sample showed it, while the log is at head.
func (t *trust) adopt(sample *origin.Sample, head wal.LSN) {
	if t.catalog != nil && !t.renew && t.catalog.Fingerprint == sample.Catalog.Fingerprint {
		return
	}
	old, renewed, doubts := t.catalog, t.renew, map[string]doubt{}
	for i, d := range t.tables {
		doubts[old.Tables[i].Name] = d
	}
	*t = trust{catalog: sample.Catalog, nextXID: sample.NextXID, stale: max(t.stale, head), scouted: t.scouted, segmented: t.segmented}
	for _, table := range t.catalog.Tables {
		d := doubts[table.Name]
		was := old.Table(table.Name)
		if was == nil || was.Version.Publication != table.Version.Publication {
			d.straddled = wal.Never
		}
		if renewed || misreads(old, &table) || was.Version.Index != table.Version.Index {
			d.nextXID, d.misread = sample.NextXID, max(d.misread, t.segmented)
		}
		t.tables = append(t.tables, d)
	}
	t.misread(old, head)
}

// misread notes that commits up to a position were decoded under another catalog, which may be nil.
func (t *trust) misread(under *origin.Catalog, through wal.LSN) {
	for i := range t.tables {
		if table := &t.catalog.Tables[i]; misreads(under, table) && !flaw.On(flaw.Misread) {
			t.tables[i].misread = max(t.tables[i].misread, through)
		}
	}
	t.recount()
}

// misreads reports whether keys of a table may be missed under an earlier catalog, which may be nil.
func misreads(under *origin.Catalog, table *origin.Table) bool {
	was := under.Table(table.Name)
	if was == nil {
		return true
	} else if loss, _ := table.Outdates(was); loss == origin.LosesEntries {
		return true
	}
	// A stream guesses that a relation is a new partition only if its catalog has it in no table.
	gained := map[uint32]bool{}
	for _, r := range table.Relations {
		gained[r.OID] = true
	}
	for _, r := range was.Relations {
		delete(gained, r.OID)
	}
	return len(gained) > 0 && slices.ContainsFunc(under.Tables, func(other origin.Table) bool {
		return slices.ContainsFunc(other.Relations, func(r origin.Relation) bool { return gained[r.OID] })
	})
}

// unsettled notes that up to a position, the source may have decoded some tables under DDL that no probe can see yet.
func (t *trust) unsettled(tables []string, through wal.LSN) {
	if len(tables) == 0 {
		return
	}
	for i := range t.tables {
		if d := &t.tables[i]; slices.Contains(tables, t.catalog.Tables[i].Name) {
			d.misread, t.stale = max(d.misread, through), max(t.stale, through)
		}
	}
	t.recount()
}

// cameInSegments notes such a commit.
func (t *trust) cameInSegments(commit *origin.Commit) {
	t.segmented = commit.End
	for i := range t.tables {
		if d := &t.tables[i]; commit.XID.Before(d.nextXID) && commit.XID.Before(t.nextXID) {
			d.misread = max(d.misread, commit.End)
		}
	}
	t.recount()
}

// writersEnded notes that at a position, no straddling transaction was open on any table of a catalog but the excepted ones.
func (t *trust) writersEnded(catalog *origin.Catalog, except []string, at wal.LSN) {
	if t.straddled <= at {
		return
	}
	for i := range t.tables {
		table := &t.catalog.Tables[i]
		seen := catalog.Table(table.Name)
		publishedAsSeen := seen != nil && seen.Version.Publication == table.Version.Publication
		excepted := slices.Contains(except, table.Name) && !flaw.On(flaw.Straddle)
		if publishedAsSeen && !excepted && !table.Unlisted {
			t.tables[i].straddled = min(t.tables[i].straddled, at)
		}
	}
	t.recount()
}

// forked undoes writersEnded beyond the point of a failover, where a prepared transaction may be open again.
func (t *trust) forked(shared wal.LSN) {
	for i := range t.tables {
		if t.tables[i].straddled > shared {
			t.tables[i].straddled = wal.Never
		}
	}
	t.recount()
}

// started is called for a new stream.
func (t *trust) started() {
	t.stale, t.scouted, t.segmented = 0, 0, 0
	for i := range t.tables {
		t.tables[i].misread = 0
	}
	t.recount()
}

func (t *trust) recount() {
	t.straddled, t.doubtful = 0, 0
	for _, d := range t.tables {
		t.straddled = max(t.straddled, d.straddled)
		t.doubtful = max(t.doubtful, d.straddled, d.misread)
	}
}

// judge strips the rows from the commits that are not plain.
func (t *trust) judge(commits []origin.Commit) []origin.Commit {
	judged := make([]origin.Commit, len(commits))
	for i, commit := range commits {
		foreign := t.catalog == nil || commit.Catalog == nil || commit.Catalog.Fingerprint != t.catalog.Fingerprint
		if foreign {
			t.misread(commit.Catalog, commit.End)
		}
		if commit.Segmented {
			t.cameInSegments(&commit)
		}
		if (foreign || commit.XID.Before(t.nextXID)) && !flaw.On(flaw.Plain) {
			commit = commit.KeysOnly()
		} else if oldest := commit.XID - xidSpan; t.nextXID.Before(oldest) {
			t.nextXID = oldest
		}
		commit.Catalog = nil
		judged[i] = commit
	}
	return judged
}

// amend prepares the commits from one position to another for a node. It adds a change of the whole
// table for each table whose keys the log may lack in that range.
func (t *trust) amend(commits []origin.Commit, from, to wal.LSN) []origin.Commit {
	for i := 0; i < len(commits) && commits[i].End <= t.stale && !flaw.On(flaw.Plain); i++ {
		commits[i] = commits[i].KeysOnly()
	}
	for i := 0; from < min(t.doubtful, to) && i < len(t.tables); i++ {
		d, why := t.tables[i], "a transaction that began before the table was published may still be open"
		if max(from, t.scouted) >= d.straddled {
			d.straddled = 0
			why = "the table changed under the stream"
		}
		if until := max(d.straddled, d.misread); from < until && t.catalog.Tables[i].Followed() {
			removeEdits(commits, t.catalog.Tables[i].Name)
			commits = append(commits, origin.Commit{End: min(to, until), Tables: []origin.TableChange{{Table: t.catalog.Tables[i].Name, Why: why}}})
		}
	}
	return commits
}

// removeEdits turns a table's edits and overlays into bare invalidations. A whole row is right whatever the log lacks before it, but a list is not:
//
//  1. The log lacks an insert at 10.
//  2. An edit at 20 moves the list's bounds there, and a read with the insert's token is given it.
//  3. The table's floor rises to 20, which spares the list.
func removeEdits(commits []origin.Commit, table string) {
	isEdit := func(change origin.Change) bool {
		name, _ := keyspace.TableName(change.Key)
		return change.BuildsOnEntry() && name == table && !flaw.On(flaw.EditInDoubt)
	}
	for i := range commits {
		if !slices.ContainsFunc(commits[i].Changes, isEdit) {
			continue
		}
		changes := slices.Clone(commits[i].Changes) // the log shares them
		for j := range changes {
			if isEdit(changes[j]) {
				changes[j].Op, changes[j].Row = origin.Invalidate, nil
			}
		}
		commits[i].Changes = changes
	}
}

// Catalog returns what the stream should decode under. It is nil until a member has answered.
func (rd *Reader) Catalog() *origin.Catalog { return rd.trust.catalog }

// Amend prepares the log's commits from one position to another for a node: see trust.amend.
func (rd *Reader) Amend(commits []origin.Commit, from, to wal.LSN) []origin.Commit {
	return rd.trust.amend(commits, from, to)
}

// WritersEnded is past the commits of all who wrote to a table before it was published, or Never while one may be open.
func (rd *Reader) WritersEnded() wal.LSN { return rd.trust.straddled }

// HeardWritersEnded takes such a position that an earlier keeper found, under a version of the facts.
func (rd *Reader) HeardWritersEnded(ended wal.Position, under protocol.FactsVersion) {
	earlier := ended.LSN != 0 && ended.LSN < rd.trust.straddled
	if earlier && under == rd.facts.Version() && rd.ledger.Leadership.History().Contains(ended) {
		rd.trust.writersEnded(rd.facts.Catalog, nil, ended.LSN)
	}
}
