package keeper

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wal"
)

// pestered is a lone primary that answers probes, starts no stream, and counts what it would log.
type pestered struct {
	Effects
	probed, opened  bool
	stream          StreamID
	streams, nudges int
}

func (p *pestered) Probe(int, origin.Locks) { p.probed = true }
func (p *pestered) CloseStream(StreamID)    {}
func (p *pestered) Nudge(int)               { p.nudges++ }

func (p *pestered) OpenStream(id StreamID, _ int) {
	p.opened, p.stream = true, id
	p.streams++
}

// keep runs a keeper for ten minutes. Streams fail with refusal, or never start if that is nil.
func (p *pestered) keep(refusal error) {
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: 100}, Nodes: 1}, 1, p)
	sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
		Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{}}
	for end := now.Add(10 * time.Minute); now < end; now = now.Add(10 * time.Millisecond) {
		if p.probed {
			p.probed = false
			k.Probed(now, 0, sample)
		}
		if p.opened && refusal != nil {
			p.opened = false
			k.StreamEnded(now, p.stream, refusal)
		}
		k.Step(now)
	}
}

func TestASlotThatWaitsIsNudgedEverMoreSlowly(t *testing.T) {
	var p pestered
	if p.keep(nil); p.streams != 1 || p.nudges < 30 || p.nudges > 70 {
		t.Errorf("%d streams and %d nudges in ten minutes", p.streams, p.nudges)
	}
}

func TestAStreamThatIsRefusedIsAskedForEverMoreSlowly(t *testing.T) {
	var p pestered
	if p.keep(errors.New("all replication slots are in use")); p.streams < 60 || p.streams > 120 {
		t.Errorf("%d streams in ten minutes", p.streams)
	}
}
