package probe

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/wal"
)

func TestARecoveryToBeforeAFailoverLeavesEveryTimelineThere(t *testing.T) {
	const failovers = "1\t0/100\tno recovery target specified\n\n2\t0/A00\tno recovery target specified\n\n"
	forks, targeted, err := parseForks(failovers + "3\t0/500\tbefore 2026-01-06 15:00:00+00\n\n4\t0/600\tno recovery target specified\n")
	want := []wal.Position{{Timeline: 1, LSN: 0x100}, {Timeline: 2, LSN: 0x500}, {Timeline: 3, LSN: 0x500}, {Timeline: 4, LSN: 0x600}}
	if err != nil || !slices.Equal(forks, want) || !slices.Equal(targeted, []wal.Timeline{2, 3}) {
		t.Errorf("got forks %v, of which %v are targeted (%v)", forks, targeted, err)
	}
}
