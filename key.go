package freshet

import (
	"database/sql/driver"
	"encoding/hex"
	"fmt"
	"reflect"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// Key spells the key of a row, given its table's name and its primary key's values, in order.
// For a look-up, give its name and the values of its "key" or "by" columns.
//
//	Column        Value
//	an integer    any integer
//	text, enum    a string
//	uuid          a [16]byte, such as a uuid.UUID; or a pgtype.UUID
//	bytea         a []byte
//	timestamptz   a time.Time, or a pgtype.Timestamptz
//	timestamp     Timestamp(t), or a pgtype.Timestamp
//	date          Date(t), or a pgtype.Date
//
// Named types, pointers and other implementations of driver.Valuer count as what they stand for.
// Like PostgreSQL's drivers, Key drops what a time has below the microsecond. It panics on any other
// type, and on nil or NULL, which no key holds.
func Key(table string, values ...any) string {
	columns := make([]string, len(values))
	for i, value := range values {
		columns[i] = spell(value)
	}
	return keyspace.Join(table, columns)
}

// Date stands for the day that t shows in its own zone, as a value for Key.
func Date(t time.Time) pgtype.Date { return pgtype.Date{Time: t, Valid: true} }

// Timestamp stands for the day and time that t shows in its own zone, as a value for Key.
func Timestamp(t time.Time) pgtype.Timestamp { return pgtype.Timestamp{Time: t, Valid: true} }

var valuer = reflect.TypeFor[driver.Valuer]()

func spell(value any) string {
	v := reflect.ValueOf(value)
	// A pointer stands for what it points to, unless only the pointer knows its value.
	if v.Kind() == reflect.Pointer && !v.IsNil() && (!v.Type().Implements(valuer) || v.Type().Elem().Implements(valuer)) {
		return spell(v.Elem().Interface())
	}
	if v.Kind() == reflect.Struct && !v.Type().Implements(valuer) && v.CanConvert(reflect.TypeFor[time.Time]()) {
		value = v.Convert(reflect.TypeFor[time.Time]()).Interface()
	}
	kind := keyspace.TimestampTZ
	switch value.(type) {
	case pgtype.Date:
		kind = keyspace.Date
	case pgtype.Timestamp:
		kind = keyspace.Timestamp
	}
	plain, err := driver.DefaultParameterConverter.ConvertValue(value)
	if _, isText := plain.(string); !isText && v.Kind() == reflect.Array && v.CanConvert(reflect.TypeFor[[16]byte]()) {
		u := v.Convert(reflect.TypeFor[[16]byte]()).Interface().([16]byte)
		return fmt.Sprintf("%x-%x-%x-%x-%x", u[:4], u[4:6], u[6:8], u[8:10], u[10:])
	}
	switch plain := plain.(type) {
	case int64:
		return strconv.FormatInt(plain, 10)
	case string:
		return plain
	case []byte:
		return hex.EncodeToString(plain)
	case time.Time:
		return kind.FormatTime(plain)
	}
	if err == nil {
		err = fmt.Errorf("it is %v", plain)
	}
	panic(fmt.Sprintf("freshet: a value of type %T cannot be part of a key: %v", value, err))
}
