package node

import (
	"cmp"
	"context"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

// A client keeps a read until its deadline while no node answers, but a node has room for only a few thousand that must wait.
// So when no node is in service, one that is loading its rows takes no client yet. It allows:
const (
	// firstRowsPatience from its first proof to its first row,
	firstRowsPatience = 500 * time.Millisecond
	// nextRowsPatience from each row to the next, so that a sick shard or a stalled disk does not keep the loaded rows from clients,
	nextRowsPatience = 250 * time.Millisecond
	// lastRowsPatience, which is the usual deadline, from its first row to its last,
	lastRowsPatience = time.Second
	// and longestHold in all.
	longestHold = 3 * time.Second
)

// hold is the time in which a node takes no client.
type hold struct {
	began, provenAt, firstRowAt, latestRowAt clock.Instant
	rows                                     uint64
}

// goesOn takes the count of rows that have been loaded, and whether any shard has a proof.
func (h *hold) goesOn(now clock.Instant, rows uint64, proven bool) bool {
	if proven {
		h.provenAt = cmp.Or(h.provenAt, now)
	}
	if rows > h.rows {
		h.rows, h.firstRowAt, h.latestRowAt = rows, cmp.Or(h.firstRowAt, now), now
	}
	switch {
	case now.Sub(h.began) >= longestHold:
		return false
	case h.rows == 0:
		return h.provenAt == 0 || now.Sub(h.provenAt) < firstRowsPatience
	}
	return now.Sub(h.latestRowAt) < nextRowsPatience && now.Sub(h.firstRowAt) < lastRowsPatience
}

// holdClients returns once the node should take clients.
func (n *node) holdClients(ctx context.Context) {
	for h := (hold{began: clock.Now()}); !n.cluster.Latecomer(); {
		now := clock.Now()
		loading, rows := n.dataDir.Loading()
		if !loading || !h.goesOn(now, rows, n.cache.AnyProven(now)) || !pause(ctx, 10*time.Millisecond) {
			return
		}
	}
}
