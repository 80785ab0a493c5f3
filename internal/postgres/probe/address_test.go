package probe

import (
	"errors"
	"net"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/postgres"
)

func TestRedialsOfASlowServerTakeOneWALSender(t *testing.T) {
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	member := config.Member{Name: "slow", URL: "postgres://freshet@" + server.Addr().String() + "/app?sslmode=disable"}
	target := postgres.Target{Spec: config.Spec{Shards: []config.Shard{{Members: []config.Member{member}}}}}

	// begin leaves a redial unanswered until it is failed.
	begin := func(wantSender bool) (fail func() error) {
		t.Helper()
		outcome := make(chan error, 1)
		go func() {
			_, _, err := Redial(t.Context(), target)
			outcome <- err
		}()
		conn, err := server.Accept()
		if err != nil {
			t.Fatal(err)
		}
		first, err := pgproto3.NewBackend(conn, conn).ReceiveStartupMessage()
		login, ok := first.(*pgproto3.StartupMessage)
		if !ok {
			t.Fatalf("got %v, %v", first, err)
		}
		if _, isSender := login.Parameters["replication"]; isSender != wantSender {
			t.Errorf("it asks for a WAL sender: %t", isSender)
		}
		return func() error {
			conn.Close()
			return <-outcome
		}
	}

	failFirst := begin(true)
	for range 2 {
		if err := begin(false)(); !errors.Is(err, ErrRedialUnderWay) {
			t.Errorf("a later redial ended with %v", err)
		}
	}
	if err := failFirst(); err == nil || errors.Is(err, ErrRedialUnderWay) {
		t.Errorf("the first ended with %v", err)
	}
	_ = begin(true)()

	if !target.SpareSender().TryAcquire(1) {
		t.Fatal("a survey would get no sender")
	}
	defer target.SpareSender().Release(1)
	_ = begin(false)()
}

func TestARedialReachesAServerWhoseWALSendersAreUsedUp(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"max_wal_senders": "1"}})
	sample := open(t, shard, shard.Primary()).take(none) // Its session has the only one.
	booted, primary, err := Redial(t.Context(), shard.Target(shard.Primary()))
	if err != nil || !primary || booted != sample.Booted {
		t.Errorf("got %v, %t, %v, and want the primary that booted at %v", booted, primary, err, sample.Booted)
	}
}
