package stream

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"github.com/freshet/freshet/internal/lab/sandbox/pgshard"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

// manner is one way to read a stream.
type manner struct {
	name string
	rest time.Duration
	// buffer fixes the size of the socket's, and lateAcks asks the kernel to delay its acknowledgements.
	buffer   int
	lateAcks bool
	// hushed reports a position that the member never reaches, so that it sends no keepalives.
	hushed, binary, unpublished bool
}

// BenchmarkSenders gives a sender's CPU time for each commit, at about 625 a second. All read the same log at once, with no relay in the way.
func BenchmarkSenders(b *testing.B) {
	const followed, spare, writers = 20 * time.Millisecond, 100 * time.Millisecond, 8
	manners := []manner{
		{name: "eager"},
		{name: "followed", rest: followed},
		{name: "spare", rest: spare},
		{name: "hushed", rest: followed, hushed: true},
		{name: "binary", rest: followed, binary: true},
		{name: "late-acks", rest: followed, lateAcks: true},
		{name: "followed-32k", rest: followed, buffer: 32 << 10},
		{name: "spare-32k", rest: spare, buffer: 32 << 10},
		{name: "followed-200k", rest: followed, buffer: 200 << 10},
		{name: "spare-200k", rest: spare, buffer: 200 << 10},
		{name: "unpublished", rest: followed, hushed: true, unpublished: true},
	}
	rand.Shuffle(len(manners), func(i, j int) { manners[i], manners[j] = manners[j], manners[i] }) // senders are woken in order
	primary := pgtest.Start(b, pgtest.Options{Async: true, Settings: map[string]string{"max_wal_senders": "20", "max_replication_slots": "20", "wal_sender_timeout": "0"}}).Primary()
	pgtest.Exec(b, primary, `CREATE TABLE t AS SELECT n id, 0 rev, repeat('x', 600) body FROM generate_series(0, 9999) n;
		ALTER TABLE t ADD PRIMARY KEY (id); CREATE PUBLICATION rows FOR TABLE t; CREATE PUBLICATION nothing`)
	var senders []uint32
	for _, m := range manners {
		senders = append(senders, m.start(b, primary))
	}
	var before []time.Duration
	for _, pid := range senders {
		before = append(before, cpuOf(b, pid))
	}
	var all sync.WaitGroup
	var commits atomic.Int64
	b.ResetTimer()
	for range writers {
		conn := pgtest.Connect(b, primary.DSN)
		all.Go(func() {
			for due := time.Now(); commits.Add(1) <= int64(b.N); time.Sleep(time.Until(due)) {
				if _, err := conn.Exec(b.Context(), "UPDATE t SET rev = rev + 1 WHERE id = $1", rand.N(10_000)); err != nil {
					b.Error(err)
				}
				due = due.Add(time.Duration(rand.ExpFloat64() * float64(writers*time.Second/625)))
			}
		})
	}
	all.Wait()
	for i, pid := range senders {
		b.ReportMetric(float64((cpuOf(b, pid)-before[i]).Microseconds())/float64(b.N), manners[i].name+"-µs/op")
	}
}

// start discards a stream until the benchmark ends, and returns its sender's process id.
func (m manner) start(b *testing.B, member *pgshard.Member) uint32 {
	config, err := pgconn.ParseConfig(member.DSN)
	shardtest.Must(b, err)
	config.RuntimeParams["replication"] = "database"
	conn, err := pgconn.ConnectConfig(b.Context(), config)
	shardtest.Must(b, err)
	slot, publication := slotName(), "rows"
	if m.unpublished {
		publication = "nothing"
	}
	_, err = postgres.Query(b.Context(), conn, "CREATE_REPLICATION_SLOT "+slot+" TEMPORARY LOGICAL pgoutput (SNAPSHOT 'nothing')")
	shardtest.Must(b, err)
	socket := conn.Conn().(*net.TCPConn)
	b.Cleanup(func() { socket.Close() })
	raw, err := socket.SyscallConn()
	shardtest.Must(b, err)
	b.Cleanup(func() {
		shardtest.Must(b, raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			shardtest.Must(b, err)
			if b.N > 1 {
				b.Logf("%s: %.1f packets and %.1f acknowledgements a commit", m.name, float64(info.Segs_in)/float64(b.N), float64(info.Segs_out)/float64(b.N))
			}
		}))
	})
	if m.buffer > 0 {
		shardtest.Must(b, socket.SetReadBuffer(m.buffer))
	}
	link := newLink(socket)
	shardtest.Must(b, link.send(&pgproto3.Query{String: fmt.Sprintf(
		"START_REPLICATION SLOT %s LOGICAL 0/0 (proto_version '2', streaming 'on', publication_names '%s', binary '%t')", slot, publication, m.binary)}))
	if m.hushed {
		shardtest.Must(b, link.report(1<<62))
	}
	go func() {
		for {
			n, err := socket.Read(link.buffer)
			if m.lateAcks {
				err = errors.Join(err, raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 0) }))
			}
			if err != nil {
				return
			}
			if n < bufferBytes/8 {
				time.Sleep(m.rest)
			}
		}
	}()
	return conn.PID()
}

func cpuOf(b *testing.B, pid uint32) (ran time.Duration) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", pid))
	shardtest.Must(b, err)
	_, err = fmt.Sscan(string(stat), &ran)
	shardtest.Must(b, err)
	return ran
}
