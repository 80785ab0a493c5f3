package probe

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// Each share has an advisory lock, whose two keys pg_locks shows as classid and objid. The first spells FRSH.
// A keeper tries for the other's share with every regular probe, so these are prepared, and have no parameter to plan for.
const prepareLocksSQL = `
PREPARE freshet_lock_0 AS SELECT pg_try_advisory_lock(1179800392, 2); PREPARE freshet_unlock_0 AS SELECT pg_advisory_unlock(1179800392, 2);
PREPARE freshet_lock_1 AS SELECT pg_try_advisory_lock(1179800392, 3); PREPARE freshet_unlock_1 AS SELECT pg_advisory_unlock(1179800392, 3);`

// Any role can take any advisory lock, but only one with REPLICATION can be a WAL sender, as a prober is. So while no WAL sender
// has a share's lock, a prober may have the share by a bid: a lock whose second key nobody can guess, and so take first.
//
//  1. It makes its bid, and then looks for other WAL senders' bids. Of two that do so at once, one at least sees the other.
//  2. A prober that gets the share's lock looks for no bid, but spends nothing for longer than bidTerm.
//  3. The bidder looks again with each probe. If it has not for bidTerm, that one may have come and gone, and the share counts as new.
const (
	bidKey = 1179800390 // and the next, by share

	// rivalSQL takes the second key of the share's lock, the first of its bids, and the database. The others take it, and a bid's keys.
	rivalSQL = `EXISTS (SELECT FROM pg_locks WHERE locktype = 'advisory' AND objsubid = 2 AND granted AND (classid = 1179800392 AND objid = %d OR classid = %d)
  AND database = %d AND pid <> pg_backend_pid() AND pid = ANY (ARRAY(SELECT pid FROM pg_stat_get_wal_senders())))`
	bidSQL      = "SELECT CASE WHEN %[1]s THEN false WHEN NOT pg_try_advisory_lock(%[2]s) THEN false WHEN %[1]s THEN NOT pg_advisory_unlock(%[2]s) ELSE true END;"
	renewSQL    = "SELECT CASE WHEN %[1]s THEN NOT pg_advisory_unlock(%[2]s) ELSE true END;"
	withdrawSQL = "SELECT pg_advisory_unlock(%[2]s);"

	// bidTerm must not exceed the guard's Handover.
	bidTerm = 400 * time.Millisecond
	// bidInterval spaces out the tries for a bid. The other keeper usually has the lock, and a try reads all the server's locks.
	bidInterval = 2 * time.Second
)

// shareLock is a connection's hold on one share.
type shareLock struct {
	// No lock is taken while it is held, because advisory locks stack.
	locked, bidding bool
	// bid is the second key of the bid, which was last asked for at triedAt, and last with success at wonAt.
	bid            int32
	triedAt, wonAt time.Time
	// broken says that another may have had the share since the last sample.
	broken bool
	// awaited has what to do with each row of the probe under way.
	awaited []func(worked bool)
}

// mayBid allows every try soon after a bid, since a keeper needs the share on several members at once.
func (l *shareLock) mayBid(now time.Time) bool {
	if l.triedAt.IsZero() {
		l.triedAt = now
	}
	return now.Sub(l.triedAt) >= bidInterval || now.Sub(l.wonAt) < 2*bidInterval
}

// statements returns those that bring the hold closer to what is wanted. Each gives one row.
func (l *shareLock) statements(database wal.Database, share int, wanted bool) (sql string) {
	l.awaited = l.awaited[:0]
	ask := func(statement string, then func(worked bool)) {
		sql, l.awaited = sql+statement, append(l.awaited, then)
	}
	ofBid := func(format string) string {
		return fmt.Sprintf(format, fmt.Sprintf(rivalSQL, 2+share, bidKey+share, database), fmt.Sprint(bidKey+share, ", ", l.bid))
	}
	if l.locked && !wanted {
		ask("EXECUTE freshet_unlock_"+strconv.Itoa(share)+";", func(bool) { l.locked = false })
	}
	if l.locked || !wanted {
		if l.bidding {
			ask(ofBid(withdrawSQL), func(bool) { l.bidding = false })
		}
		return sql
	}
	ask("EXECUTE freshet_lock_"+strconv.Itoa(share)+";", func(worked bool) { l.locked = worked })
	now := time.Now()
	takeBid := func(worked bool) {
		l.broken = l.broken || l.bidding && (!worked || time.Since(l.wonAt) > bidTerm)
		if l.bidding, l.triedAt = worked, now; worked && !l.locked {
			l.wonAt = now
		}
	}
	if l.bidding {
		ask(ofBid(renewSQL), takeBid)
	} else if l.mayBid(now) {
		l.bid = rand.Int32()
		ask(ofBid(bidSQL), takeBid)
	}
	return sql
}

// lockSQL has the statements for the shares whose hold is to change, or to be confirmed.
func (s *connection) lockSQL(wanted origin.Locks) (sql string) {
	for share := range s.shares {
		sql += s.shares[share].statements(s.database, share, wanted[share])
	}
	return sql
}

// takeLocks reads the rows of lockSQL.
func (s *connection) takeLocks(r *reply) {
	for share := range s.shares {
		for _, then := range s.shares[share].awaited {
			then(r.row(1)[0] == "t")
		}
		s.locked[share] = s.shares[share].locked || s.shares[share].bidding
	}
}

// unbroken returns those of the shares that were held at the last sample which nobody else can have had since.
func (s *connection) unbroken(held origin.Locks) origin.Locks {
	for share := range s.shares {
		held[share], s.shares[share].broken = held[share] && !s.shares[share].broken, false
	}
	return held
}
