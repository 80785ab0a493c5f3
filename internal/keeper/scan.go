package keeper

import (
	"maps"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	// Each key that a scan reads takes a permit. It gets one in scanShare of the keeper's, and only those that no miss wants.
	scanShare = 32
	// A scan saves only lookups, so it pauses when the table has had none for scanFor.
	scanFor = time.Minute
	// scanRetry follows a stretch that failed.
	scanRetry = 500 * time.Millisecond
	// swampedAfter is how many seconds in a row lookups may take over half of the keeper's budget.
	swampedAfter = 5
)

// scanner paces the scans of a shard's tables.
type scanner struct {
	// out is the scan whose stretch is being read, under permits. The next may go at restUntil.
	out       *tableScan
	permits   []*permit
	restUntil clock.Instant
	// lookups counts those since a second began, and heavy the seconds in a row before it that had too many.
	second         clock.Instant
	lookups, heavy int
	counted        origin.LeaseID
}

// tableScan sees every commit up to from.
type tableScan struct {
	from  wal.LSN
	after []string
}

// noteLookup takes a fill of a key that the shard does not own.
//
// Until a table is scanned, every shard is asked for every absent key, which a large store's limit may never allow.
// So if that keeps taking most of the budget, nodes go by what the stream and the scan have shown so far.
func (k *Keeper) noteLookup(result *protocol.Result) {
	s, sc, now := &k.survey, &k.survey.scanner, result.Published
	name, _ := keyspace.TableName(result.Entry.Key)
	t := s.table(name)
	if t == nil || result.Lease == sc.counted || now < t.soughtAt {
		return // Several nodes get the same result.
	}
	sc.counted = result.Lease
	if t.soughtAt = now; !t.unknown || t.excused {
		return
	}
	if age := now.Sub(sc.second); age >= time.Second {
		if sc.heavy++; age >= 2*time.Second || 2*sc.lookups <= k.guard.budget.Rate {
			sc.heavy = 0
		}
		sc.second, sc.lookups = now, 0
	}
	if sc.lookups++; sc.heavy >= swampedAfter {
		s.excuse(t)
		sc.heavy = 0
	}
}

// NextScan returns a stretch to read, or nil if none is due. It must follow a Step, and lead to exactly one Scanned.
func (k *Keeper) NextScan(now clock.Instant) *origin.Scan {
	s, sc := &k.survey, &k.survey.scanner
	if s.strays == nil || sc.out != nil || now < sc.restUntil || k.leases.queue.Len() > 0 {
		return nil
	}
	t := k.tableToScan(now)
	if t == nil {
		return nil
	}
	// The stream's member shows every commit that has been validated.
	m, ok := k.validatingSample()
	i := slices.IndexFunc(k.guard.shares[:], func(s share) bool { return s.spending && s.wait(now) == 0 })
	if !ok || i < 0 || !k.answering(now, k.stream.member) {
		return nil
	}
	payer := &k.guard.shares[i]
	stretch := min(k.probes.members[k.stream.member].stretch(), payer.heldUntil.Sub(now))
	// Half of the tokens are left for misses.
	for left := payer.tokens / 2; payer.wait(now) == 0 && (sc.permits == nil || payer.tokens-1 >= left); {
		sc.permits = append(sc.permits, payer.take(now, stretch))
	}
	if t.scan == nil {
		t.scan, t.outdated = &tableScan{from: s.through}, false
	}
	sc.out, t.triedAt = t.scan, now
	sc.restUntil = now.Add(time.Second * time.Duration(scanShare*len(sc.permits)) / time.Duration(max(1, k.guard.budget.Rate)))
	return &origin.Scan{Member: k.stream.member, Table: t.table, Ownership: s.facts.Ownership, After: t.scan.after,
		Keys: len(sc.permits), Void: m.Clock + origin.ServerTime((now.Sub(m.Received) + permitLife + stretch).Microseconds())}
}

// tableToScan lets tables take turns, so that a large or failing one holds up no other.
func (k *Keeper) tableToScan(now clock.Instant) (next *tableSurvey) {
	s := &k.survey
	if !k.log.ready() || s.stream != k.stream.id || s.facts.Version() != k.facts.Version() {
		return nil
	}
	for i, t := range s.tables {
		wanted := t.excused || t.soughtAt != 0 && now.Sub(t.soughtAt) < scanFor
		if wanted && (t.unknown || t.outdated || t.scan != nil) && t.table.Followed() &&
			s.through >= max(t.gap, k.trust.tables[i].straddled) && (next == nil || t.triedAt < next.triedAt) {
			next = t
		}
	}
	return next
}

// Scanned takes the stretch that NextScan asked for, which is nil if it could not be read.
func (k *Keeper) Scanned(now clock.Instant, stretch *origin.Stretch) {
	s, sc := &k.survey, &k.survey.scanner
	scan, permits := sc.out, sc.permits
	if sc.out, sc.permits = nil, nil; stretch == nil {
		sc.restUntil = max(sc.restUntil, now.Add(scanRetry))
		return // The query may still be on its way, so its permits run out by themselves.
	}
	for _, p := range permits {
		p.end(now)
	}
	i := slices.IndexFunc(s.tables, func(t *tableSurvey) bool { return t.scan == scan })
	if i < 0 {
		return
	}
	t := s.tables[i]
	for bucket, stray := range stretch.Buckets {
		// The stream may have shown that a row which looks left behind was committed after the release.
		m, marked := t.marks[bucket]
		if claim, _ := s.facts.Ownership.Claim(bucket); stray || marked && claim.Epoch <= m.epoch {
			s.mark(t, bucket, scan.from+1)
		}
	}
	if scan.after = stretch.Last; scan.after == nil {
		// Neither the scan nor a later commit has renewed these.
		maps.DeleteFunc(t.marks, func(_ keyspace.Bucket, m strayMark) bool { return m.at <= scan.from })
		t.scanned, t.scan, s.changed = scan.from, nil, true
	}
}
