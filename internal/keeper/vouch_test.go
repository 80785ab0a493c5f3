package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// In each history c falls silent on a shard without the interlock, so no proof follows the fill. Nor does the fill show a receiver.
func TestAReplicaConfirmsItsOwnFillOnlyIfNothingSpeaksAgainstIt(t *testing.T) {
	givenUp := wal.History{System: 7, Timeline: 2, Forks: []wal.Position{{Timeline: 1, LSN: 100}}}
	giveUp := func(d *distant) {
		record := d.config.Record.PassOver(protocol.Primary{Server: d.server(c), History: givenUp})
		record.Count++
		d.store(record)
	}
	for name, h := range map[string]struct {
		before, after   func(*distant)
		upper           wal.LSN
		primary, served bool
	}{
		"nothing changes":                {served: true},
		"the primary falls silent too":   {served: true, after: func(d *distant) { d.silent[a] = true }},
		"the replica falls silent":       {after: func(d *distant) { d.silent[b] = true }},
		"the replica restarts":           {after: func(d *distant) { d.samples[b].Started, d.samples[b].Booted = 9, 9 }},
		"the replica is marked out":      {after: func(d *distant) { d.markOut(b, true) }},
		"the fill is past the known log": {upper: 150, after: func(d *distant) { d.silent[a] = true }},
		"the replica has a new upstream": {after: func(d *distant) { d.silent[a], d.samples[b].Receiver = true, 8 }},
		"the fill is the primary's": {primary: true, before: func(d *distant) {
			d.samples[b].Started, d.samples[b].Backlog = 9, true
			d.samples[c].Started, d.samples[c].Backlog = 10, true
			d.samples[a].Shown = map[string]wal.LSN{"trips": 100}
			d.pass(time.Second)
		}},
		"the replica turns to a timeline that was given up": {before: giveUp, after: func(d *distant) { d.samples[b].History = givenUp }},
		"the replica turns back from it": {before: giveUp, after: func(d *distant) {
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
	} {
		t.Run(name, func(t *testing.T) {
			d := &distant{script: newScript(config.AcksPrimary, "a", "b", "c")}
			d.Keeper = New(d.now, d.config, 1, d)
			for i := range d.samples {
				d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
			}
			d.samples[a].Standbys, d.samples[b].Receiver = []origin.Standby{{PID: 1, Name: "b"}}, 7
			if d.pass(2 * time.Second); h.before != nil {
				h.before(d)
			}
			d.silent[c] = true
			d.pass(200 * time.Millisecond)
			d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: 3 * time.Second}})
			if d.Step(d.now); (d.filling() == a) != h.primary || d.filling() == c {
				t.Fatalf("member %d got the lease", d.filling())
			}
			d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: max(100, h.upper)})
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

func TestAFillNeedsNoProbeIfItShowsTheReceiverThatThePrimaryHasShown(t *testing.T) {
	for receiver, served := range map[origin.PID]bool{7: true, 8: false, 0: false} {
		d := &distant{script: newScript(config.AcksPrimary, "a", "b")}
		d.Keeper = New(d.now, d.config, 1, d)
		for i := range d.samples {
			d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
		}
		d.samples[a].Standbys, d.samples[b].Receiver = []origin.Standby{{PID: 1, Name: "b"}}, 7
		d.pass(2 * time.Second)
		d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: "trips:1", Wait: time.Second}})
		d.Step(d.now)
		d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: 100, Upper: 150, Receiver: receiver})
		if d.filling() != b || d.served("trips:1") != served {
			t.Errorf("with receiver %d, member %d filled, and the row was served: %t", receiver, d.filling(), !served)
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
