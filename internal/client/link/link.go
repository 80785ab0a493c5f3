// Package link is one connection from the Go client to a node.
//
// Writing to a link never blocks, so one goroutine can serve all of a client's links and a node
// that stops reading delays no other. One goroutine may write while another receives.
package link

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/reactor/rawio"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// ErrRejected is returned when a server answers the upgrade with an error that a retry would
// only repeat.
var ErrRejected = errors.New("rejected the connection")

const (
	// A buffer that a read has filled doubles, up to maxBufferBytes. A receiver that is behind then
	// handles more for each time that it waits for the dispatcher's lock.
	bufferBytes    = 128 << 10
	maxBufferBytes = 2 << 20
	maxReplyBytes  = 512
)

// Options are the same for all of a client's links.
type Options struct {
	// Reach, if set, is how long a node's machine has to accept. The handshakes have as long as the context allows.
	Reach    time.Duration
	Password string
	TLS      *tls.Config
	// Socket, if set, is the path of the node's Unix socket. It is used in place of the address, and has no TLS.
	Socket string
	// Watches asks for a node that has those.
	Watches bool
	// Choices, if set, replaces all that with a list to try in turn, which is asked for at each dial.
	Choices func() []Options
}

// Link is a connection that speaks package wire.
type Link struct {
	socket *watchedSocket
	stream io.ReadWriter // the socket, or TLS over it
	served atomic.Bool
	closed atomic.Bool
	busy   atomic.Bool
	heard  atomic.Bool

	buffer   []byte
	consumed int // how much of buffer has been handed out
	frames   []wire.Frame
}

// Dial connects to a node, and returns the link with the node's view of the cluster.
func Dial(ctx context.Context, addr string, options Options) (l *Link, topology wire.Topology, err error) {
	if options.Choices == nil {
		return dial(ctx, addr, options)
	}
	for _, choice := range options.Choices() {
		if l, topology, err = dial(ctx, addr, choice); !errors.Is(err, ErrRejected) {
			break
		}
	}
	return l, topology, err
}

func dial(ctx context.Context, addr string, options Options) (*Link, wire.Topology, error) {
	network := "tcp"
	if options.Socket != "" {
		network, addr, options.TLS = "unix", options.Socket, nil
	}
	conn, err := reach(ctx, options.Reach, func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, network, addr) })
	if err != nil {
		return nil, wire.Topology{}, err
	}
	l := &Link{socket: &watchedSocket{Eager: socket.NewEager(conn, func() {})}, buffer: make([]byte, 0, bufferBytes)}
	l.stream = l.socket
	if options.TLS != nil {
		config := options.TLS.Clone()
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(addr)
		}
		l.stream = tls.Client(buffered{l.socket, bufio.NewReaderSize(l.socket, bufferBytes)}, config)
	}
	stop := context.AfterFunc(ctx, l.Close)
	topology, err := l.upgrade(options)
	if !stop() {
		err = fmt.Errorf("no reply to %s: %w", wire.Command, ctx.Err())
	}
	if err != nil {
		l.Close()
		return nil, wire.Topology{}, fmt.Errorf("node at %s: %w", addr, err)
	}
	return l, topology, nil
}

func (l *Link) upgrade(options Options) (wire.Topology, error) {
	version := wire.Version
	if options.Watches {
		version = wire.WatchVersion
	}
	if err := l.Write(wire.AppendUpgradeTo(nil, version, options.Password)); err != nil {
		if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
			err = fmt.Errorf("%w: %w", ErrRejected, err)
		}
		return wire.Topology{}, err
	}
	for !slices.Contains(l.buffer, '\n') && len(l.buffer) < maxReplyBytes {
		if err := l.read(bufferBytes); err != nil {
			return wire.Topology{}, fmt.Errorf("no reply to %s (do both ends agree on TLS?): %w", wire.Command, err)
		}
	}
	l.consumed = slices.Index(l.buffer, '\n') + 1
	switch reply := string(l.buffer[:min(l.consumed, maxReplyBytes)]); {
	case strings.HasPrefix(reply, "+OK"):
	case strings.HasPrefix(reply, "-WRONGPASS"), strings.HasPrefix(reply, "-NOAUTH"):
		return wire.Topology{}, fmt.Errorf("%w: %q; set Options.Password to the read secret", ErrRejected, strings.TrimSpace(reply))
	case strings.HasPrefix(reply, "-NOPROTO") && options.Watches:
		return wire.Topology{}, errors.New("its release has no watches; upgrade it to 0.6 or later")
	default:
		return wire.Topology{}, fmt.Errorf("replied %q to %s %s", strings.TrimSpace(reply), wire.Command, wire.Version)
	}
	frames, err := l.receive(1)
	l.busy.Store(false)
	if err != nil {
		return wire.Topology{}, err
	}
	if frames[0].Kind != wire.KindTopology {
		return wire.Topology{}, fmt.Errorf("%w: the first frame is not a topology", wire.ErrMalformed)
	}
	return wire.ParseTopology(frames[0].Body)
}

