package aside_test

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/freshet/freshet/baseline/aside"
	"github.com/freshet/freshet/baseline/deployment"
	"github.com/freshet/freshet/baseline/entry"
	"github.com/freshet/freshet/baseline/pool"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

func TestARowThatWasAskedForAgainOutlivesLaterReads(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var claims ports.Claims
	defer claims.Release()
	addr, err := claims.Free("127.0.0.1")
	check(err)
	valkey := deployment.Servers["valkey"]
	process, err := valkey.Start(t.Context(), addr, 16, filepath.Join(t.TempDir(), "log"))
	check(err)
	defer process.KillAlone()
	conn, err := valkey.Dial(addr)
	check(err)
	defer conn.Close()
	rows := map[string][]byte{"trips:1": entry.Trip{ID: 1, Rev: 1}.Encode(), "trips:2": entry.Trip{ID: 2, Rev: 1}.Encode()}
	for key, row := range rows {
		_, err := conn.Write([]pool.Write{{Key: key, Entry: row}})
		check(err)
	}

	// Every read fails on this connection, and takes the way of a retry.
	broken, err := valkey.Dial(addr)
	check(err)
	broken.Close()
	reader := aside.New(aside.Options{Pool: pool.New(t.Context(), pool.Options{Addrs: []string{addr}, Dial: valkey.Dial}), Pipelined: []pool.Conn{broken}})
	got := map[string][]byte{}
	for key := range rows {
		got[key], err = reader.Get(t.Context(), key)
		check(err)
	}
	for key, row := range rows {
		if !bytes.Equal(got[key], row) {
			t.Errorf("%s: got %s", key, got[key])
		}
	}
}
