package probe

import (
	"cmp"
	"context"
	"fmt"
	"math"

	"github.com/freshet/freshet/internal/protocol"
	"github.com/freshet/freshet/internal/reactor/socket"
)

// Notices is how keepers that are cut off from each other, and from etcd, still tell each other how new
// their records are. Each holds a shared advisory lock for either count of its edition, with the cluster
// as the first key and the count as the second. Nobody asks for more than a shared lock, so none waits.
//
// One more lock names the cluster. Another cluster in the same database may be what became of this one after
// etcd lost its data, and counts as being any number of changes ahead.
type Notices struct {
	// posted is the edition whose locks this connection holds.
	posted  protocol.Edition
	session *connection
}

// AnotherCluster is the count of changes that stands for another cluster in the same database.
const AnotherCluster protocol.Count = math.MaxInt64

// clusterKey is the first key of the lock that names the cluster. It follows that of the budget locks.
const clusterKey = 1179800393

// fromNotices leaves out the locks of all but WAL senders, since any role can take one.
const fromNotices = `FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND mode = 'ShareLock' AND pid IN (SELECT pid FROM pg_stat_get_wal_senders())`

// noticeKeys returns the first keys of the locks for Decisions and for Changes.
func noticeKeys(e protocol.Edition) (decisions, changes int32) {
	decisions = int32(uint32(e.Cluster^e.Cluster>>32) >> 2 << 1)
	return decisions, decisions + 1
}

func noticeSQL(function string, e protocol.Edition) string {
	decisions, changes := noticeKeys(e)
	return fmt.Sprintf("SELECT %[1]s(%[2]d, %[3]d), %[1]s(%[4]d, %[5]d), %[1]s(%[6]d, %[2]d);",
		function, decisions, int32(e.Decisions), changes, int32(e.Changes), clusterKey)
}

// Exchange follows a probe that worked. It posts the node's edition if that has changed. If look is set, it
// returns the edition with the highest counts that are posted on the member, and otherwise the node's own.
// An error releases the budget locks, as a probe's does.
func (n *Notices) Exchange(ctx context.Context, p *Prober, own protocol.Edition, look bool) (protocol.Edition, error) {
	var sql string
	var rows int
	if n.session != p.session || n.posted != own {
		sql, rows = noticeSQL("pg_try_advisory_lock_shared", own), 1
		if n.session == p.session {
			sql, rows = sql+noticeSQL("pg_advisory_unlock_shared", n.posted), 2
		}
	}
	if decisions, changes := noticeKeys(own); look {
		sql += fmt.Sprintf(`SELECT coalesce(max(objid::bigint) FILTER (WHERE classid = %[1]d), 0), coalesce(max(objid::bigint) FILTER (WHERE classid = %[2]d), 0),
  bool_or(classid = %[3]d AND objid <> %[1]d AND database = %[4]d)
`+fromNotices, decisions, changes, clusterKey, p.session.database)
	}
	if sql == "" {
		return own, nil
	}
	r, err := p.aside(ctx, sql)
	if err != nil {
		return own, err
	}
	n.posted, n.session = own, p.session
	if look {
		for range rows {
			r.row(2)
		}
		highest := r.row(3)
		own.Decisions, own.Changes = protocol.Count(r.number(highest[0])), protocol.Count(r.number(highest[1]))
		if highest[2] == "t" {
			own.Changes = AnotherCluster
		}
	}
	return own, r.err
}

// aside runs statements between two probes. An error ends the session.
func (p *Prober) aside(ctx context.Context, sql string) (*reply, error) {
	conn := p.session.conn.Conn()
	stop := context.AfterFunc(ctx, func() { socket.Abort(conn) })
	r, err := p.session.exchange(ctx, []string{sql})
	if intact := stop(); !intact || err != nil {
		p.Close()
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return r, nil
}
