// Package wire is the codec of the Go client's protocol, for both ends.
//
// A connection starts in RESP. After the command FRESHET 1 [password] and its reply, it carries
// frames: a 32-bit length, then that many bytes, of which the first is the Kind. Numbers are
// little-endian. Replies carry the id of their request and come in any order.
//
// Parse functions take a frame's body, refuse what is malformed, and never panic. The byte
// slices that they return point into the body, except where stated.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/freshet/freshet/internal/model/origin"
)

// The upgrade from RESP. The client sends nothing more until it has the reply.
const (
	Command = "FRESHET"
	Version = "1"
	// HoldingsVersion is for clients that do not work out the placement themselves.
	HoldingsVersion = "2"
	// Reply accepts the upgrade.
	Reply = "+OK read\r\n"
)

// AppendUpgrade appends the RESP command that starts the protocol.
func AppendUpgrade(dst []byte, password string) []byte {
	return AppendUpgradeTo(dst, Version, password)
}

// AppendUpgradeTo is AppendUpgrade for any version.
func AppendUpgradeTo(dst []byte, version, password string) []byte {
	words := []string{Command, version}
	if password != "" {
		words = append(words, password)
	}
	dst = fmt.Appendf(dst, "*%d\r\n", len(words))
	for _, word := range words {
		dst = fmt.Appendf(dst, "$%d\r\n%s\r\n", len(word), word)
	}
	return dst
}

// Kind says what a frame holds.
type Kind uint8

// Clients send KindGet and KindPing. Nodes send the rest.
const (
	KindGet Kind = iota + 1
	KindAnswer
	// KindPending says that a get has to wait. Its answer follows.
	KindPending
	_ // 4 and 5 are retired.
	_
	// KindPing asks for a KindPong, which has the node's Load.
	KindPing
	KindPong
	// KindTopology lists the nodes. It is a node's first frame, and is sent again on each change.
	KindTopology
	// KindDrain, with no body, says that the node will close soon. It still answers until then.
	KindDrain
	// KindClock has the node's clock at the arrival of each get or ping whose first reply follows,
	// until the next KindClock.
	KindClock
	// KindTypes describes a table's rows in the answers that follow.
	KindTypes
	// KindSplit lists the shards that have two primaries. It is sent on each change, and until then there are none.
	KindSplit
	// KindHolding takes the place of KindTopology under HoldingsVersion.
	KindHolding
	// KindPrimaries names the primary of each shard that the node follows. It is sent on each change.
	KindPrimaries
)

const (
	lengthBytes = 4
	// HeaderBytes is the size of a frame without its body.
	HeaderBytes = lengthBytes + 1
	// MaxFrameBytes is the size limit of a frame, header included.
	MaxFrameBytes = origin.MaxRowBytes + 128<<10
	// MaxGetBytes is the size limit of any frame from a client.
	MaxGetBytes = 64 << 10
)

// ErrMalformed is returned for bytes that are not a frame, or not the body that its kind has.
var ErrMalformed = errors.New("malformed frame")

func malformed(frame string) error { return fmt.Errorf("%w: %s", ErrMalformed, frame) }

// Frame is one message.
type Frame struct {
	Kind Kind
	Body []byte
}

// Next looks at the start of buffer, and returns the number of bytes that the frame there takes.
// If size is more than len(buffer) the frame is incomplete: call again with that many bytes.
func Next(buffer []byte) (frame Frame, size int, err error) {
	if len(buffer) < HeaderBytes {
		return Frame{}, HeaderBytes, nil
	}
	length := binary.LittleEndian.Uint32(buffer)
	if length == 0 || length > MaxFrameBytes-lengthBytes {
		return Frame{}, 0, fmt.Errorf("%w: length %d is not between 1 and %d", ErrMalformed, length, MaxFrameBytes-lengthBytes)
	}
	frame.Kind, size = Kind(buffer[lengthBytes]), lengthBytes+int(length)
	if size <= len(buffer) {
		frame.Body = buffer[HeaderBytes:size:size]
	}
	return frame, size, nil
}

// AppendEmpty appends a frame with no body, such as a drain.
func AppendEmpty(dst []byte, kind Kind) []byte { return appendHeader(dst, kind, 0) }

func appendHeader(dst []byte, kind Kind, bodyBytes int) []byte {
	return append(binary.LittleEndian.AppendUint32(dst, uint32(1+bodyBytes)), byte(kind))
}
