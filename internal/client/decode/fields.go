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
	// alias is a second name, which counts if no other field has it.
	alias  string
	goName string
	path   []int
	// optional says that a row need not have the column.
	optional bool
	// unreachable says that reflection cannot make the struct which holds it.
	unreachable bool
	decoder     *decoder
}

// layout finds a struct's fields by the names of columns.
type layout struct {
	fields []field
	// exact and folded give indexes into fields. Folded leaves out a name that two fields share.
	exact, folded map[string]int
}

func newLayout(t reflect.Type, names naming, decoderOf func(reflect.Type) *decoder) *layout {
	l := &layout{exact: map[string]int{}, folded: map[string]int{}}
	fields := appendFields(nil, t, nil, names, decoderOf)
	// As in Go, an outer field hides an embedded one.
	slices.SortStableFunc(fields, func(a, b field) int { return cmp.Compare(len(a.path), len(b.path)) })
	var shared []string
	for _, f := range fields {
		folded := string(fold(nil, []byte(f.column)))
		rival, taken := l.folded[folded]
		switch {
		case taken && len(l.fields[rival].path) < len(f.path):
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
	for i, f := range l.fields {
		folded := string(fold(nil, []byte(f.alias)))
		if _, taken := l.folded[folded]; !taken && f.alias != "" {
			l.folded[folded] = i
		}
	}
	return l
}

// maxEmbedding ends the search in a struct that embeds a pointer to itself.
const maxEmbedding = 8

func appendFields(fields []field, t reflect.Type, path []int, names naming, decoderOf func(reflect.Type) *decoder) []field {
	for f := range t.Fields() {
		db := strings.Split(f.Tag.Get("db"), ",")
		json, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		tag, alias := names(db[0], json)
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
				column: cmp.Or(tag, f.Name), alias: alias, goName: f.Name, path: at,
				optional: slices.Contains(db[1:], "optional"), decoder: decoderOf(f.Type),
			})
		}
	}
	return fields
}

// naming picks a field's names from those in its two tags. An empty name stands for the field's own, and "-" for none.
type naming func(db, json string) (name, alias string)

func columnNames(db, json string) (name, alias string) { return cmp.Or(db, json), "" }

// memberNames is for a struct inside a column. That may be JSON, or a composite type whose members have the db tags' names.
func memberNames(db, json string) (name, alias string) {
	switch {
	case db == "-":
		return json, ""
	case json == "-":
		return cmp.Or(db, json), ""
	}
	return json, db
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
