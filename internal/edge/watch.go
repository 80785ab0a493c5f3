package edge

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/watch"
	"github.com/freshet/freshet/internal/edge/resp"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/wake"
	"github.com/freshet/freshet/internal/model/watching"
)

// A call on a set of watches waits as a read does. Its reply's events stand in for the row, and so are within the same bounds on memory.

// watchCall is what a waiter has if it is such a call.
type watchCall struct {
	set     watch.Name
	arrived clock.Instant
	// next is the sequence of a Redis client's next call.
	next uint64
	// types are from before any of the reply's rows was read.
	types *column.Type
	reply watch.Reply
}

// watchState is what a connection keeps for the calls that come in frames.
type watchState struct {
	calls, replies uint64
	// types are those at the last call.
	types *column.Type
}

// startWatches gives the watches a goroutine of their own, so that their rounds hold up no loop.
func (s *Server) startWatches() {
	if s.options.Hits == nil {
		return
	}
	bell := make(chan struct{}, 1)
	s.watches = watch.New(watch.Options{
		Cache: s.options.Hits, Reader: s.options.Cache, AfterMisses: s.options.AfterMisses, Wake: func() { wake.Up(bell) },
		Bytes: s.options.WatchBytes,
	})
	s.tasks.Go(func() {
		timer := time.NewTimer(time.Hour)
		defer timer.Stop()
		for s.ctx.Err() == nil {
			now := clock.Now()
			next := s.watches.Step(now)
			if next <= now {
				runtime.Gosched()
				continue
			}
			timer.Reset(min(next.Sub(now), time.Hour))
			select {
			case <-bell:
			case <-timer.C:
			case <-s.ctx.Done():
			}
		}
	})
}

func (s *connection) callWatches(w *waiter, call *watch.Call, requestBytes int) {
	const entryBytes = 96
	w.watch.set, w.watch.arrived = call.Set, s.now
	call.Reply = func(reply watch.Reply) {
		w.watch.reply = reply
		if reply.Refusal != "" {
			w.Answer(cache.Answer{Status: cache.Invalid, Reason: reply.Refusal})
		} else {
			w.Answer(cache.Answer{Status: cache.Found, Row: reply.Events})
		}
	}
	if s.enlist(w, requestBytes+entryBytes*len(call.Entries)) {
		s.server.watches.Call(call)
	}
}

// lease counts from the call's arrival. The client counts from when it sent the call, which is earlier.
func (c *watchCall) lease() time.Duration { return c.reply.Lease.Sub(c.arrived) }

// watchFrame serves a KindWatch.
func (s *connection) watchFrame(body []byte) error {
	state := &s.frames.watch
	entries, err := wire.ParseWatch(bytes.Clone(body))
	switch {
	case err != nil:
		return err
	case s.server.watches == nil:
		return errors.New("this server has no watches")
	case state.calls-state.replies >= watching.MostCalls:
		return fmt.Errorf("more than %d calls on the watches are unanswered", watching.MostCalls)
	}
	// The reply may have rows that were read at any time since the last call's reply.
	earlier := state.types
	if state.types = s.server.options.Types(); earlier == nil {
		earlier = state.types
	}
	call := &watch.Call{Set: watch.Name{Connection: s.id}, Sequence: state.calls, Entries: entries, Encode: wire.AppendEvent}
	state.calls++
	s.callWatches(&waiter{watch: &watchCall{types: earlier}}, call, len(body))
	return nil
}

// sendChanges ends the connection if a call has failed, since its client must then begin another set.
func (s *connection) sendChanges(w *waiter) {
	if s.ending = s.ending || !succeeded(&w.answer); s.ending {
		return
	}
	s.frames.watch.replies++
	if w.watch.reply.Count > 0 {
		for _, table := range slices.Sorted(maps.Keys(s.server.options.Types().Members)) {
			s.describe(asked{table: table, types: w.watch.types})
		}
	}
	if s.frames.clock == 0 {
		s.tellClock()
	}
	s.out.Buf, s.frames.clock = wire.AppendClock(s.out.Buf, w.watch.arrived), w.watch.arrived
	s.out.Buf = wire.AppendChanges(s.out.Buf, w.watch.lease(), w.answer.Row)
}

// endWatches frees the set of a connection that has ended.
func (s *connection) endWatches() {
	if s.frames != nil && s.frames.watch.calls > 0 {
		s.server.watches.End(watch.Name{Connection: s.id})
	}
}

// watchSeed turns a Redis client's keys into IDs. It is secret, so nobody can choose two keys that share one.
var watchSeed = maphash.MakeSeed()

