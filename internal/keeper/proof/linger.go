package proof

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
)

const (
	// lingerLimit is twice the default wal_sender_timeout.
	lingerLimit = 2 * time.Minute
	// steadyAfter is how long a receiver and a sender must be seen together, since members answer at different moments.
	steadyAfter = time.Second
)

// process names one of a server's. Another run of that server, as in a container, may use the same PID.
type process struct {
	pid    origin.PID
	booted origin.ServerTime
}

// link pairs a member's receiver with the primary's sender. When the network loses their connection, the sender
// lingers until wal_sender_timeout under the member's name, but can acknowledge nothing more.
type link struct {
	receiver, sender process
	// receiverAt is when the receiver was first seen.
	receiverAt clock.Instant
	// They have been seen together since an instant, and steady says that this was for steadyAfter.
	since  clock.Instant
	steady bool
	ended  []endedSender
}

type endedSender struct {
	process
	at clock.Instant
}

func (k *link) noteReceiver(now clock.Instant, receiver process) {
	k.ended = slices.DeleteFunc(k.ended, func(e endedSender) bool { return now.Sub(e.at) > lingerLimit })
	if receiver == k.receiver {
		return
	}
	if k.steady {
		k.ended = append(k.ended, endedSender{k.sender, now})
	}
	*k = link{receiver: receiver, receiverAt: now, ended: k.ended}
}

// noteSender takes the only live connection with the member's name, and an instant since which both servers have answered.
func (k *link) noteSender(at clock.Instant, sender process) {
	if sender != k.sender || k.since == 0 {
		k.sender, k.since = sender, at
	}
	k.steady = k.receiver.pid != 0 && at.Sub(k.since) >= steadyAfter
}

func (k *link) lingers(sender process) bool {
	return slices.ContainsFunc(k.ended, func(e endedSender) bool { return e.process == sender })
}
