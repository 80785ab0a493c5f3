package wal

import "testing"

var (
	first   = History{System: 7, Timeline: 1}
	second  = History{System: 7, Timeline: 2, Forks: []Position{{1, 100}}}
	third   = History{System: 7, Timeline: 3, Forks: []Position{{1, 100}, {2, 300}}}
	sibling = History{System: 7, Timeline: 3, Forks: []Position{{1, 80}}}
)

func TestHistoriesShareTheLogUpToTheirFirstDifference(t *testing.T) {
	for name, c := range map[string]struct {
		a, b History
		want LSN
	}{
		"equal":                      {second, second, Never},
		"parent":                     {first, second, 100},
		"grandparent":                {first, third, 100},
		"later parent":               {second, third, 300},
		"siblings":                   {second, sibling, 80},
		"one number, two promotions": {third, sibling, 80},
		"another system":             {first, History{System: 8, Timeline: 1}, 0},
	} {
		if got, back := c.a.Shared(c.b), c.b.Shared(c.a); got != c.want || back != c.want {
			t.Errorf("%s: shared %v and %v, want %v", name, got, back, c.want)
		}
	}
}

func TestAPositionPastItsTimelinesForkIsNotInTheHistory(t *testing.T) {
	for p, want := range map[Position]bool{{1, 100}: true, {1, 101}: false, {2, 300}: true, {2, 301}: false, {3, 9999}: true, {4, 1}: false} {
		if third.Contains(p) != want {
			t.Errorf("contains %v: want %v", p, want)
		}
	}
}

func TestAHistoryDescendsOnlyFromThoseThatItLeadsThrough(t *testing.T) {
	if !second.Descends(first) || !third.Descends(first) || !third.Descends(second) || !sibling.Descends(first) {
		t.Error("an ancestor was not recognized")
	}
	if second.Descends(second) || first.Descends(second) || sibling.Descends(second) || second.Descends(History{System: 8, Timeline: 1}) {
		t.Error("another history passed for an ancestor")
	}
}

func TestAnLSNSurvivesPostgreSQLsNotation(t *testing.T) {
	lsn, err := ParseLSN("16/B374D848")
	if err != nil || lsn != 0x16_B374D848 || lsn.String() != "16/B374D848" {
		t.Fatalf("got %v, %v", lsn, err)
	}
	if _, err := ParseLSN(""); err == nil {
		t.Fatal("an empty LSN was accepted")
	}
}
