//go:build !linux

package edge

import (
	"net"

	"github.com/freshet/freshet/internal/clock"
	"github.com/freshet/freshet/internal/reactor"
)

// loops adopts nothing where there is no epoll.
type loops struct{}

func newLoops(*reactor.Loop) *loops { return new(loops) }

func (*loops) adopt(net.Conn, *session) (link, bool) { return nil, false }

func (*loops) balance(clock.Instant, map[*session]link) {}

func (*loops) close() {}
