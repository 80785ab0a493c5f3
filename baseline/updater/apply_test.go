package updater_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/freshet/freshet/baseline/deployment"
	"github.com/freshet/freshet/baseline/entry"
	"github.com/freshet/freshet/baseline/pool"
	"github.com/freshet/freshet/baseline/updater"
	"github.com/freshet/freshet/internal/lab/sandbox/ports"
)

const key = "trips:1"

func row(rev int64) []byte { return entry.Trip{ID: 1, Body: "a:b", Rev: rev}.Encode() }

type server struct {
	*testing.T
	conn pool.Conn
}

func (s server) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// onEachServer runs a test against a real server of each kind.
func onEachServer(t *testing.T, test func(server)) {
	for name, kind := range deployment.Servers {
		t.Run(name, func(t *testing.T) {
			s := server{T: t}
			var claims ports.Claims
			defer claims.Release()
			addr, err := claims.Free("127.0.0.1")
			s.check(err)
			process, err := kind.Start(t.Context(), addr, 16, filepath.Join(t.TempDir(), "log"))
			s.check(err)
			defer process.KillAlone()
			s.conn, err = kind.Dial(addr)
			s.check(err)
			defer s.conn.Close()
			test(s)
		})
	}
}

// expect returns the item's stamp.
func (s server) expect(mode pool.Mode, state pool.State, want []byte) (stamp string) {
	s.Helper()
	s.check(s.conn.Lookup(mode, []string{key}, func(_ int, got pool.Item) {
		if stamp = string(got.Stamp); got.State != state || !bytes.Equal(got.Entry, want) {
			s.Errorf("found state %d with %q, want state %d with %q", got.State, got.Entry, state, want)
		}
	}))
	return stamp
}

func (s server) fill(lease string, row []byte) {
	s.Helper()
	_, err := s.conn.Write([]pool.Write{{Key: key, Entry: row, Stamp: lease, TTL: time.Minute}})
	s.check(err)
}

func (s server) apply(row []byte) { s.check(updater.Apply(s.conn, key, row)) }

func TestOnlyTheFirstMissGetsTheLease(t *testing.T) {
	onEachServer(t, func(s server) {
		s.expect(pool.Peek, pool.Missing, nil)
		lease := s.expect(pool.Lease, pool.Won, nil)
		s.expect(pool.Lease, pool.Leased, nil)
		s.expect(pool.Read, pool.Leased, nil)
		s.fill(lease, row(7))
		s.expect(pool.Read, pool.Hit, row(7))
	})
}

func TestChangeVoidsTheLease(t *testing.T) {
	onEachServer(t, func(s server) {
		lease := s.expect(pool.Lease, pool.Won, nil)
		s.apply(nil)
		s.fill(lease, row(7))
		lease = s.expect(pool.Lease, pool.Won, nil)
		s.apply(row(9))
		s.fill(lease, row(8))
		s.expect(pool.Read, pool.Hit, row(9))
	})
}

func TestEntryNeverGoesBackwards(t *testing.T) {
	onEachServer(t, func(s server) {
		s.apply(row(9))
		s.apply(row(10))
		s.apply(row(8))
		s.expect(pool.Read, pool.Hit, row(10))
	})
}

func TestChangeToAnAbsentRowDeletesItsEntry(t *testing.T) {
	onEachServer(t, func(s server) {
		s.fill(s.expect(pool.Lease, pool.Won, nil), entry.Absent)
		s.expect(pool.Read, pool.Hit, entry.Absent)
		s.apply(row(1))
		s.expect(pool.Peek, pool.Missing, nil)
	})
}

func TestABatchedReadFindsEntriesLeasesAndNeitherInOrder(t *testing.T) {
	onEachServer(t, func(s server) {
		s.apply(row(1))
		s.check(s.conn.Lookup(pool.Lease, []string{"trips:2"}, func(int, pool.Item) {}))
		keys := []string{"trips:3", key, "trips:2", key}
		var got []string
		s.check(s.conn.Ask(keys))
		s.check(s.conn.Answers(len(keys), func(_ int, item pool.Item) {
			// Only memcached takes the lease of a missing key as it reads.
			got = append(got, map[pool.State]string{pool.Hit: string(item.Entry), pool.Leased: "leased", pool.Missing: "new", pool.Won: "new"}[item.State])
		}))
		if want := []string{"new", string(row(1)), "leased", string(row(1))}; !slices.Equal(got, want) {
			s.Errorf("got %q, want %q", got, want)
		}
	})
}
