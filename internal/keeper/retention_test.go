package keeper

import (
	"testing"
	"time"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/keeper/stream"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestAMutedStreamConfirmsOnlyWhatNoCommitCanWaitFor(t *testing.T) {
	s := newScript(config.AcksPrimary, "a", "b")
	primary, replica := &s.samples[0], &s.samples[1]
	primary.SyncStandbys, replica.Replayed = []string{"*"}, 50
	for _, step := range []struct {
		lsn            wal.LSN
		oldest, unused origin.XID
		lasts          time.Duration
		want           wal.LSN
	}{
		{lsn: 200, oldest: 5, unused: 7, lasts: 3 * stream.ReleaseInterval, want: 0},
		{lsn: 300, oldest: 6, unused: 9, lasts: 3 * stream.ReleaseInterval, want: 0},
		{lsn: 400, oldest: 7, unused: 9, lasts: 3 * stream.ReleaseInterval, want: 200},
		{lsn: 400, oldest: 0, unused: 9, lasts: time.Second, want: 400},
		{lsn: 500, oldest: 0, unused: 9, lasts: time.Second, want: 400},
		{lsn: 500, oldest: 0, unused: 9, lasts: stream.ReleaseInterval, want: 500},
	} {
		primary.Held, primary.Replayed, replica.Held = step.lsn, step.lsn, step.lsn
		primary.OldestWriter, primary.UnusedXID = step.oldest, step.unused
		if s.pass(step.lasts); s.source != 0 || s.confirmed != step.want {
			t.Fatalf("after %+v, member %d is told %d", step, s.source, s.confirmed)
		}
	}
}
