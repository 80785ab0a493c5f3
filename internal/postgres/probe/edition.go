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
	held    []notice
	session *connection
}

// AnotherCluster is the count of changes that stands for another cluster in the same database.
const AnotherCluster protocol.Count = math.MaxInt64

// clusterKey is the first key of the lock that names the cluster. It follows that of the budget locks.
const clusterKey = 1179800393

// noticeKeys returns the first keys of the locks for Decisions and for Changes.
func noticeKeys(e protocol.Edition) (decisions, changes int32) {
	decisions = int32(uint32(e.Cluster^e.Cluster>>32) >> 2 << 1)
	return decisions, decisions + 1
}

func noticesOf(e protocol.Edition) []notice {
	decisions, changes := noticeKeys(e)
	return []notice{newNotice(decisions, int32(e.Decisions)), newNotice(changes, int32(e.Changes)), newNotice(clusterKey, decisions)}
}

// Exchange follows a probe that worked. It posts the node's edition if that has changed. If look is set, it
// returns the edition with the highest counts that are posted on the member, and otherwise the node's own.
// An error releases the budget locks, as a probe's does.
func (n *Notices) Exchange(ctx context.Context, p *Prober, own protocol.Edition, look bool) (protocol.Edition, error) {
	var sql string
	if n.session != p.session {
		n.held = nil
	}
	held, posts := n.held, n.session != p.session || n.posted != own
	if posts {
		held = noticesOf(own)
		sql = replaceSQL(n.held, held)
	}
	if decisions, changes := noticeKeys(own); look {
		sql += fmt.Sprintf(`SELECT coalesce(max(objid::bigint) FILTER (WHERE %s), 0), coalesce(max(objid::bigint) FILTER (WHERE %s), 0),
  bool_or(%s AND objid <> %d AND database = %d)
`+fromNotices, hasKey(decisions), hasKey(changes), hasKey(clusterKey), decisions, p.session.database)
	}
	if sql == "" {
		return own, nil
	}
	r, err := p.aside(ctx, sql)
	if err == nil && posts {
		err = p.takePosted(r)
	}
	if err != nil {
		return own, err
	}
	n.posted, n.held, n.session = own, held, p.session
	if look {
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
