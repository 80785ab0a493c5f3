package postgres

import (
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/origin"
)

func TestEveryFormOfSynchronousStandbyNamesIsRead(t *testing.T) {
	for setting, want := range map[string][]string{
		``:                          nil,
		`*`:                         {"*"},
		`A, b`:                      {"a", "b"},
		`2 (a,b,c)`:                 {"a", "b", "c"},
		`any 1(a, "*")`:             {"a", "*"},
		`FIRST 1 ("Pg-1", "x"",)")`: {"pg-1", `x",)`},
		`anyone, 2`:                 {"anyone", "2"},
		`"any 1 (a)"`:               {"any 1 (a)"},
	} {
		if got, _ := ParseSyncStandbys(setting); !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", setting, got, want)
		}
	}
}

func TestSynchronousStandbyNamesSaysHowManyAndWhich(t *testing.T) {
	for setting, want := range map[string]origin.SyncRule{
		`a, b`:           {Count: 1, InOrder: true},
		`2 (a,b,c)`:      {Count: 2, InOrder: true},
		`first 1 (a, b)`: {Count: 1, InOrder: true},
		`Any 12(a, b)`:   {Count: 12},
	} {
		if _, got := ParseSyncStandbys(setting); got != want {
			t.Errorf("%s: got %+v, want %+v", setting, got, want)
		}
	}
}

func TestASnapshotIsReadAcrossTheWraparound(t *testing.T) {
	snapshot, err := ParseSnapshot("4294967290:4294967301:4294967290,4294967299")
	if err != nil {
		t.Fatal(err)
	}
	for xid, want := range map[origin.XID]bool{4294967289: true, 4294967290: false, 3: false, 4: true, 5: false} {
		if snapshot.Shows(xid) != want {
			t.Errorf("Shows(%d) = %t", xid, !want)
		}
	}
	for _, text := range []string{"", "7", "7:x:"} {
		if _, err := ParseSnapshot(text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}
