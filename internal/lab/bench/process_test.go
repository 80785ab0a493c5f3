package bench_test

import (
	"os"
	"testing"

	"github.com/freshet/freshet/internal/lab/bench"
	"github.com/freshet/freshet/internal/lab/bench/check"
)

// applicationArg makes the test's program an application.
const applicationArg = "application"

func TestApplicationsInProcessesOfTheirOwnCheckTheirReads(t *testing.T) {
	local := bench.Local{
		Workload:    small(ordinary + "duration_s: 3"),
		Driving:     bench.Driving{Apps: 3},
		Application: []string{os.Args[0], applicationArg},
	}
	result := run(t, local)
	if result.Violations > 0 || len(result.Record.Parts) != 3 || result.Findings.HandedOver == 0 || result.CPU.Store.Writers == 0 {
		t.Errorf("want three sound applications that write and pass sessions on, got %v:\n%s", result.Record.Parts, result)
	}

	t.Setenv("FRESHET_FLAW", "token")
	if result := run(t, local); result.Findings.Counts[check.ReadYourWrites] == 0 {
		t.Errorf("nodes that ignore tokens were not caught:\n%s", result)
	}
}
