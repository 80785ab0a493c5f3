package postgres

import (
	"encoding/binary"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/wal"
)

// replicationEpoch is the zero of the replication protocol's timestamps.
var replicationEpoch = time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC)

// StatusUpdate tells a WAL sender that an LSN is written, flushed and applied. Zero names no position.
func StatusUpdate(lsn wal.LSN, askForReply bool) *pgproto3.CopyData {
	status := append(make([]byte, 0, 34), 'r')
	for range 3 {
		status = binary.BigEndian.AppendUint64(status, uint64(lsn))
	}
	status = binary.BigEndian.AppendUint64(status, uint64(time.Since(replicationEpoch).Microseconds()))
	if askForReply {
		return &pgproto3.CopyData{Data: append(status, 1)}
	}
	return &pgproto3.CopyData{Data: append(status, 0)}
}
