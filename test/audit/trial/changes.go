package trial

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
)

// duringMove moves buckets back to shard 0, and strikes that shard once their rows are there. An open
// transaction on shard 1, which must not have failed over, keeps the mover from going on meanwhile.
func (r *run) duringMove(ctx context.Context, step string) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	conn, err := pgx.Connect(ctx, c.Shards[1].Members[0].DSN)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, "BEGIN; SELECT pg_current_xact_id()"); err != nil {
		return err
	}
	// crashAhead discards what is written in the 4 s after it begins.
	beforeMove, beforeStep := 2*time.Second, time.Duration(0)
	if step == crashBackend {
		beforeMove, beforeStep = beforeStep, beforeMove
	}
	moved := make(chan error, 1)
	time.AfterFunc(beforeMove, func() { moved <- r.do(ctx, string(dataFaults[2])) })
	time.Sleep(beforeStep)
	return errors.Join(r.do(ctx, step), conn.Close(ctx), <-moved)
}

// changeMembers makes each change as soon as the last is accepted. Shard 0 must not have failed over.
func (r *run) changeMembers(ctx context.Context) error {
	var errs []error
	for _, mark := range []string{"out 0 s0m1", "in 0 s0m1", "out 0 s0m2", "out 0 s0m1", "in 0 s0m2", "in 0 s0m1"} {
		errs = append(errs, r.freshet(ctx, strings.Fields("member "+mark)...))
	}
	whole, err := os.ReadFile(filepath.Join(r.dir, "node0.yaml"))
	if err != nil {
		return err
	}
	without := func(member string) []byte {
		return regexp.MustCompile(`.*name: `+member+`,.*\n`).ReplaceAll(whole, nil)
	}
	for _, file := range [][]byte{without("s0m1"), whole, without("s0m2"), without("s0m1"), whole} {
		errs = append(errs, r.reload(ctx, file))
	}
	return errors.Join(errs...)
}

// reload gives node 0 a file, and waits until its log has the outcome.
func (r *run) reload(ctx context.Context, file []byte) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	outcomes := func() (taken, refused int) {
		log, _ := os.ReadFile(filepath.Join(r.dir, "node0.log")) // Without it, the wait below fails.
		return strings.Count(string(log), "reloaded the configuration"), strings.Count(string(log), "was not reloaded")
	}
	takenBefore, refusedBefore := outcomes()
	if err := os.WriteFile(filepath.Join(r.dir, "node0.yaml"), file, 0o644); err != nil {
		return err
	}
	if c.Nodes[0].PID == 0 {
		return errors.New("node 0 is down")
	}
	if err := syscall.Kill(c.Nodes[0].PID, syscall.SIGHUP); err != nil {
		return err
	}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		if taken, refused := outcomes(); taken > takenBefore {
			return nil
		} else if refused > refusedBefore {
			return errors.New("a reload was refused")
		}
	}
	return ctx.Err()
}
