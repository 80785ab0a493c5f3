package setup_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/freshet/freshet"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
)

// BenchmarkTicket reports the backend's processor time for a one-row write under a quorum, as a multiple of a write with no token.
// The data is on disk. The ways take turns, so that other load on the machine falls on all alike.
func BenchmarkTicket(b *testing.B) {
	const rows, writesInTurn = 2000, 10
	s := startTicketing(b, pgtest.Options{Replicas: 2, Dir: b.TempDir()})
	s.exec(fmt.Sprintf("INSERT INTO trips SELECT 2 * n, repeat('x', 200) FROM generate_series(0, %d) n", rows))
	s.exec("CREATE TABLE uncached (LIKE trips INCLUDING ALL); INSERT INTO uncached TABLE trips; GRANT ALL ON uncached TO app")
	s.crash() // After a restart, a token need not find out whether commits wait.
	const update = "UPDATE trips SET status = left(md5(status) || status, 200) WHERE id = $1 RETURNING "
	ways := []struct {
		name, write, afterCommit string
		byClient                 bool
		conn                     *pgx.Conn
		spent                    time.Duration
	}{
		{name: "plain", write: update + "$2::text"},
		{name: "ticket", write: update + "$2::text, freshet.ticket()"},
		{name: "keyed-ticket", write: update + "freshet.ticket($2)"},
		{name: "two-keys", write: update + "freshet.ticket($2, 'trips:0')"},
		{name: "Write", write: update + "$2::text", byClient: true},
		{name: "uncached", write: strings.Replace(update, "trips", "uncached", 1) + "$2::text"},
		{name: "keyed-token", write: update + "$2::text", afterCommit: "SELECT freshet.token($1)"},
	}
	for i := range ways {
		ways[i].conn = s.connect()
	}
	turn := func() {
		for i := range ways {
			way := &ways[i]
			way.spent -= processorTime(b, way.conn)
			for range writesInTurn {
				id := 2 * rand.IntN(rows)
				key := fmt.Sprint("trips:", id)
				change := func(tx pgx.Tx) error {
					_, err := tx.Exec(b.Context(), way.write, id, key)
					return err
				}
				if way.byClient {
					shardtest.Must(b, new(freshet.Session).Write(b.Context(), way.conn, func(tx *freshet.Tx) error {
						tx.Changed(key)
						return change(tx)
					}))
					continue
				}
				shardtest.Must(b, pgx.BeginFunc(b.Context(), way.conn, change))
				if way.afterCommit != "" {
					_, err := way.conn.Exec(b.Context(), way.afterCommit, key)
					shardtest.Must(b, err)
				}
			}
			way.spent += processorTime(b, way.conn)
		}
	}
	turn()
	for i := range ways {
		ways[i].spent = 0
	}
	for b.Loop() {
		turn()
	}
	b.ReportMetric(float64(ways[0].spent.Microseconds())/float64(b.N*writesInTurn), "µs/plain")
	for _, way := range ways[1:] {
		b.ReportMetric(float64(way.spent)/float64(ways[0].spent), way.name+"/plain")
	}
}

func processorTime(b *testing.B, conn *pgx.Conn) (spent time.Duration) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", conn.PgConn().PID()))
	shardtest.Must(b, err)
	_, err = fmt.Sscan(string(text), &spent)
	shardtest.Must(b, err)
	return spent
}
