package sim

import (
	"time"

	"github.com/freshet/freshet/internal/keeper"
	"github.com/freshet/freshet/internal/lab/sim/pgmodel"
	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/model/wal"
)

// OpenScout implements keeper.Effects. The delay of decoding spares a scout, but some are slow
// by themselves, and any may be refused or break.
func (r *runner) OpenScout(id keeper.ScoutID, member int, request origin.ScoutRequest) {
	w, m := r.world, r.probers[member].member
	w.logf("%s opens a scout on %s after %v", r.node.id, m.Name, request.After)
	r.scout = id
	pace := virtual.Pick(w.Loop, 10*ms, 10*ms, 50*ms, time.Second)
	fails := w.Chance
	if w.setup.SteadyScouts {
		pace, fails = 10*ms, func(float64) bool { return false }
	}
	var scout *pgmodel.Scout
	var step func()
	// The next step waits for the keeper, which keeps the events in order.
	deliver := func(event func(now clock.Instant)) {
		r.handle(func(now clock.Instant) {
			if event(now); r.scout == id {
				w.After(w.Around(pace), step)
			}
		})
	}
	end := func(now clock.Instant) { r.keeper.ScoutEnded(now, id) }
	step = func() {
		switch {
		case w.isCut(path{from: r.node, member: m}):
			deliver(func(clock.Instant) {})
		case scout == nil:
			scout = m.NewScout(request)
			if scout == nil || w.setup.NoScouts || fails(0.05) {
				deliver(end)
			} else {
				scout.Apart = w.setup.SteadyScouts
				deliver(func(now clock.Instant) { r.keeper.ScoutStarted(now, id, scout.Start) })
			}
		default:
			if commits, through, ok := scout.Read(); !ok || fails(0.001) {
				deliver(end)
			} else {
				from, to := scout.Inside()
				deliver(func(now clock.Instant) {
					r.keeper.ScoutProgress(now, id, commits, through)
					r.keeper.ScoutInside(id, from, to)
				})
			}
		}
	}
	w.After(w.setup.ScoutDelay+w.Around(pace), step)
}

// CloseScout implements keeper.Effects.
func (r *runner) CloseScout() {
	r.world.logf("%s closes its scout", r.node.id)
	r.scout = 0
}

// Survey implements keeper.Effects.
func (r *runner) Survey(id keeper.StreamID, member int, request origin.SurveyRequest) {
	w, m := r.world, r.probers[member].member
	takes := 20 * ms
	if w.Now() < startUp {
		takes += w.setup.SurveyDelay
	}
	w.After(takes, func() {
		found := origin.Landmark{Through: request.Through}
		if !w.setup.NoScouts && !w.isCut(path{from: r.node, member: m}) {
			found.Stamp = m.Survey(request)
		}
		var also []origin.Surveyed
		for _, through := range request.Also {
			if stamp := m.Survey(origin.SurveyRequest{Through: through, History: request.History}); stamp != 0 && found.Stamp != 0 {
				also = append(also, origin.Surveyed{Landmark: origin.Landmark{Through: through, Stamp: stamp}})
			}
		}
		r.handle(func(now clock.Instant) { r.keeper.Surveyed(now, id, origin.Surveyed{Landmark: found}, also...) })
	})
}

// LookBack implements keeper.Effects.
func (r *runner) LookBack(member int, request origin.Lookback, history wal.History, _ wal.LSN) {
	w, m := r.world, r.probers[member].member
	w.After(20*ms, func() {
		var result origin.LookbackResult
		if !w.setup.NoScouts && !w.isCut(path{from: r.node, member: m}) {
			result = m.LookBack(request, history)
		}
		w.logf("%s looks back on %s for %+v, and finds %+v", r.node.id, m.Name, request, result)
		r.handle(func(clock.Instant) { r.keeper.LookedBack(result) })
	})
}
