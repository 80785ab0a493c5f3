package clients

import (
	"errors"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// loseOnlySeed returns a wrong answer that threads of redis-py got, which read many keys by some command.
func loseOnlySeed(t *testing.T, command string) error {
	s := startSandbox(t, 4, "2")
	if wrong := run(t, "python3", "threads.py", command, s.addrs[0], fmt.Sprint(s.pids[0]), fmt.Sprint(trips)); wrong != "" {
		return errors.New(wrong)
	}
	return nil
}

func TestThreadsOfRedisPyGetTheirOwnRowsByGetMany(t *testing.T) {
	t.Parallel()
	if err := loseOnlySeed(t, "get_many"); err != nil {
		t.Error(err)
	}
}

func TestThreadsOfRedisPyGetTheirOwnRowsByAPipeline(t *testing.T) {
	t.Parallel()
	knownbug.Assumed(t, "N609", knownbug.Provoke(t, func(t *testing.T) error {
		return loseOnlySeed(t, "mget_nonatomic")
	}))
}
