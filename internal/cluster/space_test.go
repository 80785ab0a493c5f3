package cluster

import (
	"errors"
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
