package fill_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
)

// It is not parallel, since the room is the process's.
func TestBatchesKeepOnlySoManyBytesOfRows(t *testing.T) {
	const rows, rowBytes = 64, 3_000_000
	f := start(t, 0, fmt.Sprintf(`CREATE TABLE t (id bigint PRIMARY KEY, body text);
		INSERT INTO t SELECT id, repeat('x', %d) FROM generate_series(1, %d) id`, rowBytes, rows))
	// They all queue while the first connection is made.
	var fills []<-chan origin.Fill
	for id := range rows {
		fills = append(fills, f.begin(f.lease(f.Primary(), fmt.Sprint("t:", id+1))))
	}
	found, refused := 0, 0
	for _, result := range fills {
		if fill := <-result; fill.Outcome == origin.Found {
			found++
		} else if strings.Contains(fill.Error, "too many large rows") {
			refused++
		}
	}
	if found == 0 || refused == 0 {
		t.Errorf("of %d rows of %d bytes, %d were kept and %d refused", rows, rowBytes, found, refused)
	}
	f.expectRow(f.lease(f.Primary(), "t:1"), `{"id":1,"body":"`+strings.Repeat("x", rowBytes)+`"}`)
}
