// Package mapping is how a node hands its memory to a reader on the same machine.
//
// The reader connects to the node's Unix socket, and sends the byte Greeting and a Hello. The node
// replies with an Offer, which carries two sealed files: the entries, and the board. From then
// on the reader sends Reports, and gets Terms for each that asks.
// A message is a 32-bit little-endian length, and that much JSON.
package mapping

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/placement"
)

// Format names all that node and reader must agree on: these messages, the layout of the entries and of the board,
// and the rules of board.Hit. It must rise in a release that changes any of them. A reader of another format
// uses the socket, so Hello, and an Offer's Refusal, Node and Addr, must stay as they are.
const Format = 2

// Greeting starts no RESP request, so stock clients can use the same socket.
const Greeting = 0xF7

// Hello asks for the memory.
type Hello struct {
	Format   int
	Password string
}

// Offer answers it.
type Offer struct {
	// Refusal, if set, says why there are no files.
	Refusal  string
	Node     placement.NodeID
	Addr     string
	Geometry memory.Geometry
}

// Terms let a reader use the memory, for as long as the board has their edition.
type Terms struct {
	Edition board.Edition
	Cluster placement.ClusterID
	// Tables describes the rows of each.
	Tables column.Type
	// Now was read while the reader waited.
	Now clock.Instant
}

// SampleEvery is how many hits a reader makes for each that it samples.
const SampleEvery = 32

// Report tells the node of reads that it did not see, or its hottest rows would look unread.
type Report struct {
	// Sampled are keys of hits picked at random, and AtRisk of those whose entries were next in line for eviction.
	Sampled, AtRisk []string
	// Hits is how many Sampled stands for.
	Hits       uint64
	WantsTerms bool
}

// The size limits of what a reader sends, and of what it receives.
const (
	MaxReportBytes = 256 << 10
	MaxTermsBytes  = 64 << 20
)

// Encode returns a message as it is sent.
func Encode[T Hello | Offer | Report | Terms](message *T) []byte {
	text, err := json.Marshal(message)
	if err != nil {
		panic(err) // none of these types can fail
	}
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...)
}

// Decode reads a message of at most limit bytes.
func Decode[T Hello | Offer | Report | Terms](from io.Reader, limit int) (*T, error) {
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
