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

// Load is what a node has served in about the last third of a second.
type Load struct {
	// Reads counts the requests of all clients, a second.
	Reads uint32
	// BusyPercent is how much it has used of the time that it could spend on them.
	BusyPercent uint8
}

const loadBytes = 4 + 1

// AppendPong appends the reply to a ping.
func AppendPong(dst []byte, load Load) []byte {
	return append(binary.LittleEndian.AppendUint32(appendHeader(dst, KindPong, loadBytes), load.Reads), load.BusyPercent)
}

// ParsePong reads a node's load, which is zero if the pong is empty.
func ParsePong(body []byte) Load {
	if len(body) < loadBytes {
		return Load{}
	}
	return Load{Reads: binary.LittleEndian.Uint32(body), BusyPercent: body[4]}
}
