package wire

import (
	"encoding/binary"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
)

const clockBytes = 8

// AppendClock appends the frame that says when, by the node's clock, the next requests arrived.
func AppendClock(dst []byte, arrived clock.Instant) []byte {
	return binary.LittleEndian.AppendUint64(appendHeader(dst, KindClock, clockBytes), uint64(arrived))
}

// ParseClock reads the node's clock.
func ParseClock(body []byte) (clock.Instant, error) {
	if len(body) != clockBytes && len(body) != 2*clockBytes {
		return 0, malformed("clock")
	}
	return clock.Instant(binary.LittleEndian.Uint64(body)), nil
}

// AppendFirstClock appends a connection's first such frame, which also has the node's wall clock.
func AppendFirstClock(dst []byte, arrived clock.Instant, wall time.Time) []byte {
	dst = binary.LittleEndian.AppendUint64(appendHeader(dst, KindClock, 2*clockBytes), uint64(arrived))
	return binary.LittleEndian.AppendUint64(dst, uint64(wall.UnixNano()))
}

// ParseWallClock reads the wall clock of a frame that has one.
func ParseWallClock(body []byte) (time.Time, bool) {
	if len(body) != 2*clockBytes {
		return time.Time{}, false
	}
	return time.Unix(0, int64(binary.LittleEndian.Uint64(body[clockBytes:]))), true
}
