package cluster

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/protocol"
)

const secondShard = `  - members: ["postgres://u@c/app", "postgres://u@d/app"]` + "\n"

// name does as a keeper would.
func name(t *testing.T, c *Cluster, shard keyspace.Shard, member int) protocol.Record {
	t.Helper()
	was := c.View().Standing(shard)
	next := protocol.Record{Count: was.Record.Count + 1, Server: was.Spec.Members[member].Server()}
	must(t, c.WriteRecord(t.Context(), shard, was, next))
	return next
}

func confirmed(c *Cluster) (view *View, err error) {
	done := make(chan struct{})
	c.Confirm(func(v *View, e error) { view, err = v, e; close(done) })
	<-done
	return view, err
}

func awaitRecord(t *testing.T, c *Cluster, want protocol.Record) {
	t.Helper()
	eventually(t, "a read confirms the record", func() bool {
		view, err := confirmed(c)
		return err == nil && reflect.DeepEqual(view.Records[0], want)
	})
}

// lateWatcher holds each change back until well after a read would have been answered.
type lateWatcher struct{ clientv3.Watcher }

func (w lateWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	late := make(chan clientv3.WatchResponse)
	go func() {
		defer close(late)
		for reply := range w.Watcher.Watch(ctx, key, options...) {
			sleep(ctx, 4*confirmEvery)
			select {
			case late <- reply:
			case <-ctx.Done():
			}
		}
	}()
	return late
}

func TestAReadShowsEveryEarlierRecordAndMarkThoughTheWatchIsLate(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	w.settle(a, b)
	client, err := Dial(b.config.Load().Etcd)
	must(t, err)
	client.Watcher = lateWatcher{client.Watcher}
	_ = b.agent.client.Swap(client).Close()
	changes, before := b.Changes(), b.View()
	for i := range 50 {
		want := name(t, a, 0, i%2)
		view, err := confirmed(b)
		if must(t, err); !reflect.DeepEqual(view.Records[0], want) {
			t.Fatalf("read %+v after %+v was written", view.Records[0], want)
		}
	}
	if editions, views := b.Changes()-changes, b.View().announced-before.announced; editions > 10 || views > 25 {
		t.Errorf("records made %d editions, and the node had to follow a view after %d", editions, views)
	}
	must(t, a.MarkOut(t.Context(), 0, "s0m0", true))
	view, err := confirmed(b)
	if must(t, err); !view.Spec.Shards[0].Members[0].Out {
		t.Error("the read lacks a mark")
	}
}

func TestARecordIsWrittenOnlyOverWhatItWasMadeFrom(t *testing.T) {
	w := newWorld(t)
	a, b := w.join("a"), w.join("b")
	cfg, err := config.Parse("f.yaml", []byte(store))
	must(t, err)
	lone, err := Join(t.Context(), Options{Config: cfg})
	must(t, err)
	for _, pair := range [][2]*Cluster{{a, b}, {lone, lone}} {
		writer, other := pair[0], pair[1]
		for what, change := range map[string]func(){
			"record": func() { name(t, other, 0, 0) },
			"mark":   func() { must(t, other.MarkOut(t.Context(), 0, other.View().Spec.Shards[0].Members[1].Name, true)) },
		} {
			view, err := confirmed(writer)
			must(t, err)
			was := view.Standing(0)
			change()
			next := protocol.Record{Count: was.Record.Count + 1, Server: was.Spec.Members[1].Server()}
			if err := writer.WriteRecord(t.Context(), 0, was, next); !errors.Is(err, ErrRecordChanged) {
				t.Errorf("after a new %s: %v", what, err)
			}
		}
	}
}

func TestAShardDoesNotInheritTheRecordOfARemovedOne(t *testing.T) {
	w := newWorld(t)
	const routing = "routing: {buckets: 16, initial_shards: 1}\n"
	a := w.joinWith("a", w.addr(), routing+store+secondShard)
	first := name(t, a, 0, 0)
	for range 2 {
		name(t, a, 1, 1)
		must(t, reload(a, w.config("a", w.addr(), routing+store)))
		must(t, reload(a, w.config("a", w.addr(), routing+store+secondShard)))
		if got := a.View().Records; !reflect.DeepEqual(got, []protocol.Record{first, {Contested: true}}) {
			t.Fatalf("the records are %+v", got)
		}
	}
}

func TestRecordsAreWrittenBackToAnEmptyEtcd(t *testing.T) {
	w := newWorld(t)
	route := w.newRoute()
	a := w.joinWith("a", route.addr, store)
	name(t, a, 0, 0)
	want := name(t, a, 0, 1)
	route.leadTo("")
	w.stopEtcd()
	w.startEtcd()
	route.leadTo(w.addr())
	awaitRecord(t, a, want)
	awaitRecord(t, w.join("b"), want)
}

func TestAnOlderRecordIsNeverBelieved(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	name(t, a, 0, 0)
	const key = "/freshet/" + primariesDir + "0"
	old, err := w.client.Get(t.Context(), key)
	must(t, err)
	want := name(t, a, 0, 1)
	_, err = w.client.Put(t.Context(), key, string(old.Kvs[0].Value))
	must(t, err)
	eventually(t, "the record is written back", func() bool {
		if got := a.View().Records[0]; !reflect.DeepEqual(got, want) {
			t.Fatalf("believed %+v", got)
		}
		now, err := w.client.Get(t.Context(), key)
		return err == nil && now.Kvs[0].Version == 4
	})
	awaitRecord(t, w.join("b"), want)

	// Somebody who began anew may have written later, whatever the counts say.
	_, err = w.client.Put(t.Context(), key, string(put(key, beginLine(protocol.Record{Count: 1, Server: "a:5432"})).value))
	must(t, err)
	awaitRecord(t, a, want.Doubt())
}

func TestAFormerListStaysWhileAKeeperLingersWithIt(t *testing.T) {
	w := newWorld(t)
	a := w.joinWith("a", w.addr(), file("xy", 1))
	w.settle(a)
	a.Following(a.View())
	must(t, a.MarkOut(t.Context(), 0, "y", true))
	a.Linger(true)
	followed := a.View()
	name(t, a, 0, 0) // which must not keep the node from saying what it follows
	a.Following(followed)
	eventually(t, "the list would have been forgotten", func() (calm bool) {
		a.agent.mu.Lock()
		defer a.agent.mu.Unlock()
		if len(a.View().FormerLists) == 0 {
			t.Fatal("it is forgotten")
		}
		return slices.ContainsFunc(slices.Collect(maps.Values(a.agent.calm)), func(rounds int) bool { return rounds > settleAfter })
	})
	a.Linger(false)
	eventually(t, "it is forgotten", func() bool { return len(a.View().FormerLists) == 0 })
}
