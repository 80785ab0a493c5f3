package keeper

import (
	"fmt"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/protocol"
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

const (
	// lateAfter is how much longer than two round trips an answer may take before the record is read in its place.
	// So a healthy shard needs no etcd.
	lateAfter = 20 * time.Millisecond
	// After a write, the next waits for its news. The wait doubles with each that brings none, up to slowestWrite.
	firstWriteGap, slowestWrite = 50 * time.Millisecond, 800 * time.Millisecond
)

// recording schedules the reads and writes of the record.
type recording struct {
	reading, writing bool
	// readSent is when the last read left.
	readSent clock.Instant
	// due says that a member has answered since the record was last compared with the ledger.
	due bool
	// retryAt is when the next write may leave, or zero if the record has changed since the last.
	retryAt  clock.Instant
	writeGap time.Duration
	// readErr and writeErr are the last outcomes.
	readErr, writeErr error
}

// RecordRead takes the outcome of ReadRecord. It is an error if the shard's settings in etcd are not the keeper's.
func (k *Keeper) RecordRead(now, sent clock.Instant, err error) {
	k.recording.reading, k.recording.readErr = false, err
	if err == nil {
		k.ledger.RecordRead(now, sent)
		k.leases.recheck = true
	}
}

// RecordWritten takes the outcome of WriteRecord.
func (k *Keeper) RecordWritten(_ clock.Instant, err error) {
	k.recording.writing, k.recording.writeErr = false, err
}

func (k *Keeper) stepRecord(now clock.Instant) {
	k.readRecord(now)
	k.writeRecord(now)
}

// readRecord sends a read with each round of probes, while one is needed.
func (k *Keeper) readRecord(now clock.Instant) {
	r := &k.recording
	if r.reading || !k.needsRecord(now) {
		return
	}
	due := r.readSent.Next(probeInterval)
	if r.readErr == nil && r.readSent < k.probes.round {
		due = now
	}
	if due > now {
		k.wakeAt(due)
		return
	}
	r.reading, r.readSent = true, now
	k.effects.ReadRecord(now)
}

// needsRecord reports whether a read would stand in for a late member or for its lock, or show that a promoted one is still not named.
func (k *Keeper) needsRecord(now clock.Instant) bool {
	for i := range k.probes.members {
		if k.ledger.Unadmitted(i) && !k.config.Spec.Members[i].Out {
			return true
		}
		p := &k.probes.members[i]
		if p.err == nil && !p.inFlight || k.config.Spec.Members[i].Out || !k.ledger.Covered(i) {
			continue
		}
		lateAt := p.sent.Add(2*p.roundTrip + lateAfter)
		if p.err != nil || now >= lateAt {
			return true
		}
		k.wakeAt(lateAt)
	}
	return slices.ContainsFunc(k.guard.shares[:], func(s share) bool { return s.byRecord })
}

func (k *Keeper) writeRecord(now clock.Instant) {
	r := &k.recording
	if !r.due || r.writing || now < r.retryAt {
		return
	}
	r.due = false
	next, changed := k.ledger.NextRecord(now, k.config.FormerLists)
	if !changed {
		r.writeErr = nil
		return
	}
	if r.writeGap = min(2*r.writeGap, slowestWrite); r.retryAt == 0 {
		r.writeGap = firstWriteGap
	}
	r.writing, r.retryAt = true, now.Add(r.writeGap)
	k.effects.WriteRecord(next)
}

// admissionProblem is Status.Admission.
func (k *Keeper) admissionProblem(now clock.Instant) string {
	if err := k.recording.writeErr; err != nil {
		return fmt.Sprint("the record of the primary cannot be changed, so a promoted member takes no writes: ", err)
	}
	for i, member := range k.config.Spec.Members {
		m := k.ledger.Member(i)
		switch {
		case k.ledger.PromotedWhileOut(i):
			return fmt.Sprintf("member %s: %s", member.Name, promotedWhileOut)
		case member.Out || !m.Interlock.Closed || !k.answering(now, i):
		case i != k.ledger.NamedPrimary():
			return fmt.Sprintf("member %s has been promoted and is not admitted, so it takes no writes; "+
				"if it is the shard's one right primary, run: freshet promoted %d %[1]s", member.Name, k.config.Shard)
		default:
			return fmt.Sprintf("member %s has had no write since its promotion, and the first needs a running node", member.Name)
		}
	}
	if problem := k.ledger.UnseenPrimaryProblem(); problem != "" && k.ledger.ForkProblem() == "" {
		return problem
	}
	if !k.config.Spec.Interlock.On() || k.ledger.NamedPrimary() < 0 && !k.primaryAnswers(now) {
		return ""
	}
	for i, member := range k.config.Spec.Members {
		if why := k.ledger.UncoveredProblem(i); why != "" && !member.Out && !k.ledger.IsPrimary(i) {
			return fmt.Sprintf("reads need an answer from member %s, because %s", member.Name, why)
		}
	}
	return ""
}
