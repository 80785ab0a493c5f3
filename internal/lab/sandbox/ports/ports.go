// Package ports hands out TCP ports that stay free while their server is down.
//
// A port chosen by the kernel comes from the range it also uses for outgoing connections, so a
// killed server could find it taken when it restarts. These ports lie below that range, and
// each is claimed by binding the UDP port of the same number, which keeps other sandboxes and
// test processes away until this process releases it or ends.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
)

const (
	lowest = 12000
	tries  = 1000
)

// highest is where the kernel's own range begins.
var highest = sync.OnceValue(func() int {
	first := 32768
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		_, _ = fmt.Sscan(string(text), &first)
	}
	return max(first, lowest+4000)
})

// Claims is a set of claimed ports. The zero value is empty, and safe for concurrent use.
type Claims struct {
	mu   sync.Mutex
	held []net.PacketConn
}

// Free claims any unused port and returns it as host:port.
func (c *Claims) Free(host string) (string, error) {
	for range tries {
		if addr, err := c.Exact(host, lowest+rand.IntN(highest()-lowest)); err == nil {
			return addr, nil
		}
	}
	return "", errors.New("found no free port on " + host)
}

// Exact claims the given port and returns it as host:port.
func (c *Claims) Exact(host string, port int) (string, error) {
	addr := net.JoinHostPort(host, strconv.Itoa(port))
	claim, err := net.ListenPacket("udp", addr)
	if err != nil {
		return "", fmt.Errorf("claim port %d: %w", port, err)
	}
	listener, err := Listen(addr)
	if err != nil {
		claim.Close()
		return "", fmt.Errorf("claim port %d: %w", port, err)
	}
	listener.Close()

	c.mu.Lock()
	defer c.mu.Unlock()
	c.held = append(c.held, claim)
	return addr, nil
}

// AreFree reports whether count ports, from first on, could be claimed now.
func AreFree(host string, first, count int) bool {
	var trial Claims
	defer trial.Release()
	for i := range count {
		if _, err := trial.Exact(host, first+i); err != nil {
			return false
		}
	}
	return true
}

// Release gives up all the ports.
func (c *Claims) Release() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, claim := range c.held {
		claim.Close()
	}
	c.held = nil
}
