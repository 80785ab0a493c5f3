// Package pgbin finds a PostgreSQL installation and runs its programs.
//
// PostgreSQL refuses to run as root, so under root its programs run as "nobody". An
// installation counts only if that user can run it; no permission is ever loosened to help.
package pgbin

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
)

// OldestVersion is the first release with logical decoding on replicas.
const OldestVersion = 16

// EnvVar names a directory of PostgreSQL programs that overrides the search.
const EnvVar = "FRESHET_PG_BIN"

// Install is a usable PostgreSQL installation.
type Install struct {
	// Dir holds the programs.
	Dir string
	// Version is the major version.
	Version int

	runAs *syscall.Credential // nil unless this process is root
}

// Find returns the installation that EnvVar names, or else the first usable one among
// Freshet's own, the PATH's and the system's. The answer is remembered.
func Find() (Install, error) { return find() }

var find = sync.OnceValues(func() (Install, error) {
	if dir := os.Getenv(EnvVar); dir != "" {
		install, err := Open(dir)
		if err != nil {
			return Install{}, fmt.Errorf("%s: %w", EnvVar, err)
		}
		return install, nil
	}
	problems := []error{fmt.Errorf("found no PostgreSQL %d or newer; run `make postgres` in Freshet's "+
		"source tree, install it with your package manager, or set %s to its bin directory", OldestVersion, EnvVar)}
	for _, dir := range candidates() {
		install, err := Open(dir)
		if err == nil {
			return install, nil
		}
		problems = append(problems, err)
	}
	return Install{}, errors.Join(problems...)
})

// candidates lists directories that hold a server, best first. The first two patterns are
// where scripts/get-postgres installs, for an ordinary user and for root.
func candidates() []string {
	home, _ := os.UserHomeDir()
	onPath, _ := exec.LookPath("postgres")
	var dirs []string
	for _, pattern := range []string{
		filepath.Join(home, ".cache/freshet/postgresql-*/bin/postgres"),
		"/var/cache/freshet/postgresql-*/bin/postgres",
		onPath,
		"/usr/lib/postgresql/*/bin/postgres",
		"/usr/pgsql-*/bin/postgres",
		"/usr/libexec/postgresql*/postgres",
		"/usr/local/pgsql/bin/postgres",
		"/opt/homebrew/opt/postgresql@*/bin/postgres",
		"/usr/local/opt/postgresql@*/bin/postgres",
	} {
		matches, _ := filepath.Glob(pattern)
		for _, match := range slices.Backward(matches) {
			if server, err := filepath.EvalSymlinks(match); err == nil {
				dirs = append(dirs, filepath.Dir(server))
			}
		}
	}
	return dirs
}

var versionPattern = regexp.MustCompile(`\(PostgreSQL\) (\d+)`)

// Open checks the installation whose programs are in dir.
func Open(dir string) (Install, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return Install{}, err
	}
	install := Install{Dir: dir, runAs: unprivileged()}
	for _, program := range []string{"postgres", "initdb", "pg_basebackup", "pg_rewind"} {
		if _, err := os.Stat(filepath.Join(dir, program)); err != nil {
			return Install{}, fmt.Errorf("%s lacks %s", dir, program)
		}
	}
	out, err := install.Command("postgres", "--version").Output()
	if errors.Is(err, os.ErrPermission) && install.runAs != nil {
		return Install{}, fmt.Errorf("%s is out of reach of the user nobody, who runs PostgreSQL in place of root", dir)
	} else if err != nil {
		return Install{}, fmt.Errorf("run %s/postgres: %w", dir, err)
	}
	if match := versionPattern.FindSubmatch(out); match != nil {
		install.Version, _ = strconv.Atoi(string(match[1]))
	}
	if install.Version < OldestVersion {
		return Install{}, fmt.Errorf("%s holds PostgreSQL %d, which is older than %d", dir, install.Version, OldestVersion)
	}
	return install, nil
}

func unprivileged() *syscall.Credential {
	if os.Geteuid() != 0 {
		return nil
	}
	const conventionalNobody = 65534
	credential := &syscall.Credential{Uid: conventionalNobody, Gid: conventionalNobody}
	if nobody, err := user.Lookup("nobody"); err == nil {
		uid, _ := strconv.Atoi(nobody.Uid)
		gid, _ := strconv.Atoi(nobody.Gid)
		credential.Uid, credential.Gid = uint32(uid), uint32(gid)
	}
	return credential
}

// Command prepares one of the installation's programs. It inherits no PG* variable, so the
// user's own databases are out of its way.
func (i Install) Command(program string, args ...string) *exec.Cmd {
	return i.command(filepath.Join(i.Dir, program), args...)
}

func (i Install) command(path string, args ...string) *exec.Cmd {
	cmd := exec.Command(path, args...)
	cmd.Dir = "/"
	cmd.Env = []string{"LC_ALL=C", "PATH=" + i.Dir + ":/usr/bin:/bin", "LD_LIBRARY_PATH=" + os.Getenv("LD_LIBRARY_PATH")}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: i.runAs}
	return cmd
}

// Own gives a file to the user who runs the programs.
func (i Install) Own(path string) error {
	if i.runAs == nil {
		return nil
	}
	return os.Lchown(path, int(i.runAs.Uid), int(i.runAs.Gid))
}

// CanEnter reports whether the user who runs the programs can reach a directory.
func (i Install) CanEnter(dir string) bool {
	return i.command("/bin/sh", "-c", `cd -- "$1"`, "sh", dir).Run() == nil
}
