package admin

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/config"
)

func TestStatusSaysWhatMoreCopiesOrMemoryWouldBring(t *testing.T) {
	const mb = 1e6
	for _, test := range []struct {
		copies       config.Copies
		limit, spare int64
		short        bool
		want         string
	}{
		{0, 2000 * mb, 0, false, "on 2 of 10 nodes, and one copy takes about 750 MB. There is room for copies: all"},
		{0, 500 * mb, 0, false, "There is room for copies: 5. With memory: 1.0 GB and copies: all"},
		{0, 200 * mb, 0, false, "750 MB. With memory: 1.0 GB and copies: all"},
		{config.AllCopies, 2000 * mb, 600 * mb, false, "on 10 of 10 nodes, and one copy takes about 750 MB. Any node answers any key."},
		{config.AllCopies, 200 * mb, 10 * mb, true, "short, so clients need other nodes for some reads; memory: 1.0 GB would end that"},
		{config.AllCopies, 600 * mb, 350 * mb, false, "memory: 1.0 GB would end that"},
	} {
		s := Status{Copies: test.copies, Report: Report{MemoryBytes: 150*mb + test.spare, SpareBytes: test.spare, MemoryLimit: test.limit, Short: test.short}}
		if got := describeCopies(slices.Repeat([]Status{s}, 10)); !strings.Contains(got, test.want) {
			t.Errorf("got %q, want %q", got, test.want)
		}
	}
}
