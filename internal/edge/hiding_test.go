package edge

import (
	"fmt"
	"net"
	"os/exec"
	"testing"

	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/placement"
)

func TestPhpredisTellsARefusalFromAnAbsentRow(t *testing.T) {
	if exec.CommandContext(t.Context(), "php", "--ri", "redis").Run() != nil {
		t.Skip("needs phpredis; on Debian, install php-cli and php-redis")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	h, addr := newHarness(t, Options{}), listener.Addr().String()
	h.topology.Store(placement.New([]placement.Node{{ID: "node0", Addr: addr, State: placement.Active}}))
	go func() { _ = h.Serve(listener) }()
	get := func(key string) string {
		out, err := exec.CommandContext(t.Context(), "php", "-r", `$c = new RedisCluster(null, [$argv[1]], 20, 20);
			try { echo json_encode($c->get($argv[2])); } catch (Exception $e) { echo "exception"; }`, addr, key).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return string(out)
	}
	if got := get("hit:1"); got != `"hit:1"` {
		t.Fatalf("a hit gave %s", got)
	}
	var broken error
	if refused := get("busy:1"); refused == get("none:1") {
		broken = fmt.Errorf("a refusal and an absent row both give %s", refused)
	}
	knownbug.Assumed(t, "A10", broken)
}
