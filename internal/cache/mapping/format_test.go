package mapping

import (
	"fmt"
	"hash/fnv"
	"io"
	"reflect"
	"testing"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/wal"
)

// shapes has the hash of each Format's memory.
var shapes = map[int]string{2: "a4271b4ee6ce7390"}

func describe(to io.Writer, t reflect.Type) {
	switch t.Kind() {
	case reflect.Array:
		fmt.Fprintln(to, t.Len())
		describe(to, t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			if field.PkgPath != "sync/atomic" {
				fmt.Fprintln(to, field.Name, field.Offset)
				describe(to, field.Type)
			}
		}
	}
}

// An application outlives many releases of its node, and would take one word for another.
func TestTheFormatRisesWithTheLayoutOfMemory(t *testing.T) {
	shape := fnv.New64a()
	fmt.Fprintln(shape, board.Bytes)
	describe(shape, reflect.TypeFor[board.Layout]())
	describe(shape, reflect.TypeFor[board.Record]())

	geometry := memory.Geometry{Limit: 20 << 20, HashKey: [2]uint64{1, 2}}
	mapped := make([]byte, geometry.Bytes())
	entries := memory.NewShared(geometry, mapped)
	for i := range 8 {
		meta := memory.Meta{Lower: 1, Upper: wal.LSN(1 + i%2), OwnHorizon: clock.Instant(i % 3), Timeline: 4, Generation: 5, Bucket: 6, Absent: i == 6, TooLarge: i == 7}
		entries.Update(fmt.Sprint("t:", i), func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) { return meta, []byte("row"), memory.Write })
	}
	shape.Write(mapped)
	if got := fmt.Sprintf("%x", shape.Sum64()); got != shapes[Format] {
		t.Errorf("shared memory now has the shape %s. If format %d has been released, raise Format; then record the shape here", got, Format)
	}
}
