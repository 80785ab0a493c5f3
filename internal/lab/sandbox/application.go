package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/config/yamlhint"
	"github.com/freshet/freshet/internal/lab/sandbox/pgbin"
	"github.com/freshet/freshet/internal/lab/workload"
)

// Application is a user's own tables, which a sandbox holds in place of Table.
type Application struct {
	// schemaPath is psql's --file. It is "-" if psql could not open the file again, and then gets piped as its input.
	schemaPath string
	piped      []byte
	// settings is the YAML of routing and tables for a node's file, and spec is that as a node reads it.
	settings string
	spec     config.Spec
	// usualRouting says that a row lies on shard id % shards, as a trip does.
	usualRouting bool
}

// LoadApplication checks the two files of a sandbox of so many shards. The first is a script for psql. The second
// is a list of tables, or a node's file, of which only tables and routing count.
func LoadApplication(schemaPath, tablesPath string, shards int) (*Application, error) {
	schema, err := os.ReadFile(schemaPath)
	if err != nil {
		return nil, fmt.Errorf("read the schema: %w", err)
	}
	text, err := os.ReadFile(tablesPath)
	if err != nil {
		return nil, fmt.Errorf("read the tables: %w", err)
	}
	settings, err := parseTableSettings(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", tablesPath, err)
	}
	own, err := yaml.Marshal(settings)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", tablesPath, err)
	}
	app := &Application{schemaPath: schemaPath, settings: string(own), usualRouting: settings.Routing.IsZero()}
	if !opensAgain(schemaPath) {
		app.schemaPath, app.piped = "-", schema
	}
	if app.usualRouting && shards > 1 { // One shard needs no routing, so its keys may be of any type.
		app.settings += usualRouting(shards)
	}
	whole := app.settings + "\nshards:"
	for shard := range max(1, min(shards, mostShards)) {
		whole += fmt.Sprintf("\n  - url: postgres://freshet@127.0.0.1/shard%d", shard)
	}
	file, err := config.Parse(tablesPath, []byte(whole))
	if err != nil {
		return nil, withoutLines(err)
	}
	app.spec = file.Spec
	return app, nil
}

// opensAgain reports whether another process would read the same at a path, as it would not from a pipe or this one's input.
func opensAgain(path string) bool {
	file, err := os.Stat(path)
	input, _ := os.Stdin.Stat() // With no input, no file is the same.
	return err == nil && file.Mode().IsRegular() && !os.SameFile(file, input)
}

type tableSettings struct {
	Routing yaml.Node `yaml:"routing,omitempty"`
	Tables  yaml.Node `yaml:"tables"`
}

func parseTableSettings(text []byte) (settings tableSettings, err error) {
	var document yaml.Node
	if err := yaml.Unmarshal(text, &document); err != nil {
		return settings, yamlhint.Explain(text, err)
	}
	var unknown error
	for _, root := range document.Content {
		if root.Kind == yaml.MappingNode {
			err, unknown = root.Decode(&settings), unknownKey(root)
		}
		if root.Kind == yaml.SequenceNode {
			settings.Tables = *root
		}
	}
	if err == nil && settings.Tables.IsZero() {
		err = errors.New("it names no tables; write them as in a node's file, such as tables: [{name: trips}]")
	}
	return settings, cmp.Or(err, unknown)
}

// unknownKey finds what may be a misspelled routing among the settings that are passed over.
func unknownKey(file *yaml.Node) error {
	for pair := range slices.Chunk(file.Content, 2) {
		if key := pair[0]; !slices.Contains(config.Keys(), key.Value) {
			return fmt.Errorf("line %d: unknown key %q; write tables, routing, or another key of a node's file", key.Line, key.Value)
		}
	}
	return nil
}

// withoutLines drops the line numbers of mistakes, which are those of our text and not of the user's.
func withoutLines(err error) error {
	if all, joined := err.(interface{ Unwrap() []error }); joined {
		for _, each := range all.Unwrap() {
			if mistake, ok := errors.AsType[*config.Mistake](each); ok {
				mistake.Line = 0
			}
		}
	}
	return err
}

// create runs the schema with psql, so that a dump works, and an error names its line.
func (a *Application) create(ctx context.Context, dsn string, shard, shards int) error {
	install, err := pgbin.Find()
	if err != nil {
		return err
	}
	psql := exec.CommandContext(ctx, filepath.Join(install.Dir, "psql"), "--no-psqlrc", "--quiet", "--output="+os.DevNull, "--set=ON_ERROR_STOP=1",
		fmt.Sprint("--set=shard=", shard), fmt.Sprint("--set=shards=", shards), "--file="+a.schemaPath, dsn)
	psql.Stdin = bytes.NewReader(a.piped)
	if complaints, err := psql.CombinedOutput(); err != nil {
		return fmt.Errorf("the schema failed (%w): %s", err, bytes.TrimSpace(complaints))
	}
	return nil
}

// problemPatience is how long a node that is ready may report a problem before that is taken to be the tables' fault.
const problemPatience = 10 * time.Second

// awaitTables waits until a node reports no problem. The sandbox knows no key that it could read instead.
func (s *Sandbox) awaitTables(ctx context.Context) error {
	for deadline := time.Now().Add(problemPatience); ; {
		var status struct{ Shards []struct{ Problems []string } }
		err := s.allNodes()[0].fetch(ctx, "/v1/status", &status)
		for number, shard := range status.Shards {
			if err == nil && len(shard.Problems) > 0 {
				err = fmt.Errorf("shard %d cannot be served in full: %s", number, strings.Join(shard.Problems, "\n"))
			}
		}
		if err == nil || time.Now().After(deadline) {
			return err
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

// needsOwnTables reports whether a fault reads or writes the tables that an Application takes the place of.
func needsOwnTables(kind workload.Kind) bool {
	return slices.Contains([]workload.Kind{
		workload.ReplayBlock, workload.WriteFlood, workload.OpenTxn, workload.AddColumn, workload.BulkTxn, workload.RangeMove,
	}, kind)
}
