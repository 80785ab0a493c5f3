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
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/placement"
)

const (
	maxReaders = 1024
	// maxConnections also counts clients that have yet to say what they are, whom readers must not shut out.
	maxConnections = 2 * maxReaders
	// patience is how long a reader may take to greet, or to take its terms.
	patience = 10 * time.Second
	// reportGap is the least time between one reader's reports.
	reportGap = 5 * time.Millisecond
)

// Shared is a node's memory, in files that readers can map, and the socket at which they ask for it.
// Each start of a node makes new ones.
type Shared struct {
	Memory *memory.Memory
	Board  *board.Board

	geometry       memory.Geometry
	entries, board *os.File
	listener       *listener
}

// New returns memory for limit bytes of entries, with a socket at path. It must be closed.
func New(path string, limit int64) (s *Shared, err error) {
	s = &Shared{geometry: memory.Geometry{Limit: limit}}
	if err := binary.Read(rand.Reader, binary.LittleEndian, &s.geometry.HashKey); err != nil {
		return nil, err
	}
	var entries, words []byte
	if s.entries, entries, err = mapping.Create("freshet-entries", s.geometry.Bytes()); err != nil {
		return nil, err
	}
	if s.board, words, err = mapping.Create("freshet-board", board.Bytes); err != nil {
		return nil, err
	}
	s.Memory, s.Board = memory.NewShared(s.geometry, entries), board.In(words)
	s.Board.NextEdition() // the zeroes that a reader is left with must be of no edition
	if s.listener, err = listen(path); err != nil {
		return nil, fmt.Errorf("%w; give each node a path of its own, in a directory that exists and that it may write to", err)
	}
	return s, nil
}

// Recheck stops every reader at once, until it has shown that its secret still counts.
func (s *Shared) Recheck() {
	if s.Board != nil {
		s.Board.NextEdition()
	}
}

// Close removes the socket, and stops the readers.
func (s *Shared) Close() {
	if s.listener != nil {
		s.listener.close()
	}
	s.Recheck()
}

// Server serves the socket.
type Server struct {
	Shared *Shared
	Node   placement.NodeID
	// Addr is the node's address for clients.
	Addr    string
	Cluster func() placement.ClusterID
	MayRead func(password string) bool
	// Types describes all tables' rows. The board's edition must rise after they change, and before it proves another hit.
	Types func() *column.Type
	// Count notes uses of a key that the node did not see, and so many hits.
	Count func(key []byte, uses uint32, hits uint64)
	// Other takes over the connection of a stock client.
	Other  func(net.Conn)
	Logger *slog.Logger

	connections, readers atomic.Int64
}

// Serve returns once ctx has ended, and the listener and all readers' connections are closed.
func (s *Server) Serve(ctx context.Context) {
	var serving sync.WaitGroup
	defer serving.Wait()
	defer context.AfterFunc(ctx, s.Shared.Close)()
	for ctx.Err() == nil {
		conn, err := s.Shared.listener.AcceptUnix()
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
	readers := s.readers.Add(1)
	defer s.readers.Add(-1)
	hello, err := mapping.Decode[mapping.Hello](conn, 4<<10)
	if err == nil {
		err = s.offer(conn, hello, readers)
	}
	if err != nil {
		s.Logger.Debug("a local reader was turned away", "error", err)
		return
	}
	_ = conn.SetDeadline(time.Time{})
	// A reader lets go of the memory when its connection ends.
	for s.takeReport(conn, hello.Password) == nil {
		time.Sleep(reportGap)
	}
}

func (s *Server) offer(conn *net.UnixConn, hello *mapping.Hello, readers int64) error {
	var refusal string
	switch {
	case !s.MayRead(hello.Password):
		refusal = "the password is not auth.read of this node's configuration"
	case hello.Format != mapping.Format:
		refusal = fmt.Sprintf("the node's memory is of format %d, and the client's of %d; use the same release for both", mapping.Format, hello.Format)
	case readers > maxReaders:
		refusal = fmt.Sprintf("the node takes %d local readers; let each process share one client", maxReaders)
	default:
		offer := &mapping.Offer{Node: s.Node, Addr: s.Addr, Geometry: s.Shared.geometry}
		return mapping.SendOffer(conn, offer, s.Shared.entries, s.Shared.board)
	}
	return errors.Join(errors.New(refusal), mapping.SendOffer(conn, &mapping.Offer{Refusal: refusal, Node: s.Node, Addr: s.Addr}))
}

func (s *Server) takeReport(conn *net.UnixConn, password string) error {
	report, err := mapping.Decode[mapping.Report](conn, mapping.MaxReportBytes)
	if err != nil {
		return err
	}
	// The edition comes first, so that it is outdated by any change to what is read after it.
	edition := s.Shared.Board.Edition()
	if !s.MayRead(password) {
		return errors.New("the reader's secret has been removed")
	}
	s.count(report)
	if report.WantsTerms {
		_ = conn.SetWriteDeadline(time.Now().Add(patience))
		_, err = conn.Write(mapping.Encode(&mapping.Terms{Edition: edition, Cluster: s.Cluster(), Tables: *s.Types(), Now: clock.Now()}))
	}
	return err
}

// count divides the hits evenly among the sampled keys.
func (s *Server) count(report *mapping.Report) {
	left := report.Hits
	for i, key := range report.Sampled {
		hits := left / uint64(len(report.Sampled)-i)
		left -= hits
		s.Count([]byte(key), mapping.SampleEvery, hits)
	}
	for _, key := range report.AtRisk {
		s.Count([]byte(key), 1, 0)
	}
}
