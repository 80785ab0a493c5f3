// Package ports hands out TCP ports that stay free while their server is down.
//
// A port chosen by the kernel comes from the range it also uses for outgoing connections, so a
// killed server could find it taken when it restarts. These ports lie below that range, and
// each is claimed by binding the UDP port of the same number, which keeps other sandboxes and
// test processes away until this process releases it or ends.
package ports

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
)

const lowest = 12000

// Range is the ports from First to Last. It is a flag's value.
type Range struct{ First, Last int }

// Allowed is where Free looks, unless it is zero. Set it before the first claim.
var Allowed Range

// Set reads a range such as 7600-7999.
func (r *Range) Set(text string) error {
	_, err := fmt.Sscanf(text, "%d-%d", &r.First, &r.Last)
	if ordered := 0 < r.First && r.First <= r.Last && r.Last < 1<<16; err != nil || !ordered || r.String() != text {
		return errors.New("give the first and the last port, such as 7600-7999")
	}
	return nil
}

func (r *Range) String() string {
	if *r == (Range{}) {
		return ""
	}
	return fmt.Sprintf("%d-%d", r.First, r.Last)
}

// Type names the value in a command's help.
func (*Range) Type() string { return "range" }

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
	r := cmp.Or(Allowed, Range{lowest, highest() - 1})
	for _, offset := range rand.Perm(r.Last - r.First + 1) {
		if addr, err := c.Exact(host, r.First+offset); err == nil {
			return addr, nil
		}
	}
	return "", fmt.Errorf("found no free port in %s on %s", &r, host)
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
