package chart

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/freshet/freshet/internal/config"
)

func TestTheNodesTakeTheFileOfEachChoice(t *testing.T) {
	t.Setenv("POD_NAME", "pod")
	t.Setenv("POD_IP", "127.0.0.1")
	const secrets = `
  auth: {read: [{value: a-secret-for-the-readers}], admin: [{value: a-secret-for-the-admins}], peer: [{value: a-secret-for-the-peers}]}
  database: {password: {value: secret}}`
	for _, mode := range []string{"tier", "local"} {
		for _, savedRows := range []string{"pod", "machine", "none"} {
			path := filepath.Join(t.TempDir(), "freshet.yaml")
			check(t, os.WriteFile(path, []byte(render(t, "mode: "+mode+"\nsavedRows: "+savedRows+"\nconfig:"+secrets).file.Data["freshet.yaml"]), 0o600))
			if node, err := config.Load(path); err != nil {
				t.Errorf("mode %s, savedRows %s: %v", mode, savedRows, err)
			} else if saves := node.DataDir != ""; saves != (savedRows != "none") {
				t.Errorf("savedRows %s gave the data_dir %q", savedRows, node.DataDir)
			}
		}
	}
}
