package check

import "github.com/freshet/freshet/internal/lab/sim/pgmodel"

// Watch is what one watcher has been told. While it has a value and no error since, its silence is a claim: that a read
// which began now could return that value. So it is judged as such a read, at every moment. Each new value is also a read of its session.
type Watch struct {
	Key     *pgmodel.Key
	Session Session
	// Current says that its last news was a value. Row is that, or nil for an absence, and Version is the row's.
	Current bool
	Row     []byte
	Version *pgmodel.Version
}

// Told judges a watcher's new value.
func (c *Checker) Told(w *Watch) {
	// The node reads again and again, so its token may have shed anything that a session's could.
	w.Session.Answered(c.loop.Now())
	c.judgeWatch(w, &w.Session)
}

// Silent judges a watcher that has had no news.
func (c *Checker) Silent(w *Watch) {
	if w.Current {
		c.judgeWatch(w, nil)
	}
}

func (c *Checker) judgeWatch(w *Watch, session *Session) {
	switch read := (Read{Key: w.Key, Began: c.loop.Now(), Session: session}); {
	case w.Key.Query != nil:
		c.Listed(read, w.Row)
	case w.Row == nil:
		c.Absent(read)
	default:
		c.Found(read, w.Version)
	}
}
