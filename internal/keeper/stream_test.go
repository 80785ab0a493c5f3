package keeper

import (
	"errors"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// pestered is a lone primary that answers probes, starts no stream, and counts what it would log.
type pestered struct {
	Effects
	probed, opened         bool
	stream                 StreamID
	streams, forcedRecords int
}

func (p *pestered) Probe(int, origin.Question)  { p.probed = true }
func (p *pestered) CloseStream(StreamID, error) {}
func (p *pestered) Redial(int, clock.Instant)   {}
func (p *pestered) ForceRecord(int)             { p.forcedRecords++ }

func (p *pestered) OpenStream(id StreamID, _ int) {
	p.opened, p.stream = true, id
	p.streams++
}

// keep runs a keeper for ten minutes. Streams fail with refusal, or never start if that is nil.
func (p *pestered) keep(refusal error) (*Keeper, clock.Instant) {
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m"}}, OriginLimit: 100}, Nodes: 1}, 1, p)
	return k, p.run(k, now, 10*time.Minute, refusal)
}

func (p *pestered) run(k *Keeper, now clock.Instant, d time.Duration, refusal error) clock.Instant {
	sample := origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: true, Started: 1, Held: 100, Replayed: 100,
		Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{}}
	for end := now.Add(d); now < end; now = now.Add(10 * time.Millisecond) {
		if p.probed {
			p.probed = false
			k.Probed(now, 0, sample)
			k.Redialed(now, 0, now, sample.Booted, nil)
		}
		if p.opened && refusal != nil {
			p.opened = false
			k.StreamEnded(now, p.stream, refusal)
		}
		k.Step(now)
	}
	return now
}

func TestASlotThatWaitsHasRecordsForcedEverMoreSlowly(t *testing.T) {
	var p pestered
	if p.keep(nil); p.streams != 1 || p.forcedRecords < 30 || p.forcedRecords > 70 {
		t.Errorf("%d streams and %d forced records in ten minutes", p.streams, p.forcedRecords)
	}
}

func TestAStreamThatIsRefusedIsAskedForEverMoreSlowly(t *testing.T) {
	var p pestered
	if p.keep(errors.New("all replication slots are in use")); p.streams < 60 || p.streams > 120 {
		t.Errorf("%d streams in ten minutes", p.streams)
	}
}

// trio is a primary that refuses streams, a replica that lags, and one that is current.
type trio struct {
	Effects
	probed  [3]bool
	stream  StreamID
	opening int
	asked   bool
}

const lagging, current = 1, 2

func (s *trio) Probe(member int, _ origin.Question) { s.probed[member] = true }
func (s *trio) OpenStream(id StreamID, member int)  { s.stream, s.opening, s.asked = id, member, true }
func (s *trio) CloseStream(StreamID, error)         {}
func (s *trio) Confirm(StreamID, wal.LSN)           {}
func (s *trio) Redial(int, clock.Instant)           {}
func (s *trio) ForceRecord(int)                     {}

func (s *trio) Survey(StreamID, int, origin.SurveyRequest) {}

// streamed runs a keeper for ten minutes, in which the current replica refuses so many streams. It
// returns how long a stream was open on each member.
func (s *trio) streamed(refusals int) (streamed [3]time.Duration) {
	const tick = 10 * time.Millisecond
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "p"}, {Name: "a"}, {Name: "b"}}, OriginLimit: 100}, Nodes: 1}, 1, s)
	for written := wal.LSN(1000); written < 61_000; written, now = written+1, now.Add(tick) {
		replayed := [3]wal.LSN{written, written - 300, written}
		for i, probed := range s.probed {
			if s.probed[i] = false; probed {
				k.Probed(now, i, origin.Sample{History: wal.History{System: 7, Timeline: 1}, Primary: i == 0, Started: origin.ServerTime(1 + i),
					Held: written, Replayed: replayed[i], SyncStandbys: []string{"*"}, Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{}})
			}
		}
		if s.asked && s.opening == 0 {
			k.StreamEnded(now, s.stream, errors.New("all replication slots are in use"))
		} else if s.opening == current && refusals > 0 {
			refusals--
			k.StreamEnded(now, s.stream, errors.New("all replication slots are in use"))
		} else if s.opening != 0 {
			k.StreamStarted(now, s.stream, origin.StreamStart{After: replayed[s.opening]})
		}
		if s.opening, s.asked = 0, false; k.stream.Open() {
			k.StreamProgress(now, s.stream, nil, replayed[k.stream.Member()])
			streamed[k.stream.Member()] += tick
		}
		k.Step(now)
	}
	return streamed
}

func TestALaggingReplicaIsBetterThanOneThatKeepsRefusingStreams(t *testing.T) {
	if streamed := new(trio).streamed(1000); streamed[lagging] < 9*time.Minute {
		t.Errorf("streams were open for %v", streamed)
	}
}

// The keeper begins on the lagging replica, and needs 7 s to leave it.
func TestRefusalsDoNotHoldAKeeperOnALaggingReplica(t *testing.T) {
	for refusals, limit := range map[int]time.Duration{stream.ShunAfter + 1: 10 * time.Second, 2 * stream.ShunAfter: stream.ShunTime + 20*time.Second} {
		if streamed := new(trio).streamed(refusals); streamed[lagging] > limit || streamed[current] < 8*time.Minute {
			t.Errorf("after %d refusals, streams were open for %v", refusals, streamed)
		}
	}
}

func TestAShardWithEveryMemberOutIsNeitherStreamedNorGuarded(t *testing.T) {
	var p pestered
	now := clock.Instant(time.Hour)
	k := New(now, Config{Spec: config.Shard{Members: []config.Member{{Name: "m", Out: true}}, OriginLimit: 100}, Nodes: 1}, 1, &p)
	k.Step(now)
	if k.Step(now.Add(time.Second)); p.opened || k.guard.State().Guard {
		t.Errorf("streamed %v, guarding %v", p.opened, k.guard.State().Guard)
	}
}

// Probes look at the slots only once a second. A node that lost its stream sooner could not have the gap bridged.
func TestTheFirstFeedSaysWhereAScoutCouldStart(t *testing.T) {
	s := newScript(config.AcksPrimary, "primary", "replica")
	s.pass(time.Second)
	if want := (origin.Restart{From: 99, After: 100}); s.horizon == 0 || s.restart != want {
		t.Errorf("the first feed came with %+v, want %+v", s.restart, want)
	}
}

// A replica needs three records for a slot, and may give up an attempt after 5 s.
func TestASlotThatWaitsGetsItsRecordsWithinOneAttempt(t *testing.T) {
	var p pestered
	k, now := p.keep(nil)
	k.StreamAwaitsRecords(now, p.stream)
	for step := range 3 {
		before := p.forcedRecords
		if now = p.run(k, now, 1500*time.Millisecond, nil); p.forcedRecords == before {
			t.Errorf("no record was forced in part %d of an attempt that began after ten minutes", step)
		}
	}
}
