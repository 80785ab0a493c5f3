package config

import (
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

var (
	// lineBreak is what YAML counts lines by.
	lineBreak = regexp.MustCompile("\r\n|[\n\r\u0085\u2028\u2029]")
	// loneTag is a tag with no name, perhaps after an anchor. The parser leaves no trace of it in a node.
	loneTag = regexp.MustCompile(`^(&\S+\s+)?!(\s|$)`)
)

// refuseTags fails for a value that begins with an exclamation mark. YAML takes that word for a tag, and keeps only what
// follows it, so a negation would be read as its opposite. Those of YAML's own types, such as !!str, are no negations.
func (d *document) refuseTags(text []byte, root *yaml.Node) {
	marked := map[int][]rune{}
	for i, line := range lineBreak.Split(strings.TrimPrefix(string(text), "\uFEFF"), -1) {
		if strings.Contains(line, "!") {
			marked[i+1] = []rune(line)
		}
	}
	const longestAnchor = 256
	for nodes := []*yaml.Node{root}; len(nodes) > 0; nodes = append(nodes[1:], nodes[0].Content...) {
		n := nodes[0]
		written := marked[n.Line]
		written = written[min(n.Column-1, len(written)):min(n.Column+longestAnchor, len(written))]
		if n.Style&yaml.TaggedStyle != 0 && !isYAMLType(n.Tag) || loneTag.MatchString(string(written)) {
			d.failAt(n.Line, d.settingAt(n.Line), "has a word that begins with !, which YAML drops as a tag; "+
				"put a text in quotes, write {env: NAME} or {file: PATH} for a secret, and in place of a negation list the values that you want")
			return
		}
	}
}

// settingAt returns the outermost setting that begins on a line, if any.
func (d *document) settingAt(line int) (outermost string) {
	for setting, at := range d.lines {
		if at == line && setting != "" && (outermost == "" || setting < outermost) {
			outermost = setting
		}
	}
	return outermost
}

func isYAMLType(tag string) bool {
	switch tag {
	case "!!str", "!!int", "!!float", "!!bool", "!!null", "!!seq", "!!map":
		return true
	}
	return false
}
