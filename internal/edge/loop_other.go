//go:build !linux

package edge

import (
	"net"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/reactor"
)

// loops adopts nothing where there is no epoll.
type loops struct{}

func newLoops(*reactor.Loop, int) *loops { return new(loops) }

func (*loops) adopt(net.Conn, *connection) (link, bool) { return nil, false }

func (*loops) balance(clock.Instant, map[*connection]link) float64 { return 0 }

func (*loops) close() {}
