package trial

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
)

var errRefused = errors.New("a reload was refused")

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
			return errRefused
		}
	}
	return ctx.Err()
}

// leaveAllOut tries to leave shard 0 with no member in service: by files, and by two marks at once on
// different nodes. The shard must not have failed over.
func (r *run) leaveAllOut(ctx context.Context) error {
	whole, err := os.ReadFile(filepath.Join(r.dir, "node0.yaml"))
	if err != nil {
		return err
	}
	mark := func(node int, how, member string) error {
		file := filepath.Join(r.dir, fmt.Sprintf("node%d.yaml", node))
		return exec.CommandContext(ctx, r.binary, "member", how, "0", member, "--config", file).Run()
	}
	errs := []error{mark(0, "out", "s0m1"), mark(1, "out", "s0m2")}
	for _, file := range [][]byte{
		regexp.MustCompile(`.*name: s0m0,.*\n`).ReplaceAll(whole, nil),
		bytes.Replace(whole, []byte("name: s0m0,"), []byte("name: s0m0, out: true,"), 1),
	} {
		if err := r.reload(ctx, file); !errors.Is(err, errRefused) {
			errs = append(errs, errors.Join(errors.New("a file that leaves every member out was not refused"), err))
		}
	}
	errs = append(errs, r.reload(ctx, whole), mark(2, "in", "s0m2"))
	for range 3 {
		time.Sleep(5 * time.Second) // for the last change to settle
		other := make(chan error)
		go func() { other <- mark(3, "out", "s0m2") }()
		if one, two := mark(2, "out", "s0m0"), <-other; (one == nil) == (two == nil) {
			errs = append(errs, errors.Join(errors.New("not exactly one of the last two members was marked out"), one, two))
		}
		errs = append(errs, mark(2, "in", "s0m0"), mark(3, "in", "s0m2"))
	}
	return errors.Join(append(errs, mark(0, "in", "s0m1"))...)
}

// refuseStreams takes every slot of one of shard 0's replicas for 12 s. By then both keepers must
// stream from the other members.
func (r *run) refuseStreams(ctx context.Context, member int) error {
	c, err := r.cluster()
	if err != nil {
		return err
	}
	const streams = "FROM pg_stat_replication WHERE application_name LIKE 'freshet:%:stream' AND state <> 'startup'"
	var conns []*pgx.Conn
	for _, m := range c.Shards[0].Members {
		conn, err := pgx.Connect(ctx, m.DSN)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		conns = append(conns, conn)
	}
	for end := time.Now().Add(12 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		// It fails if a keeper wins the last slot. The session then loses its own, and begins again.
		_, _ = conns[member].Exec(ctx, `SELECT pg_create_physical_replication_slot('audit_' || md5(random()::text), false, true)
			WHERE (SELECT count(*) FROM pg_replication_slots) < current_setting('max_replication_slots')::int;
			SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots WHERE slot_type = 'logical'`)
	}
	var elsewhere int
	for _, conn := range slices.Delete(conns, member, member+1) {
		var n int
		err = errors.Join(err, conn.QueryRow(ctx, "SELECT count(*) "+streams).Scan(&n))
		elsewhere += n
	}
	if err == nil && elsewhere < 2 {
		return fmt.Errorf("the other members have %d streams", elsewhere)
	}
	return err
}
