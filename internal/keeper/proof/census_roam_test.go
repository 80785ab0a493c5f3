package proof

import (
	"fmt"
	"slices"
	"testing"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/lab/knownbug"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// These histories add cascades, addresses that move, connections that have let go of their slots, and late replies.

func newRoamingEstate(t *testing.T, seed uint64, traffic traffic) *estate {
	e := newEstate(t, seed, traffic)
	e.promote(p, 100)
	e.samples[a].Booted, e.samples[b].Booted = 10, 20
	e.samples[a].History, e.samples[b].History = e.samples[p].History, e.samples[p].History
	return e
}

func (e *estate) find(which func(*wire) bool) *wire {
	if i := slices.IndexFunc(e.wires, which); i >= 0 {
		return e.wires[i]
	}
	return nil
}

func (e *estate) own(i int) *wire {
	return e.find(func(w *wire) bool { return w.owner == i && !w.lost })
}

// cascade has a replica follow an unlisted standby that has a slot, or is declared.
func (e *estate) cascade(i int) {
	if relay := e.find(func(w *wire) bool { return w.owner == nobody && (w.NeverPromoted || w.Slot == "dr") }); relay != nil {
		e.disconnect(i, false)
		e.lastPID++
		e.relays[i], e.samples[i].Receiver = relay, 1<<20+e.lastPID+origin.PID(e.samples[p].Booted)<<10
		e.note("%d follows %d", i, relay.PID)
	}
}

// markTwins notes the unlisted standbys that have a name by which a replica behind a relay could go.
func (e *estate) markTwins() {
	for i, relay := range e.relays {
		for _, w := range e.wires {
			named := e.shard.Members[i].Named(w.Name) || e.samples[i].Slot == "" && w.Name == e.samples[i].DefaultName
			w.twin = w.twin || relay != nil && w.Slot == "" && named
		}
	}
}

// moveAddress has a member's address lead to a new standby, which has run for some rounds. It returns the last one's connection.
func (e *estate) moveAddress(i, rounds int, check func()) *wire {
	e.run(fairLook, check)
	slot := ""
	if e.samples[i].Slot != "" || rounds == 0 { // Only a slot tells a server that started later from a restart.
		slot = fmt.Sprint("slot", len(e.log))
	}
	e.add(nobody, e.names[i], slot)
	next := e.find(func(w *wire) bool { return w.PID == e.lastPID })
	if next.twin = true; rounds == 0 {
		next.booted = origin.ServerTime(e.now) + 1
	}
	e.run(rounds, check)
	last := e.own(i)
	last.owner, last.watched, last.twin, next.owner, next.twin = nobody, -fairLook, rounds == 0 && last.Slot == "", i, false
	e.samples[i].Booted, e.samples[i].Receiver, e.samples[i].Slot = next.booted, 1, slot
	e.note("%d moves from %d to %d", i, last.PID, next.PID)
	e.run(3, check)
	return last
}

// idle has a replica reconnect at the end of the old timeline, where its connection has no slot.
func (e *estate) idle(i int) {
	e.reconnect(i, false)
	e.own(i).Slot, e.samples[i].History = "", wal.History{System: 7, Timeline: 1}
	e.note("%d idles", i)
}

// answerLate has a replica reconnect while the primary's reply is on its way.
func (e *estate) answerLate(i int) {
	e.run(2, func() {})
	sent, sample := e.now, e.samples[p]
	e.reconnect(i, false)
	for range 2 + e.random.IntN(8) {
		e.probe(slices.DeleteFunc([]int{a, b}, func(i int) bool { return e.hidden[i] })...)
	}
	e.Observe(p, sent, e.now.Add(listLag/100), sample)
	e.list() // The next probe does not repeat a list that old.
	e.note("the primary answers late")
}

func TestNoHistoryOfRoamingReplicasHidesAnUnlistedStandbyThatHasLeft(t *testing.T) {
	t.Parallel()
	withEachTraffic(t, func(t *testing.T, traffic traffic) {
		if err := escapeBesideRoamingReplicas(t, traffic, traffic == busyPrimary); err != nil {
			t.Fatal(err)
		}
	})
}

// The server that an address has left confirms nothing, so it looks like that member before a restart.
func TestNoSuddenMoveOfAnAddressHidesAStandbyOfAnIdlePrimary(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "TL1", escapeBesideRoamingReplicas(t, idlePrimary, true))
}

