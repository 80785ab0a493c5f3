package decode

import (
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/freshet/freshet/internal/model/column"
)

// decodeList fills a slice, or an array of just the right length.
func decodeList(text []byte, of column.Type, v reflect.Value, element valueFunc) error {
	if text[0] != '[' {
		return mismatch(text, v)
	}
	elements := items{rest: text[1:], end: ']'}
	count := 0
	for counting := elements; counting.next(); {
		count++
	}
	if v.Kind() == reflect.Slice {
		v.Set(reflect.MakeSlice(v.Type(), count, count))
	} else if v.Len() != count {
		return mismatch(text, v)
	}
	for i := 0; elements.next(); i++ {
		if err := element(elements.value, of, v.Index(i)); err != nil {
			return err
		}
	}
	return elements.err
}

// decodeMap leaves the keys to encoding/json.
func decodeMap(text []byte, of column.Type, v reflect.Value, element *decoder) error {
	members := reflect.New(reflect.MapOf(v.Type().Key(), reflect.TypeFor[json.RawMessage]())).Elem()
	if decodeJSON(text, members) != nil {
		return mismatch(text, v)
	}
	v.Set(reflect.MakeMapWithSize(v.Type(), members.Len()))
	for key, raw := range members.Seq2() {
		value := reflect.New(v.Type().Elem()).Elem()
		if err := element.decode(raw.Bytes(), member(of, fmt.Append(nil, key)), value); err != nil {
			return err
		}
		v.SetMapIndex(key, value)
	}
	return nil
}
