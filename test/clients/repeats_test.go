package clients

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// A locked table holds every fill, so that each read of it that the node lets wait takes the whole second.
func TestAClientThatRepeatsARefusedReadWaitsInFullOnlyOnce(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, 1, "all", "--replicas", "0")
	locker, err := pgx.Connect(t.Context(), s.members[0])
	if err != nil {
		t.Fatal(err)
	}
	defer locker.Close(t.Context())
	for i, name := range []string{"redis-py", "ioredis"} {
		c := libraries[name](t, tuned, s.addrs)
		eventually(t, func() error { return readTrip(t, c, 1) })
		if _, err := locker.Exec(t.Context(), "BEGIN; LOCK trips"); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		_, err := c("get", key(-1-i))
		// Sixteen full waits cannot take less than this, and one takes an eighth of it.
		if took := time.Since(began); err == nil || took >= 8*time.Second {
			t.Errorf("%s got %v after %v", name, err, took)
		} else {
			t.Logf("%s got %v after %v", name, err, took)
		}
		if _, err := locker.Exec(t.Context(), "ROLLBACK"); err != nil {
			t.Fatal(err)
		}
	}
}