// escapeBesideRoamingReplicas returns the first history in which a standby leaves unnoticed.
// sudden says whether one counts whose address has moved to a server that no keeper saw running beside it.
func escapeBesideRoamingReplicas(t *testing.T, traffic traffic, sudden bool) error {
	escapes := 0
	for seed := range uint64(600) {
		e := newRoamingEstate(t, seed, traffic)
		notices := func() {
			if !e.escaped || e.Primary() < 0 {
				return
			}
			if escapes++; !e.StandbyMissing() {
				e.fail("a standby has left unnoticed")
			}
		}
		for range 40 {
			switch i := a + e.random.IntN(2); e.random.IntN(13) {
			case 0:
				e.reconnect(i, e.random.IntN(2) == 0)
			case 1, 2:
				e.cascade(i)
			case 3:
				if e.own(i) != nil {
					rounds := e.random.IntN(3) * 15
					last := e.moveAddress(i, rounds, notices)
					last.twin = last.twin || rounds == 0 && !sudden
				}
			case 4:
				e.idle(i)
			case 5:
				e.answerLate(i)
			case 6, 7:
				e.add(nobody, e.pick("dr", "dr", "walreceiver", origin.NeverPromotedName), e.pick("", "", "dr"))
			case 8, 9:
				e.end(func(w *wire) bool { return (w.owner == nobody || w.lost) && e.random.IntN(2) == 0 })
			case 10:
				e.replaceKeeper()
			default:
				e.Announce(e.now, "p")
				e.unwatch(func(w *wire) bool { return w.watched > 0 })
				e.escaped = false
				e.note("promoted")
			}
			e.markTwins()
			e.run(e.random.IntN(3)*e.random.IntN(16), notices)
		}
		if e.broken != nil {
			return e.broken
		}
	}
	if escapes == 0 {
		t.Error("no standby ever left")
	}
	return nil
}

func TestNoHistoryOfRoamingMembersAloneIsRefused(t *testing.T) {
	t.Parallel()
	withEachTraffic(t, func(t *testing.T, traffic traffic) {
		if err := refusalOfRoamingMembers(t, traffic, func(seat protocol.Seat) bool { return !seat.Pooled }); err != nil {
			t.Fatal(err)
		}
	})
}

// In a pool, the connection that ends may be that of the server which has just lost its address.
func TestNoHistoryOfRoamingMembersIsRefusedThoughPooledAddressesMove(t *testing.T) {
	t.Parallel()
	withEachTraffic(t, func(t *testing.T, traffic traffic) {
		knownbug.Expect(t, "TD7", refusalOfRoamingMembers(t, traffic, func(protocol.Seat) bool { return true }))
	})
}

// refusalOfRoamingMembers returns the first history that is refused. Only the addresses of some seats may move.
func refusalOfRoamingMembers(t *testing.T, traffic traffic, mayMove func(protocol.Seat) bool) error {
	for seed := range uint64(300) {
		e := newRoamingEstate(t, seed, traffic)
		serves := func() {
			if e.StandbyMissing() {
				e.fail("a member is taken for an unlisted standby")
			}
		}
		for range 40 {
			e.run(15+e.random.IntN(15), serves)
			switch i := a + e.random.IntN(2); e.random.IntN(8) {
			case 0:
				e.reconnect(i, false)
			case 1:
				e.disconnect(i, false)
			case 2:
				if e.own(i) != nil && mayMove(e.Census().Seats[i]) {
					last := e.moveAddress(i, e.random.IntN(3)*15, serves)
					e.end(func(w *wire) bool { return w == last })
				}
			case 3:
				e.idle(i)
			case 4:
				e.answerLate(i)
			case 5:
				e.replaceKeeper()
			case 6:
				e.restartPrimary()
			case 7:
				e.names[i] = e.pick([...]string{a: "a", b: "b"}[i], "walreceiver", "custom")
				e.reconnect(i, false)
			}
		}
		if e.broken != nil {
			return e.broken
		}
	}
	return nil
}
