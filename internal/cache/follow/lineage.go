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

// telling is the last time that a keeper was sent the lineage, and of which incarnation.
type telling struct {
	at     clock.Instant
	booted origin.ServerTime
}

// lineageFor returns what to tell a keeper of the primary's earlier runs, or nil if it has lately been told.
func (s *Shard) lineageFor(now clock.Instant, k *Link) *protocol.Lineage {
	booted := s.incarnation.Booted
	if booted == 0 || k.registered && k.told.booted == booted && now.Sub(k.told.at) < retellAge || flaw.On(flaw.Hearsay) {
		return nil
	}
	k.told = telling{now, booted}
	return &protocol.Lineage{Booted: booted, History: s.next.History, Earlier: s.next.Lineage.Earlier()}
}
