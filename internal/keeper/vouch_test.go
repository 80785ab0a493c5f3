package keeper

import (
	"maps"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// leaseHistory is what happens around a lease on a shard without the interlock. Member c is silent, so no proof follows the lease.
type leaseHistory struct {
	before, after func(*distant)
	upper         wal.LSN
	// primary says that the primary gets the lease, and not replica b.
	primary, served bool
}

// receiverOfB is the WAL receiver of replica b, which the primary shows as its own connection.
const receiverOfB = 7

// lease plays a history as far as its lease, which fill answers. The primary's run is named by booted, unless that is zero.
func (h leaseHistory) lease(t *testing.T, booted origin.ServerTime) (d *distant, fill func(receiver origin.PID)) {
	d = &distant{script: newScript(config.AcksPrimary, "a", "b", "c")}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
	}
	d.samples[a].Booted, d.samples[a].Standbys, d.samples[b].Receiver = booted, []origin.Standby{{PID: 1, Name: "b"}}, receiverOfB
	d.pass(2 * time.Second)
	if h.before != nil {
		h.before(d)
	}
	d.silent[c] = true
	d.pass(200 * time.Millisecond)
	d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: 3 * time.Second}})
	d.Step(d.now)
	if (d.filling() == a) != h.primary || d.filling() == c {
		t.Fatalf("member %d got the lease", d.filling())
	}
	id := d.last.ID
	return d, func(receiver origin.PID) {
		d.Filled(d.now, id, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: max(100, h.upper), Receiver: receiver})
	}
}

var givenUp = wal.History{System: 7, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 100}}}

func giveUpTimeline(d *distant) {
	record := d.config.Record.PassOver(protocol.Primary{Server: d.server(c), History: givenUp})
	record.Count++
	d.store(record)
}

// againstAFill returns the histories in which a replica's word does not suffice for its fill.
func againstAFill() map[string]leaseHistory {
	return map[string]leaseHistory{
		"the replica restarts":           {after: func(d *distant) { d.samples[b].Started, d.samples[b].Booted = 9, 9 }},
		"the replica is marked out":      {after: func(d *distant) { d.markOut(b, true) }},
		"the replica has a new upstream": {after: func(d *distant) { d.silent[a], d.samples[b].Receiver = true, 8 }},
		"the fill is the primary's": {primary: true, before: func(d *distant) {
			d.samples[b].Started, d.samples[b].Backlog = 9, true
			d.samples[c].Started, d.samples[c].Backlog = 10, true
			d.samples[a].Shown = map[string]wal.LSN{"trips": 100}
			d.pass(time.Second)
		}},
		"the replica turns to a timeline that was given up": {before: giveUpTimeline, after: func(d *distant) { d.samples[b].History = givenUp }},
		"the replica turns back from it": {before: giveUpTimeline, after: func(d *distant) {
			d.samples[a].Standbys, d.samples[b].History = nil, givenUp
			d.pass(300 * time.Millisecond)
			d.samples[b].History = d.samples[a].History
		}},
		"another keeper has another list": {after: func(d *distant) {
			d.config.FormerLists = [][]string{{d.server(a), d.server(b)}}
			d.Reconfigure(d.now, d.config)
		}},
		"a rival is on record": {after: func(d *distant) {
			record := d.config.Record
			record.Count, record.Rivals = record.Count+1, []string{d.server(c)}
			d.store(record)
		}},
	}
}

func TestAReplicaConfirmsItsOwnFillOnlyIfNothingSpeaksAgainstIt(t *testing.T) {
	histories := againstAFill()
	maps.Copy(histories, map[string]leaseHistory{
		"nothing changes":                {served: true},
		"the primary falls silent too":   {served: true, after: func(d *distant) { d.silent[a] = true }},
		"the replica falls silent":       {after: func(d *distant) { d.silent[b] = true }},
		"the fill is past the known log": {upper: 150, after: func(d *distant) { d.silent[a] = true }},
	})
	// Neither fill may be served at once. The second passes every check of its receiver, so that only the replica's answer decides.
	for why, held := range map[string]struct {
		booted   origin.ServerTime
		receiver origin.PID
	}{"the fill shows no receiver": {booted: 1}, "the primary's run has no name": {receiver: receiverOfB}} {
		for name, h := range histories {
			t.Run(why+", and "+name, func(t *testing.T) {
				d, fill := h.lease(t, held.booted)
				fill(held.receiver)
				if h.after != nil {
					h.after(d)
				}
				if d.pass(100 * time.Millisecond); d.served("trips:1") {
					t.Fatal("the fill did not wait for a proof")
				}
				if d.pass(800 * time.Millisecond); d.served("trips:1") != h.served {
					t.Errorf("it was served: %t", !h.served)
				}
			})
		}
	}
}

// The keeper learns of each event while the fill is under way.
func TestAFillIsServedAtOnceOnlyIfNothingSpeaksAgainstIt(t *testing.T) {
	histories := againstAFill()
	maps.Copy(histories, map[string]leaseHistory{
		"nothing changes":                  {served: true},
		"the replica falls silent":         {served: true, after: func(d *distant) { d.silent[b] = true }},
		"the fill is past the known log":   {served: true, upper: 150, after: func(d *distant) { d.silent[a] = true }},
		"the primary restarts":             {after: func(d *distant) { d.samples[a].Started, d.samples[a].Booted = 9, 9 }},
		"a backend of the replica crashes": {after: func(d *distant) { d.samples[b].Started = 9 }},
		"the replica follows the primary's next run": {after: func(d *distant) {
			d.silent[c], d.samples[a].Started, d.samples[a].Booted, d.samples[a].Resumed = false, 9, 9, 100
			d.samples[a].Standbys, d.samples[b].Receiver = []origin.Standby{{PID: 2, Name: "b"}}, 8
			d.pass(500 * time.Millisecond)
		}},
		// That takes a new receiver, since the old one's primary keeps its timeline.
		"the replica turns to a timeline that was given up": {before: giveUpTimeline, after: func(d *distant) {
			d.samples[a].Standbys, d.samples[b].History, d.samples[b].Receiver = nil, givenUp, 8
		}},
		"the replica is promoted": {after: func(d *distant) { d.promote(b) }},
	})
	for name, h := range histories {
		t.Run(name, func(t *testing.T) {
			d, fill := h.lease(t, 1)
			if h.after != nil {
				h.after(d)
			}
			d.pass(150 * time.Millisecond)
			if fill(d.samples[b].Receiver); d.served("trips:1") != h.served {
				t.Errorf("it was served: %t", !h.served)
			}
		})
	}
}

func TestAFillNeedsNoProbeIfItShowsTheReceiverThatThePrimaryHasShown(t *testing.T) {
	for receiver, served := range map[origin.PID]bool{receiverOfB: true, 8: false, 0: false} {
		d, fill := leaseHistory{upper: 150}.lease(t, 1)
		if fill(receiver); d.served("trips:1") != served {
			t.Errorf("with receiver %d, the row was served: %t", receiver, !served)
		}
	}
}

func TestThePrimaryIsLookedAtWhileTheStreamIsFromAReplicaThatIsNotVerified(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b")
	s.pass(2 * time.Second)
	s.samples[b].Started, s.samples[b].Backlog = 9, true
	s.pass(2 * time.Second)
	s.ask(protocol.Poll{Partner: &protocol.Source{Member: a, Primary: true}})
	s.pass(150 * time.Millisecond)
	if s.source != b || s.ledger.Continuity.Verified(b) {
		t.Fatalf("the source is %d", s.source)
	}
	if !s.questions[a].Shown {
		t.Error("no member could fill")
	}
}
