package lineage

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// The set-up of release 0.4 kept no notes of runs.
func TestTheFateOfAnUnknownRunsTokenWithNoNotes(t *testing.T) {
	original := wal.History{System: 1, Timeline: 1}
	restore := begins(original, protocol.Incarnation{Booted: secondRun, Resumed: 200, Lost: true, Astray: []string{"b"}}, 700)
	for name, c := range map[string]struct {
		events []event
		lsn    wal.LSN
		want   Fate
	}{
		"past a recovery's target": {[]event{begins(forkAt(500, 1), protocol.Incarnation{Booted: thirdRun, Resumed: 500}, 900)}, 600, Lost},
		"past a restore":           {[]event{restore}, 400, Lost},
		"past a quorum's failover": {[]event{begins(forkAt(500), protocol.Incarnation{Booted: thirdRun, Resumed: 500}, 900)}, 600, Foreign},
		"before a restart":         {[]event{restore, begins(original, protocol.Incarnation{Booted: thirdRun, Resumed: 800}, 900)}, 750, Foreign},
	} {
		t.Run(name, func(t *testing.T) {
			v := viewAfter(c.events...)
			v.Quorum = true
			var broken error
			if got := v.fateOfWrite(unseenRun, 1, c.lsn); got != c.want {
				broken = fmt.Errorf("fate %d, want %d", got, c.want)
			}
			if c.want != Lost {
				knownbug.Expect(t, "U302", broken)
			} else if broken != nil {
				t.Error(broken)
			}
		})
	}
}
