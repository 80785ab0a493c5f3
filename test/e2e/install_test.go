package e2e

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// doesTheMainJob has a program, far from the checkout, cache a row and follow its changes.
func doesTheMainJob(t *testing.T, program string) {
	c := newTier(t)
	up := exec.Command(program, "sandbox", "up", "--dir", "box", "--shards", "1", "--nodes", "2")
	up.Dir = c.dir
	box := c.spawn("sandbox", up)
	var info sandbox.Info
	eventually(t, func() (err error) {
		if !box.Alive() {
			t.Fatal(box.Err())
		}
		info, err = sandbox.ReadInfo(filepath.Join(c.dir, "box"))
		return err
	})
	for _, n := range info.Nodes {
		c.nodes = append(c.nodes, &node{Process: box, name: n.Name, addr: n.Addr, http: n.HTTP})
	}
	c.client = c.connect()
	primary, err := info.PrimaryFor(42)
	check(t, err)

	c.warm("trips:42")
	session := c.client.NewSession()
	check(t, commit(t.Context(), pgtest.Connect(t, primary), session, "INSERT INTO trips VALUES (42, 'riding', '', 1)", "trips:42"))
	const row = `{"id":42,"status":"riding","body":"","rev":1}`
	c.reads(session.Get, "trips:42", row)
	c.follows("trips:42", row)
	box.Stop(syscall.SIGTERM, patience)
	check(t, box.Err())
}

func TestGoInstallFromAGitURLDoesTheMainJob(t *testing.T) {
	t.Parallel()
	repository, err := filepath.Abs(checkout)
	check(t, err)
	if _, err := os.Stat(filepath.Join(repository, ".git")); err != nil {
		t.Skip("this source tree is not a git checkout")
	}
	binary(t) // puts the dependencies in the module cache
	head := strings.TrimSpace(output(t, exec.Command("git", "-C", repository, "rev-parse", "HEAD")))
	modules := strings.TrimSpace(output(t, exec.Command("go", "env", "GOMODCACHE")))

	// The last commit comes through git, and its dependencies from the module cache: no network.
	dir := t.TempDir()
	install := exec.Command("go", "install", "-modcacherw", "-trimpath", "github.com/freshet/freshet/cmd/freshet@"+head)
	install.Dir = dir
	install.Env = append(os.Environ(), "GOBIN="+dir, "GOMODCACHE="+filepath.Join(dir, "modules"), "CGO_ENABLED=0",
		"GOPROXY=file://"+modules+"/cache/download", "GONOPROXY=github.com/freshet", "GOSUMDB=off",
		"GIT_ALLOW_PROTOCOL=file", "GIT_CONFIG_COUNT=1",
		"GIT_CONFIG_KEY_0=url.file://"+repository+".insteadOf", "GIT_CONFIG_VALUE_0=https://github.com/freshet/freshet")
	output(t, install)
	doesTheMainJob(t, filepath.Join(dir, "freshet"))
}

func TestReleaseArchiveDoesTheMainJob(t *testing.T) {
	t.Parallel()
	version := "test-" + rand.Text()
	release := strings.Join([]string{"freshet", version, runtime.GOOS, runtime.GOARCH}, "-")
	archive := filepath.Join(checkout, "dist", release+".tar.gz")
	defer os.Remove(archive)
	output(t, exec.Command("make", "-C", checkout, "dist", "VERSION="+version))
	dir := t.TempDir()
	output(t, exec.Command("tar", "-C", dir, "-xzf", archive))

	for _, name := range []string{"LICENSE", "docs/getting-started.md", "deploy/freshet.yaml", "workloads/demo.yaml"} {
		_, err := os.Stat(filepath.Join(dir, release, name))
		check(t, err)
	}
	program := filepath.Join(dir, release, "freshet")
	if got := output(t, exec.Command(program, "version")); !strings.Contains(got, version) {
		t.Errorf("the program calls itself %s", got)
	}
	doesTheMainJob(t, program)
}
