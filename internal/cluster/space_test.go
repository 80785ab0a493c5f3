package cluster

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func TestAFullEtcdIsReportedUntilItsAlarmEnds(t *testing.T) {
	w := newWorld(t)
	a := w.join("a")
	w.settle(a)
	inspect := func() error {
		found, err := Inspect(t.Context(), w.config("b", w.addr(), store))
		must(t, err)
		return found.Alarm
	}
	_, err := w.etcd.Server.Alarm(t.Context(),
		&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(w.etcd.Server.MemberID()), Alarm: pb.AlarmType_NOSPACE})
	must(t, err)
	eventually(t, "the node knows", a.EtcdFull)
	eventually(t, "an inspection says so", func() bool { return errors.Is(inspect(), errFull) })

	_, err = w.client.AlarmDisarm(t.Context(), new(clientv3.AlarmMember))
	must(t, err)
	eventually(t, "it is over", func() bool { return !a.EtcdFull() })
	must(t, inspect())
}

func TestAFullEtcdIsLoggedOnceAndNotAsSilent(t *testing.T) {
	w := newWorld(t)
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	must(t, err)
	defer log.Close()
	logged := func(text string) int {
		all, err := os.ReadFile(log.Name())
		must(t, err)
		return strings.Count(string(all), text)
	}
	cfg := w.config("a", w.addr(), store)
	a, err := Join(t.Context(), Options{Config: cfg, Logger: slog.New(slog.NewTextHandler(log, nil)), Peers: network{w, cfg}})
	must(t, err)
	defer a.Close()
	w.running.Store(a.self, a)
	b := w.join("b")
	w.settle(a, b)

	_, err = w.etcd.Server.Alarm(t.Context(),
		&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: uint64(w.etcd.Server.MemberID()), Alarm: pb.AlarmType_NOSPACE})
	must(t, err)
	w.silent.Store(b.self, true)
	b.Close()
	eventually(t, "a write is refused", func() bool { return !a.Connected() })
	eventually(t, "the node knows", a.EtcdFull)
	_, err = w.client.AlarmDisarm(t.Context(), new(clientv3.AlarmMember))
	must(t, err)
	eventually(t, "b is removed", func() bool { return !w.has("nodes/b") })
	if logged("space exceeded") > 0 {
		t.Fatal("a refused write is logged as silence")
	}
	eventually(t, "the end is logged", func() bool { return logged("etcd has space again") > 0 })
	if full := logged("out of space"); full != 1 {
		t.Errorf("the alarm is logged %d times", full)
	}
}
