package keeper

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/clock"
)

const (
	// logBytes is what the logs of one node's keepers hold together. Commits that nodes have had no
	// time to take may raise that to mostLogBytes.
	logBytes     = 48 << 20
	mostLogBytes = 64 << 20
)

// Memory is shared by the logs of one node's keepers. Each may fill what the others leave, and can
// always claim an even share. The zero Memory is ready, and safe for concurrent use.
type Memory struct{ bytes, keepers atomic.Int64 }

// room returns how much this keeper's logs may hold, if all together may hold total.
func (k *Keeper) room(total int) int {
	own := k.log.bytes + k.scout.log.bytes
	others := int(k.memory.bytes.Add(int64(own-k.charged))) - own
	k.charged = own
	return max(total/int(k.memory.keepers.Load()), total-others)
}

// overfull reports whether the keeper's logs hold more than they may even for a moment.
func (k *Keeper) overfull() bool { return k.room(mostLogBytes) < k.charged }

// trimLog brings the log within its room. Old rows go first: a node that comes over for them is
// told their keys, and loses those entries only. Where the keys go too, it loses all.
func (k *Keeper) trimLog(now clock.Instant) {
	l, room := &k.log, k.room(logBytes)-k.scout.log.bytes
	l.dropWhile(func(r *record) bool {
		age := now.Sub(r.arrived)
		return r.End <= l.checked && (age >= logAge || age >= feedAge && l.bytes-l.rowBytes > room/2)
	})
	l.shedRows(room)
	l.dropWhile(func(r *record) bool { return r.End <= l.checked && k.overfull() })
}

// Close gives the keeper's memory back. It must not be used afterwards.
func (k *Keeper) Close() {
	k.memory.bytes.Add(int64(-k.charged))
	k.memory.keepers.Add(-1)
}
