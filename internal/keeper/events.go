package keeper

import (
	"fmt"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// Receive takes a message from a node.
func (k *Keeper) Receive(now clock.Instant, from placement.NodeID, message protocol.Message) {
	switch {
	case message.Poll != nil:
		k.feed.Polled(now, k.feed.Hear(now, from, message.Registration, message.Poll.Sent), message.Poll)
	case message.Want != nil:
		k.stalls.wantedAt = now
		k.guard.Wanted(now, k.feed.Hear(now, from, message.Registration, message.Want.Sent), message.Want)
	case message.Notice != nil:
		k.prober.UrgeRound(now)
	}
}

// Probed takes a member's answer.
func (k *Keeper) Probed(now clock.Instant, member int, sample origin.Sample) {
	if sample.Ownership.Epoch != 0 && sample.Ownership.Shard != k.config.Shard {
		k.ProbeFailed(now, member, fmt.Errorf("it was set up as shard %d", sample.Ownership.Shard))
		return
	}
	if err := k.prober.CheckAddress(member); err != nil {
		k.ProbeFailed(now, member, err)
		return
	}
	shared, forked := k.prober.Probed(now, member, &sample)
	if !k.config.Spec.Members[member].Out {
		k.guard.Probed(now, member, &sample)
		k.stream.Probed(now, member, &sample, shared, forked)
		k.feed.Probed(member, &sample)
	}
}

// ProbeFailed takes the failure of a probe.
func (k *Keeper) ProbeFailed(now clock.Instant, member int, err error) {
	k.prober.ProbeFailed(now, member, err)
	k.guard.Disconnected(now, member)
	k.guard.Recheck()
}

// ProbeOverdue says that a probe has been out for long, and may yet be answered.
func (k *Keeper) ProbeOverdue(now clock.Instant, member int, err error) {
	k.prober.ProbeOverdue(now, member, err)
}

// Redialed takes the outcome of Redial: see prober.Prober.Redialed.
func (k *Keeper) Redialed(now clock.Instant, member int, sent clock.Instant, primary origin.ServerTime, err error) {
	k.prober.Redialed(now, member, sent, primary, err)
}

// RecordRead takes the outcome of ReadRecord. It is an error if the shard's settings in etcd are not the keeper's.
func (k *Keeper) RecordRead(now, sent clock.Instant, err error) {
	k.prober.RecordRead(now, sent, err)
	if err == nil {
		k.guard.Recheck()
	}
}

// RecordWritten takes the outcome of WriteRecord.
func (k *Keeper) RecordWritten(now clock.Instant, err error) {
	k.prober.RecordWritten(now, err)
}

// StreamStarted says that the stream will deliver every commit that ends after a position.
func (k *Keeper) StreamStarted(now clock.Instant, id StreamID, start origin.StreamStart) {
	k.stream.Started(now, id, start)
}

// StreamAwaitsRecords says that the stream's slot has begun a step which needs forced records.
func (k *Keeper) StreamAwaitsRecords(now clock.Instant, id StreamID) {
	k.stream.AwaitsRecords(now, id)
}

// StreamProgress takes the next commits, after which none is missing up to through.
func (k *Keeper) StreamProgress(now clock.Instant, id StreamID, commits []origin.Commit, through wal.LSN) {
	k.stream.Progress(now, id, commits, through)
}

// StreamEnded says that the stream failed.
func (k *Keeper) StreamEnded(now clock.Instant, id StreamID, err error) {
	k.stream.Ended(now, id, err)
}

// ScoutStarted says what the scout is about to read.
func (k *Keeper) ScoutStarted(now clock.Instant, id ScoutID, start origin.ScoutStart) {
	k.stream.ScoutStarted(now, id, start)
}

// ScoutProgress takes the keys of the next commits, after which none is missing up to through.
func (k *Keeper) ScoutProgress(now clock.Instant, id ScoutID, commits []origin.Commit, through wal.LSN) {
	k.stream.ScoutProgress(now, id, commits, through)
}

// ScoutInside says that the log which the scout has read ends inside a record, which began at from.
func (k *Keeper) ScoutInside(id ScoutID, from, to wal.LSN) {
	k.stream.ScoutInside(id, from, to)
}

// ScoutEnded says that the scout failed.
func (k *Keeper) ScoutEnded(now clock.Instant, id ScoutID) {
	k.stream.ScoutEnded(now, id)
}

// Surveyed takes the outcome of a survey, which has no stamp if it failed, and the later landmarks that it found.
func (k *Keeper) Surveyed(now clock.Instant, id StreamID, found origin.Surveyed, also ...origin.Surveyed) {
	k.stream.Surveyed(now, id, found, also)
}

// LookedBack takes the outcome of LookBack.
func (k *Keeper) LookedBack(result origin.LookbackResult) { k.feed.LookedBack(result) }

// Filled takes the result of a lease.
func (k *Keeper) Filled(now clock.Instant, id origin.LeaseID, fill origin.Fill) {
	k.guard.Filled(now, id, fill)
}
