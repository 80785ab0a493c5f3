package pgmodel

import (
	"slices"

	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/origin"
)

// Patroni is what a shard's failover manager keeps in etcd.
type Patroni struct {
	// writes has the leader key's values in turn, and an empty one for each change of the settings.
	writes []string
	// pausedThrough counts the writes that had been made when it was last paused.
	pausedThrough int
	paused        bool
	leader        string
	// promoting have held the key, and may be promoted whenever they get round to it.
	promoting []*Member
	// unrecorded have taken the key, and have not written of a promotion since.
	unrecorded []string
}

// Take gives a member the leader key.
func (p *Patroni) Take(m *Member) {
	if len(p.writes) > 0 { // the first holder made the database
		p.unrecorded = append(p.unrecorded, m.Name)
	}
	p.writes, p.leader = append(p.writes, m.Name), m.Name
	if !m.primary && !slices.Contains(p.promoting, m) {
		p.promoting = append(p.promoting, m)
	}
}

// Expire removes the leader key.
func (p *Patroni) Expire() { p.leader = "" }

// Pause lets the operator promote, or with false ends that.
func (p *Patroni) Pause(paused bool) {
	if p.writes = append(p.writes, ""); p.paused || paused {
		p.pausedThrough = len(p.writes)
	}
	p.paused = paused
}

// promotes comes before each promotion.
func (p *Patroni) promotes(m *Member) {
	if !p.paused && !slices.Contains(p.promoting, m) {
		p.Take(m)
	}
	p.promoting = slices.DeleteFunc(p.promoting, func(other *Member) bool { return other == m })
	if p.leader == m.Name {
		p.unrecorded = slices.DeleteFunc(p.unrecorded, func(name string) bool { return name == m.Name })
	}
}

// Read answers as a patroni.Reader would that has reported so many writes, and counts those that it reports.
func (p *Patroni) Read(reported *int) origin.Leadership {
	if p.leader == "" {
		return origin.Leadership{}
	}
	reading := origin.Leadership{Revision: origin.LeaderRevision{Leader: int64(len(p.writes))}, Leader: p.leader,
		Doubtful: *reported == 0 || p.paused || p.pausedThrough > *reported}
	if *reported > 0 {
		reading.Takers = slices.DeleteFunc(slices.Clone(p.writes[*reported:]), func(name string) bool { return name == "" })
	} else if !flaw.On(flaw.LookBack) {
		reading.Takers = slices.Clone(p.unrecorded)
	}
	*reported = len(p.writes)
	return reading
}
