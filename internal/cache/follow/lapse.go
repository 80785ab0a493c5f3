package follow

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// lapse is a time in which the primary's machine may have been rolled back, memory and all:
//
//  1. The node applies the log as far as 200.
//  2. The machine goes back to 150, and writes other records up to 250 before any probe sees it. Its run keeps its name.
//  3. A new stream, or a replica that had only 150, goes on from 200 with no sign of that.
//
// So after a lapse the node takes a feed only from a stream that had reached its position before, or whose keeper has found
// the node's landmark in the log. With neither, it drops its entries. The lapse is over once the feed has caught up with the primary.
type lapse struct {
	// at is the last time that the primary was out of sight. It is zero while there is no lapse.
	at clock.Instant
	// until is the first end of the primary's log that has been heard of since, or zero.
	until wal.LSN
	// movedAt is when the applied position last moved.
	movedAt clock.Instant
	// stalled is where the feed had stood still, if it has gone on before any word of the primary.
	stalled wal.LSN
}

func (l *lapse) underWay() bool { return l.at != 0 }

// A rollback breaks every connection to the primary, so each new one begins a lapse. So does a silence of lapseTime,
// since a replica may connect before any keeper does.
const lapseTime = time.Second

// silenceTime is more than passes between two words of a primary that some keeper still reaches.
const silenceTime = lapseTime / 2

// streamSeen is what a keeper last said of its stream.
type streamSeen struct {
	began clock.Instant
	// It has the log from base to head, and had got as far as had when the lapse began.
	base, head, had wal.LSN
	// connection is the keeper's to the primary.
	connection origin.ConnectionID
	// landmark and restart are those of its head.
	landmark origin.Landmark
	restart  origin.Restart
	// surveying says that it will soon have its first landmark. A node does not start on it before, or a lapse would find it with none.
	surveying bool
	// sure says that the stream is known to continue the node's log, in spite of a lapse.
	sure bool
	// joined says that the node's position came from this stream, or has been checked against it.
	joined bool
}

// trusts reports whether a keeper's stream may continue the feed.
func (ks *Keepers) trusts(k *Link) bool {
	return !ks.lapse.underWay() || k.stream.sure || flaw.On(flaw.Landmark)
}

// noteLapse must see each report first.
func (ks *Keepers) noteLapse(now clock.Instant, k *Link, report *protocol.Report) {
	s, connection := ks.shard, report.Incarnation.Connection
	reconnected := connection != 0 && connection != k.stream.connection
	unheard := now.Sub(max(s.incarnation.Seen, s.historyAt)) > lapseTime
	if reconnected && s.isCurrentRun(report) && now.Sub(s.incarnation.Seen) > silenceTime {
		s.lookBackInRun()
	}
	switch {
	case s.next.Applied == 0:
	case reconnected || unheard:
		ks.beginLapse(now)
	case report.Incarnation.Seen >= ks.lapse.movedAt:
		s.vouched, s.unvouched.lsn = s.next.Applied, s.next.Applied
	case report.Incarnation.Seen >= s.unvouched.at:
		s.vouched = s.unvouched.lsn
	}
	if connection != 0 {
		k.stream.connection = connection
	}
	if report.Began != k.stream.began {
		k.stream.had, k.stream.sure, k.stream.joined = 0, false, false
	}
	k.stream.began, k.stream.base, k.stream.head, k.stream.surveying = report.Began, report.Base, report.Head, report.Surveying
	k.stream.landmark, k.stream.restart = report.Landmark, report.Restart
}

// beginLapse also drops the fills that the feed has passed since the primary last answered. It may have done so on a new log.
func (ks *Keepers) beginLapse(now clock.Instant) {
	if !ks.lapse.underWay() {
		for _, link := range ks.links {
			link.stream.had, link.stream.sure = link.stream.head, false
		}
		ks.trustEarlierStreams()
		ks.shard.dropFillsPast(ks.shard.vouched)
	}
	ks.lapse.at, ks.lapse.until, ks.shard.next.LapsedAt = now, 0, now
}

