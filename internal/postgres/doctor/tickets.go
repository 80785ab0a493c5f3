package doctor

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/keyspace"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/setup"
)

// readTickets reads the switch of a shard that is set up. One with an earlier format has none, and gives no tickets.
func readTickets(ctx context.Context, conn *pgconn.PgConn) setup.Tickets {
	rows, err := postgres.Query(ctx, conn, "SELECT freshet.gives_tickets()")
	if err == nil && rows[0][0] == "t" {
		return setup.TicketsOn
	}
	return setup.TicketsOff
}

// addedPatience is how long the other shards may take to answer for an added one, whose first set-up fails without them.
const addedPatience = 10 * time.Second

// Tickets says how the other shards are switched, for one that may be added to them. They count as on only if none that answers is off.
// Only a store whose initial_shards is stated can gain a shard, and only then are they asked.
func Tickets(ctx context.Context, spec config.Spec, shard keyspace.Shard, logins config.Logins) setup.Tickets {
	if spec.Routing.InitialShards == 0 {
		return setup.TicketsUnknown
	}
	patience := changeTimeout
	if int(shard) >= spec.Routing.InitialShards {
		patience = addedPatience
	}
	members := otherShards(spec, shard, logins)
	answers := askWithin(ctx, patience, members)
	for _, state := range []setup.Tickets{setup.TicketsOff, setup.TicketsOn} {
		if slices.ContainsFunc(answers, func(a answer) bool { return a.tickets == state }) {
			return state
		}
	}
	heard := map[keyspace.Shard]bool{shard: true}
	for i, a := range answers {
		if a.isPrimary() {
			heard[members[i].Shard] = true
		}
	}
	for other := range keyspace.Shard(len(spec.Shards)) {
		if !heard[other] {
			return setup.TicketsUnheard
		}
	}
	return setup.TicketsUnknown
}

func judgeTickets(n notes, record *shardRecord) {
	if record.Tickets == setup.TicketsOff {
		n.warn("tickets are switched off, so each write with a token takes a second commit, and freshet.ticket fails",
			"once every node, and every service that may be handed a token, has this release, on the primary: SELECT freshet.switch_tickets(true)")
	}
}
