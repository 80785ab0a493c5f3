package probe

import (
	"context"
	"net"
	"net/netip"

	"github.com/jackc/pgx/v5/pgconn"
)

// A redial for one database speaks for all others at its address if the server was chosen before the database was named.
// That takes two facts, both of that very connection:
//
//  1. The URL gave it one socket address to try. With several, the driver goes on to the next if a login is refused.
//  2. The server sees the node's own socket as its client. A pooler, which may route by the name, would show its own.
//
// Address translation hides the second fact, and each database is then dialed by itself.

// clientSQL gives the other end of the session's socket. Both columns are null for a Unix socket.
const clientSQL = "host(inet_client_addr()), inet_client_port()"

// choices is what one login had to choose from.
type choices struct {
	severalHosts bool
	resolved     map[string]bool
}

// observe has a login record its choices.
func (c *choices) observe(cfg *pgconn.Config) {
	for _, other := range cfg.Fallbacks {
		c.severalHosts = c.severalHosts || other.Host != cfg.Host || other.Port != cfg.Port
	}
	c.resolved = map[string]bool{}
	lookUp := cfg.LookupFunc
	cfg.LookupFunc = func(ctx context.Context, host string) ([]string, error) {
		addresses, err := lookUp(ctx, host)
		for _, address := range addresses {
			c.resolved[address] = true
		}
		return addresses, err
	}
}

func (c *choices) single() bool { return !c.severalHosts && len(c.resolved) == 1 }

// isOwnSocket reports whether the columns of clientSQL name the near end of a connection.
func isOwnSocket(conn net.Conn, host, port string) bool {
	seen, seenErr := netip.ParseAddrPort(net.JoinHostPort(host, port))
	own, ownErr := netip.ParseAddrPort(conn.LocalAddr().String())
	return seenErr == nil && ownErr == nil && seen.Addr().Unmap() == own.Addr().Unmap() && seen.Port() == own.Port()
}
