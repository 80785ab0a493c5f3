package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/freshet/freshet/internal/config/tlstest"
)

func limited(limit int) string { return store + fmt.Sprintln("origin_limit:", limit) }

// fleet is nodes that are replaced under new names, as by a Kubernetes Deployment.
type fleet struct {
	*world
	nodes []*Cluster
	names int
}

func (f *fleet) add(file string) {
	f.names++
	f.nodes = append(f.nodes, f.joinWith(fmt.Sprint("n", f.names), f.addr(), file))
}

func (f *fleet) removeOldest() {
	must(f.t, f.nodes[0].Leave(f.t.Context()))
	f.nodes[0].Close()
	f.nodes = f.nodes[1:]
}

func (f *fleet) becomes(want int) {
	f.t.Helper()
	for _, c := range f.nodes {
		eventually(f.t, fmt.Sprint("the limit is ", want), func() bool { return limit(c) == want })
	}
}

func (f *fleet) stays(want int) {
	f.t.Helper()
	time.Sleep(3 * renewEvery)
	if got := limit(f.nodes[0]); got != want {
		f.t.Fatalf("the limit became %d, and should have stayed %d", got, want)
	}
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{world: newWorld(t)}
	f.add(limited(1))
	f.add(limited(1))
	return f
}

func TestARolloutUnderNewNamesEndsWithItsFileAndSoDoesARollback(t *testing.T) {
	f := newFleet(t)
	for _, step := range [][2]int{{1, 2}, {2, 1}} {
		f.add(limited(step[1]))
		f.removeOldest()
		f.add(limited(step[1]))
		f.stays(step[0])
		if got := f.nodes[2].Differences(f.nodes[2].config.Load().Spec); len(got) != 1 || got[0].Setting != "shards[0].origin_limit" {
			t.Errorf("the differences are %v", got)
		}
		f.removeOldest()
		f.becomes(step[1])
	}
}

func TestAnOldFileUndoesNothingWhoeverIsLeft(t *testing.T) {
	f := newFleet(t)
	must(t, reload(f.nodes[0], f.config("n1", f.addr(), limited(2))))
	f.add(limited(1))
	f.removeOldest()
	f.stays(2) // though both that are left have the old file
	f.removeOldest()
	f.stays(2)
	f.removeOldest()
	f.add(limited(1))
	f.add(limited(1))
	f.stays(2) // after a full stop

	must(t, f.nodes[0].Reload(t.Context(), f.nodes[0].config.Load(), Always))
	f.becomes(1)
}

func TestAnOldNodeThatOutlivesTheOthersUndoesNothing(t *testing.T) {
	f := newFleet(t)
	for _, c := range f.nodes {
		must(t, reload(c, f.config(string(c.self), f.addr(), limited(2))))
	}
	f.add(limited(1))
	f.removeOldest()
	f.removeOldest()
	f.stays(2)
}

func TestTheFirstNodeAfterAFullStopBringsItsNewFile(t *testing.T) {
	f := newFleet(t)
	f.removeOldest()
	f.removeOldest()
	if f.add(limited(2)); limit(f.nodes[0]) != 2 {
		t.Errorf("the limit is %d", limit(f.nodes[0]))
	}
}

func TestANewNodeNeverServesAColumnThatItsFileLeavesOut(t *testing.T) {
	w := newWorld(t)
	narrow := strings.Replace(store, "[trips]", "[{name: trips, columns: [id]}]", 1)
	a := w.join("a")
	if got := w.joinWith("b", w.addr(), narrow).View().Spec.Tables[0].Columns; len(got) != 1 {
		t.Fatalf("the columns are %q", got)
	}
	must(t, a.Reload(t.Context(), w.config("a", w.addr(), limited(2)), Always))
	if _, err := w.tryJoin(t.Context(), w.config("c", w.addr(), narrow)); !errors.Is(err, ErrInvalid) || limit(a) != 2 {
		t.Errorf("with an old file that is narrower: %v", err)
	}
}

// writers notes the addresses through which etcd is asked to write. Its revision would not do, since a running node writes by itself.
type writers struct{ sync.Map }

func (ws *writers) watch(cfg *embed.Config) {
	cfg.GRPCAdditionalServerOptions = append(cfg.GRPCAdditionalServerOptions, grpc.ChainUnaryInterceptor(
		func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			var writes bool
			switch request := request.(type) {
			case *pb.PutRequest, *pb.DeleteRangeRequest, *pb.LeaseRevokeRequest:
				writes = true
			case *pb.TxnRequest:
				writes = slices.ContainsFunc(slices.Concat(request.GetSuccess(), request.GetFailure()), func(op *pb.RequestOp) bool { return op.GetRequestRange() == nil })
			}
			if writes {
				ws.Store(metadata.ValueFromIncomingContext(ctx, ":authority")[0], true)
			}
			return handle(ctx, request)
		}))
}

func (ws *writers) has(addr string) bool {
	_, found := ws.Load(addr)
	return found
}

