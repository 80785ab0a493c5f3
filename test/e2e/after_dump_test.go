package e2e

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/protocol"
)

func TestWritesAfterARestoredDumpAndARestartAreKept(t *testing.T) {
	variants(t, map[string]bool{"by a paused node": true, "by a new node": false}, func(t *testing.T, paused bool) {
		c := prepare(t, solo)
		s := c.shards[0]
		c.etcd = fmt.Sprintf("etcd: {endpoints: ['http://%s']}\n", c.startEtcd())
		c.start(1)
		restore := s.dump()
		loser := c.tokenOf(s.Primary(), 1, 1)
		c.reads(c.resume(loser).Get, "trips:1", tripRow(1, 1))
		if paused {
			c.nodes[0].Pause()
		} else {
			c.awaitAccount(func(r protocol.Remains) bool { return len(r.Notes) > 0 })
			c.stopAllNodes()
		}
		restore()
		c.setUp(s)
		survivors := []string{c.tokenOf(s.Primary(), 2, 1)}
		s.restart(s.Primary())
		survivors = append(survivors, c.tokenOf(s.Primary(), 2, 1))
		if paused {
			c.nodes[0].Resume()
		} else {
			c.launch()
		}
		c.follows("trips:1", tripRow(1, 0))
		c.isToldOnce(loser, "trips:1", tripRow(1, 0))
		for _, token := range survivors {
			c.reads(c.resume(token).Get, "trips:2", tripRow(2, 1))
		}
	})
}
