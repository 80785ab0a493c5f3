package probe

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// Each reading of pg_locks stops all locking on the server, for as long as its locks take to copy.
func TestAKeeperWhosePartnerKeepsItsShareSeldomReadsAllLocks(t *testing.T) {
	const seconds, most = 60, 10
	var share shareLock
	readings := 0
	for range seconds {
		if strings.Contains(share.statements(1, 0, true), "pg_locks") {
			readings++
		}
		for _, answer := range share.awaited {
			answer(false)
		}
		share.triedAt = share.triedAt.Add(-time.Second)
	}
	var broken error
	if readings > most {
		broken = fmt.Errorf("pg_locks was read %d times in %d s, for bids that all failed", readings, seconds)
	}
	knownbug.Expect(t, "L813", broken)
}
