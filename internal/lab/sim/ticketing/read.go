package ticketing

import (
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/flaw"
	"github.com/freshet/freshet/internal/model/ticket"
)

// sessionToken has tickets for whole shards, and a remainder for each shard that has lost one.
type sessionToken struct {
	parts      []ticket.Part
	remainders [2]remainder
}

// answer has a row, or else reports a loss.
type answer struct {
	row  *pgmodel.Version
	next sessionToken
	// lostTicket says that the loss is not only of a remainder.
	lostTicket bool
	// proved says that the row took a proof newer than the read, and judged that it took a verdict.
	proved, judged bool
}

// try answers a read, or reports that it must wait.
func (n node) try(key *pgmodel.Key, token sessionToken, arrived virtual.Time) (a answer, ok bool) {
	for _, f := range n {
		if f.probes == nil {
			return answer{}, false
		}
	}
	a, worst := n.judge(token, arrived)
	if worst != kept {
		return a, worst == lost
	}
	owner := n.owner(key)
	if owner == nil || owner.horizon == 0 || arrived-owner.horizon > trust {
		return answer{}, false
	}
	a.next.parts = nil
	for _, p := range token.parts {
		f := n[p.Shard]
		if met := f.progress.Meets(&p) || (f != owner && f.progress.KnowsMoves(&p)); !met {
			if f.horizon < f.proofSince(&p, arrived) {
				return answer{}, false
			}
			a.proved = true
		}
		a.judged = a.judged || p.Run != f.latest().Run
		if next, stays := f.progress.Next(p); stays {
			a.next.parts = ticket.Add(a.next.parts, next)
		}
	}
	a.row = owner.applied().Row(key)
	return a, true
}

// judge returns the token without what is lost, and the worst of its parts' fates. One alarm reports all that is lost.
func (n node) judge(token sessionToken, arrived virtual.Time) (a answer, worst fate) {
	a.next.remainders = token.remainders
	note := func(f *follower, found fate) {
		worst = max(worst, found)
		if log := f.latest().Log; found == lost && !flaw.On(flaw.NoRemainder) {
			a.next.remainders[f.shard.Number] = remainder{len(log), log[len(log)-1]}
		}
	}
	for shard, f := range n {
		note(f, f.fateOfRemainder(token.remainders[shard], arrived))
	}
	for _, p := range token.parts {
		found := n[p.Shard].fateOf(&p, arrived)
		note(n[p.Shard], found)
		if found == kept {
			a.next.parts = append(a.next.parts, p)
		}
		a.lostTicket = a.lostTicket || found == lost
	}
	return a, worst
}

// owner returns the follower of the shard with the last claim to a key, unless that claim is a release.
func (n node) owner(key *pgmodel.Key) *follower {
	last := n[0]
	for _, f := range n {
		if f.applied().Claim(key).Epoch > last.applied().Claim(key).Epoch {
			last = f
		}
	}
	if !last.applied().Claim(key).Owned {
		return nil
	}
	return last
}
