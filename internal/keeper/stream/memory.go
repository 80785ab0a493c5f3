package stream

import (
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/clock"
)

const (
	// LogBytes is what the logs of one node's keepers hold together. Commits that nodes have had no
	// time to take may raise that to MostLogBytes.
	LogBytes     = 48 << 20
	MostLogBytes = 64 << 20
)

// Memory is shared by the logs of one node's keepers. Each may fill what the others leave, and can
// always claim an even share. The zero Memory is ready, and safe for concurrent use.
type Memory struct {
	// Extra is added to both limits. It must be set before the first use.
	Extra          int
	bytes, keepers atomic.Int64
}

// room returns how much this keeper's logs may hold, under one of the limits.
func (rd *Reader) room(limit int) int {
	total := limit + rd.memory.Extra
	own := rd.log.bytes + rd.scout.log.bytes
	others := int(rd.memory.bytes.Add(int64(own-rd.charged))) - own
	rd.charged = own
	return max(total/int(rd.memory.keepers.Load()), total-others)
}

// overfull reports whether the keeper's logs hold more than they may even for a moment.
func (rd *Reader) overfull() bool { return rd.room(MostLogBytes) < rd.charged }

// Choked reports whether the commits that wait for a probe fill half of the log's room. Streams with a backlog bring more than all
// of it between two probes, and must then wait. Otherwise they would shed rows that no node has had, and then be ended.
func (rd *Reader) Choked() bool {
	room := rd.room(LogBytes) / 2
	if rd.log.bytes <= room {
		return false
	}
	held := rd.log.Between(rd.log.Checked, rd.log.Head)
	for i := 0; i < len(held) && room >= 0; i++ {
		room -= held[i].size
	}
	return room < 0
}

// trimLog brings the log within its room. Old rows go first: a node that comes over for them is
// told their keys, and loses those entries only. Where the keys go too, it loses all.
func (rd *Reader) trimLog(now clock.Instant) {
	l, room := &rd.log, rd.room(LogBytes)-rd.scout.log.bytes
	needed := rd.unchangedFrom()
	l.dropWhile(func(r *Record) bool {
		age := now.Sub(r.arrived)
		return r.End <= l.Checked && (age >= logAge && r.End <= needed || age >= feedAge && l.bytes-l.rowBytes > room/2)
	})
	l.shedRows(room)
	l.dropWhile(func(r *Record) bool { return r.End <= l.Checked && rd.overfull() })
}

// Close gives the keeper's memory back. It must not be used afterwards.
func (rd *Reader) Close() {
	rd.memory.bytes.Add(int64(-rd.charged))
	rd.memory.keepers.Add(-1)
}
