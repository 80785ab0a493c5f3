package freshet_test

import (
	"database/sql"
	"database/sql/driver"
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/freshet/freshet"
)

func ExampleKey() {
	at := time.Date(2024, 2, 29, 0, 30, 0, 250_000_000, time.FixedZone("Berlin", 3600))
	fmt.Println(freshet.Key("trips", 42))
	fmt.Println(freshet.Key("stops", 42, at))
	fmt.Println(freshet.Key("fares", freshet.Date(at), "zone:a"))
	// Output:
	// trips:42
	// stops:42:2024-02-28T23%3A30%3A00.25Z
	// fares:2024-02-29:zone%3Aa
}

// rideID is stored with a prefix.
type rideID int

func (id *rideID) Value() (driver.Value, error) { return fmt.Sprint("r", int(*id)), nil }

// userID has the shape of a UUID, but is stored as text.
type userID [16]byte

func (id userID) Value() (driver.Value, error) { return fmt.Sprintf("usr_%x", id[:1]), nil }

func TestKeySpellsEachKindOfValue(t *testing.T) {
	type (
		tripID uint32
		city   string
		moment time.Time
		uuid   [16]byte
	)
	id, at := tripID(7), time.Date(2024, 2, 29, 10, 0, 0, 1999, time.UTC)
	for want, values := range map[string][]any{
		"t:7":                                    {7, int16(7), id, &id, sql.NullInt64{Int64: 7, Valid: true}},
		"t:r7":                                   {new(rideID(7))},
		"t:usr_a0":                               {userID{0xA0}, &userID{0xA0}},
		"t:a:b":                                  {"a:b", city("a:b"), pgtype.Text{String: "a:b", Valid: true}},
		"t:00ff":                                 {[]byte{0, 255}},
		"t:a0000000-0000-0000-0000-000000000000": {uuid{0xA0}, &uuid{0xA0}, pgtype.UUID{Bytes: uuid{0xA0}, Valid: true}},
		"t:2024-02-29T10:00:00.000001Z":          {at, &at, moment(at), pgtype.Timestamptz{Time: at, Valid: true}},
		"t:2024-02-29T10:00:00.000001":           {freshet.Timestamp(at)},
		"t:-infinity":                            {pgtype.Date{InfinityModifier: pgtype.NegativeInfinity, Valid: true}},
	} {
		for _, value := range values {
			if got := freshet.Key("t", value); got != want {
				t.Errorf("%#v gives %q, want %q", value, got, want)
			}
		}
	}
	for _, value := range []any{nil, (*int)(nil), 1.5, true, pgtype.Date{}, struct{}{}} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("%#v is taken for part of a key", value)
				}
			}()
			freshet.Key("t", value)
		}()
	}
}
