package config

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

const (
	maxConditions = 8
	maxValues     = 64
	// notNull, without quotes, is the test and not a text.
	notNull = "not null"
)

// Where has a condition for each of some columns. A row must meet them all.
type Where map[string]Condition

// Fits reports whether a file may have so many conditions and values.
func (w Where) Fits() bool {
	for _, c := range w {
		if len(c.Values) > maxValues {
			return false
		}
	}
	return len(w) <= maxConditions
}

// Condition says which values of a column pass.
type Condition struct {
	Values []string `json:"values,omitempty"`
	// Null says that NULL passes, and NotNull that all else does.
	Null    bool `json:"null,omitempty"`
	NotNull bool `json:"not_null,omitempty"`
}

// MarshalYAML writes the condition as a file has it.
func (c Condition) MarshalYAML() (any, error) {
	list := &yaml.Node{Kind: yaml.SequenceNode, Style: yaml.FlowStyle}
	for _, value := range c.Values {
		item := &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: value}
		if NeedsMark(value) {
			item = &yaml.Node{Kind: yaml.MappingNode, Content: []*yaml.Node{{Kind: yaml.ScalarNode, Value: textKey}, item}}
		}
		list.Content = append(list.Content, item)
	}
	if c.Null {
		list.Content = append(list.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: "null"})
	}
	if c.NotNull {
		list.Content = append(list.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: notNull})
	}
	return list, nil
}

func (d *document) where(setting string, n *yaml.Node) Where {
	if n.Kind != yaml.MappingNode || len(n.Content) == 0 || len(n.Content) > 2*maxConditions {
		d.fail(setting, fmt.Sprintf("must give the values of 1 to %d columns, such as {status: [requested, riding], deleted_at: null}", maxConditions))
		return nil
	}
	where := Where{}
	for pair := range slices.Chunk(n.Content, 2) {
		column := unaliased(pair[0]).Value
		_, twice := where[column]
		if twice || !isColumnName(column) {
			d.failAt(pair[0].Line, setting, fmt.Sprintf("%q is no column's name, or is listed twice", column))
		}
		d.lines[setting+"."+column] = pair[0].Line
		where[column] = d.condition(setting+"."+column, unaliased(pair[1]))
	}
	return where
}

func (d *document) condition(setting string, n *yaml.Node) (c Condition) {
	items := []*yaml.Node{n}
	if n.Kind == yaml.SequenceNode {
		items = n.Content
	}
	if len(items) == 0 || len(items) > maxValues {
		d.fail(setting, fmt.Sprintf("must list 1 to %d values", maxValues))
		return c
	}
	for _, item := range items {
		item = unaliased(item)
		marked := isMarkedText(item)
		if marked {
			item = unaliased(item.Content[1])
		}
		switch {
		case item.Kind != yaml.ScalarNode, strings.ContainsRune(item.Value, 0), isNull(item) && item.Value == "":
			d.fail(setting, "must be a value, a list of values, null, or not null; for any other test, store its result in a column")
		case marked:
			c.Values = append(c.Values, item.Value)
		case isNull(item):
			c.Null = true
		case item.Style == 0 && strings.EqualFold(item.Value, notNull):
			c.NotNull = true
		case mayBeATest(item):
			d.fail(setting, fmt.Sprintf("%q looks like a test or a list, but would be taken as one text; "+
				"list the values that pass, as in [requested, riding], or if it is a text, write %s", item.Value, MarkText(item.Value)))
		default:
			c.Values = append(c.Values, item.Value)
		}
	}
	if c.NotNull && len(items) > 1 {
		d.fail(setting, "has not null among other values; let it stand alone, or put it in quotes if it is a text")
	}
	slices.Sort(c.Values)
	c.Values = slices.Compact(c.Values)
	return c
}

var (
	// plainText has none of the signs of a comparison, a list, a range or a pattern.
	plainText = regexp.MustCompile(`^([-+]?[0-9]+|[\pL\pM\pN_]+([-./:@+' ][\pL\pM\pN_]+)*)$`)
	// testWord finds what SQL and other languages have for a test.
	testWord   = regexp.MustCompile(`(?i)(^| )(not|and|or|but|except|i?like|between|than|(is[-_.]?)?(no[tn][-_.]?)?(null|nil))( |$)|^(not|n?eq|ne|gte?|lte?|is)[.: ]`)
	comparison = regexp.MustCompile(`^\s*(!=|<>|[!<>=]=?\s)`)
)

// textKey marks a value as meant, as in {text: not started}. Unlike quotes, that outlasts a tool which rewrites the file.
const textKey = "text"

func isMarkedText(n *yaml.Node) bool {
	return n.Kind == yaml.MappingNode && len(n.Content) == 2 && n.Content[0].Value == textKey && !isNull(n.Content[1])
}

// NeedsQuotes reports whether a value looks like more than a text.
func NeedsQuotes(value string) bool {
	return !plainText.MatchString(value) || testWord.MatchString(value)
}

// NeedsMark reports whether quotes are not enough to make a value a text. YAML's own rules make people quote a comparison.
func NeedsMark(value string) bool { return comparison.MatchString(value) }

// MarkText returns a value as a file can have it beyond doubt.
func MarkText(value string) string { return fmt.Sprintf("{%s: %q}", textKey, value) }

// mayBeATest reports whether the writer of a value may not have meant that very text.
func mayBeATest(n *yaml.Node) bool {
	if n.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0 {
		return NeedsMark(n.Value)
	}
	return NeedsQuotes(n.Value)
}

func unaliased(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}
