package patroni

import (
	"context"
	"fmt"
	"sync"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/postgres"
)

// server is what a member says of itself. All but err is zero if it does not answer.
type server struct {
	err      error
	system   wal.SystemID
	timeline wal.Timeline
	primary  bool
	// started tells one server with two addresses from two servers.
	started string
	// scope is cluster_name, which Patroni sets.
	scope       string
	synchronous []string
	// slot is primary_slot_name, which Patroni derives from the member's name unless use_slots is off.
	slot string
	// tight says that the server is a primary, and that no write could pass the interlock on a copy of it.
	tight bool
}

const serverSQL = `SELECT pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time()), current_setting('cluster_name'),
  current_setting('synchronous_standby_names'), current_setting('primary_slot_name')`

func examineAll(ctx context.Context, node *config.Node, members []config.Member) []server {
	servers, spec := make([]server, len(members)), config.Spec{Shards: []config.Shard{{Members: members}}}
	var asking sync.WaitGroup
	for i := range members {
		asking.Go(func() {
			servers[i] = examine(ctx, postgres.Target{Spec: spec, Member: i, Node: node.Name, Logins: node.Logins})
		})
	}
	asking.Wait()
	return servers
}

func examine(ctx context.Context, target postgres.Target) server {
	spare := target.SpareSender()
	if err := spare.Acquire(ctx, 1); err != nil {
		return server{err: err}
	}
	defer spare.Release(1)
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Discovery, Replication: true})
	if err != nil {
		return server{err: err}
	}
	defer postgres.Close(conn)
	identity, err := postgres.Query(ctx, conn, "IDENTIFY_SYSTEM")
	if err != nil {
		return server{err: err}
	}
	rows, err := postgres.Query(ctx, conn, serverSQL)
	if err != nil {
		return server{err: err}
	}
	row := rows[0]
	s := server{primary: row[0] == "f", started: row[1], scope: row[2], slot: row[4]}
	s.synchronous, _ = postgres.ParseSyncStandbys(row[3])
	if _, err := fmt.Sscan(identity[0][0]+" "+identity[0][1], &s.system, &s.timeline); err != nil {
		return server{err: err}
	}
	if s.primary {
		leaky, err := postgres.Query(ctx, conn, "SELECT freshet.leaky()") // it fails before the set-up
		s.tight = err == nil && leaky[0][0] == "f"
	}
	return s
}
