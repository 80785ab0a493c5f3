package postgres

import (
	"encoding/binary"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/model/wal"
)

// replicationEpoch is the zero of the replication protocol's timestamps.
var replicationEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// StatusUpdate tells a WAL sender how far its log is written and flushed. Zero names no position, and
// none is ever named as applied.
func StatusUpdate(written, flushed wal.LSN, askForReply bool) *pgproto3.CopyData {
	status := append(make([]byte, 0, 34), 'r')
	for _, lsn := range []wal.LSN{written, flushed, 0} {
		status = binary.BigEndian.AppendUint64(status, uint64(lsn))
	}
	status = binary.BigEndian.AppendUint64(status, uint64(time.Since(replicationEpoch).Microseconds()))
	if askForReply {
		return &pgproto3.CopyData{Data: append(status, 1)}
	}
	return &pgproto3.CopyData{Data: append(status, 0)}
}
