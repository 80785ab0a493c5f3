// Package wal names places in a shard's write-ahead log.
//
// An LSN alone is ambiguous: after a promotion the new timeline reuses the numbers that the
// old primary wrote and nobody kept. Two LSNs may be compared only once both are known to lie
// on one History.
package wal

import (
	"fmt"
	"math"
	"slices"
)

// LSN is a byte offset in the log.
type LSN uint64

// Never is an LSN that no log reaches.
const Never LSN = math.MaxUint64

func (l LSN) String() string { return fmt.Sprintf("%X/%X", uint32(l>>32), uint32(l)) }

// ParseLSN reads PostgreSQL's text form, such as 16/B374D848.
func ParseLSN(text string) (LSN, error) {
	var high, low uint32
	if _, err := fmt.Sscanf(text, "%X/%X", &high, &low); err != nil {
		return 0, fmt.Errorf("parse LSN %q: %w", text, err)
	}
	return LSN(high)<<32 | LSN(low), nil
}

// Timeline numbers a branch of the log. Every promotion starts a higher one.
type Timeline uint32

// SystemID identifies a database system: a primary and all its physical copies.
type SystemID uint64

// Position is an LSN on a timeline.
type Position struct {
	Timeline Timeline
	LSN      LSN
}

func (p Position) String() string { return fmt.Sprintf("%d:%s", p.Timeline, p.LSN) }

// History is the line of timelines that leads to one. It is immutable once shared.
type History struct {
	System   SystemID
	Timeline Timeline
	// Forks says, oldest first, where the history leaves each ancestor timeline. Their LSNs never go down.
	Forks []Position
	// Targeted lists the ancestors that it leaves at the target of a point-in-time recovery, and not at a promotion.
	Targeted []Timeline
}

// End returns the last LSN of a timeline that belongs to the history: Never for the current
// timeline, and false for a timeline that is not part of it.
func (h History) End(t Timeline) (LSN, bool) {
	if t == h.Timeline {
		return Never, true
	}
	for _, fork := range h.Forks {
		if fork.Timeline == t {
			return fork.LSN, true
		}
	}
	return 0, false
}

// Start returns where one of the history's timelines begins.
func (h History) Start(t Timeline) (start LSN) {
	for _, fork := range h.Forks {
		if fork.Timeline < t {
			start = fork.LSN
		}
	}
	return start
}

// Contains reports whether everything written up to p is part of the history.
func (h History) Contains(p Position) bool {
	end, ok := h.End(p.Timeline)
	return ok && p.LSN <= end
}

// Shared returns the LSN up to which two histories are the same log: Never if they are equal,
// and zero if they have nothing in common.
func (h History) Shared(other History) LSN {
	if h.System != other.System {
		return 0
	} else if h.Equal(other) {
		return Never // by far the commonest case
	}
	var shared LSN
	for i := range min(len(h.Forks), len(other.Forks)) + 1 {
		mine, theirs := h.leaves(i), other.leaves(i)
		if mine.Timeline == theirs.Timeline {
			shared = min(mine.LSN, theirs.LSN)
		}
		if mine != theirs {
			break
		}
	}
	return shared
}

// Began returns where the history's own timeline begins.
func (h History) Began() LSN {
	if len(h.Forks) == 0 {
		return 0
	}
	return h.Forks[len(h.Forks)-1].LSN
}

// Descends reports whether the history leads through all of an earlier one's forks, and then leaves its timeline.
func (h History) Descends(from History) bool {
	n := len(from.Forks)
	return h.System == from.System && len(h.Forks) > n && h.Forks[n].Timeline == from.Timeline && slices.Equal(h.Forks[:n], from.Forks)
}

// Equal reports whether two histories are the same.
func (h History) Equal(other History) bool {
	return h.System == other.System && h.Timeline == other.Timeline && slices.Equal(h.Forks, other.Forks)
}

// leaves returns where the history leaves its i-th timeline, which for its own is Never.
func (h History) leaves(i int) Position {
	if i < len(h.Forks) {
		return h.Forks[i]
	}
	return Position{h.Timeline, Never}
}
