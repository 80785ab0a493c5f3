//go:build linux

package main

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// hollow is the node.Rig of the other nodes. Such a node follows only the shards that the whole node keeps, and is given no row.
type hollow struct {
	*rig
	// registration is that of the cache's polls.
	registration atomic.Uint64

	mu sync.Mutex
	// given has the cold keys whose rows the node was sent lately, and givenBefore those of the time before.
	given, givenBefore map[rowID]bool
}

func (h *hollow) Begin(_ *cache.Cache, send func(placement.NodeID, []protocol.Message)) {
	h.given = map[rowID]bool{}
	go h.miss(send)
}

func (h *hollow) follows(shard keyspace.Shard) bool {
	m := h.placed.Load()
	return m != nil && slices.Contains(m.UsualKeepers(shard), wholeNode)
}

func (h *hollow) Sends(to placement.NodeID, message protocol.Message) (protocol.Message, bool) {
	switch {
	case message.Poll != nil:
		h.registration.Store(uint64(message.Registration))
		return message, h.follows(message.Shard)
	case message.Report != nil && to != wholeNode:
		return withoutCommits(message), true
	}
	return message, message.WarmAsk == nil
}

func (h *hollow) Takes(_ placement.NodeID, message *protocol.Message) bool {
	if message.Result != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.given[idOf(message.Result.Entry.Key)] = true
		return false
	}
	if message.Report != nil {
		*message = withoutCommits(*message)
	}
	return message.Hints == nil
}

func withoutCommits(message protocol.Message) protocol.Message {
	if feed := message.Report.Feed; feed != nil && feed.Commits != nil {
		message.Report = new(*message.Report)
		message.Report.Feed = new(*feed)
		message.Report.Feed.Commits = nil
	}
	return message
}

// miss plays the hollow nodes' clients. Of the shards that the whole node keeps, this node asks for the keys that it reads and has not
// been sent. Of any other shard, the first keeper's own node asks once for all hollow nodes, which spares the machine their messages.
func (h *hollow) miss(send func(placement.NodeID, []protocol.Message)) {
	const memory = 2 * time.Second
	var next coldRead
	var guards []placement.NodeID
	var followed []bool
	self, turned := nodeName(h.index), time.Now()
	for range time.Tick(2 * time.Millisecond) {
		m, due := h.placed.Load(), coldRead(h.world.coldReads.Load())
		if m == nil || next == due {
			continue
		}
		for shard := keyspace.Shard(len(guards)); int(shard) < h.Shards; shard++ {
			guards, followed = append(guards, m.UsualKeepers(shard)[0]), append(followed, h.follows(shard))
		}
		now, wants := clock.Now(), map[placement.NodeID][]protocol.Message{}
		h.mu.Lock()
		if time.Since(turned) > memory {
			h.given, h.givenBefore, turned = map[rowID]bool{}, h.given, time.Now()
		}
		for ; next < due; next++ {
			reader, id, repeat := h.store.cold(&h.Options, next)
			shard := h.store.shardOf(id)
			asks := reader != 0 && !repeat && guards[shard] == self
			if followed[shard] {
				asks = reader == h.index && !h.given[id] && !h.givenBefore[id]
			}
			if asks {
				want := &protocol.Want{Sent: now, Key: string(id.appendKey(nil)), Wait: time.Second, Weight: 1}
				// A hollow home has no row to spread when a key is read again. So as many fills as would be spread go to all at once.
				want.First = !repeat && float64(scramble(int64(id))%1000) >= 1000*h.Repeats
				wants[guards[shard]] = append(wants[guards[shard]], protocol.Message{Shard: shard, Registration: protocol.Registration(h.registration.Load()), Want: want})
			}
		}
		h.mu.Unlock()
		for guard, batch := range wants {
			send(guard, batch)
		}
	}
}
