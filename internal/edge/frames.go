package edge

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
)

// frameState is what a connection keeps for the Go client's protocol.
type frameState struct {
	// told is the placement that the client last heard of, and copies how many it was told to count on.
	told    *placement.Map
	cluster *placement.Cluster
	warned  bool
	split   *[]keyspace.Shard
	// wantsHoldings says that the client takes those in place of topologies.
	wantsHoldings bool
	// primaries is the list that the client last heard.
	primaries *[]token.Primary
	// clock is the last reading that the client was sent.
	clock clock.Instant
	// table is that of the last get.
	table string
	// described has the tables whose types the client has been told, and what that was drawn from.
	described    map[string]typeSpan
	allDescribed *column.Type
	// known is the last table, with its colon, of which the client was seen to have been told just allDescribed.
	known []byte
	watch watchState
}

// asked is what an answer needs of its get.
type asked struct {
	id      wire.ID
	arrived clock.Instant
	table   string
	types   *column.Type
	mode    cache.Mode
}

// typeSpan is the types of all tables when a get arrived, and when it was answered. Its row may be of either.
type typeSpan struct{ before, after *column.Type }

// upgrade serves FRESHET version [password].
func (s *connection) upgrade(args [][]byte) {
	switch {
	case !slices.Contains([]string{wire.Version, wire.HoldingsVersion, wire.WatchVersion}, string(args[1])):
		s.w.Error("NOPROTO this node speaks versions " + wire.Version + " and " + wire.HoldingsVersion + " of the binary protocol")
	case len(args) > 3 || len(s.queue.replies) > 0:
		s.w.Error("ERR usage: FRESHET version [password], with no read outstanding")
	case len(args) == 3 && !s.authenticate(args[2]):
	case !s.mayRead:
		s.w.Error(noAuth)
	default:
		s.out.Buf = append(s.out.Buf, wire.Reply...)
		s.frames = &frameState{described: map[string]typeSpan{}, wantsHoldings: string(args[1]) == wire.HoldingsVersion}
		s.announce()
	}
}

// announce tells the client of a new placement or of a drain.
func (s *connection) announce() {
	current, cluster := s.server.options.Topology(), s.server.options.Cluster()
	if told := s.frames.told; current != told || cluster != s.frames.cluster {
		if told == nil || current.Version != told.Version || cluster != s.frames.cluster {
			s.tellPlacement(current, *cluster)
		}
		s.frames.told, s.frames.cluster = current, cluster
	}
	s.announceSplit()
	s.announcePrimaries()
	if !s.frames.warned && (s.server.in(warning) || s.server.referral.begun.Load()) {
		s.frames.warned = true
		s.out.Buf = wire.AppendEmpty(s.out.Buf, wire.KindDrain)
	}
}

func (s *connection) tellPlacement(m *placement.Map, cluster placement.Cluster) {
	if s.frames.wantsHoldings {
		s.out.Buf = wire.AppendHolding(s.out.Buf, wire.HoldingOf(s.server.self(), m, cluster))
	} else {
		s.out.Buf = wire.AppendTopology(s.out.Buf, wire.Topology{Self: s.server.self(), Nodes: m.Nodes, Cluster: cluster, Copies: m.Plan.Now, LastMode: read.LastMode})
	}
}

// runFrames runs a batch of gets, or one other frame, and returns the bytes used.
func (s *connection) runFrames(input []byte) int {
	if s.paused = s.full(); s.paused {
		return 0
	}
	if used := s.runGets(input); used > 0 {
		return used
	}
	frame, size, err := wire.Next(input)
	switch {
	case err != nil:
	case size > wire.MaxGetBytes:
		err = fmt.Errorf("a frame of %d bytes is too large", size)
	case size > len(input):
		return 0
	case frame.Kind == wire.KindGet:
		err = s.snapshotGet(frame.Body)
	case frame.Kind == wire.KindPing:
		s.shedByClient(uint64(wire.ParsePing(frame.Body)))
		s.tellClock()
		s.out.Buf = wire.AppendPong(s.out.Buf, s.server.gauge.load())
	case frame.Kind == wire.KindWatch:
		err = s.watchFrame(frame.Body)
	default:
		err = fmt.Errorf("a frame of kind %d is malformed or not allowed", frame.Kind)
	}
	if err != nil {
		s.garbled(err)
		return 0
	}
	s.server.counters.requests.Add(s.stripe, 1)
	return size
}

// runGets runs the well-formed gets at the start of input, and returns the bytes used.
func (s *connection) runGets(input []byte) (used int) {
	work := s.work
	work.keys = work.keys[:0]
	for at := 0; len(work.keys) < prefetchBatch; {
		get := &work.gets[len(work.keys)]
		size := nextGet(input[at:], get)
		if size == 0 {
			break
		}
		at += size
		work.ends[len(work.keys)], work.keys = at, append(work.keys, get.Key)
	}
	s.expectKeys()

	ran := 0
	for ; ran < len(work.keys) && !s.full(); ran++ {
		s.get(&work.gets[ran])
	}
	return s.countGets(ran)
}

// nextGet returns the size of the get at the start of input, or zero if anything else is there, or a get of several keys.
func nextGet(input []byte, get *wire.Get) int {
	frame, size, err := wire.Next(input)
	if err != nil || frame.Kind != wire.KindGet || size > wire.MaxGetBytes || wire.ParseGet(frame.Body, get) != nil || get.Mode == read.Snapshot {
		return 0
	}
	return size
}

