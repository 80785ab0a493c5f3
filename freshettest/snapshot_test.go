package freshettest_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/freshettest"
)

func TestTheFakeServesSnapshotsAndCausalReads(t *testing.T) {
	fake := freshettest.New(t)
	fake.Set("trips:1", `{"id":1}`)
	session := fake.Client.NewSession()
	rows, err := session.Snapshot(t.Context(), "trips:2", "trips:1")
	if err != nil || rows[0] != nil {
		t.Fatalf("got %q (%v)", rows, err)
	}
	if trip, err := freshet.Decode[struct{ ID int }](rows[1], nil); err != nil || trip.ID != 1 {
		t.Errorf("decoded %+v (%v)", trip, err)
	}
	if row, err := session.Causal().Get(t.Context(), "trips:1"); err != nil || string(row) != `{"id":1}` {
		t.Errorf("a causal read got %q (%v)", row, err)
	}
	if rows, err := session.Snapshot(t.Context()); err != nil || len(rows) != 0 {
		t.Errorf("no keys gave %q (%v)", rows, err)
	}
	for _, keys := range [][]string{make([]string, 1025), {"trips:1", strings.Repeat("k", 1<<16)}} {
		if _, err := session.Snapshot(t.Context(), keys...); !errors.Is(err, freshet.ErrInvalid) {
			t.Errorf("%d keys gave %v", len(keys), err)
		}
	}
	for _, want := range []error{freshet.ErrRefused, freshet.ErrInvalid, freshet.ErrWriteLost} {
		fake.Fail("trips:2", want)
		if rows, err := session.Snapshot(t.Context(), "trips:1", "trips:2"); !errors.Is(err, want) || rows != nil {
			t.Errorf("got %q (%v), want %v", rows, err, want)
		}
	}
}