// trustEarlierStreams trusts those that had reached the applied position before the lapse. A failover can bring that back to more of them.
func (ks *Keepers) trustEarlierStreams() {
	for _, k := range ks.links {
		k.stream.sure = k.stream.sure || k.stream.had >= ks.shard.next.Applied
	}
}

// judge takes a keeper's verdict, and returns its finding if it is still of use.
func (ks *Keepers) judge(k *Link, report *protocol.Report) protocol.Finding {
	s, verdict := ks.shard, report.Verdict
	if ks.trusts(k) || verdict == nil || verdict.Landmark != s.landmark || verdict.Applied != s.next.Applied {
		return protocol.Pending
	}
	if verdict.Finding == protocol.SameLog && report.Source != nil {
		ks.trustOnly(k)
		s.dropAhead()
	}
	return verdict.Finding
}

// trustOnly is for a stream whose log may differ from the others' beyond the applied position.
func (ks *Keepers) trustOnly(k *Link) {
	for _, link := range ks.links {
		link.stream.had, link.stream.sure = 0, link == k
	}
	ks.join(k)
}

// beforeFeed drops the fills that a stalled feed is about to pass. They may be of a log that it has never carried.
func (ks *Keepers) beforeFeed(now clock.Instant, feed *protocol.Feed) {
	if feed.To <= ks.shard.next.Applied {
		return
	}
	if ks.lapse.underWay() && now.Sub(ks.lapse.movedAt) > lapseTime {
		ks.shard.dropAhead()
		if ks.lapse.until == 0 {
			ks.lapse.stalled = cmp.Or(ks.lapse.stalled, ks.shard.next.Applied)
		}
	}
	ks.lapse.movedAt = now
}

// notePrimary takes the first word of the primary since a lapse. A replica that is stuck with a lost log still answers fills,
// but never replays as far as the primary has now got. So no row from before that point is stored any more.
// Fills of the lost log may also have arrived after a stalled feed had passed them.
func (ks *Keepers) notePrimary(report *protocol.Report) {
	s, l, theirs := ks.shard, &ks.lapse, &report.Incarnation
	if l.underWay() && l.until == 0 && s.isCurrentRun(report) && l.at.Sub(theirs.Seen) <= lapseTime {
		l.until = theirs.Held
		s.fence.lapsed = max(s.fence.lapsed, l.until)
		s.dropFillsPast(min(cmp.Or(l.stalled, wal.Never), s.next.Applied))
		l.stalled = 0
	}
}

// afterFeed notes what the primary's next answer will vouch for, and ends the lapse if it can.
func (ks *Keepers) afterFeed(now clock.Instant) {
	s, l := ks.shard, &ks.lapse
	if s.vouched == s.unvouched.lsn {
		s.unvouched = sighting{lsn: s.next.Applied, at: now}
	}
	if l.until != 0 && s.next.Applied >= l.until && min(s.next.Horizon, s.incarnation.Seen) > l.at {
		l.at = 0
	}
}

// isCurrentRun reports whether a keeper has heard from the incarnation that the node follows.
func (s *Shard) isCurrentRun(report *protocol.Report) bool {
	return s.incarnation.Booted != 0 && report.Incarnation.Booted == s.incarnation.Booted
}

// dropAhead drops the entries that were read beyond the applied position, since no landmark speaks for them.
func (s *Shard) dropAhead() { s.dropFillsPast(s.next.Applied) }

// dropFillsPast drops all entries beyond a position, if any of them came from outside the feed.
func (s *Shard) dropFillsPast(lsn wal.LSN) {
	if s.reach <= lsn {
		return
	}
	s.reach = lsn
	s.next.Ceilings = s.next.Ceilings.With(s.nextGeneration(), lsn)
	s.publish()
}
