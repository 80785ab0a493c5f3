package freshet_test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
)

const module = "github.com/freshet/freshet"

// The lists say what is allowed, so that a new package or dependency of the nodes needs no line here to be kept out.
var (
	clientModules = []string{
		module, "github.com/jackc/pgx/v5", "github.com/jackc/pgpassfile", "github.com/jackc/pgservicefile", "golang.org/x/text",
		"golang.org/x/sys", "github.com/cespare/xxhash/v2", "github.com/dchest/siphash", "github.com/twmb/murmur3",
	}
	// An application's go mod tidy also fetches what the tests of its imports need, and lists that in go.sum.
	testModules = []string{
		"github.com/jackc/puddle/v2", "golang.org/x/net", "golang.org/x/sync",
		"github.com/dustin/go-humanize", "go.yaml.in/yaml/v3", "pgregory.net/rapid",
	}
	clientFolders = []string{"client/", "model/", "edge/wire/", "cache/board/", "cache/mapping/", "cache/memory/", "reactor/rawio/", "reactor/socket/"}
)

func TestAnApplicationGetsNothingThatOnlyNodesOrRigsNeed(t *testing.T) {
	var own []string
	for pkg, from := range dependencies(t, ".", "./freshettest") {
		folder, internal := strings.CutPrefix(pkg+"/", module+"/internal/")
		forClients := slices.ContainsFunc(clientFolders, func(allowed string) bool { return strings.HasPrefix(folder, allowed) })
		if !slices.Contains(clientModules, from) || internal && !forClients {
			t.Errorf("an application would build %s", pkg)
		}
		if from == module {
			own = append(own, pkg)
		}
	}
	for pkg, from := range dependencies(t, append([]string{"-test"}, own...)...) {
		if !slices.Contains(clientModules, from) && !slices.Contains(testModules, from) {
			t.Errorf("an application would fetch %s, since a test imports %s; move that test under test/", from, pkg)
		}
	}
}

// dependencies gives the module of each package that some packages need, but for the standard library.
func dependencies(t *testing.T, args ...string) map[string]string {
	list := exec.Command("go", append([]string{"list", "-deps", "-f", "{{with .Module}}{{.Path}} {{$.ImportPath}}{{end}}"}, args...)...)
	out, err := list.Output()
	if err != nil || len(out) == 0 {
		t.Fatalf("%s: %v", list, err)
	}
	modules := map[string]string{}
	for line := range strings.Lines(string(out)) {
		from, pkg, _ := strings.Cut(strings.TrimSpace(line), " ")
		modules[pkg] = from
	}
	return modules
}
