package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/freshet/freshet/internal/config/yamlhint"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// Mistake is one thing wrong with a file. Load joins all that it finds.
type Mistake struct {
	File string
	Line int
	// Setting is a path such as shards[0].members[1].url.
	Setting string
	Cause   string
}

func (m *Mistake) Error() string {
	if m.Line == 0 {
		return fmt.Sprintf("%s: %s: %s", m.File, m.Setting, m.Cause)
	}
	if m.Setting == "" {
		return fmt.Sprintf("%s: line %d: %s", m.File, m.Line, m.Cause)
	}
	return fmt.Sprintf("%s: line %d: %s: %s", m.File, m.Line, m.Setting, m.Cause)
}

const maxMistakes = 20

// document remembers the line of each setting, and collects the mistakes.
type document struct {
	path     string
	lines    map[string]int
	mistakes []*Mistake
	// environment lists the secrets that came from environment variables.
	environment []string
	// steps bounds the walk, since aliases can make a short file describe a huge tree.
	steps int
}

const maxSteps = 1 << 20

// shorthands lists the sections that may be written as one value, with the key it stands for.
var shorthands = map[reflect.Type]string{
	reflect.TypeFor[Table]():        "name",
	reflect.TypeFor[Member]():       "url",
	reflect.TypeFor[shardFile]():    "url",
	reflect.TypeFor[secretSource](): "value",
	reflect.TypeFor[nodeText]():     "value",
}

func decode(path string, text []byte) (*document, *file, error) {
	var root, extra yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	switch err := decoder.Decode(&root); {
	case errors.Is(err, io.EOF):
		return nil, nil, fmt.Errorf("%s is empty; it needs at least tables and shards", path)
	case err != nil:
		return nil, nil, fmt.Errorf("%s: %w", path, yamlhint.Explain(text, err))
	}
	for err := decoder.Decode(&extra); !errors.Is(err, io.EOF); err = decoder.Decode(&extra) {
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, yamlhint.Explain(text, err))
		} else if !isNull(extra.Content[0]) {
			return nil, nil, &Mistake{File: path, Line: extra.Line, Cause: "a second YAML document starts here; remove the ---"}
		}
	}

	doc := &document{path: path, lines: map[string]int{"": root.Line}}
	f := new(file)
	doc.bind("", root.Content[0], reflect.ValueOf(f).Elem())
	if doc.steps > maxSteps {
		return nil, nil, fmt.Errorf("%s: its aliases expand to more than %d values", path, maxSteps)
	}
	if len(doc.mistakes) == 0 {
		doc.refuseTags(text, root.Content[0])
	}
	return doc, f, doc.err()
}

// DecodeRouting reads the value of a store's or a table's routing, as strictly as a file's.
func DecodeRouting[T keyspace.Routing | TableRouting](text string, into *T) error {
	var root yaml.Node
	if err := yaml.Unmarshal([]byte(text), &root); err != nil {
		return err
	} else if root.IsZero() {
		return errors.New("routing has no value")
	}
	doc := &document{lines: map[string]int{}}
	doc.bind("routing", root.Content[0], reflect.ValueOf(into).Elem())
	return doc.err()
}

func isNull(n *yaml.Node) bool { return n.ShortTag() == "!!null" }

// lacksValue reports whether a setting has what a template leaves for a variable that is not set. No default may pass for what was meant.
func lacksValue(setting string, n *yaml.Node) bool {
	// The empty text can be a range's bound, and is how the Helm chart says that a node has no socket.
	mayBeEmpty := strings.HasSuffix(setting, "]") || setting == "local"
	return isNull(n) || (n.Kind == yaml.ScalarNode && n.Value == "" && !mayBeEmpty)
}

// bind stores a YAML value in a field of file. The library's own decoder would lose the lines,
// name Go types in its messages, and quote the start of a misplaced secret.
func (d *document) bind(setting string, n *yaml.Node, into reflect.Value) {
	n = unaliased(n)
	if d.steps++; d.steps > maxSteps {
		return
	}
	if into.Type() == reflect.TypeFor[Where]() {
		into.Set(reflect.ValueOf(d.where(setting, n)))
		return
	}
	if lacksValue(setting, n) {
		d.fail(setting, "has no value; give it one or remove it")
		return
	}
	switch into.Kind() {
	case reflect.Pointer:
		into.Set(reflect.New(into.Type().Elem()))
		d.bind(setting, n, into.Elem())
	case reflect.Struct:
		d.bindSection(setting, n, into)
	case reflect.Slice:
		d.bindList(setting, n, into)
	case reflect.Int:
		// The library would read a number with a leading zero as octal.
		if decimal, err := strconv.Atoi(n.Value); err == nil && n.Style == 0 {
			into.SetInt(int64(decimal))
		} else if n.ShortTag() != "!!int" || n.Decode(into.Addr().Interface()) != nil {
			d.fail(setting, "must be a whole number, without quotes or separators")
		}
	case reflect.Uint16:
		number, err := strconv.ParseUint(n.Value, 10, into.Type().Bits())
		if err != nil || n.Style != 0 {
			d.fail(setting, "must be a shard's number, without quotes")
		}
		into.SetUint(number)
	case reflect.Bool:
		if n.Decode(into.Addr().Interface()) != nil {
			d.fail(setting, "must be true or false")
		}
	default:
		if n.Kind != yaml.ScalarNode {
			d.fail(setting, "must be a single value; put it in quotes if it contains [ or {")
			return
		}
		into.SetString(n.Value)
	}
}

