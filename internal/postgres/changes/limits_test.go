package changes

import (
	"errors"
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
)

// openJob is a transaction that has changed so many rows, far more than MaxKeys. To add each would take seconds.
func openJob(memory *Memory, rows int) *Set {
	job, hashes := memory.NewSet(), make([]origin.KeyHash, 100_000)
	for first := 0; first < rows && !job.Names("jobs"); first += len(hashes) {
		for i := range hashes {
			hashes[i] = origin.KeyHash(first + i)
		}
		job.addHashes([]string{"jobs"}, hashes...)
	}
	return &job
}

func TestABatchBesideALargeOpenJobNamesItsKeys(t *testing.T) {
	memory := new(Memory)
	openJob(memory, 5_500_000)
	batch := memory.NewSet()
	for id := range 100 {
		batch.Add(put(id, make([]byte, 1000)))
	}
	var broken error
	if batch.Commit().Filter != nil {
		broken = errors.New("a commit of 100 rows became a filter, which also drops rows that nobody wrote")
	}
	knownbug.Expect(t, "L802", broken)
}

func TestJobsOnSeveralShardsAtOnceDropNoTable(t *testing.T) {
	const shards, rows = 8, 1_400_000
	memory := new(Memory)
	var broken error
	for shard := range shards {
		if openJob(memory, rows).Names("jobs") {
			broken = fmt.Errorf("beside %d others, a job of %d rows drops its whole table", shard, rows)
		}
	}
	knownbug.Expect(t, "jobs-on-many-shards", broken)
}
