package compare

import (
	"bytes"
	"cmp"
	"database/sql"
	"database/sql/driver"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"time"
)

// Path names a field within an answer, such as "[2].Fare". The answer itself has the empty one.
type Path string

// Fields is a copy of an answer, taken apart into its simple values.
type Fields map[Path]Value

type kind uint8

const (
	absent kind = iota
	object
	collection
	number
	instant
	text
	kinds
)

// Value is one field's. The zero Value stands for nil, and for a field that is not there.
type Value struct {
	kind kind
	// rank orders the values of a kind. It may be rounded, so text decides what it leaves open.
	rank float64
	text string
	// dynamic is its Go type if an interface holds it, since the application may assert that.
	dynamic string
}

// opaque stands for any value that cannot be taken apart.
var opaque = Value{kind: object, text: "an unexported value"}

// Whole reports whether all of the answer could be taken apart. If not, it may differ from one with equal Fields.
func (f Fields) Whole() bool {
	for _, value := range f {
		if value == opaque {
			return false
		}
	}
	return true
}

func (v Value) String() string {
	if dynamic := v.dynamic; dynamic != "" {
		v.dynamic = ""
		return dynamic + "(" + v.String() + ")"
	}
	if v.kind == text {
		return strconv.Quote(v.text)
	}
	return cmp.Or(v.text, "nothing")
}

func (v Value) compare(other Value) int {
	return cmp.Or(cmp.Compare(v.kind, other.kind), cmp.Compare(v.dynamic, other.dynamic), cmp.Compare(v.rank, other.rank), cmp.Compare(v.text, other.text))
}

// FieldsOf takes an answer apart. What two drivers may do differently with the same row does not show:
// a time's zone, the spacing and order of JSON, and whether an empty slice or map is nil.
func FieldsOf[T any](answer T) Fields {
	w := walker{fields: Fields{}, within: map[reference]bool{}}
	w.walk("", reflect.ValueOf(answer))
	return w.fields
}

type walker struct {
	fields Fields
	// within has the references that led here, since a row may point back at its parent.
	within map[reference]bool
	// filled says that this is within a type that decodes itself, and so can fill its unexported fields.
	filled bool
}

type reference struct {
	address uintptr
	to      reflect.Type
}

func (w walker) walk(at Path, v reflect.Value) {
	switch v.Kind() {
	case reflect.Invalid:
		return
	case reflect.Pointer, reflect.Map, reflect.Slice:
		ref := reference{v.Pointer(), v.Type()}
		if v.IsNil() || w.within[ref] {
			return
		}
		w.within[ref] = true
		defer delete(w.within, ref)
	default:
	}
	if v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface {
		w.walk(at, v.Elem())
		if value, there := w.fields[at]; there && v.Kind() == reflect.Interface && !v.IsNil() {
			value.dynamic = v.Elem().Type().String()
			w.fields[at] = value
		}
	} else if !w.walkByMeaning(at, v) {
		w.walkByKind(at, v)
	}
}

// walkByMeaning takes the types whose equal values can differ in memory, and reports whether v has one.
func (w walker) walkByMeaning(at Path, v reflect.Value) bool {
	if !v.CanInterface() {
		return false
	}
	pointer := reflect.New(v.Type()) // It has the methods of both kinds of receiver.
	pointer.Elem().Set(v)
	switch value := pointer.Interface().(type) {
	case *time.Time:
		w.fields[at] = Value{kind: instant, rank: float64(value.UnixMicro()), text: value.UTC().Format(time.RFC3339Nano)}
	case *json.Number:
		rank, _ := value.Float64() // The text has what does not fit.
		w.fields[at] = Value{kind: number, rank: rank, text: value.String()}
	case *json.RawMessage:
		return w.walkJSON(at, *value)
	case driver.Valuer:
		plain, err := value.Value()
		if err != nil || reflect.TypeOf(plain) == v.Type() {
			return false
		}
		w.walk(at, reflect.ValueOf(plain))
	case encoding.TextMarshaler:
		spelled, err := value.MarshalText()
		if err != nil {
			return false
		}
		w.fields[at] = Value{kind: text, text: string(spelled)}
	default:
		return false
	}
	// The method may be that of an embedded type, which knows nothing of the other fields.
	if embeds(v.Type()) {
		w.walkStruct(at, v)
	}
	return true
}

