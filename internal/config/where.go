package config

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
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
		list.Content = append(list.Content, &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.DoubleQuotedStyle, Value: value})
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
		switch {
		case item.Kind != yaml.ScalarNode, strings.ContainsRune(item.Value, 0), isNull(item) && item.Value == "":
			d.fail(setting, "must be a value, a list of values, null, or not null; for any other test, store its result in a column")
		case isNull(item):
			c.Null = true
		case item.Style == 0 && strings.EqualFold(item.Value, notNull):
			c.NotNull = true
		case mayBeATest(item):
			d.fail(setting, fmt.Sprintf("%q looks like a test or a list, but would be taken as one text; "+
				"list the values that pass, as in [requested, riding], or if it is a text, write %s", item.Value, asText(item.Value)))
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
	oneWord = regexp.MustCompile(`^([-+]?[0-9]+|[\pL\pM\pN_]+([-.][\pL\pM\pN_]+)*)$`)
	// testWord is one word that other languages have for a test.
	testWord   = regexp.MustCompile(`(?i)^(not|nil|(is[-_.]?)?(no[tn][-_.]?)?null|(not|neq|eq|gte?|lte?|is)\..*)$`)
	comparison = regexp.MustCompile(`^\s*(!=|<>|[!<>=]=?\s)`)
)

// mayBeATest reports whether the writer of a value may not have meant that very text. YAML's own rules make people quote a comparison.
func mayBeATest(n *yaml.Node) bool {
	switch {
	case n.Style&yaml.TaggedStyle != 0 && n.Tag == "!!str":
		return false
	case n.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0:
		return comparison.MatchString(n.Value)
	}
	return !oneWord.MatchString(n.Value) || testWord.MatchString(n.Value)
}

// asText returns a value as a file can have it beyond doubt.
func asText(value string) string {
	if comparison.MatchString(value) {
		return "!!str " + strconv.Quote(value)
	}
	return strconv.Quote(value)
}

func unaliased(n *yaml.Node) *yaml.Node {
	if n.Kind == yaml.AliasNode {
		return n.Alias
	}
	return n
}
