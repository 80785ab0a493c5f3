package local

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/reactor/socket"
)

const (
	reportInterval = 200 * time.Millisecond
	// redialInterval paces attempts to attach, and patience bounds each.
	redialInterval = 100 * time.Millisecond
	patience       = time.Second
	stripes        = 64
)

// Options say how to reach the node.
type Options struct{ Path, Password string }

// Reader keeps a node's memory mapped, and attaches again when the node restarts. It is safe for concurrent use.
type Reader struct {
	options Options
	clock   clock.Quick
	// attached is nil while there is no memory to read.
	attached atomic.Pointer[attachment]
	problem  atomic.Pointer[error]
	node     atomic.Pointer[placement.Node]
	met      atomic.Pointer[func(placement.Node)]

	outdated        chan struct{}
	sampled, atRisk keys
	stop            context.CancelFunc
	running         sync.WaitGroup
	hits            [stripes]struct {
		atomic.Uint64
		_ [56]byte
	}
}

// attachment is one node's memory, with one edition of its knowledge.
type attachment struct {
	entries *memory.Reader
	mirror  *fresh.Mirror
	// views keep the entries and the board mapped.
	views [2]*mapping.View
}

// Start returns after its first attempt to attach, whatever came of it. The reader must be closed.
func Start(options Options) *Reader {
	r := &Reader{options: options, outdated: make(chan struct{}, 1), sampled: make(keys, 1024), atRisk: make(keys, 1024)}
	ctx, stop := context.WithCancel(context.Background())
	r.stop = stop
	r.node.Store(new(placement.Node))
	tried := make(chan struct{})
	noteTry := sync.OnceFunc(func() { close(tried) })
	r.running.Go(func() {
		for ctx.Err() == nil {
			err := r.stayAttached(ctx, noteTry)
			r.problem.Store(&err)
			noteTry()
			select {
			case <-ctx.Done():
			case <-time.After(redialInterval):
			}
		}
	})
	<-tried
	return r
}

// Close lets go of the memory. Later reads are not answered. It does nothing on nil.
func (r *Reader) Close() {
	if r != nil {
		r.stop()
		r.running.Wait()
	}
}

// Node names the last node that answered at the path, whether or not it gave its memory.
func (r *Reader) Node() placement.Node { return *r.node.Load() }

// Follow has met told of that node, now and whenever another answers.
func (r *Reader) Follow(met func(placement.Node)) {
	r.met.Store(&met)
	met(r.Node())
}

// Problem says why no memory is mapped, and is nil if some is.
func (r *Reader) Problem() error {
	if r.attached.Load() != nil {
		return nil
	} else if last := r.problem.Load(); last != nil {
		return *last
	}
	return errors.New("the node has gone")
}

// Hits counts the reads that were answered.
func (r *Reader) Hits() (sum uint64) {
	for i := range r.hits {
		sum += r.hits[i].Load()
	}
	return sum
}

// wake says that the node's knowledge has a new edition.
func (r *Reader) wake() {
	select {
	case r.outdated <- struct{}{}:
	default:
	}
}

// stayAttached attaches to the node, and stays so until the connection ends.
func (r *Reader) stayAttached(ctx context.Context, attached func()) error {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: r.options.Path})
	if err != nil {
		return err
	}
	var reporting sync.WaitGroup
	defer reporting.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	_ = conn.SetDeadline(time.Now().Add(patience))
	var at attachment
	defer func() {
		r.attached.Store(nil)
		// The board goes first: a read that has seen any of the zeroes then finds its edition gone.
		for _, view := range []*mapping.View{at.views[1], at.views[0]} {
			if view != nil {
				view.Release()
			}
		}
	}()
	if err := r.attach(conn, &at); err != nil {
		return err
	}
	var asked atomic.Bool
	r.wake()
	reporting.Go(func() { r.report(ctx, conn, &asked) })
	for {
		snapshot, err := mapping.Decode[fresh.Snapshot](conn, mapping.MaxSnapshotBytes)
		if err != nil {
			return fmt.Errorf("the node has gone: %w", err)
		}
		_ = conn.SetDeadline(time.Time{}) // a frozen node's memory serves until its proofs run out
		next := at
		next.mirror = fresh.NewMirror(snapshot, fresh.BoardIn(at.views[1].Bytes))
		r.attached.Store(&next)
		asked.Store(false)
		attached()
	}
}

func (r *Reader) attach(conn *net.UnixConn, at *attachment) error {
	sent := clock.Now()
	hello := mapping.Encode(&mapping.Hello{Format: mapping.Format(), Password: r.options.Password})
	if _, err := conn.Write(append([]byte{mapping.Greeting}, hello...)); err != nil {
		return err
	}
	offer, files, err := mapping.ReceiveOffer(conn)
	for _, file := range files {
		defer file.Close()
	}
	if err != nil {
		return err
	}
	r.node.Store(&placement.Node{ID: offer.Node, Addr: offer.Addr})
	if met := r.met.Load(); met != nil {
		(*met)(r.Node())
	}
	switch {
	case offer.Refusal != "":
		return errors.New(offer.Refusal)
	case len(files) != len(at.views):
		return errors.New("the node's files did not arrive; the process may be short of descriptors")
	case offer.Now < sent || offer.Now > clock.Now():
		return errors.New("the node's clock is not this process's; run both in one time namespace")
	}
	for i, size := range []int{offer.Geometry.Bytes(), fresh.BoardBytes} {
		if at.views[i], err = mapping.Open(files[i], size); err != nil {
			return err
		}
	}
	at.entries, err = memory.NewReader(offer.Geometry, at.views[0].Bytes)
	return err
}

// report sends the keys that were read, and asks for a snapshot when one is needed and none is on its way.
func (r *Reader) report(ctx context.Context, conn *net.UnixConn, asked *atomic.Bool) {
	out := socket.NewEager(conn, func() {}) // whose writes wake no other thread
	for ticks := time.Tick(reportInterval); ; {
		outdated := r.outdated
		if asked.Load() {
			outdated = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-outdated:
		}
		at := r.attached.Load()
		report := &mapping.Report{Sampled: r.sampled.take(), AtRisk: r.atRisk.take()}
		report.WantsSnapshot = (at == nil || !at.mirror.Current()) && !asked.Swap(true)
		if report.WantsSnapshot || len(report.Sampled)+len(report.AtRisk) > 0 {
			if _, err := out.Write(mapping.Encode(report)); err != nil {
				return
			}
		}
	}
}

// keys holds some for the next report. Once it is full, adding costs a read nothing.
type keys chan string

func (k keys) add(key string) {
	if len(k) < cap(k) {
		select {
		case k <- strings.Clone(key): // the caller's may be part of something large
		default:
		}
	}
}

// take returns as many as fit in half a report, even if JSON has to escape every byte.
func (k keys) take() (taken []string) {
	for room := mapping.MaxReportBytes/2 - 100; len(k) > 0; {
		key := <-k
		if room -= 6*len(key) + 3; room >= 0 {
			taken = append(taken, key)
		}
	}
	return taken
}
