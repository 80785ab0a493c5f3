package setup_test

import (
	"errors"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

func TestAPartitionThatIsDetachedUnseenTakesNoWriteInAReleasedBucket(t *testing.T) {
	t.Parallel()
	m := startWithSchema(t, specOf(2), partitioned)
	release(t, m, "{0}")
	pgtest.Exec(t, m, dropEventTriggers+"; SELECT freshet.publish(); ALTER TABLE trips DETACH PARTITION early")
	var broken error
	if m.Exec(t.Context(), "INSERT INTO early VALUES (0)") == nil {
		broken = errors.New("it took one before freshet.publish()")
	}
	pgtest.Exec(t, m, "SELECT freshet.publish()")
	expectError(t, m, "INSERT INTO early VALUES (8)", "FR003")
	knownbug.Expect(t, "unseen-detach", broken)
}
