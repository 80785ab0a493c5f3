package feed

import (
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// A node that has saved rows asks what has changed since: see follow's saved.go. The question has no bearing on its feed.

// changedAsk is a node's question, and how far it has got.
type changedAsk struct {
	asked    *protocol.ChangedAsk
	answered bool
	// gap is what the stream is to read for it, or nil.
	gap *stream.Gap
	// answer is for the next report.
	answer *protocol.Changed
}

// noteChangedAsk takes a poll's question, which may be nil.
func (f *Feed) noteChangedAsk(n *Node, asked *protocol.ChangedAsk) {
	if was := n.changed.asked; asked == nil || was == nil || *was != *asked {
		n.changed = changedAsk{asked: asked}
	}
	f.planChanged(&n.changed)
}

func (f *Feed) planChanged(c *changedAsk) {
	if c.gap = nil; c.asked == nil {
		return
	}
	if gap, worthReading := f.stream.GapBefore(c.asked.Place, c.asked.After); worthReading {
		c.gap = &gap
	}
}

// stepChanged answers a follower's question as soon as the log reaches back to it, or is known never to.
func (f *Feed) stepChanged(now clock.Instant, n *Node) {
	c := &n.changed
	if c.asked == nil || c.answered {
		return
	}
	before := c.gap
	if f.planChanged(c); before != nil && c.gap != nil && *before != *c.gap {
		f.alarm.By(now) // for the scout to start
	}
	if !n.follows || n.slots == nil || !f.log.Ready() {
		return
	}
	finding, lacksStart := f.stream.FindPlace(c.asked.Place), c.asked.After < f.log.Base
	switch {
	case finding == protocol.Pending:
		return
	case finding != protocol.SameLog:
		c.answer = &protocol.Changed{Finding: finding}
	case lacksStart && f.stream.CannotBridge(now):
		c.answer = &protocol.Changed{Finding: protocol.Unproved}
	case lacksStart || c.asked.After > f.log.Checked:
		return
	default:
		c.answer = f.changedSince(n, c.asked)
	}
	c.answer.Number, c.answered, n.reportDue = c.asked.Number, true, true
}

// changedSince returns the next piece of the changes to a node's slots.
func (f *Feed) changedSince(n *Node, asked *protocol.ChangedAsk) *protocol.Changed {
	answer := &protocol.Changed{Finding: protocol.SameLog, Through: f.log.Checked}
	records := f.log.Between(asked.After, f.log.Checked)
	for i := range records {
		// Records that a scout found can share an end, and a piece must have all of those or none.
		if answer.Size() > pieceBytes && records[i].End > records[i-1].End {
			answer.Through = records[i-1].End
			break
		}
		commit := n.partOf(&records[i])
		for _, change := range commit.Changes {
			answer.Keys = append(answer.Keys, origin.HashKey([]byte(change.Key)))
		}
		if commit.Filter != nil {
			answer.Filters = append(answer.Filters, commit.Filter)
		}
		answer.Tables = append(answer.Tables, commit.Tables...)
	}
	answer.Tables = append(answer.Tables, f.stream.TablesInDoubt(asked.Place, asked.After, answer.Through)...)
	return answer
}

// savedGaps returns those of nodes with saved rows. The gaps in feeds go first, since reads wait for those.
func (ns *Nodes) savedGaps() (gaps []stream.Gap) {
	for _, n := range ns.list {
		if n.changed.gap != nil {
			gaps = append(gaps, *n.changed.gap)
		}
	}
	return gaps
}
