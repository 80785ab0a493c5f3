package pgxtx

import (
	"errors"
	"reflect"
	"testing"
)

func TestAReleaseOfPgxWithOtherFieldsIsRefused(t *testing.T) {
	type (
		known   struct{ commitQuery string }
		renamed struct{ commitSQL string }
		objects struct{ tx any }
	)
	for name, test := range map[string]struct {
		objects, committed any
		want               error
	}{
		"the present fields":    {objects{&known{"END"}}, new(known), nil},
		"a renamed query":       {objects{&renamed{"END"}}, new(renamed), errUnknownPgx},
		"a renamed receiver":    {struct{ owner any }{new(known)}, new(known), errUnknownPgx},
		"a receiver of a type":  {struct{ tx *known }{new(known)}, new(known), errUnknownPgx},
		"a transaction's value": {objects{known{}}, known{}, errUnknownPgx},
	} {
		if _, err := findIn(reflect.ValueOf(test.objects), reflect.ValueOf(test.committed)); !errors.Is(err, test.want) {
			t.Errorf("%s: got %v, want %v", name, err, test.want)
		}
	}
}
