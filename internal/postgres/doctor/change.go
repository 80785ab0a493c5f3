package doctor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/catalog"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// changeTimeout is how long a member that may be gone holds up a change, such as its own marking out.
const changeTimeout = time.Second

// CheckChange asks the servers whether a change of the store's description is a slip that would
// stop reads: one that takes a working primary out of service, lists it under another shard or with a login that it refuses, or leaves buckets with no shard.
func CheckChange(ctx context.Context, was, next config.Spec, logins config.Logins) error {
	if err := checkNumbers(ctx, was, next, logins); err != nil {
		return err
	}
	if len(next.Shards) < len(was.Shards) {
		if err := checkCovered(ctx, next, logins); err != nil {
			return err
		}
	}
	for s := range keyspace.Shard(min(len(was.Shards), len(next.Shards))) {
		staying := inService(next, s, logins)
		leaving := slices.DeleteFunc(inService(was, s, logins), func(t postgres.Target) bool {
			return slices.ContainsFunc(staying, func(other postgres.Target) bool { return other.Config().URL == t.Config().URL })
		})
		if len(leaving) == len(inService(was, s, logins)) {
			if err := checkLogin(ctx, staying); err != nil {
				return err
			}
		}
		// If another member is a primary too, the one that leaves was deposed, or promoted by mistake.
		if i := slices.IndexFunc(ask(ctx, leaving), answer.isPrimary); i >= 0 &&
			!slices.ContainsFunc(ask(ctx, staying), answer.isPrimary) {
			return fmt.Errorf("%s answers as the primary, and no other member does; promote another first, or stop it", leaving[i])
		}
	}
	return nil
}

// checkLogin asks the members of a shard whose URLs all change.
func checkLogin(ctx context.Context, members []postgres.Target) error {
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	if refusal := tryLogin(ctx, "doctor", members).Refusal; refusal != nil {
		return fmt.Errorf("%w; for a new role, first run the output of freshet setup with the new file", refusal)
	}
	return nil
}

// CheckReach is a cluster.CheckReach. A proof needs every member in service, or under a quorum all but one.
func CheckReach(ctx context.Context, asker string, spec config.Spec, shards []keyspace.Shard, logins config.Logins) error {
	var members []postgres.Target
	lacking := map[keyspace.Shard]int{}
	for _, s := range shards {
		serving := inService(spec, s, logins)
		if members, lacking[s] = append(members, serving...), 1; spec.Shards[s].Acks == config.AcksQuorum {
			lacking[s] = min(2, len(serving))
		}
	}
	for i := range members {
		members[i].Node = asker
	}
	for i, a := range ask(ctx, members) {
		if a.given() {
			lacking[members[i].Shard]--
		}
	}
	if i := slices.IndexFunc(shards, func(s keyspace.Shard) bool { return lacking[s] > 0 }); i >= 0 {
		return fmt.Errorf("too few members of shard %d answer", shards[i])
	}
	return nil
}

// OtherPrimary is a cluster.OtherPrimary. One server may have two addresses, so servers are told apart by when they started.
func OtherPrimary(ctx context.Context, spec, file config.Spec, logins config.Logins) bool {
	var others []postgres.Target
	for s := range keyspace.Shard(min(len(spec.Shards), len(file.Shards))) {
		others = append(others, slices.DeleteFunc(inService(file, s, logins), func(t postgres.Target) bool { return spec.Shards[s].Awaits(t.Config()) })...)
	}
	for i, other := range ask(ctx, others) {
		if !other.primary {
			continue
		}
		own := ask(ctx, inService(spec, others[i].Shard, logins))
		if slices.ContainsFunc(own, answer.given) && !slices.ContainsFunc(own, func(a answer) bool { return a.started == other.started }) {
			return true
		}
	}
	return false
}

// checkNumbers asks each server that is new to its shard which shard it was set up as.
func checkNumbers(ctx context.Context, was, next config.Spec, logins config.Logins) error {
	var arriving []postgres.Target
	for s := range keyspace.Shard(len(next.Shards)) {
		arriving = append(arriving, slices.DeleteFunc(inService(next, s, logins), func(t postgres.Target) bool {
			return int(s) < len(was.Shards) && slices.ContainsFunc(was.Shards[s].Members, func(m config.Member) bool { return m.URL == t.Config().URL })
		})...)
	}
	for i, a := range ask(ctx, arriving) {
		if a.ownership != nil && a.ownership.Shard != arriving[i].Shard {
			return fmt.Errorf("%s was set up as shard %d; list the shards in the order of their numbers, and set up a new one before you list it", arriving[i], a.ownership.Shard)
		}
	}
	return nil
}

func checkCovered(ctx context.Context, next config.Spec, logins config.Logins) error {
	var members []postgres.Target
	for s := range keyspace.Shard(len(next.Shards)) {
		members = append(members, inService(next, s, logins)...)
	}
	owned, heard := map[keyspace.Bucket]bool{}, make([]bool, len(next.Shards))
	for i, a := range ask(ctx, members) {
		if a.primary {
			heard[members[i].Shard] = true
			for _, bucket := range a.ownership.Owned() {
				owned[bucket] = true
			}
		}
	}
	var orphans keyspace.Buckets
	for b := range next.Routing.Buckets {
		if !owned[keyspace.Bucket(b)] {
			orphans = append(orphans, keyspace.Bucket(b))
		}
	}
	switch silent := slices.Index(heard, false); {
	case len(orphans) == 0:
		return nil
	case silent >= 0:
		return fmt.Errorf("the primary of shard %d does not answer, so the shards that stay are not known to own every bucket; try again when it does", silent)
	}
	return fmt.Errorf("no shard that stays owns buckets %s; move them before you remove their shard", orphans)
}

func listed(spec config.Spec, shard keyspace.Shard, logins config.Logins) (targets []postgres.Target) {
	for i := range spec.Shards[shard].Members {
		targets = append(targets, postgres.Target{Spec: spec, Shard: shard, Member: i, Node: "doctor", Logins: logins})
	}
	return targets
}

func inService(spec config.Spec, shard keyspace.Shard, logins config.Logins) []postgres.Target {
	return slices.DeleteFunc(listed(spec, shard, logins), func(t postgres.Target) bool { return t.Config().Out })
}

// answer is what a member says of itself. It is zero if the member does not answer.
type answer struct {
	started   string
	primary   bool
	ownership *origin.Ownership
	tickets   setup.Tickets
}

func (a answer) given() bool     { return a.started != "" }
func (a answer) isPrimary() bool { return a.primary }

func ask(ctx context.Context, members []postgres.Target) []answer {
	return askWithin(ctx, changeTimeout, members)
}

func askWithin(ctx context.Context, patience time.Duration, members []postgres.Target) []answer {
	answers := make([]answer, len(members))
	var group errgroup.Group
	group.SetLimit(parallelMembers)
	for i, target := range members {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			conn, err := target.Connect(ctx, postgres.ConnOptions{Purpose: postgres.Doctor})
			if err != nil {
				return err
			}
			defer postgres.Close(conn)
			rows, err := postgres.Query(ctx, conn, "SELECT extract(epoch FROM pg_postmaster_start_time()), pg_is_in_recovery()")
			if err != nil {
				return err
			}
			if answers[i].started, answers[i].primary = rows[0][0], rows[0][1] == "f"; !answers[i].primary {
				return nil
			}
			answers[i].ownership, err = catalog.LoadOwnership(ctx, conn)
			if answers[i].ownership != nil {
				answers[i].tickets = readTickets(ctx, conn)
			}
			return err
		})
	}
	_ = group.Wait() // an error leaves that member's answer empty
	return answers
}
