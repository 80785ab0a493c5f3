package freshet

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/client/link"
)

// Options configure a Client. Only Addrs, or else Local, is required.
type Options struct {
	// Addrs lists some nodes as host:port. The client learns the others from them.
	Addrs []string
	// Local is the path of the local socket of a node on this machine. The client then answers most reads
	// straight from that node's memory, in about a microsecond, and asks nodes only for the rest. It is
	// off by default because it needs such a node. Set it wherever there is one; see docs/local-reads.md and journal/local-reads.md.
	Local string
	// Password is the cluster's read secret.
	Password string
	// TLS, if set, is used for connections to nodes.
	TLS *tls.Config
	// Zone is the zone that this process runs in, as the nodes' files spell it. The client reads from nodes
	// in that zone while they answer and have room.
	Zone string

	// Timeout bounds each read, as does an earlier deadline of its context. The default is 1 s.
	Timeout time.Duration
	// HedgeAfter is how long a read waits, beyond the network's round trip, before the key's
	// other holder is asked too. The default is 3 ms.
	HedgeAfter time.Duration
	// Linger is how long after a write further reads gather behind it, to share a packet. They leave
	// as soon as its reply comes, so none waits for a timer. The default is 300 µs, except that
	// calls which block do not gather while replies take under 500 µs, and that on a slow
	// network reads gather behind three unanswered writes until the first of them is answered.
	//
	// A negative value sends each read at once. That saves a busy client part of a round trip, and
	// costs it and the nodes a system call for each read. Use it only where processors are to spare;
	// see journal/client-wake-ups.md.
	Linger time.Duration
	// MaxReads is how many keys may be waiting at once. Further reads fail with ErrOverloaded.
	// The default is 131,072.
	MaxReads int
	// Observe, if set, is told how the read of each key ended, just before its caller is. Use it for
	// metrics and traces. It is called concurrently, and must not block.
	Observe func(Observation)
	// CookieDomain is the domain of CookieMiddleware's cookies, such as "example.com". Set it if a user writes
	// at one host and reads at another. By default each host has its own session: the others then read strictly for a few seconds, and hear of no lost write.
	// Hosts outside the domain keep that default.
	CookieDomain string

	// Deprecated: nodes read all missing rows, so this has no effect.
	DatabaseURL string
	// Deprecated: nodes read all missing rows, so this has no effect.
	MaxConnsPerMember int
}

func (o Options) dispatch() (dispatch.Options, error) {
	if len(o.Addrs) == 0 && o.Local == "" {
		return dispatch.Options{}, errors.New("Options.Addrs is empty; list at least one node as host:port")
	}
	for _, addr := range o.Addrs {
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return dispatch.Options{}, fmt.Errorf("Options.Addrs must hold host:port: %w", err)
		}
	}
	if len(o.Local) > maxLocalBytes {
		return dispatch.Options{}, fmt.Errorf("Options.Local is a path of %d bytes, and a socket's may have at most %d", len(o.Local), maxLocalBytes)
	}
	if o.Timeout < 0 || o.HedgeAfter < 0 || o.MaxReads < 0 {
		return dispatch.Options{}, errors.New("Options.Timeout, HedgeAfter and MaxReads must not be negative")
	}
	var observe func(dispatch.Observation)
	if o.Observe != nil {
		observe = func(seen dispatch.Observation) { o.Observe(Observation(seen)) }
	}
	return dispatch.Options{
		Seeds: slices.Clone(o.Addrs), Zone: o.Zone, Socket: o.Local, Link: link.Options{Password: o.Password, TLS: o.TLS},
		Timeout: o.Timeout, HedgeAfter: o.HedgeAfter, Linger: o.Linger, MaxReads: o.MaxReads, Observe: observe,
	}, nil
}
