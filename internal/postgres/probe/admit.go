package probe

import (
	"context"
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
	// held says that the connection admits the timeline, by either lock.
	held bool
	// Any role can keep it from the usual lock. It then holds a spare one, whose first key is negative and random.
	usual, spare bool
	spareKey     int32
}

// admit takes or releases the admission lock, so that it is held only if the server leads the wanted history.
func (s *connection) admit(ctx context.Context, wanted wal.History) error {
	a := &s.admission
	admits := a.led.Timeline != 0 && a.led.Equal(wanted)
	if err := s.holdShared(ctx, AdmissionKey, &a.usual, admits); err != nil {
		return err
	}
	spared := admits && !a.usual
	if spared && !a.spare {
		a.spareKey = ^rand.Int32N(math.MaxInt32)
	}
	err := s.holdShared(ctx, a.spareKey, &a.spare, spared)
	a.held = a.usual || a.spare
	return err
}

// holdShared tries to take, or releases, the lock with a first key and the connection's timeline.
func (s *connection) holdShared(ctx context.Context, key int32, held *bool, wanted bool) error {
	if *held == wanted {
		return nil
	}
	function := "pg_advisory_unlock_shared"
	if wanted {
		function = "pg_try_advisory_lock_shared"
	}
	r, err := s.exchange(ctx, []string{fmt.Sprintf("SELECT %s(%d, %d)", function, key, int32(s.admission.led.Timeline))})
	if err != nil {
		return err
	}
	*held = r.row(1)[0] == "t" && wanted
	return r.err
}
