package proof

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/freshet/freshet/internal/cluster/protocol"
	"github.com/freshet/freshet/internal/config"
	"github.com/freshet/freshet/internal/model/origin"
)

const nobody = -1

// wire is a connection to the primary, with what the keepers cannot see of it.
type wire struct {
	origin.Standby
	// owner is the member that made it, or nobody. lost says that only the primary still has it.
	owner int
	lost  bool
	// watched is for how many rounds the keepers have had a fair look at it.
	watched int
	// booted is when its standby started. twin says that nothing tells it from a member's, which the manual rules out.
	booted origin.ServerTime
	twin   bool
}

// fairLook is the two seconds for which the manual asks that a standby was seen.
const fairLook = 20

// estate plays a random history of a shard's standbys.
type estate struct {
	*story
	random *rand.Rand
	// names are what the replicas call themselves, and hidden says which the keepers cannot reach.
	names   [3]string
	hidden  [3]bool
	wires   []*wire
	lastPID origin.PID
	// relays are the unlisted standbys that replicas follow, if any.
	relays [3]*wire
	told   protocol.Census
	// escaped says that an unlisted standby has left since the operator last named the primary.
	escaped bool
	log     []string
	traffic traffic
	// broken is the first promise that the history broke.
	broken error
}

// traffic says whether the primary writes log. Only then does a live connection show that it is alive.
type traffic string

const (
	busyPrimary traffic = "busy primary"
	idlePrimary traffic = "idle primary"
)

func withEachTraffic(t *testing.T, test func(*testing.T, traffic)) {
	t.Helper()
	for _, each := range []traffic{busyPrimary, idlePrimary} {
		t.Run(string(each), func(t *testing.T) {
			t.Parallel()
			test(t, each)
		})
	}
}

func newEstate(t *testing.T, seed uint64, traffic traffic) *estate {
	e := &estate{story: newStory(t, config.AcksPrimary), random: rand.New(rand.NewPCG(seed, 0)), traffic: traffic}
	e.Ledger = NewLedger(e.shard)
	for i, name := range [...]string{a: "a", b: "b"} {
		if i != p {
			e.names[i], e.samples[i].Slot = e.pick(name, name, "walreceiver", "p"), e.pick("", name, "slot_"+name)
			e.samples[i].DefaultName = "walreceiver"
			e.reconnect(i, false)
		}
	}
	e.note("seed %d, names %q, slots %q and %q", seed, e.names, e.samples[a].Slot, e.samples[b].Slot)
	return e
}

func (e *estate) pick(of ...string) string { return of[e.random.IntN(len(of))] }

func (e *estate) note(format string, args ...any) {
	e.log = append(e.log, fmt.Sprintf(format, args...))
}

func (e *estate) add(owner int, name, slot string) {
	e.end(func(w *wire) bool { return slot != "" && w.Slot == slot })
	e.lastPID++
	standby := origin.Standby{PID: e.lastPID, Name: name, Slot: slot, NeverPromoted: name == origin.NeverPromotedName}
	e.wires = slices.Insert(e.wires, e.random.IntN(len(e.wires)+1), &wire{Standby: standby, owner: owner, booted: origin.ServerTime(e.now) - origin.ServerTime(len(e.log))})
	e.note("%d makes %+v", owner, standby)
}

func (e *estate) end(which func(*wire) bool) {
	e.wires = slices.DeleteFunc(e.wires, func(w *wire) bool {
		if !which(w) {
			return false
		}
		e.escaped = e.escaped || w.owner == nobody && !w.NeverPromoted && !w.twin && w.watched >= fairLook
		e.note("%d ends", w.PID)
		return true
	})
	for i, relay := range e.relays {
		if relay != nil && !slices.Contains(e.wires, relay) {
			e.relays[i], e.samples[i].Receiver = nil, 0
		}
	}
}

func (e *estate) disconnect(i int, lingers bool) {
	e.end(func(w *wire) bool { return w.owner == i && !w.lost && !lingers })
	for _, w := range e.wires {
		w.lost = w.lost || w.owner == i
	}
	e.samples[i].Receiver, e.relays[i] = 0, nil
	e.note("%d follows nobody", i)
}

// reconnect may restart the replica, whose receiver then gets the first PID again.
func (e *estate) reconnect(i int, lingers bool) {
	e.disconnect(i, lingers)
	e.add(i, e.names[i], e.samples[i].Slot)
	if e.samples[i].History = e.samples[p].History; !e.shard.Members[i].Named(e.names[i]) && e.names[i] != "custom" {
		e.samples[i].DefaultName = e.names[i]
	}
	if e.samples[i].Receiver = 1 + e.lastPID + origin.PID(e.samples[p].Booted)<<10; e.random.IntN(2) == 0 {
		e.samples[i].Receiver = 1
		e.samples[i].Booted = max(e.samples[i].Booted, e.samples[i].Clock) + 1
	}
}

func (e *estate) restartPrimary() {
	e.end(func(*wire) bool { return true })
	e.samples[p].Booted++
	e.lastPID = 0
	e.reconnect(a, false)
	e.reconnect(b, false)
}

// replaceKeeper passes the census on as etcd would.
func (e *estate) replaceKeeper() {
	var told protocol.Census
	record, err := json.Marshal(e.told)
	if err != nil || json.Unmarshal(record, &told) != nil {
		e.t.Fatalf("%s: %v", record, err)
	}
	e.Ledger = NewLedger(e.shard)
	e.Inherit(told)
	e.unwatch(func(w *wire) bool { return w.watched < fairLook })
	e.note("new keeper")
}

func (e *estate) unwatch(which func(*wire) bool) {
	for _, w := range e.wires {
		if which(w) {
			w.watched = 0
		}
	}
}

