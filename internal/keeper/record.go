package keeper

import (
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/clock"
)

// Recording is how a keeper reaches its shard's protocol.Record. It has at most one read and one write under way.
type Recording interface {
	// ReadRecord starts a linearizable read of the record and the shard's settings, and must lead to exactly one RecordRead with the
	// same sent. The keeper must have been reconfigured with what was read, or with something newer, before that.
	ReadRecord(sent clock.Instant)
	// WriteRecord stores a record, unless the stored one or the shard's settings are no longer those of the keeper's Config.
	// It must lead to exactly one RecordWritten. The keeper believes the new record only once it is reconfigured with it.
	WriteRecord(next protocol.Record)
}

// RecordRead takes the outcome of ReadRecord. It is an error if the shard's settings in etcd are not the keeper's.
func (k *Keeper) RecordRead(now, sent clock.Instant, err error) {}

// RecordWritten takes the outcome of WriteRecord.
func (k *Keeper) RecordWritten(now clock.Instant, err error) {}
