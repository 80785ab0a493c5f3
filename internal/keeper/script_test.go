package keeper

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// script runs a keeper against members whose answers a test sets, and one node that follows it.
// The node's clock is the keeper's.
type script struct {
	Effects
	*Keeper
	now clock.Instant

	// samples are the members' answers. A silent member keeps its probe waiting.
	samples        []origin.Sample
	silent, probed []bool
	// altering says that a probe which looks for DDL finds some.
	altering bool
	// dials has when the last dial of each member left, until that is answered.
	dials map[int]clock.Instant
	// dialsReach, if set, is the primary that every new connection leads to.
	dialsReach origin.ServerTime
	// source is the member being streamed, or -1.
	source    int
	streamID  StreamID
	started   bool
	confirmed wal.LSN
	// readSent and written are the requests that wait for etcd, which answers unless it is down. reads counts those answered.
	readSent clock.Instant
	written  *protocol.Record
	etcdDown bool
	reads    int
	// questions has each member's last.
	questions map[int]origin.Question
	// horizon is the newest that the node has been fed.
	horizon clock.Instant
	// restart is what came with the first feed.
	restart origin.Restart
	// report is the last that the node has had, and results has the last of each key.
	report  *protocol.Report
	results map[string]*protocol.Result
	// forcedAt is when the primary was last made to log a record.
	forcedAt clock.Instant
	// scouted lists the member of each scout that has been opened.
	scouted []int
	surveys []origin.SurveyRequest
}

// newScript starts with the first member as primary, and all of them at position 100.
func newScript(acks config.Acks, names ...string) *script {
	s := &script{now: clock.Instant(time.Hour), source: -1, dials: map[int]clock.Instant{}, questions: map[int]origin.Question{}, silent: make([]bool, len(names)), probed: make([]bool, len(names))}
	s.results = map[string]*protocol.Result{}
	spec := config.Shard{Acks: acks, OriginLimit: 100}
	for i, name := range names {
		spec.Members = append(spec.Members, config.Member{Name: name, URL: "postgres://" + name + "/app"})
		s.samples = append(s.samples, origin.Sample{
			History: wal.History{System: 7, Timeline: 1}, Primary: i == 0, Started: origin.ServerTime(1 + i), Booted: origin.ServerTime(1 + i),
			Held: 100, Replayed: 100, Catalog: &origin.Catalog{}, Ownership: &origin.Ownership{},
		})
		if acks == config.AcksQuorum {
			s.samples[i].SyncStandbys = names
		}
	}
	s.Keeper = New(s.now, Config{Spec: spec, Nodes: 1}, 1, s)
	return s
}

func (s *script) Probe(member int, q origin.Question) {
	s.questions[member] = q
	s.probed[member], s.samples[member].NoDDL = true, q.DDL && !s.altering
}
func (s *script) OpenStream(id StreamID, member int) {
	s.streamID, s.source, s.started = id, member, false
}
func (s *script) CloseStream(StreamID, error)           { s.source = -1 }
func (s *script) Confirm(_ StreamID, lsn wal.LSN)       { s.confirmed = lsn }
func (s *script) Redial(member int, sent clock.Instant) { s.dials[member] = sent }
func (s *script) ReadRecord(sent clock.Instant)         { s.readSent = sent }
func (s *script) WriteRecord(next protocol.Record)      { s.written = &next }
func (s *script) ForceRecord(int)                       { s.forcedAt = s.now }

// A scout or a survey never starts by itself.
func (s *script) Survey(_ StreamID, _ int, request origin.SurveyRequest) {
	s.surveys = append(s.surveys, request)
}

func (s *script) LookBack(int, origin.Lookback, wal.History, wal.LSN) {}
func (s *script) CloseScout()                                         {}
func (s *script) OpenScout(_ ScoutID, member int, _ origin.ScoutRequest) {
	s.scouted = append(s.scouted, member)
}

func (s *script) Send(_ placement.NodeID, message protocol.Message) {
	if result := message.Result; result != nil {
		s.results[result.Entry.Key] = result
	}
	s.report = cmp.Or(message.Report, s.report)
	if report := message.Report; report != nil && report.Feed != nil {
		if s.horizon == 0 {
			s.restart = report.Restart
		}
		s.horizon = max(s.horizon, report.Feed.Horizon)
	}
}

// served reports whether the node has been sent a fill of a key.
func (s *script) served(key string) bool { return s.results[key] != nil }

// pass lets time go by. The stream keeps up with its source, and brings no rows.
func (s *script) pass(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(10 * time.Millisecond) {
		for i, probed := range s.probed {
			if probed && !s.silent[i] {
				s.probed[i] = false
				s.Probed(s.now, i, s.samples[i])
			}
			if sent, ok := s.dials[i]; ok && !s.silent[i] {
				delete(s.dials, i)
				s.Redialed(s.now, i, sent, cmp.Or(s.dialsReach, s.samples[i].Booted), nil)
			}
		}
		s.serveEtcd()
		if s.source >= 0 && !s.started {
			s.started = true
			s.StreamStarted(s.now, s.streamID, origin.StreamStart{After: s.samples[s.source].Replayed, From: s.samples[s.source].Replayed - 1})
		} else if s.source >= 0 {
			s.StreamProgress(s.now, s.streamID, nil, s.samples[s.source].Replayed)
		}
		poll := &protocol.Poll{Sent: s.now, Slots: new(keyspace.SlotSet), Follow: 1, Applied: s.stream.Log().Checked}
		s.Receive(s.now, "node", protocol.Message{Poll: poll})
		s.Step(s.now)
	}
}

func (s *script) serveEtcd() {
	if s.etcdDown {
		return
	}
	if next := s.written; next != nil {
		s.written = nil
		s.store(*next)
		s.RecordWritten(s.now, nil)
	}
	if sent := s.readSent; sent != 0 {
		s.readSent, s.reads = 0, s.reads+1
		s.RecordRead(s.now, sent, nil)
	}
}

// store changes the record in etcd.
func (s *script) store(record protocol.Record) {
	config := s.config
	config.Record = record
	s.Reconfigure(s.now, config)
}

// promote makes a member the primary of the next timeline.
func (s *script) promote(member int) {
	m := &s.samples[member]
	fork := wal.Position{Timeline: m.History.Timeline, LSN: m.Replayed}
	m.Primary, m.Resumed, m.Interlock.Closed = true, m.Replayed, m.Interlock.Seal != 0
	m.History = wal.History{System: m.History.System, Timeline: fork.Timeline + 1, Forks: append(m.History.Forks, fork)}
}
