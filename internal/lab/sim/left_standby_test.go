package sim

import (
	"testing"

	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
)

// The keepers connect to a lone address while its server is a standby. The address then moves to a promoted
// replica, and that standby is promoted as well, before their next dial.
var promotedAfterItsAddressLeft = Scenario{"a server is promoted after its address has left it", func(l *virtual.Loop) Setup {
	setup := busy(pgmodel.Async)(l)
	setup.Endpoint = true
	return setup
}, func(w *World) {
	shard, _, old, successor := w.firstShard()
	w.pass(second)
	// The record calls the address by the first server's name, and promoteBeside spares a server of that name.
	if !shard.Promote(old, false) {
		return
	}
	w.promoted(old, 0)
	w.pass(2 * second)
	old.Crash()
	w.pass(100 * ms)
	old.RestartAsStandby(2 * second)
	w.pass(w.Between(second, 1500*ms))
	if !shard.Promote(successor, false) {
		return
	}
	shard.Repoint(old)
	w.promoted(successor, 3*second)
	w.pass(w.Between(20*ms, 100*ms))
	w.promoteBeside(old, 2*second)
	w.pass(2 * second)
}}

func TestAServerThatItsAddressHasLeftIsNotAdmitted(t *testing.T) {
	t.Parallel()
	keepsPromises(t, promotedAfterItsAddressLeft, 100)
}
