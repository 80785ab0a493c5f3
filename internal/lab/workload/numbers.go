package workload

import (
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

var leadingZeros = regexp.MustCompile(`^0[0-9]+$`)

// checkNumbers applies what holds throughout the format: no number is negative or infinite, and
// a share is at most 1. It also refuses what the library would truncate, or read as octal.
func checkNumbers(key string, value *yaml.Node, into reflect.Type) error {
	isShare := strings.HasSuffix(key, "share") || slices.Contains([]string{"shift", "min_absorbed", "max_refused"}, key)
	numbers := []*yaml.Node{value}
	if value.Kind == yaml.SequenceNode {
		numbers = value.Content
	}
	for _, y := range numbers {
		var number float64
		if key == "name" || y.Tag != "!!int" && y.Tag != "!!float" || y.Decode(&number) != nil {
			continue
		}
		switch {
		case !(number >= 0) || math.IsInf(number, 0):
			return fmt.Errorf("line %d: %s is %s; it must be a number from 0", y.Line, key, y.Value)
		case key == "for_s" && number == 0:
			return fmt.Errorf("line %d: for_s is 0; give a length, or leave it out where that means to the end", y.Line)
		case isShare && number > 1:
			return fmt.Errorf("line %d: %s is %s; a share is 0 to 1", y.Line, key, y.Value)
		case leadingZeros.MatchString(y.Value):
			return fmt.Errorf("line %d: %s is %s; write it without a leading zero", y.Line, key, y.Value)
		case number != math.Trunc(number) && holdsIntegers(into, key):
			return fmt.Errorf("line %d: %s is %s; it must be a whole number", y.Line, key, y.Value)
		}
	}
	return nil
}

// holdsIntegers reports whether the struct's field for a key is an integer, or a list of them.
func holdsIntegers(section reflect.Type, key string) bool {
	for field := range section.Fields() {
		if field.Tag.Get("yaml") != key {
			continue
		}
		t := field.Type
		if kind := t.Kind(); kind == reflect.Slice || kind == reflect.Array || kind == reflect.Pointer {
			t = t.Elem()
		}
		return reflect.Zero(t).CanInt() || reflect.Zero(t).CanUint()
	}
	return false
}
