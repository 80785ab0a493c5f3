package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/edge/wire"
	"github.com/freshet/freshet/internal/lab/released"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/model/read"
)

// The rows of a receipt are written by one commit, and so always have one rev. They are in buckets 0 and 2, of shard 0.
var receiptKeys = []string{"trips:0", "trips:2", "trips:4", "trips:6", "trips:8", "trips:10"}

const writeReceipt = "UPDATE trips SET rev = rev + 1 WHERE id IN (0, 2, 4, 6, 8, 10)"

// receiptReader returns the rows of receiptKeys.
type receiptReader func(ctx context.Context) ([]string, error)

func snapshotOf(client *freshet.Client) receiptReader {
	return func(ctx context.Context) (texts []string, err error) {
		rows, err := client.NewSession().Snapshot(ctx, receiptKeys...)
		for _, row := range rows {
			texts = append(texts, string(row))
		}
		return texts, err
	}
}

func snapshotOverRESP(addr string) receiptReader {
	return func(context.Context) ([]string, error) {
		reply, err := call(addr, append([]string{"FCALL_RO", "get_snapshot", "0", ""}, receiptKeys...)...)
		return reply[:max(len(reply)-1, 0)], err
	}
}

// snapshotInOneGet asks as the packages of other languages do.
func snapshotInOneGet(addr string) receiptReader {
	return func(context.Context) ([]string, error) {
		conn, err := net.Dial("tcp", addr)
		if err != nil {
			return nil, err
		}
		defer conn.Close()
		get := wire.Get{Mode: read.Snapshot, Wait: time.Second, Key: []byte(strings.Join(receiptKeys, "\x00"))}
		_, _ = conn.Write(wire.AppendUpgrade(nil, "")) // A failure shows in the replies.
		in := bufio.NewReader(conn)
		if _, err := in.ReadString('\n'); err != nil {
			return nil, err
		}
		_, _ = conn.Write(wire.AppendGet(nil, &get))
		for {
			header, _ := in.Peek(wire.HeaderBytes)
			_, size, _ := wire.Next(header)
			whole := make([]byte, size)
			if _, err := io.ReadFull(in, whole); err != nil {
				return nil, err
			}
			var answer wire.Answer
			if frame, _, _ := wire.Next(whole); frame.Kind == wire.KindAnswer && wire.ParseAnswer(frame.Body, &answer) == nil {
				return strings.Split(string(answer.Row), "\x00"), complain(answer.Status == read.Found, "%s", answer.Reason)
			}
		}
	}
}

func causalReadsOf(client *freshet.Client) receiptReader {
	return func(ctx context.Context) (rows []string, err error) {
		session := client.NewSession().Causal()
		for _, key := range receiptKeys {
			row, err := session.Get(ctx, key)
			if rows = append(rows, string(row)); err != nil {
				return nil, err
			}
		}
		return rows, nil
	}
}

// causalReadsOverRESP turns to another node for each key.
func causalReadsOverRESP(nodes []*node) receiptReader {
	return func(context.Context) (rows []string, err error) {
		token := ""
		for i, key := range receiptKeys {
			reply, err := call(nodes[i%len(nodes)].addr, "FCALL_RO", "get_causal", "1", key, token)
			if isReply(err, "MOVED") {
				reply, err = call(strings.Fields(err.Error())[2], "FCALL_RO", "get_causal", "1", key, token)
			}
			if err != nil {
				return nil, err
			}
			rows, token = append(rows, reply[0]), reply[1]
		}
		return rows, nil
	}
}

func revsOf(rows []string) (revs []int) {
	for _, row := range rows {
		trip := struct{ Rev int }{Rev: -1}
		_ = json.Unmarshal([]byte(row), &trip) // No receipt has a rev of -1.
		revs = append(revs, trip.Rev)
	}
	return revs
}

// receipts keeps writing a receipt, and reading it in every way.
type receipts struct {
	*tier
	// writing is held for each write, and to stop them.
	writing sync.Mutex
	primary atomic.Pointer[string]
	// newest is the highest rev that each way has read.
	newest map[string]*atomic.Int64
}

func (c *tier) startReceipts(snapshots, causal map[string]receiptReader) *receipts {
	r := &receipts{tier: c, newest: map[string]*atomic.Int64{}}
	r.primary.Store(&c.shards[0].Primary().DSN)
	ctx, stop := context.WithCancel(c.Context())
	var running sync.WaitGroup
	c.Cleanup(func() { stop(); running.Wait() })
	running.Go(func() { r.write(ctx) })
	keepReading := func(ways map[string]receiptReader, fits func(revs []int) bool) {
		for name, reader := range ways {
			newest := new(atomic.Int64)
			r.newest[name] = newest
			running.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
					rows, err := reader(ctx)
					if revs := revsOf(rows); err == nil && (len(revs) != len(receiptKeys) || revs[0] < 0 || !fits(revs)) {
						c.Errorf("%s gave the revs %v", name, revs)
						return
					} else if err == nil {
						newest.Store(int64(revs[0]))
					}
				}
			})
		}
	}
	keepReading(snapshots, func(revs []int) bool { return slices.Min(revs) == slices.Max(revs) })
	keepReading(causal, slices.IsSorted)
	return r
}

