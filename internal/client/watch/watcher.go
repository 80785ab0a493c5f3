package watch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/client/link"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/wake"
	"github.com/freshet/freshet/internal/model/watching"
)

const (
	// A client deals its watches over so many equally good holders, so that a node's death moves only a part of them.
	spread = 3
	// A connection is given up after so many ticks in which its node sent nothing, and closed after idleTicks with no watch.
	// Ticks stand still while this process does.
	silentTicks = int((watching.LongestWait + 700*time.Millisecond) / TickInterval)
	idleTicks   = int(10 * time.Second / TickInterval)
	dialTimeout = 3 * time.Second
	// A node is avoided for so long after its connection has failed.
	avoidFor = time.Second
)

// Watcher carries a ledger's calls to the nodes. It is safe for concurrent use.
type Watcher struct {
	cluster *dispatch.Dispatcher
	life    context.Context
	stop    context.CancelFunc
	workers sync.WaitGroup

	// Watchers that start or stop take door before mu. Otherwise replies and ticks would queue for mu behind a crowd of them.
	door   sync.Mutex
	mu     sync.Mutex
	ledger Ledger
	// bells are rung once mu has been released.
	bells   []*bell
	ticking bool
	conns   map[placement.NodeID]*conn
	avoided map[placement.NodeID]failure
	// holders has what the dispatcher has said since the last tick, for each range of slots.
	holders map[keyspace.Slot][]dispatch.Holder
}

type failure struct {
	until  clock.Instant
	reason string
}

// conn carries one set's calls.
type conn struct {
	set *Set
	// link is nil while it is being dialled.
	link         *link.Link
	out          []byte
	silent, idle int

	// Only the goroutine that receives touches these.
	types   column.Type
	arrived clock.Instant
	replies int
	events  []watching.Event
}

// New returns a watcher, which costs nothing until it has a watch.
func New(cluster *dispatch.Dispatcher) *Watcher {
	w := &Watcher{
		cluster: cluster, conns: map[placement.NodeID]*conn{},
		avoided: map[placement.NodeID]failure{}, holders: map[keyspace.Slot][]dispatch.Holder{},
	}
	w.life, w.stop = context.WithCancel(context.Background())
	w.ledger.Choose = w.choose
	return w
}

// Close ends every watch with dispatch.ErrClosed.
func (w *Watcher) Close() {
	w.mu.Lock()
	w.stop()
	w.ledger.wakeAll()
	w.unlock()
	w.workers.Wait()
}

func (w *Watcher) unlock() {
	bells, within := w.bells, w.ledger.timeToTell()
	w.bells = nil
	w.mu.Unlock()
	if w.life.Err() == nil {
		ring(bells, within)
		return
	}
	for _, b := range bells {
		wake.Up(b.rung)
	}
}

// Follow passes a key's news to tell, until that returns false. If ctx or the watcher ends first, it returns why.
func (w *Watcher) Follow(ctx context.Context, key, token string, tell func(News) bool) error {
	b := &bell{rung: make(chan struct{}, 1)}
	if err := w.add(key, token, b); err != nil {
		return err
	}
	defer w.remove(b.watch)
	for ctx.Err() == nil {
		if w.life.Err() != nil {
			return dispatch.ErrClosed
		}
		if news, ok := b.watch.Next(clock.Now()); !ok {
			select {
			case <-b.rung:
			case <-ctx.Done():
			}
		} else if !tell(news) {
			return nil
		}
	}
	return ctx.Err()
}

var errTooMany = fmt.Errorf("%w: the client has %d watches, and could not tell more in time", dispatch.ErrOverloaded, mostWatches)

func (w *Watcher) add(key, token string, b *bell) error {
	w.door.Lock()
	defer w.door.Unlock()
	w.mu.Lock()
	defer w.unlock()
	if w.life.Err() != nil {
		return dispatch.ErrClosed
	}
	if w.ledger.watches >= mostWatches {
		return errTooMany
	}
	if !w.ticking {
		w.ticking = true
		w.workers.Go(w.keepTicking)
	}
	b.watch = w.ledger.Add(clock.Now(), key, token, func() { w.bells = append(w.bells, b) })
	if set := b.watch.set; set != nil {
		w.conns[set.Node].call()
	}
	return nil
}

func (w *Watcher) remove(watch *Watch) {
	w.door.Lock()
	defer w.door.Unlock()
	w.mu.Lock()
	defer w.unlock()
	w.ledger.Remove(watch)
}

// choose takes the holder after the one that has handed a watch back, and otherwise one of the best few.
func (w *Watcher) choose(watch *Watch) (*Set, string) {
	slot := keyspace.SlotOf(keyspace.View(watch.Key))
	holders, known := w.holders[slot/placement.GroupSlots]
	if !known {
		holders = w.cluster.Holders(slot)
		w.holders[slot/placement.GroupSlots] = holders
	}
	reason := "no node that holds the key is connected"
	if len(w.avoided) > 0 {
		holders = slices.DeleteFunc(slices.Clone(holders), func(h dispatch.Holder) bool {
			failure, avoided := w.avoided[h.ID]
			if avoided {
				reason = failure.reason
			}
			return avoided
		})
	}
	if len(holders) == 0 || w.life.Err() != nil {
		return nil, reason
	}
	best := 1
	for best < min(spread, len(holders)) && holders[best].Rank == holders[0].Rank {
		best++
	}
	place := int(slot) % best
	if last := slices.IndexFunc(holders, func(h dispatch.Holder) bool { return h.ID == watch.HandedBackBy }); last >= 0 {
		place = (last + 1) % len(holders)
	}
	return w.connTo(holders[place].ID).set, ""
}

