package changes

import (
	"fmt"
	"testing"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

func put(id int, row []byte) origin.Change {
	return origin.Change{Key: fmt.Sprint("trips:", id), Row: row}
}

func TestSetsSayLessAsTheyFillTheirMemoryAndLeaveNothingOut(t *testing.T) {
	memory, row := new(Memory), make([]byte, 100)
	sizes := []int{1000, 60_000, 60_000, 60_000, 60_000, MaxKeys + 1, 6_000_000}
	sets := make([]Set, len(sizes))
	for i, size := range sizes {
		sets[i] = memory.NewSet()
		for id := range size {
			if sets[i].Add(put(id, row)); memory.Bytes() > memoryForHashes {
				t.Fatalf("the sets hold %d bytes", memory.Bytes())
			}
		}
	}
	small := memory.NewSet()
	if small.Add(put(1, row)); small.Commit().Changes[0].Row == nil {
		t.Error("the large sets have cost a small one its row")
	}

	var forms []string
	for i, size := range sizes {
		switch commit := sets[i].Commit(); {
		case len(commit.Tables) > 0:
			forms = append(forms, "table")
		case commit.Filter != nil:
			forms = append(forms, "filter")
			for id := range size {
				if !commit.Filter.Has(origin.HashKey([]byte(put(id, nil).Key))) {
					t.Fatalf("set %d lacks key %d", i, id)
				}
			}
		case len(commit.Changes) != size:
			t.Errorf("set %d has %d changes of %d", i, len(commit.Changes), size)
		case commit.Changes[size-1].Op == origin.Put:
			forms = append(forms, "rows")
		default:
			forms = append(forms, "keys")
		}
	}
	if got := fmt.Sprint(forms); got != "[rows keys keys filter filter filter table]" || memory.Bytes() != 0 {
		t.Errorf("got %s, with %d bytes left", got, memory.Bytes())
	}
}

func TestManyBucketsDoNotCostABulkTransactionItsTables(t *testing.T) {
	memory := new(Memory)
	set := memory.NewSet()
	const tables = 12
	for table := range tables {
		for id := range 120_000 {
			set.Add(origin.Change{Key: fmt.Sprintf("t%d:%060d", table, id), Bucket: keyspace.Bucket(id % 65536)})
		}
	}
	if commit := set.Commit(); len(commit.Tables) > 0 || len(commit.Changes) > 0 || memory.Bytes() != 0 {
		t.Errorf("%d tables are dropped, %d keys are listed, and %d bytes are left", len(commit.Tables), len(commit.Changes), memory.Bytes())
	}
}
