package proof

import (
	"slices"

	"github.com/freshet/freshet/internal/cluster/protocol"
)

// A standby can come and go while a keeper is paused or cut off, and the keeper that saw it may have stopped since.
// So a keeper enrols each stranger of etcd's census that it knows nothing of, and then judges it by itself.

// Recall takes the News of the census that etcd has at present.
func (l *Ledger) Recall(recorded protocol.Census) {
	l.census.recorded = recorded
	l.heedRecord()
}

// heedRecord is repeated, since the record may have come before the keeper knew of its timeline.
func (l *Ledger) heedRecord() {
	c := &l.census
	if c.recorded.System == l.history.System {
		l.hearWord(c.recorded)
	}
	if c.taken {
		c.roll = l.withRecorded(c.roll)
	}
}

// recordedStrangers returns none if the operator has spoken since the record, or the primary has changed.
func (l *Ledger) recordedStrangers() []protocol.Stranger {
	if r := &l.census.recorded; r.System == l.history.System && r.Timeline == l.history.Timeline && r.Word.At >= l.census.word.At {
		return r.Strangers
	}
	return nil
}

func (l *Ledger) withRecorded(roll protocol.Roll) protocol.Roll {
	for _, s := range l.recordedStrangers() {
		if !roll.Has(s.Connection) {
			roll.Strangers = append(slices.Clip(roll.Strangers), s)
		}
	}
	return roll
}

// keepCleared keeps a connection on the roll that has ended and was no stranger's, for as long as etcd says that it was.
func (m *matching) keepCleared(last protocol.Roll) {
	for _, s := range m.recordedStrangers() {
		if last.Clears(s.Connection) && !m.Has(s.Connection) && m.lastShown(s.Connection) == nil {
			m.Others = append(m.Others, s.Connection)
		}
	}
}

// censusBasis is as of the last answer. Nodes judge how long ago that was.
func (l *Ledger) censusBasis() protocol.Basis {
	if !l.primaryAttached() {
		return protocol.Unconfirmed
	}
	if l.now.Sub(max(l.heardAllAt(), l.Newest().At)) < censusAge {
		return protocol.MembersAgree
	}
	return protocol.PrimaryAnswers
}
