package config

import (
	"strings"
	"testing"
)

func TestNoPartOfAFileIsSilentlyIgnored(t *testing.T) {
	for rest, want := range map[string]string{
		"auth: {read: !env FRESHET_READ_SECRET}": "begins with !",
		"zone: !file zone.txt":                   "begins with !",
		"etcd: !include {endpoints: [a]}":        "begins with !",
		"---\n# nothing\n---\nzone: a":           "second YAML document",
	} {
		if _, err := Parse("f.yaml", []byte(minimal+"\n"+rest)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", rest, err, want)
		}
	}
	parse(t, minimal+"\nzone: !!str 1\n---\n---\n")
}
