package local

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/cache/board"
	"github.com/freshet/freshet/internal/cache/fresh"
	"github.com/freshet/freshet/internal/cache/mapping"
	"github.com/freshet/freshet/internal/cache/memory"
	"github.com/freshet/freshet/internal/client/dispatch"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/column"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/read"
	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("never saw", what)
		}
	}
}

func versionOf(row []byte) wal.LSN { return wal.LSN(binary.LittleEndian.Uint64(row)) }

// source is a Reader or a Batch.
type source interface {
	Read(key string, mode read.Mode, session *token.Session, buffer *[]byte) ([]byte, bool)
}

// checked reads a key, and fails the test unless the row is whole.
func checked(t *testing.T, r source, key string, atLeast wal.LSN) (version wal.LSN, ok bool) {
	mode, session := read.Session, tokenAt(atLeast)
	if atLeast == 0 {
		mode, session = read.Bounded, nil
	}
	row, ok := r.Read(key, mode, session, new([]byte))
	if !ok {
		return 0, false
	}
	if len(row) < 8 || !bytes.Equal(row, rowOf(key, versionOf(row))) {
		t.Errorf("%s was read as %d bytes that were never written", key, len(row))
	} else if version = versionOf(row); key == hotKey && version < atLeast {
		t.Errorf("a token for position %d got the row of %d", atLeast, version)
	}
	return version, true
}

func TestRowsAreWholeWhileTheNodeWritesPausesAndDies(t *testing.T) {
	path := socketPath(t)
	r := startReader(t, path, password)
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var tokenHits atomic.Uint64
	for seed := range uint64(min(4, runtime.GOMAXPROCS(0))) {
		reading.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 3)); ctx.Err() == nil && !t.Failed(); runtime.Gosched() {
				batch, keys := r.Begin(), []string{someKey(random), hotKey, someKey(random)}
				batch.Expect(keys)
				for _, key := range keys[random.IntN(2):] { // one that is left out spoils the others' guesses
					checked(t, batch, key, 0)
				}
				batch.End()
				checked(t, r, someKey(random), 0)
				// The node reaches this position by replacing the row.
				if seen, ok := checked(t, r, hotKey, 0); ok {
					if _, ok := checked(t, r, hotKey, seen+1); ok {
						tokenHits.Add(1)
					}
				}
			}
		})
	}
	moreHits := func(count uint64) {
		t.Helper()
		want := r.Hits() + count
		eventually(t, "more hits", func() bool { return r.Hits() >= want || t.Failed() })
	}
	for range 5 {
		node := startNode(t, path)
		moreHits(20_000)
		for range 10 {
			_ = node.Process.Signal(syscall.SIGSTOP)
			time.Sleep(time.Millisecond)
			_ = node.Process.Signal(syscall.SIGCONT)
			moreHits(500)
		}
		_ = node.Process.Kill()
		eventually(t, "the reader let go", func() bool { return r.Problem() != nil })
	}
	if tokenHits.Load() == 0 {
		t.Error("no token was ever reached")
	}
}

// inProcess returns a node that does only what the test tells it, and its reader.
func inProcess(t testing.TB, limit int64) (*node, *Reader) {
	path := socketPath(t)
	n, err := serve(t.Context(), path, limit)
	if err != nil {
		t.Fatal(err)
	}
	n.commit(hotKey)
	r := startReader(t, path, password)
	eventually(t, "the reader attached", func() bool { return r.Problem() == nil })
	return n, r
}

func answers(r *Reader, key string) bool {
	_, ok := r.Read(key, read.Bounded, nil, new([]byte))
	return ok
}

func TestAnOldRowDoesNotPassForThePositionThatReplacedIt(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	// The node commits while the reader copies.
	r = startFor(t, r.options, &client{cluster, sync.OnceFunc(func() { n.commit(hotKey) })})
	row, ok := r.Read(hotKey, read.Session, tokenAt(1), new([]byte))
	if !ok || !bytes.Equal(row, rowOf(hotKey, 2)) {
		t.Errorf("got %d bytes, %v; want the second version, whole", len(row), ok)
	}
	if _, ok := checked(t, r, hotKey, 2); !ok {
		t.Error("a position that the node has reached was not served")
	}
	if _, ok := checked(t, r, hotKey, 3); ok {
		t.Error("a position ahead of the node was served")
	}
}

func TestADropTakesEffectAtOnce(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	n.view.Since = n.Layout().Generation + 1
	if n.publish(); answers(r, hotKey) {
		t.Fatal("a dropped entry was served")
	}
	n.Change(func(*fresh.Layout) {})
	eventually(t, "a new entry served", func() bool {
		n.commit("t:new")
		return answers(r, "t:new")
	})
	if answers(r, hotKey) {
		t.Error("a dropped entry came back")
	}
}

