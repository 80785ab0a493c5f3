package clients

import (
	"errors"
	"fmt"
	"os/exec"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
)

func TestPredisGetsItsOwnRowsAfterAPipelineFails(t *testing.T) {
	t.Parallel()
	if exec.Command("php", "-r", `require "Predis/Autoloader.php";`).Run() != nil {
		t.Skip("Predis is not tested; on Debian, install php-cli and php-predis")
	}
	knownbug.Assumed(t, "N704", knownbug.Provoke(t, func(t *testing.T) error {
		s := startSandbox(t, 4, "2")
		if wrong := run(t, "php", "pipeline.php", s.addrs[0], fmt.Sprint(s.pids[0]), fmt.Sprint(trips)); wrong != "" {
			return errors.New(wrong)
		}
		return nil
	}))
}