// passesForHidden reports whether a connection has no slot, and the name of a member that is out of reach.
func (e *estate) passesForHidden(w *wire) bool {
	return slices.ContainsFunc([]int{a, b}, func(i int) bool { return e.hidden[i] && w.Slot == "" && e.shard.Members[i].Named(w.Name) })
}

// list has the primary read its standbys anew.
func (e *estate) list() {
	e.samples[p].Standbys = nil
	for _, w := range e.wires {
		if w.Slot != "" && !w.lost {
			if w.Flushed = max(w.Flushed, e.samples[p].Held); e.traffic == busyPrimary {
				w.Flushed++
			}
		}
		e.samples[p].Standbys = append(e.samples[p].Standbys, w.Standby)
		w.watched++
	}
}

// run has the members answer in any order. The primary's list may be a round old.
func (e *estate) run(rounds int, check func()) {
	for round := range rounds {
		if round > 0 || e.random.IntN(2) == 0 {
			e.list()
		}
		e.samples[a].Clock, e.samples[b].Clock = origin.ServerTime(e.now), origin.ServerTime(e.now)
		e.unwatch(func(w *wire) bool { return w.watched < fairLook && (e.Primary() < 0 || e.passesForHidden(w)) })
		e.probe(slices.DeleteFunc(e.random.Perm(3), func(i int) bool { return e.hidden[i] })...)
		if census := e.Census(); len(census.Members) > 0 {
			e.told = census
		}
		if round > 0 {
			check()
		}
	}
	e.note("%d rounds", rounds)
}

func (e *estate) fail(what string) {
	if e.broken == nil {
		e.broken = fmt.Errorf("%s, after:\n%s\n%+v", what, strings.Join(e.log, "\n"), e.Census())
	}
}

func TestNoHistoryHidesAnUnlistedStandbyThatHasLeft(t *testing.T) {
	t.Parallel()
	withEachTraffic(t, noHistoryHidesAnUnlistedStandbyThatHasLeft)
}

func noHistoryHidesAnUnlistedStandbyThatHasLeft(t *testing.T, traffic traffic) {
	escapes := 0
	for seed := range uint64(600) {
		e := newEstate(t, seed, traffic)
		for range 40 {
			i, lingers := a+e.random.IntN(2), e.random.IntN(2) == 0
			switch e.random.IntN(12) {
			case 0, 1:
				e.reconnect(i, lingers)
			case 2:
				e.disconnect(i, lingers)
			case 3:
				e.end(func(w *wire) bool { return w.lost && e.random.IntN(2) == 0 })
			case 4:
				e.hidden[i] = !e.hidden[i]
				e.note("hidden: %v", e.hidden)
			case 5, 6: // A clone may have any server's name.
				e.add(nobody, e.pick("dr", "walreceiver", "p", e.names[i], origin.NeverPromotedName), e.pick("", "", "dr"))
			case 7:
				e.end(func(w *wire) bool { return w.owner == nobody && e.random.IntN(2) == 0 })
			case 8:
				e.restartPrimary()
			case 9:
				e.replaceKeeper()
			default:
				e.Announce(e.now, "p")
				e.unwatch(func(*wire) bool { return true })
				e.escaped = false
				e.note("promoted")
			}
			e.run(e.random.IntN(3)*e.random.IntN(16), func() {
				if !e.escaped || e.Primary() < 0 { // A keeper that knows no primary proves nothing.
					return
				}
				if escapes++; !e.StandbyMissing() {
					e.fail("a standby has left unnoticed")
				}
			})
		}
		if e.broken != nil {
			t.Fatal(e.broken)
		}
	}
	if escapes == 0 {
		t.Error("no standby ever left")
	}
}

// Out of the keepers' reach, only a replica with its name and a slot that is named for it reconnects here.
func TestNoHistoryOfMembersAloneIsRefused(t *testing.T) {
	t.Parallel()
	withEachTraffic(t, noHistoryOfMembersAloneIsRefused)
}

func noHistoryOfMembersAloneIsRefused(t *testing.T, traffic traffic) {
	for seed := range uint64(150) {
		e := newEstate(t, seed, traffic)
		serves := func() {
			if e.StandbyMissing() {
				e.fail("a member is taken for an unlisted standby")
			}
		}
		inSight := func(i int) bool {
			return !e.hidden[i] || e.shard.Members[i].Named(e.names[i]) && e.samples[i].Slot == e.names[i]
		}
		for range 40 {
			e.run(15+e.random.IntN(15), serves)
			switch i, lingers := a+e.random.IntN(2), e.random.IntN(2) == 0; e.random.IntN(9) {
			case 0, 1:
				if inSight(i) {
					e.reconnect(i, lingers)
				}
			case 2:
				e.disconnect(i, lingers)
			case 3:
				e.end(func(w *wire) bool { return w.lost && e.random.IntN(2) == 0 })
			case 4:
				// A lost connection that no keeper saw with its receiver may be a clone's, so none is left to be found.
				if e.hidden[i] = !e.hidden[i]; !e.hidden[i] && e.samples[i].Slot != "" {
					e.end(func(w *wire) bool { return w.lost && w.owner == i })
				}
				e.note("hidden: %v", e.hidden)
			case 5:
				if inSight(a) && inSight(b) {
					e.restartPrimary()
				}
			case 6:
				e.replaceKeeper()
			case 7:
				e.add(nobody, origin.NeverPromotedName, e.pick("", "dr"))
			case 8:
				if !e.hidden[i] {
					e.names[i] = e.pick(strings.ToLower(e.shard.Members[i].Name), "walreceiver", "p")
					e.reconnect(i, lingers)
				}
			}
		}
		e.run(int(time.Minute/(100*time.Millisecond)), serves)
		if e.broken != nil {
			t.Fatal(e.broken)
		}
	}
}
