package token

import (
	"math"

	"github.com/freshet/freshet/internal/keyspace"
	"github.com/freshet/freshet/internal/origin"
	"github.com/freshet/freshet/internal/wal"
)

// Run names one run of a primary, from its start to its end. The zero Run names none.
//
// A timeline's number does not name a log: a primary that is restored from a snapshot writes other
// records at the same positions, and two promotions can pick one number. A run writes one log.
type Run uint32

const runBits = 30

// RunOf names the run that started at an instant. The SQL function freshet.token does the same.
func RunOf(booted origin.ServerTime) Run { return 1<<runBits | Run(booted)%(1<<runBits) }

// Format 2 spells the run within the grammar of format 1, so that programs which know only that
// one pass it on unharmed. They take the field LOG for a timeline, and never merge two of those.
//
//	          EPOCH                        LOG
//	format 1  epoch                        timeline
//	format 2  epoch * 100000 + timeline    run * 2, plus 1 if exact
const timelines = 100_000

// fields returns a part's EPOCH and LOG. Numbers too large to share a field cost it its run.
func (p *Part) fields() (epoch, log uint64) {
	if p.Run == 0 || p.Position.Timeline >= timelines || p.Epoch >= math.MaxUint64/timelines {
		return uint64(p.Epoch), uint64(p.Position.Timeline)
	}
	if log = 2 * uint64(p.Run); p.Exact {
		log++
	}
	return uint64(p.Epoch)*timelines + uint64(p.Position.Timeline), log
}

// setFields undoes fields, and reports whether it can have returned these.
func (p *Part) setFields(epoch, log uint64) bool {
	if log < 2<<runBits {
		p.Epoch, p.Position.Timeline = keyspace.Epoch(epoch), wal.Timeline(log)
		return true
	}
	p.Epoch, p.Position.Timeline = keyspace.Epoch(epoch/timelines), wal.Timeline(epoch%timelines)
	p.Run, p.Exact = Run(log/2), log%2 == 1
	return p.Epoch < math.MaxUint64/timelines
}
