package clients

import (
	"errors"
	"net"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestAClientThatIsIdleWhileANodeStopsFailsNoRead(t *testing.T) {
	s := startSandbox(t, 4, "2")
	c := goRedis(t, defaults, s.addrs)
	readAll := func() error {
		for id := 1; id <= trips; id++ {
			if err := readTrip(t, c, id); err != nil {
				return err
			}
		}
		return nil
	}
	eventually(t, readAll)
	if err := syscall.Kill(s.pids[0], syscall.SIGTERM); err != nil {
		t.Fatal(err)
	}
	eventually(t, func() error {
		if syscall.Kill(s.pids[0], 0) == nil {
			return errors.New("the node still runs")
		}
		return nil
	})
	err := readAll()
	if err != nil && !errors.As(err, new(*net.OpError)) {
		t.Fatal(err)
	}
	// A slow stop outlasts the client's map, which it then fetches again.
	knownbug.Expect(t, "J210", knownbug.ByChance(err))
}
