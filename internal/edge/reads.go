package edge

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/read"
)

// runPlainGets runs the GETs at the start of input, and returns the bytes used. It parses a batch of keys first, so
// that the cache can fetch their entries from RAM side by side. It is only a short cut: runCommands would do the same.
func (s *connection) runPlainGets(input []byte) (used int) {
	if !s.mayRead || s.bar != notBarred {
		return 0
	}
	work := s.work
	work.keys = work.keys[:0]
	for at := 0; len(work.keys) < prefetchBatch; {
		key, size := resp.ParseGet(input[at:])
		if size == 0 {
			break
		}
		at += size
		work.ends[len(work.keys)], work.keys = at, append(work.keys, key)
	}
	s.expectKeys()

	ran := 0
	for ; ran < len(work.keys) && !s.full(); ran++ {
		s.readOne(work.keys[ran], nil, cache.Bounded, asRow)
	}
	return s.countGets(ran)
}

// countGets notes that the first gets of a batch have run, and returns their bytes.
func (s *connection) countGets(ran int) (used int) {
	if ran == 0 {
		return 0
	}
	s.server.counters.requests.Add(s.stripe, uint64(ran))
	return s.work.ends[ran-1]
}

func (s *connection) getCommand(args [][]byte) { s.readOne(args[1], nil, cache.Bounded, asRow) }

func (s *connection) readOne(key, sessionToken []byte, mode cache.Mode, form form) {
	if s.replyWithHit(key, sessionToken, mode, form) != nil {
		return
	}
	switch answer := s.try(key, sessionToken, mode); {
	case answer == nil:
		r := &reply{form: form}
		s.await(r.expect(key, 0), redisWait, 0)
		s.enqueue(r)
	case succeeded(answer):
		form.write(s.w, answer)
		answer.Return()
	case answer.Status == cache.Elsewhere && s.forwardsUnheld(keyspace.SlotOf(key)):
		r, remote := &reply{form: form}, forwarding{mode: mode, token: string(sessionToken)}
		s.addForward(&remote, r.expect(key, 0), key)
		s.forward(remote)
		s.enqueue(r)
	default:
		s.w.Error(s.server.errorFor(answer, keyspace.SlotOf(key), form))
	}
}

func (s *connection) mget(args [][]byte)   { s.readMany(args[1:], nil, cache.Bounded, asRow) }
func (s *connection) exists(args [][]byte) { s.readMany(args[1:], nil, cache.Bounded, asCount) }

