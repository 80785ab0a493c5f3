package sim

import (
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	// A link counts rows. A message without one, and a key, take keyShare of a row's time.
	keyShare = 0.03
	// uplinkBuffer is what sockets and switches hold, in which nothing overtakes.
	uplinkBuffer = 200 * ms
	// As in package peer, a backlog of other messages gets one part of a link for every overtakingShare of those that overtake it.
	overtakingShare = 8
)

// uplink carries all that a node sends, to its clients and to other nodes.
type uplink struct {
	// rowTime is zero for a link with no limit. carried counts rows.
	rowTime time.Duration
	carried float64
	freeAt  virtual.Time
	// ahead and behind wait for room in the buffer. lead is how many more rows the first may send while the second waits.
	ahead, behind []shipment
	lead          float64
	pumping       bool
}

type shipment struct {
	rows     float64
	queuedAt virtual.Time
	// sent is called when the link has carried it.
	sent func()
}

// occupy adds rows to the buffer, and returns how long they take to leave it.
func (l *uplink) occupy(now virtual.Time, rows float64) time.Duration {
	l.carried += rows
	l.freeAt = max(l.freeAt, now) + time.Duration(rows*float64(l.rowTime))
	return l.freeAt - now
}

// transmit calls sent once a node's link has carried a message.
func (w *World) transmit(l *uplink, message *protocol.Message, sent func()) {
	p := shipment{rowsOf(message), w.Now(), sent}
	switch {
	case l.rowTime == 0 && !l.pumping:
		l.carried += p.rows
		sent()
		return
	case message.Overtakes():
		l.ahead = append(l.ahead, p)
	case len(l.behind) > 0 && message.LongestBacklog() > 0 && w.Now()-l.behind[0].queuedAt > message.LongestBacklog():
		return
	default:
		l.behind = append(l.behind, p)
	}
	if !l.pumping {
		w.pump(l)
	}
}

func (w *World) pump(l *uplink) {
	for l.pumping = false; len(l.ahead)+len(l.behind) > 0; {
		if excess := l.freeAt - w.Now() - uplinkBuffer; excess > 0 {
			l.pumping = true
			w.After(excess, func() { w.pump(l) })
			return
		}
		var p shipment
		if len(l.behind) == 0 || (len(l.ahead) > 0 && l.lead > 0) {
			p, l.ahead = l.ahead[0], l.ahead[1:]
			l.lead = max(l.lead, 0) - p.rows
		} else {
			p, l.behind = l.behind[0], l.behind[1:]
			l.lead = min(l.lead, 0) + overtakingShare*p.rows
		}
		w.After(l.occupy(w.Now(), p.rows), p.sent)
	}
}

func rowsOf(m *protocol.Message) float64 {
	rows := keyShare
	switch {
	case m.Result != nil, m.Copy != nil && m.Copy.Held:
		rows++
	case m.WarmReply != nil:
		rows += float64(len(m.WarmReply.Entries))
	case m.Hints != nil:
		rows += keyShare * float64(len(m.Hints.Keys))
	case m.Uses != nil:
		rows += keyShare * float64(len(m.Uses.Keys))
	case m.Report != nil && m.Report.Feed != nil:
		for _, commit := range m.Report.Feed.Commits {
			for _, change := range commit.Changes {
				if rows += keyShare; change.Row != nil {
					rows++
				}
			}
		}
	}
	return rows
}
