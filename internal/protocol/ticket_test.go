package protocol

import (
	"math"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/ticket"
)

func TestAListOfCommitsSurvivesTheWrapOfIDs(t *testing.T) {
	want := []ticket.Commit{{ID: math.MaxUint32 - 1, End: 1 << 40, Epoch: 7}, {ID: 3, End: 1<<40 + 200, Epoch: 7}, {ID: math.MaxUint32, End: 1<<40 + 208, Epoch: 7}}
	lister := CommitLister{Epoch: 7}
	for _, commit := range want {
		lister.Add(commit.ID, commit.End)
	}
	if got := slices.Collect(lister.List.All()); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	for size := range lister.List {
		if got := slices.Collect(lister.List[:size].All()); len(got) == len(want) || !slices.Equal(got, want[:len(got)]) {
			t.Errorf("the first %d bytes gave %v", size, got)
		}
	}
}

func FuzzCommitList(f *testing.F) {
	f.Add([]byte{1, 0x80, 1, 3, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, list []byte) {
		if commits := slices.Collect(CommitList(list).All()); 2*len(commits) > len(list) {
			t.Errorf("%d bytes gave %d commits", len(list), len(commits))
		}
	})
}
