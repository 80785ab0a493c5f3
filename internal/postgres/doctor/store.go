package doctor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
)

// leadsOf returns the leading member of each shard that has one and is set up.
func leadsOf(shards [][]*member) (leads []*member) {
	for _, members := range shards {
		if lead := leading(members); lead != nil && lead.record != nil && len(lead.server.Hidden) == 0 {
			leads = append(leads, lead)
		}
	}
	return leads
}

func judgeKeys(n notes, leads []*member) {
	type sighting struct {
		shard keyspace.Shard
		table origin.Table
	}
	first := map[string]sighting{}
	for _, lead := range leads {
		for _, t := range lead.sample.Catalog.Tables {
			switch seen, ok := first[t.Name]; {
			case t.Problem != "":
			case !ok:
				first[t.Name] = sighting{lead.target.Shard, t}
			case !slices.Equal(seen.table.Key, t.Key) || seen.table.RouteColumn != t.RouteColumn:
				n.fault(fmt.Sprintf("the primary key of table %s differs between shards %d and %d", t.Name, seen.shard, lead.target.Shard),
					"give it the same columns and types on every shard")
			}
		}
	}
}

// judgeOwnership looks for buckets with several owners and, if every shard was heard, with none.
// Remembered is what the nodes have seen of them.
func judgeOwnership(n notes, buckets int, leads []*member, complete bool, remembered []origin.Owner) {
	type claim struct {
		shard keyspace.Shard
		origin.Claim
	}
	claims := make([][]claim, buckets)
	for _, lead := range leads {
		for _, c := range lead.sample.Ownership.Claims {
			if int(c.Bucket) < buckets {
				claims[c.Bucket] = append(claims[c.Bucket], claim{lead.target.Shard, c})
			}
		}
	}

	// Buckets with the same trouble share one finding. BUCKETS stands for their list.
	type trouble struct{ problem, fix string }
	var troubles []trouble
	affected := map[trouble]keyspace.Buckets{}
	for bucket, all := range claims {
		slices.SortStableFunc(all, func(a, b claim) int { return cmp.Compare(b.Epoch, a.Epoch) })
		owners := slices.DeleteFunc(slices.Clone(all), func(c claim) bool { return !c.Owned })
		var released keyspace.Epoch
		if i := slices.IndexFunc(all, func(c claim) bool { return !c.Owned }); i >= 0 {
			released = all[i].Epoch
		}
		var seen origin.Owner
		if bucket < len(remembered) {
			seen = remembered[bucket]
		}
		if len(owners) == 1 && (len(leads) > 1 || !complete) && seen.Outdates(origin.Tenure{Shard: owners[0].shard, Epoch: owners[0].Epoch}, complete) {
			released = max(released, seen.Released.Epoch)
		}
		var t trouble
		switch {
		case len(owners) > 1 && owners[0].Epoch == origin.FirstEpoch:
			t = trouble{fmt.Sprintf("shards %d and %d were set up for different numbers of shards, and both own", owners[0].shard, owners[1].shard),
				"set routing.initial_shards to the number that the store began with; on the shard that was added, DROP SCHEMA freshet CASCADE and set it up again"}
		case len(owners) > 1:
			t = trouble{fmt.Sprintf("shards %d and %d both own", owners[1].shard, owners[0].shard),
				fmt.Sprintf("on the shard that should not have the rows (%d has the older claim): SELECT freshet.release(BUCKETS)", owners[1].shard)}
		case len(owners) == 1 && owners[0].Epoch <= released:
			t = trouble{fmt.Sprintf("shard %d's claim is no newer than the last release of", owners[0].shard),
				fmt.Sprintf("if shard %d has the latest rows, there: SELECT freshet.seize(BUCKETS, %d)", owners[0].shard, released)}
			if !complete {
				t.fix = "bring back the shards that do not answer, since one may have the latest rows, and run freshet doctor again"
			}
		case len(owners) == 1 || !complete:
			continue
		case len(all) > 0 && seen.Latest.Epoch > released:
			t = trouble{fmt.Sprintf("shard %d has lost its claim, as by a failover, a restore or a new set-up, to", seen.Latest.Shard),
				fmt.Sprintf("other shards' copies may be outdated or deleted, so repeat freshet.take only if these rows have not been written since the move; "+
					"otherwise, if shard %d has the latest rows, there: SELECT freshet.seize(BUCKETS, %d)", seen.Latest.Shard, seen.Highest())}
		case len(all) > 0:
			t = trouble{fmt.Sprintf("shard %d has released, and no shard has taken,", all[0].shard),
				fmt.Sprintf("if these rows have not been written since, pass what freshet.release returns on shard %d to freshet.take on the new shard; "+
					"otherwise, or to abandon the move, on the shard that has the latest rows: SELECT freshet.seize(BUCKETS, %d)", all[0].shard, max(released, seen.Highest()))}
		default:
			t = trouble{"no shard has ever owned",
				"list every shard in the configuration; or, on the shard that has the rows: SELECT freshet.seize(BUCKETS)"}
		}
		if affected[t] == nil {
			troubles = append(troubles, t)
		}
		affected[t] = append(affected[t], keyspace.Bucket(bucket))
	}
	for _, t := range troubles {
		fix := strings.Replace(t.fix, "BUCKETS", affected[t].SQL(), 1)
		n.fault(t.problem+" "+plural(len(affected[t]), "bucket"), fix)
	}
}
