package fill

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/freshet/freshet/internal/model/origin"
	"github.com/freshet/freshet/internal/postgres"
	"github.com/freshet/freshet/internal/postgres/refusal"
)

const lockNotAvailable = "55P03"

// obstructed is a failure that other fills would meet too.
type obstructed struct {
	error
	obstacle origin.Obstacle
}

func (e obstructed) Unwrap() error { return e.error }

func failed(err error) origin.Fill {
	cause, _ := errors.AsType[obstructed](err)
	return origin.Fill{Outcome: origin.Failed, Error: err.Error(), Locked: postgres.SQLState(err) == lockNotAvailable, Obstacle: cause.obstacle}
}

func failAll(jobs []job, err error) {
	for _, j := range jobs {
		j.done(failed(err))
	}
}

// troublesTable tells a batch's failure that other keys would meet too from one that a key has caused. A lock
// is left to the keeper, since trying costs little and a migration's end should show at once.
func troublesTable(err error) bool {
	const dataException = "22"
	state := postgres.SQLState(err)
	return state != lockNotAvailable && !strings.HasPrefix(state, dataException) && !errors.Is(err, errHugeRow) && !errors.Is(err, errNothingSent)
}

// noteBatch takes how a plan's batch ended. A table whose batches keep failing, as by a timeout, is tried ever more
// rarely and one key at a time, so that it takes neither the member's CPU nor the connections from the others.
func (f *Filler) noteBatch(m *member, plan string, err error) {
	f.mu.Lock()
	if err == nil || !troublesTable(err) {
		if err == nil {
			delete(m.troubles, plan)
		}
		f.mu.Unlock()
		return
	}
	now := time.Now()
	maps.DeleteFunc(m.troubles, func(_ string, b *refusal.Backoff) bool { return b.Stale(now) })
	if m.troubles[plan] == nil {
		m.troubles[plan] = new(refusal.Backoff)
	}
	var turnedAway []job
	if m.troubles[plan].Fail(now, err) {
		m.queue = slices.DeleteFunc(m.queue, func(j job) bool {
			if j.lease.Plan == plan {
				turnedAway = append(turnedAway, j)
			}
			return j.lease.Plan == plan
		})
	}
	f.mu.Unlock()
	failAll(turnedAway, obstructed{err, origin.TableFails})
}

// asTrial has a job's success end its table's trouble before anyone hears of it. Its batch ends only later.
func (f *Filler) asTrial(m *member, j job) job {
	done := j.done
	j.done = func(fill origin.Fill) {
		if fill.Outcome != origin.Failed {
			f.noteBatch(m, j.lease.Plan, nil)
		}
		done(fill)
	}
	return j
}

// admit returns why a lease of a plan is not to be tried now, or nil.
func (m *member) admit(plan string) error {
	if b := m.troubles[plan]; b != nil {
		if err := b.Try(time.Now()); err != nil {
			return obstructed{err, origin.TableFails}
		}
	}
	return nil
}
