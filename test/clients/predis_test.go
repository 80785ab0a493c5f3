package clients

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestPredisGetsItsOwnRowsAfterAPipelineFails(t *testing.T) {
	if exec.Command("php", "-r", `require "Predis/Autoloader.php";`).Run() != nil {
		t.Skip("Predis is not tested; on Debian, install php-cli and php-predis")
	}
	s := startSandbox(t, 4, "2")
	var broken error
	if wrong := run(t, "php", "pipeline.php", s.addrs[0], fmt.Sprint(s.pids[0]), fmt.Sprint(trips)); wrong != "" {
		broken = errors.New(wrong)
	}
	knownbug.Assumed(t, "N704", knownbug.ByChance(broken))
}
