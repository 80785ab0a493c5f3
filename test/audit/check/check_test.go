package check

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/test/audit/history"
)

func ms(n int) history.Time { return history.Time(n) * time.Millisecond }

func row(rev history.Rev) history.Row {
	if rev == 0 {
		return history.Row{}
	}
	return history.Row{Rev: rev, Body: "body"}
}

// story builds a record of one key. Its times are in milliseconds.
type story struct{ history.History }

func (s *story) write(rev, leaves history.Rev, start, end int, outcome history.Outcome, kept bool) *history.Write {
	s.Writes = append(s.Writes, history.Write{
		Rev: rev, Start: ms(start), End: ms(end), Outcome: outcome, Rows: map[int64]history.Row{7: row(leaves)},
	})
	if kept {
		s.Survivors = append(s.Survivors, rev)
	}
	return &s.Writes[len(s.Writes)-1]
}

func (s *story) read(mode history.Mode, at int, rev history.Rev, session history.Session) *history.Read {
	s.Reads = append(s.Reads, history.Read{
		Key: 7, Mode: mode, Start: ms(at), End: ms(at + 1), Outcome: history.Answered, Row: row(rev),
		Session: session, AsOf: ms(at),
	})
	return &s.Reads[len(s.Reads)-1]
}

// sound is a record that breaks no rule. The key is put at 0 s, put at 10 s by session 1, deleted
// at 20 s and put at 30 s.
func sound() *story {
	s := &story{}
	s.Header = &history.Header{Quorum: true, OriginLimit: 3}
	s.write(10, 10, 0, 10, history.Acknowledged, true)
	s.write(20, 20, 9900, 10_000, history.Acknowledged, true).Session = 1
	s.write(30, 0, 19_900, 20_000, history.Acknowledged, true)
	s.write(40, 40, 29_900, 30_000, history.Acknowledged, true)
	s.read(history.Single, 100, 10, 9).Fresh = ms(1900)
	s.read(history.Multi, 200, 10, 9).Borrowed = true
	s.read(history.Strict, 300, 10, 0)
	s.read(history.Stored, 90_000, 40, 0)
	s.read(history.Final, 90_000, 40, 0)
	s.Lookups = []history.Lookups{{Millis: []int64{700, 800}}, {Millis: []int64{900, 1700}}}
	return s
}

// lossy adds a write of session 2, at 25 s, that a failover discards.
func (s *story) lossy() {
	s.Header.Quorum = false
	s.write(35, 35, 24_900, 25_000, history.Acknowledged, false).Session = 2
}

// unpublished adds a read that fails because the table was not published, which it was not until 1 s.
func (s *story) unpublished(at int) {
	s.Unpublished = []history.Span{{End: ms(1000)}}
	read := s.read(history.Single, at, 0, 0)
	read.Outcome, read.Error = history.Broken, "trips is not in publication freshet"
}

// addColumn adds one by 40 s, which the final read shows.
func (s *story) addColumn() {
	s.Added = []history.Span{{Start: ms(39_000), End: ms(40_000)}}
	s.Reads[4].Added = 1
}

