package node

import (
	"slices"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/protocol"
)

// sendAsNextRelease adds a hint to every message, a new message to every poll, and a draft to every feed of rows.
// A draft comes first and has wrong rows, which a node would serve if it overlooked the field that says so.
func (n *node) sendAsNextRelease(to placement.NodeID, message protocol.Message) {
	message.NextHint = "of no consequence"
	if message.Poll != nil {
		n.mesh.Send(to, protocol.Message{Edition: message.Edition, NextMessage: &protocol.Uses{Keys: []string{"news"}}})
	}
	if message.Report != nil && message.Report.Feed != nil {
		if draft := draftOf(message); onlyForNextRelease(&draft) {
			n.mesh.Send(to, draft)
		}
	}
	n.mesh.Send(to, message)
}

func draftOf(message protocol.Message) protocol.Message {
	report, feed := *message.Report, *message.Report.Feed
	message.Report, report.Feed, feed.Commits = &report, &feed, slices.Clone(feed.Commits)
	for i := range feed.Commits {
		changes := slices.Clone(feed.Commits[i].Changes)
		for j := range changes {
			changes[j].NextDraft, changes[j].Row = true, []byte(`{"rev":-1}`)
		}
		feed.Commits[i].Changes = changes
	}
	return message
}

func onlyForNextRelease(message *protocol.Message) bool {
	if message.Report == nil || message.Report.Feed == nil {
		return message.NextMessage != nil
	}
	return slices.ContainsFunc(message.Report.Feed.Commits, func(c origin.Commit) bool { return len(c.Changes) > 0 && c.Changes[0].NextDraft })
}
