package decode_test

import (
	"encoding/json"
	"testing"

	"github.com/jackc/pgx/v5/pgtype"
)

type address struct {
	Zip      string `db:"postal_code" json:"zip"`
	Verified bool   `db:"-" json:"verified"`
	Floor    int    `db:"floor" json:"-"`
}

// wrapped is how programs commonly give database/sql a JSON column.
type wrapped[T any] struct{ V T }

func (w *wrapped[T]) Scan(value any) error {
	text, _ := value.([]byte)
	return json.Unmarshal(text, &w.V)
}

func TestAValueInsideAColumnIsFoundUnderEitherTag(t *testing.T) {
	var got struct {
		JSON, Composite address
		Wrapped         wrapped[address]
		List            wrapped[[]int]
	}
	err := asMeant([]byte(`{"json":{"zip":"0150","verified":true},"composite":{"postal_code":"0151","floor":3},"wrapped":{"zip":"0152"},"list":[4]}`), &got)
	if err != nil || got.JSON != (address{Zip: "0150", Verified: true}) || got.Composite != (address{Zip: "0151", Floor: 3}) ||
		got.Wrapped.V != (address{Zip: "0152"}) || len(got.List.V) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestANumericFitsPgxsType(t *testing.T) {
	var got struct{ Fare, Tip pgtype.Numeric }
	err := asMeant([]byte(`{"fare":"12.50","tip":null}`), &got)
	if fare, _ := got.Fare.Value(); err != nil || fare != "12.50" || got.Tip.Valid {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestTagsThatCrossPutNoValueInAnotherField(t *testing.T) {
	type user struct {
		PublicID int `db:"public_id" json:"id"`
		ID       int `db:"id" json:"-"`
	}
	type price struct {
		Gross int `db:"amount" json:"gross"`
		Net   int `db:"net" json:"amount"`
	}
	var got struct {
		User            user
		JSON, Composite price
	}
	err := asMeant([]byte(`{"user":{"id":9},"json":{"gross":120,"amount":100},"composite":{"amount":120,"net":100}}`), &got)
	if err != nil || got.User != (user{PublicID: 9}) || got.JSON != (price{120, 100}) || got.Composite != got.JSON {
		t.Errorf("got %+v, %v", got, err)
	}
}
