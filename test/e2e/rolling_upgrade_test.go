package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/bintest"
)

// nextRelease is what makes this source into that of a later release, together with testdata/next_release.go.
// The new fields come first in their structs, so that all the others move.
var nextRelease = []struct{ dir, old, next string }{
	{"protocol", "type Message struct {", "type Message struct {\nNextHint string `codec:\"ignorable\"`\nNextMessage *Uses"},
	{"model/origin", "type Change struct {", "type Change struct {\nNextDraft bool"},
	{"cluster/peer", "\tFormat = ", "\tFormat = 1 + "},
	{"node", "n.mesh.Send(to, message)", "n.sendAsNextRelease(to, message)"},
	{"node", "if n.accept(now, from, &batch[i])", "if !onlyForNextRelease(&batch[i]) && n.accept(now, from, &batch[i])"},
}

func buildNextRelease(t *testing.T) string {
	root, err := filepath.Abs(checkout)
	check(t, err)
	replaced := map[string]string{filepath.Join(root, "internal/node/next_release.go"): filepath.Join(root, "test/e2e/testdata/next_release.go")}
	source := func(path string) string {
		if edited := replaced[path]; edited != "" {
			path = edited
		}
		text, err := os.ReadFile(path)
		check(t, err)
		return string(text)
	}
	for _, edit := range nextRelease {
		files, err := filepath.Glob(filepath.Join(root, "internal", edit.dir, "*.go"))
		check(t, err)
		files = slices.DeleteFunc(files, func(path string) bool { return !strings.Contains(source(path), edit.old) })
		check(t, complain(len(files) == 1, "%q must be in one file of internal/%s, and is in %q; update nextRelease", edit.old, edit.dir, files))
		edited := filepath.Join(t.TempDir(), "edited.go")
		check(t, os.WriteFile(edited, []byte(strings.Replace(source(files[0]), edit.old, edit.next, 1)), 0o600))
		replaced[files[0]] = edited
	}
	overlay, err := json.Marshal(struct{ Replace map[string]string }{replaced})
	check(t, err)
	next := &bintest.Binary{Overlay: filepath.Join(t.TempDir(), "overlay.json")}
	check(t, os.WriteFile(next.Overlay, overlay, 0o600))
	t.Cleanup(next.Remove)
	return next.Path(t)
}

// The steps are those of docs/operations.md.
func TestTheNextReleaseIsRolledOutAndBackWithNoRefusedRead(t *testing.T) {
	t.Parallel()
	next, l := buildNextRelease(t), quorum
	l.nodes = 3
	c := deploy(t, l)
	var err error
	// A machine that is short of CPU may make a read slow, which is no refusal.
	c.client, err = freshet.Connect(t.Context(), freshet.Options{Addrs: []string{c.nodes[0].addr, c.nodes[1].addr}, Timeout: 5 * bound})
	check(t, err)
	t.Cleanup(c.client.Close)
	traffic := c.startLoad(c.toPrimary)
	refusedBefore := traffic.refusedReads.Load()

	for _, program := range []string{next, binary(t)} {
		for _, n := range c.nodes {
			check(t, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
			n.Process = c.spawn(n.name, exec.Command(program, "node", "--config", n.file))
			eventually(t, n.ready)
			traffic.flows()
		}
	}

	if refused := traffic.refusedReads.Load() - refusedBefore; refused > 0 {
		t.Errorf("%d reads were refused, the last with: %v", refused, *traffic.lastRefusal.Load())
	}
	log, err := os.ReadFile(filepath.Join(c.dir, c.nodes[2].name+".log"))
	check(t, err)
	check(t, complain(strings.Contains(string(log), "unknown field .Next"), "the last node to be upgraded reported no message that it could not understand"))
}
