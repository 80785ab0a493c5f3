// Package guard grants the fills of a shard's misses, and keeps them within its origin limit.
//
// A node that misses sends a want. All wants for one key make one demand (demand.go). The demand waits for a permit,
// which is one read of the limit, or more for a list (allowance.go), and then gets a lease, which is one query on one member (lease.go).
// Only the holder of a share's advisory locks gives out that share's permits (shares.go), so the limit
// holds however many keepers run.
package guard

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/feed"
	"github.com/freshet/freshet/internal/keeper/prober"
	"github.com/freshet/freshet/internal/keeper/proof"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Effects is how a guard acts. No method may block or call the keeper.
type Effects interface {
	// Fill reads a leased key, and leads to Filled.
	Fill(lease origin.Lease)
}

// Config is the part of a keeper's that the guard goes by.
type Config struct {
	Shard       keyspace.Shard
	Spec        config.Shard
	Rank, Nodes int
	Map         *placement.Map
	FormerLists [][]string

	Trial, Superseded, Outgoing, Adrift, Contested, Sole bool
}

// otherRules reports whether some keeper may do without a lock that this one needs. An outgoing keeper's own list is a former one.
func (c *Config) otherRules() bool {
	return len(c.FormerLists) > 1 || len(c.FormerLists) == 1 && !c.Outgoing
}

// Stream is what a guard asks of a stream.Reader, which explains each method. None of them changes it.
type Stream interface {
	Open() bool
	Late(now clock.Instant) bool
	PartnerWell(now clock.Instant) bool
	OnlyPartnerReadsPrimary(now clock.Instant) bool

	Facts() protocol.Facts
	Shown(member int, table string) wal.LSN
	MissesWriters(member int) bool
	ShownOfKey(member int, key string, shown wal.LSN) (wal.LSN, proof.Proof)
	Reached(lsn wal.LSN) proof.Proof
	RecordEnd(upper wal.LSN, member int, at clock.Instant) wal.LSN
	UnchangedSince(secure wal.LSN, key string, at wal.LSN) bool
}

// Guard grants one keeper's fills.
type Guard struct {
	config  Config
	effects Effects
	alarm   *clock.Alarm
	ledger  *proof.Ledger
	prober  *prober.Prober
	stream  Stream
	nodes   *feed.Nodes

	rights  rights
	leases  leases
	locked  lockedTables
	debts   debts
	skipped skipped
	// hints are the keys that have been narrowed since the last Sweep.
	hints []string
	// These two follow the primary of a shard of one member.
	quiet quiet
	ended ended
	// fillProblem is why the last fill failed, if it did.
	fillProblem string
}

// New returns a guard that holds no share yet. The seed keeps its lease ids apart from other guards'.
func New(now clock.Instant, config Config, seed uint64, effects Effects, alarm *clock.Alarm, ledger *proof.Ledger, prober *prober.Prober, stream Stream, nodes *feed.Nodes) *Guard {
	return &Guard{
		config: config, effects: effects, alarm: alarm, ledger: ledger, prober: prober, stream: stream, nodes: nodes,
		rights: newRights(now, len(config.Spec.Members), config.Rank), leases: newLeases(seed),
	}
}

// Reconfigure takes new settings. The list of members must stay the same.
func (gd *Guard) Reconfigure(now clock.Instant, config Config) {
	if config.Spec.Acks != gd.config.Spec.Acks || gd.config.otherRules() {
		gd.rights.settingsAt = now
	}
	gd.config = config
}

// Sweep does the work that need not follow every event. Aside is as in protocol.Health.
func (gd *Guard) Sweep(now clock.Instant, aside bool, partner protocol.Opinion) {
	gd.rights.aside, gd.rights.partner = aside, partner
	gd.sweepLeases(now)
	gd.skipped.sweep(now)
	gd.sendHints()
	gd.yieldIfIsolated(now)
	gd.offerShare(now)
}

// Step works out what may be spent, publishes the fills that probes have confirmed, and grants more.
func (gd *Guard) Step(now clock.Instant) {
	gd.stepShares(now)
	gd.stepLeases(now)
}

// LocksFor is called once for each probe of a member in service, and returns the locks that it should keep or try for.
func (gd *Guard) LocksFor(now clock.Instant, member int) origin.Locks {
	return gd.rights.locksFor(now, member)
}

// LoseLocks forgets a member's locks, when its connection is told to give them up.
func (gd *Guard) LoseLocks(member int) { gd.rights.lose(member) }

// Disconnected says that a member's connection has failed, and its locks have ended with it.
func (gd *Guard) Disconnected(now clock.Instant, member int) { gd.rights.disconnect(now, member) }

// Probed takes the answer of a member in service, once the ledger has it.
func (gd *Guard) Probed(now clock.Instant, member int, sample *origin.Sample) {
	gd.rights.observe(member, gd.prober.Sent(member), now, sample)
	if sample.Primary && member == gd.ledger.Leadership.Primary() {
		gd.ended.observe(now, sample)
	}
	if len(gd.config.Spec.Members) == 1 {
		gd.quiet.observe(sample)
	}
	gd.Recheck()
}

// Recheck says that the ledger has news, so the next Step looks again at all that waits for a proof.
func (gd *Guard) Recheck() { gd.leases.recheck = true }

// ReliesOnRecord reports whether some share rests on the named primary's lock alone.
func (gd *Guard) ReliesOnRecord() bool {
	return slices.ContainsFunc(gd.rights.shares[:], func(s share) bool { return s.byRecord })
}

// State is what nodes are told.
func (gd *Guard) State() protocol.GuardState {
	return protocol.GuardState{Guard: gd.rights.holding, Budget: gd.rights.budget}
}

// Granted counts the reads of the limit that leases have cost so far.
func (gd *Guard) Granted() uint64 { return gd.leases.granted }

// Queued counts the keys that wait for one.
func (gd *Guard) Queued() int { return gd.leases.queue.Len() + len(gd.leases.parked) }

// FillProblem is why the last fill failed, if it did, or why a table's wait.
func (gd *Guard) FillProblem() string { return cmp.Or(gd.fillProblem, gd.debts.problem()) }
