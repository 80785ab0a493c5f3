package token

import "slices"

// WithoutKeys returns a token that asks for at least as much, names no key, and has only the highest position of each era besides its tickets.
// It returns the empty token for one that it cannot read.
func WithoutKeys(text string) string {
	parts, _ := Parse(nil, []byte(text))
	for i := range parts {
		parts[i].Key = nil
	}
	parts = Compact(parts)
	highest := parts[:0]
	for i, part := range parts {
		if i == len(parts)-1 || part.IsTicket() || parts[i+1].IsTicket() || !sameEra(part, parts[i+1]) {
			highest = append(highest, part)
		}
	}
	return string(Append(nil, highest))
}

// Without returns a token less some parts, or the empty token for one that it cannot read.
func Without(text string, unwanted func(*Part) bool) string {
	parts, _ := Parse(nil, []byte(text))
	return string(Append(nil, slices.DeleteFunc(parts, func(p Part) bool { return unwanted(&p) })))
}

// Opened returns a token that asks for as much, and is never lost.
func Opened(text string) string {
	parts, _ := Parse(nil, []byte(text))
	for i := range parts {
		if !parts[i].Open() {
			parts[i].MakeOpen()
		}
	}
	return string(Append(nil, parts))
}
