package token

import "strings"

// Split cuts a list of parts that has outgrown a limit into tokens that have not. What has no comma
// to cut at stays too long, for Parse to refuse.
func Split(text string, limit int) (tokens []string) {
	for len(text) > limit {
		cut := strings.LastIndexByte(text[:limit], ',')
		if cut < 0 {
			break
		}
		tokens, text = append(tokens, text[:cut]), text[cut+1:]
	}
	return append(tokens, text)
}
