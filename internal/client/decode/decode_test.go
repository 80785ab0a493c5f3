package decode_test

import (
	"database/sql"
	"encoding/json"
	"math"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"
)

type Audit struct {
	CreatedAt time.Time
	ID        string // hidden
}

type stop struct {
	PlaceID int
	Next    *stop
}

type trip struct {
	*Audit
	ID            int64
	CurrentTripID *int64
	DeletedAt     sql.NullTime
	Day, Local    time.Time
	Fare, Rating  float64
	Note          sql.Null[string] `json:"remark,omitempty"`
	Rider         string           `db:"rider_name" json:"rider"`
	Photo         []byte
	Stops         []stop
	Extra         map[string]any
	Raw           json.RawMessage
	Address       netip.Addr
	Paid          bool
	Later         *int `db:"later,optional"`
	Derived       int  `json:"-"`
	Größe         uint8
}

func TestAnOrdinaryStructIsFilled(t *testing.T) {
	var got trip
	err := asMeant([]byte(`{"id":9007199254740993,"current_trip_id":7,"created_at":"2024-02-29T10:00:00.25Z","deleted_at":"2024-03-01T00:00:00Z",
		"day":"2024-02-29","local":"2024-02-29T12:00:00.5","fare":"12.50","rating":"Infinity","remark":null,"rider_name":"A \"B\" \\","photo":"AP8i",
		"stops":[{"place_id": 1, "next": {"placeId": 2}}, null],"extra":{"n": 9007199254740993, "s": "}"},"raw":null,"address":"10.0.0.1","paid":true,"größe":3,"unused":[1]}`), &got)
	day := time.Date(2024, 2, 29, 0, 0, 0, 0, time.UTC)
	want := trip{
		Audit: &Audit{CreatedAt: day.Add(10*time.Hour + 250*time.Millisecond)}, ID: 9007199254740993, CurrentTripID: new(int64(7)),
		DeletedAt: sql.NullTime{Time: day.AddDate(0, 0, 1), Valid: true}, Day: day, Local: day.Add(12*time.Hour + 500*time.Millisecond),
		Fare: 12.5, Rating: math.Inf(1), Rider: `A "B" \`, Photo: []byte{0, 255, '"'}, Stops: []stop{{1, &stop{PlaceID: 2}}, {}},
		Extra: map[string]any{"n": json.Number("9007199254740993"), "s": "}"}, Raw: json.RawMessage("null"),
		Address: netip.MustParseAddr("10.0.0.1"), Paid: true, Größe: 3,
	}
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestWhatCannotBeFilledIsAnErrorThatNamesTheColumn(t *testing.T) {
	type small struct {
		UserID    int8
		DeletedAt *time.Time `json:",omitempty"`
	}
	for row, want := range map[string]string{
		`{"user_id":1,"deleted":null}`:               `no column "deleted_at" for field DeletedAt`,
		`{"user_id":300,"deleted_at":null}`:          `column "user_id": this number does not fit int8`,
		`{"user_id":"1.5","deleted_at":null}`:        `column "user_id": this string does not fit int8`,
		`{"user_id":1,"deleted_at":"infinity"}`:      `column "deleted_at"`,
		`{"user_id":1,"userid":2,"deleted_at":null}`: `columns "user_id" and "userid" both match`,
		`{"user_id":1,"deleted_at":null`:             "not JSON",
	} {
		if err := asMeant([]byte(row), new(small)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", row, err)
		}
	}
}

func TestAnExactNameSettlesWhichColumnIsMeant(t *testing.T) {
	var got struct {
		A int `db:"user_id"`
	}
	for _, row := range []string{`{"user_id":1,"userid":2}`, `{"UserId":3,"userid":2,"user_id":1}`} {
		if err := asMeant([]byte(row), &got); err != nil || got.A != 1 {
			t.Errorf("%s: got %v, %v", row, got, err)
		}
	}
}

// Whatever encoding/json writes comes back the same, and no other input causes a panic.
func FuzzRow(f *testing.F) {
	f.Add(`a\"`, int64(-1), 1e21)
	f.Add(`{"stops":[{"next":[}],"id":"`, int64(0), 0.1)
	f.Fuzz(func(t *testing.T, text string, n int64, x float64) {
		_ = asMeant([]byte(text), new(trip))
		type row struct {
			Text  string
			Lists [][]string
			N     *int64
			X     float64
		}
		text = strings.ToValidUTF8(text, "?")
		got, want := row{}, row{text, [][]string{{text, "]"}, {}}, &n, x}
		if encoded, err := json.MarshalIndent(want, "", " "); err == nil {
			if err := asMeant(encoded, &got); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("%s: got %+v, %v", encoded, got, err)
			}
		}
	})
}

func BenchmarkRow(b *testing.B) {
	type row struct {
		ID           int64
		Status, Body string
		Rev          int64
	}
	text := []byte(`{"id":123456,"status":"riding","body":"` + strings.Repeat("x", 500) + `","rev":12}`)
	for name, into := range map[string]func([]byte, any) error{"decode": asMeant, "json.Unmarshal": json.Unmarshal} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := into(text, new(row)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