func embeds(t reflect.Type) bool {
	for i := 0; t.Kind() == reflect.Struct && i < t.NumField(); i++ {
		if t.Field(i).Anonymous {
			return true
		}
	}
	return false
}

func (w walker) walkJSON(at Path, raw []byte) bool {
	decoder := json.NewDecoder(bytes.NewReader(raw))
	decoder.UseNumber()
	var parsed any
	if decoder.Decode(&parsed) != nil {
		return false
	}
	w.walk(at, reflect.ValueOf(parsed))
	return true
}

func (w walker) walkByKind(at Path, v reflect.Value) {
	switch k := v.Kind(); {
	case v.CanInt():
		w.fields[at] = Value{kind: number, rank: float64(v.Int()), text: strconv.FormatInt(v.Int(), 10)}
	case v.CanUint():
		w.fields[at] = Value{kind: number, rank: float64(v.Uint()), text: strconv.FormatUint(v.Uint(), 10)}
	case v.CanFloat():
		w.fields[at] = Value{kind: number, rank: v.Float(), text: strconv.FormatFloat(v.Float(), 'g', -1, v.Type().Bits())}
	case k == reflect.Bool:
		w.fields[at] = Value{kind: number, text: strconv.FormatBool(v.Bool())}
	case k == reflect.String:
		w.fields[at] = Value{kind: text, text: v.String()}
	case k == reflect.Struct:
		w.fields[at] = Value{kind: object, text: "a row"}
		w.walkStruct(at, v)
	case k == reflect.Map, k == reflect.Slice, k == reflect.Array:
		w.walkCollection(at, v)
	}
}

var decoders = []reflect.Type{reflect.TypeFor[json.Unmarshaler](), reflect.TypeFor[encoding.TextUnmarshaler](), reflect.TypeFor[sql.Scanner]()}

// holdsData is false for what may be a handle: an interface with methods, or a pointer to a struct that does not decode itself.
func holdsData(t reflect.Type) bool {
	if t.Kind() == reflect.Pointer && t.Elem().Kind() == reflect.Struct {
		return slices.ContainsFunc(decoders, t.Implements)
	}
	return t.Kind() != reflect.Interface || t.NumMethod() == 0
}

func (w walker) walkStruct(at Path, v reflect.Value) {
	pointer := reflect.PointerTo(v.Type())
	w.filled = w.filled || slices.ContainsFunc(decoders, pointer.Implements)
	if !v.CanAddr() && v.CanInterface() {
		addressable := reflect.New(v.Type()).Elem()
		addressable.Set(v)
		v = addressable
	}
	for field, value := range v.Fields() {
		if w.filled && value.CanAddr() {
			value = reflect.NewAt(field.Type, value.Addr().UnsafePointer()).Elem() // This one's methods can be called.
		}
		if field.IsExported() || field.Anonymous || w.filled && holdsData(field.Type) {
			w.walk(at+"."+Path(field.Name), value)
		} else if !value.IsZero() {
			// It may lead to what others change, such as a connection. But decoding leaves it zero, which is a mistake if the query fills it.
			w.fields[at+"."+Path(field.Name)] = opaque
		}
	}
}

func (w walker) walkCollection(at Path, v reflect.Value) {
	switch {
	case v.Len() == 0:
		return
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		w.fields[at] = Value{kind: text, text: string(v.Bytes())}
		return
	}
	w.fields[at] = Value{kind: collection, rank: float64(v.Len()), text: fmt.Sprint("a length of ", v.Len())}
	for index, element := range v.Seq2() {
		w.walk(Path(fmt.Sprintf("%s[%v]", at, index)), element)
	}
}
