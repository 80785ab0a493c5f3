package sandbox_test

import (
	"context"
	"net"
	"net/netip"
	"testing"

	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

func TestAnotherProgramMayTakeTheUsualPortWhileTheStoreStarts(t *testing.T) {
	t.Parallel()
	var trial ports.Claims
	usual, err := trial.Free("127.0.0.1")
	check(t, err)
	trial.Release()
	up(t, sandbox.Options{
		Shards: 1, Nodes: 1, Replicas: sandbox.NoReplicas, PortBase: int(netip.MustParseAddrPort(usual).Port()), OrAnyPort: true,
		Prepare: func(ctx context.Context, _ *sandbox.Sandbox) error {
			// If this fails, yet another program has the port.
			if other, err := new(net.ListenConfig).Listen(ctx, "tcp", usual); err == nil {
				t.Cleanup(func() { _ = other.Close() })
			}
			return nil
		},
	})
}