func (w *Watcher) connTo(node placement.NodeID) *conn {
	c := w.conns[node]
	if c == nil {
		c = &conn{set: w.ledger.NewSet(node), types: column.Type{Members: map[string]column.Type{}}}
		w.label(c)
		w.conns[node] = c
		w.workers.Go(func() { w.run(c) })
	}
	return c
}

// label has rows kept with their types, for Decode.
func (w *Watcher) label(c *conn) {
	labelled := w.cluster.Labeller(c.types)
	c.set.Keep = func(row []byte, key string) []byte {
		kept, _ := labelled(nil, row, key)
		return kept
	}
}

// run dials a connection, and receives from it until it ends.
func (w *Watcher) run(c *conn) {
	ctx, cancel := context.WithTimeout(w.life, dialTimeout)
	l, err := w.cluster.DialForWatches(ctx, c.set.Node)
	cancel()
	if err == nil {
		defer context.AfterFunc(w.life, l.Close)()
		w.mu.Lock()
		c.link = l
		c.call()
		w.unlock()
		l.Serve(func(frames []wire.Frame) error {
			for i := 0; i < len(frames) && err == nil; i++ {
				err = w.handle(c, frames[i])
			}
			return err
		})
		l.Close()
	}
	if err == nil {
		err = errors.New("the connection ended")
	}
	w.mu.Lock()
	defer w.unlock()
	w.fail(c, err)
}

var errGivenUp = errors.New("the connection has been given up")

func (w *Watcher) handle(c *conn, frame wire.Frame) (err error) {
	switch frame.Kind {
	case wire.KindChanges:
		return w.takeChanges(c, frame.Body)
	case wire.KindClock:
		c.arrived, err = wire.ParseClock(frame.Body)
	case wire.KindTypes:
		var tables map[string]column.Type
		tables, err = wire.ParseTypes(frame.Body)
		maps.Copy(c.types.Members, tables)
		w.label(c)
	case wire.KindDrain:
		err = errors.New("it is stopping")
	default: // The reads' connection hears the same of the cluster.
	}
	return err
}

func (w *Watcher) takeChanges(c *conn, body []byte) (err error) {
	var lease time.Duration
	if lease, c.events, err = wire.ParseChanges(body, c.events[:0]); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.unlock()
	sent, asked := c.set.Unanswered()
	if w.conns[c.set.Node] != c {
		return errGivenUp
	} else if !asked {
		return fmt.Errorf("%w: a reply to no call", wire.ErrMalformed)
	}
	if c.replies++; c.arrived != 0 {
		lease = w.cluster.CorrectLease(c.set.Node, c.replies == 1, clock.Now().Sub(sent), c.arrived, lease)
	}
	w.ledger.Take(clock.Now(), c.set, lease, c.events)
	c.call()
	return nil
}

// call sends the calls that are due.
func (c *conn) call() {
	for c.link != nil {
		entries, due := c.set.Call(clock.Now())
		if !due {
			return
		}
		if c.out = wire.AppendWatch(c.out[:0], entries); c.link.Write(c.out) != nil {
			c.link.Close()
		}
	}
}

// fail sends a connection's watches to other nodes.
func (w *Watcher) fail(c *conn, err error) {
	node := c.set.Node
	if w.conns[node] != c {
		return
	}
	reason := fmt.Sprintf("%s: %v", node, err)
	w.avoided[node] = failure{clock.Now().Add(avoidFor), reason}
	w.hangUp(c, reason)
	w.advance()
}

func (w *Watcher) hangUp(c *conn, reason string) {
	delete(w.conns, c.set.Node)
	w.ledger.Drop(c.set, reason)
	if c.link != nil {
		c.link.Close()
	}
}

func (w *Watcher) advance() (more bool) {
	more = w.ledger.Tick(clock.Now())
	for _, c := range w.conns {
		c.call()
	}
	return more
}

// catchUp places waiting watches until the next tick is due, and lets go of the lock between their batches.
func (w *Watcher) catchUp() {
	for more, until := true, clock.Now().Add(TickInterval); more && clock.Now() < until; {
		w.mu.Lock()
		more = w.advance()
		w.unlock()
	}
}

// keepTicking runs while there are watches or connections.
func (w *Watcher) keepTicking() {
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-w.life.Done():
			return
		case <-ticker.C:
		}
		again, more := w.tick()
		if !again {
			return
		} else if more {
			w.catchUp()
		}
	}
}

func (w *Watcher) tick() (again, more bool) {
	w.mu.Lock()
	defer w.unlock()
	now := clock.Now()
	clear(w.holders)
	maps.DeleteFunc(w.avoided, func(_ placement.NodeID, f failure) bool { return now >= f.until })
	for _, c := range slices.Collect(maps.Values(w.conns)) {
		c.silent, c.idle = c.silent+1, c.idle+1
		if c.link == nil || c.link.Heard() || c.link.Behind() {
			c.silent = 0
		}
		if len(c.set.byID) > 0 || c.link == nil {
			c.idle = 0
		}
		if c.silent > silentTicks {
			w.fail(c, errors.New("it has gone silent"))
		} else if c.idle > idleTicks {
			w.hangUp(c, "")
		}
	}
	more = w.advance()
	w.ticking = w.ledger.watches > 0 || len(w.conns) > 0
	return w.ticking, more
}