func (d *document) bindList(setting string, n *yaml.Node, into reflect.Value) {
	if n.Kind != yaml.SequenceNode && into.Type() == reflect.TypeFor[secretList]() {
		into.Set(reflect.MakeSlice(into.Type(), 1, 1))
		d.bind(setting, n, into.Index(0))
		return
	}
	if n.Kind != yaml.SequenceNode {
		d.fail(setting, `must be a list: write [a, b], or start each item's line with "- "`)
		return
	}
	into.Set(reflect.MakeSlice(into.Type(), len(n.Content), len(n.Content)))
	for i, item := range n.Content {
		d.lines[indexed(setting, i)] = item.Line
		d.bind(indexed(setting, i), item, into.Index(i))
	}
}

// Keys lists those at the top of a node's file.
func Keys() []string { return keysOf(reflect.TypeFor[file]()) }

func keysOf(section reflect.Type) (keys []string) {
	for field := range section.Fields() {
		key := field.Tag.Get("yaml")
		if key == "-" {
			break // The remaining fields are not settings.
		}
		keys = append(keys, key)
	}
	return keys
}

func (d *document) bindSection(setting string, n *yaml.Node, into reflect.Value) {
	keys := keysOf(into.Type())
	if key, ok := shorthands[into.Type()]; ok && n.Kind == yaml.ScalarNode {
		into.Field(slices.Index(keys, key)).SetString(n.Value)
		return
	}
	if n.Kind != yaml.MappingNode {
		d.fail(setting, `must be "key: value" pairs, from: `+strings.Join(keys, ", "))
		return
	}
	for pair := range slices.Chunk(n.Content, 2) {
		key, value := pair[0], pair[1]
		field := slices.Index(keys, key.Value)
		if field < 0 {
			d.failAt(key.Line, setting, fmt.Sprintf("unknown key%s; the keys here are %s",
				quotedKey(setting, key.Value, value), strings.Join(keys, ", ")))
			continue
		}
		child := strings.TrimPrefix(setting+"."+key.Value, ".")
		if first, twice := d.lines[child]; twice {
			d.failAt(key.Line, child, fmt.Sprintf("is already set on line %d", first))
			continue
		}
		d.lines[child] = key.Line
		d.bind(child, value, into.Field(field))
	}
}

// quotedKey shows an unknown key, unless it may be a secret or part of one. That is so for any key
// in a section of secrets, and for one without a value: a comma in {password: a,b} makes b a key.
func quotedKey(section, key string, value *yaml.Node) string {
	if isNull(value) || strings.HasPrefix(section, "auth") || strings.HasSuffix(section, "password") {
		return ""
	}
	// A space was forgotten in "password:secret".
	if end := strings.IndexAny(key, ":= "); end >= 0 {
		key = key[:end+1] + "..."
	}
	return fmt.Sprintf(" %q", key)
}

func indexed(setting string, i int) string { return fmt.Sprintf("%s[%d]", setting, i) }

// fail records a mistake at the setting's line, or at that of the nearest section around it.
func (d *document) fail(setting, cause string) {
	at := setting
	for d.lines[at] == 0 && at != "" {
		at = at[:max(0, strings.LastIndexAny(at, ".["))]
	}
	d.failAt(d.lines[at], setting, cause)
}

func (d *document) failAt(line int, setting, cause string) {
	if len(d.mistakes) < maxMistakes {
		d.mistakes = append(d.mistakes, &Mistake{File: d.path, Line: line, Setting: setting, Cause: cause})
	}
}

func (d *document) err() error {
	slices.SortStableFunc(d.mistakes, func(a, b *Mistake) int { return cmp.Compare(a.Line, b.Line) })
	var errs []error
	for _, m := range d.mistakes {
		errs = append(errs, m)
	}
	return errors.Join(errs...)
}
