package e2e

import (
	"errors"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestALostShardsBucketsAreServedOnceTheyAreSeized(t *testing.T) {
	t.Parallel()
	c := deploy(t, layout{shards: 2, nodes: 2, settings: fourBuckets})
	heir, lost := c.shards[0], c.shards[1]
	session := c.client.NewSession()
	lost.write(session, "UPDATE trips SET rev = 1 WHERE id = 1", "trips:1")
	c.remembers(1, origin.Tenure{Shard: 1, Epoch: 1})
	lost.Primary().Kill()
	c.withholds("trips:1", "")
	heir.exec("SELECT freshet.seize('{1,3}')")
	c.withholds("trips:1", "names the fix")
	heir.exec(c.remedy(0))
	c.follows("trips:1", tripRow(1, 0))

	c.remembers(1, origin.Tenure{Shard: 0, Epoch: 3})
	c.restart(c.nodes[0])
	c.follows("trips:1", tripRow(1, 0))
	c.restartNodes()
	c.follows("trips:1", tripRow(1, 0))

	eventually(t, func() error {
		_, err := session.Get(c.Context(), "trips:1")
		if err == nil {
			t.Fatal("the session got the older row")
		} else if !errors.Is(err, freshet.ErrWriteLost) && !strings.Contains(err.Error(), "start a new session") {
			return err
		}
		knownbug.Expect(t, "TJ6", complain(errors.Is(err, freshet.ErrWriteLost), "got %v", err))
		return nil
	})
}
