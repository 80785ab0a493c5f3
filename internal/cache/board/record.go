package board

import (
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// How much of a shard's past a record has room for. Entries and tokens from before its forks and runs go the long way.
const (
	MaxCeilings = 16
	MaxForks    = 16
	MaxRuns     = 4
)

// Record is what the board has of one shard. Its setters belong between its Begin and End.
type Record struct {
	// The first two cache lines have all that most hits read.
	sequence
	applied, settled word[wal.LSN]
	horizon          word[clock.Instant]
	usual            flag
	usable           word[time.Duration]
	timeline         word[wal.Timeline]
	cutoff           cutoff
	newRunAt         word[clock.Instant]
	ceilingCount     count
	standing         standing
	tables           tables

	confirmed, factsAt, seen word[clock.Instant]
	held, followed           word[wal.LSN]
	byPrimary                flag
	badge                    word[keyspace.Badge]
	current                  word[token.Incarnation]
	database                 word[token.Database]
	catalog                  word[origin.Fingerprint]
	runCount, forkCount      count
	runs                     [MaxRuns]run
	forks                    [MaxForks]fork
	ceilings                 [MaxCeilings]ceiling
	progress                 progress
}

// State is what a record says of its shard. Where nothing else is said, a field is as in fresh.View.
type State struct {
	// Usual says that nothing holds of the shard that the rest leaves out.
	Usual             bool
	Applied, Settled  wal.LSN
	Horizon           clock.Instant
	Usable            time.Duration
	Cutoff            Cutoff
	Ceilings          []Ceiling
	History           wal.History
	NewRunAt, FactsAt clock.Instant
	ByPrimary         bool
	Badge             keyspace.Badge
	Catalog           origin.Fingerprint
	// Followed is the last position at which the node is sure of the shard's catalog and buckets.
	Followed wal.LSN
	// Mark is the one that the database now puts in its tokens.
	Mark origin.RestoreMark
	// Confirmed is the last instant since which the log that the node follows has been shown to be the store's.
	Confirmed clock.Instant
	// The Current run had flushed as far as Held, and no further, at some time after Seen.
	Current token.Incarnation
	Held    wal.LSN
	Seen    clock.Instant
	// Runs is newest first, with none left out in between.
	Runs []Run
}

// Ceiling drops the entries from before a generation that reach past a position.
type Ceiling struct {
	Before memory.Generation
	LSN    wal.LSN
}

// Run says how much of one primary's log has survived beyond doubt.
type Run struct {
	Name token.Incarnation
	// Mark goes into the name that readers get: see token.Incarnation.After.
	Mark     origin.RestoreMark
	Timeline wal.Timeline
	// A writer's part is on the log that the node follows from Since to Wrote, and a node's to Kept.
	Since, Wrote, Kept wal.LSN
}

type (
	ceiling struct {
		before word[memory.Generation]
		lsn    word[wal.LSN]
	}
	fork struct {
		timeline word[wal.Timeline]
		lsn      word[wal.LSN]
	}
	run struct {
		name, readersName  word[token.Incarnation]
		timeline           word[wal.Timeline]
		since, wrote, kept word[wal.LSN]
	}
)

// Set replaces the state.
func (r *Record) Set(s *State) {
	r.usual.set(s.Usual)
	r.applied.set(s.Applied)
	r.settled.set(s.Settled)
	r.horizon.set(s.Horizon)
	r.usable.set(s.Usable)
	r.cutoff.set(s.Cutoff)
	r.timeline.set(s.History.Timeline)
	r.database.set(token.DatabaseOf(s.History.System).After(s.Mark))
	r.newRunAt.set(s.NewRunAt)
	r.factsAt.set(s.FactsAt)
	r.byPrimary.set(s.ByPrimary)
	r.badge.set(s.Badge)
	r.followed.set(s.Followed)
	r.catalog.set(s.Catalog)
	r.confirmed.set(s.Confirmed)
	r.current.set(s.Current)
	r.held.set(s.Held)
	r.seen.set(s.Seen)

	r.ceilingCount.set(len(s.Ceilings))
	for i, c := range s.Ceilings {
		r.ceilings[i].before.set(c.Before)
		r.ceilings[i].lsn.set(c.LSN)
	}
	forks := s.History.Forks[max(0, len(s.History.Forks)-MaxForks):]
	r.forkCount.set(len(forks))
	for i, f := range forks {
		r.forks[i].timeline.set(f.Timeline)
		r.forks[i].lsn.set(f.LSN)
	}
	r.runCount.set(len(s.Runs))
	for i, known := range s.Runs {
		to := &r.runs[i]
		to.name.set(known.Name)
		to.readersName.set(known.Name.After(known.Mark))
		to.timeline.set(known.Timeline)
		to.since.set(known.Since)
		to.wrote.set(known.Wrote)
		to.kept.set(known.Kept)
	}
}

// SetTables replaces the cutoffs of the tables that have lost entries.
func (r *Record) SetTables(all []Table) { r.tables.set(all) }

// Standing is what the layout says of a shard.
type Standing struct {
	// Epoch is the last ownership epoch heard from it.
	Epoch keyspace.Epoch
	// A part from before SeizedBelow may be of a write that a seizure or a move left behind.
	SeizedBelow keyspace.Epoch
	// The shard is served while its NewRunAt is Vouched, or whatever that is if it is Alone in the store.
	Vouched clock.Instant
	Alone   bool
}

type standing struct {
	epoch, seizedBelow word[keyspace.Epoch]
	vouched            word[clock.Instant]
	alone              flag
}

// SetStanding belongs between the Begin and End of the layout, not of the record.
func (r *Record) SetStanding(s Standing) {
	r.standing.epoch.set(s.Epoch)
	r.standing.seizedBelow.set(s.SeizedBelow)
	r.standing.vouched.set(s.Vouched)
	r.standing.alone.set(s.Alone)
}

func (r *Record) served() bool {
	return r.usual.get() && (r.standing.vouched.get() == r.newRunAt.get() || r.standing.alone.get())
}

// survives reports whether an entry's position has outlasted every failover and lapse.
func (r *Record) survives(meta *memory.Meta) bool {
	// Ceilings rise, so the first that came after the entry decides.
	for i := range r.ceilingCount.upTo(MaxCeilings) {
		if c := &r.ceilings[i]; meta.Generation >= c.before.get() {
			continue
		} else if meta.Upper > c.lsn.get() {
			return false
		}
		break
	}
	if meta.Timeline == r.timeline.get() {
		return true
	}
	for i := range r.forkCount.upTo(MaxForks) {
		if f := &r.forks[i]; f.timeline.get() == meta.Timeline {
			return meta.Upper <= f.lsn.get()
		}
	}
	return false
}
