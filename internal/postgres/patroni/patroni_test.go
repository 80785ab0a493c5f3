package patroni

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/lab/sandbox/etcd"
	"github.com/freshet/freshet/internal/model/origin"
)

// dcs is an etcd in which a test plays Patroni.
type dcs struct {
	*testing.T
	*clientv3.Client
	reader *Reader
}

func start(t *testing.T) dcs {
	t.Helper()
	t.Parallel()
	server, err := etcd.Start(t.Context(), "127.0.0.1", filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{server.Addr}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	d := dcs{t, client, NewReader("/service/s")}
	d.write("config", `{"ttl": 30}`, "leader", "a")
	d.expect(origin.Leadership{Leader: "a", Doubtful: true})
	d.expect(origin.Leadership{Leader: "a"})
	return d
}

// write takes keys and values in turn. An empty value deletes its key.
func (d dcs) write(pairs ...string) (revision int64) {
	d.Helper()
	for pair := range slices.Chunk(pairs, 2) {
		op := clientv3.OpPut("/service/s/"+pair[0], pair[1])
		if pair[1] == "" {
			op = clientv3.OpDelete("/service/s/" + pair[0])
		}
		reply, err := d.Txn(d.Context()).Then(op).Commit()
		if err != nil {
			d.Fatal(err)
		}
		revision = reply.Header.Revision
	}
	return revision
}

func (d dcs) expect(want origin.Leadership) {
	d.Helper()
	got, err := d.reader.Read(d.Context(), d.Client)
	if err != nil || got.Leader != want.Leader || got.Doubtful != want.Doubtful || !slices.Equal(got.Takers, want.Takers) {
		d.Fatalf("got %+v (%v), want %+v", got, err, want)
	}
}

func TestEveryoneWhoHeldTheKeyIsNamed(t *testing.T) {
	d := start(t)
	d.write("leader", "", "leader", "b", "history", "[]", "leader", "", "leader", "a")
	d.expect(origin.Leadership{Leader: "a", Takers: []string{"b", "a"}})
	d.write("leader", "", "leader", "c", "leader", "")
	d.expect(origin.Leadership{})
	d.write("leader", "b")
	d.expect(origin.Leadership{Leader: "b", Takers: []string{"c", "b"}})
}

// A promotion may be under way that began before the reader did.
func TestANewReaderNamesThoseWhosePromotionIsNotOver(t *testing.T) {
	d := start(t)
	restart := func(takers ...string) {
		t.Helper()
		d.reader = NewReader("/service/s")
		d.expect(origin.Leadership{Leader: "d", Takers: takers, Doubtful: true})
	}
	d.write("leader", "", "leader", "b", "history", `[[1,100,"no recovery target specified","2026-01-01T00:00:00+00:00","b"]]`)
	took := d.write("leader", "", "leader", "c")
	d.write("history", `[[1,100,"no recovery target specified"]]`, "leader", "", "leader", "d")
	restart("c", "d")
	if _, err := d.Compact(t.Context(), took); err != nil {
		t.Fatal(err)
	}
	restart("c", "d")
	d.write("leader", "b", "leader", "d")
	restart("c", "d", "b", "d")
}

func TestAPauseCastsDoubtEvenIfItIsOver(t *testing.T) {
	d := start(t)
	d.write("config", `{"ttl": 20, "pause": false}`)
	d.expect(origin.Leadership{Leader: "a"})
	d.write("config", `{"pause": true}`, "config", `{}`)
	d.expect(origin.Leadership{Leader: "a", Doubtful: true})
	d.write("config", `{"pause": "on"}`)
	d.expect(origin.Leadership{Leader: "a", Doubtful: true})
	d.expect(origin.Leadership{Leader: "a", Doubtful: true})
	d.write("config", `{}`)
	d.expect(origin.Leadership{Leader: "a", Doubtful: true})
	d.expect(origin.Leadership{Leader: "a"})
}

func TestCompactionCastsDoubtOnlyIfItHidesAWrite(t *testing.T) {
	d := start(t)
	compact := func(revision int64) {
		if _, err := d.Compact(t.Context(), revision); err != nil {
			t.Fatal(err)
		}
	}
	compact(d.write("status", "1", "status", "2"))
	d.expect(origin.Leadership{Leader: "a"})
	compact(d.write("leader", "b", "leader", "a", "status", "3"))
	d.expect(origin.Leadership{Leader: "a", Doubtful: true})
	took := d.write("leader", "b", "leader", "c")
	d.write("leader", "a")
	compact(took)
	d.expect(origin.Leadership{Leader: "a", Takers: []string{"c", "a"}, Doubtful: true})
}

func TestAnEtcdThatWentBackCastsDoubt(t *testing.T) {
	d := start(t)
	d.reader.through += 10 // as if read from the etcd that this one is an earlier copy of
	d.expect(origin.Leadership{Leader: "a", Doubtful: true})
}

func TestAWrongScopeIsNamed(t *testing.T) {
	d := start(t)
	if _, err := NewReader("/service/other").Read(t.Context(), d.Client); err == nil || !strings.Contains(err.Error(), "/service/other/config") {
		t.Errorf("got %v", err)
	}
}
