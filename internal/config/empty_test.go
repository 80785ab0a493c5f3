package config

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// places calls visit for each setting and each list's item at any depth, with the text of a file that has a %s there.
func places(setting, text string, of reflect.Type, visit func(setting, text string)) {
	if setting != "" && of != reflect.TypeFor[Where]() {
		visit(setting, text)
	}
	for of.Kind() == reflect.Pointer {
		of = of.Elem()
	}
	switch of.Kind() {
	case reflect.Slice:
		places(setting+"[0]", fmt.Sprintf(text, "[%s]"), of.Elem(), visit)
	case reflect.Struct:
		for field := range of.Fields() {
			key := field.Tag.Get("yaml")
			if key == "-" {
				break
			}
			places(strings.TrimPrefix(setting+"."+key, "."), fmt.Sprintf(text, "{"+key+": %s}"), field.Type, visit)
		}
	}
}

func TestNoSettingAtAnyDepthTakesADefaultForAMissingValue(t *testing.T) {
	count := 0
	places("", "%s", reflect.TypeFor[file](), func(setting, text string) {
		count++
		missing := []string{"null", "~", "", `""`, "''"}
		if strings.HasSuffix(setting, "]") {
			missing = missing[:2]
		} else if setting == "local" {
			missing = missing[:3]
		}
		for _, value := range missing {
			if _, err := Parse("f", fmt.Appendf(nil, text, value)); err == nil || !strings.Contains(err.Error(), setting+": has no value") {
				t.Errorf(text+" gave %v", value, err)
			}
		}
	})
	if count < 100 {
		t.Errorf("only %d places were tried", count)
	}
}

func TestARoutingOnACommandLineNeedsItsValuesToo(t *testing.T) {
	for text, ok := range map[string]bool{`{by: range, bounds: ["", m]}`: true, "{by: modulo, buckets: }": false, "": false} {
		if err := DecodeRouting(text, new(keyspace.Routing)); (err == nil) != ok {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
