package plan

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
)

// An entry must be one line whatever its names hold, so that a # takes out all of it. The YAML library does not promise that.

var (
	word     = regexp.MustCompile(`^[a-z_][a-z0-9_]*( desc)?$`)
	keywords = []string{"null", "true", "false", "yes", "no", "on", "off", "y", "n"}
)

// scalar relies on YAML having all of Go's escapes.
func scalar[Text ~string](text Text) string {
	if word.MatchString(string(text)) && !slices.Contains(keywords, string(text)) {
		return string(text)
	}
	return strconv.Quote(string(text))
}

func sequence[Text ~string](texts []Text, more ...string) string {
	var items []string
	for _, text := range texts {
		items = append(items, scalar(text))
	}
	return "[" + strings.Join(append(items, more...), ", ") + "]"
}

type setting struct{ name, value string }

// mapping leaves out the settings that are not set.
func mapping(settings []setting) string {
	var items []string
	for _, s := range settings {
		if !slices.Contains([]string{`""`, "0", "[]", "{}"}, s.value) {
			items = append(items, s.name+": "+s.value)
		}
	}
	return "{" + strings.Join(items, ", ") + "}"
}

func tableText(t config.Table) string {
	reference := "{}"
	if t.Reference != nil {
		reference = "{from: " + strconv.Itoa(int(t.Reference.From)) + "}"
	}
	return mapping([]setting{
		{"name", scalar(t.Name)}, {"relation", scalar(t.Relation)},
		{"key", sequence(t.Key)}, {"by", sequence(t.By)}, {"where", whereText(t.Where)},
		{"order", sequence(t.Order)}, {"limit", strconv.Itoa(t.Limit)}, {"max_rows", strconv.Itoa(t.MaxRows)},
		{"route_by", scalar(t.RouteBy)}, {"reference", reference},
		{"routing", routingText(keyspace.Routing{By: t.Routing.By, Function: t.Routing.Function, Bounds: t.Routing.Bounds})},
		{"columns", sequence(t.Columns)},
	})
}

func routingText(r keyspace.Routing) string {
	return mapping([]setting{
		{"by", scalar(r.By)}, {"function", scalar(r.Function)}, {"bounds", sequence(r.Bounds)},
		{"buckets", strconv.Itoa(r.Buckets)}, {"initial_shards", strconv.Itoa(r.InitialShards)},
	})
}

func whereText(where config.Where) string {
	var settings []setting
	for _, name := range slices.Sorted(maps.Keys(where)) {
		c := where[name]
		var more []string
		for _, text := range c.Values {
			if config.NeedsMark(text) {
				more = append(more, config.MarkText(text))
			} else if config.NeedsQuotes(text) {
				more = append(more, strconv.Quote(text))
			}
		}
		if c.Null {
			more = append(more, "null")
		}
		value := sequence(slices.DeleteFunc(slices.Clone(c.Values), config.NeedsQuotes), more...)
		if c.NotNull {
			value = "not null"
		}
		settings = append(settings, setting{scalar(name), value})
	}
	return mapping(settings)
}
