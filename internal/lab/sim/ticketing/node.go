package ticketing

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/ticket"
)

const (
	// A node serves while its proof is younger than trust. Log settles once all members have had it for settling.
	trust    = 1900 * ms
	settling = 2 * time.Second
)

// node has a follower for each shard.
type node []*follower

// follower is one node's knowledge of one shard.
type follower struct {
	*world
	shard *pgmodel.Shard
	// primary is whose run it follows, and probes are those of that run which have not settled.
	primary *pgmodel.Member
	probes  []probe
	// log is what its rows reflect, and horizon is when the last probe began whose whole log that has.
	log      []*pgmodel.Record
	horizon  virtual.Time
	progress *ticket.Progress
	pages    map[uint64]page
	fetching bool
	// Before backAt it is cut off from the shard, and answers from what it has.
	backAt virtual.Time
}

type probe struct {
	pgmodel.TicketProbe
	began, ended virtual.Time
}

type page struct {
	*ticket.Page
	asked, read virtual.Time
}

func (w *world) newNode() (n node) {
	lag := virtual.Pick(w.Loop, 5*ms, 50*ms, 400*ms)
	for _, shard := range w.store.Shards {
		f := &follower{world: w, shard: shard, log: shard.Primary.FlushedLog()}
		w.Until(virtual.Pick(w.Loop, 20*ms, 100*ms), f.probe)
		f.feed(lag)
		n = append(n, f)
	}
	return n
}

func (f *follower) latest() *probe { return &f.probes[len(f.probes)-1] }

func (f *follower) applied() *pgmodel.Record { return f.log[len(f.log)-1] }

func (f *follower) probe() (over bool) {
	primary, began := f.shard.Primary, f.Now()
	if !f.calm && began >= f.backAt && f.Chance(0.03) {
		f.backAt = began + f.Between(0, 1500*ms)
	}
	if began < f.backAt {
		return false
	}
	primary.ProbeTickets(func(answer pgmodel.TicketProbe) {
		if f.probes == nil || answer.Run != f.latest().Run {
			f.follow(primary, answer)
		}
		f.probes = append(f.probes, probe{answer, began, f.Now()})
		f.progress.Saw(answer.Snapshot)
		if snapshot, ok := virtual.Pick(f.Loop, f.shard.Members...).ReplicasSnapshot(primary); ok {
			f.progress.Saw(snapshot)
		}
		for began-f.probes[0].ended >= settling {
			f.progress.Settle(f.probes[0].Everywhere)
			f.probes = f.probes[1:]
		}
		f.prove()
	})
	return false
}

// follow starts on another run, from where its log leaves the one that the node has applied.
func (f *follower) follow(primary *pgmodel.Member, answer pgmodel.TicketProbe) {
	for !has(answer.Log, len(f.log), f.applied()) {
		f.log = f.log[:len(f.log)-1]
	}
	f.primary, f.probes, f.horizon = primary, nil, 0
	f.progress, f.pages = ticket.NewProgress(answer.Run), map[uint64]page{}
	f.progress.Apply(f.applied().End, f.applied().Epoch(), nil)
}

// has reports whether a log's first count records end with a given one.
func has(log []*pgmodel.Record, count int, last *pgmodel.Record) bool {
	return count <= len(log) && log[count-1] == last
}

// feed keeps applying some more of the log. It lists only the commits that changed rows, and not all of those.
func (f *follower) feed(lag time.Duration) {
	if f.calm {
		lag = 20 * ms
	}
	f.After(f.Between(ms, lag), func() {
		defer f.feed(lag)
		if f.probes == nil || f.Now() < f.backAt || !f.primary.Up() || f.primary.TicketRun() != f.latest().Run {
			return
		}
		log := f.primary.FlushedLog()
		end := len(log)
		if f.Chance(0.5) {
			end = len(f.log) + f.IntN(len(log)-len(f.log)+1)
		}
		var commits []ticket.Commit
		for len(f.log) < end && log[len(f.log)].Servable() {
			f.log = log[:len(f.log)+1]
			if commit, ok := f.applied().TicketedCommit(); ok && len(f.applied().Versions) > 0 && f.Chance(0.8) {
				commits = append(commits, commit)
			}
		}
		f.progress.Apply(f.applied().End, f.applied().Epoch(), commits)
		f.prove()
	})
}

func (f *follower) prove() {
	for _, p := range slices.Backward(f.probes) {
		if len(p.Log) <= len(f.log) {
			f.horizon = p.began
			return
		}
	}
}

// fate is what a node can tell a read of one part of its token.
type fate uint8

const (
	kept fate = iota
	lost
	// unknown says that the read must wait.
	unknown
)

func lostIf(newerThanTheRead bool) fate {
	if newerThanTheRead {
		return lost
	}
	return unknown
}

func (f *follower) fateOf(p *ticket.Part, arrived virtual.Time) fate {
	latest := f.latest()
	if p.Run == latest.Run {
		return kept
	}
	held := f.pages[p.ID.Page()]
	switch verdict := ticket.Judge(p, latest.Notes, held.Page); {
	case verdict == ticket.Kept:
		return kept
	case verdict == ticket.Lost, verdict == ticket.Unfinished && held.asked >= arrived:
		return lostIf(latest.began >= arrived)
	}
	f.fetch(p.ID.Page())
	return unknown
}

// fetch asks for a page, one at a time. It may wait for the origin limit.
func (f *follower) fetch(number uint64) {
	if f.fetching {
		return
	}
	f.fetching = true
	asked, wait := f.Now(), f.Between(0, 100*ms)
	if f.Chance(0.5) { // Chance alone hardly ever has a commit just before the page is read.
		f.After(max(0, wait-3*ms), func() { f.commitPrepared(1) })
	}
	f.After(wait, func() {
		f.fetching = false
		if fetched := f.primary.TicketPage(number); fetched != nil && fetched.Run == f.latest().Run {
			f.pages[number] = page{fetched, asked, f.Now()}
		}
	})
}

// proofSince returns how new a proof must be to answer a part that is kept.
func (f *follower) proofSince(p *ticket.Part, arrived virtual.Time) virtual.Time {
	if p.Run == f.latest().Run {
		return arrived
	}
	return ticket.ProofSince(arrived, f.pages[p.ID.Page()].read)
}

// remainder stands in for a reader's position, as a node gives it today: the end of the primary's log when a loss was reported.
type remainder struct {
	records int
	last    *pgmodel.Record
}

func (f *follower) fateOfRemainder(r remainder, arrived virtual.Time) fate {
	switch latest := f.latest(); {
	case r.last == nil, has(f.log, r.records, r.last):
		return kept
	case has(latest.Log, r.records, r.last):
		return unknown
	default:
		return lostIf(latest.began >= arrived)
	}
}
