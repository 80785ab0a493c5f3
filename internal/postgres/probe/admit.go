package probe

import (
	"context"
	"fmt"

	"github.com/freshet/freshet/internal/model/wal"
)

// AdmissionKey is the first key of the shared advisory lock by which a keeper lets a primary take writes. The second is the timeline.
const AdmissionKey = "1179800394"

// admission is a connection's part in the interlock.
type admission struct {
	// led is the history of which this very connection has shown a primary, or zero. A server cannot
	// leave it without a restart, which ends the connection.
	led  wal.History
	held bool
}

// admit takes or releases the admission lock, so that it is held only if the server leads the wanted history.
func (s *connection) admit(ctx context.Context, wanted wal.History) error {
	a := &s.admission
	admits := a.led.Timeline != 0 && a.led.Equal(wanted)
	if admits == a.held {
		return nil
	}
	function := "pg_advisory_unlock_shared"
	if admits {
		function = "pg_try_advisory_lock_shared"
	}
	r, err := s.exchange(ctx, []string{fmt.Sprintf("SELECT %s(%s, %d)", function, AdmissionKey, int32(a.led.Timeline))})
	if err != nil {
		return err
	}
	a.held = r.row(1)[0] == "t" && admits
	return r.err
}
