package e2e

import (
	"errors"
	"testing"
	"time"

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
	token := session.Token()
	c.remembers(1, origin.Tenure{Shard: 1, Epoch: 1})
	lost.Primary().Kill()
	c.withholds("trips:1", "")
	heir.exec("SELECT freshet.seize('{1,3}', 1), freshet.confirm()")

	// refusal returns a read's error, if it is refused for 5 s on end.
	refusal := func(read reader) error {
		for end := time.Now().Add(5 * time.Second); ; time.Sleep(50 * time.Millisecond) {
			if _, err := read(c.Context(), "trips:1"); !freshet.Retryable(err) {
				return nil
			} else if time.Now().After(end) {
				return err
			}
		}
	}
	whileNodesRun := refusal(c.client.Get)

	c.restartNodes()
	c.follows("trips:1", tripRow(1, 0))
	session, err := c.client.ResumeSession(token)
	check(t, err)
	knownbug.Expect(t, "TJ6", errors.Join(whileNodesRun, refusal(session.Get)))
}
