package wire

import (
	"encoding/binary"

	"github.com/freshet/freshet/internal/model/keyspace"
)

const shardBytes = 2

// AppendSplit appends the list of shards that have two primaries.
func AppendSplit(dst []byte, shards []keyspace.Shard) []byte {
	dst = appendHeader(dst, KindSplit, shardBytes*len(shards))
	for _, shard := range shards {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(shard))
	}
	return dst
}

// ParseSplit reads that list, which shares no memory with the body.
func ParseSplit(body []byte) (shards []keyspace.Shard, _ error) {
	if len(body)%shardBytes != 0 {
		return nil, malformed("split")
	}
	for ; len(body) > 0; body = body[shardBytes:] {
		shards = append(shards, keyspace.Shard(binary.LittleEndian.Uint16(body)))
	}
	return shards, nil
}
