package fill_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/room"
)

// It is not parallel, since the room is the process's.
func TestBatchesKeepOnlySoManyBytesOfRows(t *testing.T) {
	const rows, rowBytes, largeBytes = 64, 300_000, 3_000_000
	f := start(t, 0, fmt.Sprintf(`CREATE TABLE t (id bigint PRIMARY KEY, body text);
		INSERT INTO t SELECT id, repeat('x', %d) FROM generate_series(1, %d) id;
		INSERT INTO t VALUES (0, repeat('x', %d))`, rowBytes, rows, largeBytes))
	// To encode a whole room of rows can take a slow machine longer than a batch may last.
	var others room.Room
	defer others.Release()
	if !others.Take(32 << 20) {
		t.Fatal("the room is not free")
	}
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
		} else {
			t.Errorf("got outcome %d %s", fill.Outcome, fill.Error)
		}
	}
	if found == 0 || refused == 0 {
		t.Errorf("of %d rows of %d bytes, %d were kept and %d refused", rows, rowBytes, found, refused)
	}
	f.expectRow(f.lease(f.Primary(), "t:1"), `{"id":1,"body":"`+strings.Repeat("x", rowBytes)+`"}`)
	others.Release()
	f.expectRow(f.lease(f.Primary(), "t:0"), `{"id":0,"body":"`+strings.Repeat("x", largeBytes)+`"}`)
}

func TestARowIsNotReceivedWithoutRoom(t *testing.T) {
	f := start(t, 0, `CREATE TABLE t (id bigint PRIMARY KEY, body jsonb);
		INSERT INTO t VALUES (1, '1'), (2, to_jsonb(repeat('x', 12000000)))`)
	small, large := f.lease(f.Primary(), "t:1"), f.lease(f.Primary(), "t:2")
	var others room.Room
	defer others.Release()
	for others.Take(1 << 20) {
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f.expectFailure(large, "too many large rows")
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > origin.MaxRowBytes {
		t.Errorf("refusing it took %d bytes", after.TotalAlloc-before.TotalAlloc)
	}
	f.expectRow(small, `{"id":1,"body":1}`)
	others.Release()
	if got := f.fill(large); got.Outcome != origin.TooLarge {
		t.Errorf("with room, got outcome %d %s", got.Outcome, got.Error)
	}
}
