package follow

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func landmarkAt(end wal.LSN) origin.Landmark {
	return origin.Landmark{Through: end, Stamp: origin.Stamp(end)}
}

// pieceBetween is cut from a log with a commit at each end. Those at own have changes for the node.
func pieceBetween(from, to wal.LSN, own ...wal.LSN) *protocol.Feed {
	feed := &protocol.Feed{From: from, To: to, Before: landmarkAt(from), Last: landmarkAt(to)}
	for _, end := range own {
		feed.Commits = append(feed.Commits, origin.Commit{End: end, Stamp: landmarkAt(end).Stamp})
	}
	return feed
}

func TestStreamsThatTakeTurns(t *testing.T) {
	for name, c := range map[string]struct {
		second *protocol.Feed
		joins  bool
	}{
		"the other only repeats the node's last commit": {pieceBetween(100, 130, 110), true},
		"the other has a commit that the first lacks":   {pieceBetween(120, 130, 125), false},
	} {
		t.Run(name, func(t *testing.T) {
			// No piece is of the links' present Follow, so a refusal sends nothing.
			first, other := &Link{follow: 1}, &Link{follow: 1}
			ks := &Keepers{shard: &Shard{}, links: []*Link{first, other}}
			take := func(k *Link, feed *protocol.Feed) bool {
				if !ks.joins(0, k, feed) {
					return false
				}
				ks.shard.next.Applied = feed.To
				ks.shard.noteLandmarks(feed)
				return true
			}
			ks.join(first)
			ks.shard.next.Applied = 100
			if !take(first, pieceBetween(100, 120, 110)) || !take(other, c.second) {
				t.Fatal("a piece that goes on from a known commit was refused")
			}
			if got := take(first, pieceBetween(120, 150, 140)); got != c.joins {
				t.Errorf("the first stream's next piece joins: %t, want %t", got, c.joins)
			}
		})
	}
}
