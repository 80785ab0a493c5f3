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
func (r *run) restore(ctx context.Context) (err error) {
	if r.restored == nil {
		if r.restored, err = r.adoptPrimary(ctx); err != nil {
			return err
		}
	}
	s := r.restored
	snapshot := s.data + ".snapshot"
	if out, err := s.command("pg_basebackup", "-d", s.DSN, "-D", snapshot, "-c", "fast", "--no-sync").CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	time.Sleep(4 * time.Second)
	s.crash()
	if err := errors.Join(os.RemoveAll(s.data), os.Rename(snapshot, s.data), s.start(filepath.Join(r.dir, s.Name+".log"))); err != nil {
		return err
	}
	for execute(ctx, s.Member) != nil && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	return ctx.Err()
}

func (r *run) adoptPrimary(ctx context.Context) (*server, error) {
	c, err := r.cluster()
	if err != nil {
		return nil, err
	}
	conn, err := r.connectPrimary(ctx)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	s := &server{Member: c.Shards[0].Members[0]}
	err = conn.QueryRow(ctx, "SELECT current_setting('data_directory'), setting FROM pg_config WHERE name = 'BINDIR'").Scan(&s.data, &s.programs)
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
