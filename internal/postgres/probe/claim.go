package probe

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/placement"
)

// These are the first keys of the locks of a keeper that has a record of the shard, and of one that relies on it.
const watchKey, claimKey = 1179800400, 1179800401

// Claim is how keepers that share no etcd find each other. Each holds one of two shared advisory locks, whose second key
// stands for the home of its records. It takes the lock before it looks, so of two that rely on their records, the later sees the earlier.
// A home slot tells of keepers whose sessions have ended.
type Claim struct {
	session *connection
	home    placement.HomeID
	key     int32
	held    []notice
	company origin.Company
	slots   homeSlots
}

// Stand is which record a keeper goes by.
type Stand struct {
	// Homes ends with the keeper's own. Those before it are no company.
	Homes []placement.HomeID
	// Renamed are the homes that its records had before etcd may have been copied. Their keepers are company.
	Renamed []placement.HomeID
	// Lone says that the node has no etcd.
	Lone bool
	// Relies says that the record is believed.
	Relies bool
	// SpeaksForMembers says that it may be read in place of a member's answer. Otherwise a home slot is made only in another's place.
	SpeaksForMembers bool
	// LeaveSlot is origin.Question.LeaveHomeSlot.
	LeaveSlot bool
}

func (s Stand) home() placement.HomeID { return s.Homes[len(s.Homes)-1] }

func (s Stand) key() int32 {
	if s.Relies {
		return claimKey
	}
	return watchKey
}

func homeKey(home placement.HomeID) int32 { return int32(xxhash.Sum64String(string(home)) >> 33) }

// Exchange follows a probe that worked, and sets what the interlock shows of other homes. Once the session relies on its
// record unopposed, it only looks at the slots now and then. An error releases the budget locks, as a probe's does.
func (c *Claim) Exchange(ctx context.Context, p *Prober, stand Stand, shown *origin.Interlock) error {
	if c.session != p.session {
		*c = Claim{session: p.session}
	}
	lastSeen, hadLooked := c.slots.names, !c.slots.lookedAt.IsZero()
	if err := c.look(ctx, p, stand); err != nil {
		return err
	}
	// The keeper has decided on what it was last shown, and another home's slot may have come since.
	asDecided := hadLooked && slices.Equal(c.slots.names, lastSeen)
	opposed := c.company == origin.Claimed || (c.company == origin.Watched && !stand.Relies)
	rested := time.Since(c.slots.failedAt) >= homeSlotInterval
	wanted := stand.LeaveSlot && asDecided && !c.hasOwnSlot(stand)
	if wanted && !opposed && rested {
		if err := c.leaveSlot(ctx, p, stand); err != nil {
			return err
		}
	}
	shown.Company, shown.HomeSlot = c.company, c.session.judgeHomeSlots(c.slots.names, stand)
	if shown.HomeSlot == origin.OwnSlot {
		c.slots.failure = nil
	} else if c.slots.failure != nil {
		shown.HomeSlotProblem = c.slots.failure.Error()
	}
	return nil
}

func (c *Claim) hasOwnSlot(stand Stand) bool {
	return c.session.judgeHomeSlots(c.slots.names, stand) == origin.OwnSlot
}

// leaveSlot looks again afterwards. So of a keeper that leaves its slot and one that takes its lock, at least one sees the other.
func (c *Claim) leaveSlot(ctx context.Context, p *Prober, stand Stand) error {
	c.slots.failure = c.session.replaceHomeSlots(ctx, c.slots.names, stand)
	if c.session.conn.IsClosed() {
		p.Close()
		return c.slots.failure
	}
	if c.slots.failure != nil {
		c.slots.failedAt = time.Now()
	}
	return c.look(ctx, p, stand)
}

// look takes the stand's lock, and then reads the other homes' locks and the slots, as far as they may have changed.
func (c *Claim) look(ctx context.Context, p *Prober, stand Stand) error {
	posts := c.home != stand.home() || c.key != stand.key()
	seeksCompany := posts || !stand.Relies || c.company == origin.Claimed
	if !seeksCompany {
		c.company = origin.Alone
	}
	slotsSettled := c.hasOwnSlot(stand) && time.Since(c.slots.lookedAt) < homeSlotInterval
	if !seeksCompany && slotsSettled {
		return nil
	}
	var sql string
	held := c.held
	if posts {
		held = []notice{newNotice(stand.key(), homeKey(stand.home()))}
		sql = replaceSQL(c.held, held)
	}
	if seeksCompany {
		sql += c.session.companySQL(stand.Homes)
	}
	r, err := p.aside(ctx, sql+c.session.homeSlotsSQL())
	if err == nil && posts {
		err = p.takePosted(r)
	}
	if err != nil {
		return err
	}
	c.home, c.key, c.held = stand.home(), stand.key(), held
	if seeksCompany {
		c.company = companyOf(r.row(2))
	}
	c.slots.names, c.slots.lookedAt = strings.Fields(r.row(1)[0]), time.Now()
	return r.err
}

// companySQL gives one row, for companyOf.
func (s *connection) companySQL(homes []placement.HomeID) string {
	var own []string
	for _, home := range homes {
		own = append(own, fmt.Sprint(homeKey(home)))
	}
	return fmt.Sprintf("SELECT bool_or(%s), bool_or(%s) %s AND database = %d AND objid::bigint NOT IN (%s);",
		hasKey(claimKey), hasKey(watchKey), fromNotices, s.database, strings.Join(own, ", "))
}

func companyOf(row []string) origin.Company {
	switch {
	case row[0] == "t":
		return origin.Claimed
	case row[1] == "t":
		return origin.Watched
	}
	return origin.Alone
}
