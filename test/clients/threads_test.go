package clients

import (
	"errors"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// loseOnlySeed returns a wrong answer or a hang that threads of redis-py met. The way is as threads.py spells it.
func loseOnlySeed(t *testing.T, addr string, pid int, way ...string) error {
	args := append(append([]string{"threads.py"}, way...), addr, fmt.Sprint(pid), fmt.Sprint(trips))
	if trouble := run(t, "python3", args...); trouble != "" {
		return errors.New(trouble)
	}
	return nil
}

func TestThreadsOfRedisPyGetTheirOwnRowsAndEndInTheManualsSafeWays(t *testing.T) {
	t.Parallel()
	for _, way := range [][]string{{"shared", "get_many"}, {"own", "mget_nonatomic"}} {
		t.Run(way[1], func(t *testing.T) {
			t.Parallel()
			s := startSandbox(t, 4, "2")
			if err := loseOnlySeed(t, s.addrs[0], s.pids[0], way...); err != nil {
				t.Error(err)
			}
		})
	}
}

// No Freshet runs here, which shows that the defect is redis-py's.
func TestThreadsOfRedisPyCanShareAPipelineToValkey(t *testing.T) {
	t.Parallel()
	knownbug.Assumed(t, "N609", knownbug.Provoke(t, func(t *testing.T) error {
		addr, pid := startValkeyCluster(t, 4)
		return loseOnlySeed(t, addr, pid, "shared", "mget_nonatomic")
	}))
}
