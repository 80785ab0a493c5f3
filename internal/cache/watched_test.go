package cache_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cache"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cache/watch"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/watching"
	"github.com/freshet/freshet/internal/protocol"
)

// rounds is one set of watches on real entries, of whose changes no feed tells.
type rounds struct {
	cache.Proven
	hub     *watch.Hub
	now     clock.Instant
	calls   uint64
	waiting bool
	told    []string
	spoil   func(*fresh.View)
}

// hitsOnly refuses the reads that would wait.
type hitsOnly struct{ *cache.Cache }

const noHit = "no hit"

func (h hitsOnly) Try(r *cache.Read, answer *cache.Answer) bool {
	if !h.Cache.Try(r, answer) {
		answer.Status, answer.Reason = read.Refused, noHit
	}
	return true
}

func newRounds(tb testing.TB, bytes int64, keys []string, row string) *rounds {
	entries := memory.New(bytes)
	tb.Cleanup(entries.Close)
	r := &rounds{Proven: cache.NewProven(entries, keys...), now: clock.Instant(time.Hour)}
	r.hub = watch.New(watch.Options{Cache: r.Cache, Reader: hitsOnly{r.Cache}, Wake: func() {}, Bytes: 1 << 30})
	var watches []watching.Entry
	for i, key := range keys {
		r.Put(key, row)
		watches = append(watches, watching.Entry{ID: watching.ID(i), Key: []byte(key)})
	}
	rand.Shuffle(len(watches), func(i, j int) { watches[i], watches[j] = watches[j], watches[i] })
	r.call(watches)
	if told := r.next(); len(told) != len(keys) {
		tb.Fatalf("%d of %d watches have a row", len(told), len(keys))
	}
	return r
}

func (r *rounds) call(entries []watching.Entry) {
	encode := func(dst []byte, e *watching.Event) []byte {
		r.told = append(r.told, string(e.Text))
		return dst
	}
	r.hub.Call(&watch.Call{Sequence: r.calls, Entries: entries, Encode: encode, Reply: func(watch.Reply) { r.waiting = false }})
	r.calls, r.waiting = r.calls+1, true
}

// next makes one round, and returns the texts of its events.
func (r *rounds) next() []string {
	r.now, r.told = r.now.Add(watching.LongestWait), nil
	r.Prove(r.now, r.spoil)
	for r.hub.Step(r.now) <= r.now || !r.waiting {
		if !r.waiting {
			r.call(nil)
		}
	}
	return r.told
}

func TestARoundFindsARowThatChangedInPlaceAndAtTheSamePosition(t *testing.T) {
	r := newRounds(t, 1<<20, []string{"t:1", "t:2"}, "aaa")
	for quietRounds, row := range []string{"bbb", "ccc", "bbb", "aaa", "bbb", "ccc"} {
		for range quietRounds {
			if told := r.next(); len(told) > 0 {
				t.Fatalf("with no change, a round told %q", told)
			}
		}
		r.Put("t:1", row)
		if told := r.next(); !slices.Equal(told, []string{row}) {
			t.Fatalf("after %d quiet rounds and a change to %q, a round told %q", quietRounds, row, told)
		}
	}
}

// A round does not look up an entry that it has seen unchanged, but the entry may have ceased to count.
func TestTheNextRoundUncoversAWatchWhoseEntryNoLongerCounts(t *testing.T) {
	view := func(spoil func(*fresh.View)) func(*rounds) { return func(r *rounds) { r.spoil = spoil } }
	layout := func(change func(*fresh.Layout)) func(*rounds) { return func(r *rounds) { r.Rearrange(change) } }
	for name, event := range map[string]func(*rounds){
		"it is removed":           func(r *rounds) { r.Remove("t:1") },
		"its proof is old":        view(func(v *fresh.View) { v.Horizon = v.Horizon.Add(-protocol.Usable) }),
		"its shard is dropped":    view(func(v *fresh.View) { v.Since = 100 }),
		"its timeline is dropped": view(func(v *fresh.View) { v.History.Timeline = 2 }),
		"its slot is given up":    layout(func(l *fresh.Layout) { l.Hold(keyspace.SlotSet{}) }),
		"its bucket moves away": layout(func(l *fresh.Layout) {
			l.Learn(0, protocol.Facts{Ownership: &origin.Ownership{Epoch: 2, Claims: []origin.Claim{{Bucket: 0, Epoch: 2}}}})
		}),
	} {
		t.Run(name, func(t *testing.T) {
			for quietRounds := range 20 {
				r := newRounds(t, 1<<20, []string{"t:1"}, "row")
				for range quietRounds {
					if told := r.next(); len(told) > 0 {
						t.Fatalf("with no change, a round told %q", told)
					}
				}
				event(r)
				if told := r.next(); len(told) != 1 || told[0] == "row" {
					t.Fatalf("after %d quiet rounds, the next told %q", quietRounds, told)
				}
			}
		})
	}
}

// BenchmarkRoundOfWatches has a node's part of workloads/watches.yaml, with the writes of half a second between rounds.
func BenchmarkRoundOfWatches(b *testing.B) {
	const watches, writes = 333_000, 1250
	keys, row := make([]string, watches), strings.Repeat("x", 650)
	for i := range keys {
		keys[i] = fmt.Sprint("trips:", i)
	}
	r := newRounds(b, 800<<20, keys, row)
	for range 5 {
		r.next()
	}
	for b.Loop() {
		for range writes {
			r.Put(keys[rand.IntN(watches)], row)
		}
		r.next()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*watches), "ns/watch")
}
