package node

import (
	"testing"

	"github.com/freshet/freshet/internal/cluster/codec"
	"github.com/freshet/freshet/internal/cluster/peer"
	"github.com/freshet/freshet/internal/protocol"
)

// Nodes whose messages differ refuse each other, and operators go by the number to know whether they can roll.
func TestTheProtocolsNumberFollowsItsMessages(t *testing.T) {
	const format, schema uint64 = 4, 7102189627111964908
	if got := codec.New[protocol.Message]().Schema; peer.Format != format || got != schema {
		t.Errorf("format %d has schema %d; when a message changes, raise peer.Format, and put both here", peer.Format, got)
	}
}
