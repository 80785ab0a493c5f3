package memory

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestNewlyWrittenRowsOutlastOldUnreadOnes(t *testing.T) {
	s, row := NewSeeded(1<<20, 1), make([]byte, 400)
	for i := range 10_000 {
		put(s, name(i), Meta{}, row)
	}
	if old, recent := present(s, 0, 5000), present(s, 8600, 10_000); old > 0 || recent != 1400 {
		t.Errorf("%d old rows are left, and %d of the last 1400", old, recent)
	}
}

// The manual advises a third more than the rows take.
func TestLargeRowsFitTheAdvisedMemory(t *testing.T) {
	const rows = 16
	s, row := NewSeeded(64<<20, 1), make([]byte, 3_000_000)
	defer s.Close()
	for i := range rows {
		read(s, name(i), row)
	}
	var broken error
	if held := present(s, 0, rows); held < rows {
		broken = fmt.Errorf("64 MiB hold %d of %d rows of 3 MB", held, rows)
	}
	knownbug.Expect(t, "L804", broken)
}
