package probe

import (
	"context"
	"fmt"
	"strconv"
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
	key     int
	found   origin.Company
}

func homeKey(home placement.HomeID) string {
	return strconv.FormatUint(xxhash.Sum64String(string(home))>>33, 10)
}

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
	var statements, own []string
	if !posted {
		statements = append(statements, fmt.Sprintf("SELECT pg_try_advisory_lock_shared(%d, %s);", next.key, homeKey(next.home)))
	}
	if !posted && c.session == next.session {
		statements = append(statements, fmt.Sprintf("SELECT pg_advisory_unlock_shared(%d, %s);", c.key, homeKey(c.home)))
	}
	for _, home := range homes {
		own = append(own, homeKey(home))
	}
	look := fmt.Sprintf("SELECT bool_or(classid = %d), bool_or(classid = %d) %s AND database = %d AND objid::bigint NOT IN (%s)",
		claimKey, watchKey, fromNotices, p.session.database, strings.Join(own, ", "))
	r, err := p.aside(ctx, strings.Join(statements, "")+look)
	if err != nil {
		return origin.Alone, err
	}
	for range statements {
		r.row(1)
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