// readMany replies for all the keys or fails as a whole, since stock clients would take an error
// inside an array for a value. It writes hits straight to the output, and takes them back if some
// other key has to wait or fails.
func (s *connection) readMany(keys [][]byte, sessionToken []byte, mode cache.Mode, form form) {
	if len(keys) > maxBatchKeys {
		s.w.Error(fmt.Sprintf("ERR a command may name at most %d keys, and this one has %d", maxBatchKeys, len(keys)))
		return
	}
	start := len(s.w.Buf)
	form.begin(s.w, len(keys))
	var (
		found   int
		failure string
		r       *reply
		next    joinedToken
		lot     = read.DrawLot(len(keys))
		remote  = forwarding{mode: mode, token: string(sessionToken)}
	)
	expect := func(key []byte) *waiter {
		if r == nil {
			r = &reply{form: form, many: true}
		}
		return r.expect(key, len(s.w.Buf)-start)
	}
	written := func(status cache.Status, sessionToken []byte) {
		if status == cache.Found {
			found++
		}
		if next.add(sessionToken); len(s.w.Buf)-start > MaxReplyBytes {
			failure = s.server.errorFor(&ReplyTooLarge, 0, form)
		}
	}
	forward := func(key []byte) { s.addForward(&remote, expect(key), key) }
	for i := 0; i < len(keys) && failure == ""; i++ {
		if h := s.replyWithHit(keys[i], sessionToken, mode, form); h != nil {
			written(h.Pass.Status, h.Pass.Token)
			continue
		}
		switch answer := s.try(keys[i], sessionToken, mode); {
		case answer == nil && s.server.options.Forward != nil && s.server.leavesToOthers(keyspace.SlotOf(keys[i])):
			forward(keys[i]) // This node is still copying the slot from them.
		case answer == nil:
			s.await(expect(keys[i]), redisWait, lot)
		case succeeded(answer):
			form.write(s.w, answer)
			answer.Return()
			written(answer.Status, answer.Token)
		case answer.Status == cache.Elsewhere && s.forwardsUnheld(keyspace.SlotOf(keys[i])):
			forward(keys[i])
		case answer.Status != cache.Elsewhere || (i == 0 && form.followsMoved() && inOneSlot(keys)):
			// A client that groups keys by slot follows MOVED, and corrects its map.
			failure = s.server.errorFor(answer, keyspace.SlotOf(keys[i]), form)
		case s.server.options.Forward == nil:
			failure = "CROSSSLOT this node does not hold all of the keys: send one command for each slot"
		default:
			forward(keys[i])
		}
	}
	s.forward(remote)

	switch {
	case failure != "":
		s.w.Buf = s.w.Buf[:start]
		if r != nil {
			r.failure = failure
			s.enqueue(r)
		} else {
			s.w.Error(failure)
		}
	case r != nil:
		r.known, r.found, r.next = bytes.Clone(s.w.Buf[start:]), found, next
		s.w.Buf = s.w.Buf[:start]
		s.enqueue(r)
	default:
		form.finish(s.w, found, next)
	}
}

func inOneSlot(keys [][]byte) bool {
	slot := keyspace.SlotOf(keys[0])
	return !slices.ContainsFunc(keys[1:], func(key []byte) bool { return keyspace.SlotOf(key) != slot })
}

// forwarding lists the keys of one command that other nodes hold.
type forwarding struct {
	mode    cache.Mode
	token   string
	keys    []string
	waiters []*waiter
}

// cost is the memory that one more key takes while it waits.
func (f *forwarding) cost(key []byte) int {
	if len(f.keys) == 0 {
		return forwardBytes + len(key) + len(f.token)
	}
	return len(key) + len(f.token)
}

func (s *connection) addForward(remote *forwarding, w *waiter, key []byte) {
	if s.enlist(w, remote.cost(key)) {
		remote.keys, remote.waiters = append(remote.keys, string(key)), append(remote.waiters, w)
	}
}

// forwardLate forwards a read whose slot the node gave up while it waited. The read keeps its place in its reply.
func (s *connection) forwardLate(w *waiter) {
	asked := w.request
	s.dismiss(w)
	*w = waiter{reply: w.reply, offset: w.offset, slot: w.slot}
	remote := forwarding{mode: asked.mode, token: asked.token}
	s.addForward(&remote, w, []byte(asked.key))
	s.forward(remote)
}

func (s *connection) forwardsContext() context.Context {
	if s.forwards == nil {
		s.forwards, s.endForwards = context.WithCancel(s.server.ctx)
		s.rowBytes = max(s.rowBytes, unknownRowBytes)
	}
	return s.forwards
}

func (s *connection) forwardingBehalf() read.Behalf {
	return read.Behalf{Client: read.Client(s.id), Waiting: max(uint16(min(s.waiting, read.MostWaiting)), s.behalf.Waiting)}
}

func (s *connection) forward(remote forwarding) {
	if len(remote.keys) == 0 {
		return
	}
	forwards, behalf, wait := s.forwardsContext(), s.forwardingBehalf(), s.limitForwards(remote)
	s.server.tasks.Go(func() {
		ctx, cancel := context.WithTimeout(forwards, wait)
		defer cancel()
		reserve := func(i, rowBytes int) bool { return remote.waiters[i].Reserve(rowBytes) }
		for i, answer := range s.server.options.Forward(ctx, remote.keys, remote.token, remote.mode, behalf, reserve) {
			remote.waiters[i].Answer(answer)
		}
	})
}
