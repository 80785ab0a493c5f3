package pgmodel

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// Kind is how a shard replicates, and what its operator declares.
type Kind string

const (
	// Quorum waits for one of two named replicas, and declares it.
	Quorum Kind = "quorum"
	// Undeclared does the same under acks: primary.
	Undeclared Kind = "undeclared"
	// Wildcard declares a quorum, but lets any connection be the synchronous replica.
	Wildcard Kind = "wildcard"
	// Async has two replicas and waits for neither.
	Async Kind = "async"
	// Solo has no replica.
	Solo Kind = "solo"
)

// Synchronous reports whether commits wait for a replica.
func (k Kind) Synchronous() bool { return k != Async && k != Solo }

// Shard is a primary, its replicas, and the operator who looks after them.
type Shard struct {
	// NoTickets says that its set-up is of format 5.
	NoTickets bool
	Number    keyspace.Shard
	Kind      Kind
	Members   []*Member
	// Primary is the member promoted last. It may be down, and others may think they are primary.
	Primary *Member
	// StreamDelay is how far logical decoding runs behind, on every member.
	StreamDelay time.Duration
	// ShowDelay is how much longer than usual a commit may take to show on a primary.
	ShowDelay  time.Duration
	Promotions int
	// Restarts counts those of a primary.
	Restarts int
	// Huge makes some transactions so large that they name their keys by a filter.
	Huge bool
	// SlowWriters is how many tickets at a time may stall between reading a position and storing it.
	SlowWriters int
	// ListedAlone is while some node may know of only one member.
	ListedAlone Spell
	// Unheard is a reinstated primary that some keeper has not heard from since then.
	Unheard      *Member
	UnheardSince virtual.Time

	store        *Store
	syncStandbys []string
	// spare is a replica that the tier was not told about.
	spare *Member
	// firstAcks has the first acknowledgement on each timeline.
	firstAcks []firstAck
	undoings  []*undoing
	// twinned has the timelines of promoted histories that are the very same as another. To keepers that is one primary, restored.
	promoted []wal.History
	twinned  []wal.Timeline
	// obscureRun is as in HadObscureRun, and runBegan is when a primary was last restarted or promoted.
	obscureRun bool
	runBegan   virtual.Time
	// primaryProbed is when a probe last reached the primary.
	primaryProbed virtual.Time
	// diverged says that some log, if only part of a record, may not have outlived a promotion.
	diverged bool
	// unsafe says that a quorum's word may not cover a promotion. One discarded log that a synchronous replica had, which
	// was acknowledged for all that anyone can know. Or a server that is not in service was able to acknowledge.
	// What comes after the last promotion excuses nothing.
	unsafe, promotedUnsafely bool
	// lapsed is while a server which the primary may wait for is out of service, which suspends a quorum.
	lapsed Spell
	// bounded is the highest position that a replica has given as a bound on what it showed. It can lie past all log.
	bounded wal.LSN
}

type firstAck struct {
	history *wal.History
	at      virtual.Time
}

// MayHaveLostWrites reports whether log was lost, other than in a promotion that is declared to be safe.
func (s *Shard) MayHaveLostWrites() bool {
	return len(s.undoings) > 0 || s.Promotions > 0 && s.diverged && (s.Kind != Quorum || s.promotedUnsafely)
}

// Restored reports whether log was lost with no new timeline number to tell of it.
func (s *Shard) Restored() bool { return len(s.undoings) > 0 }

// Twinned returns the timelines that two promotions have begun at the very same position.
func (s *Shard) Twinned() []wal.Timeline { return s.twinned }

// Interrupted reports whether the shard's first primary has been restarted or replaced.
func (s *Shard) Interrupted() bool { return s.Restarts > 0 || s.Promotions > 0 }

// HadObscureRun reports whether some run of a primary was easy to miss. It lasted under a second, it had no interlock and no probe
// reached it, or it committed what an earlier run had prepared, which leaves no note.
func (s *Shard) HadObscureRun() bool { return s.obscureRun }

// Vouches reports whether the store's notes show that a run's log is there up to a position, with no help from a node.
// They do if the run has recorded as much, or if no crash or promotion came between its note and the next.
func (s *Shard) Vouches(run token.Incarnation, lsn wal.LSN) bool {
	notes := s.Primary.notes()
	i := slices.IndexFunc(notes, func(n origin.Note) bool { return token.IncarnationOf(n.Booted) == run })
	if i < 0 || i+1 == len(notes) || notes[i].Reach >= lsn {
		return i >= 0
	}
	next := notes[i+1]
	between := func(fork wal.Position) bool { return notes[i].Began < fork.LSN && fork.LSN <= next.Began }
	return !next.Recovered && next.Interlude == 0 && !slices.ContainsFunc(s.Primary.tip().history.Forks, between)
}