func TestPlantedRecordsBreakExactlyTheirRules(t *testing.T) {
	const single, strict = history.Single, history.Strict
	sample := func(s *story, samples ...history.Sample) { s.Samples = samples }
	cases := []struct {
		name  string
		plant func(*story)
		want  []Rule
	}{
		{"nothing", func(*story) {}, nil},
		{"stale within the bound", func(s *story) { s.read(single, 11_999, 10, 0) }, nil},
		{"stale at the bound", func(s *story) { s.read(single, 12_000, 10, 0) }, []Rule{Staleness}},
		{"fresh for what is left of the bound", func(s *story) { s.read(single, 11_000, 10, 0).Fresh = ms(999) }, nil},
		{"fresh for longer", func(s *story) { s.read(single, 11_000, 10, 0).Fresh = ms(1000) }, []Rule{Freshness}},
		{"no answer says how fresh it is", func(s *story) { s.Reads[0].Fresh = 0 }, []Rule{Evidence}},
		{"a deleted row", func(s *story) { s.read(history.Multi, 22_000, 20, 0) }, []Rule{Staleness}},
		{"an old absence", func(s *story) { s.read(single, 32_000, 0, 0) }, []Rule{Staleness}},
		{"own write missed", func(s *story) { s.read(single, 10_001, 10, 1) }, []Rule{ReadYourWrites}},
		{"handed-over write missed", func(s *story) { s.read(single, 10_001, 10, 1).Borrowed = true }, []Rule{ReadYourWrites}},
		{"a token from before the write", func(s *story) { s.read(single, 10_001, 10, 1).AsOf = ms(9000) }, nil},
		{"another session's write missed", func(s *story) { s.read(single, 10_001, 10, 2) }, nil},
		{"backwards", func(s *story) { s.read(single, 10_100, 20, 2); s.read(single, 10_200, 10, 2) }, []Rule{Monotonic}},
		{"back from absence", func(s *story) { s.read(single, 20_100, 0, 2); s.read(single, 20_200, 20, 2) }, []Rule{Monotonic}},
		{"stale strict read", func(s *story) { s.read(strict, 10_001, 10, 0) }, []Rule{Linearizable, Strict}},
		{"old then new during a commit", func(s *story) { s.read(strict, 9910, 10, 0); s.read(strict, 9920, 20, 0) }, nil},
		{"new then old during a commit", func(s *story) { s.read(strict, 9910, 20, 0); s.read(strict, 9920, 10, 0) }, []Rule{Linearizable}},
		{"from the future", func(s *story) { s.read(single, 9000, 20, 0) }, []Rule{Unwritten}},
		{"a strict read from the future", func(s *story) { s.read(strict, 9000, 20, 0) }, []Rule{Linearizable, Unwritten}},
		{"another version's body", func(s *story) { s.read(single, 500, 10, 0).Row.Body = "other" }, []Rule{Unwritten}},
		{"absent though never deleted", func(s *story) { s.read(single, 500, 0, 0) }, []Rule{Unwritten}},
		{"an unknown write, seen late", func(s *story) {
			s.write(15, 15, 1000, 1100, history.Unknown, true)
			s.read(strict, 5000, 10, 0)
			s.read(strict, 6000, 15, 0)
		}, nil},
		{"a write that a failover erased", func(s *story) {
			s.write(15, 15, 1000, 1100, history.Unknown, false)
			s.read(single, 1200, 15, 0)
		}, []Rule{Undurable}},
		{"a rolled-back write", func(s *story) {
			s.write(15, 15, 1000, 1100, history.RolledBack, false)
			s.read(single, 1200, 15, 0)
		}, []Rule{Unwritten}},
		{"a loss that is reported", func(s *story) {
			s.lossy()
			s.read(strict, 25_100, 35, 0)
			lost := s.read(single, 26_000, 0, 2)
			lost.Outcome, lost.Token = history.Lost, "token"
			s.read(single, 26_100, 0, 2)
		}, nil},
		{"a loss in silence", func(s *story) { s.lossy(); s.read(single, 26_000, 0, 2) }, []Rule{SilentLoss}},
		{"a lost write outlives the next", func(s *story) { s.lossy(); s.read(single, 33_000, 35, 0) }, []Rule{Staleness}},
		{"a loss reported under quorum", func(s *story) { s.read(single, 500, 0, 1).Outcome = history.Lost }, []Rule{FalseLoss}},
		{"a loss by a quorum store", func(s *story) { s.lossy(); s.Header.Quorum = true }, []Rule{Evidence}},
		{"an error that is not retryable", func(s *story) { s.read(single, 500, 0, 0).Outcome = history.Broken }, []Rule{BadError}},
		{"an error while the table is not published", func(s *story) { s.unpublished(2999) }, nil},
		{"that error once it has been published", func(s *story) { s.unpublished(3000) }, []Rule{BadError}},
		{"an added column missed within the bound", func(s *story) { s.addColumn(); s.read(single, 41_999, 40, 0) }, nil},
		{"an added column missed", func(s *story) { s.addColumn(); s.read(single, 42_000, 40, 0) }, []Rule{Columns}},
		{"an added column missed by a strict read", func(s *story) { s.addColumn(); s.read(strict, 40_000, 40, 0) }, []Rule{Columns}},
		{"a column from the future", func(s *story) { s.addColumn(); s.read(single, 38_000, 40, 0).Added = 1 }, []Rule{Columns}},
		{"a column that leaves a session", func(s *story) {
			s.addColumn()
			s.read(single, 39_100, 40, 2).Added = 1
			s.read(single, 39_200, 40, 2)
		}, []Rule{Columns}},
		{"a column that leaves strict reads", func(s *story) {
			s.addColumn()
			s.read(strict, 39_100, 40, 0).Added = 1
			s.read(strict, 39_200, 40, 0)
		}, []Rule{Columns}},
		{"a column that only another session has seen", func(s *story) {
			s.addColumn()
			s.read(single, 39_100, 40, 2).Added = 1
			s.read(single, 39_200, 40, 3)
		}, nil},
		{"local clients that never hit", func(s *story) { s.LocalHits = []int{0, 0} }, []Rule{Evidence}},
		{"a token with a line break", func(s *story) { s.read(single, 500, 10, 3).Next = "a\nb" }, []Rule{TokenForm}},
		{"no recovery", func(s *story) { s.Reads[4].Outcome = history.Refused }, []Rule{Evidence, Recovery}},
		{"every strict read refused", func(s *story) { s.Reads[2].Outcome = history.Refused }, []Rule{Evidence}},
		{"no scout in a trial of scouts", func(s *story) {
			s.Header.Needs = []history.Sign{history.Scouts}
			sample(s, history.Sample{})
		}, []Rule{Evidence}},
		{"a scout in a trial of scouts", func(s *story) {
			s.Header.Needs = []history.Sign{history.Scouts}
			sample(s, history.Sample{Scouts: 1})
		}, nil},
		{"over the limit across two seconds", func(s *story) { s.Lookups[1].Millis[1]-- }, []Rule{OriginLimit}},
		{"a backend with an id", func(s *story) { sample(s, history.Sample{WithXID: 1}) }, []Rule{NoXID}},
		{"an id taken with no writer", func(s *story) {
			s.Header.ReadOnly = true
			sample(s, history.Sample{Primary: true, NextXID: 5}, history.Sample{Primary: true, NextXID: 6})
		}, []Rule{NoXID}},
		{"a synchronous stream", func(s *story) { sample(s, history.Sample{Synchronous: 1}) }, []Rule{NotSynchronous}},
		{"too many senders", func(s *story) { sample(s, history.Sample{Senders: 11}) }, []Rule{Senders}},
		{"too many connections", func(s *story) { sample(s, history.Sample{Connections: mostConnections + 1}) }, []Rule{Connections}},
		{"a lock held for a while", func(s *story) {
			sample(s, slices.Repeat([]history.Sample{{Locking: []string{"3/7"}}}, mostLockedSamples)...)
		}, nil},
		{"a lock held for too long", func(s *story) {
			sample(s, slices.Repeat([]history.Sample{{Locking: []string{"3/7"}}}, mostLockedSamples+1)...)
		}, []Rule{HeldLock}},
		{"too many slots", func(s *story) { sample(s, history.Sample{Slots: make([]int64, 7)}) }, []Rule{Slots}},
		{"a lasting slot", func(s *story) { sample(s, history.Sample{Lasting: 1}) }, []Rule{Slots}},
		{"a slot that stands still", func(s *story) {
			sample(s, history.Sample{LSN: 200}, history.Sample{At: 61 * time.Second, LSN: 900, Slots: []int64{100}})
		}, []Rule{RetainedWAL}},
		{"a new slot on a member that replays its log again", func(s *story) {
			sample(s, history.Sample{LSN: 200}, history.Sample{At: 61 * time.Second, LSN: 100, Slots: []int64{100}})
		}, nil},
		{"a slot that stands still after that", func(s *story) {
			sample(s, history.Sample{LSN: 200}, history.Sample{At: time.Second, LSN: 150},
				history.Sample{At: 62 * time.Second, LSN: 900, Slots: []int64{100}})
		}, []Rule{RetainedWAL}},
		{"a slot in a log that stands still", func(s *story) {
			sample(s, history.Sample{LSN: 200}, history.Sample{At: 70 * time.Second, LSN: 200, Slots: []int64{100}})
		}, nil},
		{"a slot in a log that grows again", func(s *story) {
			sample(s, history.Sample{LSN: 200}, history.Sample{At: 70 * time.Second, LSN: 200},
				history.Sample{At: 131 * time.Second, LSN: 900, Slots: []int64{100}})
		}, []Rule{RetainedWAL}},
		{"a slow shutdown", func(s *story) { s.Shutdowns = []history.Shutdown{{Took: 5 * time.Second}} }, []Rule{ShutdownDelay}},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := sound()
			c.plant(s)
			report := Check(&s.History)
			if got := slices.Sorted(maps.Keys(report.Violations)); !slices.Equal(got, c.want) {
				report.Print(t.Output())
				t.Errorf("broken rules are %v, want %v", got, c.want)
			}
		})
	}
}
