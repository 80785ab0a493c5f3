package local

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/lineage"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/edge/share"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

const (
	nodeVariable = "FRESHET_TEST_LOCAL_NODE"
	password     = "reader"
	cluster      = placement.ClusterID(7)
	booted       = origin.ServerTime(1e6)
	// hotKey is rewritten by every commit, so its version is the shard's position.
	hotKey = "t:hot"
)

func TestMain(m *testing.M) {
	if path := os.Getenv(nodeVariable); path != "" {
		runNode(path)
	}
	m.Run()
}

// rowOf is a key's row at a version. Its length and every byte depend on both.
func rowOf(key string, version wal.LSN) []byte {
	seed := uint64(version)
	for _, c := range []byte(key) {
		seed = seed*131 + uint64(c)
	}
	random := rand.NewPCG(seed, 1)
	row := binary.LittleEndian.AppendUint64(nil, uint64(version))
	for range random.Uint64() % 200 {
		row = binary.LittleEndian.AppendUint64(row, random.Uint64())
	}
	return row
}

// node is as much of one as a reader sees: memory, and the knowledge of one shard.
type node struct {
	fresh.Knowledge
	memory  *memory.Memory
	shard   fresh.Shard
	view    fresh.View
	shared  *share.Shared
	types   atomic.Pointer[column.Type]
	revoked atomic.Bool
	hits    atomic.Uint64
}

func newNode(entries *memory.Memory, b *board.Board) *node {
	n := &node{memory: entries, view: fresh.View{Log: lineage.Log{History: wal.History{Timeline: 1}}}}
	n.Board = b
	n.types.Store(new(column.Type))
	n.view.Lineage.Fork(n.view.History)
	n.view.Lineage.Follow(protocol.Incarnation{Booted: booted})
	n.publish()
	var all keyspace.SlotSet
	for slot := range keyspace.Slot(keyspace.Slots) {
		all.Add(slot)
	}
	n.Change(func(l *fresh.Layout) {
		l.Hold(all)
		l.Resize([]*fresh.Shard{&n.shard})
		l.Learn(0, protocol.Facts{
			Catalog:   &origin.Catalog{Fingerprint: 1, Tables: []origin.Table{{Table: keyspace.Table{Name: "t"}}}},
			Ownership: &origin.Ownership{Epoch: 1, Claims: []origin.Claim{{Epoch: 1, Owned: true}}},
		})
	})
	return n
}

func (n *node) publish() { n.shard.Store(new(n.view)) }

// commit writes keys at the next position, and then says so. Its proof dates from before the rows show: tests
// ask for the position after one that they have seen, and a proof newer than a read satisfies any token.
func (n *node) commit(keys ...string) {
	at, proved := n.view.Applied+1, clock.Now()
	for _, key := range keys {
		row := rowOf(key, at)
		n.memory.Update(key, func(memory.Meta, bool) (memory.Meta, []byte, memory.Action) {
			return memory.Meta{Lower: at, Upper: at, Timeline: 1, Generation: n.Layout().Generation}, row, memory.Write
		})
	}
	n.view.Applied, n.view.Horizon = at, proved
	n.publish()
}

func (n *node) count(key []byte, uses uint32, hits uint64) {
	n.hits.Add(hits)
	if ref, found := n.memory.Peek(key); found {
		ref.CountUses(uses)
		ref.Release()
	}
}

func tokenAt(at wal.LSN) *token.Session {
	session := new(token.Session)
	part := token.Part{Epoch: 1, Position: wal.Position{Timeline: 1, LSN: at}, Incarnation: token.IncarnationOf(booted)}
	if err := session.Add(string(token.Append(nil, []token.Part{part}))); err != nil {
		panic(err)
	}
	return session
}

// serve offers a new node's memory until ctx ends.
func serve(ctx context.Context, path string, limit int64) (*node, error) {
	shared, err := share.New(path, limit)
	if err != nil {
		return nil, err
	}
	n := newNode(shared.Memory, shared.Board)
	n.shared = shared
	server := &share.Server{Shared: shared, Count: n.count, Types: n.types.Load, Cluster: func() placement.ClusterID { return cluster }, Logger: slog.New(slog.DiscardHandler),
		MayRead: func(shown string) bool { return shown == password && !n.revoked.Load() }, Other: func(conn net.Conn) { _ = conn.Close() }}
	go server.Serve(ctx)
	return n, nil
}

const manyKeys = 20_000

func someKey(random *rand.Rand) string { return fmt.Sprint("t:", random.IntN(1+random.IntN(manyKeys))) }

// runNode writes for as long as its parent lives. Its rows need several times its memory, so it
// grows its index, rewrites in place and elsewhere, compacts and evicts all the time.
func runNode(path string) {
	n, err := serve(context.Background(), path, 2<<20)
	if err != nil {
		panic(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for parent := os.Getppid(); os.Getppid() == parent; {
		n.commit(hotKey, someKey(random))
	}
	os.Exit(0)
}

func socketPath(t testing.TB) string {
	dir, err := os.MkdirTemp("", "freshet-") // a test's own directory can be too long for a socket
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return filepath.Join(dir, "node.sock")
}

func startNode(t *testing.T, path string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), nodeVariable+"="+path), os.Stderr
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = cmd.Wait() })
	return cmd
}

// client stands in for a dispatcher. It calls copying, if that is set, just before a row is copied.
type client struct {
	cluster placement.ClusterID
	copying func()
}

func (*client) Prefer(placement.Node) {}

func (c *client) Welcome(id placement.ClusterID) error {
	if id != c.cluster {
		return errors.New("another cluster")
	}
	return nil
}

func (c *client) Labeller(tables column.Type) labeller {
	label := new(dispatch.Dispatcher).Labeller(tables)
	if c.copying == nil {
		return label
	}
	return func(buffer, row []byte, key string) (copied, grown []byte) {
		c.copying()
		return label(buffer, row, key)
	}
}

func startReader(t testing.TB, path, password string) *Reader {
	return startFor(t, Options{Path: path, Password: password}, &client{cluster: cluster})
}

func startFor(t testing.TB, options Options, c *client) *Reader {
	r, tried := Start(options, c)
	t.Cleanup(r.Close)
	<-tried
	return r
}
