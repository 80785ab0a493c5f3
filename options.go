package freshet

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/client/link"
)

// Options configure a Client. Only Addrs is required.
type Options struct {
	// Addrs lists some nodes as host:port. The client learns the others from them.
	Addrs []string
	// Password is the cluster's read secret, or its fill secret if DatabaseURL is set.
	Password string
	// TLS, if set, is used for connections to nodes.
	TLS *tls.Config

	// DatabaseURL lets this client read missing rows itself, when a node asks it to. It is a
	// libpq URL, of which the user, password and TLS settings count: the node names the host and
	// the database. Without it the nodes read missing rows.
	DatabaseURL string
	// MaxConnsPerMember bounds the connections that those reads open to one PostgreSQL server.
	// The default is 2.
	MaxConnsPerMember int

	// Timeout bounds each read, as does an earlier deadline of its context. The default is 1 s.
	Timeout time.Duration
	// HedgeAfter is how long a read waits, beyond the network's round trip, before the key's
	// other holder is asked too. The default is 3 ms.
	HedgeAfter time.Duration
	// Linger is the longest that a read waits for others to share a system call with. Reads wait
	// only under load. The default is 300 µs, and a negative value turns waiting off.
	Linger time.Duration
	// MaxReads is how many keys may be waiting at once. Further reads fail with ErrOverloaded.
	// The default is 131,072.
	MaxReads int
}

// Larger options would mean no more, and would overflow the dispatcher's sums.
const (
	forever   = 365 * 24 * time.Hour
	countless = 1 << 28
)

func (o Options) dispatch() (dispatch.Options, error) {
	if len(o.Addrs) == 0 {
		return dispatch.Options{}, errors.New("Options.Addrs is empty; list at least one node as host:port")
	}
	for _, addr := range o.Addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return dispatch.Options{}, fmt.Errorf("Options.Addrs must hold host:port: %w", err)
		}
	}
	if o.Timeout < 0 || o.HedgeAfter < 0 || o.MaxReads < 0 || o.MaxConnsPerMember < 0 {
		return dispatch.Options{}, errors.New("Options.Timeout, HedgeAfter, MaxReads and MaxConnsPerMember must not be negative")
	}
	return dispatch.Options{
		Seeds:      slices.Clone(o.Addrs),
		Link:       link.Options{Password: o.Password, TLS: o.TLS},
		Timeout:    min(cmp.Or(o.Timeout, time.Second), forever),
		HedgeAfter: min(cmp.Or(o.HedgeAfter, 3*time.Millisecond), forever),
		Linger:     max(cmp.Or(o.Linger, 300*time.Microsecond), 0),
		MaxReads:   min(cmp.Or(o.MaxReads, 1<<17), countless),
		FloodReads: 5000, // 100,000 a second
		LaneIdle:   5 * time.Second,
	}, nil
}
