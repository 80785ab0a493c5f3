package e2e

import (
	"slices"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
)

// Whichever has the longer log, the other's position would pass for an old one, or for a lost one.
func TestAnotherStoresTokenIsPassedOnAsItIs(t *testing.T) {
	t.Parallel()
	short, long := prepare(t, solo), prepare(t, solo)
	long.shards[0].exec(padding + "; UPDATE freshet.badge SET badge = 4096")
	short.shards[0].exec("UPDATE freshet.badge SET badge = 4097")
	long.shards[0].restart(long.shards[0].Primary())
	short.start(1)
	long.start(1)
	for writer, reader := range map[*tier]*tier{short: long, long: short} {
		writer.shards[0].setRev(1, 1)
		written := pgtest.Value[string](t, writer.shards[0].Primary(), "SELECT freshet.token()")
		session := reader.resume(written)
		// By the second read, the reader's own positions of that age have left the token.
		reader.reads(session.Get, "trips:2", tripRow(2, 0))
		reader.neverStale("trips:2", tripRow(2, 0))
		reader.reads(session.Get, "trips:2", tripRow(2, 0))
		for part := range strings.SplitSeq(written, ",") { // A newer one may lie between them.
			if !slices.Contains(strings.Split(session.Token(), ","), part) {
				t.Errorf("the token went from %q to %q", written, session.Token())
			}
		}
		own := writer.resume(written)
		eventually(t, func() error {
			writer.reads(own.Get, "trips:1", tripRow(1, 1))
			return complain(own.Token() == "", "the token is still %q", own.Token())
		})
	}
}
