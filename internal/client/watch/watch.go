package watch

import (
	"sync"
	"sync/atomic"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/watching"
)

// Watch is one watcher's key. The watcher takes its news under a lock of its own, and shares none with the ledger. Otherwise:
//
//  1. A thousand watchers queue for a shared read lock, and are granted it together.
//  2. The next reply or tick waits until Go has run the last of them, and so does the one after that.
//  3. Leases end for want of replies, which wakes more watchers, and the tick that should tell them is late too.
type Watch struct {
	Key string
	// HandedBackBy is the node that gave it up last, unless another has covered it since.
	HandedBackBy placement.NodeID
	wake         func()

	set      *Set
	id       watching.ID
	declines uint8
	removed  bool

	// mu guards the rest. Next changes only urgent, shown and warned, so the ledger may read the others without it.
	mu sync.Mutex
	// lease vouches for its value, if it has a digest. If not, that is how long the value may take.
	lease  *lease
	digest watching.Digest
	row    []byte
	token  string
	// reason is why it was last found not to be covered.
	reason string
	// urgent is news that must be told whatever follows it.
	urgent []News
	// joining says that the reply which is being taken has covered it anew, so that the set's last lease was not for it.
	// It has no news until the set has that reply's lease.
	joining bool
	// shown says that the watcher's last news is this value, and warned that it is NotCurrent.
	shown, warned bool
}

// Kind says what news a watcher has.
type Kind uint8

// Value comes with the row, which is nil for an absence, and a token. Lost comes with two tokens, and all but Value with a reason.
// Nothing follows Invalid.
const (
	Value Kind = iota + 1
	NotCurrent
	Lost
	Invalid
)

// News is what a watcher is told.
type News struct {
	Kind Kind
	Row  []byte
	// Token is the watch's, and Before what that was before a loss.
	Token, Before string
	Reason        string
}

// Next returns a watcher's news, if it has any. A value is given only while it is current, and again after each time that it was not.
// It may overlap any method of the ledger.
func (w *Watch) Next(now clock.Instant) (news News, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch news = w.peek(now); {
	case news.Kind == 0:
		return News{}, false
	case len(w.urgent) > 0:
		w.urgent = w.urgent[1:]
	default:
		w.shown, w.warned = news.Kind == Value, news.Kind == NotCurrent
	}
	return news, true
}

// HasNews reports whether Next would return any. If not, the watch is woken again once it may have some.
func (w *Watch) HasNews(now clock.Instant) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.peek(now).Kind != 0
}

func (w *Watch) peek(now clock.Instant) News {
	if w.joining {
		return News{}
	}
	switch vouched := w.lease.vouches(now); {
	case len(w.urgent) > 0:
		return w.urgent[0]
	case !vouched && !w.warned:
		return News{Kind: NotCurrent, Reason: w.reason}
	case vouched && !w.shown && w.digest != (watching.Digest{}):
		return News{Kind: Value, Row: w.row, Token: w.token}
	}
	return News{}
}

// lease is a time until which watches are current. The ledger sets it while watchers read it.
type lease struct {
	end atomic.Int64
	// seenEnded says that some watch has found it ended, and must be woken when it is renewed.
	seenEnded atomic.Bool
}

func (l *lease) until() clock.Instant      { return clock.Instant(l.end.Load()) }
func (l *lease) endAt(until clock.Instant) { l.end.Store(int64(until)) }

// vouches looks again after it has set seenEnded, so either it finds a renewal or the renewal finds the flag.
func (l *lease) vouches(now clock.Instant) bool {
	if now < l.until() {
		return true
	}
	if !l.seenEnded.Load() {
		l.seenEnded.Store(true)
	}
	return now < l.until()
}
