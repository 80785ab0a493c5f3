package wire

import (
	"encoding/binary"

	"github.com/freshet/freshet/internal/model/clock"
)

const clockBytes = 8

// AppendClock appends the frame that says when, by the node's clock, the next requests arrived.
func AppendClock(dst []byte, arrived clock.Instant) []byte {
	return binary.LittleEndian.AppendUint64(appendHeader(dst, KindClock, clockBytes), uint64(arrived))
}

// ParseClock reads the node's clock.
func ParseClock(body []byte) (clock.Instant, error) {
	if len(body) != clockBytes {
		return 0, malformed("clock")
	}
	return clock.Instant(binary.LittleEndian.Uint64(body)), nil
}
