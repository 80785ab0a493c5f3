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

func TestAPathThatWasMeantAsSomethingElseIsAMistake(t *testing.T) {
	t.Setenv("SWITCH", "off")
	t.Setenv("HOMELY", "~/rows")
	t.Setenv("PRICED", "/a$b")
	for _, setting := range []string{"data_dir", "local"} {
		for value, want := range map[string]string{
			"off": "not a switch", "False": "not a switch", "'on'": "not a switch", "none": "not a switch", "${SWITCH}": "not a switch",
			"~/rows": "begins with ~", "~freshet": "begins with ~", "{env: HOMELY}": "begins with ~",
			"$STATE_DIRECTORY": "${NAME}", "/var/$(POD)": "${NAME}", "${STATE:-/var}": "${NAME}",
			"./off": "", "offline": "", "/var/off": "", "rows~": "", "${PRICED}/rows": "",
		} {
			_, err := Parse("f.yaml", []byte(minimal+"\n"+setting+": "+value))
			if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%s: %s gave %v, want %q", setting, value, err, want)
			}
		}
	}
}
