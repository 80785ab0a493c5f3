// Package socket has what nodes and clients both need of the connection beneath TLS.
package socket

import (
	"crypto/tls"
	"net"
)

// Beneath returns the connection beneath any TLS.
func Beneath(conn net.Conn) net.Conn {
	if secured, ok := conn.(*tls.Conn); ok {
		return secured.NetConn()
	}
	return conn
}

// Abort closes a connection at once, which fails any read or write in progress on it. Closing
// the TLS layer would write an alert first, and that can block on a dead link.
func Abort(conn net.Conn) { _ = Beneath(conn).Close() }
