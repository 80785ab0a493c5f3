package sim

import (
	"slices"
	"time"

	"github.com/freshet/freshet/internal/model/token"
	"github.com/freshet/freshet/internal/protocol"
)

// rejoining is how long a node that is back may take to hear its keepers again.
const rejoining = 2 * time.Second

// remembered reports whether etcd or a running node knows the run that a part names, and whether nodes must have seen it and the next ones end.
func (w *World) remembered(part *token.Part) (known, watched bool) {
	accounts := slices.Clone(w.accounts)
	for _, n := range w.nodes {
		if p := n.process; p != nil {
			account, _ := p.cache.Present(p.now(), part.Shard)
			accounts = append(accounts, account)
		}
	}
	end, _ := w.store.Shards[part.Shard].Noted(part.Incarnation)
	troubled := w.nodeBack != 0 && w.nodeBack+rejoining >= w.store.Shards[part.Shard].LastWrote(part.Incarnation)
	for _, account := range accounts {
		i := slices.IndexFunc(account.Runs, func(r protocol.Run) bool {
			return token.IncarnationOf(r.Booted) == part.Incarnation && r.History.Timeline == part.Position.Timeline
		})
		if i >= 0 {
			unwatched := func(r protocol.Run) bool {
				return (r.Is(&account.Runs[i]) || r.Start.Replayed < end) && (!r.Watched || r.Booted == account.Booted)
			}
			known, watched = true, watched || !troubled || !slices.ContainsFunc(account.Runs[i:], unwatched)
		}
	}
	return known, watched
}
