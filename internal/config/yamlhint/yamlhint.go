// Package yamlhint names the usual causes of a pasted file's syntax errors, which the YAML
// library does not.
package yamlhint

import (
	"errors"
	"fmt"
	"strings"
)

// Explain rewords the library's error for text, and adds the first line with a likely cause.
func Explain(text []byte, err error) error {
	message := strings.TrimPrefix(err.Error(), "yaml: ")
	if rest, ok := strings.CutPrefix(message, "unknown anchor '"); ok {
		// The library quotes the name, which is a password if that began with a star.
		before, _, _ := strings.Cut(string(text), "*"+strings.TrimSuffix(rest, "' referenced"))
		return fmt.Errorf("line %d: a value that starts with * names an anchor, and there is none; put it in quotes", 1+strings.Count(before, "\n"))
	}
	for i, line := range strings.Split(string(text), "\n") {
		if hint := suspect(line); hint != "" {
			return fmt.Errorf("%s (line %d %s)", message, i+1, hint)
		}
	}
	return errors.New(message)
}

func suspect(line string) string {
	switch line = strings.TrimLeft(line, " "); {
	case strings.HasPrefix(line, "\t"):
		return "is indented with a tab; use spaces"
	case strings.Contains(line, "\u00a0"):
		return "has a no-break space; use a plain one"
	case strings.HasPrefix(line, "```"):
		return "is a Markdown fence; remove it"
	}
	return ""
}
