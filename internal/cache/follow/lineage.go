package follow

import (
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// retellAge is how often a node repeats its lineage to a keeper, since messages can be lost.
const retellAge = time.Second

// conferTime is how long it may take until a keeper has passed on the lineages of the other nodes.
const conferTime = 2 * retellAge

// telling is the last time that a keeper was sent the lineage, of which incarnation, and after how many of its rollbacks.
type telling struct {
	at        clock.Instant
	booted    origin.ServerTime
	rollbacks protocol.Count
}

// lineageFor returns what to tell a keeper of the primary's earlier runs, or nil if it has lately been told.
func (s *Shard) lineageFor(now clock.Instant, k *Link) *protocol.Lineage {
	booted, rollbacks := s.incarnation.Booted, s.incarnation.Rollbacks
	if booted == 0 || k.registered && k.told.booted == booted && k.told.rollbacks == rollbacks && now.Sub(k.told.at) < retellAge || flaw.On(flaw.Hearsay) {
		return nil
	}
	k.told = telling{now, booted, rollbacks}
	return new(s.lineage())
}

func (s *Shard) lineage() protocol.Lineage {
	return protocol.Lineage{Booted: s.incarnation.Booted, History: s.next.History, Rollbacks: s.incarnation.Rollbacks, Earlier: s.next.Lineage.Earlier()}
}

// learnLineage takes in what others know of the earlier runs, and reports whether that holds for the node's incarnation.
func (s *Shard) learnLineage(told *protocol.Lineage) bool {
	if told == nil || told.Booted == 0 || !told.Of(s.incarnation.Booted, s.next.History) {
		return false
	}
	s.next.Lineage.Learn(told.Earlier)
	s.publish()
	return true
}

// Past returns what later nodes could not find out by themselves.
func (ks *Keepers) Past() protocol.Past {
	return protocol.Past{Lineage: ks.shard.lineage()}
}

// Recall takes the Past of an earlier node, as if that still ran. It must come before Configure.
func (ks *Keepers) Recall(past protocol.Past) {
	ks.shard.recalled = &past.Lineage
}
