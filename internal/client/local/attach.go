package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
)

// attachment is one node's memory, and the terms on which it may be read. It is immutable once published.
type attachment struct {
	entries *memory.Reader
	board   *board.Board
	edition board.Edition
	label   labeller
	// The node's clock is at most ahead of this process's, and perhaps by slack less. They differ between time namespaces.
	ahead, slack time.Duration
	// These keep the board and the entries mapped.
	boardView, entriesView *mapping.View
}

// Meet returns the node at the path, whether or not it would give its memory.
func Meet(ctx context.Context, options Options) (placement.Node, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	_, offer, files, err := greet(ctx, options)
	closeAll(files)
	if err != nil {
		return placement.Node{}, err
	}
	return placement.Node{ID: offer.Node, Addr: offer.Addr}, nil
}

// greet returns a connection that lasts as long as ctx. The caller must close the files, even after an error.
func greet(ctx context.Context, options Options) (*net.UnixConn, *mapping.Offer, []*os.File, error) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: options.Path})
	if err != nil {
		return nil, nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(patience))
	hello := mapping.Encode(&mapping.Hello{Format: mapping.Format, Password: options.Password})
	if _, err := conn.Write(append([]byte{mapping.Greeting}, hello...)); err != nil {
		return nil, nil, nil, err
	}
	offer, files, err := mapping.ReceiveOffer(conn)
	return conn, offer, files, err
}

func closeAll(files []*os.File) {
	for _, file := range files {
		_ = file.Close()
	}
}

// stayAttached attaches to the node, and stays so until the connection ends.
func (r *Reader) stayAttached(ctx context.Context, attached func()) error {
	var reporting sync.WaitGroup
	defer reporting.Wait()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	var at attachment
	defer at.release()
	defer r.attached.Store(nil)

	conn, offer, files, err := greet(ctx, r.options)
	if err == nil {
		r.client.Prefer(placement.Node{ID: offer.Node, Addr: offer.Addr})
		err = at.open(offer, files)
	}
	closeAll(files)
	if err != nil {
		return err
	}
	reports := &reporter{Reader: r, reported: r.Hits(), heard: make(chan struct{}, 1)}
	reporting.Go(func() {
		defer hangUp()
		reports.run(ctx, conn)
	})
	for {
		terms, err := mapping.Decode[mapping.Terms](conn, mapping.MaxTermsBytes)
		if err != nil {
			return fmt.Errorf("the node has gone: %w", err)
		}
		if err := r.client.Welcome(terms.Cluster); err != nil {
			return err
		}
		_ = conn.SetDeadline(time.Time{}) // a frozen node's memory serves until its proofs run out
		asked := reports.askedAt()
		at.ahead, at.slack = terms.Now.Sub(asked), clock.Now().Sub(asked)
		at.edition, at.label = terms.Edition, r.client.Labeller(terms.Tables)
		r.attached.Store(new(at))
		reports.answered()
		attached()
	}
}

func (at *attachment) open(offer *mapping.Offer, files []*os.File) (err error) {
	if offer.Refusal != "" {
		return errors.New(offer.Refusal)
	} else if len(files) != 2 {
		return errors.New("the node's files did not arrive; the process may be short of descriptors")
	}
	if at.entriesView, err = mapping.Open(files[0], offer.Geometry.Bytes()); err != nil {
		return err
	}
	if at.boardView, err = mapping.Open(files[1], board.Bytes); err != nil {
		return err
	}
	at.board = board.In(at.boardView.Bytes)
	at.entries, err = memory.NewReader(offer.Geometry, at.entriesView.Bytes)
	return err
}

// release lets the board go first. A read that has seen any of the zeroes then finds its edition gone.
func (at *attachment) release() {
	for _, view := range []*mapping.View{at.boardView, at.entriesView} {
		if view != nil {
			view.Release()
		}
	}
}

func (at *attachment) current() bool { return at.board.Edition() == at.edition }
