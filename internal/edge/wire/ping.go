package wire

import "encoding/binary"

const shedBytes = 4

// AppendPing appends a ping. It says how many reads the client has shed since its last, because
// this node had more than it could answer.
func AppendPing(dst []byte, shed uint32) []byte {
	return binary.LittleEndian.AppendUint32(appendHeader(dst, KindPing, shedBytes), shed)
}

// ParsePing reads that count. A ping may also be empty.
func ParsePing(body []byte) (shed uint32) {
	if len(body) < shedBytes {
		return 0
	}
	return binary.LittleEndian.Uint32(body)
}