func TestANodeCannotJoinAnotherCluster(t *testing.T) {
	secured := func(peer string) string { return "auth: {read: r, fill: f, admin: a, peer: " + peer + "}\n" }
	staging := "tables: [trips]\nshards: [postgres://u@a/staging]\n"
	var wrote writers
	w := newWorld(t, wrote.watch)
	own := w.newRoute().addr
	production := w.joinWith("a", own, store+secured("p"))
	if w.settle(production); !wrote.has(own) {
		t.Fatal("writes go unnoticed")
	}
	refused := func(name, file string) {
		t.Helper()
		addr := w.newRoute().addr
		if _, err := w.tryJoin(t.Context(), w.config(name, addr, file)); !errors.Is(err, ErrOtherCluster) || wrote.has(addr) {
			t.Errorf("%s got %v; it wrote: %t", name, err, wrote.has(addr))
		}
	}
	refused("other-store", staging+secured("p"))
	refused("other-secret", store+secured("mistyped"))
	refused("both", staging+secured("s"))
	must(t, production.Leave(t.Context()))
	refused("none-running", staging+secured("s"))
	if _, err := Inspect(t.Context(), w.config("s", w.addr(), staging)); !errors.Is(err, ErrOtherCluster) {
		t.Errorf("an inspection gave %v", err)
	}
}

func TestAClusterThatStartsInAnEmptiedEtcdGivesWayToTheOneThatWasThere(t *testing.T) {
	w := newWorld(t)
	r := w.newRoute()
	production := w.joinWith("a", r.addr, store)
	w.settle(production)
	before := production.View().Spec
	r.leadTo("")
	w.startEtcd()
	staging := w.joinWith("s", w.addr(), storeOn("primary", "s"))
	r.leadTo(w.addr())
	eventually(t, "the newcomer fails", func() bool { return len(staging.Failed()) > 0 })
	if err := <-staging.Failed(); !errors.Is(err, ErrOtherCluster) || inService(staging) != "s" || len(production.View().Spec.Differences(before)) > 0 {
		t.Errorf("got %v; the newcomer has %q, and the other %q", err, inService(staging), inService(production))
	}
}

func TestRecordsOfTheLastReleaseOpenWhole(t *testing.T) {
	w := newWorld(t)
	for key, value := range map[string]string{
		"spec": `{"format":1,"value":{"routing":{"by":"modulo","buckets":1},"tables":[{"name":"trips","relation":"trips"}],"shards":[{"acks":"primary","origin_limit":7,"members":[` +
			`{"name":"s0m0","url":"postgres://u@a/app","fill_url":"postgres://u@a/app"},{"name":"s0m1","url":"postgres://u@b/app","fill_url":"postgres://u@b/app"}]}]}}`,
		"loaded/a":                          `{"format":1,"value":"b8ded6818a19af157496d5ed56a59e3cee890889258a5f12f411b4718b6e75c2"}`,
		"nodes/a":                           `{"format":1,"value":{"id":"a","addr":"127.0.0.1:7400","http":"127.0.0.1:7500","peer":"127.0.0.1:7600","state":"active","seat":3,"warm":"1"}}`,
		"marks/bypass/table/trips":          `{"format":1,"value":true}`,
		"marks/out/0/s0m1/762ea1620f30c838": `{"format":1,"value":true}`,
		"former/shard/0":                    `{"format":1,"value":[{"shard":0,"servers":["a:5432","b:5432"],"locks":2}]}`,
	} {
		_, err := w.client.Put(t.Context(), "/freshet/"+key, value)
		must(t, err)
	}
	// The node's file is the one that it had, so it must not be taken for edited.
	a := w.join("a")
	if v := a.View(); limit(a) != 7 || inService(a) != "s0m0" || !v.Bypass.Covers("trips", 0) || v.Map.Nodes[0].Seat != 3 {
		t.Errorf("got %+v", v)
	}
}

func TestAnInspectionNamesAWrongAuthorityAndEachDifference(t *testing.T) {
	files := tlstest.New(t)
	w := newWorld(t, func(cfg *embed.Config) {
		cfg.ListenClientUrls[0].Scheme = "https"
		cfg.ClientTLSInfo.CertFile, cfg.ClientTLSInfo.KeyFile = files.Cert, files.Key
	})
	etcd := func(ca string) string {
		return fmt.Sprintf("etcd: {endpoints: ['https://%s'], tls: {ca: %q}}", w.addr(), ca)
	}
	w.joinWith("a", "", store+etcd(files.Cert))
	if _, err := Inspect(t.Context(), w.config("a", "", store+etcd(tlstest.New(t).Cert))); err == nil || !strings.Contains(err.Error(), "etcd.tls.ca") {
		t.Errorf("got %v", err)
	}
	if got, err := Inspect(t.Context(), w.config("b", "", limited(5)+etcd(files.Cert))); err != nil || len(got.Differences) != 1 || got.Differences[0].File != "5" {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestTheNamesOfPastNodesDoNotFillEtcd(t *testing.T) {
	w := newWorld(t)
	for i := range rememberedNames + 50 {
		_, err := w.client.Put(t.Context(), fmt.Sprint("/freshet/loaded/gone", i), string(put("", "digest").value))
		must(t, err)
	}
	w.join("a")
	eventually(t, "the oldest are forgotten", func() bool {
		reply, err := w.client.Get(t.Context(), "/freshet/loaded/", clientv3.WithPrefix())
		return err == nil && reply.Count <= rememberedNames && w.has("files/a")
	})
}
