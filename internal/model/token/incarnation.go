package token

import (
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Incarnation names one run of a primary, from its start to its stop. The zero Incarnation names none.
//
// A timeline's number does not name a log: a primary that is restored from a snapshot writes other
// records at the same positions, and two promotions can pick one number. An incarnation writes one log.
type Incarnation uint32

const incarnationBits = 30

// IncarnationOf names the incarnation that started at an instant. The SQL function freshet.token does the same.
func IncarnationOf(booted origin.ServerTime) Incarnation {
	return 1<<incarnationBits | Incarnation(booted)%(1<<incarnationBits)
}

// After returns the name in which a reader gets the run's positions once a dump has been restored in it. A reader's part cannot name
// a Database, since package rollout takes such a part for its own. So this name is what keeps clients from merging it with one from before the restore.
func (i Incarnation) After(mark origin.RestoreMark) Incarnation {
	return i.plus(Incarnation(mark) * markStride)
}

// Before undoes After.
func (i Incarnation) Before(mark origin.RestoreMark) Incarnation {
	return i.plus(-Incarnation(mark) * markStride)
}

// markStride is odd, so that no two marks give one name.
const markStride = 0x1B873593

func (i Incarnation) plus(n Incarnation) Incarnation {
	return i&(1<<incarnationBits) | (i+n)%(1<<incarnationBits)
}

// A part with no incarnation comes from a node that has heard from no primary yet.
//
//	                     EPOCH                      LOG
//	with an incarnation  epoch * 100000 + timeline  incarnation * 2, plus 1 if exact
//	without              epoch                      timeline
//
// A part with an incarnation adds its Database, times databaseUnit, to EPOCH.
const timelines = 100_000

// fields returns a part's EPOCH and LOG. Numbers too large to share a field cost it its incarnation.
func (p *Part) fields() (epoch, log uint64) {
	if p.Incarnation == 0 || p.Position.Timeline >= timelines || p.Epoch >= leastDatabase*databaseUnit/timelines {
		return uint64(p.Epoch), uint64(p.Position.Timeline)
	}
	if log = 2 * uint64(p.Incarnation); p.Exact {
		log++
	}
	if epoch = uint64(p.Epoch)*timelines + uint64(p.Position.Timeline); epoch < databaseUnit {
		epoch += uint64(p.Database) * databaseUnit
	}
	return epoch, log
}

// setFields undoes fields, and reports whether it can have returned these.
func (p *Part) setFields(epoch, log uint64) bool {
	if log < 2<<incarnationBits {
		p.Epoch, p.Position.Timeline = keyspace.Epoch(epoch), wal.Timeline(log)
		return true
	}
	if epoch >= (leastDatabase+databases)*databaseUnit {
		return false
	} else if epoch >= leastDatabase*databaseUnit {
		p.Database, epoch = Database(epoch/databaseUnit), epoch%databaseUnit
	}
	p.Epoch, p.Position.Timeline = keyspace.Epoch(epoch/timelines), wal.Timeline(epoch%timelines)
	p.Incarnation, p.Exact = Incarnation(log/2), log%2 == 1
	return true
}

// Primary names the last run that a node knows to have written a shard's log.
type Primary struct {
	Shard       keyspace.Shard
	Incarnation Incarnation
	Timeline    wal.Timeline
	// Proved says that the node has a usable proof, and so no other server acknowledges writes.
	Proved bool
}
