package decode

import (
	"encoding/json"
	"strings"
	"testing"
)

func FuzzTextIsUnescapedAsByEncodingJSON(f *testing.F) {
	for _, text := range []string{
		`a\"b\\c\/\b\f\n\r\t`, `\\n`, `é\u0001\u00e9\u2028\uFFFF世`, `\ud83d\ude00`, `\ud83d`, `\ude00x`, "\xff\\n",
		`\`, `a\x`, `\u12`, `\u+123`, `\u1_23`, `\u0000`, `\U0041`,
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		value := []byte(`"` + text + `"`)
		got, ok := unescape(value)
		// Package decode finds where a string ends, and does not look for control characters.
		endsEarly := 0 < stringSize(value) && stringSize(value) < len(value)
		if endsEarly || !strings.Contains(text, `\`) || strings.ContainsFunc(text, func(r rune) bool { return r < ' ' }) {
			return
		}
		var want string
		if err := json.Unmarshal(value, &want); ok != (err == nil) || got != want {
			t.Errorf("%s: got %q, %t; want %q, %v", value, got, ok, want, err)
		}
	})
}
