package cluster

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// spaceCheckEvery is long, because each check is a round of etcd's consensus.
const spaceCheckEvery = 5 * time.Second

// SpaceRemedy makes a full etcd take writes again.
const SpaceRemedy = "run etcdctl compact with its present revision, then etcdctl defrag --cluster and etcdctl alarm disarm, " +
	"and if it fills again, raise its --quota-backend-bytes or set --auto-compaction-retention"

var errFull = errors.New("etcd is out of space, and takes no writes; " + SpaceRemedy)

// isFull reports whether etcd says that it is out of space. It then answers reads and renewals as usual, so upkeep need not notice.
func isFull(ctx context.Context, client *clientv3.Client) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := client.AlarmList(ctx)
	return err == nil && slices.ContainsFunc(reply.Alarms, func(alarm *pb.AlarmMember) bool { return alarm.GetAlarm() == pb.AlarmType_NOSPACE }), err
}

// watchSpace keeps EtcdFull true, and logs when the alarm begins and ends.
func (a *agent) watchSpace(ctx context.Context) {
	for logged := false; sleep(ctx, spaceCheckEvery); {
		full, err := isFull(ctx, a.client.Load())
		if a.full.Store(full); err != nil || full == logged {
			continue
		}
		if logged = full; full {
			a.log.Warn(errFull.Error())
		} else {
			a.log.Info("etcd has space again")
		}
	}
}

// EtcdFull reports whether etcd was out of space a few seconds ago.
func (c *Cluster) EtcdFull() bool { return c.agent != nil && c.agent.full.Load() }
