package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/freshet/freshet/internal/lab/sim/virtual"
	"github.com/freshet/freshet/internal/model/token"
)

// A node that has yet to hear of a restart gives positions of the new run in the old one's name. Only it and its keepers can tell the others so.

// tellTime is how long that may take.
const tellTime = 2 * time.Second

type givenToken struct {
	text string
	at   virtual.Time
}

type interval struct{ from, until virtual.Time }

func (w *World) noteGiven(q *request, text []byte) {
	if len(text) > 0 && !bytes.Equal(text, q.token) {
		w.given = append(w.given, givenToken{string(text), w.Now()})
	}
}

func (w *World) muffle(d time.Duration) {
	w.muffled = append(w.muffled, interval{w.Now(), w.Now() + d})
}

// untold reports whether a node was muffled when a part was first given, or before there was time to tell of it.
func (w *World) untold(part *token.Part) bool {
	i := slices.IndexFunc(w.given, func(g givenToken) bool { return g.has(part) })
	return i >= 0 && slices.ContainsFunc(w.muffled, func(m interval) bool { return w.given[i].at <= m.until && m.from <= w.given[i].at+tellTime })
}

func (g givenToken) has(part *token.Part) bool {
	parts, _ := token.Parse(nil, []byte(g.text)) // A node wrote it.
	return slices.ContainsFunc(parts, func(p token.Part) bool {
		return p.Shard == part.Shard && p.Incarnation == part.Incarnation && p.Position == part.Position && p.Exact == part.Exact
	})
}
