package sibling

import (
	"strings"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// A reply catches up by a piece of catchUpBytes, so holders copy an owner's fills about fifty times as fast as
	// they miss, and not at all once they no longer do. On a slow network it has a piece for each pieceTime of the round trip.
	catchUpBytes = 32 << 10
	catchUpKeys  = 256
	pieceTime    = 12 * time.Millisecond
	mostPieces   = 16
	// recentBytes bounds the keys that are remembered for that: about 250,000 short ones.
	recentBytes = 8 << 20
	keyOverhead = 16
)

// recentFills is a queue of the keys that were last filled in the slots of which the node is the first owner.
type recentFills struct {
	mu    sync.Mutex
	keys  []string
	bytes int
	// first is the number of the oldest.
	first uint64
}

// Filled notes a key that the other holders of its slot have not been sent.
func (s *Siblings) Filled(key string) {
	m := s.placement.Load()
	if holders := m.Serving(keyspace.SlotOf([]byte(key))); len(holders) <= placement.Owners || m.Nodes[holders[0]].ID != s.Self {
		return
	}
	f := &s.fills
	f.mu.Lock()
	defer f.mu.Unlock()
	f.keys, f.bytes = append(f.keys, strings.Clone(key)), f.bytes+keyOverhead+len(key)
	for ; f.bytes > recentBytes; f.first++ {
		f.bytes, f.keys = f.bytes-keyOverhead-len(f.keys[0]), f.keys[1:]
	}
}

// from returns the next keys from a number on, and the number of the first.
func (f *recentFills) from(number uint64, most int) ([]string, uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	// A number that is too high was given out before this node restarted.
	if number < f.first || number > f.first+uint64(len(f.keys)) {
		number = f.first
	}
	keys := f.keys[number-f.first:]
	return keys[:min(len(keys), most)], number
}

// Asked answers a Hop.
func (s *Siblings) Asked(now clock.Instant, from placement.NodeID, message protocol.Message) {
	hop := message.Hop
	reply, key := &protocol.HopReply{Sent: hop.Sent, Key: hop.Key, CaughtUp: hop.CatchUp}, []byte(hop.Key)
	if ref, ok := s.Memory.Peek(key); ok {
		if ref.CountUse() {
			s.Used(key)
		}
		entry, tracked := s.Knowledge.Export(key, ref)
		// The hop was sent before now, so the horizon is no older on its clock, but for the drift.
		if own := s.Knowledge.Layout().View(entry.Shard).SharedHorizon(ref.Meta().OwnHorizon); own != 0 && now.Sub(own) < protocol.Usable {
			age := max(now.Sub(own), 0)
			reply.OwnHorizon = hop.Sent.Add(-age - age/50)
		}
		if entry.Key != "" && (tracked || reply.OwnHorizon != 0) {
			reply.Entry = &entry
		}
		reply.Heat = ref.Heat()
		ref.Release()
	}
	if hop.CatchUp {
		s.catchUp(from, hop, reply)
	}
	s.Send(from, protocol.Message{Shard: message.Shard, Registration: message.Registration, HopReply: reply, Unawaited: message.Unawaited})
}

func (s *Siblings) catchUp(to placement.NodeID, hop *protocol.Hop, reply *protocol.HopReply) {
	m := s.placement.Load()
	if m == nil {
		return
	}
	node, listed := m.Index(to)
	var keys []string
	pieces := min(max(int(hop.RoundTrip/pieceTime), 1), mostPieces)
	keys, reply.Next = s.fills.from(hop.From, pieces*catchUpKeys)
	for size := 0; listed && len(keys) > 0 && size < pieces*catchUpBytes; keys, reply.Next = keys[1:], reply.Next+1 {
		key := []byte(keys[0])
		ref, ok := s.Memory.Peek(key)
		if !ok {
			continue
		}
		if m.Serves(node, ref.Slot()) && len(ref.Row()) < catchUpBytes {
			if entry, tracked := s.Knowledge.Export(key, ref); tracked {
				reply.Fills, size = append(reply.Fills, entry), size+entry.Size()
			}
		}
		ref.Release()
	}
	keys, _ = s.fills.from(reply.Next, 1)
	reply.More = len(keys) > 0
}
