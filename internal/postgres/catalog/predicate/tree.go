package predicate

import (
	"regexp"
	"strconv"
	"strings"
)

// node is a part of a pg_node_tree: {KIND :field value ...}, a list in brackets, a datum, or a word.
// A part that is missing is the zero node.
type node struct {
	kind, word string
	fields     map[string]node
	items      []node
	datum      []byte
}

var tokenPattern = regexp.MustCompile(`(?s)[(){}]|(?:\\.|[^\s(){}\\])+`)

// tokens are those that have yet to be parsed.
type tokens []string

func parse(tree string) node {
	rest := tokens(tokenPattern.FindAllString(tree, -1))
	return rest.node()
}

func (t *tokens) take() (token string) {
	if len(*t) > 0 {
		token, *t = (*t)[0], (*t)[1:]
	}
	return token
}

// skip takes the next token if it is the given one.
func (t *tokens) skip(token string) bool {
	if len(*t) == 0 || (*t)[0] != token {
		return false
	}
	t.take()
	return true
}

func (t *tokens) before(closer string) bool { return len(*t) > 0 && !t.skip(closer) }

func (t *tokens) node() (n node) {
	switch {
	case t.skip("{"):
		n.kind, n.fields = t.take(), map[string]node{}
		for t.before("}") {
			name, isField := strings.CutPrefix(t.take(), ":")
			if isField {
				n.fields[name] = t.node()
			}
		}
	case t.skip("("):
		for t.before(")") {
			n.items = append(n.items, t.node())
		}
	default:
		n.word = t.take()
		for isDatum := t.skip("["); isDatum && t.before("]"); {
			signed, _ := strconv.Atoi(t.take())
			n.datum = append(n.datum, byte(signed))
		}
	}
	return n
}

func (n node) number(field string) uint32 {
	number, _ := strconv.ParseUint(n.fields[field].word, 10, 32)
	return uint32(number)
}

func (n node) arguments() []node { return n.fields["args"].items }

// is reports whether the node is an "and", an "or" or a "not".
func (n node) is(operator string) bool {
	return n.kind == "BOOLEXPR" && n.fields["boolop"].word == operator
}

// bare sees through casts that change no byte.
func (n node) bare() node {
	for n.kind == "RELABELTYPE" || n.kind == "ARRAYCOERCEEXPR" && n.fields["elemexpr"].bare().kind == "CASETESTEXPR" {
		n = n.fields["arg"]
	}
	return n
}
