package clients

import (
	"fmt"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

func TestExamplesTellARefusalFromAnAbsentRow(t *testing.T) {
	t.Parallel()
	s := startSandbox(t, 4, "2")
	examples := map[string][]string{"Keyv": {"node", "../../examples/keyv/main.mjs"}}
	if exec.Command("php", "--ri", "redis").Run() == nil {
		examples["phpredis"] = []string{"php", "../../examples/php/main.php"}
	} else {
		t.Log("phpredis is not tested; on Debian, install php-cli and php-redis")
	}
	read := func(command []string, keys ...string) string {
		return run(t, command[0], slices.Concat(command[1:], s.addrs[:1], keys)...)
	}
	// The digits within a string must stay as they are.
	const status = `\"9007199254740993\`
	s.write(t, bigID, status)
	time.Sleep(2 * time.Second) // the staleness bound
	want := fmt.Sprintf("trip 1 is trips:1\nfailed\nabsent\ntrip %d is %s\n", bigID, status)
	for name, command := range examples {
		if got := read(command, key(1), "trips:042", key(-1), key(bigID)); got != want {
			t.Errorf("%s printed:\n%s", name, got)
		}
	}

	if _, err := s.db.Exec(t.Context(), "ALTER ROLE freshet NOLOGIN"); err != nil {
		t.Fatal(err)
	}
	eventually(t, func() error {
		for _, dsn := range s.members {
			member, err := pgx.Connect(t.Context(), dsn)
			if err != nil {
				return err
			}
			_, _ = member.Exec(t.Context(), "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'freshet'")
			_ = member.Close(t.Context())
		}
		for name, command := range examples {
			if got := read(command, key(2)); got == "absent\n" {
				t.Fatalf("%s took a refusal for an absent row", name)
			} else if got != "try again\n" {
				return fmt.Errorf("cut off from the store, %s printed %s", name, got)
			}
		}
		return nil
	})
}
