package decode_test

import (
	"database/sql"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet/internal/client/decode"
	"github.com/freshet/freshet/internal/model/column"
)

func TestARowMustHaveEveryFieldWhateverHoldsItsStruct(t *testing.T) {
	type trip struct {
		ID        int
		Cancelled bool
	}
	type trips []*trip
	for row, targets := range map[string][]any{
		`[{"id":1}]`: {new([]trip), new(trips), new(*[]trip), new([1]trip), new([]sql.Null[trip]), new(sql.Null[[]trip])},
		`{"id":1}`:   {new(sql.Null[trip]), new(sql.Null[*trip])},
	} {
		for _, target := range targets {
			if err := asMeant([]byte(row), target); err == nil || !strings.Contains(err.Error(), `no column "cancelled"`) {
				t.Errorf("%T: %v", target, err)
			}
			if err := asMeant([]byte(strings.Replace(row, "}", `,"cancelled":true}`, 1)), target); err != nil {
				t.Errorf("%T, with the column: %v", target, err)
			}
		}
	}
}

// audited has a method of its own, which hides that of the struct that it embeds.
type audited struct {
	doubled
	Bytes int
}

func (a *audited) UnmarshalJSON(text []byte) error {
	a.Bytes = len(text)
	return nil
}

func TestAnEmbeddedStructsMethodDoesNotLeaveTheOtherFieldsEmpty(t *testing.T) {
	var got struct {
		doubled
		Cancelled bool
	}
	if err := asMeant([]byte(`{"fare_cents":5,"cancelled":true}`), &got); err != nil || got.FareCents != 10 || !got.Cancelled {
		t.Errorf("got %+v, %v", got, err)
	}
	if err := asMeant([]byte(`{"fare_cents":5}`), &got); err == nil {
		t.Error("a row without the column was decoded")
	}
	var own audited
	if err := asMeant([]byte(`{}`), &own); err != nil || own.Bytes != 2 {
		t.Errorf("a struct with its own method gave %+v, %v", own, err)
	}
}

func TestWrappedNullsAndTheTypesOfPgxAreFilled(t *testing.T) {
	type row struct {
		Note, None       struct{ sql.NullString }
		Day              struct{ sql.NullTime }
		Wait, Owed, Zero pgtype.Interval
		Noon             pgtype.Time
	}
	var got row
	want := row{
		Wait: pgtype.Interval{Months: 14, Days: 3, Microseconds: 5400_000_001, Valid: true},
		Owed: pgtype.Interval{Months: -1, Microseconds: -60_500_000, Valid: true},
		Zero: pgtype.Interval{Valid: true}, Noon: pgtype.Time{Microseconds: 43200e6, Valid: true},
	}
	want.Note.NullString = sql.NullString{String: "late", Valid: true}
	want.Day.NullTime = sql.NullTime{Time: time.Date(2024, 2, 29, 0, 0, 0, 0, time.UTC), Valid: true}
	err := asMeant([]byte(`{"note":"late","none":null,"day":"2024-02-29","wait":"P1Y2M3DT1H30M0.000001S","owed":"P-1MT-1M-0.5S","zero":"PT0S","noon":"12:00:00"}`), &got)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, text := range []string{`"infinity"`, `"P"`, `"P999999999Y"`, `"PT9999999999H"`, `"PT0.0000001S"`, `5`} {
		if err := asMeant([]byte(`{"a":`+text+`}`), new(struct{ A pgtype.Interval })); err == nil {
			t.Errorf("%s was taken for an interval", text)
		}
	}
}

// secret can also be read from a file of settings.
type secret []byte

func (s *secret) UnmarshalText(text []byte) error {
	*s = append(secret{}, text...)
	return nil
}

func TestNoSpellingOrTypeLetsAValueChange(t *testing.T) {
	for value, target := range map[string]any{
		`"9007199254740993.00"`: new(struct{ A float64 }), `9.007199254740993e15`: new(struct{ A float64 }), `"1e-400"`: new(struct{ A float64 }),
		`9007199254740993`: new(struct{ A pgtype.Float8 }), `16777217`: new(struct{ A pgtype.Float4 }),
		`"1234567.89"`: new(struct{ A float32 }), `1e-60`: new(struct{ A float32 }),
	} {
		if err := asMeant([]byte(`{"a":`+value+`}`), target); err == nil {
			t.Errorf("%s gave %+v", value, target)
		}
	}
	var large struct {
		A float32
		B float64
	}
	if err := asMeant([]byte(`{"a":1.8950099e+08,"b":9.999999999999999e+22}`), &large); err != nil || large.B != 1e23 {
		t.Errorf("floats as PostgreSQL spells them gave %v, %v", large, err)
	}
	type row struct {
		Third, Zero float64
		Tenth       float32
		Fare        pgtype.Float8
		Pin, Word   secret
	}
	var got row
	of := column.Type{Kinds: column.Free, Members: map[string]column.Type{"pin": {Kinds: column.Bytes}, "word": {Kinds: column.Plain}}}
	text := []byte(`{"third":"0.33333333333333333333","zero":"0.00","tenth":0.1,"fare":"12.50","pin":"YWJj","word":"YWJj"}`)
	want := row{1.0 / 3, 0, 0.1, pgtype.Float8{Float64: 12.5, Valid: true}, secret("abc"), secret("YWJj")}
	if err := decode.Typed(text, of, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// Lent has its method from Lender, through a pointer.
type (
	Lender struct{ Raw string }
	Lent   struct {
		*Lender
		Cancelled bool
	}
)

func (l *Lender) UnmarshalJSON(text []byte) error {
	l.Raw = string(text)
	return nil
}

func TestAMethodFromTwoLevelsDownLeavesNoFieldBetweenEmpty(t *testing.T) {
	var got struct {
		*Lent
		Fare int
	}
	if err := decode.Typed([]byte(`{"cancelled":true,"fare":9}`), column.Type{}, &got); err != nil || !got.Cancelled || got.Fare != 9 || got.Raw == "" {
		t.Errorf("got %+v, %v", got.Lent, err)
	}
}

func TestAFloat8TakesTheNearestFloat32(t *testing.T) {
	for value, want := range map[string]float32{
		`37.774929`: 37.774929, `-0.30000000000000004`: -0.3, `1.2345678912345e+20`: 1.2345678912345e+20, `1.2345678912345e-20`: 1.2345678912345e-20,
	} {
		var got struct {
			A float32
			B pgtype.Float4
			C []float32
		}
		err := asMeant([]byte(`{"a":`+value+`,"b":`+value+`,"c":[`+value+`]}`), &got)
		if err != nil || got.A != want || got.B.Float32 != want || got.C[0] != want {
			t.Errorf("%s gave %+v, %v", value, got, err)
		}
	}
	if err := asMeant([]byte(`{"a":1e+39}`), new(struct{ A float32 })); err == nil {
		t.Error("a float32 took a number past its range")
	}
}