// Serve passes each batch of frames to handle, until that or the link fails. The frames are valid only during the call.
func (l *Link) Serve(handle func([]wire.Frame) error) {
	l.socket.watched = true
	l.served.Store(true)
	_ = l.socket.Raw.Watch(func() (more bool) { // It fails only once the link is closed.
		l.socket.drained = false
		for !l.closed.Load() {
			frames, err := l.receive(bufferBytes)
			if err != nil || handle(frames) != nil {
				return errors.Is(err, rawio.ErrWouldBlock)
			}
		}
		return false
	})
}

func (l *Link) receive(limit int) ([]wire.Frame, error) {
	l.frames = l.frames[:0]
	for len(l.frames) < limit {
		frame, size, err := wire.Next(l.buffer[l.consumed:])
		switch {
		case err != nil:
			return nil, err
		case l.consumed+size <= len(l.buffer):
			l.frames = append(l.frames, frame)
			l.consumed += size
		case len(l.frames) > 0:
			return l.frames, nil
		default:
			if err := l.read(size); err != nil {
				return nil, err
			}
		}
	}
	return l.frames, nil
}

// read gets more bytes, having made room for a frame of the given size.
func (l *Link) read(size int) error {
	if len(l.buffer) == cap(l.buffer) {
		size = max(size, min(2*cap(l.buffer), maxBufferBytes))
	}
	if l.consumed > 0 {
		l.buffer, l.consumed = append(l.buffer[:0], l.buffer[l.consumed:]...), 0
	}
	l.buffer = slices.Grow(l.buffer, max(size-len(l.buffer), 0))
	l.busy.Store(false)
	n, err := l.stream.Read(l.buffer[len(l.buffer):cap(l.buffer)])
	l.busy.Store(n > 0)
	l.buffer = l.buffer[:len(l.buffer)+n]
	if n > 0 {
		l.heard.Store(true)
		return nil
	}
	return err
}

// Behind reports whether the node has sent something that this process has yet to handle. A
// late answer is then not the node's fault.
func (l *Link) Behind() bool { return l.socket.Raw.Readable() || l.busy.Load() }

// Ended reports whether the node has closed the connection, and all that it sent has been handled. Serve may not notice that.
func (l *Link) Ended() bool { return l.served.Load() && l.socket.Raw.Ended() && !l.busy.Load() }

// Heard reports whether any byte has come since the last call, if only of part of a frame.
func (l *Link) Heard() bool { return l.heard.Swap(false) }

// Write sends frames, or keeps a copy of them until the node reads again.
func (l *Link) Write(frames []byte) error {
	_, err := l.stream.Write(frames)
	return err
}

// Close ends the link, and makes Serve return. Any goroutine may call it, and it does not wait.
func (l *Link) Close() {
	if !l.closed.Swap(true) {
		go l.socket.Close() // That waits for Serve's handler, which may be the caller or need the caller's lock.
	}
}

// watchedSocket is a socket that, once Serve watches it, makes one system call for each arrival and never waits.
type watchedSocket struct {
	*socket.Eager
	// drained says that a read since the last arrival had room to spare, so that another would find nothing.
	// It could find the connection's end. That shows at the next ping instead, or in Link.Ended while a ping is unanswered.
	watched, drained bool
}

func (s *watchedSocket) Read(p []byte) (int, error) {
	if !s.watched {
		return s.Eager.Read(p)
	}
	if s.drained {
		return 0, rawio.ErrWouldBlock
	}
	n, err := s.Raw.TryRead(p)
	s.drained = n < len(p)
	return n, err
}

// buffered is a socket for TLS, which would make a system call for each record of 16 KiB.
type buffered struct {
	net.Conn
	reader *bufio.Reader
}

func (b buffered) Read(p []byte) (int, error) { return b.reader.Read(p) }
