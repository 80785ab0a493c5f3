package cluster

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/model/clock"
)

func TestAFrozenServerOfEtcdFailsNoReadAndIsAvoidedUntilItAnswers(t *testing.T) {
	w := newWorld(t)
	routes := []*route{w.newRoute(), w.newRoute(), w.newRoute()}
	text := store + fmt.Sprintf("etcd: {endpoints: ['http://%s', 'http://%s', 'http://%s']}\n", routes[0].addr, routes[1].addr, routes[2].addr)
	reader, writer := w.joinWith("a", "", text), w.join("b")
	// The watch is on one of them.
	for _, frozen := range routes {
		frozen.delay.Store(int64(2 * requestTimeout))
		eventually(t, "it is avoided", func() bool {
			want := name(t, writer, 0, 0)
			view, err := confirmed(reader)
			if must(t, err); !reflect.DeepEqual(view.Records[0], want) {
				t.Fatalf("read %+v after %+v was written", view.Records[0], want)
			}
			return !slices.Contains(reader.agent.client.Load().Endpoints(), "http://"+frozen.addr)
		})
		frozen.delay.Store(0)
		eventually(t, "it is used again", func() bool { return len(reader.agent.client.Load().Endpoints()) == len(routes) })
	}
}

func TestARenewalLeavesAFrozenServerOfEtcdWithoutFailing(t *testing.T) {
	w := newWorld(t)
	routes := []*route{w.newRoute(), w.newRoute(), w.newRoute()}
	text := store + fmt.Sprintf("etcd: {endpoints: ['http://%s', 'http://%s', 'http://%s']}\n", routes[0].addr, routes[1].addr, routes[2].addr)
	a := w.joinWith("a", "", text).agent
	// The renewals' stream is on one of them, and nothing reads the record.
	for _, frozen := range routes {
		frozen.delay.Store(int64(2 * requestTimeout))
		since := int64(clock.Now())
		eventually(t, "the node knows that it is still a member", func() bool {
			if !a.connected.Load() {
				t.Fatal("a renewal has failed")
			}
			return a.confirmed.Load() > since
		})
		frozen.delay.Store(0)
		frozen.leadTo(w.addr()) // which drops what is still held up
		eventually(t, "all are used", func() bool { return len(a.client.Load().Endpoints()) == len(routes) })
	}
}
