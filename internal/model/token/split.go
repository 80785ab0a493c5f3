package token

import "strings"

// Split cuts a list of parts that has outgrown MaxBytes into tokens that have not. What has no comma
// to cut at stays too long, for Parse to refuse.
func Split(text string) (tokens []string) {
	for len(text) > MaxBytes {
		cut := strings.LastIndexByte(text[:MaxBytes], ',')
		if cut < 0 {
			break
		}
		tokens, text = append(tokens, text[:cut]), text[cut+1:]
	}
	return append(tokens, text)
}
