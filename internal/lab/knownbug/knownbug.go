// Package knownbug marks a test as expected to fail, for a known issue or for a broken assumption.
package knownbug

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// ID is a bug's name in journal/bugs.
type ID string

func (id ID) journal() string { return "journal/bugs/" + string(id) + ".md" }

// Expect ends a test that has run a bug's trigger. broken describes the promise that was broken, or is nil.
//
// A bug that shows skips the test, or fails it if FRESHET_KNOWN_BUGS=fail. One that does not show fails it, since
// either the bug is fixed or the trigger is dead. The known issues must list the bug. Any other breach is the caller's to report.
func Expect(t testing.TB, id ID, broken error) {
	t.Helper()
	mustBeListed(t, id)
	end(t, id, broken)
}

// Rare ends a test that has tried many histories, of which a few show a bug by chance. It reports how many
// did, and fails if those are more than the limit. The known issues must list the bug.
func Rare(t testing.TB, id ID, shown []error, tries, limit int) {
	t.Helper()
	mustBeListed(t, id)
	t.Logf("known bug %s showed in %d of %d tries, and may in %d", id, len(shown), tries, limit)
	if len(shown) > limit {
		t.Fatalf("known bug %s has become more common:\n%v", id, errors.Join(shown...))
	}
	if len(shown) > 0 {
		end(t, id, shown[0])
	}
}

// Provoke runs a trigger that a stalled machine can spoil, until its bug shows or five tries have missed.
// It returns the last try's result, for Expect or Assumed. A try that fails in any other way ends the test.
// The trigger is a subtest, and must not call Parallel or Skip.
func Provoke(t *testing.T, trigger func(*testing.T) error) (broken error) {
	t.Helper()
	for try := 1; try <= 5 && broken == nil; try++ {
		if !t.Run(fmt.Sprint("try ", try), func(t *testing.T) { broken = trigger(t) }) {
			t.FailNow()
		}
	}
	return broken
}

func mustBeListed(t testing.TB, id ID) {
	t.Helper()
	if !strings.Contains(read(t, "docs/known-issues.md"), id.journal()) {
		t.Fatalf("docs/known-issues.md does not link to %s", id.journal())
	}
}

// Assumed is Expect for a test that breaks one of the manual's assumptions, or shows another project's defect. The journal must say why no fix can exist here.
func Assumed(t testing.TB, id ID, broken error) {
	t.Helper()
	read(t, id.journal())
	end(t, id, broken)
}

func end(t testing.TB, id ID, broken error) {
	t.Helper()
	switch {
	case broken == nil:
		t.Errorf("known bug %s did not show; if it is fixed, make this an ordinary test", id)
	case os.Getenv("FRESHET_KNOWN_BUGS") == "fail":
		t.Fatalf("known bug %s: %v", id, broken)
	default:
		t.Skipf("expected failure, known bug %s: %v", id, broken)
	}
}

// read reads a file of the repository in which the test runs.
func read(t testing.TB, name string) string {
	t.Helper()
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, missing := os.Stat(filepath.Join(dir, "CHANGELOG.md")); missing == nil {
			var text []byte
			if text, err = os.ReadFile(filepath.Join(dir, name)); err == nil {
				return string(text)
			}
		}
	}
	t.Fatalf("cannot read %s: %v", name, err)
	return ""
}
