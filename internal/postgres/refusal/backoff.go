package refusal

import "time"

// shortestPause follows the second failure in a row. The first may be no more than a session that was ended.
const shortestPause = 50 * time.Millisecond

// Backoff spaces out the attempts at something that keeps failing, by a pause that doubles up to Pause.
// Its zero value has seen no failure, so a success assigns that.
type Backoff struct {
	// failure is the last, and no attempt is due before retryAt.
	failure error
	retryAt time.Time
	pause   time.Duration
}

// Fail notes a failure, and reports whether a pause follows it.
func (b *Backoff) Fail(now time.Time, err error) bool {
	switch {
	case Lasting(err):
		b.pause = Pause
	case b.failure != nil:
		b.pause = min(max(shortestPause, 2*b.pause), Pause)
	}
	b.failure, b.retryAt = err, now.Add(b.pause)
	return b.pause > 0
}

// Try returns the last failure during a pause. Otherwise an attempt may be made, and the next pause begins with it.
func (b *Backoff) Try(now time.Time) error {
	if now.Before(b.retryAt) {
		return b.failure
	}
	b.retryAt = now.Add(b.pause)
	return nil
}

// Stale reports whether nothing has been tried for so long that the failures say nothing any more.
func (b *Backoff) Stale(now time.Time) bool { return now.Sub(b.retryAt) > 5*Pause }
