package patroni

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/wal"
	"github.com/freshet/freshet/internal/protocol"
)

// comparison is how Patroni's answer differs from a shard's list, with what the servers say.
type comparison struct {
	shard  config.Shard
	record protocol.Record
	leader string
	// newcomers are not in the list under that name and address. omitted indexes the members that Patroni has dropped.
	newcomers []config.Member
	omitted   []int
	// known has the answers of the shard's members, and arriving those of the newcomers.
	known, arriving []server
}

// step returns the list after the first change that may be made, or else why one may not. The origin limit
// holds only if members change one at a time.
func (c comparison) step() (_ []config.Member, obstacle error) {
	for i, m := range c.newcomers {
		next, err := c.with(m, c.arriving[i])
		if err == nil {
			return next, nil
		}
		obstacle = cmp.Or(obstacle, fmt.Errorf("member %s is not added yet: %w", m.Name, err))
	}
	for _, i := range c.omitted {
		err := cmp.Or(c.checkGone(i), c.checkSealedAgainst(i), c.checkUnawaited(i), c.checkUnmarked(i))
		if err == nil {
			return slices.Delete(slices.Clone(c.shard.Members), i, i+1), nil
		}
		obstacle = cmp.Or(obstacle, fmt.Errorf("member %s is not removed yet: %w", c.shard.Members[i].Name, err))
	}
	return nil, obstacle
}

func (c comparison) with(m config.Member, s server) ([]config.Member, error) {
	if err := s.checkBelongs(c.shard.Patroni, c.system()); err != nil {
		return nil, err
	}
	next := slices.Clone(c.shard.Members)
	sameAddress := slices.IndexFunc(next, m.SameServer)
	sameName := slices.IndexFunc(next, func(known config.Member) bool { return known.Named(m.Name) && !known.SameServer(m) })
	twin := slices.IndexFunc(c.known, func(known server) bool { return known.started == s.started })
	switch {
	case sameAddress >= 0 && s.isCalled(next[sameAddress].Name) && !s.isCalled(m.Name):
		// Names say whose positions make a quorum, so a stale answer must not change them back.
		return nil, fmt.Errorf("the server at its address uses the replication slot of %s", next[sameAddress].Name)
	case c.posesAsAwaited(m.Name, s, sameAddress):
		return nil, errors.New("synchronous_standby_names has that name, and the server at its address is not that standby")
	case sameAddress >= 0 && sameName >= 0 && m.Name == c.leader && c.leftOnRecord(sameName):
		// The replica whose address it has taken is listed again once it has another.
		next[sameAddress].Name, next[sameName].Name = m.Name, vacatedName(next[sameName])
	case sameAddress >= 0 && sameName >= 0:
		// Members have taken each other's addresses. Both servers stay watched, and the other gets its own name in its turn.
		next[sameAddress].Name, next[sameName].Name = m.Name, next[sameAddress].Name
	case sameAddress >= 0:
		next[sameAddress].Name = m.Name
	case twin >= 0 && twin != sameName:
		return nil, fmt.Errorf("it is the same server as %s", next[twin].Name)
	case m.Name != c.leader && !c.follows(s):
		return nil, errors.New("it is neither Patroni's leader nor a standby on the shard's timeline")
	case sameName >= 0:
		if err := c.checkGone(sameName); err != nil && twin != sameName {
			return nil, fmt.Errorf("at its old address, %w", err)
		}
		if err := c.checkSealedAgainst(sameName); err != nil {
			if m.Name != c.leader || twin == sameName || next[sameName].Out {
				return nil, fmt.Errorf("its old address must stay: %w", err)
			}
			// No address can go until a primary answers, so the leader cannot wait for that. The old one stays watched under another name.
			next[sameName].Name = vacatedName(next[sameName])
			return appended(next, m)
		}
		next[sameName] = m
	default:
		return appended(next, m)
	}
	return next, nil
}

func appended(members []config.Member, m config.Member) ([]config.Member, error) {
	if len(members) >= config.MaxMembers {
		return nil, fmt.Errorf("a shard may have %d members; remove one", config.MaxMembers)
	}
	return append(members, m), nil
}

// isCalled reports whether a standby uses the slot that Patroni makes for a member of that name.
func (s server) isCalled(name string) bool {
	return !s.primary && s.slot == slotOf(name)
}

