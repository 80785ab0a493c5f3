package token

import (
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

func TestPartsOfTwoDatabasesKeepTheirFieldsAndDoNotMerge(t *testing.T) {
	first := Part{Epoch: 999_999_999, Position: wal.Position{Timeline: timelines - 1, LSN: 500}, Incarnation: IncarnationOf(1), Exact: true, Database: DatabaseOf(0)}
	second, unnamed := first, first
	second.Database, unnamed.Database, unnamed.Epoch = DatabaseOf(databases-1), 0, 1<<40
	want := []Part{unnamed, first, second}
	text, err := Join(string(Append(nil, want)))
	got, _ := Parse(nil, []byte(text))
	if err != nil || len(got) != len(want) {
		t.Fatalf("the token is %q (%v)", text, err)
	}
	for i, part := range got {
		if part.Database != want[i].Database || part.Epoch != want[i].Epoch || part.Position != want[i].Position {
			t.Errorf("got %+v, want %+v", part, want[i])
		}
	}
}

func TestEachMarkGivesARunAnotherName(t *testing.T) {
	run, names := IncarnationOf(1<<30-1), map[Incarnation]bool{}
	for mark := range origin.RestoreMark(databases) {
		name := run.After(mark)
		if names[name] || name.Before(mark) != run || name>>incarnationBits != 1 || (name == run) != (mark == 0) {
			t.Fatalf("mark %d gives the name %x", mark, name)
		}
		names[name] = true
	}
}
