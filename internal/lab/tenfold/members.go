//go:build linux

package main

import (
	"context"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/node"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/stream"
	"github.com/freshet/freshet/internal/reactor"
)

const (
	// A shard's first member is its primary.
	memberCount = 3
	// roundTrip is how long a probe or a batch of fills takes.
	roundTrip = 200 * time.Microsecond
)

func bootOf(shard keyspace.Shard, member int) origin.ServerTime {
	return origin.ServerTime(1e15 + (int(shard)*memberCount+member)*1e6)
}

// members are a keeper's effects, with the synthetic store in place of PostgreSQL.
type members struct {
	node.Host
	rig       *rig
	shard     keyspace.Shard
	catalog   *origin.Catalog
	ownership *origin.Ownership
	names     []string
	probes    [memberCount]line[origin.Question]
	fills     line[origin.Lease]
	// locked is what each member's last probe asked for.
	locked     [memberCount]origin.Locks
	closeScout func()
}

// Effects implements node.Rig.
func (r *rig) Effects(shard keyspace.Shard, host node.Host) keeper.Effects {
	trips := keyspace.Table{Name: table, Key: []keyspace.KeyType{keyspace.Int64}, Routing: keyspace.Routing{By: keyspace.Modulo, Buckets: r.Shards}}
	m := &members{
		Host: host, rig: r, shard: shard,
		catalog:   &origin.Catalog{Fingerprint: 1, Tables: []origin.Table{{Table: trips, Plan: "synthetic", Confined: true}}},
		ownership: &origin.Ownership{Shard: shard, Epoch: 1, Claims: []origin.Claim{{Bucket: keyspace.Bucket(shard), Epoch: 1, Owned: true}}},
	}
	for i, member := range r.spec.Shards[shard].Members {
		m.names = append(m.names, member.Name)
		m.probes[i].serve(host, func(task *reactor.Task, questions []origin.Question) { m.probe(task, i, questions[0]) })
	}
	m.fills.serve(host, m.fill)
	return m
}

// line is a connection on which requests wait for their turn.
type line[R any] struct {
	mu      sync.Mutex
	waiting []R
	task    *reactor.Task
}

func (l *line[R]) post(request R) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting = append(l.waiting, request)
	if len(l.waiting) == 1 && l.task != nil {
		l.task.Wake()
	}
}

func (l *line[R]) serve(host node.Host, answer func(*reactor.Task, []R)) {
	host.Go(func(ctx context.Context, task *reactor.Task) {
		for taken := []R(nil); ctx.Err() == nil; {
			l.mu.Lock()
			l.task, taken, l.waiting = task, l.waiting, taken[:0]
			l.mu.Unlock()
			if len(taken) == 0 {
				task.Wait(time.Hour)
			} else {
				answer(task, taken)
			}
		}
	})
}

func (m *members) Probe(member int, question origin.Question) { m.probes[member].post(question) }

func (m *members) probe(task *reactor.Task, member int, question origin.Question) {
	head, booted := m.rig.world.latest(), bootOf(m.shard, member)
	at := head.end()
	s := origin.Sample{
		History: wal.History{System: wal.SystemID(m.shard) + 1, Timeline: 1}, Primary: member == 0, Started: booted, Booted: booted,
		Resumed: (logStart - 1).end(), Clock: origin.ServerTime(time.Now().UnixMicro()), Connection: 1, Held: at, Replayed: at, After: at,
		Locked: question.Locks, LockedAnew: question.Locks.Without(m.locked[member]),
		Catalog: m.catalog, Ownership: m.ownership, NextXID: logStart.xid(), SyncStandbys: m.names,
	}
	m.locked[member] = question.Locks
	if s.Primary {
		s.Snapshot.Next, s.UnusedXID, s.Inserted, s.NoDDL = (head + 1).xid(), (head + 1).xid(), at, question.DDL
		for i := 1; i < memberCount; i++ {
			s.Standbys = append(s.Standbys, origin.Standby{PID: origin.PID(i), Name: m.names[i], Flushed: at})
		}
	} else {
		s.Receiver, s.ReceiverName = 1, m.names[member]
	}
	m.rig.spin(m.rig.ProbeCost)
	task.Wait(roundTrip)
	m.Do(func(now clock.Instant, k *keeper.Keeper) { k.Probed(now, member, s) })
}

