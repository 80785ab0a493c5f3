// Package released gives tests the programs and files of earlier releases, from the repository's history.
//
// CHANGELOG.md maps each release to its commit. A test that needs one is skipped in a clone that lacks the commit.
package released

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Release is a release's number.
type Release string

// The releases whose stored data must still open, by the format of their set-up.
const (
	Format2 Release = "0.2"
	Format3 Release = "0.3"
	Format4 Release = "0.4"
	Format5 Release = "0.5"
	Format6 Release = "0.6"
	// Last is the release before today's.
	Last = Format6
)

// All lists them, oldest first.
var All = []Release{Format2, Format3, Format4, Format5, Format6}

// Beside lists those whose nodes run beside today's.
var Beside = []Release{Format5, Format6}

// SetUpFormat returns the format of the release's set-up.
func (r Release) SetUpFormat() int {
	return 2 + slices.Index(All, r)
}

// building keeps the tests of one process from building the same program side by side.
var building sync.Mutex

// Program returns the path of the release's freshet command. It is built once, and kept in the user's cache directory.
func (r Release) Program(t testing.TB) string {
	t.Helper()
	commit := r.commit(t)
	cache, err := os.UserCacheDir()
	must(t, err)
	program := filepath.Join(cache, "freshet", "releases", commit, "freshet")

	building.Lock()
	defer building.Unlock()
	if _, err := os.Stat(program); err == nil {
		return program
	}
	must(t, os.MkdirAll(filepath.Dir(program), 0o755))
	source, err := os.MkdirTemp(filepath.Dir(program), "source-")
	must(t, err)
	defer os.RemoveAll(source)
	r.unpack(t, source)
	built := filepath.Join(source, "built")
	output(t, "go", "build", "-C", source, "-trimpath", "-buildvcs=false", "-o", built, "./cmd/freshet")
	must(t, os.Rename(built, program)) // so that another process sees all of it or none
	return program
}

// Source returns a temporary directory with the release's files under some paths, which start at the repository's root.
func (r Release) Source(t testing.TB, paths ...string) string {
	t.Helper()
	dir := t.TempDir()
	r.unpack(t, dir, paths...)
	return dir
}

func (r Release) unpack(t testing.TB, into string, paths ...string) {
	t.Helper()
	archive := filepath.Join(into, "source.tar")
	output(t, "git", append([]string{"-C", root(t), "archive", "--output", archive, r.commit(t)}, paths...)...)
	output(t, "tar", "-x", "-f", archive, "-C", into)
}

// File returns the release's version of a file, whose path starts at the repository's root.
func (r Release) File(t testing.TB, path string) string {
	t.Helper()
	return output(t, "git", "show", r.commit(t)+":"+path)
}

// tripsInFourBuckets is a node's file that every release accepts.
const tripsInFourBuckets = `
tables: [trips]
routing: {by: modulo, buckets: 4}
shards:
  - members: [{name: s0m0, url: "postgres://freshet@127.0.0.1:1/postgres"}]
  - members: [{name: s1m0, url: "postgres://freshet@127.0.0.1:2/postgres"}]
`

// SetUp returns the release's set-up SQL for shard 0 or 1 of a store that caches table trips in four buckets, by modulo.
func (r Release) SetUp(t testing.TB, shard int) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "freshet.yaml")
	must(t, os.WriteFile(file, []byte(tripsInFourBuckets), 0o600))
	return output(t, r.Program(t), "setup", "--config", file, "--shard", fmt.Sprint(shard))
}

func (r Release) commit(t testing.TB) string {
	t.Helper()
	changelog, err := os.ReadFile(filepath.Join(root(t), "CHANGELOG.md"))
	must(t, err)
	row := regexp.MustCompile(`(?m)^\| ` + regexp.QuoteMeta(string(r)) + ` \| ([0-9a-f]{7,40}) \|`).FindSubmatch(changelog)
	if row == nil {
		t.Fatalf("CHANGELOG.md gives no commit for release %s", r)
	}
	commit := string(row[1])
	if err := exec.Command("git", "cat-file", "-e", commit).Run(); err != nil {
		t.Skipf("this test needs the source of release %s, from a full clone: %v", r, err)
	}
	return commit
}

// root returns the directory of the library's module, which is the repository's root.
func root(t testing.TB) string {
	t.Helper()
	return strings.TrimSpace(output(t, "go", "list", "-m", "-f", "{{.Dir}}", "github.com/freshet/freshet"))
}

func output(t testing.TB, program string, args ...string) string {
	t.Helper()
	var complaint strings.Builder
	cmd := exec.Command(program, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v: %s", cmd, err, &complaint)
	}
	return string(out)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
