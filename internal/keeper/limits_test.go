package keeper

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestALoneNodeKeepsItsStreamWhileANewSlotWouldWait(t *testing.T) {
	const primary, replica = 0, 1
	s := newScript(config.AcksPrimary, "primary", "replica")
	s.pass(time.Second)
	s.samples[primary].OldestWriter = 5
	s.pass(10 * time.Second)
	if s.source != replica {
		t.Fatalf("the stream is on member %d", s.source)
	}
	stream := s.streamID
	for lsn := wal.LSN(101); lsn <= 130; lsn++ { // The replica's replay pauses for 3 s.
		s.reach(primary, lsn)
		s.samples[replica].Held = lsn
		s.pass(100 * time.Millisecond)
	}
	var broken error
	if s.streamID != stream {
		broken = fmt.Errorf("the only stream was given up for member %d, where none can start", s.source)
	}
	knownbug.Expect(t, "L809", broken)
}

// A row's size shows only once it is being sent, so each key may take one read to learn that, and one more.
func TestMissesOfLargeRowsAreNotReadAgainWhileThereIsNoRoom(t *testing.T) {
	const keys, roomFor, takes = 40, 6, 50 * time.Millisecond
	var p prompt
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: 10_000}, Nodes: 1}, 1, &p)
	sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
		Catalog: tripsIn(1), Ownership: &origin.Ownership{}}
	// Each row in the room leaves it at its instant.
	var room []clock.Instant
	for ms := -3000; ms < 2000; ms++ {
		now = now.Add(time.Millisecond)
		if p.probed {
			p.probed, sample.LockedAnew, sample.Locked = false, p.locks.Without(sample.Locked), p.locks
			k.Probed(now, 0, sample)
			k.Redialed(now, 0, now, sample.Booted, nil)
		}
		room = slices.DeleteFunc(room, func(leaves clock.Instant) bool { return leaves <= now })
		for ; len(p.out) > 0; p.out = p.out[1:] {
			fill := origin.Fill{Outcome: origin.Failed, Error: "too many large rows are being read at once"}
			if len(room) < roomFor {
				fill, room = origin.Fill{Outcome: origin.Found, Row: []byte("{}"), Lower: 100, Upper: 100}, append(room, now.Add(takes))
			}
			k.Filled(now, p.out[0], fill)
		}
		for id := 0; ms == 0 && id < keys; id++ {
			k.Receive(now, "n", protocol.Message{Want: &protocol.Want{Sent: now, Key: fmt.Sprint("trips:", id), Wait: time.Second, Weight: 1}})
		}
		k.Step(now)
	}
	var broken error
	if len(p.filled) < keys {
		t.Fatalf("only %d of %d keys were read", len(p.filled), keys)
	} else if len(p.filled) > 2*keys {
		broken = fmt.Errorf("%d misses took %d reads", keys, len(p.filled))
	}
	knownbug.Expect(t, "L808", broken)
}
