package setup_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestADumpOfAnEarlierFormatIsRestoredOverItsUpgrade(t *testing.T) {
	t.Parallel()
	earlier, err := os.ReadFile("testdata/format4.sql")
	shardtest.Must(t, err)
	primary := pgtest.Start(t, pgtest.Options{}).Primary()
	pgtest.Exec(t, primary, tripsSQL+";"+string(earlier))
	// The statements with which the dump clears the way.
	before, _, _ := strings.Cut(string(dump(t, primary, "--clean", "--if-exists")), "\nCREATE ")
	drops := "BEGIN;" + strings.Join(regexp.MustCompile(`(?m)^(DROP|ALTER) .*;$`).FindAllString(before, -1), "") + "ROLLBACK"
	pgtest.Exec(t, primary, drops)
	pgtest.Exec(t, primary, setup.SQL(specOf(2), 0, pgshard.TierRole))
	if err = primary.Exec(t.Context(), drops); err != nil && !strings.Contains(err.Error(), "2BP01") {
		t.Fatal(err)
	}
	knownbug.Expect(t, "U306", err)
}