// Remembers reports whether the primary's log has had what a run wrote up to a position since some time, and that run is among the last that the store keeps notes of.
func (s *Shard) Remembers(run token.Incarnation, end wal.LSN, since virtual.Time) bool {
	noted := slices.ContainsFunc(s.Primary.notes(), func(n origin.Note) bool { return token.IncarnationOf(n.Booted) == run })
	return noted && slices.ContainsFunc(s.Primary.log, func(r *Record) bool { return r.End == end && r.Run == run && r.Regained <= since })
}

// endRun is called just before the primary stops or is replaced.
func (s *Shard) endRun() {
	brief := s.store.loop.Now()-s.runBegan < time.Second
	unreached := s.primaryProbed < s.runBegan && !s.Primary.Sealed()
	if s.Primary.Up() && s.runBegan != 0 && (brief || unreached) {
		s.obscureRun = true
	}
}

// Followed reports whether a replica has log of a history's last timeline.
func (m *Member) Followed(history wal.History) bool {
	return !m.primary && slices.ContainsFunc(m.log, func(r *Record) bool { return r.history.Equal(history) })
}

func newShard(store *Store, number keyspace.Shard, kind Kind) *Shard {
	s := &Shard{Number: number, Kind: kind, store: store}
	first := &Record{
		// Transaction ids wrap around within a run, and so also reach another page of statuses.
		Commit: origin.Commit{End: wal.LSN(1<<24 + store.loop.IntN(1000)&^7), XID: math.MaxUint32 - origin.XID(store.loop.IntN(200))},
		Shard:  s, Replicated: true, Acknowledged: true,
		history: &wal.History{System: wal.SystemID(1000 + number), Timeline: 1},
		after:   contents{catalog: store.newCatalog(origin.TableVersion{Shape: 1}), ownership: &origin.Ownership{Shard: number, Epoch: 1, KeepsReceipts: true}},
	}
	first.after.interlock = interlock{seal: store.newSeal(), admitted: 1}
	first.nextXID = xidAfter(origin.FullXID(first.XID))
	for i := range 3 {
		m := s.newMember(fmt.Sprintf("s%dm%d", number, i), []*Record{first})
		s.Members = append(s.Members, m)
		if i == 0 {
			s.Primary, m.primary, m.led = m, true, 1
			first.notes = m.notes()
		}
		if kind == Solo {
			break
		}
	}
	switch kind {
	case Quorum, Undeclared:
		s.NameMembers()
	case Wildcard:
		s.syncStandbys = []string{"*"}
	case Async, Solo:
	}
	return s
}

func (s *Shard) newMember(name string, log []*Record) *Member {
	m := &Member{Name: name, Clock: virtual.NewClock(s.store.loop), shard: s, loop: s.store.loop, upstream: s.Primary}
	m.Locks.loop = m.loop
	m.log, m.shown, m.replayed = log, len(log), len(log)
	m.boot()
	return m
}

// Spec is what the tier is told about the shard.
func (s *Shard) Spec(originLimit int) config.Shard {
	spec := config.Shard{Acks: config.AcksPrimary, OriginLimit: originLimit}
	if s.Kind == Quorum || s.Kind == Wildcard {
		spec.Acks = config.AcksQuorum
	}
	for _, m := range s.Members {
		spec.Members = append(spec.Members, m.Spec())
	}
	return spec
}

// Spec is what the tier is told about the member.
func (m *Member) Spec() config.Member {
	return config.Member{Name: m.Name, URL: m.Name, FillURL: m.Name}
}

// Member finds a member by name, which is also its URL.
func (s *Shard) Member(name string) *Member {
	return s.Members[slices.IndexFunc(s.Members, func(m *Member) bool { return m.Name == name })]
}

// Promote makes a replica the primary, and reports whether the operator was willing to. The old
// primary is not told. No promotion undoes a step of a move, or a write acknowledged by two
// members; a careful one undoes nothing that any replica has.
func (s *Shard) Promote(m *Member, careful bool) bool {
	old := s.Primary
	if m.primary || m.standing || m.barred && !m.wouldWait() || !m.active() || !m.isPrefixOf(old) || m.tip().history != old.tip().history {
		return false
	}
	dropped := old.log[len(m.log):]
	if slices.ContainsFunc(dropped, func(r *Record) bool {
		return r.Replicated && (careful || r.moved) || r.Acknowledged && s.Kind.Synchronous()
	}) {
		return false
	}
	s.diverged = s.diverged || len(dropped) > 0 || s.bounded > m.tip().End
	if m.barred {
		m.unaccountable = m.loop.Now()
	}
	for _, r := range dropped {
		r.Lost, r.SeemedSafe = true, r.flushed <= m.unaccountable
		s.unsafe = s.unsafe || r.Replicated
	}
	if s.Kind.Synchronous() {
		// Otherwise the old primary could go on acknowledging writes.
		for _, other := range s.Members {
			other.upstream = nil
		}
	}
	s.endRun()
	s.Primary, s.promotedUnsafely = m, s.unsafe
	s.Promotions++
	m.promote()
	return true
}

