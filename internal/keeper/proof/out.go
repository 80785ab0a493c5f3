package proof

import (
	"fmt"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// usurperSilence is how long a promoted member must stay silent before its mark is believed again.
const usurperSilence = 10 * time.Second

// usurpation is the last time that a member answered as a primary while it was marked out.
type usurpation struct {
	history wal.History
	at      clock.Instant
}

// ObserveOut takes the answer of a member that is marked out. No proof waits for it, but it may
// show that the operator's word was broken.
func (l *Ledger) ObserveOut(i int, received clock.Instant, sample origin.Sample) {
	m := &l.members[i]
	// A member that was marked out when it was known to be promoted has been disowned on purpose.
	disowned := m.Primary && m.History.Equal(sample.History)
	if m.usurpation = (usurpation{}); sample.Primary && !disowned {
		m.usurpation = usurpation{sample.History, received}
	}
}

// Usurps reports whether a member that is marked out may be acknowledging the shard's writes.
func (l *Ledger) Usurps(now clock.Instant, i int) bool {
	u := l.members[i].usurpation
	return l.shard.Members[i].Out && u.at != 0 && now.Sub(u.at) < usurperSilence &&
		u.history.System == l.history.System && u.history.Timeline >= l.history.Timeline
}

// usurper says which member does so, if any.
func (l *Ledger) usurper(now clock.Instant) string {
	for i, member := range l.shard.Members {
		if l.Usurps(now, i) {
			return fmt.Sprintf("member %s is marked out, but has been promoted; mark it in, or stop it", member.Name)
		}
	}
	return ""
}
