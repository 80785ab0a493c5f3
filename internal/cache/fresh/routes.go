package fresh

import (
	"fmt"
	"slices"

	"github.com/freshet/freshet/internal/model/keyspace"
)

// reroute gives each bucket the claim with the highest epoch, unless two shards say that they own it, or it is in doubt.
//
// That is also how a move looks to a node that hears of the take before the release, which then costs
// a moment's wait. To believe the later claim would make a take on the wrong shard a wrong answer.
// But a silent shard's last claim only puts another's in doubt, which an operator can end.
func (l *Layout) reroute() {
	watches := l.watch()
	claimed, rivals := l.claimedLately(), map[keyspace.Bucket]keyspace.Epoch{}
	routes, owners := make([]Route, len(l.Routes)), make([]int, len(l.Routes))
	for id, facts := range l.Facts {
		if facts.Ownership == nil {
			continue
		}
		for _, c := range facts.Ownership.Claims {
			if missing := int(c.Bucket) + 1 - len(routes); missing > 0 {
				routes, owners = append(routes, make([]Route, missing)...), append(owners, make([]int, missing)...)
			}
			if c.Owned && l.contacts[id].silent && claimed[c.Bucket] {
				rivals[c.Bucket] = max(rivals[c.Bucket], c.Epoch)
				continue
			} else if c.Owned {
				owners[c.Bucket]++
			}
			switch r := &routes[c.Bucket]; {
			case c.Epoch > r.Epoch:
				r.Claim = Claim{keyspace.Shard(id), c.Epoch, c.Owned}
			case c.Epoch == r.Epoch:
				r.Owned = false // two shards' words conflict, so neither counts
			}
		}
	}
	l.Contested = nil
	for b := range routes {
		if owners[b] > 1 {
			routes[b].Owned, l.Contested = false, append(l.Contested, keyspace.Bucket(b))
		}
	}
	l.vet(routes, rivals, watches)
	for b := range routes {
		r := &routes[b]
		if b < len(l.Routes) && l.Routes[b].Claim == r.Claim {
			*r = l.Routes[b]
		} else if r.Owned {
			r.Since, r.From = l.Generation, l.Facts[r.Shard].Since
		}
	}
	l.Routes = routes
	l.noteSeizures()
	l.traceReceipts()
	l.routeReferences()
	l.findBreaches()
}

// claimedLately returns the buckets that shards which are not silent say they own.
func (l *Layout) claimedLately() map[keyspace.Bucket]bool {
	claimed := map[keyspace.Bucket]bool{}
	for id, facts := range l.Facts {
		if facts.Ownership != nil && !l.contacts[id].silent {
			for _, bucket := range facts.Ownership.Owned() {
				claimed[bucket] = true
			}
		}
	}
	return claimed
}

// Unrouted says why a key's bucket has no route.
func (l *Layout) Unrouted(key string, bucket keyspace.Bucket) string {
	if from, whole := l.ReferenceFrom(key); whole {
		return fmt.Sprintf("the table is read from shard %d, which is unreachable, not set up or not yet vouched for; see freshet status", from)
	}
	if _, contested := slices.BinarySearch(l.Contested, bucket); contested {
		return "two shards say that they own the key; unless its range is moving just now, run freshet doctor"
	} else if doubt := l.Doubted[bucket]; doubt != "" {
		return fmt.Sprintf("shard %d claims the key's buckets, but %s; freshet status names the fix", l.Routes[bucket].Shard, doubt)
	}
	return "no shard is known to own the key: its range is moving, or its shard is unreachable or not set up"
}

// Disputes says which of the buckets that a shard has the last word on, or contests, are not served.
func (l *Layout) Disputes(id keyspace.Shard) (problems []string) {
	if int(id) >= len(l.Facts) || l.Facts[id].Ownership == nil {
		return nil
	}
	var contested, outdated, released keyspace.Buckets
	for _, c := range l.Facts[id].Ownership.Claims {
		_, twice := slices.BinarySearch(l.Contested, c.Bucket)
		switch r := l.Routes[c.Bucket]; {
		case r.Owned, l.Doubted[c.Bucket] != "":
		case c.Owned && twice:
			contested = append(contested, c.Bucket)
		case c.Owned:
			outdated = append(outdated, c.Bucket)
		case r.Shard == id && !twice:
			released = append(released, c.Bucket)
		}
	}
	note := func(buckets keyspace.Buckets, why string) {
		if len(buckets) > 0 {
			problems = append(problems, fmt.Sprintf("buckets %s are not served, since %s; if this lasts, run freshet doctor", buckets, why))
		}
	}
	note(contested, "another shard also says that it owns them")
	note(outdated, "another shard has released them since this one took them")
	note(released, "this shard has released them and no other has taken them")
	if id == 0 {
		note(l.orphans(), "no shard in the configuration has ever owned them")
	}
	return append(problems, l.doubts(id)...)
}

// orphans lists the buckets of which no shard knows, once all have been heard.
func (l *Layout) orphans() (buckets keyspace.Buckets) {
	count := 0
	for _, table := range l.Tables {
		count = table.Routing.Buckets
	}
	if slices.ContainsFunc(l.Facts, unheard) {
		return nil
	}
	for b := range count {
		if b >= len(l.Routes) || l.Routes[b].Epoch == 0 {
			buckets = append(buckets, keyspace.Bucket(b))
		}
	}
	return buckets
}
