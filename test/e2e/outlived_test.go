package e2e

import (
	"encoding/json"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/lab/sandbox/pgtest"
	"github.com/freshet/freshet/internal/lab/sandbox/relay"
	"github.com/freshet/freshet/internal/protocol"
)

// awaitSuccessors waits until the only record in etcd has so many.
func (c *tier) awaitSuccessors(count int) {
	c.Helper()
	etcd := c.etcdClient()
	eventually(c.T, func() error {
		reply, err := etcd.Get(c.Context(), config.DefaultEtcdPrefix+"/primaries/0", clientv3.WithPrefix())
		if err != nil || len(reply.Kvs) != 1 {
			return complain(false, "etcd answers %v, %v", reply, err)
		}
		var record struct{ Value protocol.Record }
		check(c.T, json.Unmarshal(reply.Kvs[0].Value, &record))
		return complain(len(record.Value.Successors) == count, "etcd has %s", reply.Kvs[0].Value)
	})
}

func TestAReplicaThatWasSplitOffUnseenDoesNotReplaceARestartingPrimary(t *testing.T) {
	variants(t, map[string]bool{"same nodes": false, "new nodes": true}, func(t *testing.T, restart bool) {
		c := prepare(t, async)
		s := c.shards[0]
		primary, side, dark := s.Primary(), s.Members[1], new(relay.Valve)
		s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{"n0": dark, "n1": dark})
		c.start(2)
		c.warm("trips:1")
		c.awaitSealed()
		c.awaitSuccessors(2)

		heal := dark.Shut()
		c.promoteInVain(side)
		s.setRev(1, 1)
		c.awaitSuccessors(1)
		c.awaitTripwire()
		primary.Kill()
		heal()
		if restart {
			c.restartNodes()
		}
		c.awaitProbed(side)
		c.refuses(c.client.GetStrict, "trips:1", bound)
		c.takesNoWrite(side.DSN)

		check(t, primary.Start(t.Context()))
		c.follows("trips:1", tripRow(1, 1))
	})
}

// A file server dates the timeline's history file by its own clock.
func TestAFailoverIsAdmittedThoughItsDiskHasAnotherClock(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.sealed(2)
	promoted := s.Members[1]
	s.set(promoted, "recovery_end_command", "touch -t 200001010000 pg_wal/*.history")
	s.setRev(1, 1)
	c.reads(c.client.GetStrict, "trips:1", tripRow(1, 1))
	s.Members[2].Kill()
	s.Primary().Kill()
	c.promoteAndWrite(promoted, 2)
}

func TestAFailoverOutOfSightIsAdmittedThoughTheOldPrimaryWentOnIfAReplicaFollowedAtOnce(t *testing.T) {
	t.Parallel()
	c := prepare(t, async)
	s := c.shards[0]
	zombie, promoted, follower, dark := s.Primary(), s.Members[1], s.Members[2], new(relay.Valve)
	s.listed[1].url = c.divert(s.listed[1].url, map[string]*relay.Valve{"n0": dark, "n1": dark})
	c.sealed(2)
	s.set(follower, "primary_slot_name", "")
	s.set(follower, "primary_conninfo", promoted.DSN+"&application_name="+follower.Name)
	s.await(promoted, "SELECT EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming' AND application_name = '"+follower.Name+"')")
	c.awaitSuccessors(2)

	heal := dark.Shut()
	pgtest.Exec(t, promoted, "SELECT pg_promote()")
	s.await(follower, "SELECT EXISTS (SELECT FROM pg_stat_wal_receiver WHERE received_tli = 2)")
	for began := time.Now(); time.Since(began) < 3*bound; {
		s.exec("UPDATE trips SET rev = rev + 1 WHERE id = 2; SELECT pg_sleep(0.1)")
	}
	zombie.Kill()
	heal()
	c.writeOnceAdmitted(promoted.DSN, 2)
}
