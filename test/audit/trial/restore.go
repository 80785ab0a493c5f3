package trial

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/test/audit/record"
)

// server is a member that a trial runs in the sandbox's place.
type server struct {
	record.Member
	programs, data string
	owner          *syscall.Credential
}

// restore copies shard 0's primary, lets it run on, crashes it, and starts it from the copy, which
// stays on its timeline. The shard must never have failed over.
func (r *run) restore(ctx context.Context) error {
	s, err := r.snapshot(ctx, 0)
	if err != nil {
		return err
	}
	time.Sleep(4 * time.Second)
	err = s.rollBack(ctx, r.dir)
	time.Sleep(3 * time.Second)
	return err
}

// undoFailover fails shard 0 over by hand while its primary is frozen, and lets the successor and the
// last replica acknowledge writes. Both then go back to before that, and the old primary wakes.
// The shard must never have failed over.
func (r *run) undoFailover(ctx context.Context) error {
	promoted, err := r.snapshot(ctx, 1)
	if err != nil {
		return err
	}
	last, err := r.snapshot(ctx, 2)
	if err != nil {
		return err
	}
	var pause errgroup.Group
	pause.Go(func() error { return r.fault(ctx, "{do: primary_pause, shard: 0, for_s: 9}") })
	time.Sleep(2 * time.Second)

	const receivedSQL = "SELECT (pg_last_wal_receive_lsn() - '0/0')::bigint"
	var ours, theirs int64
	err = errors.Join(query(ctx, promoted.Member, receivedSQL, &ours), query(ctx, last.Member, receivedSQL, &theirs))
	if theirs > ours {
		promoted, last = last, promoted
	}
	err = errors.Join(err, execute(ctx, promoted.Member, "SELECT pg_promote()"), execute(ctx, last.Member, "ALTER SYSTEM SET primary_slot_name = ''",
		fmt.Sprintf("ALTER SYSTEM SET primary_conninfo = '%s&application_name=%s'", promoted.DSN, last.Name), "SELECT pg_reload_conf()"))
	time.Sleep(5 * time.Second)
	err = errors.Join(err, promoted.rollBack(ctx, r.dir), last.rollBack(ctx, r.dir))
	r.recorder.ForgetTimeline(0)
	err = errors.Join(err, pause.Wait())
	time.Sleep(8 * time.Second)
	return err
}

// snapshot copies a member of shard 0, which the trial runs from then on.
func (r *run) snapshot(ctx context.Context, member int) (s *server, err error) {
	if r.adopted[member] == nil {
		c, err := r.cluster()
		if err != nil {
			return nil, err
		}
		if r.adopted[member], err = adopt(ctx, c.Shards[0].Members[member]); err != nil {
			return nil, err
		}
	}
	s = r.adopted[member]
	if out, err := s.command("pg_basebackup", "-d", s.DSN, "-D", s.data+".snapshot", "-c", "fast", "--no-sync").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("%w: %s", err, out)
	}
	return s, nil
}

// rollBack crashes the server, starts it from its snapshot, and waits until it answers.
func (s *server) rollBack(ctx context.Context, logDir string) error {
	s.crash()
	if err := errors.Join(os.RemoveAll(s.data), os.Rename(s.data+".snapshot", s.data), s.start(filepath.Join(logDir, s.Name+".log"))); err != nil {
		return err
	}
	for execute(ctx, s.Member) != nil && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return ctx.Err()
}

func adopt(ctx context.Context, m record.Member) (*server, error) {
	s := &server{Member: m}
	err := query(ctx, m, "SELECT current_setting('data_directory'), setting FROM pg_config WHERE name = 'BINDIR'", &s.data, &s.programs)
	if err != nil {
		return nil, err
	}
	var dir syscall.Stat_t
	if os.Geteuid() == 0 {
		err = syscall.Stat(s.data, &dir)
		s.owner = &syscall.Credential{Uid: dir.Uid, Gid: dir.Gid}
	}
	return s, err
}

func (s *server) command(program string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(s.programs, program), args...)
	cmd.Dir, cmd.Env, cmd.SysProcAttr = "/", []string{"TZ=UTC"}, &syscall.SysProcAttr{Credential: s.owner}
	return cmd
}

func (s *server) start(logPath string) error {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := s.command("postgres", "-D", s.data)
	cmd.Stderr = log
	if err := cmd.Start(); err != nil {
		return err
	}
	s.PID = cmd.Process.Pid
	go cmd.Wait() //nolint:errcheck // Its log says why it ended.
	return nil
}

// crash returns once the server has gone. It does nothing if there is none.
func (s *server) crash() {
	if s == nil || s.command("pg_ctl", "stop", "-m", "immediate", "-D", s.data).Run() != nil {
		return
	}
	for syscall.Kill(s.PID, 0) == nil {
		time.Sleep(10 * time.Millisecond)
	}
}
