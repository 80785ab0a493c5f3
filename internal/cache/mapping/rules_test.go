package mapping

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/scanner"
	"go/token"
	"go/types"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/released"
)

const internal = "github.com/freshet/freshet/internal/"

var outside = importer.ForCompiler(token.NewFileSet(), "source", nil)

// source is one version of this package, and of those that it imports from the module.
type source struct {
	dir      string
	files    *token.FileSet
	packages map[string]*types.Package
	info     types.Info
	// declared has the declaration of each function, method, type, constant and variable, by the place of its name.
	declared map[token.Pos]declaration
	format   string
}

type declaration struct {
	// name is such as board.Board.Hit, and code has no comments or spacing.
	name, code string
	node       ast.Decl
}

func sourceAt(t *testing.T, root string) *source {
	s := &source{dir: filepath.Join(root, "internal"), files: token.NewFileSet(), packages: map[string]*types.Package{}, declared: map[token.Pos]declaration{}}
	s.info.Uses = map[*ast.Ident]types.Object{}
	own, err := s.Import(internal + "cache/mapping")
	if err != nil {
		t.Fatal(err)
	}
	s.format = own.Scope().Lookup("Format").(*types.Const).Val().String()
	return s
}

func (s *source) Import(path string) (*types.Package, error) {
	dir, isOwn := strings.CutPrefix(path, internal)
	if !isOwn {
		return outside.Import(path)
	}
	if known := s.packages[path]; known != nil {
		return known, nil
	}
	listed, err := build.ImportDir(filepath.Join(s.dir, dir), 0)
	if err != nil {
		return nil, err
	}
	files := make([]*ast.File, len(listed.GoFiles))
	for i, name := range listed.GoFiles {
		if files[i], err = s.parse(filepath.Join(listed.Dir, name)); err != nil {
			return nil, err
		}
	}
	s.packages[path], err = (&types.Config{Importer: s}).Check(path, s.files, files, &s.info)
	return s.packages[path], err
}

func (s *source) parse(path string) (*ast.File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, err := parser.ParseFile(s.files, path, text, 0)
	if err != nil {
		return nil, err
	}
	for _, node := range file.Decls {
		prefix, code := file.Name.Name+".", bare(text[node.Pos()-file.FileStart:node.End()-file.FileStart])
		if function, ok := node.(*ast.FuncDecl); ok && function.Recv != nil {
			prefix += strings.TrimPrefix(types.ExprString(function.Recv.List[0].Type), "*") + "."
		}
		for _, name := range namesOf(node) {
			s.declared[name.Pos()] = declaration{prefix + name.Name, code, node}
		}
	}
	return file, nil
}

func namesOf(declaration ast.Decl) (names []*ast.Ident) {
	ast.Inspect(declaration, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			names = append(names, node.Name)
		case *ast.TypeSpec:
			names = append(names, node.Name)
		case *ast.ValueSpec:
			names = append(names, node.Names...)
		default:
			return true
		}
		return false
	})
	return names
}

// bare returns code's tokens, with a space after each.
func bare(code []byte) string {
	var (
		tokens scanner.Scanner
		text   strings.Builder
	)
	tokens.Init(token.NewFileSet().AddFile("", -1, len(code)), code, nil, 0)
	for _, kind, literal := tokens.Scan(); kind != token.EOF; _, kind, literal = tokens.Scan() {
		if !kind.IsLiteral() {
			literal = kind.String()
		}
		text.WriteString(literal + " ")
	}
	return text.String()
}

// isShared reports whether both sides go by a declaration: all of the board, whose words the node writes, the entries' reader, and the messages.
func isShared(name string) bool {
	messages := []string{"mapping.Greeting", "mapping.Hello", "mapping.Offer", "mapping.Terms", "mapping.Report", "mapping.Encode", "mapping.Decode"}
	return strings.HasPrefix(name, "board.") || strings.HasPrefix(name, "memory.Reader.") || name == "memory.NewReader" || slices.Contains(messages, name)
}

// rules returns the code of the shared declarations, and of all that those use in turn, by name.
func (s *source) rules() map[string]string {
	reached := map[string]string{}
	var reach func(declaration)
	reach = func(d declaration) {
		if d.node == nil || reached[d.name] != "" || strings.HasSuffix(d.name, "._") {
			return
		}
		reached[d.name] = d.code
		for node := range ast.Preorder(d.node) {
			name, _ := node.(*ast.Ident)
			if used := s.info.Uses[name]; used != nil && used.Pkg() != nil && s.packages[used.Pkg().Path()] != nil {
				reach(s.declared[used.Pos()])
			}
		}
	}
	for _, d := range s.declared {
		if isShared(d.name) {
			reach(d)
		}
	}
	return reached
}

// changesSince names the rules that differ from an earlier release's.
func (s *source) changesSince(earlier *source) []string {
	changed, before := s.rules(), earlier.rules()
	maps.DeleteFunc(changed, func(name, code string) bool { return before[name] == code })
	return slices.Sorted(maps.Keys(changed))
}

// A reader judges the node's memory by the rules that it was built with.
func TestTheFormatRisesWithTheRulesOfAHit(t *testing.T) {
	last := sourceAt(t, released.Last.Source(t, "internal"))
	changes := sourceAt(t, "../../..").changesSince(last)
	if len(changes) > 0 && last.format == fmt.Sprint(Format) {
		t.Errorf("release %s has format %d too, but other code for %v; raise Format", released.Last, Format, changes)
	}
}

// These two releases had one format, by mistake.
func TestAChangeOfTheRulesBetweenTwoReleasesIsNoticed(t *testing.T) {
	changes := sourceAt(t, released.Format5.Source(t, "internal")).changesSince(sourceAt(t, released.Format4.Source(t, "internal")))
	if !slices.Contains(changes, "board.Remembers") {
		t.Errorf("got %v", changes)
	}
}

func TestAChangeOfTheRulesIsNoticedInAnyPackageThatAHitUses(t *testing.T) {
	for name, c := range map[string]struct{ file, from, to, want string }{
		"a rule":           {"cache/board/session.go", "!p.Queried() && ", "", "[board.Remembers]"},
		"a token's sense":  {"model/token/token.go", "recordAlignment = 8", "recordAlignment = 4", "[token.recordAlignment]"},
		"a message":        {"cache/mapping/mapping.go", "WantsTerms bool", "AsksTerms bool", "[mapping.Report]"},
		"a comment":        {"cache/board/hit.go", "// Arrived is", "// This is", "[]"},
		"what no hit uses": {"model/token/notes.go", "%2039", "%2029", "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			root := released.Format5.Source(t, "internal")
			before, path := sourceAt(t, root), filepath.Join(root, "internal", c.file)
			text, err := os.ReadFile(path)
			edited := strings.Replace(string(text), c.from, c.to, 1)
			if err != nil || edited == string(text) {
				t.Fatalf("%s lacks %q: %v", c.file, c.from, err)
			}
			if err := os.WriteFile(path, []byte(edited), 0o600); err != nil {
				t.Fatal(err)
			}
			if got := fmt.Sprint(sourceAt(t, root).changesSince(before)); got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}
