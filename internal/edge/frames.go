package edge

import (
	"fmt"
	"maps"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/placement"
	"github.com/freshet/freshet/internal/wire"
)

// frameState is what a session keeps for the Go client's protocol.
type frameState struct {
	// leases holds when each was sent. Only these can be completed on this connection.
	leases map[leaseKey]clock.Instant
	swept  clock.Instant
	// told is the placement that the client last heard of.
	told   *placement.Map
	warned bool
}

type leaseKey struct {
	id    origin.LeaseID
	shard keyspace.Shard
	key   string
}

func keyOf(lease origin.Lease) leaseKey { return leaseKey{lease.ID, lease.Shard, lease.Key} }

// upgrade serves FRESHET version [password].
func (s *session) upgrade(args [][]byte) {
	switch {
	case string(args[1]) != wire.Version:
		s.w.Error("NOPROTO this node speaks version " + wire.Version + " of the Go client's protocol")
	case len(args) > 3 || len(s.queue.replies) > 0:
		s.w.Error("ERR usage: FRESHET version [password], with no read outstanding")
	case len(args) == 3 && !s.authenticate(args[2]):
	case s.right == mayGreet:
		s.w.Error(noAuth)
	default:
		accepted := wire.ReplyRead
		if s.right == mayFill {
			accepted = wire.ReplyFill
		}
		s.out.Buf = append(s.out.Buf, accepted...)
		s.frames = &frameState{leases: make(map[leaseKey]clock.Instant)}
		s.announce()
	}
}

// announce tells the client of a new placement or of a drain.
func (s *session) announce() {
	if current := s.server.options.Topology(); current != s.frames.told {
		if s.frames.told == nil || current.Version != s.frames.told.Version {
			s.out.Buf = wire.AppendTopology(s.out.Buf, wire.Topology{Self: s.server.self(), Nodes: current.Nodes})
		}
		s.frames.told = current
	}
	if !s.frames.warned && s.server.in(warning) {
		s.frames.warned = true
		s.out.Buf = wire.AppendEmpty(s.out.Buf, wire.KindDrain)
	}
}

// runFrames runs a batch of gets, or one other frame, and returns the bytes used.
func (s *session) runFrames(input []byte) int {
	if s.paused = s.full(); s.paused {
		return 0
	}
	if used := s.runGets(input); used > 0 {
		return used
	}
	frame, size, err := wire.Next(input)
	switch {
	case err != nil:
	case size > wire.MaxGetBytes && (frame.Kind != wire.KindStore || s.right < mayFill):
		err = fmt.Errorf("a frame of %d bytes is too large", size)
	case size > len(input):
		return 0
	case frame.Kind == wire.KindPing:
		s.out.Buf = wire.AppendEmpty(s.out.Buf, wire.KindPong)
	case frame.Kind == wire.KindStore && s.right == mayFill:
		err = s.store(frame.Body)
	default:
		err = fmt.Errorf("a frame of kind %d is malformed or not allowed", frame.Kind)
	}
	if err != nil {
		s.garbled(err)
		return 0
	}
	s.server.counters.requests.Add(1)
	return size
}

// runGets runs the well-formed gets at the start of input, and returns the bytes used.
func (s *session) runGets(input []byte) (used int) {
	work := s.work
	work.keys = work.keys[:0]
	for at := 0; len(work.keys) < prefetchBatch; {
		get := &work.gets[len(work.keys)]
		frame, size, err := wire.Next(input[at:])
		if err != nil || frame.Kind != wire.KindGet || size > wire.MaxGetBytes || wire.ParseGet(frame.Body, get) != nil {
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

func (s *session) get(get *wire.Get) {
	if answer := s.try(get.Key, get.Token, cache.Mode(get.Mode)); answer != nil {
		s.sendAnswer(get.ID, s.now, answer)
		answer.Return()
		return
	}
	s.out.Buf = wire.AppendPending(s.out.Buf, get.ID)
	s.await(&waiter{id: get.ID, fills: get.Fills && s.right == mayFill, arrived: s.now}, min(get.Wait, maxWait))
}

// sendAnswer counts freshness from the get's arrival. The client counts it from when it sent the
// get, which is earlier, and so errs on the safe side.
func (s *session) sendAnswer(id wire.ID, arrived clock.Instant, answer *cache.Answer) {
	frame := wire.Answer{
		ID:     id,
		Status: wire.Status(answer.Status),
		Fresh:  answer.FreshUntil.Sub(arrived),
		Token:  answer.Token,
		Row:    answer.Row,
		Reason: answer.Reason,
	}
	if s.maySplice(answer) {
		s.out.Buf = wire.AppendAnswerHead(s.out.Buf, &frame)
		s.splice(len(s.out.Buf), answer.Row)
		return
	}
	s.out.Buf = wire.AppendAnswer(s.out.Buf, &frame)
}

func (s *session) sendFrames(answered []*waiter, leases []origin.Lease) {
	for _, lease := range leases {
		s.sendLease(lease)
	}
	for _, w := range answered {
		s.sendAnswer(w.id, w.arrived, &w.answer)
		s.dismiss(w)
	}
}

func (s *session) sendLease(lease origin.Lease) {
	f := s.frames
	if s.now.Sub(f.swept) > maxWait {
		f.swept = s.now
		maps.DeleteFunc(f.leases, func(_ leaseKey, sent clock.Instant) bool { return s.now.Sub(sent) > maxWait })
	}
	if len(f.leases) >= maxLeases {
		s.server.failLease(lease, "the client holds too many leases")
		return
	}
	f.leases[keyOf(lease)] = s.now
	s.out.Buf = wire.AppendLease(s.out.Buf, lease)
}

// store ignores a lease that it does not know, which may only have been completed very late.
func (s *session) store(body []byte) error {
	lease, fill, err := wire.ParseStore(body)
	if err != nil {
		return err
	}
	if _, sent := s.frames.leases[keyOf(lease)]; sent {
		delete(s.frames.leases, keyOf(lease))
		s.server.options.Cache.Store(s.now, lease, fill)
	}
	return nil
}

func (s *session) failLeases() {
	for lease := range s.frames.leases {
		s.server.failLease(origin.Lease{ID: lease.id, Shard: lease.shard, Key: lease.key}, clientGone)
	}
	clear(s.frames.leases)
}
