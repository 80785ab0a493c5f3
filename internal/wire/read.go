package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// ID matches replies to a get. The client chooses it, and the node only echoes it.
type ID uint32

// Mode is the guarantee that a get asks for. It converts to cache.Mode.
type Mode uint8

// The modes.
const (
	Bounded Mode = iota
	Session
	Strict
)

// Status is how a get ended. It converts from cache.Status, which explains each.
type Status uint8

// The statuses.
const (
	Found Status = iota
	Absent
	Refused
	Elsewhere
	Invalid
	Lost
)

// Get asks for one key.
type Get struct {
	ID   ID
	Mode Mode
	// Fills says that the client would take a lease for this read.
	Fills bool
	// Wait is how long the node may hold the read, in whole milliseconds on the wire.
	Wait time.Duration
	// Key must be shorter than 64 kB.
	Key   []byte
	Token []byte
}

// Answer is the last reply to a get.
type Answer struct {
	ID     ID
	Status Status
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
	fillsFlag  = 0x80
)

func appendFixed(dst []byte, kind Kind, id ID, code byte, d time.Duration, first, second int) []byte {
	dst = appendHeader(dst, kind, fixedBytes+first+second)
	dst = append(binary.LittleEndian.AppendUint32(dst, uint32(id)), code)
	dst = binary.LittleEndian.AppendUint16(dst, uint16(min(max(d.Milliseconds(), 0), math.MaxUint16)))
	return binary.LittleEndian.AppendUint16(dst, uint16(first))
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
	code := byte(get.Mode)
	if get.Fills {
		code |= fillsFlag
	}
	dst = appendFixed(dst, KindGet, get.ID, code, get.Wait, len(get.Key), len(get.Token))
	return append(append(dst, get.Key...), get.Token...)
}

// ParseGet reads a get. It leaves the key and token for the cache to judge.
func ParseGet(body []byte, get *Get) error {
	key, token, ok := split(body)
	if !ok || Mode(body[idBytes]&^fillsFlag) > Strict {
		return malformed("get")
	}
	id, code, wait := readFixed(body)
	*get = Get{ID: id, Mode: Mode(code &^ fillsFlag), Fills: code&fillsFlag != 0, Wait: wait, Key: key, Token: token}
	return nil
}

// AppendAnswer appends an answer's frame.
func AppendAnswer(dst []byte, answer *Answer) []byte {
	row, reason := answer.Row, ""
	if answer.Status != Found {
		row, reason = nil, answer.Reason
	}
	dst = appendFixed(dst, KindAnswer, answer.ID, byte(answer.Status), answer.Fresh, len(answer.Token), len(row)+len(reason))
	return append(append(append(dst, answer.Token...), row...), reason...)
}

// NoRoomForRow is the reason of a refusal when the node had the row, but too many reads got theirs
// at one moment. Asking again is likely to be a hit.
const NoRoomForRow = "too many rows are waiting to be sent on this connection"

// AppendAnswerHead appends the frame of a Found answer up to its row, which must follow.
func AppendAnswerHead(dst []byte, answer *Answer) []byte {
	dst = appendFixed(dst, KindAnswer, answer.ID, byte(Found), answer.Fresh, len(answer.Token), len(answer.Row))
	return append(dst, answer.Token...)
}

// ParseAnswer reads an answer.
func ParseAnswer(body []byte, answer *Answer) error {
	token, rest, ok := split(body)
	if !ok || Status(body[idBytes]) > Lost {
		return malformed("answer")
	}
	id, code, fresh := readFixed(body)
	*answer = Answer{ID: id, Status: Status(code), Fresh: fresh, Token: token}
	if answer.Status == Found {
		answer.Row = rest
	} else {
		answer.Reason = string(rest)
	}
	return nil
}

// PeekID returns the id that a get, an answer or a pending starts with. For any other body it is
// meaningless.
func PeekID(body []byte) ID {
	if len(body) < idBytes {
		return 0
	}
	return ID(binary.LittleEndian.Uint32(body))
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
