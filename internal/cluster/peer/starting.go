package peer

import (
	"errors"
	"time"
)

// A node that has yet to join its cluster takes no messages, but it answers greetings. Otherwise:
//
//  1. All nodes are killed, and start again at once. Their liveness keys in etcd have yet to lapse.
//  2. Each greets the others, to learn whether the nodes that seem to run would accept it.
//  3. None answers, since all are starting, so all wait for the keys to lapse.
//
// The answer is a proof like any other, under a role of its own. So only a node with that name and the peer secret can give it.

const (
	// greetingWord, in the first line, asks for that answer. A dialer that does not ask would take it for a wrong secret.
	greetingWord = "greeting"
	startingRole = "starting"
)

// ErrStarting says that a node accepts this one, but has yet to join its cluster, and so serves nothing.
var ErrStarting = errors.New("the node is starting")

// Joined ends what Options.Starting began. Call it once.
func (m *Mesh[M]) Joined() { close(m.joined) }

func (m *Mesh[M]) isStarting() bool {
	select {
	case <-m.joined:
		return false
	default:
		return true
	}
}

// awaitJoining holds a connection for messages for as long as its dialer would wait.
func (m *Mesh[M]) awaitJoining() error {
	if !m.isStarting() {
		return nil
	}
	select {
	case <-m.joined:
		return nil
	case <-m.ctx.Done():
	case <-time.After(silenceLimit):
	}
	return ErrStarting
}
