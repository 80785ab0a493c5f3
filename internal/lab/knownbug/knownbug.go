// Package knownbug marks a test as expected to fail, for a bug that the README lists as a known issue.
package knownbug

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// ID is a bug's name in the README and in journal/bugs.
type ID string

// Expect ends a test that has run a bug's trigger. broken describes the promise that was broken, or is nil.
//
// A bug that shows skips the test, or fails it if FRESHET_KNOWN_BUGS=fail. One that does not show
// passes, since some triggers are races. Either way the README must list the bug.
func Expect(t testing.TB, id ID, broken error) {
	t.Helper()
	_, issues, _ := strings.Cut(readme(t), "## Known issues")
	switch {
	case !regexp.MustCompile(`\b` + regexp.QuoteMeta(string(id)) + `\b`).MatchString(issues):
		t.Fatalf("the README's known issues do not list %s", id)
	case broken == nil:
		t.Logf("known bug %s did not show; if it is fixed, make this an ordinary test", id)
	case os.Getenv("FRESHET_KNOWN_BUGS") == "fail":
		t.Fatalf("known bug %s: %v", id, broken)
	default:
		t.Skipf("expected failure, known bug %s: %v", id, broken)
	}
}

// readme reads the README of the repository in which the test runs.
func readme(t testing.TB) string {
	t.Helper()
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, missing := os.Stat(filepath.Join(dir, "CHANGELOG.md")); missing == nil {
			var text []byte
			if text, err = os.ReadFile(filepath.Join(dir, "README.md")); err == nil {
				return string(text)
			}
		}
	}
	t.Fatalf("cannot read the README: %v", err)
	return ""
}
