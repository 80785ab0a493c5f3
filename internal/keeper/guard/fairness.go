package guard

import (
	"maps"
	"time"

	"github.com/freshet/freshet/internal/model/clock"
	"github.com/freshet/freshet/internal/model/placement"
	"github.com/freshet/freshet/internal/model/read"
)

const (
	// Every fairPeriod the counts of wants fall by a quarter, and the modest get a new allowance.
	fairPeriod = 300 * time.Millisecond
	// A client that sends multi-gets has its count raised by lull, because its wants come in bursts. Otherwise a
	// pause between two calls could make it modest to one guard and not the other, and its call would be served in part.
	lull = 16
)

// fairness picks the wants that go before all others when permits are short: those of modest clients.
//
// A client is modest if it wants less than half as much as the client of the average want does.
// Clients that are alike are therefore never told apart, and the hottest keys still go first. Modest
// wants get at most half of the permits, or a flood of new connections would shut out all the old.
type fairness struct {
	clients map[clientID]*appetite
	// sum and squares are over the clients' wants.
	sum, squares int
	// left is how many more wants may be modest until the period ends.
	left      int
	periodEnd clock.Instant
}

type clientID struct {
	node   placement.NodeID
	client read.Client
}

type appetite struct {
	wants int
	// The verdict on the last multi-get holds for all its keys.
	lot    read.Lot
	modest bool
}

// count notes a want, and reports whether it is modest. The guard can grant rate permits a second.
//
// A node that holds one slot in spread sees that share of a client's misses, so each of its wants counts for so many.
// Otherwise a flood would look modest on the nodes of a larger group.
func (f *fairness) count(now clock.Instant, from placement.NodeID, spread int, asker read.Asker, rate int) bool {
	if now >= f.periodEnd {
		f.age(now, rate)
	}
	id := clientID{from, asker.Client}
	a := f.clients[id]
	if a == nil {
		a = new(appetite)
		f.clients[id] = a
	}
	f.sum, f.squares, a.wants = f.sum+spread, f.squares+(2*a.wants+spread)*spread, a.wants+spread
	if asker.Lot == 0 || asker.Lot != a.lot {
		wants := a.wants
		if asker.Lot != 0 {
			wants += lull * spread
		}
		a.lot, a.modest = asker.Lot, asker.Client != 0 && f.left > 0 && 2*wants*f.sum < f.squares
	}
	if a.modest {
		f.left--
	}
	return a.modest
}

func (f *fairness) age(now clock.Instant, rate int) {
	periods := min(1+now.Sub(f.periodEnd)/fairPeriod, 64)
	f.sum, f.squares, f.periodEnd = 0, 0, now.Add(fairPeriod)
	// A large call may have overdrawn the last allowance.
	f.left = min(f.left, 0) + max(1, int(float64(rate)*fairPeriod.Seconds()/2))
	maps.DeleteFunc(f.clients, func(_ clientID, a *appetite) bool {
		for range periods {
			a.wants = a.wants * 3 / 4
		}
		f.sum, f.squares = f.sum+a.wants, f.squares+a.wants*a.wants
		return a.wants == 0
	})
}
