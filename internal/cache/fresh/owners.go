package fresh

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// Doubt is why a bucket is not served although just one shard is heard to own it.
type Doubt string

const (
	wentBack     Doubt = "they have been released since this shard's claim, so it may have been restored"
	rivalUnheard Doubt = "a shard that was last seen to own them has not been heard"
	neverVetted  Doubt = "no owner is remembered, and a shard that may have taken them has not been heard"
	unwatched    Doubt = "this shard has restarted or been restored while no node followed it, and a shard that may have taken them has not been heard"
)

// Recall takes in what other nodes, or this one's earlier runs, have seen of the buckets. It also notices
// that a primary's run has been learned, so it should be called several times a second.
func (k *Knowledge) Recall(seen origin.Owners) {
	l := k.Layout()
	if _, grown := l.Owners.Join(seen); grown || !slices.Equal(l.runs, l.presentRuns()) {
		k.Change(func(l *Layout) {
			l.Owners, _ = l.Owners.Join(seen)
			l.reroute()
		})
	}
}

// presentRuns returns each shard's run, or zero while that is unknown.
func (l *Layout) presentRuns() []origin.Run {
	runs := make([]origin.Run, len(l.Facts))
	for id, facts := range l.Facts {
		if v := l.View(keyspace.Shard(id)); !unheard(facts) && v != nil && v.Booted != 0 {
			runs[id] = origin.Run{Booted: v.Booted, Heritage: facts.Ownership.Heritage}
		}
	}
	return runs
}

// watch works out which shards cannot have been restored, unseen, to before a move. It returns the runs to remember.
// This node follows a shard from run to run, once it has heard all shards or found that one in a run that is vouched for.
func (l *Layout) watch(complete bool) []origin.Watch {
	runs := l.presentRuns()
	watches, watched, before := make([]origin.Watch, len(runs)), make([]bool, len(runs)), make([]origin.Run, len(runs))
	copy(watches, l.Owners.Watches)
	copy(watched, l.watched)
	copy(before, l.runs)
	for id, run := range runs {
		known, was := run != origin.Run{}, watched[id]
		watched[id] = was || complete || l.confirmed[id] > 0 || known && run == watches[id].Run
		// Only a change is recorded, or two nodes that see different runs would take turns for ever.
		if watched[id] && known && run != watches[id].Run && (!was || run != before[id]) {
			watches[id] = origin.Watch{Run: run, Number: watches[id].Number + 1}
		}
	}
	l.runs, l.watched = runs, watched
	return watches
}

// confirmations returns, for each shard, the epoch up to which its claims are confirmed for its primary's present run.
func (l *Layout) confirmations() []keyspace.Epoch {
	epochs := make([]keyspace.Epoch, len(l.Facts))
	for id, facts := range l.Facts {
		if o, v := facts.Ownership, l.View(keyspace.Shard(id)); o != nil && v != nil && v.Booted == o.Confirmed.Booted {
			epochs[id] = o.Confirmed.Epoch
		}
	}
	return epochs
}

// unheard also holds for a shard that is not set up.
func unheard(facts protocol.Facts) bool {
	return facts.Ownership == nil || facts.Ownership.Epoch == 0 && len(facts.Ownership.Claims) == 0
}

// vet takes away the routes that are in doubt, and remembers the present claims.
func (l *Layout) vet(routes []Route) {
	seen := make([]origin.Owner, len(routes))
	copy(seen, l.Owners.Buckets)
	for id, facts := range l.Facts {
		if facts.Ownership == nil {
			continue
		}
		for _, c := range facts.Ownership.Claims {
			tenure := origin.Tenure{Shard: keyspace.Shard(id), Epoch: c.Epoch}
			sighting := origin.Owner{Released: tenure}
			if c.Owned {
				sighting = origin.Owner{Latest: tenure}
			}
			seen[c.Bucket] = seen[c.Bucket].Join(sighting)
		}
	}
	l.Doubted, l.confirmed = map[keyspace.Bucket]Doubt{}, l.confirmations()
	complete := !slices.ContainsFunc(l.Facts, unheard)
	watches := l.watch(complete)
	for b := range routes {
		r := &routes[b]
		if !r.Owned {
			continue
		}
		if doubt := l.doubt(r.Claim, seen[b], complete); doubt != "" {
			r.Owned, l.Doubted[keyspace.Bucket(b)] = false, doubt
		} else {
			seen[b] = seen[b].Join(origin.Owner{Served: origin.Tenure{Shard: r.Shard, Epoch: r.Epoch}})
		}
	}
	l.Owners, _ = l.Owners.Join(origin.Owners{Buckets: seen, Watches: watches})
}

// doubt holds the only claim to own a bucket against what has been seen of it. Complete says that every shard has been heard.
func (l *Layout) doubt(c Claim, seen origin.Owner, complete bool) Doubt {
	confirmed := l.confirmed[c.Shard]
	silent := func(s keyspace.Shard) bool { return int(s) < len(l.Facts) && unheard(l.Facts[s]) }
	switch {
	case len(l.Facts) == 1:
	case seen.Outdates(origin.Tenure{Shard: c.Shard, Epoch: c.Epoch}, !silent(seen.Released.Shard)):
		return wentBack
	case complete:
	case c.Epoch <= confirmed && confirmed > origin.FirstEpoch:
		// An operator has said so. A first set-up cannot know what the other shards own.
	case slices.ContainsFunc(seen.Holders(), silent):
		return rivalUnheard
	case seen.Served.Epoch == 0 && c.Epoch > confirmed:
		return neverVetted
	case !l.watched[c.Shard]:
		return unwatched
	}
	return ""
}

// doubts says which of a shard's buckets are in doubt, and how to end that.
func (l *Layout) doubts(id keyspace.Shard) (problems []string) {
	for _, doubt := range []Doubt{wentBack, rivalUnheard, neverVetted, unwatched} {
		var buckets keyspace.Buckets
		var highest keyspace.Epoch
		for b, why := range l.Doubted {
			if why == doubt && l.Routes[b].Shard == id {
				buckets, highest = append(buckets, b), max(highest, l.Owners.Buckets[b].Highest())
			}
		}
		if slices.Sort(buckets); len(buckets) > 0 {
			problems = append(problems, fmt.Sprintf("buckets %s are not served, since %s; bring every shard back and finish any move, or, "+
				"if this shard has their latest rows, run on its primary: SELECT freshet.seize(%s, %d), freshet.confirm()", buckets, doubt, buckets.SQL(), highest))
		}
	}
	return problems
}
