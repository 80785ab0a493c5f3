package probe

import (
	"net"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/shardtest"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/postgres"
)

func TestRedialsOfASlowServerTakeOneWALSenderAndDoNotPileUp(t *testing.T) {
	t.Parallel()
	server, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	member := config.Member{Name: "slow", URL: "postgres://freshet@" + server.Addr().String() + "/app?sslmode=disable"}
	target := postgres.Target{Spec: config.Spec{Shards: []config.Shard{{Members: []config.Member{member}}}}}
	var redials Redials

	// begin leaves a redial unanswered until it is failed.
	begin := func(wantSender bool) (fail func()) {
		t.Helper()
		outcome := make(chan error, 1)
		go func() {
			_, err := redials.Redial(t.Context(), target, clock.Now())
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
		return func() {
			conn.Close()
			if <-outcome == nil {
				t.Error("a redial that got no answer has worked")
			}
		}
	}

	failFirst, failSecond := begin(true), begin(false)
	if _, own := redials.turn(newRequest(target, clock.Now())); own {
		t.Fatal("a third dial may begin beside two that hang")
	}
	failSecond()
	begin(false)()
	failFirst()
	begin(true)()

	if !target.SpareSender().TryAcquire(1) {
		t.Fatal("a survey would get no sender")
	}
	defer target.SpareSender().Release(1)
	begin(false)()
}

func TestARedialReachesAServerWhoseWALSendersAreUsedUp(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{Settings: map[string]string{"max_wal_senders": "1"}})
	sample := open(t, shard, shard.Primary()).take(none) // Its session has the only one.
	reached, err := new(Redials).Redial(t.Context(), shard.Target(shard.Primary()), 0)
	if err != nil || !reached.Primary || reached.Booted != sample.Booted {
		t.Errorf("got %+v, %v, and want the primary that booted at %v", reached, err, sample.Booted)
	}
}

func TestRedialsThatAreRefusedGrowRarer(t *testing.T) {
	t.Parallel()
	shard := shardtest.StartWithTrips(t, pgtest.Options{})
	target := shard.Target(shard.Primary())
	var redials Redials
	var pauses []time.Duration
	for _, right := range []string{"NOLOGIN", "NOLOGIN", "NOLOGIN", "LOGIN"} {
		pgtest.Exec(t, shard.Primary(), "ALTER ROLE freshet "+right)
		if _, err := redials.Redial(t.Context(), target, 0); (err == nil) != (right == "LOGIN") {
			t.Fatalf("with %s a redial gave %v", right, err)
		}
		pauses = append(pauses, redials.pauses[target.Config().URL])
	}
	if want := []time.Duration{firstPause, 2 * firstPause, 4 * firstPause, 0}; !slices.Equal(pauses, want) {
		t.Errorf("the pauses are %v, and not %v", pauses, want)
	}
}