// watchCommand serves FCALL_RO watch, and takes what follows the name.
func (s *connection) watchCommand(keyCount string, args [][]byte) {
	call, size, err := parseWatchCommand(keyCount, args)
	switch {
	case err != nil:
		s.w.Error("ERR " + err.Error())
	case s.server.watches == nil:
		s.w.Error("ERR this server has no watches")
	default:
		if redirection := s.server.redirectSet(call); redirection != slotMoving {
			s.w.Error(redirection)
			return
		}
		r := new(reply)
		w := r.expect(nil, 0)
		w.watch, call.Encode = &watchCall{next: call.Next}, s.server.appendEvent
		s.callWatches(w, call, size)
		s.enqueue(r)
	}
}

// redirectSet is redirect for a new set whose name has its first key's slot. A cluster client learns that a slot has
// moved only from such an error, and would otherwise begin set after set on the wrong node.
func (s *Server) redirectSet(call *watch.Call) string {
	slot := keyspace.SlotOf(keyspace.View(call.Set.Chosen))
	if call.Sequence > 0 || len(call.Entries) == 0 || keyspace.SlotOf(call.Entries[0].Key) != slot {
		return slotMoving
	}
	return s.redirect(slot)
}

// nextSequence has each set count from a random number, so that a call shows whose reply its client had. Otherwise:
//
//  1. A library repeats a set's first call on node B, since A is slow. Both nodes now have the set.
//  2. A's reply, with a newer row than B's, is lost.
//  3. The second call goes to A, which has no change to tell. The client takes B's row for current.
func nextSequence(sequence uint64) uint64 {
	const mostStart = 1 << 48 // JavaScript's numbers are exact up to 2^53.
	if sequence == 0 {
		return 1 + rand.Uint64N(mostStart)
	}
	return sequence + 1
}

func parseWatchCommand(keyCount string, args [][]byte) (call *watch.Call, size int, err error) {
	if keyCount != "1" || len(args) < 2 || (len(args)-2)%3 != 0 {
		return nil, 0, errors.New("usage: FCALL_RO watch 1 set sequence [key digest token]")
	}
	sequence, err := strconv.ParseUint(string(args[1]), 10, 63)
	switch {
	case err != nil:
		return nil, 0, errors.New("the sequence must be 0 at first, and then as the last reply gave it")
	case len(args[0]) > maxNameBytes:
		return nil, 0, fmt.Errorf("a set's name may have at most %d bytes", maxNameBytes)
	case len(args)/3 > maxBatchKeys:
		return nil, 0, fmt.Errorf("a command may name at most %d keys, and this one has %d", maxBatchKeys, len(args)/3)
	}
	call = &watch.Call{Set: watch.Name{Chosen: string(args[0])}, Sequence: sequence, Next: nextSequence(sequence)}
	for triple := range slices.Chunk(args[2:], 3) {
		key, digest, sessionToken := triple[0], triple[1], triple[2]
		e := watching.Entry{ID: watching.ID(maphash.Bytes(watchSeed, key)), Remove: string(digest) == "-"}
		if !e.Remove && len(digest) > 0 {
			decoded, err := hex.DecodeString(string(digest))
			if err != nil || len(decoded) != len(e.Digest) {
				return nil, 0, errors.New(`a digest must be empty, or as an event gave it, or "-" to remove the key`)
			}
			e.Digest = watching.Digest(decoded)
		}
		e.Key, e.Token = bytes.Clone(key), bytes.Clone(sessionToken)
		call.Entries, size = append(call.Entries, e), size+len(key)+len(sessionToken)
	}
	return call, size, nil
}

var eventWords = [...]string{
	cache.Found: "found", cache.Absent: "absent", cache.Refused: "refused", cache.Elsewhere: "elsewhere",
	cache.Invalid: "invalid", cache.Lost: "lost", watching.Unchanged: "unchanged",
}

// appendEvent writes an event in what RESP2 and RESP3 have in common, since a set may be called in either.
func (s *Server) appendEvent(dst []byte, e *watching.Event) []byte {
	w, digest, text := resp.Writer{Buf: dst}, "", e.Text
	if e.Digest != (watching.Digest{}) {
		digest = hex.EncodeToString(e.Digest[:])
	}
	if e.Status == cache.Elsewhere {
		if redirection := s.redirect(keyspace.SlotOf(e.Key)); redirection != slotMoving {
			text = []byte(redirection)
		}
	}
	w.Array(5)
	w.Bulk(e.Key)
	w.Text(eventWords[e.Status], digest)
	w.Bulk(e.Token)
	w.Bulk(text)
	return w.Buf
}

// completeWatch outputs the reply to FCALL_RO watch.
func (s *connection) completeWatch(w *waiter) {
	s.dismiss(w)
	if !succeeded(&w.answer) {
		s.server.watches.End(w.watch.set) // Its events may have been dropped here.
		s.out.Error("NOSET " + w.answer.Reason)
		return
	}
	s.out.Array(2 + w.watch.reply.Count)
	s.out.Int(int(max(w.watch.lease().Milliseconds(), 0)))
	s.out.Int(int(w.watch.next))
	s.out.Buf = append(s.out.Buf, w.answer.Row...)
}
