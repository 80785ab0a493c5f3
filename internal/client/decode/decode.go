// Package decode turns a row into a Go value. Package freshet states the rules.
//
// It is not encoding/json alone, because that matches no CurrentTripID to current_trip_id, and says
// nothing of a field that it left empty: a trip whose deleted_at was passed over would look live.
// Types that decode themselves and interfaces are still left to that package.
package decode

import (
	"bytes"
	"database/sql"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/model/column"
)

// Typed decodes a row, or a list of rows, into the zero value that target points to. Where the outcome depends on a type that is not given, it fails.
func Typed(row []byte, of column.Type, target any) error {
	if row = skipSpace(row); len(row) == 0 {
		return errSyntax
	}
	return decodeWhole(row, of, reflect.ValueOf(target).Elem())
}

// decodeWhole is for a row or a list of rows, which unlike a column's value must have every field.
func decodeWhole(text []byte, of column.Type, v reflect.Value) error {
	for v.Kind() == reflect.Pointer {
		v = pointee(v)
	}
	d := decoderOf(v.Type())
	if d.row == nil {
		return d.value(text, of, v)
	}
	return d.row(text, of, v)
}

// decoder decodes one Go type.
type decoder struct {
	// value gets JSON text that is neither empty nor null.
	value valueFunc
	// reads is the kind that it takes a string for. It is zero if that is up to the type, or to one within it.
	reads column.Kinds
	// wantsNull says that the type decodes null too. Any other stays zero.
	wantsNull bool
	// row is set for a type that takes a whole row or list otherwise than it takes a column's value.
	row valueFunc
}

type valueFunc func(text []byte, of column.Type, v reflect.Value) error

// leaf is for a Go type that has no parts to decode.
func leaf(decode func(text []byte, v reflect.Value) error) valueFunc {
	return func(text []byte, _ column.Type, v reflect.Value) error { return decode(text, v) }
}

func (d *decoder) decode(text []byte, of column.Type, v reflect.Value) error {
	switch other := of.Kinds &^ (d.reads | column.JSON | column.Free); {
	case string(text) == "null" && !d.wantsNull:
		return nil
	case unknown(of) && d.needsType(text, v):
		return errTextOrBytes
	case d.reads == column.Bytes && of.Kinds&column.JSON != 0 && d.needsType(text, v):
		return fmt.Errorf("only a bytea fits %s; use json.RawMessage for a JSON column", v.Type())
	case text[0] != '"' || d.reads == 0 || other == 0:
		return d.value(text, of, v)
	case other != of.Kinds:
		return errors.New("its type is being changed to or from bytea, or differs between shards, or between the reads that gave these bare bytes")
	case other == column.Bytes:
		return fmt.Errorf("a bytea does not fit %s; use []byte", v.Type())
	}
	return fmt.Errorf("only a bytea fits %s; use string", v.Type())
}

var decoders sync.Map // of reflect.Type to *decoder

func decoderOf(t reflect.Type) *decoder {
	known, ok := decoders.Load(t)
	if !ok {
		known, _ = decoders.LoadOrStore(t, builder{}.build(t))
	}
	return known.(*decoder)
}

// builder holds the decoders under construction, since a type may contain itself.
type builder map[reflect.Type]*decoder

