package goclient_test

import (
	"context"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache"
)

func TestTheNodeKnowsWhichReadsAreInTheBackground(t *testing.T) {
	c := newCluster(t, 1)
	c.nodes[0].behave(func(read *cache.Read, answer *cache.Answer) bool {
		answer.Row = []byte("ordinary")
		if read.Waiting > 0 {
			answer.Row = []byte("background")
		}
		return true
	})
	client := c.connect(freshet.Options{})
	derived, cancel := context.WithCancel(freshet.Background(t.Context()))
	defer cancel()
	// Both reads of a round leave in one turn, where they would share a get if they were alike.
	for range 100 {
		rows := make(chan [2]string, 2)
		for want, ctx := range map[string]context.Context{"background": derived, "ordinary": t.Context()} {
			client.GetAsync(ctx, "t:1", func(row freshet.Row, _ error) { rows <- [2]string{string(row), want} })
		}
		for range 2 {
			if row := <-rows; row[0] != row[1] {
				t.Fatalf("the node took a read for %q, and not %q", row[0], row[1])
			}
		}
	}
}