// shedByClient counts reads that never came, so that an overload shows here all the same.
func (s *connection) shedByClient(reads uint64) {
	if reads > 0 {
		s.losingUntil = s.now.Add(losingTime)
		s.server.counters.shed.Add(reads)
		s.server.options.Meter.Shed(reads)
	}
}

// tellClock lets the client notice a pause that this machine's clock did not count.
func (s *connection) tellClock() {
	switch s.frames.clock {
	case s.now:
	case 0:
		s.out.Buf = wire.AppendFirstClock(s.out.Buf, s.now, s.server.wallClock())
	default:
		s.out.Buf = wire.AppendClock(s.out.Buf, s.now)
	}
	s.frames.clock = s.now
}

func (s *connection) get(get *wire.Get) {
	if s.frames.clock != s.now {
		s.tellClock()
	}
	switch get.Mode {
	case read.ShardOf, read.Join:
		s.out.Buf = wire.AppendAnswer(s.out.Buf, s.answerQuestion(get))
	case read.Spanned:
		s.spannedGet(get)
	default:
		if !s.answerWithHit(get) {
			s.getTheLongWay(get)
		}
	}
}

// getTheLongWay serves a get that is no usual hit.
func (s *connection) getTheLongWay(get *wire.Get) {
	s.behalf = get.Behalf
	table, _, _ := bytes.Cut(get.Key, []byte(":"))
	if string(table) != s.frames.table {
		s.frames.table = string(table)
	}
	question := asked{get.ID, s.now, s.frames.table, s.server.options.Types(), get.Mode}
	if answer := s.try(get.Key, get.Token, get.Mode); answer != nil {
		s.sendAnswer(question, answer)
		answer.Return()
		return
	}
	if s.misses >= missesPerTurn {
		s.losingUntil = s.now.Add(losingTime)
		refusal, m := s.server.shed("this node has too little CPU time for its misses"), s.server.options.Meter
		m.End(m.Begin(get.Key, get.Mode, s.now), refusal.Status, refusal.Cause)
		s.sendAnswer(question, &refusal)
		return
	}
	s.out.Buf = wire.AppendPending(s.out.Buf, get.ID)
	w := frameWaiters.Get().(*waiter)
	w.asked, w.pooled = question, true
	s.await(w, min(get.Wait, maxWait), get.Lot)
}

// sendAnswer counts freshness from the get's arrival. The client counts it from when it sent the
// get, which is earlier, and so errs on the safe side.
func (s *connection) sendAnswer(question asked, answer *cache.Answer) {
	if answer.Status == cache.Found {
		s.describe(question)
	}
	frame := wire.Answer{
		ID:     question.id,
		Status: answer.Status,
		Fresh:  answer.FreshUntil.Sub(question.arrived),
		Token:  answer.Token,
		Row:    answer.Row,
		Reason: answer.Reason,
	}
	if question.mode == read.Spanned {
		frame.Token = s.spanned(&answer.Span, answer.Token)
	}
	s.out.Buf = wire.AppendAnswer(s.out.Buf, &frame)
}

// knowsRowOf reports whether a row that was read just before the types were needs no description.
// They have not changed since the client was told them, or they would be another pointer.
func (f *frameState) knowsRowOf(key []byte, types *column.Type) bool {
	if f.allDescribed != types {
		return false
	}
	if len(f.known) > 0 && bytes.HasPrefix(key, f.known) {
		return true
	}
	end := bytes.IndexByte(key, ':')
	if end < 0 || (len(types.Members) > 0 && f.described[string(key[:end])] != typeSpan{types, types}) {
		return false
	}
	f.known = append(f.known[:0], key[:end+1]...)
	return true
}

// describe tells the client the type of the row that follows, unless it knows.
func (s *connection) describe(question asked) {
	table, span := question.table, typeSpan{question.types, s.server.options.Types()}
	// A row that the client has from elsewhere may be of any table, so it is told of them all.
	if s.frames.allDescribed != span.after {
		s.frames.allDescribed, s.frames.known = span.after, s.frames.known[:0]
		for _, other := range slices.Sorted(maps.Keys(span.after.Members)) {
			s.describeTable(other, typeSpan{span.after, span.after})
		}
	}
	if question.mode != read.Snapshot {
		s.describeTable(table, span)
		return
	}
	for table := range span.after.Members {
		s.describeTable(table, span)
	}
}

func (s *connection) describeTable(table string, span typeSpan) {
	if len(span.before.Members)+len(span.after.Members) > 0 && s.frames.described[table] != span {
		s.frames.described[table], s.frames.known = span, s.frames.known[:0]
		s.out.Buf = wire.AppendTypes(s.out.Buf, table, span.before.Members[table].Or(span.after.Members[table]))
	}
}

func (s *connection) sendFrames(answered []*waiter) {
	for _, w := range answered {
		if w.watch != nil {
			s.sendChanges(w)
		} else {
			s.sendAnswer(w.asked, &w.answer)
		}
		if s.dismiss(w); w.pooled {
			*w = waiter{}
			frameWaiters.Put(w)
		}
	}
}

// frameWaiters holds waiters whose answers have been written. A cold node makes one for most reads.
// Only a get of one key may use it, since the cache lets go of that as it answers. A snapshot's reads may outlast its answer.
var frameWaiters = sync.Pool{New: func() any { return new(waiter) }}
