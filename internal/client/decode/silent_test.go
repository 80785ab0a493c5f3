package decode_test

import (
	"database/sql"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/client/decode"
	"github.com/freshet/freshet/internal/model/column"
)

func TestNoValueIsCutOrRoundedSilently(t *testing.T) {
	for row, target := range map[string]any{
		`{"a":[1,2,3]}`:                 new(struct{ A [2]int }),
		`{"a":[1]}`:                     new(struct{ A [2]int }),
		`{"a":9007199254740993}`:        new(struct{ A float64 }),
		`{"a":16777217}`:                new(struct{ A float32 }),
		`{"a":"9007199254740993"}`:      new(struct{ A float64 }),
		`{"a":"-18446744073709551617"}`: new(struct{ A float64 }),
		`{"a":18446744073709551617}`:    new(struct{ A float64 }),
		`{"place_id":1}`:                new(struct{ *stop }),
	} {
		if err := asMeant([]byte(row), target); err == nil {
			t.Errorf("%s gave %+v", row, target)
		}
	}
}

func TestArraysAndMapsFollowTheSameRules(t *testing.T) {
	type row struct {
		Array       [1]stop
		Map         map[int]*stop
		Exact, Fare float64
	}
	var got row
	err := asMeant([]byte(`{"array":[{"place_id":1}],"map":{"7":{"place_id":2},"8":null},"exact":1152921504606846976,"fare":"9007199254740992.5"}`), &got)
	if want := (row{[1]stop{{PlaceID: 1}}, map[int]*stop{7: {PlaceID: 2}, 8: nil}, 1 << 60, 1 << 53}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// asMeant decodes a row whose columns are what the target takes them for.
func asMeant(row []byte, target any) error {
	return decode.Typed(row, column.Type{Kinds: column.Free}, target)
}

func TestNothingIsGuessedInARowWithoutTypes(t *testing.T) {
	type crossed struct {
		Shown string `db:"display_name" json:"name"`
	}
	type quoted struct {
		Code string `json:"code,string"`
	}
	for row, target := range map[string]any{
		`{"a":"done"}`:       new(struct{ A []byte }),
		`{"a":[49,50]}`:      new(struct{ A []byte }),
		`{"a":"ZG9uZQ=="}`:   new(struct{ A string }),
		`{"a":["1234"]}`:     new(struct{ A []sql.NullString }),
		`{"a":{"b":"done"}}`: new(struct{ A map[string][]byte }),
		`{"a":{"name":"ann-7","display_name":"Ann"}}`: new(struct{ A crossed }),
		`{"a":{"code":"\"x\""}}`:                      new(struct{ A quoted }),
	} {
		if err := decode.Typed([]byte(row), column.Type{}, target); err == nil || !strings.Contains(err.Error(), "without types") {
			t.Errorf("%s gave %+v, %v", row, target, err)
		}
	}
	var sure struct {
		ID           int
		Status, Note string
		Photo        []byte
	}
	if err := decode.Typed([]byte(`{"id":7,"status":"riding","note":"","photo":null}`), column.Type{}, &sure); err != nil || sure.Status != "riding" {
		t.Errorf("a row that leaves no doubt gave %+v, %v", sure, err)
	}
}

// model has the tags and the method that an HTTP API needs, beside those for its table.
type model struct {
	FareCents int `db:"fare_cents" json:"fareCents"`
}

func (m *model) UnmarshalJSON(text []byte) error {
	type plain model
	return json.Unmarshal(text, (*plain)(m))
}

// doubled has a method that understands its row.
type doubled struct {
	FareCents int `db:"fare_cents" json:"fare_cents"`
}

func (d *doubled) UnmarshalJSON(text []byte) error {
	type plain doubled
	defer func() { d.FareCents *= 2 }()
	return json.Unmarshal(text, (*plain)(d))
}

func TestUnmarshalJSONIsNotGivenColumnsThatOnlyDBTagsName(t *testing.T) {
	var row model
	if err := asMeant([]byte(`{"fare_cents":5}`), &row); err != nil || row.FareCents != 5 {
		t.Errorf("a row gave %+v, %v", row, err)
	}
	if err := asMeant([]byte(`{"id":5}`), &row); err == nil {
		t.Error("a row without the column was decoded")
	}
	var nested struct{ Composite, JSON model }
	if err := asMeant([]byte(`{"composite":{"fare_cents":5},"json":{"fareCents":6}}`), &nested); err != nil || nested.Composite.FareCents != 5 || nested.JSON.FareCents != 6 {
		t.Errorf("columns gave %+v, %v", nested, err)
	}
	var own doubled
	if err := asMeant([]byte(`{"fare_cents":5}`), &own); err != nil || own.FareCents != 10 {
		t.Errorf("a type whose tags agree gave %+v, %v", own, err)
	}
}

func TestAJSONColumnIsNotTakenForBytes(t *testing.T) {
	of := column.Type{Members: map[string]column.Type{"a": {Kinds: column.JSON}}}
	for _, row := range []string{`{"a":"done"}`, `{"a":[49,50]}`, `{"a":[]}`} {
		var got struct{ A []byte }
		if err := decode.Typed([]byte(row), of, &got); err == nil {
			t.Errorf("%s gave %q", row, got.A)
		}
		var raw struct{ A json.RawMessage }
		if err := decode.Typed([]byte(row), of, &raw); err != nil || `{"a":`+string(raw.A)+"}" != row {
			t.Errorf("%s gave %s, %v", row, raw.A, err)
		}
	}
}

// user has a column and a JSON member of one name, for different fields.
type user struct {
	ID       string `db:"id" json:"-"`
	PublicID string `db:"public_id" json:"id"`
	Name     string `db:"name"`
}

func (u *user) UnmarshalJSON(text []byte) error {
	type plain user
	return json.Unmarshal(text, (*plain)(u))
}

func TestAJSONColumnGoesToUnmarshalJSONThoughADBTagFitsOneMember(t *testing.T) {
	type level uint8
	var got struct {
		User   user
		Levels []level
	}
	of := column.Type{Members: map[string]column.Type{"user": {Kinds: column.JSON}, "levels": {Kinds: column.JSON}}}
	err := decode.Typed([]byte(`{"user":{"id":"u7","name":"Ann"},"levels":[1,2]}`), of, &got)
	if err != nil || got.User != (user{PublicID: "u7", Name: "Ann"}) || len(got.Levels) != 2 {
		t.Errorf("got %+v, %v", got, err)
	}
	if err := decode.Typed([]byte(`{"user":null,"levels":"high"}`), of, &got); err == nil {
		t.Errorf("a JSON string gave %v", got.Levels)
	}
}

func TestAnEmbeddedFieldTakesAColumnThatTheOuterOneOnlyResembles(t *testing.T) {
	type Audit struct {
		Synced string `db:"_status"`
		TripID int
	}
	var got struct {
		Audit
		Status string `db:"status"`
		Trip   string `db:"trip_id"`
	}
	err := asMeant([]byte(`{"_status":"synced","status":"cancelled","trip_id":"t7"}`), &got)
	if err != nil || got.Audit != (Audit{Synced: "synced"}) || got.Status != "cancelled" || got.Trip != "t7" {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAJSONColumnReadsBackAsEncodingJSONWroteIt(t *testing.T) {
	type discount struct{ Percent int }
	type fare struct {
		Given, None sql.Null[discount]
		Note        sql.NullString
		Code        string  `json:"code,string"`
		Spare       *string `json:"spare,omitempty,string"`
	}
	want := fare{
		Given: sql.Null[discount]{V: discount{20}, Valid: true}, Note: sql.NullString{String: "late", Valid: true},
		Code: `a"b`, Spare: new("c"),
	}
	row, err := json.Marshal(struct{ Fare fare }{want})
	if err != nil {
		t.Fatal(err)
	}
	var got struct{ Fare sql.Null[fare] }
	if err := asMeant(row, &got); err != nil || !got.Fare.Valid || !reflect.DeepEqual(got.Fare.V, want) {
		t.Errorf("%s gave %+v, %v", row, got, err)
	}
}

// profile calls the column display_name "name" in its JSON.
type profile struct {
	Shown string `db:"display_name" json:"name"`
}

func (p *profile) UnmarshalJSON(text []byte) error {
	type plain profile
	return json.Unmarshal(text, (*plain)(p))
}

func TestACompositeIsDecodedByDBTagsThoughAJSONTagFitsAnotherMember(t *testing.T) {
	row, text := []byte(`{"profile":{"name":"ann7","display_name":"Ann"}}`), column.Type{Kinds: column.Plain}
	shown := func(of column.Type) string {
		var got struct{ Profile profile }
		if err := decode.Typed(row, column.Type{Members: map[string]column.Type{"profile": of}}, &got); err != nil {
			t.Fatal(err)
		}
		return got.Profile.Shown
	}
	if got := shown(column.Type{Members: map[string]column.Type{"name": text, "display_name": text}}); got != "Ann" {
		t.Errorf("a composite gave %q", got)
	}
	if got := shown(column.Type{Kinds: column.JSON}); got != "ann7" {
		t.Errorf("a JSON column gave %q", got)
	}
	if err := decode.Typed(row, column.Type{}, new(struct{ Profile profile })); err == nil {
		t.Error("a value of unknown type was taken for one of the two")
	}
}

func TestAnOverriddenFieldTakesNoColumn(t *testing.T) {
	type Base struct {
		ID int32 `db:"id"`
	}
	var got struct {
		Base
		ID int64
	}
	if err := asMeant([]byte(`{"_id":"abc","ID":7}`), &got); err != nil || got.ID != 7 || got.Base.ID != 0 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAnEmbeddedFieldIsWeighedAgainstAllOuterOnes(t *testing.T) {
	type Base struct {
		ID        int32 `db:"id"`
		CreatedAt string
	}
	var got struct {
		Base
		ID     int64  `db:"id"`
		Mongo  string `db:"_id"`
		Synced string `db:"_created_at"`
	}
	err := asMeant([]byte(`{"id":5000000000,"_id":"abc","_created_at":"later","created_at":"first"}`), &got)
	if err != nil || got.Base != (Base{CreatedAt: "first"}) || got.ID != 5000000000 || got.Mongo != "abc" || got.Synced != "later" {
		t.Errorf("got %+v, %v", got, err)
	}
}
