package local

import (
	"fmt"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/lab/listtest"
	"github.com/freshet/freshet/internal/model/read"
)

// BenchmarkHitOnAList compares it with a hit on a row that is as long as the list's array.
func BenchmarkHitOnAList(b *testing.B) {
	for _, size := range []int{5, 20, 100} {
		b.Run(fmt.Sprint(size, " rows"), func(b *testing.B) {
			n, r := inProcess(b, 4<<30)
			go func() {
				for ; b.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
					n.commit()
				}
			}()
			var buffer []byte
			meta := memory.Meta{Lower: 1, Upper: 1, Timeline: 1, Generation: n.Layout().Generation}
			listtest.CompareHits(b, n.memory, meta, size, func(key string) bool {
				_, ok := r.Read(key, read.Bounded, nil, &buffer)
				if !ok {
					time.Sleep(50 * time.Millisecond) // the node may have been posting its record
					_, ok = r.Read(key, read.Bounded, nil, &buffer)
				}
				return ok
			})
		})
	}
}
