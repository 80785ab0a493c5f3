package memory

import (
	"testing"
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
