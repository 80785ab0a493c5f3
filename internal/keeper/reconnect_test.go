package keeper

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func TestMissesAreFilledBesideAJobAfterTheProbeHasReconnected(t *testing.T) {
	const primary, replica = 0, 1
	d := &distant{script: newScript(config.AcksPrimary, "primary", "replica")}
	d.Keeper = New(d.now, d.config, 1, d)
	for i := range d.samples {
		d.samples[i].Locked, d.samples[i].Catalog = origin.Locks{true, true}, tripsIn(1)
	}
	d.pass(time.Second)
	fills := func(key string) bool {
		for range 100 { // Others write for 10 s, and the replica replays none of it.
			d.reach(primary, d.samples[primary].Held+1)
			d.samples[replica].Held++
			d.pass(100 * time.Millisecond)
		}
		d.Receive(d.now, "node", protocol.Message{Want: &protocol.Want{Sent: d.now, Key: key, Wait: time.Second}})
		d.pass(100 * time.Millisecond)
		if d.last.Key != key {
			return false
		}
		held := d.samples[primary].Held
		d.Filled(d.now, d.last.ID, origin.Fill{Outcome: origin.Absent, Lower: held, Upper: held})
		return true
	}
	if !fills("trips:0") || d.source != primary {
		t.Fatalf("with a late replica, the last lease is for %q, and the stream is on member %d", d.last.Key, d.source)
	}

	stream, sample := d.streamID, &d.samples[primary]
	sample.OldestWriter, sample.UnusedXID = 7, 8
	if !fills("trips:1") {
		t.Fatal("there is no fill beside the job")
	}

	// A new connection takes the job for an old writer, and cannot tell that it is not committing.
	d.ProbeFailed(d.now, primary, io.EOF)
	d.probed[primary], sample.Straddled, sample.Shown = false, []string{"trips"}, map[string]wal.LSN{"trips": 0}
	var refused error
	if !fills("trips:2") {
		refused = errors.New("a miss waits for the job, although the stream has all its changes")
	}

	sample.OldestWriter, sample.Straddled = 0, nil
	if !fills("trips:3") || d.streamID != stream {
		t.Fatalf("after the job, the last lease is for %q, and stream %d has become %d", d.last.Key, stream, d.streamID)
	}
	knownbug.Expect(t, "R911", refused)
}