// slotOf is Patroni's slot_name_from_member_name.
func slotOf(name string) string {
	var slot strings.Builder
	for _, r := range strings.ToLower(name) {
		switch {
		case strings.ContainsRune("-._", r):
			slot.WriteByte('_')
		case 'a' <= r && r <= 'z', '0' <= r && r <= '9':
			slot.WriteRune(r)
		default:
			fmt.Fprintf(&slot, "u%04d", r)
		}
	}
	return fmt.Sprintf("%.63s", slot.String())
}

// posesAsAwaited reports whether a server, which is the listed member or else -1, would get the name of a synchronous
// standby that it shows itself not to be. Keepers would count its answers for those of the real one, which could then be removed.
func (c comparison) posesAsAwaited(name string, s server, listed int) bool {
	awaits := func(primary server, name string) bool {
		return slices.ContainsFunc(primary.synchronous, config.Member{Name: name}.Named)
	}
	if s.primary {
		return listed >= 0 && awaits(s, name) && !awaits(s, c.shard.Members[listed].Name)
	}
	primary, leads := c.primary()
	mayBeAwaited := c.shard.Acks == config.AcksQuorum && (!leads || awaits(primary, name))
	return mayBeAwaited && s.slot != "" && !s.isCalled(name)
}

// system is the shard's database system, or zero if nothing shows it.
func (c comparison) system() wal.SystemID {
	system := c.record.History.System
	for _, s := range c.known {
		system = cmp.Or(system, s.system)
	}
	return system
}

// follows reports whether a server is a standby that knows of no promotion which the shard does not.
func (c comparison) follows(s server) bool {
	newest := c.record.History.Timeline
	for _, known := range c.known {
		newest = max(newest, known.timeline)
	}
	return !s.primary && s.timeline <= newest
}

func (c comparison) checkGone(i int) error {
	if s := c.known[i]; s.err == nil && s.system.SameServers(c.system()) {
		return errors.New("its server still answers, though Patroni does not list it; stop the server, or start its Patroni")
	}
	return nil
}

// primary is the answer of the member that the record names, if that is a primary on the record's timeline.
func (c comparison) primary() (server, bool) {
	for i, s := range c.known {
		if c.shard.Members[i].Server() == c.record.Server {
			return s, s.primary && s.timeline == c.record.History.Timeline
		}
	}
	return server{}, false
}

// checkSealedAgainst fails unless a member could take no write if it were promoted once nobody watches it.
func (c comparison) checkSealedAgainst(i int) error {
	r, m := c.record, c.shard.Members[i]
	primary, leads := c.primary()
	switch {
	case r.Doubted, r.Ordered, len(r.Rivals) > 0:
		return errors.New("the shard's primary is in doubt")
	case r.Seal == 0:
		return errors.New("the shard is not sealed; run the set-up")
	case !leads:
		return errors.New("the primary on record does not answer as one")
	case slices.Contains(r.Unsealed, m.Server()) && !m.Out:
		return errors.New("it has not been seen with the present set-up; if it is gone for good, run freshet member out")
	case !primary.tight:
		return errors.New("the primary has a prepared transaction, or has taken no write since it was upgraded or restored")
	}
	return nil
}

// checkUnmarked keeps a marked member, which may only be restarting, unless the mark is what lets it go, or its place is needed.
func (c comparison) checkUnmarked(i int) error {
	if m := c.shard.Members[i]; m.Out && !slices.Contains(c.record.Unsealed, m.Server()) && len(c.shard.Members) < config.MaxMembers {
		return errors.New("that would end its mark; if it is gone for good, run freshet member in")
	}
	return nil
}

// checkUnawaited fails if commits may wait for a member, or a quorum or a failover needs it.
func (c comparison) checkUnawaited(i int) error {
	primary, _ := c.primary()
	staying := 0
	for j, m := range c.shard.Members {
		if j != i && !m.Out {
			staying++
		}
	}
	switch {
	case slices.ContainsFunc(primary.synchronous, c.shard.Members[i].Named), slices.Contains(primary.synchronous, "*"):
		return errors.New("synchronous_standby_names has it")
	case c.shard.Acks == config.AcksQuorum && staying < 2:
		return errors.New("acks: quorum needs 2 members; add a replica")
	case staying < 2:
		return errors.New("it is the only replica, and may return to be promoted; add another, or list the primary under members")
	}
	return nil
}
