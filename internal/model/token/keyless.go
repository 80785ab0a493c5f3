package token

// WithoutKeys returns a token that asks for at least as much and names no key. It returns the empty
// token for one that it cannot read.
func WithoutKeys(text string) string {
	parts, _ := Parse(nil, []byte(text))
	for i := range parts {
		parts[i].Key = nil
	}
	return string(Append(nil, Compact(parts)))
}
