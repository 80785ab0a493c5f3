package fresh

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/protocol"
)

// Doubt is why a bucket is not served although just one shard is heard to own it.
type Doubt string

const (
	wentBack       Doubt = "they have been released since this shard's claim, so it may have been restored"
	rivalUnheard   Doubt = "a shard that was last seen to own them has not been heard"
	neverVetted    Doubt = "no owner is remembered, and a shard that may have taken them has not been heard"
	unwatched      Doubt = "this shard has restarted or been restored while no node followed it, and a shard that may have taken them has not been heard since"
	releaseUnheard Doubt = "no shard has yet been heard to have released them to this one"
)

// Recall takes in what other nodes, or this one's earlier runs, have seen of the buckets. It also notices
// what has been heard of the shards, so it should be called several times a second.
func (k *Knowledge) Recall(seen origin.Owners) {
	l := k.Layout()
	if _, grown := l.Owners.Join(seen); grown || l.hasCorrections() || l.awaitsRelease() || !slices.Equal(l.contacts, l.presentContacts()) {
		k.Change(func(l *Layout) {
			l.Owners, _ = l.Owners.Join(seen)
			l.reroute()
			l.correctRecord()
		})
	}
}

// awaitsRelease reports whether some take has no release, and a shard has yet to say whether it has that.
func (l *Layout) awaitsRelease() bool {
	for _, doubt := range l.Doubted {
		if doubt == releaseUnheard {
			return true
		}
	}
	return l.carriage.awaitsShards()
}

// unheard also holds for a shard that is not set up.
func unheard(facts protocol.Facts) bool {
	return facts.Ownership == nil || facts.Ownership.Epoch == 0 && len(facts.Ownership.Claims) == 0
}

// vet takes away the routes that are in doubt, and remembers the present claims and these runs.
// Rivals has the epochs at which silent shards last claimed buckets that another now does.
func (l *Layout) vet(routes []Route, rivals map[keyspace.Bucket]keyspace.Epoch, watches []origin.Watch) {
	seen := make([]origin.Owner, len(routes))
	copy(seen, l.Owners.Buckets)
	released := l.releasedRows()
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
			if c.Seized {
				sighting.Seized = tenure
			} else if c.LastSeized != 0 {
				sighting.Seized = origin.Tenure{Shard: tenure.Shard, Epoch: c.LastSeized}
			}
			if c.Owned && l.contacts[id].rivalled && l.rivalled(keyspace.Shard(id), c) {
				sighting.Rivalled = tenure
			} else if take := l.belied(c, released); take != 0 {
				sighting.Rivalled = origin.Tenure{Shard: tenure.Shard, Epoch: take}
			}
			seen[c.Bucket] = seen[c.Bucket].Join(sighting)
		}
	}
	l.Doubted = map[keyspace.Bucket]Doubt{}
	complete := !slices.ContainsFunc(l.Facts, unheard)
	for b := range routes {
		r := &routes[b]
		if !r.Owned {
			continue
		}
		doubt := l.doubt(r.Claim, seen[b], rivals[keyspace.Bucket(b)], complete)
		if take, _ := l.Facts[r.Shard].Ownership.Claim(keyspace.Bucket(b)); l.unexplained(take, released, seen[b]) {
			if l.allHeardSince(r.Shard) {
				seen[b].Rivalled = origin.Tenure{Shard: r.Shard, Epoch: r.Epoch}
			} else if doubt == "" {
				doubt = releaseUnheard
			}
		}
		switch doubt {
		case "":
			seen[b] = seen[b].Join(origin.Owner{Served: origin.Tenure{Shard: r.Shard, Epoch: r.Epoch}})
		case unwatched:
			l.Doubted[keyspace.Bucket(b)] = doubt // That is usually brief, so Withholds spares the entries.
		default:
			r.Owned, l.Doubted[keyspace.Bucket(b)] = false, doubt
		}
	}
	l.Owners, _ = l.Owners.Join(origin.Owners{Buckets: seen, Watches: watches})
}

// doubt holds the only claim to own a bucket against what has been seen of it. Complete says that every shard has been heard.
func (l *Layout) doubt(c Claim, seen origin.Owner, rival keyspace.Epoch, complete bool) Doubt {
	confirmed, tenure := l.contacts[c.Shard].confirmed, origin.Tenure{Shard: c.Shard, Epoch: c.Epoch}
	// A first set-up cannot know what the other shards own.
	byOperator := c.Epoch <= confirmed && confirmed > origin.FirstEpoch
	silent := func(s keyspace.Shard) bool { return int(s) < len(l.Facts) && unheard(l.Facts[s]) }
	switch {
	case len(l.Facts) == 1:
	case seen.Outdates(tenure, int(seen.Released.Shard) < len(l.Facts) && !silent(seen.Released.Shard)):
		return wentBack
	case rival != 0 && (c.Epoch <= rival || !byOperator && tenure != seen.Served):
		return rivalUnheard
	case byOperator:
	case !complete && slices.ContainsFunc(seen.Holders(), silent):
		return rivalUnheard
	case !complete && seen.Served.Epoch == 0 && c.Epoch > confirmed:
		return neverVetted
	case !l.contacts[c.Shard].watched:
		return unwatched
	}
	return ""
}

// doubts says which of a shard's buckets are in doubt, and how to end that.
func (l *Layout) doubts(id keyspace.Shard) (problems []string) {
	var first string
	if o := l.Facts[id].Ownership; o != nil && o.Badge == 0 { // That set-up has neither function.
		first = fmt.Sprintf(" the output of freshet setup --shard %d, and then", id)
	}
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
				"if this shard has their latest rows, run on its primary%s: SELECT freshet.seize(%s, %d), freshet.confirm()", buckets, doubt, first, buckets.SQL(), highest))
		}
	}
	return problems
}