func (b builder) build(t reflect.Type) *decoder {
	if b[t] != nil {
		return b[t]
	}
	d := &decoder{value: leaf(decodeJSON)}
	b[t] = d
	switch kind, pointer := t.Kind(), reflect.PointerTo(t); {
	case t == reflect.TypeFor[time.Time]():
		d.value, d.reads = leaf(decodeTime), column.Plain
	case t == reflect.TypeFor[pgtype.Numeric]():
		d.value, d.reads = leaf(decodeNumeric), column.Plain
	case t == reflect.TypeFor[pgtype.Interval]():
		d.value, d.reads = leaf(decodeInterval), column.Plain
	case t == reflect.TypeFor[pgtype.Float4](), t == reflect.TypeFor[pgtype.Float8]():
		d.value, d.reads = leaf(decodeFloat), column.Plain
	case t == reflect.TypeFor[pgtype.Text]():
		d.value, d.reads = leaf(decodeItself), column.Plain
	case pointer.Implements(reflect.TypeFor[json.Unmarshaler]()):
		if d.value, d.wantsNull = leaf(decodeItself), true; kind == reflect.Struct {
			columns := newLayout(t, columnNames, b.build)
			if embedded := lender(t, "UnmarshalJSON", 0); embedded != nil {
				d.fillBeside(embedded, columns)
			}
			d.preferDBTags(columns, newLayout(t, jsonNames, b.build))
		}
	case pointer.Implements(reflect.TypeFor[encoding.TextUnmarshaler]()), t == reflect.TypeFor[json.Number]():
		d.value = decodeText
	case t.PkgPath() == "database/sql" && strings.HasPrefix(t.Name(), "Null"):
		inner, own := b.build(t.Field(0).Type), newLayout(t, jsonNames, b.build)
		d.value = func(text []byte, of column.Type, v reflect.Value) error {
			// Within JSON, encoding/json writes such a type as the struct that it is.
			if text[0] == '{' && own.isWhole(text) {
				return own.decode(text, of, v, false)
			}
			v.Field(1).SetBool(true)
			return inner.decode(text, of, v.Field(0))
		}
		d.row = func(text []byte, of column.Type, v reflect.Value) error {
			v.Field(1).SetBool(true)
			return decodeWhole(text, of, v.Field(0))
		}
	case kind == reflect.Pointer:
		inner := b.build(t.Elem())
		d.value = func(text []byte, of column.Type, v reflect.Value) error { return inner.decode(text, of, pointee(v)) }
	case kind == reflect.Struct:
		columns := newLayout(t, columnNames, b.build)
		d.row = columns.row
		if members := newLayout(t, jsonNames, b.build); pointer.Implements(reflect.TypeFor[sql.Scanner]()) {
			d.value = b.scanner(t)
		} else {
			d.value = func(text []byte, of column.Type, v reflect.Value) error {
				byDBTags, err := usesDBTags(text, of, columns, members, (*layout).fits)
				if err != nil {
					return err
				}
				if byDBTags {
					return columns.decode(text, of, v, false)
				}
				return members.decode(text, of, v, false)
			}
		}
	case kind == reflect.Map && t.Elem().Kind() != reflect.Interface:
		inner := b.build(t.Elem())
		d.value = func(text []byte, of column.Type, v reflect.Value) error { return decodeMap(text, of, v, inner) }
	case kind == reflect.Array || kind == reflect.Slice && t.Elem().Kind() != reflect.Uint8:
		inner := b.build(t.Elem())
		d.value = func(text []byte, of column.Type, v reflect.Value) error { return decodeList(text, of, v, inner.decode) }
		d.row = func(text []byte, of column.Type, v reflect.Value) error { return decodeList(text, of, v, decodeWhole) }
	case kind == reflect.Slice:
		d.reads = column.Bytes
	case kind == reflect.String:
		d.value, d.reads = leaf(decodeString), column.Plain
	case reflect.Bool <= kind && kind <= reflect.Float64:
		d.value, d.reads = leaf(decodeScalar), column.Plain
	}
	return d
}

// scanner decodes a column into a struct that is a sql.Scanner.
func (b builder) scanner(t reflect.Type) valueFunc {
	if t.PkgPath() == pgtypePath {
		return leaf(scanText)
	}
	if path := lender(t, "Scan", 0); path != nil && t.Field(path[0]).IsExported() && t.Field(path[0]).Type.Kind() == reflect.Struct {
		embedded := t.Field(path[0])
		inner := b.build(embedded.Type)
		return func(text []byte, of column.Type, v reflect.Value) error {
			return inner.decode(text, of, v.FieldByIndex(embedded.Index))
		}
	}
	return leaf(scanJSON)
}

// preferDBTags passes over a struct's UnmarshalJSON where its db tags name other columns than that would look for.
func (d *decoder) preferDBTags(columns, members *layout) {
	if !slices.ContainsFunc(columns.fields, func(f field) bool { return f.dbOnly && !f.behind }) {
		return
	}
	d.row = columns.row
	d.value = func(text []byte, of column.Type, v reflect.Value) error {
		byDBTags, err := usesDBTags(text, of, columns, members, (*layout).names)
		if err != nil {
			return err
		}
		if byDBTags {
			return columns.decode(text, of, v, false)
		}
		return decodeItself(text, v)
	}
}

// usesDBTags reports whether a struct takes a column's object by its db tags, and not by its json tags.
func usesDBTags(text []byte, of column.Type, columns, members *layout, count func(*layout, []byte) int) (bool, error) {
	if text[0] != '{' {
		return false, nil
	}
	more := count(columns, text) > count(members, text)
	// A composite's members are columns, so a json tag that fits one of them does so by chance.
	return settle(of, more, more || columns.namesByDBTag(text))
}

