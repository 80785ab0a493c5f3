package local

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/read"
)

var benchRows = flag.Int("rows", 3_000_000, "how many rows BenchmarkHit reads among")

// BenchmarkHit reads rows of 200 to 1,100 bytes while the node rewrites 40,000 a second.
func BenchmarkHit(b *testing.B) {
	n, r := inProcess(b, int64(*benchRows)*1000)
	body, random := make([]byte, 1100), rand.New(rand.NewPCG(1, 5))
	write := func(key string) {
		n.memory.Update(key, func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) {
			return memory.Meta{Lower: 1, Upper: 1, Timeline: 1, Generation: n.Layout().Generation}, body[:200+random.IntN(900)], memory.Write
		})
	}
	key := func(i int) string { return fmt.Sprintf("t:%08d", i) }
	for i := range *benchRows {
		write(key(i))
	}
	go func() {
		for ; b.Context().Err() == nil; time.Sleep(time.Millisecond) {
			for range 40 {
				write(key(random.IntN(*benchRows)))
			}
			n.commit()
		}
	}()
	time.Sleep(time.Duration(*benchRows) * 20 * time.Microsecond) // for the pages to be merged

	// Keys are read in order from one string, so that fetching them costs no miss of its own.
	const keyBytes, drawn = 10, 1 << 22
	var all []byte
	for range drawn {
		all = append(all, key(rand.IntN(*benchRows))...)
	}
	keys, entries := string(all), r.attached.Load().entries
	// A row with no types is not hashed for Decode, which every real one is.
	r.attached.Load().label = new(client).Labeller(column.Type{Members: map[string]column.Type{"t": {Kinds: column.Free}}})
	run := func(name string, spread int, read func(key string, buffer []byte) bool) {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				missed, buffer := 0, make([]byte, 2*len(body))
				for i := rand.IntN(drawn); pb.Next(); i++ {
					if !read(keys[i%spread*keyBytes:][:keyBytes], buffer) {
						missed++
					}
				}
				if missed > b.N/100+10 {
					b.Errorf("%d of %d reads were not answered", missed, b.N)
				}
			})
		})
	}
	run("find, copy and clock", drawn, func(key string, buffer []byte) bool {
		var g memory.Glimpse
		defer func() { _ = recover() }()
		entries.Aim(readOnly(key), &g)
		return entries.Find(readOnly(key), &g) && copy(buffer, g.Row) > 0 && !time.Now().IsZero()
	})
	borrowed := func(key string, buffer []byte) bool {
		_, ok := r.Read(key, read.Bounded, nil, &buffer)
		return ok
	}
	run("borrowed", drawn, borrowed)
	run("borrowed, one key", 1, borrowed)
	session := tokenAt(1)
	run("borrowed, in a session with a token", drawn, func(key string, buffer []byte) bool {
		_, ok := r.Read(key, read.Session, session, &buffer)
		return ok
	})
	b.Run("borrowed, 16 at a time", func(b *testing.B) {
		var group [16]string
		buffer, next, missed := make([]byte, 2*len(body)), 0, 0
		for done := 0; done < b.N; done += len(group) {
			for i := range group {
				group[i], next = keys[next*keyBytes:][:keyBytes], (next+1)%drawn
			}
			batch := r.Begin()
			batch.Expect(group[:])
			for _, key := range group {
				if _, ok := batch.Read(key, read.Bounded, nil, &buffer); !ok {
					missed++
				}
			}
			batch.End()
		}
		if missed > b.N/100+10 {
			b.Errorf("%d of %d reads were not answered", missed, b.N)
		}
	})
	run("kept", drawn, func(key string, _ []byte) bool {
		_, ok := r.Read(key, read.Bounded, nil, new([]byte))
		return ok
	})
}
