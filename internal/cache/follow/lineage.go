package follow

import (
	"cmp"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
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
	told := k.registered && k.told.booted == booted && k.told.rollbacks == rollbacks && now.Sub(k.told.at) < retellAge
	// Other nodes must not hear that the last run was watched before they hear what its log showed.
	unverified := s.lookback.last.booted != booted
	if booted == 0 || told || unverified || flaw.On(flaw.Hearsay) {
		return nil
	}
	k.told = telling{now, booted, rollbacks}
	return &protocol.Lineage{Booted: booted, History: s.next.History, Rollbacks: rollbacks, Restored: s.next.Lineage.Restored(),
		RolledBack: s.next.Lineage.RolledBack(), Earlier: s.next.Lineage.Earlier()}
}

// learnLineage takes in what others know of the earlier runs, if that holds for the node's incarnation.
func (s *Shard) learnLineage(now clock.Instant, told *protocol.Lineage) {
	if told != nil && told.Booted != 0 && told.Of(s.incarnation.Booted, s.next.History) {
		s.next.Lineage.Learn(told.Earlier)
		s.next.Lineage.Restore(told.Restored)
		s.next.Lineage.NoteRolledBack(told.RolledBack)
		s.dropDiscarded(now)
		s.publish()
	}
}

// contents names what a database holds. A dump that is restored over it changes only the heritage.
type contents struct {
	system   wal.SystemID
	badge    keyspace.Badge
	heritage origin.Heritage
	// noted is what the notes first said under that heritage.
	noted origin.Contents
}

// noteContents looks for such a restore in facts that are about to be served. In the middle of one they have no heritage.
func (s *Shard) noteContents(facts *protocol.Facts) (restored bool) {
	g, o := &s.next.Lineage, facts.Ownership
	if g.Current == 0 || o == nil || o.Heritage == 0 {
		return false
	}
	before := s.contents
	s.contents = contents{s.next.History.System, o.Badge, o.Heritage, g.Contents()}
	g.Succeed(before.badge)
	if before.heritage.SameTable(o.Heritage) && before.noted != 0 {
		s.contents.noted = before.noted
	}
	restored = before.system == s.contents.system && before.badge == o.Badge && !before.heritage.SameTable(o.Heritage)
	if restored {
		g.RestoreSince(before.noted, protocol.Restored{Heritage: o.Heritage, At: facts.Since})
	}
	return restored
}

// recall takes in etcd's account of the earlier runs, as soon as it can.
func (s *Shard) recall(now clock.Instant) {
	g, current, l := &s.next.Lineage, s.incarnation, s.knowledge.Layout()
	if current.Booted == 0 || s.Facts.Ownership == nil {
		return
	}
	if !g.Recalling() && s.accountsRead != l.RecordedSince {
		s.accountsRead, s.recalledAt = l.RecordedSince, 0
		g.Reread(l.Accounts(s.id), s.next.Badge)
	}
	if !g.Recalling() {
		return
	}
	s.recalledAt = cmp.Or(s.recalledAt, now)
	current.Heritage = s.Facts.Ownership.Heritage
	if g.Recall(s.next.Badge, current, s.Facts.Since, current.Seen > s.recalledAt); !g.Recalling() {
		s.dropDiscarded(now)
		s.publish()
	}
}