// match is what a row has for one field.
type match struct {
	column, value []byte
	exact         bool
	// rival is a second column that matches as loosely as the first.
	rival []byte
}

// unwrap takes a string out of the one in which encoding/json has put it, for a field with the option "string".
func (m *match) unwrap(within column.Type) error {
	inner, isString := unquote(m.value)
	wrapped, err := settle(within, isString && json.Valid(inner) && inner[0] == '"', false)
	if wrapped {
		m.value = inner
	}
	return err
}

func (l *layout) row(text []byte, of column.Type, v reflect.Value) error {
	if text[0] == '[' {
		return errIsList
	}
	return l.decode(text, of, v, true)
}

// decode fills a struct. Only a whole row must have every field: a JSON column has no schema.
func (l *layout) decode(text []byte, of column.Type, v reflect.Value, wholeRow bool) error {
	if text[0] != '{' {
		return mismatch(text, v)
	}
	var few [24]match
	matches := append(few[:0], make([]match, len(l.fields))...)
	var name [64]byte
	members := items{rest: text[1:], end: '}'}
	for members.next() {
		if i, ok := l.exact[string(members.name)]; ok {
			matches[i] = match{column: members.name, value: members.value, exact: true}
		} else if i, ok := l.folded[string(fold(name[:0], members.name))]; ok && !matches[i].exact {
			matches[i] = match{column: members.name, value: members.value, rival: matches[i].column}
		}
	}
	if members.err != nil {
		return members.err
	}
	for i := range l.fields {
		f, m := &l.fields[i], &matches[i]
		if f.behind {
			*m = f.leftOver(text, matches[:i])
		}
		if f.quoted && !wholeRow {
			if err := m.unwrap(of); err != nil {
				return err
			}
		}
		switch {
		case m.rival != nil:
			return fmt.Errorf("columns %q and %q both match field %s; name one in its db tag", m.rival, m.column, f.goName)
		case m.value != nil && f.unreachable:
			return fmt.Errorf("column %q: field %s is behind an embedded pointer to an unexported struct; embed the struct itself", m.column, f.goName)
		case m.value != nil:
			if err := f.decoder.decode(m.value, member(of, m.column), f.in(v)); err != nil {
				return fmt.Errorf("column %q: %w", m.column, err)
			}
		case wholeRow && !f.optional:
			return fmt.Errorf(`no column %q for field %s, only %s; cache that column, or tag the field db:"column", db:"column,optional" or db:"-"`,
				snakeCase(f.column), f.goName, columnsOf(text))
		}
	}
	return nil
}

func columnsOf(row []byte) string {
	var names []string
	for members := (items{rest: row[1:], end: '}'}); members.next(); {
		names = append(names, string(members.name))
	}
	return fmt.Sprintf("%q", names)
}

// snakeCase spells a field's name as its column probably is.
func snakeCase(name string) string {
	var words []byte
	for i, c := range []byte(name) {
		if i > 0 && 'A' <= c && c <= 'Z' && 'a' <= name[i-1] && name[i-1] <= 'z' {
			words = append(words, '_')
		}
		words = append(words, c)
	}
	return string(bytes.ToLower(words))
}

func decodeString(text []byte, v reflect.Value) error {
	unescaped, ok := unescape(text)
	if !ok {
		return mismatch(text, v)
	}
	v.SetString(unescaped)
	return nil
}

// decodeScalar also takes strings, which is how rows hold a numeric, or a float that is not a number.
func decodeScalar(text []byte, v reflect.Value) error {
	digits, isString := unquote(text)
	if !isString {
		digits = text
	}
	var err error
	switch {
	case v.CanInt():
		var n int64
		n, err = strconv.ParseInt(string(digits), 10, v.Type().Bits())
		v.SetInt(n)
	case v.CanUint():
		var n uint64
		n, err = strconv.ParseUint(string(digits), 10, v.Type().Bits())
		v.SetUint(n)
	case v.CanFloat():
		var n float64
		n, err = parseFloat(string(digits), isString, v.Type().Bits())
		v.SetFloat(n)
	case string(digits) == "true" || string(digits) == "false":
		v.SetBool(digits[0] == 't')
	default:
		err = strconv.ErrSyntax
	}
	if err != nil {
		return mismatch(text, v)
	}
	return nil
}

