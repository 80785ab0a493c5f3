package postgres

import (
	"fmt"
	"strings"
	"testing"
)

func TestReleasesThatLoseChangesAreRefusedByName(t *testing.T) {
	for release, want := range map[Release]string{
		15_0014: "install 16.10", 16_0004: "16.4, which can lose", 16_0009: "install 16.10", 17_0000: "install 17.6", 17_0005: "install 17.6",
		16_0010: "<nil>", 17_0006: "<nil>", 18_0000: "<nil>", 19_0001: "<nil>",
	} {
		if got := fmt.Sprint(release.Check()); !strings.Contains(got, want) {
			t.Errorf("%s: got %q, want %q", release, got, want)
		}
	}
}
