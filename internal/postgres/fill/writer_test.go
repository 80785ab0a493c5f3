package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/origin"
)

func TestAFillNamesItsRowsWriterUnlessDDLCanChangeItsText(t *testing.T) {
	t.Parallel()
	f := start(t, 0, plainSQL)
	expect := func(key string, want origin.XID) {
		t.Helper()
		if got := f.fill(f.lease(f.Primary(), key)); got.Writer != want || got.Outcome == origin.Failed {
			t.Errorf("%s has writer %d, want %d %s", key, got.Writer, want, got.Error)
		}
	}
	expect("t:1", origin.XID(pgtest.Value[int64](t, f.Primary(), "SELECT xmin::text::bigint FROM t WHERE id = 1")))
	expect("t:5", 0)
	f.exec("CREATE TYPE mood AS ENUM ('glad'); ALTER TABLE t ADD moods mood[] DEFAULT '{glad}'")
	f.replan()
	expect("t:1", 0)
}
