package follow

import (
	"cmp"
	"slices"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// A node may change streams before it has any sign of a lapse:
//
//  1. It applies the primary's stream as far as 200. The other keeper's replica has 150.
//  2. The primary's machine goes back to 150, and the replica follows the new log to 250.
//  3. The node turns to that stream, before any keeper has connected to the primary again.
//
// So at each change, the two streams must agree on the last commit before the joint.

// joins reports whether a trusted stream's piece may be applied. If not, it asks for another or begins a lapse.
func (ks *Keepers) joins(now clock.Instant, k *Link, feed *protocol.Feed) bool {
	s := ks.shard
	if feed.From > s.next.Applied {
		ks.refuse(now, k, feed) // A piece was lost.
		return false
	} else if k.stream.joined {
		return true
	}
	repeated := lastStamp(feed.Commits, s.next.Applied)
	agrees := slices.Contains(s.stamps, cmp.Or(repeated, feed.Before.Stamp))
	switch {
	case feed.To < s.next.Applied:
		if agrees {
			s.addStamp(feed.Last.Stamp)
		}
		return true // Only its horizon counts.
	case agrees, feed.Last.Stamp != 0 && feed.Last == s.lastCommit, flaw.On(flaw.Landmark):
	case repeated != 0 || s.lastCommit.Through > feed.From:
		ks.refuse(now, k, feed) // The other stream has gone on meanwhile.
		return false
	case s.contradicts(feed.Before, k.base):
		ks.beginLapse(now)
		k.stream.had, k.stream.sure = 0, false
		return false
	}
	ks.join(k)
	return true
}

// refuse asks for a piece from the applied position instead, unless that has been done.
func (ks *Keepers) refuse(now clock.Instant, k *Link, feed *protocol.Feed) {
	if feed.Follow == k.follow {
		k.follow++
		ks.askAgain(now, k)
	}
}

// lastStamp returns that of the last commit at or before a position which has one, or zero.
func lastStamp(commits []origin.Commit, through wal.LSN) origin.Stamp {
	for i := len(commits) - 1; i >= 0; i-- {
		if c := &commits[i]; c.End <= through && c.Stamp != 0 {
			return c.Stamp
		}
	}
	return 0
}

// noteLandmarks takes those of a joined stream's piece.
func (s *Shard) noteLandmarks(feed *protocol.Feed) {
	s.landmark, s.lastCommit = s.landmark.Later(feed.Landmark), s.lastCommit.Later(feed.Last)
	s.gatherLandmark()
	// A piece that only repeats the node's last commit leaves the later stamps, since the other stream goes on from one of them.
	if n := len(feed.Commits); n > 0 && !s.lastApplied(&feed.Commits[n-1]) {
		s.stamps = s.stamps[:0]
		s.addStamp(lastStamp(feed.Commits, feed.To))
	}
	s.addStamp(feed.Last.Stamp)
}

// lastApplied reports whether a commit is the last that had changes for this node.
func (s *Shard) lastApplied(commit *origin.Commit) bool {
	return len(s.stamps) > 0 && s.stamps[0] == commit.Stamp
}

// mostStamps is more than the pieces that come in one round trip.
const mostStamps = 32

func (s *Shard) addStamp(stamp origin.Stamp) {
	if stamp == 0 || slices.Contains(s.stamps, stamp) {
		return
	} else if len(s.stamps) == mostStamps {
		s.stamps = slices.Delete(s.stamps, 1, 2)
	}
	s.stamps = append(s.stamps, stamp)
}

func (ks *Keepers) join(k *Link) {
	for _, link := range ks.links {
		link.stream.joined = link == k
	}
}

// contradicts reports whether a stream that has all commits after base shows another last one than the node has applied.
func (s *Shard) contradicts(theirs origin.Landmark, base wal.LSN) bool {
	switch ours := s.lastCommit; {
	case theirs.Through > ours.Through:
		return true
	case ours.Stamp == 0:
		return false
	case theirs.Through < ours.Through:
		return base < ours.Through
	default:
		return theirs.Stamp != 0 && theirs.Stamp != ours.Stamp
	}
}
