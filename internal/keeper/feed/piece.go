package feed

import (
	"slices"

	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// pieceBytes is where a feed is cut. A node answers no client while it applies a piece.
const pieceBytes = 256 << 10

// piece is the commits for a node that has been sent all up to one position, through another.
type piece struct {
	from, to wal.LSN
	commits  []origin.Commit
	bytes    int
}

// cutPiece returns what a node has room for next. Nodes that hold every slot and are fed on the same
// tick all get one piece.
func (f *Feed) cutPiece(n *Node) piece {
	if n.unapplied.bytes > feedWindow {
		return piece{from: n.sent, to: n.scanned}
	}
	alike := n.holdsAll && n.sent == n.scanned && !n.catchUp.keysOnly
	if shared := f.nodes.shared; alike && shared.from == n.sent && shared.to != 0 {
		return shared
	}
	p, records := piece{from: n.sent, to: f.log.Checked}, f.log.Between(n.scanned, f.log.Checked)
	for i := range records {
		if p.bytes > pieceBytes {
			p.to = records[i-1].End
			break
		}
		if commit := n.partOf(&records[i]); !commit.Empty() {
			if n.catchUp.keysOnly {
				commit = commit.KeysOnly()
			}
			if p.commits == nil {
				p.commits = make([]origin.Commit, 0, min(len(records)-i, 64))
			}
			p.commits, p.bytes = append(p.commits, commit), p.bytes+protocol.CommitSize(commit)
		}
	}
	if p.commits = f.stream.Amend(p.commits, p.from, p.to); alike && p.commits != nil {
		f.nodes.shared = p
	}
	return p
}

// partOf returns a commit with only the changes to the node's slots.
func (n *Node) partOf(r *stream.Record) origin.Commit {
	commit := r.Commit
	if n.holdsAll || len(commit.Changes) == 1 && n.slots.Has(commit.Changes[0].Slot) {
		return commit
	}
	commit.Changes = nil
	for _, change := range r.Changes {
		if n.slots.Has(change.Slot) {
			commit.Changes = append(commit.Changes, change)
		}
	}
	return commit
}

// unapplied is the pieces that a node has been sent, and has not yet said that it has applied.
type unapplied struct {
	pieces []sentPiece
	bytes  int
}

type sentPiece struct {
	to    wal.LSN
	bytes int
}

func (w *unapplied) take(to wal.LSN, bytes int) {
	if bytes > 0 {
		w.pieces, w.bytes = append(w.pieces, sentPiece{to, bytes}), w.bytes+bytes
	}
}

func (w *unapplied) release(applied wal.LSN) {
	done := 0
	for ; done < len(w.pieces) && w.pieces[done].to <= applied; done++ {
		w.bytes -= w.pieces[done].bytes
	}
	w.pieces = slices.Delete(w.pieces, 0, done)
}

// scouted answers a node's last request, once, if the scout is ahead of the stream.
func (f *Feed) scouted(n *Node) *protocol.Scouted {
	l, asked := f.stream.ScoutLog(), n.scoutFrom
	from := max(asked, l.Base)
	if n.scoutFrom = 0; asked == 0 || n.slots == nil || l.Checked <= f.log.Checked || l.Checked < from {
		return nil
	}
	piece, size := &protocol.Scouted{From: from, To: l.Checked}, 0
	for _, r := range l.Between(from, l.Checked) {
		if commit := n.partOf(&r); !commit.Empty() {
			piece.Commits = append(piece.Commits, commit)
			if size += protocol.CommitSize(commit); size >= protocol.PollAfterBytes {
				piece.To = r.End
				break
			}
		}
	}
	piece.Horizon = n.arrivals.before(f.stream.ScoutHorizon(piece.To))
	return piece
}
