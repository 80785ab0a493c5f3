package token

import (
	"testing"
	"time"
)

func TestADirectReadsPartOutranksTheLastWhateverTheClockSays(t *testing.T) {
	now := time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)
	first := AfterDirectRead("", now)
	second := AfterDirectRead(first, now.Add(-time.Hour))
	if second == first || Merge(first, second) != second {
		t.Errorf("%s does not replace %s", second, first)
	}
	parts, err := Parse(nil, []byte(second))
	if err != nil || !parts[0].Open() || parts[0].Badge != 0 {
		t.Errorf("got %+v, %v; want an open part with no badge", parts, err)
	}
}
