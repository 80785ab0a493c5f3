// Package share offers a node's memory to readers on its machine, through a Unix socket.
//
// A reader cannot write to that memory, and the node never waits for one. Each costs the node a
// goroutine, and a bounded report at a bounded rate.
package share

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	// maxConnections counts readers, and clients that have yet to say what they are.
	maxConnections = 1024
	// patience is how long a reader may take to greet, or to take a snapshot.
	patience = 10 * time.Second
	// reportGap is the least time between one reader's reports.
	reportGap = 5 * time.Millisecond
)

// Shared is a node's memory, in files that readers can map. Each start of a node makes new ones.
type Shared struct {
	Memory *memory.Memory
	Board  *fresh.Board

	geometry       memory.Geometry
	entries, board *os.File
}

// New returns memory for limit bytes of entries.
func New(limit int64) (s *Shared, err error) {
	s = &Shared{geometry: memory.Geometry{Limit: limit}}
	if err := binary.Read(rand.Reader, binary.LittleEndian, &s.geometry.HashKey); err != nil {
		return nil, err
	}
	var entries, board []byte
	if s.entries, entries, err = mapping.Create("freshet-entries", s.geometry.Bytes()); err != nil {
		return nil, err
	}
	if s.board, board, err = mapping.Create("freshet-board", fresh.BoardBytes); err != nil {
		return nil, err
	}
	s.Memory, s.Board = memory.NewShared(s.geometry, entries), fresh.BoardIn(board)
	return s, nil
}

// Listen makes the socket, in place of one that a dead node left. Anyone who can reach its
// directory may connect, and must then show the read secret, as over TCP.
func Listen(path string) (*net.UnixListener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			_ = conn.Close()
		} else if errors.Is(err, syscall.ECONNREFUSED) {
			_ = os.Remove(path)
		}
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// Cache is what readers need of the node besides its memory.
type Cache interface {
	Snapshot() *fresh.Snapshot
	// CountLocal notes uses of a key that the node did not see, and so many hits.
	CountLocal(key string, uses, hits int)
}

// Server serves the socket.
type Server struct {
	Shared *Shared
	Cache  Cache
	Node   placement.NodeID
	// Addr is the node's address for clients.
	Addr    string
	MayRead func(password string) bool
	// Other takes over the connection of a stock client.
	Other  func(net.Conn)
	Logger *slog.Logger

	connections atomic.Int64
	// snapshot is the last one that was encoded, and edition is its edition.
	mu       sync.Mutex
	snapshot []byte
	edition  uint64
}

// Serve returns once ctx has ended, and the listener and all readers' connections are closed.
func (s *Server) Serve(ctx context.Context, listener *net.UnixListener) {
	var serving sync.WaitGroup
	defer serving.Wait()
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	for ctx.Err() == nil {
		conn, err := listener.AcceptUnix()
		switch {
		case err != nil:
			time.Sleep(100 * time.Millisecond) // the process may be short of descriptors
		case s.connections.Load() >= maxConnections:
			_ = conn.Close()
		default:
			s.connections.Add(1)
			serving.Go(func() {
				defer s.connections.Add(-1)
				defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
				s.serve(conn)
			})
		}
	}
}

func (s *Server) serve(conn *net.UnixConn) {
	// A reader greets at once, whereas a stock client may say nothing for hours.
	_ = conn.SetDeadline(time.Now().Add(patience))
	if greets, _ := mapping.Greets(conn); !greets {
		_ = conn.SetDeadline(time.Time{})
		s.Other(conn)
		return
	}
	defer conn.Close()
	hello, err := mapping.Decode[mapping.Hello](conn, 4<<10)
	if err == nil {
		err = s.offer(conn, hello)
	}
	if err != nil {
		s.Logger.Debug("a local reader was turned away", "error", err)
		return
	}
	_ = conn.SetDeadline(time.Time{})
	// A reader lets go of the memory when its connection ends, and reports several times a second while it reads.
	for s.takeReport(conn) == nil && s.MayRead(hello.Password) {
		time.Sleep(reportGap)
	}
}

func (s *Server) offer(conn *net.UnixConn, hello *mapping.Hello) error {
	var refusal string
	switch {
	case !s.MayRead(hello.Password):
		refusal = "the password is not auth.read of this node's configuration"
	case hello.Format != mapping.Format():
		refusal = fmt.Sprintf("the node's memory is of format %s, and the client's of %.20q; use the same release for both", mapping.Format(), hello.Format)
	default:
		offer := &mapping.Offer{Node: s.Node, Addr: s.Addr, Geometry: s.Shared.geometry, Now: clock.Now()}
		return mapping.SendOffer(conn, offer, s.Shared.entries, s.Shared.board)
	}
	return errors.Join(errors.New(refusal), mapping.SendOffer(conn, &mapping.Offer{Refusal: refusal, Node: s.Node, Addr: s.Addr}))
}

func (s *Server) takeReport(conn *net.UnixConn) error {
	report, err := mapping.Decode[mapping.Report](conn, mapping.MaxReportBytes)
	if err != nil {
		return err
	}
	for _, key := range report.Sampled {
		s.Cache.CountLocal(key, mapping.SampleEvery, mapping.SampleEvery)
	}
	for _, key := range report.AtRisk {
		s.Cache.CountLocal(key, 1, 0)
	}
	if report.WantsSnapshot {
		_ = conn.SetWriteDeadline(time.Now().Add(patience))
		_, err = conn.Write(s.encodedSnapshot())
	}
	return err
}

// encodedSnapshot does the work once for all the readers that ask after a change.
func (s *Server) encodedSnapshot() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	if snapshot := s.Cache.Snapshot(); snapshot.Edition != s.edition {
		s.snapshot, s.edition = mapping.Encode(snapshot), snapshot.Edition
	}
	return s.snapshot
}
