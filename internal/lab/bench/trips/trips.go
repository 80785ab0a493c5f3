// Package trips defines the rows that the bench writes.
//
// A row's content is a pure function of the seed, its id and its Version. So any machine can load
// the store, and a checker that knows a version can verify every byte without keeping a copy.
package trips

import (
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/freshet/freshet/internal/lab/workload"
)

// ID is a row's primary key. A row begins on shard ID % shards.
type ID int64

// FirstGrouped is below the rows of a workload's transactions, and above all others.
const FirstGrouped ID = 1 << 40

// CacheKey returns the key under which a cache holds the row.
func (id ID) CacheKey() string { return TripRow.CacheKey(id) }

// Rev counts the writes to a row, deletes included.
type Rev uint32

// Version is a state of a row. The zero Version is a row that has never existed.
type Version struct {
	Rev Rev
	// Body is the write that set the body, or zero if the row is absent.
	Body Rev
}

// Loaded is the version of the rows that exist before a run.
var Loaded = Version{Rev: 1, Body: 1}

// Present reports whether the row exists.
func (v Version) Present() bool { return v.Body != 0 }

// Statuses are the values that the small column takes in turn.
var Statuses = [...]string{"requested", "accepted", "arriving", "riding", "completed"}

// Status returns the small column.
func (r Rev) Status() string { return Statuses[r%Rev(len(Statuses))] }

// Content makes the bodies of one workload.
type Content struct {
	seed    uint64
	classes []workload.SizeClass
	// Bodies are windows on text, which is random, so PostgreSQL cannot compress one. It is short
	// enough to stay in the processor's cache while answers are compared with it.
	text string
}

const offsets = 1 << 15

// NewContent returns the content for a workload.
func NewContent(w *workload.Workload) *Content {
	const letters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"
	longest := 2 * workload.PlaceBytes
	for _, class := range w.Data.RowBytes {
		longest = max(longest, class.Max)
	}
	rng := rand.New(rand.NewPCG(w.Seed, 0xb0d1))
	text := make([]byte, offsets+longest)
	for i := range text {
		text[i] = letters[rng.IntN(len(letters))]
	}
	return &Content{seed: w.Seed, classes: w.Data.RowBytes, text: string(text)}
}

// Body returns the body that a write gave a row.
func (c *Content) Body(id ID, write Rev) string {
	draw := c.Draw(id, uint64(write))
	share := float64(draw>>40) / (1 << 24)
	class := &c.classes[0]
	for i := 1; i < len(c.classes) && share >= class.Share; i++ {
		share -= class.Share
		class = &c.classes[i]
	}
	size := class.Min + int(draw>>16&(1<<24-1)*uint64(class.Max-class.Min+1)>>24)
	return c.Text(draw, size)
}

// Draw returns a trip's nth random number.
func (c *Content) Draw(id ID, n uint64) uint64 { return mix(mix(c.seed+uint64(id)) + n) }

// Text returns random text, no longer than a body or a stop's place may be.
func (c *Content) Text(draw uint64, size int) string { return c.text[draw%offsets:][:size] }

// AppendJSON appends a version of a row as a cache would return it.
func (c *Content) AppendJSON(dst []byte, id ID, v Version) []byte {
	const otherColumns = 80
	body := c.Body(id, v.Body)
	dst = slices.Grow(dst, len(body)+otherColumns)
	dst = strconv.AppendInt(append(dst, `{"id":`...), int64(id), 10)
	dst = append(append(dst, `,"status":"`...), v.Rev.Status()...)
	dst = append(append(dst, `","body":"`...), body...)
	dst = strconv.AppendUint(append(dst, `","rev":`...), uint64(v.Rev), 10)
	return append(dst, '}')
}

// mix is the finalizer of SplitMix64.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
