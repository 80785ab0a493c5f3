package clients

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestAClientThatIsIdleWhileANodeStopsFailsNoRead(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "J210", knownbug.Provoke(t, func(t *testing.T) error {
		s := startSandbox(t, 4, "2")
		readAll := func(c client) error {
			for id := 1; id <= trips; id++ {
				if err := readTrip(t, c, id); err != nil {
					return err
				}
			}
			return nil
		}
		// A client may fetch a new map before its retries are used up, so it takes many to be sure of a failure.
		idle := make([]client, 40)
		for i := range idle {
			idle[i] = goRedis(t, defaults, s.addrs)
			eventually(t, func() error { return readAll(idle[i]) })
		}
		if err := syscall.Kill(s.pids[0], syscall.SIGTERM); err != nil {
			t.Fatal(err)
		}
		eventually(t, func() error {
			if syscall.Kill(s.pids[0], 0) == nil {
				return errors.New("the node still runs")
			}
			return nil
		})
		for _, c := range idle {
			if err := readAll(c); errors.As(err, new(*net.OpError)) {
				return err
			} else if err != nil {
				t.Fatal(err)
			}
		}
		return nil
	}))
}
