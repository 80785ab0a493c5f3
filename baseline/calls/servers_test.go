package calls

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/rueidis"
	"golang.org/x/sys/unix"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/baseline/deployment"
	"github.com/freshet/freshet/internal/lab/sandbox"
	"github.com/freshet/freshet/internal/lab/sandbox/bintest"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
	"github.com/freshet/freshet/internal/lab/sandbox/proc"
	"github.com/freshet/freshet/internal/lab/workload"
)

var binary bintest.Binary

func TestMain(m *testing.M) {
	defer binary.Remove()
	m.Run()
}

func check(b *testing.B, err error) {
	if err != nil {
		b.Helper()
		b.Fatal(err)
	}
}

// kind is a set of values that are alike.
type kind struct {
	name, table string
	count       int
	// insert makes them for the ids from $1 to $2.
	insert string
}

const lists = "last_stops"

func rows(name string, count int, text string, bytes int) kind {
	return kind{name, sandbox.Table, count, fmt.Sprintf(
		"INSERT INTO trips SELECT id, 'riding', rpad('', %d, %s), 1 FROM generate_series($1::int, $2::int) id", bytes, text)}
}

func list(count, length int) kind {
	return kind{fmt.Sprint("list-of-", length), lists, count, fmt.Sprintf(`INSERT INTO stops SELECT id * 1000 + n, id, n, 'done', 1700000000 + n, md5(n::text), 1
		FROM generate_series($1::int, $2::int) id, generate_series(1, %d) n`, length)}
}

// prose has characters that JSON escapes.
const prose = `md5(id::text) || E' said "wait at the café by the north gate", and left.\n'`

var kinds = []kind{
	rows("100B", 20_000, "md5(id::text)", 50), rows("1KB", 20_000, "md5(id::text)", 1000), rows("8KB", 4000, "md5(id::text)", 8000),
	rows("64KB", 500, "md5(id::text)", 64_000), rows("8KB-prose", 4000, prose, 8000), list(5000, 5), list(500, 100),
}

// draws is how many keys a benchmark reads before it starts again.
const draws = 1 << 16

// servers are a node and a Valkey, which hold the same values.
type servers struct {
	box    *sandbox.Sandbox
	node   sandbox.NodeInfo
	valkey *proc.Process
	// local and remote are Go clients of the node, and the other two are rueidis.
	local, remote    *freshet.Client
	toNode, toValkey rueidis.Client
	lastID           int
}

func start(b *testing.B) *servers {
	dir, remove, err := proc.TempDir("", "freshet-calls-")
	check(b, err)
	b.Cleanup(func() { _ = remove() })
	s := new(servers)
	s.box, err = sandbox.Up(b.Context(), sandbox.Options{
		Dir: dir, Binary: binary.Path(b), Shards: 1, Nodes: 1, Local: true, CacheMB: 512, OriginLimit: 50_000,
		Schema: sandbox.Schema{Lookups: &workload.Lookups{Limit: 100}},
	})
	check(b, err)
	b.Cleanup(func() { _ = s.box.Close() })
	s.node = s.box.Info().Nodes[0]

	var claims ports.Claims
	b.Cleanup(claims.Release)
	addr, err := claims.Free("127.0.0.1")
	check(b, err)
	s.valkey, err = deployment.Servers["valkey"].Start(b.Context(), addr, 512, filepath.Join(dir, "valkey.log"))
	check(b, err)
	b.Cleanup(s.valkey.KillAlone)

	s.local, s.remote = connect(b, freshet.Options{Local: s.node.Local}), connect(b, freshet.Options{Addrs: []string{s.node.Addr}})
	s.toNode, s.toValkey = dial(b, s.node.Addr), dial(b, addr)
	return s
}

func connect(b *testing.B, options freshet.Options) *freshet.Client {
	options.Timeout = 10 * time.Second
	client, err := freshet.Connect(b.Context(), options)
	check(b, err)
	b.Cleanup(client.Close)
	return client
}

func dial(b *testing.B, addr string) rueidis.Client {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{addr}, ForceSingleClient: true, DisableCache: true, PipelineMultiplex: -1})
	check(b, err)
	b.Cleanup(client.Close)
	return client
}

// load puts a kind's values in the store and both servers. It returns keys to read, of which a few are far busier than the rest.
func (s *servers) load(b *testing.B, k kind) (drawn []string) {
	_, err := pgtest.Connect(b, s.box.PrimaryDSN(0)).Exec(b.Context(), k.insert, s.lastID+1, s.lastID+k.count)
	check(b, err)
	keys := make([]string, k.count)
	for i := range keys {
		s.lastID++
		keys[i] = fmt.Sprint(k.table, ":", s.lastID)
	}
	time.Sleep(2 * time.Second) // Every read then reflects the insert.
	for some := range slices.Chunk(keys, 50) {
		set := s.toValkey.B().Mset().KeyValue()
		for i, result := range s.remote.GetMany(b.Context(), some) {
			check(b, result.Err)
			set = set.KeyValue(some[i], string(result.Row))
		}
		check(b, s.toValkey.Do(b.Context(), set.Build()).Error())
	}
	skew := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.01, 10, uint64(k.count-1))
	for range draws {
		drawn = append(drawn, strings.Clone(keys[skew.Uint64()]))
	}
	return drawn
}

// cpuTime returns what a process has used so far.
func cpuTime(b *testing.B, pid int) time.Duration {
	const scheduled = 2 // the clock that clock_getcpuclockid names
	var used unix.Timespec
	check(b, unix.ClockGettime(int32(^pid<<3|scheduled), &used))
	return time.Duration(used.Nano())
}
