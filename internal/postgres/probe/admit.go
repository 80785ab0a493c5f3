package probe

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/freshet/freshet/internal/model/wal"
)

// AdmissionKey is the first key of the shared advisory lock by which a keeper lets a primary take writes. The second is the timeline.
const AdmissionKey = 1179800394

// admission is a connection's part in the interlock.
type admission struct {
	// led is the history of which this very connection has shown a primary, or zero. A server cannot
	// leave it without a restart, which ends the connection.
	led wal.History
	// Any role can keep it from the usual lock. It then holds a spare one, whose first key is negative and random.
	usual, spare bool
	spareKey     int32
}

// held reports whether the connection admits the timeline, by either lock.
func (a *admission) held() bool { return a.usual || a.spare }

// admit has the next exchange take or release the admission lock, so that it is held only if the server leads the wanted history.
// If another role has the usual lock, the spare one takes a round trip of its own.
func (s *connection) admit(wanted wal.History) {
	a := &s.admission
	admits := a.led.Timeline != 0 && a.led.Equal(wanted)
	s.holdShared(AdmissionKey, &a.usual, admits, func() {
		spared := admits && !a.usual
		if spared && !a.spare {
			a.spareKey = ^rand.Int32N(math.MaxInt32)
		}
		s.holdShared(a.spareKey, &a.spare, spared, func() {})
	})
}

// holdShared has the next exchange try to take, or release, the lock with a first key and the connection's timeline.
// Then is called after that, or at once if there is nothing to do.
func (s *connection) holdShared(key int32, held *bool, wanted bool, then func()) {
	if *held == wanted {
		then()
		return
	}
	function := "pg_advisory_unlock_shared"
	if wanted {
		function = "pg_try_advisory_lock_shared"
	}
	s.ahead.Add(fmt.Sprintf("SELECT %s(%d, %d)", function, key, int32(s.admission.led.Timeline)), func(rows [][]string) error {
		r := reply{rows: rows}
		*held = r.row(1)[0] == "t" && wanted
		then()
		return r.err
	})
}
