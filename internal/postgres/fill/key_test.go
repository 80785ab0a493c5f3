package fill_test

import (
	"testing"

	"github.com/freshet/freshet/internal/postgres/fill"
)

// A waiting read is answered from its fill, before any probe has seen the change.
func TestAFillRefusesATableWhoseKeyHasChanged(t *testing.T) {
	t.Parallel()
	f := start(t, 0, "CREATE TABLE t (a int, b int, rev int, PRIMARY KEY (a, b))", "rev")
	for _, c := range []struct{ change, key, want string }{
		{"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (b, a)", "t:1:2", "primary key"},
		{"ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, b, rev); INSERT INTO t VALUES (1, 2, 1)", "t:1:2", "primary key"},
		{"ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b", "t:1:2", "primary key"},
		{"CREATE TABLE child () INHERITS (t); INSERT INTO child VALUES (3, 4, 0)", "t:3:4", "children"},
	} {
		// The change comes long before the connection settles, just before, or after.
		for _, earlier := range []int{1, fill.SettleAfter - 1, fill.SettleAfter + 1} {
			f.exec("DROP TABLE t CASCADE; CREATE TABLE t (a int, b int, rev int, PRIMARY KEY (a, b)); INSERT INTO t VALUES (1, 2, 0)")
			f.replan()
			for range earlier {
				f.expectRow(f.lease(f.Primary(), "t:1:2"), `{"rev":0}`)
			}
			f.exec(c.change)
			if earlier == fill.SettleAfter-1 {
				f.fill(f.lease(f.Primary(), "t:1:2")) // A row that is found says nothing of children.
			}
			for range 2 * fill.SettleAfter {
				f.expectFailure(f.lease(f.Primary(), c.key), c.want)
			}
		}
	}
}
