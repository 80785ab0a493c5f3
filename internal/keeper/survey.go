package keeper

import (
	"reflect"
	"slices"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// maxListed bounds a table's part of every report.
const maxListed = 512

// survey keeps track of the shard's rows in buckets that it does not own: see origin.Strays. The stream shows those that come.
// At its start, and whenever it may have left keys out, a table may have them anywhere, until it has been scanned (scan.go).
type survey struct {
	// The log of stream has been looked at up to through.
	stream  StreamID
	through wal.LSN
	// tables has an element for each table of facts, as trust has.
	facts  protocol.Facts
	tables []*tableSurvey
	strays []origin.Strays
	// changed says that strays must be made anew.
	changed bool

	scanner scanner
}

type tableSurvey struct {
	table *origin.Table
	// The log may lack keys of the table up to gap. A scan has covered it up to scanned, which is zero if none has.
	gap, scanned wal.LSN
	// unknown says that there is a gap which no scan has covered.
	unknown bool
	// excused says that nodes are not to look for the table's absent keys here all the same: see noteLookup.
	excused bool
	marks   map[keyspace.Bucket]strayMark
	// outdated says that the marks may not be what a scan would find.
	outdated bool
	scan     *tableScan
	// soughtAt is the last lookup of a key that the shard does not own, and triedAt the last stretch.
	soughtAt, triedAt clock.Instant
}

// strayMark says that a bucket had a stray row at a position, when the shard's claim on it had this epoch.
type strayMark struct {
	at    wal.LSN
	epoch keyspace.Epoch
}

func (s *survey) table(name string) *tableSurvey {
	if i := slices.IndexFunc(s.tables, func(t *tableSurvey) bool { return t.table.Name == name }); i >= 0 {
		return s.tables[i]
	}
	return nil
}

func (s *survey) mark(t *tableSurvey, bucket keyspace.Bucket, at wal.LSN) {
	claim, _ := s.facts.Ownership.Claim(bucket)
	was, marked := t.marks[bucket]
	t.marks[bucket] = strayMark{max(was.at, at), claim.Epoch}
	s.changed = s.changed || !marked || was.epoch != claim.Epoch
}

// stepSurvey takes in the commits that have been validated. The facts are then no older than they are.
func (k *Keeper) stepSurvey() {
	s, l := &k.survey, &k.log
	if k.facts.Catalog == nil {
		s.stream = 0 // A failover has taken the facts back, and their version may come to mean others.
		return
	} else if !l.ready() {
		return
	}
	broken := s.stream != k.stream.id || s.through < l.base
	if broken || s.facts.Version() != k.facts.Version() {
		s.adopt(k.facts, k.trust.catalog, broken, l.checked)
	}
	if broken {
		s.stream, s.through = k.stream.id, l.checked
	}
	records := l.between(s.through, l.checked)
	for i := range records {
		s.note(&records[i].Commit)
	}
	s.through = l.checked
	for i, t := range s.tables {
		d := k.trust.tables[i]
		t.gap = max(t.gap, d.misread)
		s.judge(t, max(t.gap, d.straddled))
	}
	if s.changed {
		s.list()
	}
}

// judge works out whether a table is unknown.
func (s *survey) judge(t *tableSurvey, gap wal.LSN) {
	if t.scan != nil && t.scan.from < gap {
		t.scan = nil
	}
	if unknown := t.scanned < gap; unknown != t.unknown {
		t.unknown, t.excused, s.changed = unknown, false, true
	}
}

// adopt takes new facts. It begins anew with each table whose rows may have changed outside the stream.
func (s *survey) adopt(facts protocol.Facts, catalog *origin.Catalog, broken bool, at wal.LSN) {
	tables := make([]*tableSurvey, len(catalog.Tables))
	for i := range tables {
		table := &catalog.Tables[i]
		t := s.table(table.Name)
		if t == nil {
			t = &tableSurvey{gap: at, marks: map[keyspace.Bucket]strayMark{}}
		} else if loss, _ := table.Outdates(t.table); broken || loss == origin.LosesEntries ||
			table.Version.Index != t.table.Version.Index || !reflect.DeepEqual(table.Table, t.table.Table) {
			t = &tableSurvey{gap: at, marks: t.marks}
			for bucket, m := range t.marks {
				t.marks[bucket] = strayMark{min(m.at, at), m.epoch} // the log may have gone back
			}
		}
		t.table, tables[i] = table, t
	}
	s.facts, s.tables, s.changed = facts, tables, true
}

func (s *survey) note(commit *origin.Commit) {
	for _, change := range commit.Tables {
		if t := s.table(change.Table); t != nil {
			t.gap = max(t.gap, commit.End)
		}
	}
	for _, filtered := range commit.Filtered {
		if t := s.table(filtered.Table); t != nil {
			t.outdated = t.outdated || len(t.marks) > 0
			for _, bucket := range filtered.Buckets() {
				s.noteWrite(t, bucket, commit.End)
			}
		}
	}
	for i := range commit.Changes {
		change := &commit.Changes[i]
		if claim, _ := s.facts.Ownership.Claim(change.Bucket); claim.Owned {
			continue
		}
		name, _ := keyspace.TableName(change.Key)
		if t := s.table(name); t != nil && change.Leaves() {
			s.noteWrite(t, change.Bucket, commit.End)
		} else if t != nil {
			_, marked := t.marks[change.Bucket]
			t.outdated = t.outdated || marked
		}
	}
}

func (s *survey) noteWrite(t *tableSurvey, bucket keyspace.Bucket, at wal.LSN) {
	switch claim, had := s.facts.Ownership.Claim(bucket); {
	case claim.Owned:
	case had && at <= s.facts.Since:
		t.gap = max(t.gap, at) // Only the row itself can show whether it came before the release.
	default:
		s.mark(t, bucket, at)
	}
}

// list makes strays anew, since reports share it.
func (s *survey) list() {
	s.strays, s.changed = nil, false
	owned := len(s.facts.Ownership.Owned())
	for _, t := range s.tables {
		if t.unknown && owned >= t.table.Routing.Buckets {
			t.scanned = max(t.scanned, s.through) // All its rows are its own.
		}
		// A table that cannot be read here must not hold up its keys on the other shards.
		strays := origin.Strays{Table: t.table.Name, Unscanned: t.unknown && t.table.Followed() && owned < t.table.Routing.Buckets}
		strays.Anywhere = strays.Unscanned && !t.excused
		for bucket, m := range t.marks {
			// A take makes the rows the shard's own, and a later release leaves them behind.
			if claim, _ := s.facts.Ownership.Claim(bucket); !claim.Owned && claim.Epoch <= m.epoch {
				strays.Buckets = append(strays.Buckets, bucket)
			}
		}
		if slices.Sort(strays.Buckets); len(strays.Buckets) > maxListed {
			strays.Anywhere, strays.Buckets = true, nil
		}
		if strays.Anywhere || strays.Unscanned || strays.Buckets != nil {
			s.strays = append(s.strays, strays)
		}
	}
}

// inheritSurvey spares this keeper the scans that the other has made, or inherited in its turn.
func (k *Keeper) inheritSurvey(partner *protocol.Source) {
	s := &k.survey
	if !slices.ContainsFunc(s.tables, func(t *tableSurvey) bool { return t.unknown }) ||
		!k.log.ready() || s.stream != k.stream.id || partner.Booted != k.ledger.Incarnation().Booted ||
		s.facts.Version() != (protocol.FactsVersion{Fingerprint: partner.Fingerprint, Epoch: partner.Epoch}) {
		return
	}
	for _, t := range s.tables {
		var theirs origin.Strays
		if i := slices.IndexFunc(partner.Strays, func(s origin.Strays) bool { return s.Table == t.table.Name }); i >= 0 {
			theirs = partner.Strays[i]
		}
		if !t.unknown || partner.Surveyed < t.gap {
			continue
		}
		for _, bucket := range theirs.Buckets {
			if _, marked := t.marks[bucket]; !marked {
				s.mark(t, bucket, s.through)
			}
		}
		switch {
		case theirs.Anywhere:
		case theirs.Unscanned:
			s.excuse(t)
		default:
			t.scanned, t.scan, t.outdated = partner.Surveyed, nil, len(t.marks) > 0
		}
	}
}

func (s *survey) excuse(t *tableSurvey) {
	s.changed, t.excused = s.changed || !t.excused, true
}