func (r *receipts) write(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		conn, err := pgx.Connect(ctx, *r.primary.Load())
		if err != nil {
			continue
		}
		for ; err == nil; time.Sleep(2 * time.Millisecond) {
			r.writing.Lock()
			_, err = conn.Exec(ctx, writeReceipt)
			r.writing.Unlock()
		}
		_ = conn.Close(ctx)
	}
}

// reach waits until every way has read so many writes more than the primary has now.
func (r *receipts) reach(more int64) {
	r.Helper()
	want := pgtest.Value[int64](r.T, r.shards[0].Primary(), "SELECT rev FROM trips WHERE id = 0") + more
	for name, newest := range r.newest {
		eventually(r.T, func() error {
			return complain(r.Failed() || newest.Load() >= want, "%s is at rev %d of %d", name, newest.Load(), want)
		})
	}
}

func TestNoSnapshotIsTornAndNoCausalReadGoesBackThroughFaults(t *testing.T) {
	t.Parallel()
	l := quorum.watch()
	l.nodes, l.shards, l.settings, l.schema = 4, 2, fourBuckets+"\ncopies: 2", emptyTrips
	c, local, _ := deployWithLocal(t, l)
	s := c.shards[0]
	s.exec("INSERT INTO trips SELECT id, 0 FROM generate_series(0, 10, 2) id")
	c.follows("trips:10", tripRow(10, 0))
	r := c.startReceipts(
		map[string]receiptReader{
			"Go": snapshotOf(c.client), "Go, locally": snapshotOf(local),
			"RESP": snapshotOverRESP(c.nodes[1].addr), "one get": snapshotInOneGet(c.nodes[2].addr),
		},
		map[string]receiptReader{"causal Go": causalReadsOf(c.client), "causal Go, locally": causalReadsOf(local), "causal RESP": causalReadsOverRESP(c.nodes[:3])})
	r.reach(100)

	resume := s.streams.Delay(300 * time.Millisecond)
	c.nodes[3].Kill()
	r.reach(50)
	resume()

	s.failOver()
	s.exec("ALTER DATABASE " + pgtest.Value[string](t, s.Primary(), "SELECT current_database()") + " SET freshet.replicas = 0") // The move need not wait for the dead one.
	r.primary.Store(&s.Primary().DSN)
	r.reach(100)
	if stats := local.Stats(); stats.Local == 0 || stats.Reread == 0 {
		t.Errorf("no snapshot was local, or none had to read again: %+v", stats)
	}

	// Half of the last receipt moves, while the shard of the other half reaches the nodes late.
	resume = s.streams.Delay(time.Second)
	defer resume()
	r.writing.Lock()
	defer r.writing.Unlock()
	s.exec(writeReceipt)
	rev := pgtest.Value[int](t, s.Primary(), "SELECT rev FROM trips WHERE id = 0")
	c.shards[1].asMover(fmt.Sprintf("INSERT INTO trips SELECT id, %d FROM generate_series(2, 10, 4) id", rev))
	c.shards[1].exec(s.release("{2}"))
	r.reach(0)
}

func TestNodesOfTheLastReleaseGiveNoTornSnapshot(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	for shard := range 2 {
		c.addShard(solo.with(fmt.Sprint(tripsSchema, "DELETE FROM trips WHERE id % 2 <> ", shard), "")).exec(released.Format5.SetUp(t, shard))
	}
	c.settings, c.program = fourBuckets+"\ncopies: 2", released.Format5.Program(t)
	c.start(4)
	c.awaitFresh()
	if _, err := snapshotOf(c.client)(t.Context()); !errors.Is(err, freshet.ErrRefused) || !strings.Contains(err.Error(), "release 0.5") {
		t.Errorf("with only old nodes, got %v", err)
	}
	// Each key has two holders, so the first new node cannot get some keys, and three new nodes can get all.
	var keys []string
	for id := range 100 {
		keys = append(keys, tripKey(id))
	}
	for i, n := range c.nodes[:3] {
		check(t, complain(n.Stop(syscall.SIGTERM, patience), "%s did not stop", n.name))
		n.Process = c.spawn(n.name, exec.Command(binary(t), "node", "--config", n.file))
		eventually(t, n.ready)
		if i == 1 {
			continue
		}
		eventually(t, func() error {
			reply, err := call(c.nodes[0].addr, append([]string{"FCALL_RO", "get_snapshot", "0", ""}, keys...)...)
			if i == 0 {
				return complain(isReply(err, "TRYAGAIN") && strings.Contains(err.Error(), "release 0.5"), "got %v", err)
			}
			return complain(err == nil && reply[99] == tripRow(99, 0), "got %v", err)
		})
	}
	c.startReceipts(map[string]receiptReader{"Go": snapshotOf(c.client), "RESP": snapshotOverRESP(c.nodes[0].addr)},
		map[string]receiptReader{"causal Go": causalReadsOf(c.client)}).reach(50)
}