func (m *members) Fill(lease origin.Lease) { m.fills.post(lease) }

func (m *members) fill(task *reactor.Task, leases []origin.Lease) {
	head, fills := m.rig.world.latest(), make([]origin.Fill, len(leases))
	for i, lease := range leases {
		id := idOf(lease.Key)
		fills[i] = origin.Fill{Outcome: origin.Found, Row: rowOf(id, m.rig.store.version(id, head)), Upper: head.end(), Epoch: 1}
		if !lease.Primary {
			fills[i].Lower, fills[i].Receiver = head.end(), 1
		}
	}
	m.rig.count(fillsMade, len(leases))
	m.rig.spin(time.Duration(len(leases)) * m.rig.FillCost)
	task.Wait(roundTrip)
	m.Do(func(now clock.Instant, k *keeper.Keeper) {
		for i := range leases {
			k.Filled(now, leases[i].ID, fills[i])
		}
	})
}

func (m *members) Survey(id keeper.StreamID, _ int, request origin.SurveyRequest) {
	found := origin.Landmark{Through: request.Through, Stamp: origin.StampOf(request.Through, 1)}
	m.Go(func(context.Context, *reactor.Task) {
		m.Do(func(now clock.Instant, k *keeper.Keeper) { k.Surveyed(now, id, origin.Surveyed{Landmark: found}) })
	})
}

func (m *members) Redial(member int, sent clock.Instant) {
	var primary origin.ServerTime
	if member == 0 {
		primary = bootOf(m.shard, member)
	}
	m.Go(func(context.Context, *reactor.Task) {
		m.Do(func(now clock.Instant, k *keeper.Keeper) { k.Redialed(now, member, sent, primary, nil) })
	})
}

// The store never fails over, so these lead to nothing.

func (*members) ForceRecord(int)                                     {}
func (*members) LookBack(int, origin.Lookback, wal.History, wal.LSN) {}

// Stream implements node.Rig. Like a real stream, it leaves the loop while it has a backlog.
func (r *rig) Stream(ctx context.Context, target postgres.Target, sink stream.Sink) error {
	const mostAtOnce = 100
	task, pacer := target.Loop.(*reactor.Task), sink.(stream.Pacer)
	defer context.AfterFunc(ctx, task.Wake)()
	at := r.world.latest()
	sink.Started(origin.StreamStart{After: at.end(), From: at.end()})
	for ctx.Err() == nil {
		began := time.Now()
		pacer.Rest()
		if time.Since(began) < roundTrip/10 && at == r.world.latest() {
			task.Wait(roundTrip) // A real stream would wait for its socket.
		}
		for head := r.world.latest(); at < head && ctx.Err() == nil; {
			at = max(at, min(head, 0))
			commits, catalog := make([]origin.Commit, min(head-at, mostAtOnce)), sink.Catalog()
			for i := range commits {
				at++
				commits[i] = origin.Commit{End: at.end(), XID: at.xid(), Stamp: at.stamp(), Catalog: catalog, Changes: r.changes(target.Shard, at)}
			}
			r.spin(time.Duration(len(commits)) * r.CommitCost)
			sink.Progress(commits, at.end())
			if at < head {
				task.Leave()
			}
		}
	}
	return ctx.Err()
}

func (r *rig) changes(shard keyspace.Shard, c commit) (changes []origin.Change) {
	var buffer [32]byte
	put := func(id rowID, version commit) {
		key := id.appendKey(buffer[:0])
		// A loading commit changes no row's version, so it may leave out what only hollow nodes hold.
		if slot := keyspace.SlotOf(key); version > 0 || r.world.held.Has(slot) {
			changes = append(changes, origin.Change{Key: string(key), Slot: slot, Bucket: keyspace.Bucket(shard), Row: rowOf(id, version)})
		}
	}
	if c > r.store.loaded {
		put(r.store.written(shard, c), c)
		return changes
	}
	for rank := int64(c-1) * loadRows; rank < min(int64(c)*loadRows, r.store.ranks); rank++ {
		put(r.store.id(shard, rank), 0)
	}
	return changes
}
