package wire

import (
	"encoding/binary"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// A primary is its shard, run and timeline, and a byte that is not 0 if it is proved.
const (
	primaryRunAt      = shardBytes
	primaryTimelineAt = primaryRunAt + 4
	primaryProvedAt   = primaryTimelineAt + 4
	primaryBytes      = primaryProvedAt + 1
)

// AppendPrimaries appends the list of primaries that a node follows.
func AppendPrimaries(dst []byte, primaries []token.Primary) []byte {
	dst = appendHeader(dst, KindPrimaries, primaryBytes*len(primaries))
	for _, p := range primaries {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(p.Shard))
		dst = binary.LittleEndian.AppendUint32(dst, uint32(p.Incarnation))
		dst = binary.LittleEndian.AppendUint32(dst, uint32(p.Timeline))
		var proved byte
		if p.Proved {
			proved = 1
		}
		dst = append(dst, proved)
	}
	return dst
}

// ParsePrimaries reads that list, which shares no memory with the body.
func ParsePrimaries(body []byte) (primaries []token.Primary, _ error) {
	if len(body)%primaryBytes != 0 {
		return nil, malformed("primaries")
	}
	for ; len(body) > 0; body = body[primaryBytes:] {
		primaries = append(primaries, token.Primary{
			Shard:       keyspace.Shard(binary.LittleEndian.Uint16(body)),
			Incarnation: token.Incarnation(binary.LittleEndian.Uint32(body[primaryRunAt:])),
			Timeline:    wal.Timeline(binary.LittleEndian.Uint32(body[primaryTimelineAt:])),
			Proved:      body[primaryProvedAt] != 0,
		})
	}
	return primaries, nil
}
