package prober

import (
	"cmp"
	"fmt"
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
	// A read that waits for a proof does not wait for a member that is further than etcd and the primary by more than farther.
	farther = 5 * time.Millisecond
	// After a write, the next waits for its news. The wait doubles with each that brings none, up to slowestWrite.
	firstWriteGap, slowestWrite = 50 * time.Millisecond, 800 * time.Millisecond
)

// recording schedules the reads and writes of the record.
type recording struct {
	reading, writing bool
	// naming says that the record is yet to take a new primary.
	naming bool
	// readSent is when the last read left.
	readSent clock.Instant
	// roundTrip is as a probe's, or zero until a read has been answered.
	roundTrip roundTrip
	// due says that a member has answered, or the primary has not, since the record was compared with the ledger at comparedAt.
	due        bool
	comparedAt clock.Instant
	// retryAt is when the next write may leave, or zero if the record has changed since the last.
	retryAt  clock.Instant
	writeGap time.Duration
	// readErr and writeErr are the last outcomes.
	readErr, writeErr error
}

// RecordRead takes the outcome of ReadRecord. It is an error if the shard's settings in etcd are not the keeper's.
func (pr *Prober) RecordRead(now, sent clock.Instant, err error) {
	pr.recording.reading, pr.recording.readErr = false, err
	if err == nil {
		pr.recording.roundTrip.note(now.Sub(sent))
		pr.ledger.RecordRead(now, sent)
	}
}

// RecordWritten takes the outcome of WriteRecord.
func (pr *Prober) RecordWritten(_ clock.Instant, err error) {
	pr.recording.writing, pr.recording.writeErr = false, err
}

// readRecord sends a read with each round of probes, while one is needed.
func (pr *Prober) readRecord(now clock.Instant, needs Needs) {
	r := &pr.recording
	if r.reading || !pr.needsRecord(now, needs) {
		return
	}
	due := r.readSent.Next(Interval)
	if r.readErr == nil && r.readSent < pr.round {
		due = now
	}
	if due > now {
		pr.alarm.By(due)
		return
	}
	r.reading, r.readSent = true, now
	pr.effects.ReadRecord(now)
}

// needsRecord reports whether a read would stand in for a late member or for its lock, or show that a promoted one is still not named.
func (pr *Prober) needsRecord(now clock.Instant, needs Needs) bool {
	for i := range pr.members {
		if pr.ledger.Leadership.Unadmitted(i) && !pr.config.Spec.Members[i].Out {
			return true
		}
		p := &pr.members[i]
		answered := p.err == nil && !p.inFlight
		if answered || pr.config.Spec.Members[i].Out || !pr.ledger.Leadership.Covered(i) {
			continue
		}
		if pr.recording.readSent < pr.round && pr.distant(i) && pr.ledger.Awaits(i, pr.round) {
			return true
		}
		lateAt := p.sent.Add(2*pr.RoundTrip(i) + lateAfter)
		if p.err != nil || now >= lateAt {
			return true
		}
		pr.alarm.By(lateAt)
	}
	return needs.Record()
}

// distant reports whether reading the record in a member's place would bring a proof sooner.
func (pr *Prober) distant(member int) bool {
	nearer := time.Duration(pr.recording.roundTrip)
	if primary := pr.ledger.Leadership.Primary(); primary >= 0 {
		nearer = max(nearer, pr.RoundTrip(primary))
	}
	return pr.RoundTrip(member) > nearer+farther
}

// noteSilence tells the ledger of it. The record may have to date the primary's, though no other member answers.
func (pr *Prober) noteSilence(now clock.Instant, member int) {
	pr.ledger.Silent(member, now)
	if r := &pr.recording; member == pr.ledger.Leadership.NamedPrimary() && now.Sub(r.comparedAt) > 2*Interval {
		r.due = true
	}
}

func (pr *Prober) writeRecord(now clock.Instant) {
	r := &pr.recording
	if !r.due || r.writing || now < r.retryAt {
		return
	}
	r.due, r.comparedAt = false, now
	next, changed := pr.ledger.NextRecord(now, pr.config.FormerLists)
	r.naming = pr.config.Record.Believed() && !next.History.Equal(pr.config.Record.History)
	if !changed {
		r.writeErr = nil
		return
	}
	r.writeGap = min(2*r.writeGap, slowestWrite)
	if r.retryAt == 0 {
		r.writeGap = firstWriteGap
	}
	r.writing, r.retryAt = true, now.Add(r.writeGap)
	pr.effects.WriteRecord(next)
}

// AdmissionProblem says what holds up the shard's writes, or would make it depend on a node or on every member.
func (pr *Prober) AdmissionProblem(now clock.Instant) string {
	if err := pr.recording.writeErr; err != nil {
		return fmt.Sprint("the record of the primary cannot be changed, so a promoted member takes no writes: ", err)
	}
	if problem := cmp.Or(pr.ledger.Leadership.CompanyProblem(), pr.ledger.Leadership.HomeSlotProblem()); problem != "" {
		return problem
	}
	for i, member := range pr.config.Spec.Members {
		m := pr.ledger.Member(i)
		switch {
		case pr.ledger.PromotedWhileOut(i):
			return fmt.Sprintf("member %s: %s", member.Name, promotedWhileOut)
		case member.Out || !m.Interlock.Closed || !pr.Answering(now, i):
		case m.Interlock.Lapsed && !pr.config.Record.Believed():
			return fmt.Sprintf("member %s has restarted and is not admitted, so it takes no writes; it may have been deposed meanwhile, so start the other members, "+
				"or run freshet promoted for the one that was the primary last", member.Name)
		case i != pr.ledger.Leadership.NamedPrimary() || pr.config.Record.Doubted:
			return fmt.Sprintf("member %s has been promoted and is not admitted, so it takes no writes; "+
				"if it is the shard's one right primary, run: freshet promoted %d %[1]s", member.Name, pr.config.Shard)
		case m.Interlock.Lapsed:
			return fmt.Sprintf("member %s has had no write since its restart, and the first may need a running node", member.Name)
		default:
			return fmt.Sprintf("member %s has had no write since its promotion, and the first needs a running node", member.Name)
		}
	}
	if problem := pr.ledger.Leadership.UnseenPrimaryProblem(); problem != "" && pr.ledger.Continuity.ForkProblem() == "" {
		return problem
	}
	if i := pr.ledger.Leadership.NamedPrimary(); i >= 0 && pr.Answering(now, i) && pr.ledger.Member(i).Interlock.ClosedBuckets > 0 {
		return fmt.Sprintf("a move has closed %d of its buckets to writes; finish the move, or to abandon it, run the freshet.reopen that freshet doctor names",
			pr.ledger.Member(i).Interlock.ClosedBuckets)
	}
	hasPrimary := pr.ledger.Leadership.NamedPrimary() >= 0 || pr.PrimaryAnswers(now)
	if !pr.config.Spec.Interlock.On() || !hasPrimary {
		return ""
	}
	for i, member := range pr.config.Spec.Members {
		if why := pr.ledger.Leadership.UncoveredProblem(i); why != "" && !member.Out && !pr.ledger.Leadership.IsPrimary(i) {
			return fmt.Sprintf("reads need an answer from member %s, because %s", member.Name, why)
		}
	}
	return ""
}
