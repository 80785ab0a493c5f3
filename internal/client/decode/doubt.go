package decode

import (
	"encoding/base64"
	"errors"
	"reflect"

	"github.com/freshet/freshet/internal/model/column"
)

const keepTypes = "decode the row that a read gave, or its Clone, or else use json.Unmarshal"

var (
	errTextOrBytes     = errors.New("the row came without types, and this value may or may not be a bytea; " + keepTypes)
	errJSONOrComposite = errors.New("the row came without types, and this value reads one way as JSON and another as a composite; " + keepTypes)
)

// member returns the type of an object's member.
func member(of column.Type, name []byte) column.Type {
	t, listed := of.Members[string(name)]
	if !listed && mayBeJSON(of) {
		t.Kinds = column.Free
	}
	return t
}

func unknown(t column.Type) bool        { return t.Kinds == 0 && len(t.Members) == 0 }
func mayBeJSON(t column.Type) bool      { return t.Kinds&(column.JSON|column.Free) != 0 }
func mayBeComposite(t column.Type) bool { return len(t.Members) > 0 }

// settle picks what is right for an object of this type, given what is right for JSON and for a composite.
func settle(of column.Type, asJSON, asComposite bool) (bool, error) {
	switch {
	case asJSON == asComposite, mayBeJSON(of) && !mayBeComposite(of):
		return asJSON, nil
	case mayBeComposite(of) && !mayBeJSON(of):
		return asComposite, nil
	}
	return false, errJSONOrComposite
}

// needsType reports whether a value would fit v as a bytea and not as another type, or the reverse.
func (d *decoder) needsType(text []byte, v reflect.Value) bool {
	if d.reads == column.Bytes {
		return text[0] == '"' || v.Type().Elem() == reflect.TypeFor[byte]()
	}
	return d.reads == column.Plain && isBase64(text)
}

// isBase64 reports whether a value is spelled as some bytea is. The empty one reads the same as empty text.
func isBase64(text []byte) bool {
	digits, _ := unquote(text)
	_, err := base64.StdEncoding.Strict().AppendDecode(nil, digits)
	return len(digits) > 0 && err == nil
}
