package e2e

import (
	"context"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// disturbance picks what hinders the tier during a round, and whether that begins before the change.
func (d *drill) disturbance() (begin func() (end func()), early bool) {
	early = d.chance(40) && (!d.plan.scouts || d.chance(30))
	switch roll := d.IntN(100); {
	case roll < 25 || d.plan.scouts && roll < 85:
		return d.stopSenders, early
	case roll < 40 || d.plan.scouts:
		return d.endSenders, early || d.chance(70)
	case roll < 65 && len(d.store.Replicas()) > 0:
		return d.pauseReplay, early
	case roll >= 88 && len(d.nodes) > 1:
		return d.restartNode, early
	}
	return func() func() { return func() {} }, early
}

// restartNode kills a node. The next copies the other's entries, and is a keeper that has seen nothing.
func (d *drill) restartNode() (await func()) {
	n := pickOne(d, d.nodes)
	d.tally(n)
	d.note("%s is killed and started", n.name)
	n.Kill()
	n.Process = d.spawn(n.name, exec.Command(binary(d.T), "node", "--config", n.file))
	return d.awaitFresh
}

func (d *drill) pauseReplay() (resume func()) {
	d.note("replay is paused")
	d.disturbed = true
	var releases []func()
	for _, m := range d.store.Replicas() {
		releases = append(releases, d.store.stall(m))
	}
	return func() {
		d.note("unanswered: %v", d.compare(time.Second, tokenRead))
		d.note("replay goes on")
		for _, release := range releases {
			release()
		}
	}
}

const drillStreams = " FROM pg_stat_replication WHERE application_name LIKE 'freshet:%:stream'"

// endSenders ends the streams. New ones wait for the round's open transactions, which leaves a gap.
// Two more keep their slots at the first stage of their making, in which PostgreSQL overlooks DDL.
func (d *drill) endSenders() (release func()) {
	d.note("the streams are ended")
	d.disturbed = true
	open := func() (end func()) {
		conn := pgtest.Connect(d.T, d.store.Primary().DSN)
		check(d.T, conn.PgConn().Exec(d.Context(), "BEGIN; SELECT pg_current_xact_id()").Close())
		return func() { check(d.T, conn.Close(d.Context())) }
	}
	// Each stage begins with a list of the running transactions. The pause only makes it likely that the slots have seen that.
	nextStage := func() {
		time.Sleep(300 * time.Millisecond)
		d.store.exec("SELECT pg_log_standby_snapshot()")
	}
	endFirst := open()
	for _, m := range d.store.Members {
		pgtest.Exec(d.T, m, "SELECT pg_terminate_backend(pid)"+drillStreams)
	}
	nextStage()
	endSecond := open()
	return func() {
		endFirst()
		nextStage()
		d.tick()
		endSecond()
	}
}

// stopSenders stops the processes that decode for the keepers, and gives scouts time to take over.
func (d *drill) stopSenders() (resume func()) {
	senders := d.store.senders()
	d.note("%d senders are stopped", len(senders))
	d.disturbed = true
	signalAll(senders, syscall.SIGSTOP)
	// A sender may have been stopped with a lock that the round needs.
	wake := sync.OnceFunc(func() { signalAll(senders, syscall.SIGCONT) })
	time.AfterFunc(8*time.Second, wake)
	d.Cleanup(wake)
	d.tick()
	for range 30 * min(len(d.store.Replicas()), 1) {
		if time.Sleep(50 * time.Millisecond); d.scouting() {
			break
		}
	}
	return func() {
		if d.scouting() {
			d.note("a scout is out")
			d.scouted++
		}
		d.note("unanswered: %v", d.compare(time.Second, tokenRead, strictRead))
		d.note("the senders go on")
		wake()
	}
}

func (d *drill) scouting() bool {
	return slices.ContainsFunc(d.store.Replicas(), func(m *pgshard.Member) bool {
		return pgtest.Value[bool](d.T, m, "SELECT count(*) > 0 "+scoutsSQL+" AND state = 'streaming'")
	})
}

// migrateUnflushed makes a change with synchronous_commit off, and has it read before any durable commit follows.
// The keeper that streams from the replica is mostly paused meanwhile, so that the other's word counts alone.
func (d *drill) migrateUnflushed(c drillChange) {
	const pause = 800 * time.Millisecond
	w, source := d.writers[0], d.store.Replicas()[0]
	paused := slices.IndexFunc(d.nodes, func(n *node) bool {
		return pgtest.Value[bool](d.T, source, "SELECT count(*) > 0"+drillStreams+" AND application_name LIKE 'freshet:"+n.name+":%'")
	})
	if paused < 0 || d.chance(20) {
		paused = d.IntN(len(d.nodes))
	}
	by, keys := respReader(d.nodes[(paused+1)%len(d.nodes)]), d.record.keysOf(d.table)
	d.commit(func() {
		d.note("%s is paused", d.nodes[paused].name)
		d.nodes[paused].Pause()
		d.exec(w, "SET synchronous_commit = off")
		if d.try(w, c.do) || c.alone {
			d.inEffect = append(d.inEffect, c)
		}
		d.exec(w, "RESET synchronous_commit")
		ctx, cancel := context.WithTimeout(d.Context(), pause)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			d.record.read(ctx, by, plainRead, keys)
		}
		d.nodes[paused].Resume()
		d.tick() // which makes the change durable
	})
}
