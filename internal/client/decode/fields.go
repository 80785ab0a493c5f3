package decode

import (
	"bytes"
	"cmp"
	"reflect"
	"slices"
	"strings"
	"unicode"
)

// field is a field of a struct, or of one that it embeds.
type field struct {
	// column is the name in its tag, or else its Go name.
	column string
	goName string
	path   []int
	// optional says that a row need not have the column.
	optional bool
	// dbOnly says that its db tag has a name which encoding/json would not match.
	dbOnly bool
	// quoted says that encoding/json writes it as a string within a string.
	quoted bool
	// unreachable says that reflection cannot make the struct which holds it.
	unreachable bool
	// behind says that an outer field has much the same name, and the first choice of columns.
	behind  bool
	decoder *decoder
}

// layout finds a struct's fields by the names of columns.
type layout struct {
	fields []field
	// exact and folded give indexes into fields. Folded leaves out a name that two fields share.
	exact, folded map[string]int
}

func newLayout(t reflect.Type, names naming, decoderOf func(reflect.Type) *decoder) *layout {
	return layoutOf(appendFields(nil, t, nil, names, decoderOf))
}

func layoutOf(fields []field) *layout {
	l := &layout{exact: map[string]int{}, folded: map[string]int{}}
	// As in Go, an outer field hides an embedded one.
	slices.SortStableFunc(fields, func(a, b field) int { return cmp.Compare(len(a.path), len(b.path)) })
	var shared []string
	for _, f := range fields {
		folded := string(fold(nil, []byte(f.column)))
		rival, taken := l.folded[folded]
		switch {
		case taken && len(l.fields[rival].path) < len(f.path):
			if !slices.ContainsFunc(l.fields, func(outer field) bool { return strings.EqualFold(f.column, outer.column) }) {
				f.behind, f.optional = true, true
				l.fields = append(l.fields, f)
			}
			continue
		case taken:
			shared = append(shared, folded)
		}
		l.exact[f.column], l.folded[folded] = len(l.fields), len(l.fields)
		l.fields = append(l.fields, f)
	}
	for _, folded := range shared {
		delete(l.folded, folded)
	}
	return l
}

// leftOver finds a member that is spelled as a field is, in any case or in snake case, and that no outer field has taken.
func (f *field) leftOver(object []byte, outer []match) match {
	for members := (items{rest: object[1:], end: '}'}); members.next(); {
		name := string(members.name)
		if (strings.EqualFold(name, f.column) || name == snakeCase(f.column)) && !slices.ContainsFunc(outer, func(m match) bool { return string(m.column) == name }) {
			return match{column: members.name, value: members.value}
		}
	}
	return match{}
}

// maxEmbedding ends the search in a struct that embeds a pointer to itself.
const maxEmbedding = 8

func appendFields(fields []field, t reflect.Type, path []int, names naming, decoderOf func(reflect.Type) *decoder) []field {
	for f := range t.Fields() {
		db := strings.Split(f.Tag.Get("db"), ",")
		json := strings.Split(f.Tag.Get("json"), ",")
		tag := names(db[0], json[0])
		at := append(slices.Clip(path), f.Index...)
		inner := f.Type
		if inner.Kind() == reflect.Pointer {
			inner = inner.Elem()
		}
		switch {
		case tag == "-":
		case f.Anonymous && tag == "" && inner.Kind() == reflect.Struct:
			if len(at) < maxEmbedding {
				first := len(fields)
				fields = appendFields(fields, inner, at, names, decoderOf)
				for i := first; i < len(fields) && inner != f.Type && !f.IsExported(); i++ {
					fields[i].unreachable = true
				}
			}
		case f.IsExported():
			fields = append(fields, field{
				column: cmp.Or(tag, f.Name), goName: f.Name, path: at,
				optional: slices.Contains(db[1:], "optional"), decoder: decoderOf(f.Type),
				dbOnly: db[0] != "" && !strings.EqualFold(db[0], cmp.Or(json[0], f.Name)),
				quoted: inner.Kind() == reflect.String && slices.Contains(json[1:], "string"),
			})
		}
	}
	return fields
}

// naming picks a field's name from those in its two tags. An empty name stands for the field's own, and "-" for none.
type naming func(db, json string) string

func columnNames(db, json string) string { return cmp.Or(db, json) }
func jsonNames(_, json string) string    { return json }

// fits counts the members of an object that have a field.
func (l *layout) fits(object []byte) (count int) {
	var name [64]byte
	for members := (items{rest: object[1:], end: '}'}); members.next(); {
		_, exact := l.exact[string(members.name)]
		if _, folded := l.folded[string(fold(name[:0], members.name))]; exact || folded {
			count++
		}
	}
	return count
}

// isWhole reports whether an object's members are exactly the fields.
func (l *layout) isWhole(object []byte) bool {
	count := 0
	for members := (items{rest: object[1:], end: '}'}); members.next(); count++ {
		if _, exact := l.exact[string(members.name)]; !exact {
			return false
		}
	}
	return count == len(l.fields)
}

// names counts the members of an object that are spelled as a field is, but for case.
func (l *layout) names(object []byte) (count int) {
	for members := (items{rest: object[1:], end: '}'}); members.next(); {
		if slices.ContainsFunc(l.fields, func(f field) bool { return !f.behind && strings.EqualFold(f.column, string(members.name)) }) {
			count++
		}
	}
	return count
}

// namesByDBTag reports whether an object has a member that a db tag names, and the json tag of that field does not.
func (l *layout) namesByDBTag(object []byte) bool {
	for members := (items{rest: object[1:], end: '}'}); members.next(); {
		if i, ok := l.exact[string(members.name)]; ok && l.fields[i].dbOnly {
			return true
		}
	}
	return false
}

// fold appends a name in lower case and without separators, so that CurrentTripID is current_trip_id.
func fold(dst, name []byte) []byte {
	for i, c := range name {
		switch {
		case c > unicode.MaxASCII:
			return append(dst, bytes.Map(foldRune, name[i:])...)
		case 'A' <= c && c <= 'Z':
			dst = append(dst, c-'A'+'a')
		case !separates(rune(c)):
			dst = append(dst, c)
		}
	}
	return dst
}

func foldRune(r rune) rune {
	if separates(r) {
		return -1
	}
	return unicode.ToLower(r)
}

func separates(r rune) bool { return r == '_' || r == '-' || r == ' ' }

// in returns the field of a struct, and makes the embedded structs on the way to it.
func (f *field) in(v reflect.Value) reflect.Value {
	for _, i := range f.path {
		if v.Kind() == reflect.Pointer {
			v = pointee(v)
		}
		v = v.Field(i)
	}
	return v
}

func pointee(pointer reflect.Value) reflect.Value {
	if pointer.IsNil() {
		pointer.Set(reflect.New(pointer.Type().Elem()))
	}
	return pointer.Elem()
}
