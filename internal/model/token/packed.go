package token

import (
	"encoding/binary"
	"fmt"
	"strings"
)

// packedPrefix starts the short spelling of a queried part, which only cookies have. It is the four fields as bytes.
const packedPrefix = "q"

// Pack nearly halves the length of a keyless token's queried parts. The result is no token until Unpack has had it.
func Pack(text string) string {
	parts, _ := Parse(nil, []byte(text)) // A session's own token is well formed.
	spelled := make([]string, len(parts))
	for i, part := range parts {
		if spelled[i] = string(part.appendTo(nil)); !part.Queried() || len(part.Key) > 0 {
			continue
		}
		epoch, log := part.fields()
		fields, _ := binary.Append(nil, binary.BigEndian, packed{uint16(part.Shard), epoch, uint32(log), part.lsnField()}) // Its size is fixed.
		spelled[i] = packedPrefix + keyEncoding.EncodeToString(fields)
	}
	return strings.Join(spelled, ",")
}

type packed struct {
	Shard uint16
	Epoch uint64
	Log   uint32
	LSN   uint64
}

// Unpack undoes Pack, and leaves all else as it is.
func Unpack(text string) string {
	spelled := strings.Split(text, ",")
	for i, part := range spelled {
		var p packed
		encoded, isPacked := strings.CutPrefix(part, packedPrefix)
		if fields, err := keyEncoding.DecodeString(encoded); isPacked && err == nil && len(fields) == binary.Size(p) {
			_, _ = binary.Decode(fields, binary.BigEndian, &p)
			spelled[i] = fmt.Sprintf("%s%d.%d.%d.%x", prefix, p.Shard, p.Epoch, p.Log, p.LSN)
		}
	}
	return strings.Join(spelled, ",")
}
