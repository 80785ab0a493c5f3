package scout

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres/changes"
)

func TestAJobOfManySavepointsStaysWithinTheMemoryForChanges(t *testing.T) {
	// The sets' own limit is 48 MiB. Long keys reach it with few rows.
	const savepoints, rows, most = 1500, 100, 64 << 20
	memory, change := new(changes.Memory), origin.Change{Key: fmt.Sprintf("trips:%0400d", 1), Op: origin.Invalidate}
	d := newDecoder(new(tables), origin.ScoutStart{}, memory)
	defer d.close()
	for xid := range origin.XID(savepoints) {
		w := d.writes(xid)
		for range rows {
			w.Add(change)
		}
	}
	var broken error
	if memory.Bytes() > most {
		broken = fmt.Errorf("the keys of %d savepoints take %d MiB", savepoints, memory.Bytes()>>20)
	}
	knownbug.Expect(t, "L801", broken)
}
