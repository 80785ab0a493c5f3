package probe

import (
	"context"
	"fmt"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
)

// These are the first keys of the locks of a keeper that has a record of the shard, and of one that relies on it.
const watchKey, claimKey = 1179800400, 1179800401

// Claim is how keepers that share no etcd find each other. Each holds one of two shared advisory locks, whose second key
// stands for the home of its records. It takes the lock before it looks, so of two that rely on their records, the later sees the earlier.
type Claim struct {
	session *connection
	home    placement.HomeID
	key     int32
	held    []notice
	found   origin.Company
}

func homeKey(home placement.HomeID) int32 { return int32(xxhash.Sum64String(string(home)) >> 33) }

// Exchange follows a probe that worked. Homes ends with the keeper's own, and those before it are no company. It sends
// nothing once the session relies on its record unopposed. An error releases the budget locks, as a probe's does.
func (c *Claim) Exchange(ctx context.Context, p *Prober, homes []placement.HomeID, relies bool) (origin.Company, error) {
	next := Claim{session: p.session, home: homes[len(homes)-1], key: watchKey}
	if relies {
		next.key = claimKey
	}
	posted := c.session == next.session && c.home == next.home && c.key == next.key
	if posted && relies && c.found != origin.Claimed {
		return origin.Alone, nil
	}
	if c.session == next.session {
		next.held = c.held
	}
	var sql string
	if !posted {
		held := []notice{newNotice(next.key, homeKey(next.home))}
		sql, next.held = replaceSQL(next.held, held), held
	}
	var own []string
	for _, home := range homes {
		own = append(own, fmt.Sprint(homeKey(home)))
	}
	r, err := p.aside(ctx, sql+fmt.Sprintf("SELECT bool_or(%s), bool_or(%s) %s AND database = %d AND objid::bigint NOT IN (%s)",
		hasKey(claimKey), hasKey(watchKey), fromNotices, p.session.database, strings.Join(own, ", ")))
	if err == nil && !posted {
		err = p.takePosted(r)
	}
	if err != nil {
		return origin.Alone, err
	}
	switch others := r.row(2); {
	case others[0] == "t":
		next.found = origin.Claimed
	case others[1] == "t":
		next.found = origin.Watched
	}
	*c = next
	return c.found, r.err
}
