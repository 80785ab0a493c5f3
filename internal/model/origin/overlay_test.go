package origin

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestAnOverlayReplacesItsOwnColumnsOrFails(t *testing.T) {
	for _, c := range []struct{ row, overlay, want string }{
		{`{"id":1,"n":1,"body":"x"}`, `{"id":1,"n":22}`, `{"id":1,"n":22,"body":"x"}`},
		{`{"body":"x"}`, `{}`, `{"body":"x"}`},
		{`{"nn":"x","n":1}`, `{"n":null}`, `{"nn":"x","n":null}`},
		{`{"doc":{"a": [1, "]"], "n": 5},"n":1}`, `{"n":2}`, `{"doc":{"a": [1, "]"], "n": 5},"n":2}`},
		{`{"a":"\\","b":"\",\"n\":","n":1}`, `{"n":2}`, `{"a":"\\","b":"\",\"n\":","n":2}`},
		{`{"id":1}`, `{"id":1,"added":2}`, ""},
		{`{"a":1,"b":1}`, `{"b":2,"a":2}`, ""},
		{``, `{}`, ""},
		{`{"a":"` + strings.Repeat("x", MaxRowBytes-14) + `","n":1}`, `{"n":10}`, ""},
	} {
		if got, ok := Overlay(nil, []byte(c.row), []byte(c.overlay)); ok != (c.want != "") || (ok && string(got) != c.want) {
			t.Errorf("%s over %.60s gave %.60s, %t", c.overlay, c.row, got, ok)
		}
	}
}

func FuzzOverlay(f *testing.F) {
	f.Add("n", `{"n": [1, "\\"]}`, `1`, `"}\","`)
	f.Fuzz(func(t *testing.T, name, large, old, updated string) {
		Overlay(nil, []byte(large), []byte(updated)) // Nothing may make it panic.
		if name == "n" {
			name = "large"
		}
		label, _ := json.Marshal(name)
		if !json.Valid([]byte(large)) || !json.Valid([]byte(old)) || !json.Valid([]byte(updated)) {
			return
		}
		other, before, after := string(label)+":"+large, `"n":`+old, `"n":`+updated
		for row, want := range map[string]string{other + "," + before: other + "," + after, before + "," + other: after + "," + other} {
			if got, ok := Overlay(nil, []byte("{"+row+"}"), []byte("{"+after+"}")); !ok || string(got) != "{"+want+"}" {
				t.Errorf("%s over %s gave %s, %t", after, row, got, ok)
			}
		}
	})
}
