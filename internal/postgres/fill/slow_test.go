package fill_test

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/fill"
)

// trickle relays connections to a member. It takes replies at once, and passes them on slowly.
func trickle(t *testing.T, m *pgshard.Member, bytesPerSecond time.Duration) (url string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	shardtest.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := func(client net.Conn) {
		defer client.Close()
		server, err := net.Dial("tcp", m.Addr)
		if err != nil {
			return
		}
		pieces := make(chan []byte, 4096)
		go func() {
			defer server.Close()
			_, _ = io.Copy(server, client)
		}()
		go func() {
			defer close(pieces)
			for {
				piece := make([]byte, 16<<10)
				n, err := server.Read(piece)
				if pieces <- piece[:n]; err != nil {
					return
				}
			}
		}()
		for piece := range pieces {
			time.Sleep(time.Duration(len(piece)) * time.Second / bytesPerSecond)
			_, _ = client.Write(piece) // the filler may have gone
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go relay(client)
		}
	}()
	return pgshard.TierURLAt(listener.Addr().String())
}

func TestARowThatKeepsArrivingIsNotTakenForSilence(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	f := start(t, 0, fmt.Sprintf("CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('x', %d))", size))
	lease := f.lease(f.Primary(), "t:1")
	lease.Member = trickle(t, f.Primary(), 640_000)
	if got := f.fill(lease); len(got.Row) < size {
		t.Errorf("got %d bytes %s", len(got.Row), got.Error)
	}
}

// Encoding a large row can take a starved node that long.
func TestTimeSpentOnARowIsNotTakenForSilence(t *testing.T) {
	t.Parallel()
	f, rows := start(t, 0, plainSQL), 0
	onLoop(t)(func(task postgres.Task) {
		// The end of the second row cannot have been read along with the first.
		err := fill.Query(t.Context(), task, f.Primary().TierURL, "SELECT repeat('x', size) FROM unnest('{100, 50000}'::int[]) size", func() {
			if rows++; rows == 1 {
				time.Sleep(1100 * time.Millisecond)
			}
		})
		if err != nil || rows != 2 {
			t.Errorf("got %d rows (%v)", rows, err)
		}
	})
}

// The member's backend may be waiting to write the row, with the table's lock.
func TestARowThatTakesTooLongIsGivenUp(t *testing.T) {
	t.Parallel()
	f := start(t, 0, "CREATE TABLE t (id int PRIMARY KEY, body text); INSERT INTO t VALUES (1, repeat('x', 1000000))")
	lease := f.lease(f.Primary(), "t:1")
	lease.Member = trickle(t, f.Primary(), 100_000)
	if got := f.fill(lease); got.Row != nil || got.Error == "" {
		t.Errorf("a fill that took ten seconds got %d bytes", len(got.Row))
	}
}
