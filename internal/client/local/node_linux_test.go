package local

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/edge/share"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
)

const (
	nodeVariable = "FRESHET_TEST_LOCAL_NODE"
	password     = "reader"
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
	revoked atomic.Bool
}

func newNode(entries *memory.Memory, board *fresh.Board) *node {
	n := &node{memory: entries, view: fresh.View{History: wal.History{Timeline: 1}}}
	n.Board = board
	n.view.Lineage.Follow(protocol.Incarnation{Booted: booted}, 1)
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

func (n *node) publish() { n.Publish(&n.shard, new(n.view)) }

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

func (n *node) CountLocal(key string, uses, _ int) {
	if ref, found := n.memory.Peek([]byte(key)); found {
		for range uses {
			ref.CountUse()
		}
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
	shared, err := share.New(limit)
	if err != nil {
		return nil, err
	}
	n := newNode(shared.Memory, shared.Board)
	listener, err := share.Listen(path)
	if err != nil {
		return nil, err
	}
	server := &share.Server{Shared: shared, Cache: n, Logger: slog.New(slog.DiscardHandler),
		MayRead: func(shown string) bool { return shown == password && !n.revoked.Load() }, Other: func(conn net.Conn) { _ = conn.Close() }}
	go server.Serve(ctx, listener)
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

func startReader(t testing.TB, path, password string) *Reader {
	r := Start(Options{Path: path, Password: password})
	t.Cleanup(r.Close)
	return r
}
