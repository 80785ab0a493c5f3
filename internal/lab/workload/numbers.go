package workload

import (
	"cmp"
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
// a share is at most 1. It also refuses what the library would drop, truncate, or read as octal.
func checkNumbers(key string, value *yaml.Node, into reflect.Type) error {
	isShare := strings.HasSuffix(key, "share") || slices.Contains([]string{"shift", "min_absorbed", "max_refused"}, key)
	element := elementOf(into, key)
	if value.Tag == "!!null" && element.Kind() == reflect.Struct {
		return nil // a bare faults: or expect: lists none
	}
	numbers := []*yaml.Node{resolved(value)}
	if numbers[0].Kind == yaml.SequenceNode {
		numbers = numbers[0].Content
	}
	for _, y := range numbers {
		y = resolved(y)
		if y.Tag == "!!null" {
			return fmt.Errorf("line %d: %s has an empty value; give one, or leave it out", y.Line, key)
		}
		if !isNumber(element) || y.Kind != yaml.ScalarNode {
			continue
		}
		var number float64
		isText := y.Decode(&number) != nil
		switch {
		case isText && key == "node": // Node reads it, and knows the word hottest
		case isText:
			return fmt.Errorf("line %d: %s is %q; it must be a number, with no quotes and no unit", y.Line, key, y.Value)
		case !(number >= 0) || math.IsInf(number, 0):
			return fmt.Errorf("line %d: %s is %s; it must be a number from 0", y.Line, key, y.Value)
		case key == "for_s" && number == 0:
			return fmt.Errorf("line %d: for_s is 0; give a length, or leave it out where that means to the end", y.Line)
		case isShare && number > 1:
			return fmt.Errorf("line %d: %s is %s; a share is 0 to 1", y.Line, key, y.Value)
		case leadingZeros.MatchString(y.Value):
			return fmt.Errorf("line %d: %s is %s; write it without a leading zero", y.Line, key, y.Value)
		case number != math.Trunc(number) && !element.CanFloat():
			return fmt.Errorf("line %d: %s is %s; it must be a whole number", y.Line, key, y.Value)
		}
	}
	return nil
}

func resolved(y *yaml.Node) *yaml.Node { return cmp.Or(y.Alias, y) }

func isNumber(v reflect.Value) bool { return v.CanInt() || v.CanUint() || v.CanFloat() }

// elementOf returns a zero of the struct's field for a key, or of what that field lists or points to.
func elementOf(section reflect.Type, key string) reflect.Value {
	for field := range section.Fields() {
		if field.Tag.Get("yaml") != key {
			continue
		}
		t := field.Type
		if kind := t.Kind(); kind == reflect.Slice || kind == reflect.Array || kind == reflect.Pointer {
			t = t.Elem()
		}
		return reflect.Zero(t)
	}
	return reflect.Value{}
}
