package decode

import (
	"cmp"
	"database/sql"
	"math"
	"math/big"
	"reflect"
	"regexp"

	"github.com/jackc/pgx/v5/pgtype"
)

var pgtypePath = reflect.TypeFor[pgtype.Interval]().PkgPath()

// scanText is for a type of pgx that reads PostgreSQL's own text, and no JSON.
func scanText(text []byte, v reflect.Value) error {
	if unquoted, isString := unquote(text); !isString || v.Addr().Interface().(sql.Scanner).Scan(string(unquoted)) != nil {
		return mismatch(text, v)
	}
	return nil
}

// decodeFloat is needed because the JSON methods of pgx's floats round what does not fit.
func decodeFloat(text []byte, v reflect.Value) error {
	v.FieldByName("Valid").SetBool(true)
	return decodeScalar(text, v.Field(0))
}

var isoInterval = regexp.MustCompile(`^"P(?:(-?\d+)Y)?(?:(-?\d+)M)?(?:(-?\d+)D)?(?:T(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?\d+(?:\.\d{1,6})?)S)?)?"$`)

// decodeInterval is needed because rows have intervals as ISO 8601 does, which pgx cannot read.
func decodeInterval(text []byte, v reflect.Value) error {
	const shortest, longest = len(`"P1D"`), 80
	if len(text) < shortest || len(text) > longest {
		return mismatch(text, v)
	}
	numbers := isoInterval.FindStringSubmatch(string(text))
	if numbers == nil {
		return mismatch(text, v)
	}
	fits := true
	// next adds up as many of the numbers as it has units.
	next := func(most int64, units ...int64) int64 {
		var sum, n big.Rat
		for _, unit := range units {
			numbers = numbers[1:]
			n.SetString(cmp.Or(numbers[0], "0"))
			sum.Add(&sum, n.Mul(&n, big.NewRat(unit, 1)))
		}
		whole := sum.Num().Int64()
		fits = fits && sum.Num().IsInt64() && -most-1 <= whole && whole <= most
		return whole
	}
	v.Set(reflect.ValueOf(pgtype.Interval{
		Months: int32(next(math.MaxInt32, 12, 1)), Days: int32(next(math.MaxInt32, 1)), Microseconds: next(math.MaxInt64, 3600e6, 60e6, 1e6), Valid: true,
	}))
	if !fits {
		return mismatch(text, v)
	}
	return nil
}
