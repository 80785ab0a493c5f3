package clock

import (
	"os"
	"strings"
	"time"
)

var trials = strings.Split(os.Getenv("FRESHET_TRIAL"), ",")

// Trial reports whether a change is on. FRESHET_TRIAL lists sets of letters, which take turns of a second on all nodes at once.
func Trial(letter byte) bool {
	return strings.IndexByte(trials[time.Now().Unix()%int64(len(trials))], letter) >= 0
}

// Beat is a ticker that fires at multiples of its interval.
type Beat struct {
	every, phase time.Duration
	timer        *time.Timer
}

// NewBeat returns a Beat.
func NewBeat(every time.Duration) *Beat {
	return &Beat{every, time.Duration(Now()) % every, time.NewTimer(every)}
}

// Next returns the channel of the next beat.
func (b *Beat) Next() <-chan time.Time {
	now := Now()
	if !Trial('a') {
		now = now.Add(-b.phase)
	}
	b.timer.Reset(now.Next(b.every).Sub(now))
	return b.timer.C
}