// parseFloat refuses to round an integer or a numeric, which are exact. A float8 is not, and takes the nearest float32 unless that is zero.
func parseFloat(digits string, isString bool, bits int) (float64, error) {
	n, err := strconv.ParseFloat(digits, bits)
	spelledAsFloat := !isString && strings.ContainsAny(digits, ".eE")
	if narrowed := spelledAsFloat && bits == 32 && n != 0; err != nil || narrowed {
		return n, err
	}
	if rounds(digits, n, bits) {
		return n, strconv.ErrRange
	}
	return n, nil
}

// rounds reports whether n neither equals a number nor prints as it. Only a fraction may take the nearest float64, unless that is zero.
func rounds(digits string, n float64, bits int) bool {
	mantissa, _, scaled := strings.Cut(strings.ToLower(digits), "e")
	if n == 0 {
		return strings.ContainsAny(mantissa, "123456789")
	}
	if bits == 64 && math.Abs(n) < 1<<53 || math.IsNaN(n) || math.IsInf(n, 0) {
		return false
	}
	// PostgreSQL sometimes spells a large float with more digits than it needs.
	if _, decimals, _ := strings.Cut(mantissa, "."); scaled && digits == strconv.FormatFloat(n, 'e', len(decimals), 64) {
		return false
	}
	exact, readable := new(big.Rat).SetString(digits)
	printed, _ := new(big.Rat).SetString(strconv.FormatFloat(n, 'g', -1, bits))
	if !readable || exact.Cmp(printed) == 0 {
		return !readable
	}
	if exact.IsInt() {
		return exact.Cmp(new(big.Rat).SetFloat64(n)) != 0
	}
	nearest, _ := exact.Float64()
	return nearest != n
}

// decodeTime takes a timestamptz, or a timestamp or a date, which it reads as UTC.
func decodeTime(text []byte, v reflect.Value) (err error) {
	at := v.Addr().Interface().(*time.Time)
	unquoted, _ := unquote(text)
	switch {
	case len(unquoted) == len(time.DateOnly):
		*at, err = time.Parse(time.DateOnly, string(unquoted))
	case len(unquoted) > len(time.DateOnly) && bytes.ContainsAny(unquoted[len(time.DateOnly):], "Z+-"):
		err = at.UnmarshalText(unquoted)
	default:
		*at, err = time.Parse("2006-01-02T15:04:05", string(unquoted))
	}
	if err != nil {
		return mismatch(text, v)
	}
	return nil
}

// decodeNumeric is needed because that type's own JSON is a number, and a row's is a string.
func decodeNumeric(text []byte, v reflect.Value) error {
	if digits, isString := unquote(text); isString {
		text = digits
	}
	if v.Addr().Interface().(*pgtype.Numeric).Scan(string(text)) != nil {
		return errors.New("this value does not fit " + v.Type().String())
	}
	return nil
}

// scanJSON gives a struct an object or an array as database/sql would give it a JSON column. Its fields need not be the object's.
func scanJSON(text []byte, v reflect.Value) error {
	if text[0] != '{' && text[0] != '[' {
		return mismatch(text, v)
	}
	return v.Addr().Interface().(sql.Scanner).Scan(bytes.Clone(text))
}

// decodeText is for a type that reads a string as its own text, which the base64 of a bytea is not.
func decodeText(text []byte, of column.Type, v reflect.Value) error {
	if of.Kinds&column.Bytes == 0 {
		return decodeJSON(text, v)
	}
	var raw []byte
	if v.Kind() != reflect.Slice || v.Type().Elem() != reflect.TypeFor[byte]() {
		return fmt.Errorf("a bytea does not fit %s; use []byte", v.Type())
	}
	err := decoderOf(reflect.TypeOf(raw)).decode(text, of, reflect.ValueOf(&raw).Elem())
	v.SetBytes(raw)
	return err
}

func decodeItself(text []byte, v reflect.Value) error {
	return v.Addr().Interface().(json.Unmarshaler).UnmarshalJSON(text)
}

func decodeJSON(text []byte, v reflect.Value) error {
	stream := json.NewDecoder(bytes.NewReader(text))
	// Where the type is left open, a float64 would round bigints.
	stream.UseNumber()
	return stream.Decode(v.Addr().Interface())
}

// mismatch leaves the value out of its message, which may be logged.
func mismatch(text []byte, v reflect.Value) error {
	kind := "number"
	switch text[0] {
	case '"':
		kind = "string"
	case '{':
		kind = "object"
	case '[':
		kind = "array"
	case 't', 'f':
		kind = "boolean"
	}
	return errors.New("this " + kind + " does not fit " + v.Type().String())
}
