package scout

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/changes"
)

// slowWriter returns from each write so late that pgconn starts to read in the background.
type slowWriter struct{ net.Conn }

func (c slowWriter) Write(data []byte) (int, error) {
	defer time.Sleep(100 * time.Millisecond)
	return c.Conn.Write(data)
}

func TestAScoutStartsAfterASlowWrite(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Replicas: 1})
	startStream(t, shard)
	usual, p, err := prepare(t.Context(), replica(shard), origin.ScoutRequest{})
	shardtest.Must(t, err)
	postgres.Close(usual)
	sender, err := replica(shard).Connect(t.Context(), postgres.ConnOptions{
		Purpose: postgres.Scout, Physical: true,
		Wrap: func(conn net.Conn) (net.Conn, error) { return slowWriter{conn}, nil },
	})
	shardtest.Must(t, err)
	_, err = postgres.Query(t.Context(), sender, "IDENTIFY_SYSTEM")
	shardtest.Must(t, err)

	r := launch(t, func(ctx context.Context, r *reader) error {
		return follow(ctx, sender, p, newDecoder(p.tables, p.ScoutStart, new(changes.Memory)), scoutSink{r})
	})
	shard.Exec("INSERT INTO trips (id) VALUES (1)")
	r.reach(shard.Flushed())
}
