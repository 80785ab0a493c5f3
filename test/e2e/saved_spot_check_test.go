package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
)

// A node saves a wrong row and stays down. The other node's spot check drops the table, and that node then stops too.
func TestASpotChecksDropReachesTheFileOfANodeThatWasDown(t *testing.T) {
	t.Parallel()
	prepared := prepare(t, layout{nodes: 2}.with(savedSchema, "trips"))
	prepared.shards[0].exec("UPDATE trips SET body = 'genuine'")
	var honest atomic.Bool
	prepared.interceptFills(prepared.shards[0], func(reply []byte) []byte {
		if honest.Load() {
			return reply
		}
		return bytes.ReplaceAll(reply, []byte("genuine"), []byte("planted"))
	})
	c := launchSavers(prepared, 2)
	absent, witness := c.nodes[0], c.nodes[1]
	c.saveAndStop(absent)

	c.awaitFresh()
	for key := range c.truth {
		c.warm(key)
	}
	honest.Store(true)
	eventually(t, func() error {
		log, err := os.ReadFile(filepath.Join(c.dir, witness.name+".log"))
		return complain(bytes.Contains(log, []byte(`why="an entry differed from the store"`)), "no spot check has dropped the table (%v)", err)
	})
	c.stopNode(witness)

	c.startNode(absent)
	c.awaitLoad(absent, 0)
	c.agrees(absent)
}
