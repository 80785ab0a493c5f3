package room

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

// Rows wait like this for a stalled primary's proof, in the queues of all of a node's keepers.
func TestWaitingRowsOfAnySizeStayWithinTheBacklog(t *testing.T) {
	const rowBytes, most = 60_000, 2 * backlogBytes
	var waiting [][]byte
	for len(waiting)*rowBytes <= most && MayFill(rowBytes) {
		row := make([]byte, rowBytes)
		Follow(row)
		waiting = append(waiting, row)
	}
	var broken error
	if held := len(waiting) * rowBytes; held > most {
		broken = fmt.Errorf("rows of %d bytes are still read while %d MiB of them wait", rowBytes, held>>20)
	}
	runtime.KeepAlive(waiting)
	knownbug.Expect(t, "waiting-fills", broken)
}
