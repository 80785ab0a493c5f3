package wire

import (
	"bytes"
	"encoding/binary"
	"iter"
	"math"
	"time"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/span"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

// The token field of a Spanned get starts with its demand, and that of its answer with its span, whatever the status.
// So the frames of other reads, and the code that carries them, have no field for either.
const (
	logBytes    = 4 + 4 + 4 + 8
	DemandBytes = logBytes + 8 + 1
	SpanBytes   = logBytes + 8 + 8 + 8 + 2 + 2 + 1
)

// Separator stands between the keys of a Snapshot get, and between the rows of its answer. An absent row is empty.
// Neither a key of PostgreSQL's nor JSON can contain it.
const Separator = 0

// Elements returns the keys or rows in such a field.
func Elements(field []byte) iter.Seq[[]byte] { return bytes.SplitSeq(field, []byte{Separator}) }

var le = binary.LittleEndian

func appendLog(dst []byte, log span.Log) []byte {
	dst = le.AppendUint32(le.AppendUint32(dst, uint32(log.Database)), uint32(log.Timeline))
	return le.AppendUint64(le.AppendUint32(dst, uint32(log.Run)), uint64(log.Catalog))
}

func readLog(b []byte) span.Log {
	return span.Log{Database: token.Database(le.Uint32(b)), Timeline: wal.Timeline(le.Uint32(b[4:])),
		Run: token.Incarnation(le.Uint32(b[8:])), Catalog: origin.Fingerprint(le.Uint64(b[12:]))}
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// AppendDemand appends what comes before a Spanned get's token.
func AppendDemand(dst []byte, d *span.Demand) []byte {
	return append(le.AppendUint64(appendLog(dst, d.Log), uint64(d.At)), flag(d.Proved))
}

// CutDemand reads the token field of a Spanned get, and returns the token.
func CutDemand(field []byte, d *span.Demand) ([]byte, error) {
	if len(field) < DemandBytes || field[DemandBytes-1] > 1 {
		return nil, malformed("demand")
	}
	d.Log, d.At, d.Proved = readLog(field), wal.LSN(le.Uint64(field[logBytes:])), field[DemandBytes-1] == 1
	return field[DemandBytes:], nil
}

// AppendSpan appends what comes before the token of a Spanned get's answer. It rounds Quiet down, to at most 65 s.
func AppendSpan(dst []byte, s *span.Span) []byte {
	dst = le.AppendUint64(le.AppendUint64(appendLog(dst, s.Log), uint64(s.From)), uint64(s.Through))
	dst = le.AppendUint16(le.AppendUint64(dst, uint64(s.Epoch)), uint16(s.Shard))
	return append(le.AppendUint16(dst, uint16(min(max(s.Quiet.Milliseconds(), 0), math.MaxUint16))), flag(s.Ahead))
}

// CutSpan reads the token field of such an answer, and returns the token.
func CutSpan(field []byte, s *span.Span) ([]byte, error) {
	if len(field) < SpanBytes || field[SpanBytes-1] > 1 {
		return nil, malformed("span")
	}
	b := field[logBytes:]
	s.Log, s.From, s.Through, s.Epoch = readLog(field), wal.LSN(le.Uint64(b)), wal.LSN(le.Uint64(b[8:])), keyspace.Epoch(le.Uint64(b[16:]))
	s.Shard, s.Quiet, s.Ahead = keyspace.Shard(le.Uint16(b[24:])), time.Duration(le.Uint16(b[26:]))*time.Millisecond, b[28] == 1
	return field[SpanBytes:], nil
}
