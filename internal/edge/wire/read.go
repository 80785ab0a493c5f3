package wire

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/read"
)

// ID matches replies to a get. The client chooses it, and the node only echoes it.
type ID uint32

// Get asks for one key.
type Get struct {
	ID   ID
	Mode read.Mode
	// Wait is how long the node may hold the read, in whole milliseconds on the wire.
	Wait time.Duration
	// Key must be shorter than 64 kB.
	Key   []byte
	Token []byte
	// Lot and Behalf, if set, end the frame, and the mode's byte has hasLot and hasBehalf.
	Lot    read.Lot
	Behalf read.Behalf
}

const (
	hasLot, lotBytes       = 0x40, 2
	hasBehalf, behalfBytes = 0x20, 4 + 2
)

// Answer is the last reply to a get.
type Answer struct {
	ID     ID
	Status read.Status
	// Fresh is how long after the get was sent a Found or Absent answer stays within the
	// staleness bound, in whole milliseconds on the wire. Negative is sent as zero.
	Fresh time.Duration
	// Token is the session's next token, and must be shorter than 64 kB.
	Token []byte
	// Row is sent with Found, and Reason with any other status.
	Row    []byte
	Reason string
}

const (
	idBytes = 4
	// Gets and answers start alike: an id, a byte, milliseconds, and the length of the first of
	// the two byte strings that follow.
	fixedBytes = idBytes + 1 + 2 + 2
)

// appendFixed also makes room for the rest of the frame.
func appendFixed(dst []byte, kind Kind, id ID, code byte, d time.Duration, first, second int) []byte {
	const size = HeaderBytes + fixedBytes
	dst = slices.Grow(dst, size+first+second)[:len(dst)+size]
	start := (*[size]byte)(dst[len(dst)-size:])
	appendHeader(start[:0], kind, fixedBytes+first+second)
	body := start[HeaderBytes:]
	binary.LittleEndian.PutUint32(body, uint32(id))
	body[idBytes] = code
	binary.LittleEndian.PutUint16(body[idBytes+1:], uint16(min(max(d.Milliseconds(), 0), math.MaxUint16)))
	binary.LittleEndian.PutUint16(body[fixedBytes-2:], uint16(first))
	return dst
}

// split cuts out the two byte strings of a get or an answer.
func split(body []byte) (first, second []byte, ok bool) {
	if len(body) < fixedBytes {
		return nil, nil, false
	}
	end := fixedBytes + int(binary.LittleEndian.Uint16(body[fixedBytes-2:]))
	if end > len(body) {
		return nil, nil, false
	}
	return body[fixedBytes:end:end], body[end:], true
}

func readFixed(body []byte) (ID, byte, time.Duration) {
	milliseconds := binary.LittleEndian.Uint16(body[idBytes+1:])
	return ID(binary.LittleEndian.Uint32(body)), body[idBytes], time.Duration(milliseconds) * time.Millisecond
}

// AppendGet appends a get's frame.
func AppendGet(dst []byte, get *Get) []byte {
	code, end := byte(get.Mode), make([]byte, 0, lotBytes+behalfBytes)
	if get.Lot != 0 {
		code, end = code|hasLot, binary.LittleEndian.AppendUint16(end, uint16(get.Lot))
	}
	if get.Behalf.Client != 0 {
		code, end = code|hasBehalf, binary.LittleEndian.AppendUint32(end, uint32(get.Behalf.Client))
		end = binary.LittleEndian.AppendUint16(end, get.Behalf.Waiting)
	}
	dst = appendFixed(dst, KindGet, get.ID, code, get.Wait, len(get.Key), len(get.Token)+len(end))
	return append(append(append(dst, get.Key...), get.Token...), end...)
}

// ParseGet reads a get. It leaves the key and token for the cache to judge.
func ParseGet(body []byte, get *Get) error {
	key, token, ok := split(body)
	if !ok || read.Mode(body[idBytes]&^(hasLot|hasBehalf)) > read.LastMode {
		return malformed("get")
	}
	id, code, wait := readFixed(body)
	// To copy a Get that has just been filled in would stall the processor.
	*get = Get{}
	get.ID, get.Mode, get.Wait, get.Key, get.Token = id, read.Mode(code&^(hasLot|hasBehalf)), wait, key, token
	if code&hasBehalf != 0 {
		end := len(token) - behalfBytes
		if end < 0 || binary.LittleEndian.Uint32(token[end:]) == 0 {
			return malformed("get")
		}
		get.Behalf = read.Behalf{Client: read.Client(binary.LittleEndian.Uint32(token[end:])), Waiting: binary.LittleEndian.Uint16(token[end+4:])}
		token = token[:end]
		get.Token = token
	}
	if code&hasLot != 0 {
		end := len(token) - lotBytes
		if end < 0 || binary.LittleEndian.Uint16(token[end:]) == 0 {
			return malformed("get")
		}
		get.Token, get.Lot = token[:end], read.Lot(binary.LittleEndian.Uint16(token[end:]))
	}
	return nil
}

// AppendAnswer appends an answer's frame.
func AppendAnswer(dst []byte, answer *Answer) []byte {
	row, reason := answer.Row, ""
	if answer.Status != read.Found {
		row, reason = nil, answer.Reason
	}
	dst = appendFixed(dst, KindAnswer, answer.ID, byte(answer.Status), answer.Fresh, len(answer.Token), len(row)+len(reason))
	return append(append(append(dst, answer.Token...), row...), reason...)
}

// NoRoomForRow is the reason of a refusal when the node had the row, but too many reads got theirs
// at one moment. Asking again is likely to be a hit.
const NoRoomForRow = "too many rows are waiting to be sent on this connection"

// ParseAnswer reads an answer.
func ParseAnswer(body []byte, answer *Answer) error {
	token, rest, ok := split(body)
	if !ok || read.Status(body[idBytes]) > read.Lost {
		return malformed("answer")
	}
	id, code, fresh := readFixed(body)
	*answer = Answer{} // and no literal with fields, as in ParseGet
	answer.ID, answer.Status, answer.Fresh, answer.Token = id, read.Status(code), fresh, token
	if answer.Status == read.Found {
		answer.Row = rest
	} else {
		answer.Reason = string(rest)
	}
	return nil
}

// AppendPending appends the frame that says that a get has to wait.
func AppendPending(dst []byte, id ID) []byte {
	return binary.LittleEndian.AppendUint32(appendHeader(dst, KindPending, idBytes), uint32(id))
}

// ParsePending reads the id of the get that has to wait.
func ParsePending(body []byte) (ID, error) {
	if len(body) != idBytes {
		return 0, malformed("pending")
	}
	return ID(binary.LittleEndian.Uint32(body)), nil
}

// Answers returns the id of the get that a frame answers, if it is an answer.
func (f Frame) Answers() (ID, bool) {
	if f.Kind != KindAnswer || len(f.Body) < idBytes {
		return 0, false
	}
	return ID(binary.LittleEndian.Uint32(f.Body)), true
}
