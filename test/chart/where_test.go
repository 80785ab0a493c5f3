package chart

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
)

const lookUp = "config:\n  tables:\n  - trips\n  - name: live\n    relation: trips\n    key: [rider]\n    where: "

func TestANegationInTheValuesIsNotRenderedAsItsOpposite(t *testing.T) {
	t.Parallel()
	for _, where := range []string{"\n      status: != cancelled", "{status: [! cancelled]}", "!not {status: cancelled}"} {
		if out, err := helm(t, []string{"template", "freshet", chart}, required, lookUp+where); err == nil || !strings.Contains(out, "where of table live") {
			t.Errorf("%s got no refusal:\n%s", where, out)
		}
	}
}

func TestTheNodesReadAWhereAsItWasWritten(t *testing.T) {
	t.Parallel()
	load := func(where string) (config.Spec, error) {
		path := filepath.Join(t.TempDir(), "freshet.yaml")
		check(t, os.WriteFile(path, []byte(render(t, lookUp+where).file.Data["freshet.yaml"]), 0o600))
		return config.LoadSpec(path)
	}
	if _, err := load("'{status: != cancelled}'"); err == nil || !strings.Contains(err.Error(), "begins with !") {
		t.Errorf("a negation got %v", err)
	}
	want := config.Where{"status": {Values: []string{"no", "not null"}}, "gone": {Null: true}}
	for _, where := range []string{`'{status: [no, "not null"], gone: null}'`, "|\n      status: [no, 'not null']\n      gone: null\n  - fares"} {
		spec, err := load(where)
		if check(t, err); !reflect.DeepEqual(spec.Tables[1].Where, want) {
			t.Errorf("%s was read as %v", where, spec.Tables[1].Where)
		}
	}
}
