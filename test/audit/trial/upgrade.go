package trial

import (
	"bytes"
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
// under audit, with far more misses than the origin limit allows. Sessions keep their tokens throughout.
func Upgrade(seed uint64, earlier string) Trial {
	load := record.DefaultLoad
	load.Seed, load.Keys, load.HotKeys, load.Released = seed, 4000, 1500, true
	steps := []Step{dataFaults[0], install, restartUnguarded, nodeFaults[3], addInterlock, failovers[0]}
	return Trial{
		Name: "upgrade", Earlier: earlier, Flags: []string{"--cache-mb", "4"}, Load: load,
		Header: history.Header{Quorum: true, OriginLimit: 200},
		Lanes:  [][]Step{steps},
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

const interlockOff = "interlock: off\n"

// addInterlock takes that line out of the nodes' files, sets each shard up from one of them, and then reloads it.
func (r *run) addInterlock(ctx context.Context) error {
	if err := r.editFiles(func(file []byte) []byte { return bytes.TrimSuffix(file, []byte(interlockOff)) }); err != nil {
		return err
	}
	for shard := range shards {
		if err := r.setUp(ctx, shard); err != nil {
			return err
		}
		time.Sleep(3 * time.Second)
	}
	file, err := os.ReadFile(filepath.Join(r.dir, "node0.yaml"))
	if err != nil {
		return err
	}
	return r.reload(ctx, file)
}

func (r *run) setUp(ctx context.Context, shard int) error {
	sql, err := exec.CommandContext(ctx, r.binary, "setup", "--config", filepath.Join(r.dir, "node0.yaml"), "--shard", fmt.Sprint(shard)).Output()
	if err != nil {
		return err
	}
	return r.recorder.Exec(ctx, shard, string(sql))
}