func TestAFrozenNodesMemoryServesOnlyWithinTheBound(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	eventually(t, "a hit", func() bool {
		n.commit(hotKey)
		return answers(r, hotKey)
	})
	time.Sleep(n.view.Horizon.Add(protocol.Usable).Sub(clock.Now()))
	if answers(r, hotKey) {
		t.Error("served with no proof")
	}
	eventually(t, "a hit after the node woke", func() bool {
		n.commit()
		return answers(r, hotKey)
	})
}

func TestRowsThatAreOnlyReadLocallyOutliveUnreadOnes(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	for round := range 6 {
		eventually(t, "the node told of the read", func() bool {
			n.commit()
			answers(r, hotKey)
			var glimpse memory.Glimpse
			r.attached.Load().entries.Aim([]byte(hotKey), &glimpse)
			if !r.attached.Load().entries.Find([]byte(hotKey), &glimpse) {
				t.Fatalf("the row was evicted in round %d", round)
			}
			return !glimpse.AtRisk()
		})
		for i := range 500 { // half of the memory
			n.commit(fmt.Sprint("t:", round, "-", i))
		}
	}
	if n.memory.Stats().Evictions == 0 {
		t.Error("nothing was evicted")
	}
}

func TestAReaderGetsNothingWithoutThePasswordOrInAnotherFormat(t *testing.T) {
	_, r := inProcess(t, 1<<20)
	if stranger := startReader(t, r.options.Path, "guess"); answers(stranger, hotKey) || !strings.Contains(stranger.Problem().Error(), "password") {
		t.Errorf("with the wrong password: %v", stranger.Problem())
	}
	if offer, files := ask(t, r.options.Path, mapping.Format+1); len(files) > 0 || !strings.Contains(offer.Refusal, "format") {
		t.Errorf("in another format: %d files, %+v", len(files), offer)
	}
}

func TestAReaderLosesTheMemoryWithItsSecret(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	n.shared.Recheck()
	eventually(t, "a hit with a secret that still counts", func() bool {
		n.commit()
		return answers(r, hotKey)
	})
	n.revoked.Store(true)
	n.shared.Recheck()
	if answers(r, hotKey) {
		t.Error("served after the secret was removed")
	}
	eventually(t, "the reader was turned away", func() bool {
		n.commit(hotKey)
		return !answers(r, hotKey) && strings.Contains(fmt.Sprint(r.Problem()), "password")
	})
}

func ask(t *testing.T, path string, format int) (*mapping.Offer, []*os.File) {
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = conn.Write(append([]byte{mapping.Greeting}, mapping.Encode(&mapping.Hello{Format: format, Password: password})...))
	offer, files, err := mapping.ReceiveOffer(conn)
	if err != nil {
		t.Fatal(err)
	}
	return offer, files
}

func TestAReaderCannotChangeTheMemory(t *testing.T) {
	_, r := inProcess(t, 1<<20)
	_, files := ask(t, r.options.Path, mapping.Format)
	if len(files) != 2 {
		t.Fatalf("got %d files", len(files))
	}
	for _, file := range files {
		fd := int(file.Fd())
		_, write := file.WriteAt([]byte("x"), 0)
		_, writable := unix.Mmap(fd, 0, 4096, unix.PROT_WRITE, unix.MAP_SHARED)
		mapped, err := unix.Mmap(fd, 0, 4096, unix.PROT_READ, unix.MAP_SHARED)
		if err != nil {
			t.Fatal(err)
		}
		for what, err := range map[string]error{
			"write": write, "map for writing": writable, "truncate": file.Truncate(0),
			"unprotect":    unix.Mprotect(mapped, unix.PROT_WRITE),
			"punch a hole": unix.Fallocate(fd, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, 4096),
		} {
			if err == nil {
				t.Errorf("a reader can %s", what)
			}
		}
	}
}

func TestAReaderLeavesAnotherClustersMemoryAlone(t *testing.T) {
	_, r := inProcess(t, 1<<20)
	stranger := startFor(t, r.options, &client{cluster: cluster + 1})
	if answers(stranger, hotKey) || !strings.Contains(fmt.Sprint(stranger.Problem()), "another cluster") {
		t.Errorf("its problem is %v", stranger.Problem())
	}
}

func TestARowNeverHasTheTypesFromBeforeAMigration(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	after := column.Type{Members: map[string]column.Type{"photo": {Kinds: column.Bytes}}}
	n.types.Store(&column.Type{Members: map[string]column.Type{"t": after}})
	n.Change(func(l *fresh.Layout) {
		l.Learn(0, protocol.Facts{Catalog: &origin.Catalog{Fingerprint: 2}, Ownership: l.Facts[0].Ownership})
	})
	eventually(t, "a hit", func() bool {
		n.commit(hotKey)
		row, ok := r.Read(hotKey, read.Bounded, nil, new([]byte))
		if key, types := dispatch.Label(row); ok && (key != hotKey || !types.Equal(after)) {
			t.Errorf("the row is labelled %q, %+v", key, types)
		}
		return ok
	})
}

