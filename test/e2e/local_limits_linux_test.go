package e2e

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/cache/mapping"
)

// A reader reports its hits a little later, when their table may be gone.
func TestATableCanBeRemovedWhileItIsReadLocally(t *testing.T) {
	t.Parallel()
	const schema = `CREATE TABLE trips (id bigint PRIMARY KEY); CREATE TABLE fares (id bigint PRIMARY KEY);
		INSERT INTO trips VALUES (1); INSERT INTO fares VALUES (2)`
	c, client, _ := deployWithLocal(t, solo.with(schema, "trips, fares"))
	c.readsLocally(client, client.Get, "fares:2", `{"id":2}`)
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	reading.Go(func() {
		for ctx.Err() == nil {
			_, _ = client.Get(ctx, "fares:2")
		}
	})
	c.tables = "trips"
	c.reload()
	c.setUp(c.shards[0])
	eventually(t, func() error {
		row, err := client.Get(t.Context(), "fares:2")
		return complain(errors.Is(err, freshet.ErrInvalid), "got %s (%v)", row, err)
	})
	c.readsLocally(client, client.Get, "trips:1", `{"id":1}`)
}

func TestCallbacksThatEachStartTheNextLocalReadDoNotFillTheStack(t *testing.T) {
	t.Parallel()
	c, client, _ := deployWithLocal(t, solo)
	c.readsLocally(client, client.Get, "trips:1", tripRow(1, 0))
	const reads, tooManyFrames = 100_000, 100_000
	made, outcome := 0, make(chan error, 1)
	var next freshet.Callback
	next = func(row freshet.Row, err error) {
		switch made++; {
		case !freshet.Retryable(err) && string(row) != tripRow(1, 0):
			outcome <- fmt.Errorf("got %s (%w)", row, err)
		case made%1000 == 0 && runtime.Callers(tooManyFrames, make([]uintptr, 1)) > 0:
			outcome <- fmt.Errorf("after %d reads the stack has over %d frames", made, tooManyFrames)
		case made == reads:
			outcome <- nil
		default:
			client.GetAsync(t.Context(), "trips:1", next)
		}
	}
	client.GetAsync(t.Context(), "trips:1", next)
	check(t, <-outcome)
	if hits := client.Stats().Local; hits < reads/2 {
		t.Errorf("only %d of %d reads were local", hits, reads)
	}
}

func TestAReaderPastTheLimitIsToldSoAndUsesTheSocket(t *testing.T) {
	t.Parallel()
	c, _, path := deployWithLocal(t, solo)
	var readers []*net.UnixConn
	for refused := false; !refused; {
		conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
		check(t, err)
		defer conn.Close()
		_, err = conn.Write(append([]byte{mapping.Greeting}, mapping.Encode(&mapping.Hello{Format: mapping.Format})...))
		check(t, err)
		offer, files, err := mapping.ReceiveOffer(conn)
		check(t, err)
		for _, file := range files {
			check(t, file.Close())
		}
		readers, refused = append(readers, conn), offer.Refusal != ""
	}
	var client *freshet.Client
	eventually(t, func() (err error) { // a place may have come free
		client, err = freshet.Connect(t.Context(), freshet.Options{Local: path})
		check(t, err)
		t.Cleanup(client.Close)
		problem := client.Stats().LocalProblem
		return complain(strings.Contains(fmt.Sprint(problem), "1024 local readers"), "its problem is %v", problem)
	})
	c.reads(client.Get, "trips:1", tripRow(1, 0))
	check(t, readers[0].Close())
	c.readsLocally(client, client.Get, "trips:1", tripRow(1, 0))
}

// A start script may clear the path for a new node while the old one is still handing over.
func TestANodeThatStopsLeavesItsSuccessorsSocket(t *testing.T) {
	t.Parallel()
	c, _, path := deployWithLocal(t, solo)
	check(t, os.Remove(path))
	successor, err := net.Listen("unix", path)
	check(t, err)
	defer successor.Close()
	c.nodes[0].Signal(syscall.SIGTERM)
	eventually(t, func() error { return complain(!c.nodes[0].Alive(), "it still runs") })
	_, err = os.Stat(path)
	check(t, err)
}

func TestConnectRefusesALocalPathThatNoSocketCanHave(t *testing.T) {
	t.Parallel()
	c := newTier(t)
	_, err := freshet.Connect(t.Context(), freshet.Options{Addrs: []string{c.freeAddr()}, Local: socketPath(t) + strings.Repeat("x", 100)})
	if !strings.Contains(fmt.Sprint(err), "at most 107") || freshet.Retryable(err) {
		t.Errorf("got %v", err)
	}
}
