package doctor

import (
	"testing"

	"github.com/freshet/freshet/internal/postgres/setup"
)

func TestAnAddedShardIsToldOfTicketsOnlyIfNoOtherHasThemOff(t *testing.T) {
	t.Parallel()
	shards, spec := tripsOnTwoShards(t)
	spec.Routing.InitialShards = 2
	expectTickets := func(want setup.Tickets) {
		t.Helper()
		if got := Tickets(t.Context(), spec, 2, nil); got != want {
			t.Errorf("got %d, want %d", got, want)
		}
	}
	expectTickets(setup.TicketsOn)
	shards[1].Exec("SELECT freshet.switch_tickets(false)")
	expect(t, spec, "warning: shard 1: tickets are switched off")
	expectTickets(setup.TicketsOff)
	shards[1].Exec("ALTER EVENT TRIGGER freshet_drop DISABLE; DROP FUNCTION freshet.gives_tickets") // as under format 5
	expectTickets(setup.TicketsOff)
	shards[1].Exec("DROP SCHEMA freshet CASCADE")
	shards[0].Exec("DROP SCHEMA freshet CASCADE")
	expectTickets(setup.TicketsUnknown)
	shards[0].Primary().Kill()
	expectTickets(setup.TicketsUnheard)
}
