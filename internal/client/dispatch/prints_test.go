package dispatch

import (
	"fmt"
	"slices"
	"testing"
)

func TestACopyIsKnownByItsBytesAmongManyOtherReads(t *testing.T) {
	const rows, batch = 300_000, 10_000
	ps, row := new(prints), func(i int) []byte { return fmt.Appendf(nil, `{"id":%d}`, i%rows) }
	for i := range 2 * rows {
		if ps.note(row(i), 1); i >= batch && !slices.Equal(ps.find(row(i-batch)), []typeID{1}) {
			t.Fatalf("row %d is forgotten after %d others", i-batch, batch)
		}
	}
	if ids := ps.find([]byte(`{"id":-1}`)); ids != nil {
		t.Errorf("a row that was never read has the types %v", ids)
	}
	if ps.note(row(rows-1), 2); len(ps.find(row(rows-1))) != 2 {
		t.Error("bytes that two tables have do not get the types of both")
	}
}
