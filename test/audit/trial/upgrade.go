package trial

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/freshet/freshet/test/audit/history"
	"github.com/freshet/freshet/test/audit/record"
)

// Upgrade returns a trial that starts with an earlier program and follows CHANGELOG.md to the one
// under audit, with far more misses than the origin limit allows. Pauses pass the guards' work to
// and fro while both programs run.
func Upgrade(seed uint64, earlier string) Trial {
	load := record.DefaultLoad
	load.Seed, load.Keys, load.HotKeys = seed, 4000, 1500
	steps := []Step{install}
	for node := range nodes {
		steps = append(steps, Step(fmt.Sprintf("{do: node_restart, node: %d}", node)))
		if node < nodes-1 {
			steps = append(steps, Step(fmt.Sprintf("{do: node_pause, node: %d, for_s: $LONG}", node+1)),
				Step(fmt.Sprintf("{do: node_pause, node: %d, for_s: $LONG}", node)))
		}
	}
	return Trial{
		Name: "upgrade", Earlier: earlier, Flags: []string{"--cache-mb", "4"}, Load: load,
		Header: history.Header{Quorum: true, OriginLimit: 200},
		Lanes:  [][]Step{append(steps, setUpAgain, failovers[0])},
	}
}

// install puts a program where the sandbox starts its nodes from.
func (r *run) install(program string) error {
	code, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile(r.binary+".next", code, 0o755), os.Rename(r.binary+".next", r.binary))
}

func (r *run) setUpAgain(ctx context.Context) error {
	for shard := range shards {
		sql, err := exec.CommandContext(ctx, r.binary, "setup", "--config", filepath.Join(r.dir, "node0.yaml"), "--shard", fmt.Sprint(shard)).Output()
		if err != nil {
			return err
		}
		if err := r.recorder.Exec(ctx, shard, string(sql)); err != nil {
			return err
		}
		time.Sleep(3 * time.Second)
	}
	return nil
}