// PromoteBeside promotes a replica that no keeper may admit, and leaves the primary in its office. It reports
// whether it could. Any write that this server acknowledges is reported to the Observer.
func (s *Shard) PromoteBeside(m *Member) bool {
	if m.primary || m.standing || !m.active() || !m.wouldWait() {
		return false
	}
	m.beside = true
	m.promote()
	return true
}

// RestartAsStandby starts a primary that is down as Patroni does. It is a standby for a while, and is then promoted again,
// unless it has been told to follow another by then. A deposed one may thus go on under a new timeline.
func (m *Member) RestartAsStandby(d time.Duration) {
	s := m.shard
	if m.Up() || !m.primary || m.beside {
		m.Start()
		return
	}
	m.primary, m.standing = false, true
	m.Start()
	m.loop.After(d, func() {
		m.loop.Until(10*time.Millisecond, func() bool {
			waits := m.standing
			if waits && m.active() {
				s.Promotions++
				s.promotedUnsafely = s.promotedUnsafely || s.unsafe && m == s.Primary
				s.diverged = s.diverged || s.bounded > m.tip().End
				m.promote()
				return true
			}
			return !waits
		})
	})
}

// Repoint tells a running replica to follow the primary. One that is past the fork cannot, and
// goes on answering without an error.
func (s *Shard) Repoint(m *Member) {
	if m.primary || m == s.Primary || m.upstream == s.Primary {
		return
	}
	m.upstream, m.reconnecting, m.standing = s.Primary, true, false
	m.later(30*time.Millisecond, func() {
		m.reconnecting = false
		m.receive()
	})
}

// Rejoin makes a member follow the primary. If it has gone astray it is stopped and rewound.
func (s *Shard) Rejoin(m *Member) {
	switch {
	case m == s.Primary:
	case m.primary || !m.isPrefixOf(s.Primary):
		m.Crash()
		m.standing = false
		shared := m.sharedWith(s.Primary)
		m.log, m.replayed = slices.Clone(m.log[:shared]), shared
		m.primary, m.beside, m.upstream, m.led = false, false, s.Primary, 0
	default:
		s.Repoint(m)
	}
	m.Start()
}

// Replace rebuilds a replica from a backup that lacks the last records it had acknowledged. The backup is no older than the set-up.
func (s *Shard) Replace(m *Member, missing int) {
	if m.primary || m.standing {
		return
	}
	m.Crash()
	m.unaccountable, m.led = m.loop.Now(), 0
	kept := max(1, len(m.log)-missing)
	for m.log[kept-1].after.interlock.seal != m.tip().after.interlock.seal {
		kept++
	}
	m.log, m.replayed = slices.Clone(m.log[:kept]), kept
	m.Start()
}

// AddReplica starts a copy of the primary, which no commit waits for by name.
func (s *Shard) AddReplica() *Member {
	m := s.newMember(fmt.Sprintf("s%dm%d", s.Number, len(s.Members)), slices.Clone(s.Primary.log[:s.Primary.flushed()]))
	m.noteCopies()
	s.Members = append(s.Members, m)
	return m
}

// SwapInSpare has the primary wait for a new replica instead of one of the members, which is left
// running. The spare takes a while to catch up.
func (s *Shard) SwapInSpare(retired *Member, catchUp time.Duration) {
	retired.upstream = nil
	s.syncStandbys = slices.Clone(s.syncStandbys)
	s.syncStandbys[slices.Index(s.syncStandbys, retired.Name)] = "spare"
	s.store.loop.After(catchUp, func() {
		s.spare = s.newMember("spare", slices.Clone(retired.log))
		s.spare.receive()
	})
}

// NameMembers has the primary wait for the members by name, as a manager does once they have joined.
func (s *Shard) NameMembers() { s.Await(s.Members...) }

// Await has the primary wait for any one of these members, and for no other.
func (s *Shard) Await(members ...*Member) {
	s.syncStandbys = nil
	for _, m := range members {
		s.syncStandbys = append(s.syncStandbys, m.Name)
	}
}

// AcceptAnyStandby sets the list to *, as Patroni's strict mode does at a promotion.
func (s *Shard) AcceptAnyStandby() { s.syncStandbys = []string{"*"} }

// replicate lets every replica fetch what it lacks.
func (s *Shard) replicate() {
	for _, m := range s.Members {
		m.receive()
	}
	if s.spare != nil {
		s.spare.receive()
	}
}
