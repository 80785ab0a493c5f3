// Package mapping is how a node hands its memory to a reader on the same machine.
//
// The reader connects to the node's Unix socket, and sends the byte Greeting and a Hello. The node
// replies with an Offer, which carries two sealed files: the entries, and the board of its
// knowledge. From then on the reader sends Reports, and gets a fresh.Snapshot for each that asks.
// A message is a 32-bit little-endian length, and that much JSON.
package mapping

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"io"
	"reflect"
	"sync"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

// version must rise with any change to the layout of memory or the board, or to the rules of a read.
const version = 1

// Format names all that node and reader must agree on. Besides the version, it covers the types
// that the rules work on, so that a new field cannot be forgotten.
var Format = sync.OnceValue(func() string {
	shape := fnv.New32a()
	EachField(reflect.TypeFor[struct {
		fresh.Snapshot
		memory.Meta
	}](), func(f reflect.StructField) { fmt.Fprintln(shape, f.Name, f.Type) })
	return fmt.Sprintf("%d.%08x", version, shape.Sum32())
})

// EachField visits the fields of all structs that JSON reaches from a type.
func EachField(t reflect.Type, visit func(reflect.StructField)) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		EachField(t.Elem(), visit)
	case reflect.Struct:
		for f := range t.Fields() {
			if f.Tag.Get("json") != "-" {
				visit(f)
				EachField(f.Type, visit)
			}
		}
	}
}

// Greeting starts no RESP request, so stock clients can use the same socket.
const Greeting = 0xF7

// Hello asks for the memory.
type Hello struct{ Format, Password string }

// Offer answers it.
type Offer struct {
	// Refusal, if set, says why there are no files.
	Refusal  string
	Node     placement.NodeID
	Addr     string
	Geometry memory.Geometry
	// Now was read while the reader waited.
	Now clock.Instant
}

// SampleEvery is how many hits each of Report.Sampled stands for.
const SampleEvery = 32

// Report tells the node of reads that it did not see, or its hottest rows would look unread.
type Report struct {
	// Sampled are keys of hits picked at random, and AtRisk of those whose entries were next in line for eviction.
	Sampled, AtRisk []string
	WantsSnapshot   bool
}

// The size limits of what a reader sends, and of what it receives.
const (
	MaxReportBytes   = 128 << 10
	MaxSnapshotBytes = 256 << 20
)

// Encode returns a message as it is sent.
func Encode[T Hello | Offer | Report | fresh.Snapshot](message *T) []byte {
	text, err := json.Marshal(message)
	if err != nil {
		panic(err) // none of these types can fail
	}
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...)
}

// Decode reads a message of at most limit bytes.
func Decode[T Hello | Offer | Report | fresh.Snapshot](from io.Reader, limit int) (*T, error) {
	var size uint32
	if err := binary.Read(from, binary.LittleEndian, &size); err != nil {
		return nil, err
	} else if int64(size) > int64(limit) {
		return nil, fmt.Errorf("a message of %d bytes is over the limit of %d", size, limit)
	}
	text, message := make([]byte, size), new(T)
	if _, err := io.ReadFull(from, text); err != nil {
		return nil, err
	}
	return message, json.Unmarshal(text, message)
}