func TestAReadGivesUpWhileTheNodeIsInMidWrite(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	refuses := func(what string) {
		if answers(r, hotKey) {
			t.Error("served in the middle of a change to", what)
		}
	}
	n.memory.Update(hotKey, func(old memory.Meta, _ bool) (memory.Meta, []byte, memory.Action) {
		refuses("the entry")
		return old, nil, memory.Keep
	})
	n.Board.Begin()
	refuses("the layout")
	n.Board.End()
	n.Board.Record(0).Begin()
	refuses("the shard's record")
	n.Board.Record(0).End()
	eventually(t, "a hit afterwards", func() bool {
		n.commit()
		return answers(r, hotKey)
	})
}

func TestTheNodeCountsLocalHits(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	// More are sampled than a report has room for.
	const hits = 100_000
	for r.Hits() < hits {
		if !answers(r, hotKey) {
			n.commit()
		}
	}
	eventually(t, "the hits counted", func() bool {
		n.commit()
		answers(r, hotKey)
		return n.hits.Load() >= hits
	})
	if counted := n.hits.Load(); counted > r.Hits() {
		t.Errorf("the node counts %d of %d hits", counted, r.Hits())
	}
}

func TestProofsAgeByTheNodesClockInAnotherTimeNamespace(t *testing.T) {
	for _, offset := range []string{"3600", "-20"} {
		t.Run(offset, func(t *testing.T) {
			t.Parallel()
			unshare := []string{"--user", "--map-root-user", "--time", "--boottime=" + offset, "--fork", "--kill-child"}
			if out, err := exec.Command("unshare", append(unshare, "true")...).CombinedOutput(); err != nil {
				t.Skipf("this system allows no time namespace: %v: %s", err, out)
			}
			path := socketPath(t)
			node := exec.CommandContext(t.Context(), "unshare", append(unshare, os.Args[0])...)
			node.Env, node.SysProcAttr = append(os.Environ(), nodeVariable+"="+path), &syscall.SysProcAttr{Setpgid: true}
			if err := node.Start(); err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = node.Wait() })
			r := startReader(t, path, password)
			eventually(t, "a hit", func() bool { return answers(r, hotKey) })
			eventually(t, "the node frozen between two writes", func() bool {
				_ = syscall.Kill(-node.Process.Pid, syscall.SIGCONT)
				time.Sleep(time.Millisecond)
				_ = syscall.Kill(-node.Process.Pid, syscall.SIGSTOP)
				time.Sleep(10 * time.Millisecond)
				return answers(r, hotKey)
			})
			time.Sleep(protocol.Bound)
			if answers(r, hotKey) {
				t.Error("served with no proof")
			}
		})
	}
}

// FuzzDamagedMapping overwrites pieces of a node's memory, and wants every read to end without a panic.
func FuzzDamagedMapping(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, uint16(1<<(seed%12)), []byte{0xff, byte(seed), 0, 0x7f})
	}
	geometry := memory.Geometry{Limit: 64 << 10}
	const partitionAt = 2 << 20
	mapped := make([]byte, geometry.Bytes())
	parts := [][]byte{mapped[:16], mapped[partitionAt:][:geometry.Limit]}
	f.Fuzz(func(t *testing.T, seed uint64, count uint16, damage []byte) {
		for _, part := range parts {
			clear(part)
		}
		n := newNode(memory.NewShared(geometry, mapped), board.New())
		keys := make([]string, 100)
		for i := range keys {
			keys[i] = fmt.Sprint("t:", i)
			n.commit(keys[i])
		}
		entries, err := memory.NewReader(geometry, mapped)
		if err != nil {
			t.Fatal(err)
		}
		r := new(Reader)
		r.attached.Store(&attachment{entries: entries, board: n.Board, edition: n.Board.Edition(), label: new(client).Labeller(column.Type{})})
		random := rand.New(rand.NewPCG(seed, 4))
		for range count {
			part := parts[1]
			if random.IntN(int(count)) == 0 {
				part = parts[random.IntN(len(parts))]
			}
			copy(part[random.IntN(len(part)):], damage)
		}
		batch := r.Begin()
		defer batch.End()
		batch.Expect(keys)
		for i, key := range keys {
			for _, from := range []source{r, batch} {
				if row, _ := from.Read(key, read.Session, tokenAt(wal.LSN(2*i+1)), new([]byte)); len(row) > int(geometry.Limit) {
					t.Fatalf("a row of %d bytes", len(row))
				}
			}
		}
	})
}

func TestABatchAnswersWhatLoneReadsDo(t *testing.T) {
	n, r := inProcess(t, 1<<20)
	keys := []string{hotKey, "t:never stored", hotKey}
	batch := r.Begin()
	defer batch.End()
	if taken := batch.Expect(keys); taken != len(keys) {
		t.Fatalf("the batch took %d keys", taken)
	}
	for i, key := range keys {
		version, ok := checked(t, batch, key, 0)
		if want, exists := checked(t, r, key, 0); ok != exists || version != want || ok != (key == hotKey) {
			t.Errorf("read %d gave version %d, %v; want %d, %v", i, version, ok, want, exists)
		}
		n.commit(hotKey)
	}
}
